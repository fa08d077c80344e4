"""Counting the keys of shots, and its share of the estimate."""

from collections import Counter

import numpy as np
import pytest

from qlease.compiler.pipeline import compile_submission
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.sampler import counting


@pytest.mark.parametrize("sizes", [(1,), (3, 2), (9, 8), (64,), (40, 25)])
def test_counts_have_every_shot_by_ascending_key(monkeypatch, sizes):
    monkeypatch.setattr(counting, "_CHUNK_CODE_COUNT", 100)
    generator, expected = np.random.default_rng(1), Counter()
    counter = counting.KeyCounter(tuple((f"c{index}", size) for index, size in enumerate(sizes)))
    outcomes = generator.integers(2, size=(sum(sizes) + 2, 40), dtype=np.uint8)
    for shot_count in (70, 70, 70, 70, 3):
        for shot in counter.add_batch(outcomes[:, generator.integers(40, size=shot_count)]).T:
            registers = np.split(shot, np.cumsum(sizes))[:-1]
            expected[" ".join("".join(map(str, bits)) for bits in registers)[::-1]] += 1
    assert list(counter.get_counts().items()) == sorted(expected.items())


def test_possible_outcomes_raise_the_estimate_of_sampling():
    few_s, many_s = (
        compile_submission(
            Submission(f"qreg q[18]; creg c[18]; h q; {measurement}", shots=200_000, ideal=True),
            Testbed(TestbedSpec()),
        ).demand.sampling_cost_s
        for measurement in ("measure q[0] -> c[0];", "measure q -> c;")
    )
    assert many_s > 2 * few_s
