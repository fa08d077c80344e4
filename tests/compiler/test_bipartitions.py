"""Partitions of a few qubits into two parts are enumerated, and so need no Mt-KaHyPar."""

import itertools
from random import Random

import pytest

from qlease.compiler import min_cut
from qlease.compiler.bipartitions import list_bipartitions
from qlease.compiler.pipeline import compile_submission
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec

TESTBED = Testbed(TestbedSpec())


def format_circuit(qubit_count, pairs):
    gates = "".join(f"h q[{first}]; cx q[{first}],q[{second}];\n" for first, second in pairs)
    return f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[{qubit_count}];\n{gates}'


@pytest.mark.parametrize("max_sizes", [(3, 3), (4, 4), (5, 5), (4, 2), (1, 5)])
def test_enumeration_has_each_valid_partition_once(max_sizes):
    expected = [
        parts
        for parts in itertools.product((0, 1), repeat=5)
        if all(0 < parts.count(part) <= size for part, size in enumerate(max_sizes))
        and not (parts[0] and max_sizes[0] == max_sizes[1])
    ]
    assert sorted(map(tuple, list_bipartitions(5, *max_sizes).T.tolist())) == expected


@pytest.mark.parametrize("qubit_count", range(3, 13))
def test_automatic_partition_has_the_minimum_cut(qubit_count):
    random = Random(qubit_count)
    pairs = [random.sample(range(qubit_count), 2) for _ in range(4 * qubit_count)]
    program = compile_submission(Submission(format_circuit(qubit_count, pairs), optimize=False), TESTBED)
    halves = itertools.combinations(range(qubit_count), qubit_count // 2)
    expected = min(sum((first in half) != (second in half) for first, second in pairs) for half in halves)
    assert program.demand.remote_operation_count == expected


def test_small_circuit_is_rewritten_without_mtkahypar(monkeypatch):
    monkeypatch.setattr(min_cut, "_initialize_mtkahypar", lambda: pytest.fail("Mt-KaHyPar was called"))
    random = Random(1)
    pairs = [random.sample(range(8), 2) for _ in range(40)]
    demand = compile_submission(Submission(format_circuit(8, pairs)), TESTBED).demand
    assert demand.remote_operation_count < demand.source_remote_operation_count
