"""A wait that spans re-placements relaxes at the rates of each processor in turn, without the pauses between them.

All times are virtual.
"""

import math
from types import NoneType

import pytest

from qlease.model.program import Submission
from qlease.model.testbed import ProcessorOverride
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import SetDrained
from tests.verify.harness import build_line_testbed, create_cluster

HEADER = 'OPENQASM 3; include "stdgates.inc"; qubit q; qubit r; bit c;'
BIT_FLIP = "\n#pragma braket noise bit_flip(1) q\n"
# `q` has no operation for 6 s, while `r` commits results in every epoch.
IDLE_WAIT = "for int i in [1:120] { delay[50ms] r; id r; } cz r, q;"


def run_moved_program(body, key, lifetimes_s):
    """Run `body` on each processor in turn, moving it every 2 s. Return P(1) and the results."""
    overrides = tuple(ProcessorOverride(index, **{key: 1e3 * s}) for index, s in enumerate(lifetimes_s) if s)
    cluster = create_cluster(build_line_testbed(len(lifetimes_s), processor_overrides=overrides))

    def set_drained(processor, is_drained):
        cluster.call(cluster.groups[0], SetDrained(is_drained, processor), NoneType)

    for processor in range(1, len(lifetimes_s)):
        set_drained(processor, True)
    job = cluster.submit(Submission(f"{HEADER}{body} c = measure q;", shots=20_000, partition=(0, 0), optimize=False))
    assert cluster.simulator.wait_until(lambda: job.status, 10 * SECOND)
    for processor in range(1, len(lifetimes_s)):
        move_ns = cluster.time_ns + 2 * SECOND
        set_drained(processor, False)
        cluster.simulator.run_for(move_ns - cluster.time_ns)
        set_drained(processor - 1, True)
    assert cluster.run_until_done()
    results = cluster.read_results(job)
    assert {result.processors[0] for result in results} == set(range(len(lifetimes_s)))
    assert job.status.sampling_note is None
    return job.status.counts.get("1", 0) / 20_000, results


def compute_survival(results, lifetimes_s):
    """Each delay of `IDLE_WAIT` takes 50 ms on the processor of its result."""
    delay_lifetimes_s = [lifetimes_s[result.processors[0]] for result in results if result.name == "delay"]
    assert len(delay_lifetimes_s) == 120
    return math.exp(-sum(0.05 / lifetime_s for lifetime_s in delay_lifetimes_s if lifetime_s))


@pytest.mark.parametrize("lifetimes_s", [(None, 5), (2, None), (None, 2, None), (8, 3, 20)])
@pytest.mark.parametrize("excitation", ["x q;", BIT_FLIP, f"reset q;{BIT_FLIP}"], ids=["gate", "initial", "reset"])
def test_decay_uses_the_t1_of_each_placement(excitation, lifetimes_s):
    probability, results = run_moved_program(excitation + IDLE_WAIT, "t1_ms", lifetimes_s)
    assert probability == pytest.approx(compute_survival(results, lifetimes_s), abs=0.02)


@pytest.mark.parametrize("lifetimes_s", [(2, None), (None, 2, None)])
def test_dephasing_uses_the_t2_of_each_placement(lifetimes_s):
    probability, results = run_moved_program(f"h q; {IDLE_WAIT} h q;", "t2_ms", lifetimes_s)
    assert probability == pytest.approx((1 - compute_survival(results, lifetimes_s)) / 2, abs=0.02)


@pytest.mark.parametrize(("lifetimes_s", "expected"), [((None, 4), math.exp(-3 / 4)), ((2, None), 1)])
def test_interrupted_delay_counts_once_on_the_processor_that_repeats_it(lifetimes_s, expected):
    assert run_moved_program("x q; delay[3s] q;", "t1_ms", lifetimes_s)[0] == pytest.approx(expected, abs=0.02)


def test_repeated_leading_delay_counts_once_for_an_initial_excitation():
    probability, _ = run_moved_program(f"{BIT_FLIP}id r; delay[3s] q;", "t1_ms", (5, 5))
    assert probability == pytest.approx(math.exp(-3 / 5), abs=0.02)
