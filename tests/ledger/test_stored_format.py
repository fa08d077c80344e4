"""Every release must open the replica directories that earlier format versions wrote.

Never regenerate or edit a `format_v*/` directory: it represents the data that users already have. If a change fails
these tests, make the code read the old format. A new format version gets its own directory, and the others stay.

Each replica has a snapshot and a log tail. The ledger holds a closed program, a running program in its snapshot
and another that its log tail creates. `programs.jsonl` has what a client read from them just before the power loss.
Versions 2 to 4 are those of the ledger, so they have no catalog replica.

`format_v*_faults/` has replicas from simulations with faults, under both reservation policies. `digests.json` has what
that version itself replayed from them.
"""

import contextlib
import hashlib
import shutil
import sqlite3
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest

from qlease.catalog.state.machine import CatalogState
from qlease.ledger.leader.queries import LedgerQueries
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.stored.pages import PairPage, ResultPage, format_pairs, format_results
from qlease.model.errors import QleaseError
from qlease.model.program import ProgramStatus
from qlease.model.settings import Settings
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol import program_codec
from qlease.protocol.catalog_api import User
from qlease.protocol.layout import Layout
from qlease.protocol.node import Kind, encode_payload
from qlease.protocol.tokens import hash_token
from qlease.raft.inspection import load_replica
from qlease.raft.state_machine import Applier
from qlease.storage.encoding import Entry
from qlease.storage.records.database import RECORDS_FILE
from qlease.verify.audit.replica_reader import decode_program, export_replica
from qlease.verify.simulated_cluster import SimulatedCluster
from tests.ledger.arrow_harness import assert_arrow_matches_lines

VERSION_DIRECTORIES = ["format_v1", "format_v2", "format_v3", "format_v4"]
FAULT_DIRECTORIES = [
    "format_v1_faults/leases",
    "format_v1_faults/pools",
    "format_v1_faults/pool_snapshot",
    "format_v2_faults/leases",
    "format_v2_faults/pools",
    "format_v3_faults/leases",
    "format_v3_faults/pools",
]


@pytest.fixture(params=VERSION_DIRECTORIES)
def directory(request, tmp_path):
    return shutil.copytree(Path(__file__).parent / request.param, tmp_path / "data")


@pytest.fixture
def layout(directory):
    """Settings that were removed since are dropped, as in a cluster file."""
    fields = msgspec.json.decode((directory / "layout.json").read_bytes())
    fields["settings"] = {key: value for key, value in fields["settings"].items() if key in Settings.__struct_fields__}
    return msgspec.convert(fields, Layout)


@pytest.fixture
def programs(directory):
    return decode_lines((directory / "programs.jsonl").read_bytes())


def decode_lines(content):
    return msgspec.json.Decoder().decode_lines(content)


def assert_rows_start_with(content, expected_rows):
    """A later release may add fields to a row."""
    rows = decode_lines(content)[: len(expected_rows)]
    for row, expected_row in zip(rows, expected_rows, strict=True):
        for field, value in expected_row.items():
            assert row[field] == (pytest.approx(value, rel=1e-12) if field == "fidelity" else value)


def restore_disk(disk, replica_directory):
    disk.files = {path.name: bytearray(path.read_bytes()) for path in replica_directory.iterdir()}
    del disk.files[RECORDS_FILE]
    with contextlib.closing(sqlite3.connect(replica_directory / RECORDS_FILE)) as connection:
        connection.backup(disk.database)


@pytest.mark.parametrize("directory", ["format_v1"], indirect=True)
def test_catalog_keeps_its_users_and_programs(directory, programs):
    with contextlib.closing(load_replica(directory / "catalog-c0", lambda _: CatalogState())) as replica:
        state = replica.state_machine
    assert set(state.users) == {"admin", "researcher", "colleague", "visitor"}
    assert state.get_credentials().users[hash_token("admin")].role == "admin"
    assert state.get_credentials().users[hash_token("colleague")] == User(
        "colleague", weight=2.0, max_active_programs=3
    )
    assert state.get_credentials().users[hash_token("visitor")] == User("visitor")
    assert set(state.programs) == {program["id"] for program in programs if program["state"] == "running"}


def test_ledger_keeps_what_it_acknowledged(directory, layout, programs):
    with contextlib.closing(load_replica(directory / "ledger-0-c0", partial(LedgerState, layout, 0))) as replica:
        queries = LedgerQueries(replica.state_machine)
        assert [program["id"] in replica.state_machine.programs for program in programs] == [False, True, True]
        for program in programs:
            status = queries.get_status(program["id"], "researcher")
            assert (status.state, status.counts) == (program["state"], program["counts"])
            assert status.acknowledged_operation_count >= program["acknowledged_operation_count"] > 0
            assert_rows_start_with(format_results(queries.read_results(status.id, None, 0)), program["results"])
            assert_rows_start_with(format_pairs(queries.read_pairs(status.id, None, 0)), program["pairs"])


def compute_digest(program):
    results = [
        (
            row.execution,
            row.operation,
            row.epoch,
            row.finished_at,
            row.pairs,
            row.measured_bits,
            row.corrections,
            row.storage_ms,
        )
        for row in program.results
    ]
    pairs = [(row.id, row.heralded_at, row.reason, row.finalized_at) for row in program.pairs if row.state != "live"]
    return hashlib.sha256(msgspec.json.encode(results + pairs)).hexdigest()


@pytest.mark.parametrize("directory", FAULT_DIRECTORIES, indirect=True)
def test_replay_of_an_earlier_version_gives_the_same_lines_in_the_same_order(directory, layout):
    programs = export_replica(directory / "ledger-0-c0", layout, False, bytes).programs
    digests = {program_id: compute_digest(decode_program(encoded)) for program_id, encoded in programs.items()}
    assert digests == msgspec.json.decode((directory / "digests.json").read_bytes())


@pytest.mark.parametrize("directory", ["format_v1", "format_v2"], indirect=True)
def test_replayed_local_result_has_the_executed_time_that_a_snapshot_would_give(directory, layout):
    programs = export_replica(directory / "ledger-0-c0", layout, False, bytes).programs
    results = [result for encoded in programs.values() for result in decode_program(encoded).results]
    assert {result.executed_at == result.finished_at for result in results if not result.pairs} == {True}


@pytest.mark.parametrize("directory", VERSION_DIRECTORIES + FAULT_DIRECTORIES, indirect=True)
def test_pages_of_an_earlier_version_give_the_same_table_as_arrow_and_as_lines(directory, layout):
    program_ids = export_replica(directory / "ledger-0-c0", layout, False, bytes).programs
    with contextlib.closing(load_replica(directory / "ledger-0-c0", partial(LedgerState, layout, 0))) as replica:
        queries = LedgerQueries(replica.state_machine)
        tables = [assert_arrow_matches_lines(list(queries.iterate_result_pages(key))) for key in program_ids]
    assert any(table["pairs"].null_count < len(table) for table in tables)


def test_later_version_is_refused(directory, layout):
    with contextlib.closing(load_replica(directory / "ledger-0-c0", partial(LedgerState, layout, 0))) as replica:
        state = replica.state_machine
    state.record.format_version += 1
    with pytest.raises(QleaseError, match="format version 7"):
        state.restore_snapshot(b"".join(state.create_snapshot()))


def test_later_version_with_other_fields_is_refused(layout):
    snapshot = msgspec.msgpack.encode({"programs": [], "format_version": 99})
    with pytest.raises(QleaseError, match=r"format version 99.*downgrades are not supported"):
        LedgerState(layout, 0, Mock()).restore_snapshot(snapshot)


@pytest.mark.parametrize("command", [encode_payload(Kind.REQUEST, {"type": "Later"}), encode_payload(99, [1, 2])])
def test_command_of_a_later_release_is_refused(layout, command):
    applier = Applier(LedgerState(layout, 0, Mock()), Mock())
    with pytest.raises(QleaseError, match=r"log entry 1 cannot be decoded.*downgrades are not supported"):
        applier.apply_entry(Entry(1, 0, [command], False))


def test_running_programs_resume_and_give_the_right_answer(directory, layout, programs):
    cluster = SimulatedCluster(layout)
    for name in (path.name for path in sorted(directory.glob("*-c0"))):
        cluster.crash_node(name)
        restore_disk(cluster.disks[name], directory / name)
        cluster.start_node(name)
    cluster.simulator.run_for(20 * SECOND)
    call_shard = partial(cluster.call, cluster.groups[1])
    for program in programs:
        status = call_shard(api.GetProgram(program["id"], "researcher"), ProgramStatus)
        assert (status.state, list(status.counts)) == ("completed", [program["expected_bits"]])
        assert status.acknowledged_operation_count == status.operation_count
        results = call_shard(api.ReadResults(status.id, None, 0), ResultPage)
        assert_rows_start_with(format_results(results), program["results"])
        assert_rows_start_with(format_pairs(call_shard(api.ReadPairs(status.id, None, 0), PairPage)), program["pairs"])


@pytest.mark.parametrize("directory", ["format_v1", "format_v2"], indirect=True)
def test_follower_adopts_a_delta_whose_programs_another_release_migrated(directory, layout, programs, monkeypatch):
    """A release with other fields or another compressor migrates the same program to a blob with another digest."""
    load_ledger = partial(load_replica, directory / "ledger-0-c0", partial(LedgerState, layout, 0))
    with contextlib.ExitStack() as stack:
        leader = stack.enter_context(contextlib.closing(load_ledger())).state_machine
        monkeypatch.setattr(program_codec, "asdict", lambda item: dict(reversed(msgspec.structs.asdict(item).items())))
        follower = stack.enter_context(contextlib.closing(load_ledger())).state_machine
        follower_keys = follower.blobs.list_cached_keys()
        assert len(follower_keys) == 2 and set(follower_keys).isdisjoint(leader.blobs.list_cached_keys())
        leader.track_changes(True)
        follower.adopt_delta(leader.create_delta())
        leader.programs[programs[1]["id"]].record.stall_count += 1
        follower.adopt_delta(leader.create_delta())
        follower.restore_snapshot(b"".join(follower.create_snapshot()))
        assert sorted(follower.blobs.list_cached_keys()) == sorted(follower_keys)
        for program in programs[1:]:
            page = LedgerQueries(follower).read_results(program["id"], None, 0)
            assert_rows_start_with(format_results(page), program["results"])
