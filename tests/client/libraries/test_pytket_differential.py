"""Random pytket circuits have pytket's matrices, and their classical operations the values of Python's integers."""

import inspect
import itertools
import operator
import random

import numpy as np
import pytest

import qlease
from tests.client.libraries.distributions import (
    SHOTS,
    assert_distribution,
    assert_unitary,
    draw_expression,
    draw_unitary,
)
from tests.expected_failures import expect_error

pytket = pytest.importorskip("pytket")
sympy = pytest.importorskip("sympy")
boxes = pytest.importorskip("pytket.circuit")
logic = pytest.importorskip("pytket.circuit.logic_exp")
DecomposeBoxes = pytest.importorskip("pytket.passes").DecomposeBoxes
Pauli = pytest.importorskip("pytket.pauli").Pauli
Circuit, Op, OpType = pytket.Circuit, boxes.Op, pytket.OpType

# (Qubits, angles) -> names. None stands for any number of qubits.
GATE_NAMES = {
    (1, 0): "X Y Z H S Sdg T Tdg V Vdg SX SXdg noop",
    (1, 1): "Rx Ry Rz U1 GPI GPI2",
    (1, 2): "U2 PhasedX",
    (1, 3): "U3 TK1",
    (2, 0): "CX CY CZ CH CV CVdg CSX CSXdg CS CSdg ECR SWAP ZZMax Sycamore ISWAPMax",
    (2, 1): "CRx CRy CRz CU1 ISWAP XXPhase YYPhase ZZPhase ESWAP",
    (2, 2): "PhasedISWAP FSim TwinPhasedX PhasedXX",
    (2, 3): "CU3 TK2 AAMS",
    (3, 0): "CCX CSWAP BRIDGE",
    (3, 1): "XXPhase3",
    (None, 0): "CnX CnY CnZ",
    (None, 1): "CnRx CnRy CnRz PhaseGadget",
    (None, 2): "NPhasedX",
}
BIT_PAIRS = list(itertools.product((False, True), repeat=2))
GATES = [(name, *sizes) for sizes, names in GATE_NAMES.items() for name in names.split()]


def add_gate(rng, circuit, gate, symbols=(), **condition):
    name, qubit_count, angle_count = gate
    qubits = rng.sample(circuit.qubits[:4], qubit_count or rng.randint(1, min(4, circuit.n_qubits)))
    angles = [draw_expression(rng, symbols) for _ in range(angle_count)]
    return circuit.add_gate(OpType.__members__[name], angles, qubits, **condition)


def draw_subcircuit(rng, symbols=()):
    """Return a circuit with an implicit permutation."""
    circuit = Circuit(3).SWAP(0, rng.randint(1, 2))
    for gate in rng.sample(GATES, 3):
        add_gate(rng, circuit, gate, symbols).SWAP(*rng.sample(range(3), 2))
    circuit.replace_SWAPs()
    return circuit


def draw_state(rng):
    return draw_unitary(rng, 3)[:, 0].copy()


def draw_selection(rng, draw_operation):
    return [(bits, draw_operation()) for bits in rng.sample(BIT_PAIRS, 3)]


BOXES = [
    lambda rng: boxes.CircBox(draw_subcircuit(rng)),
    lambda rng: boxes.Unitary1qBox(draw_unitary(rng, 1)),
    lambda rng: boxes.Unitary2qBox(draw_unitary(rng, 2)),
    lambda rng: boxes.Unitary3qBox(draw_unitary(rng, 3)),
    lambda rng: boxes.ExpBox((matrix := draw_unitary(rng, 2)) + matrix.conj().T, rng.random()),
    lambda rng: boxes.PauliExpBox(rng.choices([Pauli.I, Pauli.X, Pauli.Y, Pauli.Z], k=3), rng.random()),
    lambda rng: boxes.PauliExpPairBox([Pauli.X, Pauli.Y], rng.random(), [Pauli.Z, Pauli.Y], rng.random()),
    lambda rng: boxes.PauliExpCommutingSetBox([([Pauli.X] * 2, rng.random()), ([Pauli.Z] * 2, rng.random())]),
    lambda rng: boxes.QControlBox(boxes.CircBox(draw_subcircuit(rng)), 1, rng.randrange(2)),
    lambda rng: boxes.QControlBox(boxes.Unitary1qBox(draw_unitary(rng, 1)), 3, rng.randrange(8)),
    lambda rng: boxes.QControlBox(Op.create(OpType.Rz, rng.choice([2, 0.3])), 2, rng.randrange(4)),
    lambda rng: boxes.DiagonalBox(np.exp(1j * np.angle(draw_state(rng)))),
    lambda rng: boxes.MultiplexorBox(draw_selection(rng, lambda: Op.create(OpType.ISWAP, rng.random()))),
    lambda rng: boxes.MultiplexedRotationBox(draw_selection(rng, lambda: Op.create(OpType.Ry, rng.random()))),
    lambda rng: boxes.MultiplexedU2Box(draw_selection(rng, lambda: boxes.Unitary1qBox(draw_unitary(rng, 1)))),
    lambda rng: boxes.StatePreparationBox(draw_state(rng), is_inverse=rng.random() < 0.5),
    lambda rng: boxes.ToffoliBox(list(zip(BIT_PAIRS, rng.sample(BIT_PAIRS, 4), strict=True))),
    lambda rng: boxes.ConjugationBox(boxes.CircBox(draw_subcircuit(rng)), boxes.CircBox(draw_subcircuit(rng))),
]


@pytest.mark.parametrize("gate", GATES, ids=lambda gate: gate[0])
def test_gate_has_its_matrix(gate):
    rng = random.Random(gate[0])
    for _ in range(6):
        circuit = add_gate(rng, Circuit(4), gate)
        assert_unitary(circuit, circuit.get_unitary())


@pytest.mark.parametrize("seed", range(2 * len(BOXES)))
def test_random_circuit_has_the_distribution_of_the_state_vector(cluster, seed):
    rng, symbols = random.Random(seed), sympy.symbols("tau q")
    circuit, expected = Circuit(4), Circuit(4)
    flags, qubit = circuit.add_c_register("Flags", 3), circuit.add_q_register("z", 1)[0]
    values = [rng.randrange(2) for _ in flags]
    for bit, value in zip(flags, values, strict=True):
        circuit.Reset(qubit).Rx(value, qubit).Measure(qubit, bit)
    layer = Circuit(4).Rx(symbols[0], 0).Ry(symbols[1], 3)
    for index in range(4):
        layer.TK1(rng.random(), rng.random(), rng.random(), index)
    parts = [layer]
    for box in (BOXES[seed % len(BOXES)](rng), boxes.CircBox(draw_subcircuit(rng, symbols))):
        parts.append(Circuit(4).add_gate(box, rng.sample(range(4), box.n_qubits)))
    parts += [*(add_gate(rng, Circuit(4), gate, symbols) for gate in rng.sample(GATES, 5)), layer]
    for command in (command for part in parts for command in part.get_commands()):
        indices = rng.sample(range(3), rng.choice([0, 0, 1, 2, 3]))
        is_met = not indices or rng.random() < 0.8
        value = sum(values[index] << shift for shift, index in enumerate(indices)) ^ (not is_met)
        condition = {"condition_bits": [flags[index] for index in indices], "condition_value": value} if indices else {}
        circuit.add_gate(command.op, command.args, **condition)
        if is_met:
            expected.add_gate(command.op, command.args)
    # The simulator ignores the implicit swaps of a box, unlike the box's own matrix.
    DecomposeBoxes().apply(expected)
    outputs = circuit.add_c_register("out", 4).to_list()
    for index, bit in enumerate(outputs):
        circuit.Measure(pytket.Qubit(index), bit)
    bindings = {symbol: [rng.uniform(-5, 5) for _ in range(2)] for symbol in symbols}
    batch = cluster.submit_batch(circuit, bindings, shots=SHOTS, ideal=True)
    for counts, *point in zip(batch.result().counts, *bindings.values(), strict=True):
        (bound := expected.copy()).symbol_substitution(dict(zip(symbols, point, strict=True)))
        assert_distribution(
            qlease.convert_counts(circuit, counts).get_shots(outputs), abs(bound.get_statevector()) ** 2
        )


ARITHMETIC = [operator.add, operator.sub, operator.mul, operator.and_, operator.or_, operator.xor]
COMPARISONS = {
    "eq": operator.eq,
    "neq": operator.ne,
    "lt": operator.lt,
    "gt": operator.gt,
    "leq": operator.le,
    "geq": operator.ge,
}


def draw_register_expression(rng, values, depth):
    """Return an expression of the registers in `values`, and its value as a word of 64 bits."""
    if not depth:
        return rng.choice(values)
    left, left_value = draw_register_expression(rng, values, depth - 1)
    right, right_value = rng.choice([*values, (count := rng.randint(1, 3), count)])
    function = rng.choice([*ARITHMETIC, *[operator.lshift, operator.rshift] * 3 * isinstance(right, int)])
    return function(left, right), function(left_value, right_value) % 2**64


@pytest.mark.parametrize("seed", range(30))
def test_classical_operations_have_the_values_of_integers(cluster, seed):
    rng, circuit, symbol = random.Random(seed), Circuit(1), sympy.Symbol("t")
    qubit = circuit.qubits[0]
    registers = [circuit.add_c_register(name, 3) for name in ("a", "bit", "input_0")]
    bits = {bit: rng.randrange(2) for register in registers for bit in register}
    for bit, value in bits.items():
        circuit.Reset(qubit).Rx(symbol * value + 2 * symbol, qubit).Measure(qubit, bit)
    for _ in range(5):
        values = [(register, sum(bits[bit] << index for index, bit in enumerate(register))) for register in registers]
        (tested, tested_value), name, bound = rng.choice(values), rng.choice(list(COMPARISONS)), rng.randint(1, 6)
        first, second, third = rng.sample(list(bits), 3)
        condition, is_met = rng.choice(
            [
                ({}, True),
                ({"condition": getattr(logic, f"reg_{name}")(tested, bound)}, COMPARISONS[name](tested_value, bound)),
                ({"condition": first ^ second}, bits[first] ^ bits[second]),
                ({"condition": logic.if_not_bit(first & second)}, not bits[first] & bits[second]),
                ({"condition_bits": [first, second], "condition_value": 2}, (bits[first], bits[second]) == (0, 1)),
            ]
        )
        target = rng.choice(registers)
        match rng.randrange(6):
            case 0 | 1:
                expression, value = draw_register_expression(rng, values, 2)
                circuit.add_clexpr_from_logicexp(expression, target.to_list(), **condition)
                writes = {bit: value >> index & 1 for index, bit in enumerate(target)}
            case 2:
                circuit.add_c_setreg(bound, target, **condition)
                writes = {bit: bound >> index & 1 for index, bit in enumerate(target)}
            case 3:
                circuit.add_c_copybits([first], [third], **condition)
                writes = {third: bits[first]}
            case 4:
                circuit.add_c_xor(first, second, target := rng.choice([second, third]), **condition)
                writes = {target: bits[first] ^ bits[second]}
            case _:
                inner = Circuit(1, 2).Reset(0).X(0, condition_bits=[0], condition_value=0).Measure(0, 1)
                circuit.add_circbox(boxes.CircBox(inner), [qubit, second, third], **condition)
                writes = {third: 1 - bits[second]}
        bits |= writes if is_met else {}
    (substituted := circuit.copy()).symbol_substitution({symbol: 1})
    for counts in (
        cluster.submit(substituted, shots=10, ideal=True).result().counts,
        cluster.submit_batch(circuit, {"t": [1, 3]}, shots=10, ideal=True).result().counts[1],
    ):
        assert qlease.convert_counts(circuit, counts).get_counts(list(bits)) == {tuple(bits.values()): 10}


WORD_FUNCTIONS = {
    **{f"Reg{name.title()}": function for name, function in COMPARISONS.items()},
    **{f"Reg{function.__name__.strip('_').title()}": function for function in ARITHMETIC},
    "RegLsh": operator.lshift,
    "RegRsh": operator.rshift,
    "RegDiv": operator.floordiv,
    "RegPow": operator.pow,
    "RegNot": operator.invert,
    "RegNeg": operator.neg,
    "RegZero": lambda: 0,
    "RegOne": lambda: -1,
}
BIT_FUNCTIONS = {
    **{f"Bit{name}": WORD_FUNCTIONS[f"Reg{name}"] for name in ("And", "Or", "Xor", "Eq", "Neq")},
    "BitNot": operator.not_,
    "BitZero": lambda: 0,
    "BitOne": lambda: 1,
}


@pytest.mark.parametrize("name", [*WORD_FUNCTIONS, *BIT_FUNCTIONS])
def test_operator_reads_parts_of_registers(cluster, name):
    function = (WORD_FUNCTIONS | BIT_FUNCTIONS)[name]
    is_word, operand_count = name in WORD_FUNCTIONS, len(inspect.signature(function).parameters)
    values = [(6, 3), (2, 2), (1, 5)] if is_word else BIT_PAIRS
    circuit, expected = Circuit(1).X(0), {}
    for number, (left, right) in enumerate(values):
        inputs = circuit.add_c_register(f"in{number}", 6).to_list()
        outputs = circuit.add_c_register(f"out{number}", 5 if is_word else 1).to_list()
        circuit.add_c_setreg(left << 3 | right, circuit.get_c_register(f"in{number}"))
        width, indices = 3 if is_word else 1, range(operand_count)
        operands = [*inputs[3 : 3 + width], *inputs[:width]][: width * operand_count]
        variables = list(map(boxes.ClRegVar if is_word else boxes.ClBitVar, indices))
        wired = boxes.WiredClExpr(
            boxes.ClExpr(boxes.ClOp.__members__[name], variables),
            bit_posn={index: index for index in indices if not is_word},
            reg_posn={index: list(range(3 * index, 3 * index + 3)) for index in indices if is_word},
            output_posn=list(range(len(operands), len(operands) + len(outputs))),
        )
        circuit.add_clexpr(wired, [*operands, *outputs])
        expected |= {bit: function(*(left, right)[:operand_count]) >> index & 1 for index, bit in enumerate(outputs)}
    counts = cluster.submit(circuit, shots=1).result().counts
    assert qlease.convert_counts(circuit, counts).get_counts(list(expected)) == {tuple(expected.values()): 1}


@pytest.mark.parametrize(("outer_state", "inner_state"), BIT_PAIRS)
def test_controlled_box_with_symbols_keeps_its_control_state_inside_another(cluster, outer_state, inner_state):
    inner_box = boxes.QControlBox(Op.create(OpType.Ry, sympy.Symbol("t")), 1, inner_state)
    outer_box = boxes.QControlBox(boxes.CircBox(Circuit(2).add_gate(inner_box, [0, 1])), 1, outer_state)
    circuit = Circuit(3).H(0).H(1).add_gate(outer_box, [0, 1, 2]).measure_all()
    (counts,) = cluster.submit_batch(circuit, {"t": [1]}, shots=200, ideal=True).result().counts
    outcomes = set(qlease.convert_counts(circuit, counts).get_counts())
    assert outcomes == {(*bits, bits == (outer_state, inner_state)) for bits in BIT_PAIRS}


@expect_error("a circuit with implicit swaps is not rebuilt", qlease.InvalidInputError, "differs from pytket's matrix")
def test_box_with_symbols_and_an_open_control_is_accepted_beside_an_implicit_swap(cluster):
    inner_box = boxes.QControlBox(Op.create(OpType.Ry, sympy.Symbol("t")), 1, 0)
    (block := Circuit(2).add_gate(inner_box, [0, 1]).SWAP(0, 1)).replace_SWAPs()
    circuit = Circuit(3).add_gate(boxes.QControlBox(boxes.CircBox(block), 1), [0, 1, 2]).measure_all()
    cluster.submit_batch(circuit, {"t": [1]}, shots=1, ideal=True)


@pytest.mark.parametrize("control_state", range(4))
def test_controlled_box_with_symbols_keeps_its_control_state(cluster, control_state):
    """pytket's `symbol_substitution` resets the control state of a `QControlBox` to all ones."""
    rotation = Op.create(OpType.Ry, sympy.Symbol("t"))
    circuit = Circuit(3).H(0).H(1).add_gate(boxes.QControlBox(rotation, 2, control_state), [0, 1, 2]).measure_all()
    (counts,) = cluster.submit_batch(circuit, {"t": [1]}, shots=200, ideal=True).result().counts
    outcomes = set(qlease.convert_counts(circuit, counts).get_counts())
    assert outcomes == {(*bits, state == control_state) for state, bits in enumerate(BIT_PAIRS)}
