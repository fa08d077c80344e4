"""How the kernel schedules each role. See journal/worker-latency.md."""

import os
from collections.abc import Callable
from typing import Final

from qlease.cluster.config import ClusterConfig
from qlease.model.layout import get_role
from qlease.transport.process import request_real_time_priority, request_short_time_slice

# Raising a priority needs privileges, so the roles off the feed-forward path lower theirs.
NICENESS_BY_ROLE: Final = {"worker": 0, "relay": 0, "ledger": 2, "catalog": 3, "gateway": 4, "sampler": 4}
# Below that of workers and relays. With fewer cores, real-time leaders could starve their own followers.
LEADER_PRIORITY: Final = 1
MIN_LEADER_CORE_COUNT: Final = 8


def is_latency_critical(config: ClusterConfig, name: str) -> bool:
    """Return whether the node should preempt the others.

    Workers that outnumber the cores would then leave no CPU time to the replicas, and nothing would commit.
    """
    is_crowded = config.is_local and config.layout.worker_count > len(os.sched_getaffinity(0))
    return get_role(name) == "relay" or (get_role(name) == "worker" and not is_crowded)


def request_low_latency(config: ClusterConfig) -> None:
    """Take real-time priority or, if that is off or refused, what an unprivileged process may."""
    if not (config.layout.settings.real_time_priority and request_real_time_priority()):
        request_short_time_slice()


def has_real_time_leaders(config: ClusterConfig) -> bool:
    has_enough_cores = len(os.sched_getaffinity(0)) >= MIN_LEADER_CORE_COUNT
    return config.layout.settings.real_time_priority and config.is_local and has_enough_cores


def build_priority_updater(is_leading: Callable[[], bool]) -> Callable[[], None]:
    """Return a function that keeps this thread at `LEADER_PRIORITY` exactly while `is_leading()` holds.

    An ordinary thread can wait behind a busy real-time worker for longer than the election timeout, even while other
    cores are idle. See journal/failover.md.
    """
    was_leading = False

    def update_priority() -> None:
        nonlocal was_leading
        if is_leading() != was_leading:
            was_leading = not was_leading
            request_real_time_priority(LEADER_PRIORITY if was_leading else 0)

    return update_priority
