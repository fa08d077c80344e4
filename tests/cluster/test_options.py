import contextlib
import os
import socket
import time

import msgspec
import pytest

from qlease.cluster.config import read_config, write_config
from qlease.cluster.node.trace_file import (
    ABANDONED_SUFFIX,
    TraceWriter,
    is_trace_closed,
    list_trace_files,
    read_trace_records,
)
from qlease.cluster.options import ClusterOptions, build_local_config, parse_setting_overrides, update_local_config
from qlease.cluster.supervisor.ports import PortBindings
from qlease.model.errors import InvalidInputError
from qlease.model.testbed import BUILT_IN_TESTBEDS

SMALL = BUILT_IN_TESTBEDS["small"]


def test_default_sizes_grow_with_the_core_count():
    small, large = (build_local_config(ClusterOptions(), core_count).layout for core_count in (2, 32))
    assert (small.worker_count, small.shard_count, small.coordinator_count) == (1, 1, 5)
    assert large.worker_count > 2 and large.shard_count > 2
    embedded = build_local_config(ClusterOptions(is_embedded=True), 32).layout
    assert (embedded.shard_count, embedded.coordinator_count) == (1, 3)
    assert build_local_config(ClusterOptions(worker_count="per-device"), 2).layout.worker_count == 97


def test_setting_overrides_are_parsed_by_type():
    overrides = parse_setting_overrides(["trace=true", "lease-window = 64", "policy=greedy", "calendar_slack=2"])
    settings = build_local_config(ClusterOptions(setting_overrides=overrides), 2).layout.settings
    assert (settings.trace, settings.lease_window, settings.policy, settings.calendar_slack) == (True, 64, "greedy", 2)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"coordinator_count": 4}, "3, 5 or 7"),
        ({"worker_count": 0}, "positive or per-device"),
        ({"shard_count": 0}, "between 1 and"),
        ({"setting_overrides": {"polcy": "greedy"}}, "nearest valid key is 'policy'"),
        ({"setting_overrides": {"lease_window": "0"}}, ">= 1 - at `lease_window`"),
        ({"setting_overrides": {"worker_timeout_ms": "20"}}, ">= 300.0 - at `worker_timeout_ms`"),
        ({"setting_overrides": {"max_late_share": "5"}}, "<= 1.0 - at `max_late_share`"),
        ({"setting_overrides": {"worker_tick_us": "1e5"}}, "worker_timeout_ms is 450; .* at least 1000"),
        ({"setting_overrides": {"election_timeout_ms": "inf"}}, "<= 3600000"),
        ({"setting_overrides": {"max_backlog_s": "inf"}}, "finite"),
    ],
)
def test_invalid_option_is_refused(fields, message):
    with pytest.raises(InvalidInputError, match=message):
        ClusterOptions(**fields)


def test_reopening_keeps_stored_values_and_changes_stateless_ones():
    stored = build_local_config(ClusterOptions(testbed=SMALL, coordinator_count=3, worker_count=100), 2)
    assert update_local_config(stored, ClusterOptions()) == stored
    assert update_local_config(stored, ClusterOptions(testbed=SMALL, worker_count=100)) == stored
    layout = update_local_config(stored, ClusterOptions(relay_count=2, setting_overrides={"trace": True})).layout
    assert (layout.relay_count, layout.settings.trace) == (2, True)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"testbed": SMALL}, "processor_count is 96, not 8"),
        ({"coordinator_count": 3}, "coordinator count is 5, not 3"),
        ({"shard_count": 2}, "shard count is 1, not 2"),
        ({"worker_count": "per-device"}, "worker count is 1, not 97"),
        ({"setting_overrides": {"lease_window": 7}}, "setting lease_window"),
    ],
)
def test_reopening_refuses_a_contradiction(fields, message):
    with pytest.raises(InvalidInputError, match=message):
        update_local_config(build_local_config(ClusterOptions(), 2), ClusterOptions(**fields))


def test_only_a_taken_port_is_chosen_again():
    layout = build_local_config(ClusterOptions(), 2).layout
    first, second = PortBindings(), PortBindings()
    previous = first.reserve_addresses(layout.list_node_names(), {})
    with socket.create_server(("127.0.0.1", previous["worker-0"].port)):
        # Only the locks are released, so that no parallel test is given one of the ports.
        for lock in first.sockets[1::2]:
            lock.close()
        addresses = second.reserve_addresses(layout.list_node_names(), previous)
    first.close()
    second.close()
    assert [name for name in addresses if addresses[name] != previous[name]] == ["worker-0"]


def test_reserved_ports_are_taken_although_no_node_listens():
    layout = build_local_config(ClusterOptions(), 2).layout
    with contextlib.closing(PortBindings()) as first, contextlib.closing(PortBindings()) as second:
        previous = first.reserve_addresses(layout.list_node_names(), {})
        addresses = second.reserve_addresses(layout.list_node_names(), previous)
    ports = [port for item in (*previous.values(), *addresses.values()) for port in (item.port, item.http_port) if port]
    assert len(set(ports)) == len(ports)


def test_cluster_file_of_another_version_is_refused(tmp_path):
    config = build_local_config(ClusterOptions(), 2)
    write_config(msgspec.structs.replace(config, version=4), tmp_path / "cluster.json")
    with pytest.raises(InvalidInputError, match="format version 4"):
        read_config(tmp_path / "cluster.json")


def test_trace_reader_omits_a_torn_record(tmp_path):
    writer = TraceWriter(tmp_path)
    for record in (b"first", b"second", b"third"):
        writer.append_record(record)
    writer.close()
    (path,) = list_trace_files(tmp_path)
    path.write_bytes(path.read_bytes().partition(b"third")[0] + b"thi")
    assert list(read_trace_records(path)) == [b"first", b"second"]


@pytest.mark.parametrize("is_running", [True, False])
def test_trace_that_cannot_be_created_is_marked_when_the_disk_recovers(tmp_path, is_running):
    directory = tmp_path / "worker-0"
    with contextlib.closing(TraceWriter(directory, sync_interval_s=0.01 if is_running else 600)):
        directory.mkdir()
        deadline_s = time.monotonic() + 10
        while is_running and not list_trace_files(directory):
            assert time.monotonic() < deadline_s
            time.sleep(0.01)
    (path,) = list_trace_files(directory)
    assert path.name.endswith(ABANDONED_SUFFIX)


def test_full_disk_ends_the_trace_and_not_the_worker(tmp_path, caplog):
    writer = TraceWriter(tmp_path)
    writer.append_record(b"first")
    writer.flush()
    with open("/dev/full", "wb") as full_disk:
        os.dup2(full_disk.fileno(), writer._file.fileno())
    for _ in range(2):
        writer.append_record(b"lost")
        writer.flush()
    writer.close()
    (path,) = list_trace_files(tmp_path)
    assert list(read_trace_records(path)) == [b"first"] and not is_trace_closed(path)
    assert "records no trace" in caplog.text
