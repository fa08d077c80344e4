"""Seeded submissions that combine all of their fields at random, with the ideal output of each point."""

import math
from collections.abc import Sequence
from random import Random
from typing import Final, NamedTuple

import msgspec

from qlease.model.program import Submission
from qlease.model.testbed import ProgramNoise
from qlease.verify.circuits import generate_mirror_program

_HEADER: Final = 'OPENQASM 3.0;\ninclude "stdgates.inc";\n'
_NOISES: Final = (
    ProgramNoise(initial_fidelity=0.93),
    ProgramNoise(memory_coherence_ms=200),
    ProgramNoise(t1_ms=2000, t2_ms=1000, readout_error=0.01),
)


class DrawnSubmission(NamedTuple):
    """`expected` has the only bitstring of each point, or of the single circuit, unless noise is sampled."""

    submission: Submission
    expected: tuple[str, ...]


def draw_submission(random: Random, processors: Sequence[int]) -> DrawnSubmission:
    """Return a program or a batch without a deadline. If it is pinned, it uses some of `processors`."""
    parts = random.sample(processors, random.randint(2, min(len(processors), 4)))
    partition = (*parts, *random.choices(parts, k=random.randrange(3)))
    is_automatic, has_loops = random.random() < 0.35, random.random() < 0.3
    kind, point_count = random.choice(("source", "bindings", "sources", "sources")), random.choice((1, 2, 3, 5, 8))
    circuits = [
        _draw_circuit(random, random.randint(2, 6) if is_automatic else len(partition), has_loops, kind == "bindings")
        for _ in range(random.randint(1, point_count) if kind == "sources" else 1)
    ]
    if kind == "sources":
        circuits += random.choices(circuits, k=point_count - len(circuits))
        random.shuffle(circuits)
    flips = [random.randrange(2) for _ in range(point_count)] if kind == "bindings" else [0]
    executions = random.choice((None, None, 1, 2))
    submission = Submission(
        source="" if kind == "sources" else circuits[0][0],
        sources=tuple(source for source, _ in circuits) if kind == "sources" else None,
        bindings={"theta": tuple(math.pi * flip for flip in flips)} if kind == "bindings" else None,
        partition=None if is_automatic else partition,
        processor_count=random.choice((None, 2)) if is_automatic else None,
        pinned=not is_automatic and random.random() < 0.5,
        optimize=random.choice((None, None, False, True)),
        max_iterations=random.randint(1, 3) if has_loops else None,
        executions=executions,
        shots=random.choice((0, 8, 8, 64)),
        ideal=random.random() < 0.7,
        seed=random.randrange(1 << 30),
    )
    expected = [" ".join(map(str, reversed([bits[0] ^ flip, *bits[1:]]))) for _, bits in circuits for flip in flips]
    return DrawnSubmission(_draw_options(random, submission), tuple(expected) if submission.ideal else ())


def _draw_options(random: Random, submission: Submission) -> Submission:
    return msgspec.structs.replace(
        submission,
        noise=random.choice((None,) * 4 + _NOISES),
        swapping=random.choice((None, None, "parallel", "sequential")),
        cutoff_ms=random.choice((None, None, None, 8.0, 25.0)),
        min_pair_fidelity=random.choice((None, None, None, 0.8, 0.9, 0.96)),
        purification_rounds=random.choice((None, None, None, None, 0, 1, 2)),
    )


def _draw_circuit(random: Random, qubit_count: int, may_loop: bool, has_input: bool) -> tuple[str, list[int]]:
    """Return OpenQASM 3 and the measured value of each qubit. An input `theta` of pi inverts that of qubit 0."""
    mirror = generate_mirror_program(
        random,
        range(qubit_count),
        random.choice((0, 2, 4, 8, 16, 60)),
        condition_count=random.choice((0, 0, 2)),
        is_clifford=random.random() < 0.7,
    )
    lines = [_HEADER, "input float theta;\n" * has_input, mirror.submission.source.split("\n", 2)[2]]
    bits = [int(bit) for bit in reversed(mirror.expected.split())]
    if may_loop and random.random() < 0.7:
        control, target = random.sample(range(qubit_count), 2)
        body = f"cx q[{control}], q[{target}]; x q[{control}]; c{control}[0] = measure q[{control}];"
        lines.append(f"while (c{control}[0]) {{ {body} }}\nc{target}[0] = measure q[{target}];\n")
        bits[control], bits[target] = 0, bits[target] ^ bits[control]
    if random.random() < 0.15:
        lines.append(f"delay[{random.choice((100, 1500))}ms] q;\n")
    if has_input:
        lines.append("rx(theta) q[0];\nc0[0] = measure q[0];\n")
    return "".join(lines), bits
