"""Seeded test circuits whose ideal output is one known bitstring."""

from collections.abc import Sequence
from random import Random
from typing import NamedTuple

from qlease.model.program import Submission

_HEADER = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n'
_CLIFFORD_INVERSES = {"h": "h", "s": "sdg", "sdg": "s", "x": "x", "z": "z"}
_NON_CLIFFORD_INVERSES = {"t": "tdg", "tdg": "t"}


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
    inverses = _CLIFFORD_INVERSES if is_clifford else _CLIFFORD_INVERSES | _NON_CLIFFORD_INVERSES
    gates = [("h", f"q[{qubit}]") for qubit in qubits]
    for _ in range(gate_count):
        if random.random() < 0.5:
            gates.append((random.choice(("cx", "cz")), "q[{}],q[{}]".format(*random.sample(qubits, 2))))
        else:
            gates.append((random.choice(list(inverses)), f"q[{random.choice(qubits)}]"))
    bits = [random.randrange(2) for _ in qubits]
    lines = [f"qreg q[{len(qubits)}];", *(f"creg c{qubit}[1];" for qubit in qubits)]
    lines += [f"x q[{qubit}];" for qubit in qubits if bits[qubit]]
    lines += [f"{name} {operands};" for name, operands in gates]
    lines += [f"{inverses.get(name, name)} {operands};" for name, operands in reversed(gates)]
    for _ in range(condition_count):
        source, target = random.sample(qubits, 2)
        lines += [f"measure q[{source}] -> c{source}[0];", f"if(c{source}==1) x q[{target}];"]
        bits[target] ^= bits[source]
    lines += [f"measure q[{qubit}] -> c{qubit}[0];" for qubit in qubits]
    submission = Submission(
        _HEADER + "\n".join(lines) + "\n",
        partition=tuple(partition),
        pinned=pinned,
        executions=executions,
        shots=8 * executions,
        ideal=True,
        seed=random.randrange(1 << 31),
    )
    return CheckedSubmission(submission, " ".join(str(bit) for bit in reversed(bits)))
