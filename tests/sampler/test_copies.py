"""The circuit that the sampler derives from a rewritten one has the same states, under every Pauli error."""

from collections import defaultdict

import msgspec
import numpy as np
import pytest

from qlease.model.circuit import Circuit, Gate, view_int32
from qlease.model.results import SamplingJob
from qlease.sampler.circuit.copies import remove_copies
from qlease.sampler.circuit.noisy_circuit import NoisyCircuit
from qlease.sampler.circuit.operations import load_operations
from qlease.sampler.noise.channels import BIT_FLIP, KIND_MASK, ROW_SHIFT, Errors
from qlease.sampler.sampling import sample_counts
from tests.compiler.rewriting import (
    HEADER,
    check_states,
    draw_state,
    iterate_rewritings,
    list_rows,
    rewrite_source,
    simulate_circuit,
)


def convert_to_circuit(operations):
    is_gate = operations.is_one_qubit_gate
    columns = (operations.first_qubits, operations.second_qubits, operations.clbits, operations.condition_indices)
    return Circuit(
        operations.qubit_count,
        operations.clbit_count,
        (),
        np.where(is_gate, Gate.U, operations.gates).astype(np.uint8).tobytes(),
        *(column.astype(np.int32).tobytes() for column in columns),
        operations.angles.T[is_gate].tobytes(),
        operations.conditions,
    )


def list_possible_errors(circuit):
    return [
        row << ROW_SHIFT | kind
        for row, (_, qubits, clbit, _, _) in enumerate(list_rows(circuit))
        for kind in (*range(2 * len(qubits)), *[BIT_FLIP] * (clbit >= 0))
    ]


def group_errors(circuit, indices):
    rows, errors = list_rows(circuit), defaultdict(list)
    for index in indices:
        row, kind = index >> ROW_SHIFT, index & KIND_MASK
        errors[row].append((None, -1) if kind == BIT_FLIP else ((Gate.X, Gate.Z)[kind & 1], rows[row][1][kind >> 1]))
    return errors


def list_final_qubits(circuit):
    """Return the qubit in which each of the first qubits ends, following the copies."""
    wires = {qubit: qubit for qubit in range(circuit.copies.first_qubit)}
    for gate, qubits, clbit, _, _ in list_rows(circuit):
        if gate == Gate.CX and qubits[1] not in wires:
            wires[qubits[1]] = wires[qubits[0]]
        elif clbit >= circuit.copies.first_clbit:
            del wires[qubits[0]]
    return sorted(wires, key=wires.get)


@pytest.mark.parametrize("classical_share", [0, 0.1])
def test_derived_circuit_has_the_state_of_the_executed_one(classical_share):
    generator = np.random.default_rng(1)
    for source, rewriting in iterate_rewritings(7, 30, classical_share=classical_share):
        executed = rewriting.circuit
        if executed.qubit_count == source.qubit_count:
            continue
        operations, error_map = remove_copies(load_operations(executed), executed.copies)
        derived = convert_to_circuit(operations)
        assert (derived.qubit_count, derived.clbit_count) == (source.qubit_count, source.clbit_count)
        for error_count in (0, 1, 12):
            indices = generator.choice(list_possible_errors(executed), error_count)
            mapped = error_map.map_errors(Errors(indices, np.zeros_like(indices))).indices
            assert set(mapped) == set(error_map.map_rates(indices, np.ones(error_count))[0])
            state, outcomes = draw_state(generator, source.qubit_count), {}
            actual, bits = simulate_circuit(executed, state, generator, outcomes, group_errors(executed, indices))
            kept = {row: outcomes[index] for row, index in enumerate(operations.source_indices) if index in outcomes}
            expected, expected_bits = simulate_circuit(derived, state, generator, kept, group_errors(derived, mapped))
            check_states(expected, actual, list_final_qubits(executed), len(bits) - len(expected_bits))
            assert bits[: source.clbit_count] == expected_bits


def build_inverse_qft(qubit_count, value):
    lines = [f"qreg q[{qubit_count}]; creg c[{qubit_count}]; h q;"]
    lines += [f"p(pi*{value}/{2**qubit}) q[{qubit}];" for qubit in range(qubit_count)]
    for target in range(qubit_count):
        lines += [f"cp(-pi/{2 ** (target - control)}) q[{control}],q[{target}];" for control in range(target)]
        lines.append(f"h q[{target}];")
    return HEADER + "".join(lines) + "measure q -> c;"


def build_job(circuit, shots=64, **fields):
    columns = {"operation_numbers": b"", "residuals": b"", "fidelities": b""} | fields
    return SamplingJob("", circuit, 1, shots, True, 1, **columns)


def test_copies_cost_no_qubits():
    rewriting = rewrite_source(build_inverse_qft(16, 40_503), processor_count=4)[2]
    job = build_job(rewriting.circuit)
    assert rewriting.circuit.qubit_count > 24
    assert [component.operations.qubit_count for component in NoisyCircuit(job).components] == [16]
    assert sample_counts(job) == {f"{40_503:016b}": 64}


def replace_gate(circuit, row, gate):
    return msgspec.structs.replace(circuit, gates=circuit.gates[:row] + bytes([gate]) + circuit.gates[row + 1 :])


@pytest.mark.parametrize("fault", ["dropped correction", "wrong correction", "wrong basis"])
def test_wrong_rewriting_gives_a_wrong_answer(fault):
    source = "qreg q[4]; creg c[4]; h q[0]; cx q[0],q[2]; cx q[0],q[3]; cx q[0],q[2]; cx q[0],q[3]; h q[0];"
    circuit = rewrite_source(source + "measure q -> c;", partition=(0, 0, 1, 1))[2].circuit
    assert sample_counts(build_job(circuit)) == {"0000": 64}
    correction = int(np.argmax(view_int32(circuit.condition_indices) >= 0))
    release = int(np.argmax(view_int32(circuit.clbits) >= circuit.copies.first_clbit))
    row, gate = {
        "dropped correction": (correction, Gate.ID),
        "wrong correction": (correction, Gate.X),
        "wrong basis": (release - 1, Gate.ID),
    }[fault]
    assert 16 < sample_counts(build_job(replace_gate(circuit, row, gate)))["0000"] < 48


def test_uncorrected_copy_flips_every_gate_that_it_serves():
    source = "qreg q[5]; creg c[5]; cx q[0],q[2]; cx q[0],q[1]; cx q[0],q[3]; cx q[0],q[4]; measure q -> c;"
    circuit = rewrite_source(source, partition=(0, 0, 1, 1, 1))[2].circuit
    copying = np.flatnonzero(view_int32(circuit.second_qubits) == 5).astype(np.int32)
    job = build_job(circuit, operation_numbers=copying.tobytes(), residuals=b"\2", fidelities=np.ones(1).tobytes())
    assert sample_counts(job) == {"11100": 64}
