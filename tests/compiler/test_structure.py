"""Small circuits that differ only in generic angles share one compilation, whose result is that of their own."""

import math
from random import Random

import pytest

from qlease.compiler import pipeline
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec

SPECIAL_ANGLES = (0.0, math.pi, -math.pi / 2, math.pi / 4, -math.pi / 4, math.pi / 2 + 1e-10, 1e9)


def build_source(structure_seed, draw_angle):
    random, gates = Random(structure_seed), []
    for _ in range(40):
        first, second = random.sample(range(5), 2)
        angles = [repr(draw_angle()) for _ in range(3)]
        options = (f"cx q[{first}],q[{second}]", f"cp({angles[0]}) q[{first}],q[{second}]", f"h q[{first}]")
        options += (f"ry({angles[0]}) q[{first}]", f"U({','.join(angles)}) q[{first}]", f"delay[{first}us] q[{first}]")
        gates.append(random.choice(options))
    return f'OPENQASM 3; include "stdgates.inc"; qubit[5] q; bit[5] c; {";".join(gates)}; c = measure q;'


def compile_without_sharing(submission, testbed, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(pipeline, "has_small_structure", lambda _: False)
        return pipeline.compile_submission(submission, testbed)


@pytest.mark.parametrize("special_share", [0, 0.5])
def test_program_equals_that_of_a_separate_compilation(special_share, monkeypatch):
    testbed, random, rewritten_count = Testbed(TestbedSpec()), Random(1), 0

    def draw_angle():
        return random.choice(SPECIAL_ANGLES) if random.random() < special_share else random.uniform(-6, 6)

    for index in range(40):
        submission = Submission(build_source(index // 4, draw_angle), seed=index, name=str(index), ideal=True)
        program = pipeline.compile_submission(submission, testbed)
        assert program == compile_without_sharing(submission, testbed, monkeypatch)
        rewritten_count += program.source_operations is not None
    assert rewritten_count > 20


def test_only_new_structures_and_options_are_partitioned(monkeypatch):
    testbed, random, calls, choose_partition = Testbed(TestbedSpec()), Random(2), [], pipeline.choose_partition
    monkeypatch.setattr(pipeline, "choose_partition", lambda *values: calls.append(1) or choose_partition(*values))
    for structure_seed, shots, expected_count in ((0, 10, 1), (0, 10, 1), (1, 10, 2), (0, 20, 3), (0, 10, 3)):
        source = build_source(structure_seed, lambda: random.uniform(0.1, 1))
        assert (
            pipeline.compile_submission(Submission(source, shots=shots, partition=[0, 0, 1, 1, 1]), testbed).shots
            == shots
        )
        assert len(calls) == expected_count


def test_batches_with_other_values_keep_their_own(monkeypatch):
    testbed, source = Testbed(TestbedSpec()), build_source(3, lambda: 0.5).replace("0.5", "x")
    source = source.replace("qubit[5]", "input float x; qubit[5]")
    for values in ((0.1, 0.2), (0.3, 0.0)):
        submission = Submission(source, bindings={"x": values}, ideal=True)
        expected = compile_without_sharing(submission, testbed, monkeypatch)
        assert pipeline.compile_submission(submission, testbed) == expected
