"""DEJMPS on the links: its closed forms, its pairs in the ledger, and its slots."""

from collections import Counter
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from qlease.model.errors import ProgramRefusedError
from qlease.model.purification import compute_purified_state, compute_state_fidelity, purify_states
from qlease.model.testbed import ProcessorOverride
from qlease.model.time_units import SECOND
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.analysis.estimate_grid import estimate_program
from tests.devices.harness import PROTOCOLS, assert_testbed_is_idle
from tests.purification.harness import (
    STABLE_NOISE,
    build_line,
    build_submission,
    get_refusal,
    run_submission,
    start_cluster,
)

# By number of rounds, for Werner pairs of 0.9: the fidelity, and the success probability of the last round.
FIDELITIES = {1: 0.926396, 2: 0.988764}
FIRST_SUCCESS, OVERALL_SUCCESS = 0.875556, 0.665383
PAIR_COUNTS = {1: 2 / FIRST_SUCCESS, 2: 4 * FIRST_SUCCESS / OVERALL_SUCCESS}


def test_formulas_give_the_published_values():
    werner = (4 * 0.9 - 1) / 3
    first_success, first = purify_states((werner,) * 3, (werner,) * 3)
    second_success, second = purify_states(first, first)
    values = (compute_state_fidelity(first), first_success, compute_state_fidelity(second))
    assert values == pytest.approx((FIDELITIES[1], FIRST_SUCCESS, FIDELITIES[2]), abs=1e-6)
    assert first_success**2 * second_success == pytest.approx(OVERALL_SUCCESS, abs=1e-6)
    assert compute_purified_state(werner, [0] * 6, 1) == second


@pytest.mark.parametrize("round_count", [1, 2])
def test_run_and_estimate_have_the_closed_forms(round_count):
    cluster = start_cluster(build_line(1, pair_lifetime_ms=1000, memory_loss_probability=0, **STABLE_NOISE))
    job = run_submission(cluster, build_submission((0, 1), 4, 1000, purification_rounds=round_count))
    results, pairs = cluster.read_results(job), cluster.read_pairs(job)
    assert {(round(item.fidelity, 6), len(item.pairs)) for item in results} == {
        (FIDELITIES[round_count], 2**round_count)
    }
    assert Counter(pair.reason for pair in pairs).keys() == {None, "purification_failure"}
    assert {pair.id for pair in pairs if pair.state == "consumed"} == {key for item in results for key in item.pairs}
    assert len(pairs) / 4000 == pytest.approx(PAIR_COUNTS[round_count], rel=0.025)
    forecast = estimate_program(cluster, job.program)
    assert forecast.mean_remote_fidelity == pytest.approx(FIDELITIES[round_count], abs=1e-6)
    assert forecast.pair_count == pytest.approx(len(pairs), rel=0.04)
    assert forecast.duration_s == pytest.approx(job.status.physical_time_s, rel=0.05)


@pytest.mark.parametrize(("round_count", "expected_ms"), [(1, 2 * (1 + 2 * 0.25) + 0.36), (2, 4 * 1.5 + 3 * 0.36)])
def test_each_round_waits_for_its_measurement_and_parity_bits(round_count, expected_ms):
    fields = {"attempt_period_us": 1000, "success_probability": 1, "memory_loss_probability": 0}
    cluster = start_cluster(build_line(1, initial_fidelity=1, memory_coherence_ms=1e12, **fields))
    job = run_submission(cluster, build_submission((0, 1), 1, 20, purification_rounds=round_count))
    waits_ms = [1000 * (result.measured_at - result.ready_at) for result in cluster.read_results(job)]
    # The booking takes two link delays, and the remote gate one measurement.
    assert waits_ms == pytest.approx([0.5 + expected_ms + 0.11] * 20, abs=0.003)


def test_output_expires_with_its_oldest_input():
    cluster = start_cluster(build_line(2, pair_lifetime_ms=18, **STABLE_NOISE))
    job = run_submission(cluster, build_submission((0, 2), 2, 50, purification_rounds=2))
    pairs = {pair.id: pair for pair in cluster.read_pairs(job)}
    for result in cluster.read_results(job):
        assert result.finished_at <= min(pairs[pair_id].expires_at for pair_id in result.pairs)
        assert pairs[result.pairs[0]].heralded_at < min(pairs[pair_id].heralded_at for pair_id in result.pairs[2:5])
    assert sum(pair.reason == "route_timeout" for pair in pairs.values()) > 100


@pytest.mark.parametrize(
    ("round_count", "slot_count", "settings"),
    [
        (1, 3, {}),
        (2, 4, {}),
        (2, 5, {"swapping": "sequential"}),
        (2, 8, {}),
        (1, 4, {"policy": "greedy"}),
        *((2, 4, {"claim_protocol": protocol}) for protocol in PROTOCOLS[1:]),
    ],
)
def test_crossing_programs_finish_on_the_fewest_slots(round_count, slot_count, settings):
    """A cutoff would resolve a deadlock, so the lifetime exceeds the whole run."""
    lifetime_ms = 100 if "policy" in settings else 1e6
    testbed = build_line(4, communication_qubits=slot_count, pair_lifetime_ms=lifetime_ms, **STABLE_NOISE)
    cluster, random = start_cluster(testbed, 3, trace=True, **settings), Random(slot_count)
    auditor = SimulatedAuditor(cluster)
    for index, ends in enumerate([[0, 4], [1, 3], [0, 2], [2, 3], [1, 2], [4, 1], [2, 3]]):
        program = generate_mirror_program(random, ends * 3, 30, pinned=True)
        submission = replace(program.submission, purification_rounds=round_count * (index < 5))
        cluster.submit(submission, f"user-{index}", expected=program.expected)
    assert cluster.run_until_done(60 * SECOND)
    assert [(list(job.status.counts), job.status.rollback_count) for job in cluster.jobs] == [
        ([job.expected], 0) for job in cluster.jobs
    ]
    assert auditor.audit_after_recovery().violations == []
    assert_testbed_is_idle(cluster)


def test_cancelled_program_frees_its_slots_and_finalizes_its_inputs():
    cluster = start_cluster(build_line(3, **STABLE_NOISE), 2, trace=True)
    auditor, job = SimulatedAuditor(cluster), cluster.submit(build_submission((0, 3), 8, 500, purification_rounds=2))
    cluster.cancel(job, 2 * SECOND)
    assert auditor.audit_after_recovery().violations == []
    assert {pair.reason for pair in cluster.read_pairs(job)} >= {None, "purification_failure", "lease_revoked"}
    assert_testbed_is_idle(cluster)


@pytest.mark.parametrize(
    ("fields", "settings", "round_count", "message"),
    [
        ({"communication_qubits": 3}, {}, 2, "processor 1 needs 4 communication qubits, and can use 3"),
        ({"communication_qubits": 2}, {}, 1, "processor 1 needs 3 communication qubits, and can use 2"),
        ({"pair_lifetime_ms": 11}, {}, 2, "all rounds end within the pair lifetime and cutoff_ms with probability 0 "),
        ({}, {"policy": "reserve-after-herald"}, 1, "purification_rounds is not available"),
    ],
)
def test_rounds_that_cannot_run_are_refused(fields, settings, round_count, message):
    cluster = start_cluster(build_line(2, **fields), **settings)
    refusal = get_refusal(cluster, build_submission((0, 2), 1, 1, purification_rounds=round_count))
    assert type(refusal) is ProgramRefusedError and message in refusal.message


def test_route_avoids_a_processor_with_too_few_slots():
    links = (*pairwise((0, 1, 2, 3, 4)), (0, 4))
    testbed = replace(build_line(4), links=links, processor_overrides=(ProcessorOverride(1, communication_qubits=3),))
    cluster = start_cluster(testbed)
    job = run_submission(cluster, build_submission((0, 2), 1, 3, purification_rounds=2))
    assert {result.route for result in cluster.read_results(job)} == {(0, 4, 3, 2)}


@pytest.mark.parametrize("processor", [1, 3])
def test_route_avoids_a_processor_with_too_few_slots_for_the_rounds_of_a_minimum(processor):
    overrides, links = (ProcessorOverride(processor, communication_qubits=2),), (*pairwise(range(4)), (0, 3))
    cluster = start_cluster(replace(build_line(3, **STABLE_NOISE), links=links, processor_overrides=overrides))
    job = run_submission(cluster, build_submission((0, 2), 1, 3, min_pair_fidelity=0.95))
    assert {result.route for result in cluster.read_results(job)} == {(0, 4 - processor, 2)}


@pytest.mark.parametrize(("hop_count", "other_hop_count"), [(1, 1), (1, 3), (3, 1), (3, 3)])
def test_another_user_keeps_about_half_of_a_link(hop_count, other_hop_count):
    """At half of 500 pairs per second, 640 gates take 2.56 s. A turn for each operation gave them up to 7.8 s."""
    cluster = start_cluster(build_line(3, **STABLE_NOISE))
    cluster.submit(build_submission((0, hop_count), 16, 500, purification_rounds=2), "other")
    job = cluster.submit(build_submission((0, other_hop_count), 16, 40), at_ns=2 * SECOND)
    assert cluster.simulator.wait_until(lambda: job.is_done, 60 * SECOND)
    assert job.status.physical_time_s < 1.25 * 2.56


@pytest.mark.parametrize(
    ("hop_count", "width", "fields", "options"),
    [
        (1, 4, {}, {"purification_rounds": 2}),
        (3, 1, {"communication_qubits": 4, "pair_lifetime_ms": 25}, {"purification_rounds": 2}),
        (6, 8, {}, {"min_pair_fidelity": 0.927, "purification_rounds": 0}),
    ],
)
def test_tightest_admitted_deadline_is_met(hop_count, width, fields, options):
    cluster = start_cluster(build_line(hop_count, **fields))
    for step in range(40):
        job = cluster.submit(build_submission((0, hop_count), width, 200 // width, deadline_s=1.1**step, **options))
        assert cluster.run_until_done()
        if job.refusal is None:
            break
    assert 1 < 1.1**step < 20 and job.status.operations_finished_at - job.status.submitted_at < 1.1**step
