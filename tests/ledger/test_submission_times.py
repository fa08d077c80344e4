"""`submitted_at` is the cursor of a listing, so no two programs of a cluster may share it. All times are virtual."""

from qlease.compiler.pipeline import compile_submission
from qlease.ledger.state import commands
from qlease.ledger.state.machine import LedgerState
from qlease.model.program import Submission
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import CreateProgram
from qlease.protocol.program_codec import encode_program
from qlease.storage.memory_storage import MemoryStorage
from tests.verify.harness import build_line_testbed

SHARD_COUNT = 3


def create_programs_at_once(time_stride):
    """Return the submission times of 30 programs that all shards create at the same log time."""
    spec = build_line_testbed(2)
    layout = Layout(spec, (0, 0), (0,), 1, SHARD_COUNT)
    packed = encode_program(compile_submission(Submission("qreg q[2]; cx q[0],q[1];", (0, 1), shots=0), Testbed(spec)))
    states = [LedgerState(layout, shard, MemoryStorage(lambda callback: None).records) for shard in range(SHARD_COUNT)]
    for index in range(30):
        command = commands.Create(CreateProgram(f"{index:x}", "user", b"", packed), 0, time_stride)
        states[index % SHARD_COUNT].apply(commands.encode_command(command), SECOND)
    return [program.submitted_us for state in states for program in state.record.programs.values()]


def test_shards_assign_distinct_times_and_the_first_is_not_after_its_entry():
    times_us = create_programs_at_once(SHARD_COUNT)
    assert len(set(times_us)) == 30
    assert max(times_us[::10]) == SECOND // 1000


def test_log_of_an_earlier_release_keeps_its_times():
    assert create_programs_at_once(1) == list(range(SECOND // 1000, SECOND // 1000 + 10)) * SHARD_COUNT
