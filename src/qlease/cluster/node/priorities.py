"""How the kernel schedules each role. See journal/worker-latency.md and unprivileged-scheduling.md."""

import asyncio
import contextlib
import os
import threading
import time
from collections.abc import Callable
from typing import Final

from qlease.cluster.config import ClusterConfig
from qlease.protocol.layout import DEVICE_ROLES, get_role
from qlease.runtime.processes.controls import (
    can_set_session_niceness,
    request_real_time_priority,
    request_short_time_slice,
    set_session_niceness,
)

# Raising a priority needs privileges, so the roles off the feed-forward path lower theirs.
NICENESS_BY_ROLE: Final = {
    "worker": 0,
    "spare": 0,
    "relay": 0,
    "ledger": 2,
    "catalog": 3,
    "scheduler": 3,
    "gateway": 4,
    "sampler": 4,
}
# About nine times the default weight.
CLUSTER_NICENESS: Final = -10
SESSION_NICENESS_FACTOR: Final = 2
# Without privileges, the kernel accepts one change of a session's niceness in this time on the whole machine.
SESSION_RETRY_INTERVAL_S: Final = 0.1
SESSION_ATTEMPT_COUNT: Final = 300
# Below that of workers and relays. Real-time leaders could starve their followers on fewer cores than this, unless
# a core is left for those. See journal/starved-hosts.md.
LEADER_PRIORITY: Final = 1
MIN_LEADER_CORE_COUNT: Final = 8
# A real-time thread yields its core after each interval of which it has used this share.
YIELD_INTERVAL_S: Final = 0.01
SATURATED_CPU_SHARE: Final = 0.9
# Otherwise a leader gets about four times a follower's share of a core. See journal/slow-leaders.md.
LEADER_NICENESS_DECREMENT: Final = 6


def may_raise_priority(config: ClusterConfig) -> bool:
    """A busy node with a raised priority would starve a one-core host's network. See journal/small-hosts.md."""
    return config.layout.settings.real_time_priority and (config.is_local or len(os.sched_getaffinity(0)) > 1)


def is_oversubscribed(config: ClusterConfig) -> bool:
    """Return whether workers outnumber the cores. With a higher priority they would then starve the replicas."""
    return config.is_local and config.layout.worker_count > len(os.sched_getaffinity(0))


def is_latency_critical(config: ClusterConfig, name: str) -> bool:
    return get_role(name) == "relay" or (get_role(name) in DEVICE_ROLES and not is_oversubscribed(config))


def request_cluster_share(config: ClusterConfig) -> bool:
    """Raise the supervisor's CPU share if permitted. Return whether each node should instead lead its own session.

    A kernel that shares the CPU by session gives a whole cluster in one session the weight of any one other job.
    """
    has_weight = may_raise_priority(config) and set_session_niceness(CLUSTER_NICENESS)
    return config.is_local and not has_weight and not is_oversubscribed(config)


async def lower_session_share(name: str) -> None:
    """Rank the node's own session, if it has one, by its role. A process's niceness counts only within its session."""
    if niceness := SESSION_NICENESS_FACTOR * NICENESS_BY_ROLE[get_role(name)]:
        for _ in range(SESSION_ATTEMPT_COUNT):
            if not can_set_session_niceness() or set_session_niceness(niceness):
                return
            await asyncio.sleep(SESSION_RETRY_INTERVAL_S)


def request_low_latency(config: ClusterConfig) -> None:
    """Take real-time priority or, if that is off or refused, what an unprivileged process may."""
    if not (may_raise_priority(config) and request_real_time_priority()):
        request_short_time_slice()


def has_real_time_leaders(config: ClusterConfig) -> bool:
    leader_count = config.layout.shard_count + 1
    has_enough_cores = len(os.sched_getaffinity(0)) >= min(leader_count + 1, MIN_LEADER_CORE_COUNT)
    return config.layout.settings.real_time_priority and config.is_local and has_enough_cores


def build_priority_updater(is_leading: Callable[[], bool], is_real_time: bool = True) -> Callable[[], None]:
    """Return a function that keeps `LEADER_PRIORITY`, or a lower niceness, exactly while `is_leading()` holds.

    An ordinary thread can wait behind a busy real-time worker for longer than the election timeout, even while other
    cores are idle. See journal/failover.md.
    """
    was_leading, niceness = False, os.nice(0)

    def update_priority() -> None:
        nonlocal was_leading
        if is_leading() != was_leading:
            was_leading = not was_leading
            if is_real_time:
                request_real_time_priority(LEADER_PRIORITY if was_leading else 0)
            else:
                _request_niceness(niceness - LEADER_NICENESS_DECREMENT * was_leading)

    return update_priority


def build_core_yielder() -> Callable[[], None]:
    """Return a function for each step of a loop. It lets ordinary threads run on a saturated real-time thread's core.

    The kernel cannot move its own per-core threads, and every fsync of the machine may wait for one of them.
    See journal/bulk-data.md.
    """
    checked_at, checked_cpu_s = time.monotonic(), time.thread_time()

    def yield_core() -> None:
        nonlocal checked_at, checked_cpu_s
        if (elapsed_s := time.monotonic() - checked_at) < YIELD_INTERVAL_S:
            return
        cpu_s = time.thread_time()
        is_saturated = cpu_s - checked_cpu_s > SATURATED_CPU_SHARE * elapsed_s
        if is_saturated and (priority := os.sched_getparam(0).sched_priority):
            request_real_time_priority(0)
            os.sched_yield()
            request_real_time_priority(priority)
        checked_at, checked_cpu_s = time.monotonic(), cpu_s

    return yield_core


def _request_niceness(niceness: int) -> None:
    """Set it for every thread, because one that waits for the core may hold the interpreter lock."""
    for thread in threading.enumerate():
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, thread.native_id or 0, niceness)
