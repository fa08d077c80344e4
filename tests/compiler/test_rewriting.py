"""The rewritten circuit equals its source, keeps the balance rules, and needs few pairs."""

import itertools
from collections import Counter
from random import Random

import msgspec
import numpy as np
import pytest
import stim

from qlease.analysis import simulate_program
from qlease.compiler import limits
from qlease.compiler.partition import Partition
from qlease.compiler.pipeline import compile_submission
from qlease.compiler.rewrite import rewriting as rewriting_module
from qlease.compiler.rewrite.rewriting import rewrite_circuit
from qlease.model.circuit import Gate, Points, view_int32
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from tests.compiler.rewriting import (
    CLIFFORD_GATES,
    HEADER,
    apply_gate,
    check_states,
    count_remote_gates,
    draw_state,
    generate_source,
    iterate_rewritings,
    list_rows,
    rewrite_source,
    simulate_circuit,
)


def check_equivalence(circuit, rewriting, generator):
    """Compare both circuits on a random state, with equal outcomes of the source's measurements and resets."""
    state, source_outcomes = draw_state(generator, circuit.qubit_count), {}
    expected, expected_bits = simulate_circuit(circuit, state, generator, source_outcomes)
    rows = {
        source: row
        for row, source in enumerate(view_int32(rewriting.source_operations).tolist())
        if rewriting.circuit.gates[row] == circuit.gates[source]
        and view_int32(rewriting.circuit.clbits)[row] < circuit.clbit_count
    }
    outcomes = {rows[source]: outcome for source, outcome in source_outcomes.items()}
    actual, bits = simulate_circuit(rewriting.circuit, state, generator, outcomes)
    assert bits[: circuit.clbit_count] == expected_bits
    check_states(expected, actual, rewriting.final_qubits, len(bits) - circuit.clbit_count)


@pytest.mark.parametrize("classical_share", [0, 0.15])
def test_rewritten_circuit_maps_states_like_its_source(classical_share):
    generator = np.random.default_rng(1)
    for circuit, rewriting in iterate_rewritings(1, 60, classical_share=classical_share):
        check_equivalence(circuit, rewriting, generator)


@pytest.mark.parametrize("planner", ["plan_greedily", "plan_statically"])
def test_each_planner_alone_gives_an_equivalent_circuit(planner, monkeypatch):
    list_plans, index = rewriting_module._list_plans, planner == "plan_statically"
    monkeypatch.setattr(rewriting_module, "_list_plans", lambda *arguments: list_plans(*arguments)[index:][:1])
    generator = np.random.default_rng(2)
    for circuit, rewriting in iterate_rewritings(2, 25, classical_share=0.05):
        check_equivalence(circuit, rewriting, generator)


def convert_to_stim(circuit):
    result, measurement_indices = stim.Circuit(), {}
    for gate, qubits, clbit, condition, angles in list_rows(circuit):
        if condition is not None:
            record = stim.target_rec(measurement_indices[condition.clbits[0]] - len(measurement_indices))
            result.append(f"C{gate.name}", [record, qubits[0]])
        elif gate in (Gate.MEASURE, Gate.RESET, Gate.CX, Gate.CZ):
            result.append(gate.name[0] if gate > Gate.CZ else gate.name, qubits)
            if gate == Gate.MEASURE:
                measurement_indices[clbit] = len(measurement_indices)
        else:
            matrix = apply_gate(np.eye(2, dtype=complex), gate, [0], angles)
            for instruction in stim.Tableau.from_unitary_matrix(matrix, endian="little").to_circuit():
                result.append(instruction.name, qubits * len(instruction.targets_copy()))
    return result


@pytest.mark.parametrize("seed", range(4))
def test_wide_clifford_circuit_keeps_its_stabilizer_flows(seed):
    random, qubit_count = Random(seed), 24
    source = generate_source(random, qubit_count, 400, CLIFFORD_GATES)
    circuit, _, rewriting = rewrite_source(source, processor_count=2 + 2 * seed)
    tableau = convert_to_stim(circuit).to_tableau()
    executed = stim.Circuit()
    executed.append("R", range(qubit_count, rewriting.circuit.qubit_count))
    executed += convert_to_stim(rewriting.circuit)
    flows = []
    for qubit, pauli in itertools.product(range(len(tableau)), "XZ"):
        before, after = stim.PauliString(len(tableau)), stim.PauliString(rewriting.circuit.qubit_count)
        before[qubit] = pauli
        image = tableau(before)
        after.sign = image.sign
        for index in image.pauli_indices():
            after[rewriting.final_qubits[index]] = image[index]
        flows.append(stim.Flow(input=before, output=after))
    assert executed.has_all_flows(flows)


def test_rewriting_holds_for_every_point_of_a_sweep():
    generator = np.random.default_rng(3)
    for circuit, _ in iterate_rewritings(3, 15):
        parameters = np.frombuffer(circuit.parameters).copy()
        indices = np.flatnonzero(np.abs(np.sin(2 * parameters)) > 1e-6).astype(np.int32)
        angles = generator.choice([0, np.pi / 2, np.pi, 0.3, -2.0], len(indices))
        swept = msgspec.structs.replace(circuit, points=Points(1, indices.tobytes(), angles.tobytes()))
        parts = tuple(qubit % 2 for qubit in range(circuit.qubit_count))
        rewriting = rewrite_circuit(swept, Partition(parts), True, Testbed(TestbedSpec(data_qubits=5)))
        if rewriting is not None:
            check_equivalence(bind_point(swept), rewriting._replace(circuit=bind_point(rewriting.circuit)), generator)


def bind_point(circuit):
    parameters = np.frombuffer(circuit.parameters).copy()
    parameters[view_int32(circuit.points.angle_indices)] = np.frombuffer(circuit.points.angles)
    return msgspec.structs.replace(circuit, parameters=parameters.tobytes())


def is_balanced(circuit, parts, max_sizes):
    """A source qubit stays where it is until that qubit is released, and then continues in any one of its copies."""
    wires = {qubit: qubit for qubit in range(circuit.copies.first_qubit)}

    def fits(homes):
        counts = Counter(parts[qubit] for qubit in homes)
        return all(1 <= counts[part] <= size for part, size in enumerate(max_sizes))

    assignments = set(filter(fits, [frozenset(wires)]))
    for gate, qubits, clbit, _, _ in list_rows(circuit):
        if gate == Gate.CX and qubits[1] not in wires:
            wires[qubits[1]] = wires[qubits[0]]
        elif clbit >= circuit.copies.first_clbit:
            released, wire = qubits[0], wires.pop(qubits[0])
            copies = [qubit for qubit in wires if wires[qubit] == wire]
            successors = (
                homes - {released} | {copy} if released in homes else homes for homes in assignments for copy in copies
            )
            assignments = set(filter(fits, successors))
    return bool(assignments)


@pytest.mark.parametrize("seed", range(12))
def test_parts_stay_occupied_and_within_one_qubit_of_their_size(seed):
    random = Random(seed)
    part_count, qubit_count = random.randint(2, 5), random.randint(6, 20)
    source = generate_source(random, qubit_count, 150, classical_share=0.03)
    fields, sizes = {"processor_count": part_count}, [-(-qubit_count // part_count)] * part_count
    if seed % 2:
        partition = (*range(part_count), *(random.randrange(part_count) for _ in range(qubit_count - part_count)))
        fields, sizes = {"partition": partition}, np.bincount(partition)
    circuit, parts, rewriting = rewrite_source(source, **fields)
    assert count_remote_gates(rewriting.circuit, rewriting.parts) < count_remote_gates(circuit, parts)
    assert rewriting.parts[:qubit_count] == parts or "partition" not in fields
    assert is_balanced(rewriting.circuit, rewriting.parts, [size + 1 for size in sizes])


def build_qft(qubit_count):
    lines = [f"qreg q[{qubit_count}];"]
    for target in range(qubit_count):
        lines += [f"cp(pi/{2 ** (target - control)}) q[{control}],q[{target}];" for control in range(target)]
        lines.append(f"h q[{target}];")
    return HEADER + "".join(lines)


@pytest.mark.parametrize(
    ("source", "partition", "pair_count"),
    [
        (build_qft(16), (0,) * 8 + (1,) * 8, 8),
        # One control with several targets, one target with several controls, and a target that needs its Z axis.
        ("qreg q[4]; cx q[0],q[2]; t q[0]; x q[0]; cx q[0],q[3]; cz q[2],q[0];", (0, 0, 1, 1), 1),
        ("qreg q[4]; cx q[0],q[2]; rx(0.3) q[2]; cx q[1],q[2]; h q[2]; cz q[0],q[2];", (0, 0, 1, 1), 1),
        ("qreg q[4]; ccx q[0],q[1],q[2];", (0, 0, 1, 1), 1),
        # No axis survives these gates, so a qubit moves.
        ("qreg q[4];" + "cx q[0],q[2]; u3(1,2,3) q[0]; u3(3,2,1) q[2];" * 5, (0, 0, 1, 1), 1),
        ("qreg q[4]; h q[0]; swap q[0],q[2]; cx q[2],q[1];", (0, 0, 1, 1), 0),
    ],
)
def test_known_circuit_needs_its_minimum_of_pairs(source, partition, pair_count):
    _, _, rewriting = rewrite_source(source, partition=partition)
    assert count_remote_gates(rewriting.circuit, rewriting.parts) == pair_count


@pytest.mark.parametrize(
    ("source", "data_qubits"),
    [
        ("qreg q[2]; h q[0]; cx q[0],q[1];", 256),
        ("qreg q[2]; cx q[0],q[1]; cx q[0],q[1]; cx q[0],q[1];", 1),
        # A move would leave a part empty.
        ("qreg q[2];" + "cx q[0],q[1]; u3(1,2,3) q[0]; u3(3,2,1) q[1];" * 3, 256),
        ("qreg q[2]; swap q[0],q[1];", 256),
    ],
)
def test_circuit_stays_as_written_unless_pairs_are_saved(source, data_qubits):
    assert rewrite_source(source, data_qubits, processor_count=2)[2] is None


def test_pinned_circuit_does_not_trade_short_routes_for_longer_ones():
    source = generate_source(Random(4), 9, 0) + "".join(
        f"cx q[{first}],q[{second}]; u3(1,2,3) q[{first}]; u3(3,2,1) q[{second}];"
        for first, second in [(0, 3), (0, 3), (0, 3), (0, 6), (3, 6)] * 3
    )
    partition = (0, 0, 0, 1, 1, 1, 6, 6, 6)
    circuit, parts, rewriting = rewrite_source(source, partition=partition, pinned=True)

    def count_hops(circuit, parts):
        processors = [[(0, 1, 6)[parts[qubit]] for qubit in qubits] for _, qubits, *_ in list_rows(circuit)]
        return sum(max(ends) - min(ends) for ends in processors)

    assert count_hops(rewriting.circuit, rewriting.parts) < count_hops(circuit, parts)


def test_rewriting_does_not_depend_on_earlier_calls():
    source = generate_source(Random(5), 30, 600)
    assert len({rewrite_source(source, processor_count=4)[2].circuit.first_qubits for _ in range(3)}) == 1


@pytest.mark.parametrize(
    ("fields", "is_rewritten"),
    [
        ({}, True),
        ({"optimize": False}, False),
        ({"partition": (0, 0, 1, 1)}, False),
        ({"partition": (0, 0, 1, 1), "optimize": True}, True),
    ],
)
def test_submission_is_rewritten_by_default_unless_it_has_a_partition(fields, is_rewritten):
    source = build_qft(4)
    program = compile_submission(Submission(source, executions=3, **fields), Testbed(TestbedSpec()))
    demand = program.demand
    assert demand.remote_operation_count <= 6 if is_rewritten else demand.remote_operation_count == 24
    assert demand.source_remote_operation_count == (24 if is_rewritten else None)
    assert "no measurement" in program.sampling_note
    if is_rewritten:
        assert set(view_int32(program.source_operations)) == set(range(program.source_demand.operation_count // 3))


def test_declared_noise_acts_on_the_qubit_wherever_it_is():
    source = "X 0\nSWAP 0 2\nCX 2 0 2 1\nX_ERROR(1) 2\nCX 2 0 2 1\nHERALDED_ERASE(0) 1\nM 0 1 2 3"
    record = simulate_program(source, "small", partition=(0, 0, 1, 1), optimize=True, ideal=True, shots=32)
    assert record.status.remote_operation_count < 4
    assert record.status.counts == {"00110": 32}


def test_rewriting_that_exceeds_the_limit_of_operations_is_dropped(monkeypatch):
    testbed = Testbed(TestbedSpec())
    demand = compile_submission(Submission(build_qft(4)), testbed).demand
    monkeypatch.setattr(limits, "MAX_OPERATIONS", demand.operation_count - 1)
    testbed = Testbed(TestbedSpec())
    assert compile_submission(Submission(build_qft(4)), testbed).demand.operation_count == demand.source_operation_count
