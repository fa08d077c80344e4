"""The scheduling that each role requests, with and without privileges."""

import asyncio
import os
import platform
import re
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import pytest

from qlease.cluster.node import priorities
from qlease.cluster.options import ClusterOptions, build_local_config
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.runtime.processes.controls import SHORT_TIME_SLICE_NS


def build_config(worker_count=2, **overrides):
    options = ClusterOptions(testbed=BUILT_IN_TESTBEDS["small"], worker_count=worker_count, setting_overrides=overrides)
    return build_local_config(options, 4)


def test_priority_changes_only_with_leadership(monkeypatch):
    requested = []
    monkeypatch.setattr(priorities, "request_real_time_priority", requested.append)
    is_leading = False
    update_priority = priorities.build_priority_updater(lambda: is_leading)
    for is_leading in (False, True, True, False, False, True):  # noqa: B007
        update_priority()
    assert requested == [priorities.LEADER_PRIORITY, 0, priorities.LEADER_PRIORITY]


@pytest.mark.parametrize(
    ("core_count", "shard_count", "expected"), [(2, 1, False), (4, 2, True), (4, 3, False), (8, 10, True)]
)
def test_leaders_are_real_time_if_they_leave_a_core_to_their_followers(monkeypatch, core_count, shard_count, expected):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(core_count)))
    config = build_local_config(ClusterOptions(shard_count=shard_count), core_count)
    assert priorities.has_real_time_leaders(config) == expected


@pytest.mark.parametrize(("worker_count", "expected"), [(4, ["worker-0", "relay-0-c0"]), (5, ["relay-0-c0"])])
def test_workers_are_latency_critical_until_they_outnumber_the_cores(monkeypatch, worker_count, expected):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: {0, 1, 2, 3})
    config, names = build_config(worker_count), ["worker-0", "relay-0-c0", "ledger-0-c0", "gateway-0-c0"]
    assert [name for name in names if priorities.is_latency_critical(config, name)] == expected


@pytest.mark.parametrize(
    ("is_enabled", "is_permitted", "expected"),
    [(True, True, ["real time"]), (True, False, ["real time", "short slice"]), (False, True, ["short slice"])],
)
def test_a_short_time_slice_replaces_real_time_priority(monkeypatch, is_enabled, is_permitted, expected):
    calls = []
    monkeypatch.setattr(priorities, "request_real_time_priority", lambda: calls.append("real time") or is_permitted)
    monkeypatch.setattr(priorities, "request_short_time_slice", lambda: calls.append("short slice"))
    priorities.request_low_latency(build_config(real_time_priority=is_enabled))
    assert calls == expected


@pytest.mark.parametrize(("is_local", "core_count", "expected"), [(True, 1, True), (False, 2, True), (False, 1, False)])
def test_deployed_node_keeps_the_ordinary_priority_on_one_core(monkeypatch, is_local, core_count, expected):
    calls = []
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(core_count)))
    monkeypatch.setattr(priorities, "request_real_time_priority", lambda: calls.append("real time") or True)
    monkeypatch.setattr(priorities, "request_short_time_slice", lambda: None)
    monkeypatch.setattr(priorities, "set_session_niceness", lambda niceness: calls.append("share") or True)
    config = msgspec.structs.replace(build_config(), is_local=is_local)
    priorities.request_low_latency(config)
    priorities.request_cluster_share(config)
    assert calls == ["real time", "share"] * expected


@pytest.mark.parametrize(
    ("is_enabled", "is_permitted", "worker_count", "expected"),
    [(True, True, 4, False), (True, False, 4, True), (False, True, 4, True), (True, False, 5, False)],
)
def test_nodes_lead_sessions_without_a_larger_share(monkeypatch, is_enabled, is_permitted, worker_count, expected):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: {0, 1, 2, 3})
    monkeypatch.setattr(priorities, "set_session_niceness", lambda niceness: is_permitted)
    assert priorities.request_cluster_share(build_config(worker_count, real_time_priority=is_enabled)) == expected


def test_a_session_niceness_is_retried_until_the_kernel_accepts_it(monkeypatch):
    requested = []
    monkeypatch.setattr(priorities, "SESSION_RETRY_INTERVAL_S", 0)
    monkeypatch.setattr(priorities, "can_set_session_niceness", lambda: True)
    monkeypatch.setattr(priorities, "set_session_niceness", lambda value: requested.append(value) or len(requested) > 2)
    for name in ("worker-0", "ledger-0-c0"):
        asyncio.run(priorities.lower_session_share(name))
    assert requested == [4, 4, 4]


def test_the_kernel_grants_a_short_time_slice_and_keeps_the_niceness():
    script = (
        "import os; from qlease.runtime.processes.controls import request_short_time_slice; niceness = os.nice(1);"
        "request_short_time_slice(); assert os.nice(0) == niceness; print(open('/proc/self/sched').read())"
    )
    version = tuple(map(int, re.findall(r"\d+", platform.release())[:2]))
    if version < (6, 12) or not os.path.exists("/proc/self/sched") or os.sched_getscheduler(0) != os.SCHED_OTHER:
        pytest.skip("time slices are shown only for an ordinary process on Linux 6.12 or later")
    statistics = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout
    assert re.search(rf"se\.slice\s*:\s*{SHORT_TIME_SLICE_NS}\n", statistics)


def test_a_leader_without_real_time_priority_lowers_its_niceness(monkeypatch):
    requested, is_leading = {}, True
    monkeypatch.setattr(os, "setpriority", lambda _, thread_id, niceness: requested.update({thread_id: niceness}))
    update_priority = priorities.build_priority_updater(lambda: is_leading, is_real_time=False)
    for is_leading, decrement in ((True, priorities.LEADER_NICENESS_DECREMENT), (False, 0)):  # noqa: B007
        update_priority()
        assert set(requested.values()) == {os.nice(0) - decrement}


@pytest.mark.parametrize(
    ("cpu_share", "priority", "expected"), [(1.0, 2, [0, "yield", 2] * 3), (0.5, 2, []), (1.0, 0, [])]
)
def test_only_a_saturated_real_time_thread_yields_its_core(monkeypatch, cpu_share, priority, expected):
    calls, now_s = [], 0.0
    clocks = SimpleNamespace(monotonic=lambda: now_s, thread_time=lambda: cpu_share * now_s)
    monkeypatch.setattr(priorities, "time", clocks)
    monkeypatch.setattr(priorities, "request_real_time_priority", calls.append)
    monkeypatch.setattr(os, "sched_getparam", lambda pid: os.sched_param(priority))
    monkeypatch.setattr(os, "sched_yield", lambda: calls.append("yield"))
    yield_core = priorities.build_core_yielder()
    for _ in range(6):
        now_s += 0.6 * priorities.YIELD_INTERVAL_S
        yield_core()
    assert calls == expected
