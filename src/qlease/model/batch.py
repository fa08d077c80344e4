"""A batch: one circuit with many bindings, or several circuits, divided among programs that run at the same time.

No node stores a batch. Its ID is that of its first program, the others have the following IDs, and each program holds
its `PointRange`. Every program but the last has equally many points, so it describes the whole batch.
"""

import math
from collections.abc import Sequence

import msgspec

from qlease.model.errors import NotFoundError
from qlease.model.program import PointRange, ProgramState, ProgramStatus

MAX_POINTS = 100_000
MAX_PROGRAMS = 128

_ID_DIGIT_COUNT = 24
# A batch has the first of these states that any of its programs has.
_STATE_PRECEDENCE: tuple[ProgramState, ...] = ("running", "queued", "failed", "cancelled", "completed")
_UNCREATED_CAUSE = (
    "are not stored yet; if its submission was interrupted, repeat it with its Idempotency-Key, or cancel"
)


class BatchStatus(msgspec.Struct, frozen=True):
    """The public batch object. `programs` lack their counts; `counts` has each point's once all are completed.

    A point that was not sampled has empty counts, and `counts` is None if none was.
    """

    id: str
    state: ProgramState
    error: str | None
    point_count: int
    operation_count: int
    acknowledged_operation_count: int
    programs: list[ProgramStatus]
    counts: list[dict[str, int]] | None


def derive_member_id(batch_id: str, index: int) -> str:
    """Return the ID of a batch's program. Consecutive IDs spread evenly over the shards."""
    return f"{(int(batch_id, 16) + index) % 16**_ID_DIGIT_COUNT:0{_ID_DIGIT_COUNT}x}"


def is_batch_id(status: ProgramStatus) -> bool:
    return status.points is not None and status.points.first == 0


def list_member_ids(first_program: ProgramStatus) -> list[str]:
    if not (member_ids := find_member_ids(first_program.id, 0, first_program.points)):
        raise NotFoundError(f"batch {first_program.id} does not exist; that is the ID of a program")
    return member_ids


def find_member_ids(batch_id: str, index: int, points: PointRange | None) -> list[str]:
    """Return the IDs of the batch whose program `index` has `points`, or none if no batch is divided like that."""
    if points is None:
        return []
    size = points.first // index if index else points.count
    if points.first != index * size or points.count != min(size, points.total - points.first):
        return []
    return [derive_member_id(batch_id, index) for index in range(math.ceil(points.total / size))]


def list_earlier_batch_ids(program: ProgramStatus, index: int) -> list[str]:
    """Return the IDs of the batches in which `program` would have a higher index than `index`.

    The points of a batch's last program do not determine its index, because the other programs may have more.
    """
    candidates = {higher: derive_member_id(program.id, -higher) for higher in range(index + 1, MAX_PROGRAMS)}
    return [batch_id for higher, batch_id in candidates.items() if find_member_ids(batch_id, higher, program.points)]


def combine_states(states: Sequence[ProgramState]) -> ProgramState:
    return min(states, key=_STATE_PRECEDENCE.index, default="completed")


def list_point_counts(program: ProgramStatus) -> list[dict[str, int]]:
    """Return the counts of each point of a completed program of a batch. They are empty if it was not sampled."""
    return program.point_counts or [{} for _ in range(program.points.count if program.points else 0)]


def build_batch_status(
    programs: Sequence[ProgramStatus], batch_id: str | None = None, uncreated_count: int = 0
) -> BatchStatus:
    """Return the batch of `programs`, which are in the order of their points.

    Of the programs that they lack, `uncreated_count` may still be created, and count as queued. The others have
    tombstones, and count as cancelled.
    """
    ranges = [program.points for program in programs if program.points]
    point_count = ranges[0].total if ranges else 0
    states = [program.state for program in programs]
    error = next((program.error for program in programs if program.error), None)
    if missing_count := point_count - sum(points.count for points in ranges):
        states.append("queued" if uncreated_count else "cancelled")
        cause = _UNCREATED_CAUSE if uncreated_count else "were deleted, or cancelled before they were stored"
        error = error or f"the batch is incomplete: the programs of {missing_count} of {point_count} points {cause}"
    has_counts = combine_states(states) == "completed" and any(program.point_counts for program in programs)
    return BatchStatus(
        id=batch_id or programs[0].id,
        state=combine_states(states),
        error=error,
        point_count=point_count,
        operation_count=sum(program.operation_count for program in programs),
        acknowledged_operation_count=sum(program.acknowledged_operation_count for program in programs),
        programs=[msgspec.structs.replace(program, point_counts=None) for program in programs],
        counts=[counts for program in programs for counts in list_point_counts(program)] if has_counts else None,
    )
