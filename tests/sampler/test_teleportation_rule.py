"""The residual Pauli of `SamplingJob` is exactly what gate teleportation over a chain of swaps leaves.

These tests simulate the physical protocol on Stim and use none of the sampler's code.
"""

import itertools
from random import Random

import pytest
import stim

FIRST, SECOND, FIRST_REFERENCE, SECOND_REFERENCE = range(4)


def prepare_inputs():
    """Entangle each data qubit with a reference qubit, so that the final state determines the whole channel."""
    return stim.Circuit(f"H {FIRST} {SECOND}\nCX {FIRST} {FIRST_REFERENCE} {SECOND} {SECOND_REFERENCE}")


def teleport_gate(simulator, gate, hop_count, random):
    """Run every node's part in a random order, and return the bits in the order of `measured_bits`."""
    pairs = [(4 + 2 * hop, 5 + 2 * hop) for hop in range(hop_count)]
    for left, right in pairs:
        simulator.do(stim.Circuit(f"H {left}\nCX {left} {right}"))
    nodes = [f"CX {FIRST} {pairs[0][0]}\nM {pairs[0][0]}"]
    nodes += [f"CX {left} {right}\nMX {left}\nM {right}" for (_, left), (right, _) in itertools.pairwise(pairs)]
    nodes += [f"{gate} {pairs[-1][1]} {SECOND}\nMX {pairs[-1][1]}"]
    node_bits = {}
    for index in random.sample(range(len(nodes)), len(nodes)):
        circuit = stim.Circuit(nodes[index])
        simulator.do(circuit)
        node_bits[index] = simulator.current_measurement_record()[-circuit.num_measurements :]
    return [int(bit) for index in range(len(nodes)) for bit in node_bits[index]]


def apply_paulis(simulator, gate, first_bit, second_bit):
    if first_bit:
        simulator.z(FIRST)
    if second_bit:
        (simulator.x if gate == "CX" else simulator.z)(SECOND)


def is_ideal_gate(simulator, gate):
    """Return whether the data and reference qubits are exactly in the state that a local `gate` gives."""
    inverse = (prepare_inputs() + stim.Circuit(f"{gate} {FIRST} {SECOND}")).inverse()
    undone = simulator.copy()
    undone.do(inverse)
    return all(undone.peek_z(qubit) == 1 for qubit in range(4))


@pytest.mark.parametrize("gate", ["CX", "CZ"])
@pytest.mark.parametrize("hop_count", range(1, 13))
def test_residual_is_exactly_what_remains(gate, hop_count):
    random = Random(hop_count)
    residuals = set()
    for trial in range(40):
        simulator = stim.TableauSimulator(seed=random.getrandbits(63))
        simulator.do(prepare_inputs())
        first_end_bit, *swap_bits, second_end_bit = teleport_gate(simulator, gate, hop_count, random)
        corrections = (trial & 1, trial >> 1 & 1)
        apply_paulis(simulator, gate, *corrections)
        residual = (
            (second_end_bit + sum(swap_bits[0::2]) + corrections[0]) % 2,
            (first_end_bit + sum(swap_bits[1::2]) + corrections[1]) % 2,
        )
        residuals.add(residual)
        for candidate in itertools.product((0, 1), repeat=2):
            corrected = simulator.copy()
            apply_paulis(corrected, gate, *candidate)
            assert is_ideal_gate(corrected, gate) == (candidate == residual)
    assert len(residuals) == 4
