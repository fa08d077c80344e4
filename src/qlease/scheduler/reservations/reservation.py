"""What a program with a deadline, and its successors in a sequence, still need of the testbed."""

from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np

from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import FloatArray, IntArray
from qlease.scheduler.reservations.program import ScheduledProgram


class DataQubits(NamedTuple):
    processors: IntArray
    qubit_counts: IntArray


class ResourceLoads(NamedTuple):
    """`values` has a column for each of `resources`.

    Its rows are the backlog and the highest utilization of a whole sequence, the same two of its first program, that
    program's `queue_s`, and the highest delay factor.
    """

    resources: IntArray
    values: FloatArray


class Reservation(NamedTuple):
    """`program` and its successors still need `alone_s` on an idle testbed, and must end `reserve_s` early.

    `program_counts` has their number by footprint, and `footprint` is that of `program`.
    The sampling of other deadlines adds `sampling_wait_s` to the reserve.
    """

    program: ScheduledProgram
    footprint: Footprint
    program_counts: Mapping[Footprint, int]
    data_qubits: DataQubits
    loads: ResourceLoads
    alone_s: float
    reserve_s: float
    sampling_wait_s: float = 0.0

    @property
    def needs_links(self) -> bool:
        return self.program.has_remote_work or sum(self.program_counts.values()) > 1


def merge_data_qubits(footprints: Collection[Footprint]) -> DataQubits:
    """Return the data qubits on which `footprints` can run one after another."""
    if len(footprints) == 1:
        (footprint,) = footprints
        return DataQubits(footprint.processors, footprint.qubit_counts)
    processors, indices = np.unique(np.concatenate([item.processors for item in footprints]), return_inverse=True)
    qubit_counts = np.zeros(len(processors), np.intp)
    np.maximum.at(qubit_counts, indices, np.concatenate([item.qubit_counts for item in footprints]))
    return DataQubits(processors, qubit_counts)


def merge_loads(first: Footprint, remaining_fraction: float, program_counts: Mapping[Footprint, int]) -> ResourceLoads:
    """Return the loads of `program_counts`, among which one program with `first` has only `remaining_fraction` left."""
    resources = first.resources
    if len(program_counts) > 1:
        resources = np.unique(np.concatenate([footprint.resources for footprint in program_counts]))
    values = np.zeros((6, len(resources)))
    backlog_s, utilization, delay_factors = values[0], values[1], values[5]
    for footprint, count in program_counts.items():
        columns = resources.searchsorted(footprint.resources)
        backlog_s[columns] += (count - (footprint is first) * (1 - remaining_fraction)) * footprint.work_s
        utilization[columns] = np.maximum(utilization[columns], footprint.utilization)
        delay_factors[columns] = np.maximum(delay_factors[columns], footprint.delay_factors)
        if footprint is first:
            values[2:5, columns] = remaining_fraction * first.work_s, first.utilization, first.queue_s
    return ResourceLoads(resources, values)
