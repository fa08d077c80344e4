"""Seeded test circuits whose ideal output is one known bitstring."""

from collections.abc import Sequence
from random import Random
from typing import NamedTuple

from qlease.model.program import Submission
from qlease.workloads.circuits import format_mirror_circuit

_CLIFFORD_GATES = ("h", "s", "sdg", "x", "z")


class CheckedSubmission(NamedTuple):
    """A submission and the only bitstring that it may give."""

    submission: Submission
    expected: str


def generate_mirror_program(
    random: Random,
    partition: Sequence[int],
    gate_count: int,
    *,
    pinned: bool = False,
    executions: int = 1,
    condition_count: int = 0,
    is_clifford: bool = True,
) -> CheckedSubmission:
    """Return `gate_count` random gates on a superposition, followed by their inverse and a measurement.

    Then `condition_count` times a qubit is flipped if another qubit, usually in another part, was measured as 1.
    """
    qubits = range(len(partition))
    names = _CLIFFORD_GATES if is_clifford else (*_CLIFFORD_GATES, "t", "tdg")
    gates = [f"h q[{qubit}];\n" for qubit in qubits]
    for _ in range(gate_count):
        if random.random() < 0.5:
            gates.append("{} q[{}],q[{}];\n".format(random.choice(("cx", "cz")), *random.sample(qubits, 2)))
        else:
            gates.append(f"{random.choice(names)} q[{random.choice(qubits)}];\n")
    prepared_bits = [random.randrange(2) for _ in qubits]
    bits, epilogue = prepared_bits.copy(), []
    for _ in range(condition_count):
        source, target = random.sample(qubits, 2)
        epilogue += [f"measure q[{source}] -> c{source}[0];\n", f"if(c{source}==1) x q[{target}];\n"]
        bits[target] ^= bits[source]
    epilogue += [f"measure q[{qubit}] -> c{qubit}[0];\n" for qubit in qubits]
    submission = Submission(
        format_mirror_circuit(prepared_bits, gates, [f"creg c{qubit}[1];\n" for qubit in qubits], epilogue),
        partition=tuple(partition),
        pinned=pinned,
        executions=executions,
        shots=8 * executions,
        ideal=True,
        seed=random.randrange(1 << 31),
    )
    return CheckedSubmission(submission, " ".join(str(bit) for bit in reversed(bits)))
