"""Converts Qiskit circuits and their parameter values to submissions."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from qiskit import QuantumCircuit

from qlease.client.bindings import export_with_bindings, order_parameter_values
from qlease.client.client import Client
from qlease.client.handles import Runner
from qlease.client.qiskit.parameters import bind_parameters
from qlease.client.qiskit.source import convert_qiskit_errors, export_circuit
from qlease.model.batch import MAX_POINTS
from qlease.model.errors import InvalidInputError
from qlease.model.program import ProgramStatus, Submission

# Several such batches compile side by side, and the first runs meanwhile.
CIRCUITS_PER_BATCH = 8
_MAX_JOINED_SOURCE_LENGTH = 16_384


class CircuitSweep(NamedTuple):
    """A circuit and its points: `values` has one row per point, in the order of `circuit.parameters`."""

    circuit: QuantumCircuit
    values: NDArray[np.float64]
    shots: int | None


class SweepCounts(NamedTuple):
    """The counts and the program of each point of a `CircuitSweep`."""

    counts: list[dict[str, int]]
    programs: list[ProgramStatus]


class SweepRequest(NamedTuple):
    """Consecutive points, which are submitted together. `sweep_indices` has the sweep of each."""

    sweep_indices: list[int]
    submission: Submission


def list_sweeps(
    circuits: list[QuantumCircuit], parameter_binds: Sequence[Mapping[Any, Sequence[float]]] | None, shots: int | None
) -> list[CircuitSweep]:
    """Convert Aer's `parameter_binds`: one mapping per circuit, from each parameter to its list of values."""
    if parameter_binds is not None and len(parameter_binds) != len(circuits):
        raise InvalidInputError(f"parameter_binds has {len(parameter_binds)} entries for {len(circuits)} circuits")
    sweeps = []
    for circuit, binds in zip(circuits, parameter_binds or [{}] * len(circuits), strict=True):
        if not isinstance(circuit, QuantumCircuit):
            raise InvalidInputError(f"run_input must hold QuantumCircuit objects, not {type(circuit).__name__}")
        values = np.transpose([*order_parameter_values(circuit, binds).values()]) if binds else np.empty((1, 0))
        sweeps.append(CircuitSweep(circuit, values, shots))
    return sweeps


def build_submissions(sweep: CircuitSweep, executions: int = 1) -> list[Submission]:
    """Return batches if the circuit can be exported with its parameters, and otherwise one program for each point."""
    circuit, values = sweep.circuit, sweep.values
    if len(values) > 1 and values.size:
        with suppress(InvalidInputError):
            starts = range(0, len(values), MAX_POINTS)
            exports = (
                export_with_bindings(circuit, values[start : start + MAX_POINTS], executions) for start in starts
            )
            return [Submission(source, bindings=columns) for source, columns in exports]
    points = (dict(zip(circuit.parameters, row, strict=True)) for row in values.tolist())
    with convert_qiskit_errors(circuit):
        return [
            Submission(export_circuit(bind_parameters(circuit, point) if point else circuit, executions))
            for point in points
        ]


def admits_batches(runner: Runner) -> bool:
    """Return whether a batch of `CIRCUITS_PER_BATCH` programs fits the user's quota and the cluster's limit."""
    if not isinstance(runner, Client) or runner.get_current_user().max_active_programs is not None:
        return False
    return bool(runner.get_configuration().settings["max_running_programs"] >= CIRCUITS_PER_BATCH)


def join_requests(requests: list[SweepRequest]) -> list[SweepRequest]:
    """Return `requests` with each run of small single circuits that have equal shots as batches."""
    joined: list[SweepRequest] = []
    for request in requests:
        submission = request.submission
        if submission.point_count or len(submission.source) > _MAX_JOINED_SOURCE_LENGTH:
            joined.append(request)
            continue
        batch = msgspec.structs.replace(submission, source="", sources=(submission.source,))
        indices, last = joined[-1] if joined else ([], submission)
        if last.sources and len(indices) < CIRCUITS_PER_BATCH and last.shots == batch.shots:
            name = last.name if last.name == batch.name else None
            batch = msgspec.structs.replace(last, sources=(*last.sources, submission.source), name=name)
            joined[-1] = SweepRequest(indices + request.sweep_indices, batch)
        else:
            joined.append(SweepRequest(request.sweep_indices, batch))
    return joined
