"""Splits the job of a program with bindings into one job for each point, which gets consecutive executions."""

from collections.abc import Iterator

import msgspec
import numpy as np

from qlease.model.circuit import view_int32
from qlease.model.results import SamplingJob
from qlease.sampler.circuit.operations import Integers

# The bytes per row of the columns that have a row for each listed operation number, and for every operation.
_LISTED_COLUMNS = {
    "operation_numbers": {"residuals": 1, "fidelities": 8, "pair_errors": 24, "corrections": 1},
    "frame_numbers": {"frame_values": 1},
}
_OPERATION_COLUMNS = {"executed_times_ns": 8, "processors": 8, "end_leads_ns": 16}


def compute_point_seed(job: SamplingJob, point: int) -> int | None:
    """Return the seed of the job's `point`. The point with index i in its batch has `job.seed + i`."""
    assert job.circuit.points is not None
    return None if job.seed is None else (job.seed + job.circuit.points.first + point) % 2**63


def iterate_point_jobs(job: SamplingJob) -> Iterator[SamplingJob]:
    """Yield each point's executions with its angles and its seed."""
    points = job.circuit.points
    assert points is not None
    executions = job.executions // points.count
    operation_count = executions * job.circuit.operation_count
    parameters = np.frombuffer(job.circuit.parameters, dtype=np.float64).copy()
    indices = view_int32(points.angle_indices)
    angles = np.frombuffer(points.angles, dtype=np.float64).reshape(points.count, len(indices))
    numbers = {name: view_int32(getattr(job, name)) for name in _LISTED_COLUMNS}
    starts = {
        name: column.searchsorted(operation_count * np.arange(points.count + 1)) for name, column in numbers.items()
    }
    start_times_ns = np.frombuffer(job.start_times_ns, dtype=np.int64).reshape(-1, 2)
    start_times_ns = start_times_ns[start_times_ns[:, 0].argsort()]
    for point in range(points.count):
        columns = {
            name: getattr(job, name)[size * point * operation_count : size * (point + 1) * operation_count]
            for name, size in _OPERATION_COLUMNS.items()
        }
        for key, sizes in _LISTED_COLUMNS.items():
            start, stop = starts[key][point : point + 2].tolist()
            columns[key] = (numbers[key][start:stop] - np.int32(point * operation_count)).tobytes()
            columns |= {name: getattr(job, name)[size * start : size * stop] for name, size in sizes.items()}
        if job.has_barriers:
            start, stop = start_times_ns[:, 0].searchsorted(operation_count * np.array([point, point + 1])).tolist()
            columns["start_times_ns"] = (start_times_ns[start:stop] - (point * operation_count, 0)).tobytes()
        elif point:
            stop = 8 * point * operation_count
            columns["previous_times_ns"] = job.executed_times_ns[stop - 8 * job.circuit.operation_count : stop]
            columns["previous_leads_ns"] = job.end_leads_ns[2 * (stop - 8 * job.circuit.operation_count) : 2 * stop]
        parameters[indices] = angles[point]
        circuit = msgspec.structs.replace(job.circuit, parameters=parameters.tobytes(), points=None)
        seed = compute_point_seed(job, point)
        yield msgspec.structs.replace(job, circuit=circuit, executions=executions, seed=seed, limit_s=None, **columns)


def reorder_executions(job: SamplingJob, order: Integers) -> SamplingJob:
    """Return the job whose execution i is `order[i]` of `job`, which must have barriers."""
    assert job.has_barriers
    count, indices = job.circuit.operation_count, order.argsort()

    def take_rows(column: bytes, row_size: int, rows: Integers) -> bytes:
        return np.frombuffer(column, np.uint8).reshape(-1, row_size)[rows].tobytes() if column else b""

    def renumber_operations(numbers: Integers) -> Integers:
        return np.asarray(indices[numbers // count] * count + numbers % count)

    columns = {name: take_rows(getattr(job, name), size * count, order) for name, size in _OPERATION_COLUMNS.items()}
    for key, sizes in _LISTED_COLUMNS.items():
        numbers = renumber_operations(view_int32(getattr(job, key)))
        rows = numbers.argsort()
        columns[key] = numbers[rows].astype(np.int32).tobytes()
        columns |= {name: take_rows(getattr(job, name), size, rows) for name, size in sizes.items()}
    numbers, starts_ns = np.frombuffer(job.start_times_ns, dtype=np.int64).reshape(-1, 2).T
    columns["start_times_ns"] = np.column_stack((renumber_operations(numbers), starts_ns)).tobytes()
    return msgspec.structs.replace(job, **columns)
