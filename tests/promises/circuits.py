"""Mirror circuits with a known answer and a known list of operations."""

import random
from typing import NamedTuple

KINDS = ("adjacent", "multi-hop", "conditional", "repeated", "purified")
INVERSES = {"h": "h", "s": "sdg", "t": "tdg", "sx": "sxdg", "cx": "cx", "cz": "cz"}
QUBITS_PER_PART = 3
SHOT_COUNT = 12
# Classical bit 0 is register `m`, which conditions read. Qubit `i` is finally measured into bit `i + 1`.
CONDITION_BIT = 0
# Noise lets rounds fail, and makes the counts random.
PURIFICATION_OPTIONS = (
    {"purification_rounds": 1},
    {"purification_rounds": 2},
    {"min_pair_fidelity": 0.91, "noise": {"initial_fidelity": 0.9}, "ideal": False},
)


class Operation(NamedTuple):
    name: str
    qubits: tuple[int, ...]
    clbits: tuple[int, ...] = ()
    condition_clbits: tuple[int, ...] = ()


def build_job(generator, kind, links, layer_count):
    """Return the `submission`, its `operations` and its `expected` counts, if known. `links` are the testbed's."""
    part_count = 3 if kind == "conditional" else 2
    qubit_count = part_count * QUBITS_PER_PART
    bits = [generator.randrange(2) for _ in range(qubit_count)]
    forward = [operation for _ in range(layer_count) for operation in build_layer(generator, qubit_count)]
    operations = [Operation("x", (qubit,)) for qubit, bit in enumerate(bits) if bit] + forward
    if kind == "conditional":
        for target in range(QUBITS_PER_PART, qubit_count):
            operations += build_conditional_identity(qubit_count, target)
    operations += [Operation(INVERSES[operation.name], operation.qubits) for operation in reversed(forward)]
    operations += [Operation("measure", (qubit,), (qubit + 1,)) for qubit in range(qubit_count)]
    processors = choose_distant_processors(generator, links) if kind == "multi-hop" else range(part_count)
    submission = {
        "source": format_source(operations, qubit_count),
        "partition": [processors[qubit // QUBITS_PER_PART] for qubit in range(qubit_count)] + [processors[0]],
        "pinned": kind == "multi-hop",
        "executions": 3 if kind == "repeated" else 1,
        "shots": SHOT_COUNT,
        "ideal": True,
    }
    if kind == "purified":
        submission |= generator.choice(PURIFICATION_OPTIONS)
    expected = {"".join(map(str, reversed(bits))) + " 0": SHOT_COUNT} if submission["ideal"] else None
    return {"submission": submission, "operations": operations, "expected": expected}


def build_layer(generator, qubit_count):
    qubits = generator.sample(range(qubit_count), qubit_count)
    layer = [Operation(generator.choice(("h", "h", "sx", "s", "t")), (qubit,)) for qubit in qubits[::2]]
    return layer + [
        Operation(generator.choice(("cx", "cz")), pair) for pair in zip(qubits[::2], qubits[1::2], strict=False)
    ]


def build_conditional_identity(ancilla, target):
    """Flip `target` on a random measured bit, undo that with a remote gate, and clear the ancilla and the bit."""
    return [
        Operation("h", (ancilla,)),
        Operation("measure", (ancilla,), (CONDITION_BIT,)),
        Operation("x", (target,), (), (CONDITION_BIT,)),
        Operation("cx", (ancilla, target)),
        Operation("x", (ancilla,), (), (CONDITION_BIT,)),
        Operation("measure", (ancilla,), (CONDITION_BIT,)),
    ]


def choose_distant_processors(generator: random.Random, links):
    """Return two processors that are two or three hops apart."""
    source = generator.choice(links)[0]
    reached = [{source}]
    for _ in range(3):
        reached.append(reached[-1].union(*(link for link in links if not reached[-1].isdisjoint(link))))
    return source, generator.choice(sorted(reached[3] - reached[1]))


def format_source(operations, qubit_count):
    lines = [
        "OPENQASM 2.0;",
        'include "qelib1.inc";',
        f"qreg q[{qubit_count + 1}];",
        "creg m[1];",
        f"creg c[{qubit_count}];",
    ]
    for name, qubits, clbits, condition_clbits in operations:
        line = f"{'if (m == 1) ' if condition_clbits else ''}{name} {', '.join(f'q[{qubit}]' for qubit in qubits)}"
        if clbits:
            line += " -> m[0]" if clbits[0] == CONDITION_BIT else f" -> c[{clbits[0] - 1}]"
        lines.append(line + ";")
    return "\n".join(lines)
