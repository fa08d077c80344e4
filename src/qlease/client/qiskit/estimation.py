"""Expectation values of an estimator's pub, and their standard errors.

A *cell* is one observable at one point. A *group* is a set of Paulis that one circuit measures together.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from qiskit import ClassicalRegister, QuantumCircuit
from qiskit.circuit import ParameterVector
from qiskit.primitives import DataBin, PubResult
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.quantum_info import PauliList

from qlease.client.handles import count_exhausted_shots, join_sampling_notes
from qlease.client.qiskit.observables import expand_projectors
from qlease.client.qiskit.parameters import bind_parameters
from qlease.client.qiskit.result import tabulate_digits
from qlease.client.qiskit.rounds import count_point_executions
from qlease.client.qiskit.sweeps import CircuitSweep, SweepCounts

Floats = NDArray[np.float64]

# A swept basis is no Clifford gate, so a larger circuit could need a far slower method of sampling.
_MAX_SWEPT_QUBIT_COUNT = 10
_MAX_SWEPT_INSTRUCTION_COUNT = 512
_REGISTER_NAME = "qlease_paulis"
# Theta and lambda of the U gate that maps a Pauli to Z.
_BASIS_ANGLES = {"I": (0.0, 0.0), "Z": (0.0, 0.0), "X": (math.pi / 2, math.pi), "Y": (math.pi / 2, math.pi / 2)}


class _Group(NamedTuple):
    """`rows` index the pub's flattened parameter values. `terms[i]` has the coefficients of `labels` in `cells[i]`."""

    labels: list[str]
    rows: list[int]
    cells: list[int]
    terms: list[dict[int, float]]


class _Moments(NamedTuple):
    """By group and cell, the mean and the variance of the value that one shot gives the group's terms."""

    shots: int
    means: Floats
    variances: Floats


class Estimation:
    """Has the sweeps of `pub`, and collects their rounds. `values` has one row for each point.

    Each group has a sweep. With `has_exact_gates`, a small circuit has one for all, whose parameters select the basis.
    """

    def __init__(self, pub: EstimatorPub, values: Floats, is_grouped: bool, has_exact_gates: bool) -> None:
        self._pub = pub
        self.shots: int = math.ceil(1 / pub.precision**2)
        row_indices = np.arange(len(values)).reshape(pub.parameter_values.shape)
        rows, observables = np.broadcast_arrays(row_indices, np.asarray(pub.observables))
        self._rows: list[int] = rows.ravel().tolist()
        self._constants, self._norms = np.zeros((2, len(self._rows)))
        coefficients: defaultdict[str, dict[int, float]] = defaultdict(dict)
        for cell, observable in enumerate(map(expand_projectors, observables.flat)):
            for label, coefficient in observable.items():
                if label.strip("I"):
                    coefficients[label][cell] = coefficient
                    self._norms[cell] = math.hypot(self._norms[cell], coefficient)
                else:
                    self._constants[cell] += coefficient
        groups = [[label] for label in coefficients]
        if is_grouped and groups:
            groups = [group.to_labels() for group in PauliList(list(coefficients)).group_commuting(qubit_wise=True)]
        self._groups = [self._build_group(labels, coefficients) for labels in groups]
        circuit = pub.circuit
        is_small = circuit.num_qubits <= _MAX_SWEPT_QUBIT_COUNT and len(circuit.data) <= _MAX_SWEPT_INSTRUCTION_COUNT
        if has_exact_gates and is_small and len(groups) > 1 and not circuit.num_clbits:
            self.sweeps = [_sweep_bases(circuit, values, self._groups, self.shots)]
        else:
            self.sweeps = [
                CircuitSweep(_append_measurements(circuit, group.labels), values[group.rows], self.shots)
                for group in self._groups
            ]
        self._rounds: list[Sequence[SweepCounts]] = []
        self._moments: list[_Moments] = []

    def add_round(self, shots: int, sweep_counts: Sequence[SweepCounts]) -> None:
        """Add the counts of each of `sweeps`, which have `shots` at every point."""
        means, variances = np.zeros((2, len(self._groups), len(self._rows)))
        point_counts = (counts for sweep in sweep_counts for counts in sweep.counts)
        for index, group in enumerate(self._groups):
            digits, weights, points = tabulate_digits(list(itertools.islice(point_counts, len(group.rows))))
            digits = digits[:, : len(group.labels[0])]
            masks = [[pauli != "I" for pauli in label] for label in group.labels]
            signs = [1 - 2 * np.bitwise_xor.reduce(digits[:, mask], axis=1).astype(np.int8) for mask in masks]
            starts = points.searchsorted(np.arange(len(group.rows) + 1)).tolist()
            outcomes_by_row = dict(zip(group.rows, map(slice, starts, starts[1:]), strict=True))
            for cell, terms in zip(group.cells, group.terms, strict=True):
                outcomes = outcomes_by_row[self._rows[cell]]
                values = sum(np.float64(coefficient) * signs[term][outcomes] for term, coefficient in terms.items())
                means[index, cell] = mean = weights[outcomes] @ values / shots
                variances[index, cell] = weights[outcomes] @ (values - mean) ** 2 / shots
        self._moments.append(_Moments(shots, means, variances))
        self._rounds.append([counts._replace(counts=[]) for counts in sweep_counts])

    def is_precise(self) -> bool:
        """Return whether no standard error exceeds what `precision` allows.

        That is `precision` for one Pauli. A sum has it times the Euclidean norm of its coefficients, or times the
        deviation of its shots if their terms are correlated.
        """
        _, shot_variances, errors = self._compute_estimates()
        limits = self._pub.precision * np.maximum(self._norms, np.sqrt(shot_variances))
        return bool(((errors <= limits) | np.isclose(errors, limits, atol=0)).all())

    def build_result(self) -> PubResult:
        pub, (values, _, errors) = self._pub, self._compute_estimates()
        programs = [program for sweeps in self._rounds for sweep in sweeps for program in sweep.programs]
        return PubResult(
            DataBin(evs=values.reshape(pub.shape), stds=errors.reshape(pub.shape), shape=pub.shape),
            metadata={
                "target_precision": pub.precision,
                "shots": sum(moments.shots for moments in self._moments),
                "executions": min(map(count_point_executions, zip(*self._rounds, strict=True)), default=0),
                "rounds": len(self._rounds),
                "sampling_note": join_sampling_notes(programs),
                "exhausted_shot_count": count_exhausted_shots(programs),
                "circuit_metadata": pub.circuit.metadata,
            },
        )

    def _build_group(self, labels: list[str], coefficients: dict[str, dict[int, float]]) -> _Group:
        terms: defaultdict[int, dict[int, float]] = defaultdict(dict)
        for index, label in enumerate(labels):
            for cell, coefficient in coefficients[label].items():
                terms[cell][index] = coefficient
        return _Group(labels, sorted({self._rows[cell] for cell in terms}), list(terms), list(terms.values()))

    def _compute_estimates(self) -> tuple[Floats, Floats, Floats]:
        """Return, by cell, the value, the variance of one shot of every group, and the standard error."""
        shots, means, variances = map(np.array, zip(*self._moments, strict=True))
        weights = shots / shots.sum()
        group_means = np.tensordot(weights, means, 1)
        deviations = means - group_means
        shot_variances = np.tensordot(weights, variances + deviations**2, 1).sum(axis=0)
        error_variances = shot_variances / shots.sum()
        if len(shots) > 1:
            # The scatter of the rounds includes the shot noise, and can be below it only by chance.
            error_variances = np.maximum(error_variances, weights @ deviations.sum(axis=1) ** 2 / (len(shots) - 1))
        return self._constants + group_means.sum(axis=0), shot_variances, np.sqrt(error_variances)


def _sweep_bases(circuit: QuantumCircuit, values: Floats, groups: list[_Group], shots: int) -> CircuitSweep:
    """Return a sweep with one point for each row of each group. Its keys are like those of `_append_measurements`."""
    columns = dict(zip(circuit.parameters, values[[row for group in groups for row in group.rows]].T, strict=True))
    if len(values) == 1:
        measured, columns = bind_parameters(circuit, {key: float(column[0]) for key, column in columns.items()}), {}
    else:
        measured = circuit.copy()
    measured.add_register(register := ClassicalRegister(circuit.num_qubits, _REGISTER_NAME))
    # The greatest letter of a qubit is its Pauli, because "I" is the least.
    bases = [list(map(max, zip(*group.labels, strict=True))) for group in groups for _ in group.rows]
    for qubit, paulis in enumerate(reversed(list(zip(*bases, strict=True)))):
        if set(paulis) != {"I"}:
            theta, lam = ParameterVector(f"qlease_basis{qubit}", 2)
            columns[theta], columns[lam] = np.transpose([_BASIS_ANGLES[pauli] for pauli in paulis])
            measured.u(theta, 0, lam, qubit)
            measured.measure(qubit, register[qubit])
    return CircuitSweep(measured, np.transpose([columns[key] for key in measured.parameters]), shots)


def _append_measurements(circuit: QuantumCircuit, labels: list[str]) -> QuantumCircuit:
    """Return a copy that measures `labels` into a last register, so that a key starts with one digit per Pauli."""
    measured = circuit.copy()
    measured.add_register(register := ClassicalRegister(circuit.num_qubits, _REGISTER_NAME))
    for qubit, paulis in enumerate(reversed(list(zip(*labels, strict=True)))):
        if "Y" in paulis:
            measured.sdg(qubit)
        if "X" in paulis or "Y" in paulis:
            measured.h(qubit)
        if set(paulis) != {"I"}:
            measured.measure(qubit, register[qubit])
    return measured
