"""What a shard does about the programs that it lost when its state was rebuilt from its records.

Such a shard `is_awaiting_losses`: it creates no program and denies the existence of none. The catalog then lists the
unfinished programs, and the shard's blob rows and old log name those that had just finished. Each one that the record
store lacks is stored as failed. So its user reads a reason, and a retry of its submission cannot run it again under the
same pair IDs.
"""

from typing import Final

from qlease.ledger.stored.programs import UNKNOWN_DIGEST, ClosedProgram
from qlease.model.errors import UnavailableError
from qlease.model.program import ProgramStatus
from qlease.protocol.ledger_api import LostProgram

LOST_PROGRAM_ERROR: Final = "the program and its results were lost in a forced recovery; submit it again with a new key"


def build_awaiting_error() -> UnavailableError:
    return UnavailableError(
        "the shard was recovered, and waits for the catalog's list of its programs", retry_after_s=1.0
    )


def build_lost_program(lost: LostProgram, submitted_us: int, finished_us: int) -> ClosedProgram:
    status = ProgramStatus(
        id=lost.program_id,
        user=lost.user,
        name=None,
        state="failed",
        error=LOST_PROGRAM_ERROR,
        submitted_at=submitted_us / 1e6,
        started_at=None,
        operations_finished_at=None,
        finished_at=finished_us / 1e6,
        deadline_s=None,
        executions=1,
        operation_count=lost.operation_count,
        remote_operation_count=lost.remote_operation_count,
        acknowledged_operation_count=0,
        acknowledged_remote_operation_count=0,
        rollback_count=0,
        heralded_pair_count=0,
        consumed_pair_count=0,
        processors=None,
        estimated_fidelity=1.0,
        shots=0,
        sampling_note=None,
        counts=None,
    )
    return ClosedProgram(status, UNKNOWN_DIGEST, [0], [0], [])
