"""The periods in which P5's limit stands still: those that logs show, and those of a simulation."""

import asyncio
import math
import shutil
from time import time as read_wall_clock

import msgspec
import pytest

from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.node.process_events import (
    PROCESS_EVENTS_FILE,
    read_events,
    record_process_start,
    store_restored_events,
)
from qlease.model.time_units import SECOND
from qlease.verify.audit.audit_records import read_outages
from qlease.verify.simulation.outage_monitor import OutageMonitor
from qlease.verify.simulation.simulator import NetworkFaults
from tests.verify.harness import create_cluster


def infer_outages(path, events, commit_times):
    """`events` has, by replica, the times of its `started`, `stopped` and `exited` lines. Omit the first outage."""
    directory = ClusterDirectory(path)
    directory.logs.mkdir()
    for name, lines in events.items():
        directory.get_log_file(name).write_bytes(b"Traceback\n")
        for time, message in [(0, "started"), *lines]:
            with directory.get_log_file("supervisor" if message == "exited" else name).open("ab") as file:
                node_name = name if message == "exited" else None
                file.write(msgspec.json.encode({"time": time, "message": message, "node_name": node_name}) + b"\n")
    first_outage, *outages = read_outages(directory, 0, list(events), lambda: commit_times)
    assert first_outage[1] == 0
    return outages


@pytest.mark.parametrize(("commit_times", "expected_end"), [([5, 36], 35), ([5, 33], 31)])
def test_outage_ends_with_the_majority_if_that_commits(tmp_path, commit_times, expected_end):
    events = {
        "a": [(10, "stopped"), (12, "started"), (20, "stopped"), (30, "started")],
        "b": [(21, "exited"), (31, "started")],
        "c": [(22, "stopped"), (35, "started")],
    }
    assert infer_outages(tmp_path, events, commit_times) == [(21, expected_end)]


def test_replica_that_never_returns_does_not_prolong_an_outage(tmp_path):
    events = {"a": [(1, "stopped")], "b": [(2, "stopped"), (3, "started")], "c": []}
    assert infer_outages(tmp_path, events, [8, 20]) == [(2, 3)]


def test_majority_that_never_returns_is_an_outage_without_an_end(tmp_path):
    assert infer_outages(tmp_path, {"a": [(1, "stopped")], "b": [(2, "exited")], "c": []}, []) == [(2, math.inf)]


@pytest.mark.parametrize(("restart", "expected"), [([], (80, math.inf)), ([(90, "started")], (80, 90))])
def test_exits_whose_starts_were_rotated_away_exempt_no_period_with_commits(tmp_path, restart, expected):
    events = {"a": [(10, "exited"), *restart], "b": [(20, "exited"), *restart], "c": []}
    assert infer_outages(tmp_path, events, [5, 15, 25, 80]) == [expected]


def test_power_loss_is_dated_at_the_last_commit_and_keeps_earlier_outages(tmp_path):
    lines = [(10, "exited"), (12, "started"), (100, "started")]
    events = {"a": lines, "b": lines, "c": [(100, "started")]}
    assert infer_outages(tmp_path, events, [5, 13, 90, 101]) == [(10, 12), (90, 100)]


def test_time_between_a_backup_and_the_first_start_of_its_restore_is_an_outage(tmp_path):
    directory = ClusterDirectory(tmp_path)
    directory.logs.mkdir()
    for name in "abc":
        directory.get_log_file(name).write_text('{"time": 50, "message": "started"}\n')
    assert read_outages(directory, 0, list("abc"), lambda: [3, 7, 51]) == [(7, 50)]


def test_restart_of_one_replica_proves_no_outage(tmp_path):
    (directory := ClusterDirectory(tmp_path)).logs.mkdir()
    directory.get_log_file("a").write_text('{"time": 1, "message": "started"}\n{"time": 50, "message": "started"}\n')
    assert read_outages(directory, 0, list("abc"), lambda: [3, 7, 51]) == []


def measure_outages_s(cluster, inject_fault):
    monitor = OutageMonitor(cluster, 0)
    cluster.run_until(SECOND)
    earlier_count = len(monitor.list_outages())
    undo_fault = inject_fault(cluster.groups[1])
    cluster.simulator.run_for(SECOND)
    undo_fault()
    cluster.simulator.run_for(SECOND)
    return [outage.end - outage.start for outage in monitor.list_outages()[earlier_count:]]


def test_simulated_restart_is_an_outage_only_until_every_replica_runs():
    cluster = create_cluster()

    def crash_replicas(names):
        for name in names:
            cluster.crash_node(name)
        return lambda: [cluster.start_node(name) for name in names]

    assert measure_outages_s(cluster, crash_replicas) == [pytest.approx(1, abs=0.021)]


def test_replica_that_reaches_a_majority_prevents_a_simulated_outage():
    cluster = create_cluster(coordinator_count=5)
    assert measure_outages_s(cluster, lambda names: cluster.simulator.partition_network(names[1:], names[1:])) == []


def test_lossy_network_is_no_simulated_outage():
    cluster = create_cluster()

    def degrade_network(_names):
        cluster.simulator.network_faults = NetworkFaults(0.3, 0, 0.5, SECOND)
        return lambda: None

    assert measure_outages_s(cluster, degrade_network) == []


def test_unrecorded_exit_is_dated_at_the_end_of_the_replicas_own_log(tmp_path):
    directory = ClusterDirectory(tmp_path)
    for name, restarted_at in (("a", 50), ("b", 60)):
        (path := directory.get_node_directory(name)).mkdir(parents=True)
        asyncio.run(record_process_start(path, 1, None))
        asyncio.run(record_process_start(path, restarted_at, 7))
    assert read_outages(directory, 0, list("abc"), lambda: [3, 7, 51, 59])[1:] == [pytest.approx((7, 50))]


def test_collected_replicas_keep_the_outages_that_their_backup_has_brought(tmp_path):
    (directory := ClusterDirectory(tmp_path)).logs.mkdir()
    names = [f"ledger-0-c{index}" for index in range(3)]
    for name in names:
        directory.get_log_file(name).write_text('{"time": 50, "message": "started"}\n')
    for name in names[:2]:
        (path := directory.get_node_directory(name)).mkdir(parents=True)
        store_restored_events(path)
    shutil.rmtree(directory.logs)
    assert read_outages(directory, 0, names, lambda: [3, 7, 51]) == [(7, 50)]


def test_restored_replica_starts_when_it_stops_waiting_for_the_other_groups(tmp_path):
    before = read_wall_clock()
    asyncio.run(record_process_start(tmp_path, 1, None, iter([True, False]).__next__))
    (event,) = read_events(tmp_path / PROCESS_EVENTS_FILE)
    assert event.time >= before
