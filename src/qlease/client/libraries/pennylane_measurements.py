"""Divides the measurements of a PennyLane tape among programs, and computes their results from measured bits.

PennyLane's `split_non_commuting` refuses the variance of a sum, takes that of an identity for 1, and groups
`probs(op=...)` as if it did not read the wires of its identities.
"""

import itertools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import pennylane as qml
from numpy.typing import NDArray
from pennylane.measurements import CountsMP, ExpectationMP, MeasurementProcess, SampleMP, VarianceMP
from pennylane.operation import Operator
from pennylane.ops import Prod, SProd, Sum
from pennylane.tape import QuantumScript

from qlease.client.libraries.conversion import convert_library_errors
from qlease.client.libraries.gate_check import MAX_CHECKED_QUBITS
from qlease.model.errors import InvalidInputError

# The gates before the measurement of each wire that is read.
Basis = dict[Any, list[Operator]]

_STATISTICS = ExpectationMP | VarianceMP | SampleMP | CountsMP
_PAULI_TYPES = {"X": qml.X, "Y": qml.Y, "Z": qml.Z}


def split_measurements(tape: QuantumScript) -> tuple[list[QuantumScript], Callable[[Sequence[Any]], Any]]:
    """Return tapes whose measurements each share a basis, and the function that joins their results."""
    sums, terms = [], list[MeasurementProcess]()
    for measurement in tape.measurements:
        with convert_library_errors(measurement):
            offset, weighted_terms = _split_sum(measurement)
            sums.append((offset, [(weight, len(terms) + index) for index, (weight, _) in enumerate(weighted_terms)]))
            terms += [term for _, term in weighted_terms]
    groups = _group_terms(terms)

    def join_bin(results: Sequence[Any]) -> Any:
        values: dict[int, Any] = {}
        for group, result in zip(groups, results, strict=True):
            values.update(zip(group, result if len(group) > 1 else [result], strict=True))
        joined = tuple(
            values[items[0][1]]
            if offset is None
            else np.asarray(sum((weight * values[index] for weight, index in items), offset))[()]
            for offset, items in sums
        )
        return joined[0] if len(joined) == 1 else joined

    def join_results(results: Sequence[Any]) -> Any:
        if not tape.shots.has_partitioned_shots:
            return join_bin(results)
        return tuple(join_bin([result[index] for result in results]) for index in range(tape.shots.num_copies))

    return [tape.copy(measurements=[terms[index] for index in group]) for group in groups], join_results


def list_basis_rotations(measurements: Sequence[MeasurementProcess]) -> list[Operator]:
    """Return the gates that diagonalize all of `measurements`, once for each wire."""
    rotations, shared_basis = [], Basis()
    for measurement in measurements:
        gates, basis = _diagonalize_measurement(measurement)
        if not _are_compatible(shared_basis, basis):
            raise InvalidInputError(f"{measurement} needs another basis than an earlier measurement of its wires")
        rotations += [gate for gate in gates if shared_basis.keys().isdisjoint(gate.wires)]
        shared_basis |= basis
    return rotations


def compute_result(measurement: MeasurementProcess, bits: NDArray[np.int64], wires: Any) -> Any:
    """`bits` has a column for each of `wires`, measured after `list_basis_rotations`."""
    if (sentence := _find_local_sentence(measurement)) is None:
        return measurement.process_samples(bits, wires)
    values = _evaluate_sentence(sentence, bits, wires)
    if isinstance(measurement, ExpectationMP | VarianceMP):
        return values.mean() if isinstance(measurement, ExpectationMP) else values.var()
    if isinstance(measurement, SampleMP):
        return values.astype(measurement._dtype or values.dtype)
    counts = {}
    if measurement.all_outcomes:
        outcomes = np.array(list(itertools.product((0, 1), repeat=len(sentence.wires))), dtype=np.int64)
        counts = dict.fromkeys(_evaluate_sentence(sentence, outcomes, sentence.wires), np.int64(0))
    return counts | dict(zip(*np.unique(values, return_counts=True), strict=True))


def _split_sum(measurement: MeasurementProcess) -> tuple[Any, list[tuple[Any, MeasurementProcess]]]:
    """Return the constant and the weighted terms of an expectation value. Any other measurement has no constant."""
    observable = measurement.obs
    if not isinstance(measurement, ExpectationMP) or not isinstance(observable, Sum | Prod | SProd | qml.Identity):
        return None, [(1, _replace_observable(measurement))]
    terms = [(1.0, observable)] if isinstance(observable, qml.Identity) else list(zip(*observable.terms(), strict=True))
    offset = sum((weight for weight, term in terms if isinstance(term, qml.Identity)), 0.0)
    return offset, [
        (weight, _replace_observable(qml.expval(term))) for weight, term in terms if not isinstance(term, qml.Identity)
    ]


def _replace_observable(measurement: MeasurementProcess) -> MeasurementProcess:
    """Return `measurement`, with its observable as a matrix if PennyLane's eigensystem of that is wrong."""
    observable = measurement.obs
    if observable is None or _find_local_sentence(measurement) is not None:
        return measurement
    if len(wires := observable.wires) > MAX_CHECKED_QUBITS:
        if isinstance(observable.simplify(), Sum):
            raise InvalidInputError(f"a sum of terms in different bases can have at most {MAX_CHECKED_QUBITS} wires")
        return measurement
    if not isinstance(measurement, _STATISTICS):
        return measurement
    rotation = qml.matrix(QuantumScript(observable.diagonalizing_gates()), wire_order=wires)
    matrix = qml.matrix(observable, wire_order=wires)
    if np.allclose(rotation.conj().T * observable.eigvals() @ rotation, matrix, atol=1e-6 * abs(matrix).max()):
        return measurement
    replaced = measurement.map_wires({})
    replaced.obs = qml.Hermitian(matrix, wires)
    return replaced


def _group_terms(terms: Sequence[MeasurementProcess]) -> list[list[int]]:
    """Return the indices of the terms of each program. PennyLane's coloring of the Pauli words gives their order."""
    word_indices = [
        index for index, term in enumerate(terms) if term.obs is not None and qml.pauli.is_pauli_word(term.obs)
    ]
    colors = qml.pauli.compute_partition_indices([terms[index].obs for index in word_indices]) if word_indices else ()
    groups: list[tuple[Basis, list[int]]] = []
    for index in dict.fromkeys([*(word_indices[item] for color in colors for item in color), *range(len(terms))]):
        _, basis = _diagonalize_measurement(terms[index])
        if (group := next((group for group in groups if _are_compatible(group[0], basis)), None)) is None:
            groups.append(group := ({}, []))
        group[0].update(basis)
        group[1].append(index)
    return [indices for _, indices in groups]


def _are_compatible(first: Basis, second: Basis) -> bool:
    return all(first.get(wire, gates) == gates for wire, gates in second.items())


def _diagonalize_measurement(measurement: MeasurementProcess) -> tuple[list[Operator], Basis]:
    with convert_library_errors(measurement), qml.QueuingManager.stop_recording():
        if (sentence := _find_local_sentence(measurement)) is None:
            wires, gates = measurement.wires, measurement.diagonalizing_gates()
        else:
            wires = {wire: letter for word in sentence for wire, letter in word.items()}
            gates = [
                gate for wire, letter in wires.items() for gate in _PAULI_TYPES[letter](wire).diagonalizing_gates()
            ]
    return gates, {wire: [gate for gate in gates if wire in gate.wires] for wire in wires}


def _find_local_sentence(measurement: MeasurementProcess) -> Any:
    """Return the Pauli words of an observable that has one basis on each wire, so that it needs no two-qubit gate."""
    if not isinstance(measurement, _STATISTICS) or measurement.obs is None or measurement.obs.pauli_rep is None:
        return None
    factors = {factor for word in measurement.obs.pauli_rep for factor in word.items()}
    return measurement.obs.pauli_rep if len(factors) == len(dict(factors)) else None


def _evaluate_sentence(sentence: Any, bits: NDArray[np.int64], wires: Any) -> NDArray[Any]:
    values = np.zeros(len(bits), dtype=complex)
    for word, weight in sentence.items():
        values += complex(weight) * (1 - 2 * (bits[:, [wires.index(wire) for wire in word]].sum(axis=1) % 2))
    return values if values.imag.any() else values.real
