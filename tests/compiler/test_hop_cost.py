"""Automatic partitions count the hops that their parts will be apart."""

import itertools

import numpy as np
import pytest

from qlease.compiler.pipeline import compile_submission
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.workloads.circuits import PartLayout, build_mirror_circuit
from tests.scheduler.demands import build_line_spec, list_chain_edges, list_complete_edges

COMPLETE_SPEC = TestbedSpec(processor_count=6, links=tuple(list_complete_edges(6)))


def compile_demand(spec, seed=0):
    layout = PartLayout(4, 12, list_chain_edges(4))
    source = build_mirror_circuit(np.random.default_rng(seed), layout, 3000).source
    return compile_submission(Submission(source, processor_count=4, executions=1, optimize=False), Testbed(spec)).demand


def count_pairs_on_line(demand):
    return min(
        sum(count * abs(positions[first] - positions[second]) for first, second, count in demand.edges)
        for positions in itertools.permutations(range(4))
    )


@pytest.mark.parametrize("seed", range(3))
def test_partition_for_a_line_needs_fewer_pairs_there_than_the_minimum_cut(seed):
    fitted, minimum_cut = compile_demand(build_line_spec(12), seed), compile_demand(COMPLETE_SPEC, seed)
    assert count_pairs_on_line(fitted) < 0.97 * count_pairs_on_line(minimum_cut)
    assert fitted.remote_operation_count > minimum_cut.remote_operation_count
    assert fitted.qubit_counts == minimum_cut.qubit_counts == (12,) * 4


def test_testbed_without_a_large_enough_component_still_gets_a_partition():
    assert compile_demand(TestbedSpec(processor_count=4, links=((0, 1), (2, 3)))).qubit_counts == (12,) * 4
