"""A shard reports the memory of its programs, and maps from files what exceeds its limit."""

import psutil
import pytest

from qlease.compiler.pipeline import compile_submission
from qlease.ledger.memory import PROCESS_MEMORY, estimate_program_bytes
from qlease.model.program import Submission
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.program_codec import encode_program
from tests.ledger.test_access import PLACEMENT, Shard

SOURCE = "qreg q[2];" + "h q;" * 10_000 + "cx q[0],q[1];"


@pytest.fixture
def shard():
    return Shard()


def count_mapped_files(directory):
    return sum(item.path.startswith(str(directory)) for item in psutil.Process().memory_maps(grouped=False))


def test_status_counts_uploads_and_programs_until_they_leave_memory(shard):
    compiled = compile_submission(Submission(SOURCE, (0, 1), shots=0), shard.cluster.testbed)
    packed = encode_program(compiled)
    shard.call(api.WriteBlob("0a", "ada", packed, True), int)
    memory = shard.call(api.GetShardStatus(), api.ShardStatus).memory
    assert (memory.upload_bytes, memory.user_bytes) == ({"0a": estimate_program_bytes(packed, 0)}, {})
    shard.call(api.CreateProgram("0a", "ada", b"", packed))
    memory = shard.call(api.GetShardStatus(), api.ShardStatus).memory
    assert (memory.upload_bytes, memory.user_bytes) == ({}, {"ada": estimate_program_bytes(packed, 20_001)})
    shard.call(api.CancelProgram("0a", None))
    shard.cluster.simulator.run_for(5 * SECOND)
    assert shard.call(api.GetShardStatus(), api.ShardStatus).memory.user_bytes == {}


def test_replica_that_restarts_with_too_little_memory_maps_its_programs_from_files(shard, tmp_path, monkeypatch):
    packed = encode_program(compile_submission(Submission(SOURCE, (0, 1), shots=0), shard.cluster.testbed))
    shard.call(api.CreateProgram("0a", "ada", b"", packed))
    monkeypatch.setattr(PROCESS_MEMORY, "_limit_bytes", 1 << 20)
    monkeypatch.setattr(PROCESS_MEMORY, "_directory", tmp_path)
    shard.restart()
    assert count_mapped_files(tmp_path) == 3 and not list(tmp_path.iterdir())
    shard.call(PLACEMENT)
    shard.cluster.simulator.run_for(5 * SECOND)
    assert shard.call(api.GetProgram("0a", None)).acknowledged_operation_count == 20_001
