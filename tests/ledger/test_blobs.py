"""Programs and outputs of any size pass through a shard in bounded pieces, and are as durable as its log."""

from random import Random
from types import NoneType

import msgspec
import pytest

from qlease.compiler.pipeline import compile_submission
from qlease.ledger.blob_client import iterate_batches
from qlease.ledger.state import commands
from qlease.ledger.stored import blob_store
from qlease.model.errors import LimitExceededError, NotFoundError, UnavailableError
from qlease.model.program import ProgramStatus, Submission
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.blobs import BATCH_COST, PIECE_BYTES, PackedBlob, pack_blob
from qlease.protocol.program_codec import FIRST_PART_SECTION, encode_program
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.replica_storage import Limits
from qlease.verify.audit.replica_reader import decode_program, export_simulated_replica
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed, wait_for_results

MAX_MESSAGE_BYTES = 3 << 19
# 73,000 operations, whose only answer is 0011.
LARGE_PROGRAM = Submission(
    "X 0\nREPEAT 20 {\nCX 0 2\nREPEAT 912 {\nS 0 2\nH 1 3\n}\n}\nCX 0 1\nM 0 1 2 3", (0, 0, 1, 1), ideal=True, shots=8
)
# Nearly every shot has another outcome, so the counts take over 64 KiB.
RANDOM_BITS = Submission(f"H {' '.join(map(str, range(40)))}\nM {' '.join(map(str, range(40)))}", shots=20_000)


def create_cluster(coordinator_count=3, **options):
    return SimulatedCluster(build_layout(build_line_testbed(2), 2, coordinator_count=coordinator_count), **options)


def call_shard(cluster, request, response_type=NoneType):
    return cluster.call(cluster.groups[1], request, response_type)


def get_leader(cluster):
    return cluster.simulator.get_node(cluster.find_leader(cluster.groups[1]))


def list_blob_keys(cluster):
    return [key for key, _, _ in get_leader(cluster).storage.records.scan("blob", None, None, 1000)]


def read_output(cluster, program_id, name):
    async def read_batches():
        request = api.ReadBlob(program_id, "researcher", name)
        return [batch async for batch in iterate_batches(cluster.client, cluster.groups[1], request)]

    batches = cluster.client.run_task(read_batches(), 10 * SECOND)
    return bytes(PackedBlob(batches[0].blob, [piece for batch in batches for piece in batch.pieces]).unpack_section())


def replace_disks(cluster):
    """Give each replica of the shard an empty disk, after the one before has become a voter."""
    for name in cluster.groups[1]:
        assert cluster.simulator.wait_until(lambda: all(map(cluster.is_voter, cluster.groups[1])), 30 * SECOND)
        cluster.crash_node(name)
        cluster.disks[name] = MemoryDisk()
        cluster.start_node(name)
    assert cluster.simulator.wait_until(lambda: all(map(cluster.is_voter, cluster.groups[1])), 30 * SECOND)


def record_message_sizes(cluster, monkeypatch):
    sizes, transmit = [], cluster.simulator.transmit
    monkeypatch.setattr(cluster.simulator, "transmit", lambda *item: (sizes.append(len(item[2])), transmit(*item)))
    return sizes


@pytest.mark.parametrize("size", [0, 1, PIECE_BYTES - 3, PIECE_BYTES, PIECE_BYTES + 1, 20 * PIECE_BYTES])
def test_sections_survive_batching(size):
    content = Random(size).randbytes(size)
    packed, pieces = pack_blob(b"first", content, b"", b"last"), []
    while len(pieces) < packed.blob.piece_count:
        pieces += packed.select_batch(len(pieces)).pieces
    received = PackedBlob(packed.blob, pieces)
    assert [bytes(received.unpack_section(index)) for index in range(4)] == [b"first", content, b"", b"last"]


def test_large_program_survives_a_worker_restart_in_small_messages(monkeypatch):
    cluster = create_cluster()
    sizes, job = record_message_sizes(cluster, monkeypatch), cluster.submit(LARGE_PROGRAM)
    packed = encode_program(job.program)
    assert packed.cost > 3 * BATCH_COST and packed.blob.section_sizes[FIRST_PART_SECTION] > 2 * PIECE_BYTES
    wait_for_results(cluster, job, 10 * SECOND)
    cluster.crash_node("worker-1")
    cluster.start_node("worker-1")
    assert cluster.run_until_done()
    assert job.status.counts == {"0011": 8}
    assert max(sizes) < MAX_MESSAGE_BYTES
    assert job.status.rollback_count == 1


def test_millions_of_noise_channels_cause_no_large_message(monkeypatch):
    cluster = create_cluster()
    sizes = record_message_sizes(cluster, monkeypatch)
    job = cluster.submit(Submission("X 0\nREPEAT 200000 {\nZ_ERROR(0.01) 0 1\n}\nM 0 1", shots=1))
    assert cluster.run_until_done()
    assert job.status.counts == {"01": 1}
    assert max(sizes) < MAX_MESSAGE_BYTES


@pytest.mark.parametrize("snapshot_interval_bytes", [2000, 32 << 20])
def test_upload_and_program_outlive_every_disk(snapshot_interval_bytes):
    cluster = create_cluster(storage_limits=Limits(snapshot_interval_bytes=snapshot_interval_bytes))
    packed = encode_program(compile_submission(LARGE_PROGRAM, cluster.testbed))
    batch = packed.select_batch(0)
    while batch.next_index < packed.next_index:
        assert call_shard(cluster, api.WriteBlob("0a", "researcher", batch, True), int) == batch.next_index
        batch = packed.select_batch(batch.next_index)
    replace_disks(cluster)
    call_shard(cluster, api.CreateProgram("0a", "researcher", b"", batch), ProgramStatus)
    replace_disks(cluster)
    assert cluster.simulator.wait_until(lambda: cluster.find_leader(cluster.groups[1]), 10 * SECOND)
    assert read_output(cluster, "0a", blob_store.PROGRAM_BLOB) == packed.unpack_section()
    for name in cluster.groups[1]:
        program = decode_program(export_simulated_replica(cluster.disks[name], cluster.layout, 0).programs["0a"])
        assert program.circuit.operation_count > 60_000


def test_large_counts_outlive_every_disk_until_they_are_deleted(monkeypatch):
    monkeypatch.setattr(blob_store, "MAX_DELETIONS_PER_ENTRY", 1)
    cluster = create_cluster(storage_limits=Limits(snapshot_interval_bytes=2000))
    job = cluster.submit(RANDOM_BITS)
    assert cluster.run_until_done()
    assert job.status.counts is None and job.status.outputs["counts"] > 3 * PIECE_BYTES
    counts = msgspec.json.decode(read_output(cluster, job.id, "counts"))
    assert sum(counts.values()) == RANDOM_BITS.shots
    cluster.simulator.run_for(4 * SECOND)
    replace_disks(cluster)
    assert msgspec.json.decode(read_output(cluster, job.id, "counts")) == counts
    export = export_simulated_replica(cluster.disks[cluster.groups[1][0]], cluster.layout, 0)
    assert decode_program(export.programs[job.id]).status.counts == counts
    with pytest.raises(NotFoundError):
        call_shard(cluster, api.ReadBlob(job.id, "colleague", "counts"), PackedBlob)
    call_shard(cluster, api.DeleteProgram(job.id, "researcher"))
    assert list_blob_keys(cluster)
    cluster.simulator.run_for(SECOND)
    assert list_blob_keys(cluster) == []


def test_abandoned_upload_is_deleted_and_cannot_be_named():
    cluster = create_cluster(1)
    packed = encode_program(compile_submission(LARGE_PROGRAM, cluster.testbed))
    call_shard(cluster, api.WriteBlob("0a", "researcher", packed.select_batch(0), True), int)
    creation = api.CreateProgram("0a", "researcher", b"", packed.select_batch(packed.next_index - 1))
    assert isinstance(
        get_leader(cluster).state.apply(commands.encode_command(commands.Create(creation, 0)), read_log_time(cluster)),
        UnavailableError,
    )
    assert list_blob_keys(cluster)
    cluster.simulator.run_for(blob_store.UPLOAD_TIMEOUT_US * 1000 + 5 * SECOND)
    assert list_blob_keys(cluster) == [] and not get_leader(cluster).state.blobs.list_cached_programs()


def read_log_time(cluster):
    return get_leader(cluster).replica.read_log_time()


@pytest.mark.parametrize(
    "request_",
    [
        api.WriteBlob("0a", "researcher", pack_blob(bytes(20 * PIECE_BYTES)), False),
        api.CreateProgram("0a", "researcher", b"", pack_blob(bytes(20 * PIECE_BYTES))),
        api.CommitCounts("0a", {f"{index:040b}": 1 for index in range(10_000)}),
    ],
    ids=lambda request: type(request).__name__,
)
def test_oversized_command_is_refused_before_the_log(request_):
    cluster = create_cluster(1)
    with pytest.raises(LimitExceededError):
        call_shard(cluster, request_)
    log = get_leader(cluster).replica.log
    assert log.count_bytes(0, log.last_index) < 100_000
