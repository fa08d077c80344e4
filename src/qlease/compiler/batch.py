"""Divides the points of a batch among programs. The circuit is parsed, partitioned and planned once, for one point.

A program's points are its executions, which follow one another on the same qubits. Several programs therefore finish
a batch sooner than one: they run on different processors and links, and are sampled by different processes.
"""

import math

import msgspec

from qlease.compiler import limits
from qlease.model.batch import MAX_PROGRAMS
from qlease.model.circuit import Points
from qlease.model.errors import LimitExceededError, ProgramRefusedError
from qlease.model.program import MAX_TOTAL_OPERATIONS, CompiledProgram
from qlease.model.repetition import repeat_demand
from qlease.model.time_units import SECOND
from qlease.sampler.planning.plan import EXPLICIT_BUDGET_S, MAX_COUNTS_BYTES, TWIRLING_ADVICE, compute_counts_bytes

# Each program mostly waits for corrections, so this many also pay on a testbed with few links; see journal/batches.md.
_PROGRAM_COUNT = 96
# What one more program adds to a batch's wait: its admission, creation, claim and status.
_PROGRAM_COST_S = 0.01
# The declared durations omit the hosts' work for a point, so even the shortest points are spread, two at a time.
_MIN_PROGRAM_COUNT = 8
# Each program repeats every condition, so a batch gets fewer programs if theirs would have more terms than this.
_MAX_CONDITION_TERMS = 1_000_000


def choose_program_count(program: CompiledProgram) -> int:
    """Return the number of programs that minimizes their cost plus the time for the points of one."""
    points, demand = program.circuit.points, program.demand
    assert points is not None
    execution_ns = memoryview(program.graph.rank_path_ns).cast("q")[0] + demand.barrier_ns
    total_s = points.count * (program.executions * execution_ns / SECOND + demand.sampling_cost_s)
    max_count = min(_PROGRAM_COUNT, _MAX_CONDITION_TERMS // max(1, program.circuit.count_condition_terms()))
    min_count = min(math.ceil(points.count / 2), _MIN_PROGRAM_COUNT)
    return max(1, min(max(round(math.sqrt(total_s / _PROGRAM_COST_S)), min_count), max_count))


def divide_program(program: CompiledProgram, program_count: int, max_program_count: int) -> list[CompiledProgram]:
    """Return the programs that run every point of `program`, whose other fields describe a single point.

    They are at most `program_count`, unless the limits of one program need more.
    """
    points = program.circuit.points
    assert points is not None
    size = _choose_program_size(program, points.count, program_count, min(max_program_count, MAX_PROGRAMS))
    counts = {first: min(size, points.count - first) for first in range(0, points.count, size)}
    repeated = {count: _repeat_program(program, count) for count in set(counts.values())}
    row_bytes = len(points.angles) // points.count
    programs = []
    for first, count in counts.items():
        angles = points.angles[first * row_bytes : (first + count) * row_bytes]
        selected = Points(count, points.angle_indices, angles, first, points.count)
        circuit = msgspec.structs.replace(program.circuit, points=selected)
        programs.append(msgspec.structs.replace(repeated[count], circuit=circuit))
    return programs


def _choose_program_size(program: CompiledProgram, point_count: int, program_count: int, max_program_count: int) -> int:
    """Return the points of each program but the last: few enough to run side by side and to fit the limits."""
    demand, counts_bytes = program.demand, compute_counts_bytes(program.circuit, program.shots)
    min_size = math.ceil(point_count / max_program_count)
    max_sizes = {
        f"{MAX_TOTAL_OPERATIONS:,} operations": MAX_TOTAL_OPERATIONS // demand.operation_count,
        f"{limits.MAX_EXECUTIONS:,} executions": limits.MAX_EXECUTIONS // program.executions,
        f"{MAX_COUNTS_BYTES >> 20} MiB of counts": MAX_COUNTS_BYTES // max(counts_bytes, 1),
        f"{EXPLICIT_BUDGET_S:g} s of sampling": int(EXPLICIT_BUDGET_S / max(demand.sampling_cost_s, 1e-9)),
    }
    limit, max_size = min(max_sizes.items(), key=lambda item: item[1])
    if max(max_size, 1) < min_size:
        error_type = ProgramRefusedError if "sampling" in limit or "counts" in limit else LimitExceededError
        has_relaxation = any(spec.noise.relaxation_rate for spec in program.processor_specs)
        can_twirl = "sampling" in limit and has_relaxation and not program.is_twirling_allowed
        raise error_type(
            f"{point_count:,} points exceed the limit of {limit} in each of {max_program_count} programs; "
            f"submit at most {max(max_size, 1) * max_program_count:,} points at a time"
            + (f"; {TWIRLING_ADVICE}" if can_twirl else "")
        )
    size = max(min_size, min(max_size, math.ceil(point_count / program_count)))
    # The smallest size for this many programs, so that a retry can divide the batch alike from their number alone.
    return math.ceil(point_count / math.ceil(point_count / size))


def _repeat_program(program: CompiledProgram, point_count: int) -> CompiledProgram:
    demand = repeat_demand(program.demand, point_count)
    return msgspec.structs.replace(program, demand=demand, executions=program.executions * point_count)
