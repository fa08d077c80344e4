"""Assigns qubits to parts: validates a given or pinned partition, or computes one."""

import itertools
from collections import Counter
from typing import NamedTuple

from qlease.compiler.min_cut import partition_qubits
from qlease.model.circuit import Circuit
from qlease.model.errors import InvalidInputError, ProgramRefusedError
from qlease.model.program import Submission
from qlease.model.testbed import Testbed


class Partition(NamedTuple):
    """`parts[qubit]` numbers the parts from 0 without gaps. `pinned_processors[part]` is a physical processor."""

    parts: tuple[int, ...]
    pinned_processors: tuple[int, ...] | None = None


def choose_partition(circuit: Circuit, submission: Submission, testbed: Testbed) -> Partition:
    """Return the partition that `submission` asks for. Its parts fit the data qubits of distinct processors."""
    capacities = [processor.data_qubits for processor in testbed.processors]
    if submission.partition is None:
        return Partition(_partition_automatically(circuit, submission.processor_count, capacities, testbed))
    if len(submission.partition) != circuit.qubit_count:
        raise InvalidInputError(
            f"partition has {len(submission.partition)} entries, but the circuit has {circuit.qubit_count} qubits"
        )
    sizes = Counter(submission.partition)
    labels = sorted(sizes)
    if submission.processor_count not in (None, len(labels)):
        raise InvalidInputError(
            f"processor_count is {submission.processor_count}, but partition has {len(labels)} parts; give only one"
        )
    (_check_pinned_sizes if submission.pinned else _check_virtual_sizes)(sizes, capacities)
    part_by_label = {label: part for part, label in enumerate(labels)}
    parts = tuple(map(part_by_label.__getitem__, submission.partition))
    return Partition(parts, tuple(labels) if submission.pinned else None)


def _check_pinned_sizes(sizes: Counter[int], capacities: list[int]) -> None:
    for processor, size in sizes.items():
        if processor >= len(capacities):
            raise InvalidInputError(
                f"partition pins qubits to processor {processor}, "
                f"but the testbed has processors 0 to {len(capacities) - 1}"
            )
        if size > capacities[processor]:
            raise ProgramRefusedError(
                f"partition pins {size} qubits to processor {processor}, which has {capacities[processor]} data qubits"
            )


def _check_virtual_sizes(sizes: Counter[int], capacities: list[int]) -> None:
    _check_part_count(len(sizes), sum(map(bool, capacities)))
    for (label, size), capacity in zip(sizes.most_common(), sorted(capacities, reverse=True), strict=False):
        if size > capacity:
            raise ProgramRefusedError(
                f"part {label} of partition has {size} qubits, "
                f"but the largest processor left for it has {capacity} data qubits"
            )


def _check_part_count(part_count: int, processor_count: int) -> None:
    if part_count > processor_count:
        raise ProgramRefusedError(
            f"the program needs {part_count} processors, but the testbed has {processor_count} that can hold qubits"
        )


def _partition_automatically(
    circuit: Circuit, part_count: int | None, capacities: list[int], testbed: Testbed
) -> tuple[int, ...]:
    qubit_count = circuit.qubit_count
    capacities = sorted(filter(None, capacities), reverse=True)
    if part_count is None:
        needed_count = 1 + sum(total < qubit_count for total in itertools.accumulate(capacities))
        part_count = min(max(needed_count, 2), qubit_count, len(capacities))
    if part_count > qubit_count:
        raise InvalidInputError(f"processor_count is {part_count}, but the circuit has only {qubit_count} qubits")
    _check_part_count(part_count, len(capacities))
    capacities = capacities[:part_count]
    if sum(capacities) < qubit_count:
        raise ProgramRefusedError(
            f"the circuit has {qubit_count} qubits, but {part_count} processors have {sum(capacities)} data qubits"
        )
    return partition_qubits(circuit, capacities, testbed)
