from random import Random

import pytest

from qlease.devices import offering_generator
from qlease.devices.booking import BookingAgent
from qlease.devices.messages import Offer
from qlease.devices.offering_generator import OfferingGenerator
from qlease.devices.offers import OfferMatcher
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.audit.lines import decode_trace
from qlease.verify.audit.trace_checks import is_offered_use
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.devices.test_booking import (
    CROSSING_ENDS,
    assert_right_answers,
    build_grid_testbed,
    list_processors,
    list_workers,
    submit_pinned_programs,
)
from tests.verify.harness import create_cluster
from tests.verify.test_lost_heralds import list_heralds


def build_offer(start_ns, credit_count, max_delay_ns=100, is_lost=False):
    limits = {"duration_ns": 10, "max_delay_ns": max_delay_ns}
    return Offer(0, 0, 0, 0, 0, 0, 0, start_ns, credit_count=credit_count, is_lost=is_lost, **limits)


@pytest.mark.parametrize("seed", range(20))
def test_births_do_not_depend_on_how_offers_and_credits_cross(seed):
    offers = [build_offer(0, 0), build_offer(10, 0, is_lost=True), build_offer(20, 0, 1), build_offer(20, 0)]
    credit_times_ns, delays_ns = [5, 7], []
    matcher = OfferMatcher(8, lambda _, delay_ns: delays_ns.append(delay_ns))
    for is_offer in Random(seed).sample([True] * 4 + [False] * 2, 6):
        matcher.add_offer(offers.pop(0)) if is_offer else matcher.add_credit(credit_times_ns.pop(0))
    assert delays_ns == [5, 5, None, 5]
    assert not matcher.credit_times_ns


def test_offer_does_not_use_a_credit_that_the_generator_had_received():
    delays_ns = []
    matcher = OfferMatcher(8, lambda _, delay_ns: delays_ns.append(delay_ns))
    matcher.add_credit(0)
    matcher.add_offer(build_offer(0, 1))
    matcher.add_credit(30)
    assert delays_ns == [30]


def start_slow_network(seed):
    layout = create_cluster(build_grid_testbed(memory_loss_probability=0.05), 6, 1).layout
    cluster = SimulatedCluster(layout, seed, latency_ns=2 * MILLISECOND, jitter_ns=MILLISECOND)
    auditor = SimulatedAuditor(cluster)
    # Workers measure the latency first.
    cluster.run_until(SECOND)
    submit_pinned_programs(cluster, [*CROSSING_ENDS, (4, 5), (5, 6)], 8, 40)
    return cluster, auditor


def run_until_offer_is_open(cluster):
    """Return the workers of the generator and of the remote end."""
    while cluster.time_ns < 10 * SECOND:
        cluster.simulator.run_for(MILLISECOND)
        for index, worker in enumerate(list_workers(cluster)):
            for link, generator in worker._wiring.generators.items():
                if offers := generator._matcher.offers:
                    end = cluster.layout.testbed.links[link][offers[0].side]
                    return f"worker-{index}", f"worker-{cluster.layout.processor_workers[end]}"
    raise AssertionError("no generator made an offer")


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fault", ["none", "generator restart", "end restart", "partition", "generator pause"])
def test_open_offers_keep_every_promise(fault, seed):
    cluster, auditor = start_slow_network(seed)
    simulator, workers = cluster.simulator, run_until_offer_is_open(cluster)
    if fault == "partition":
        simulator.interceptor = lambda source, target, payload: None if (target, source) == workers else payload
        simulator.run_for(3 * SECOND)
        simulator.interceptor = None
    elif fault == "generator pause":
        simulator.pause_node(workers[0], 1800 * MILLISECOND)
    elif fault != "none":
        simulator.crash_node(name := workers[fault == "end restart"])
        simulator.run_for(50 * MILLISECOND)
        simulator.start_node(name)
    assert_right_answers(cluster)
    assert auditor.audit_after_recovery().violations == []
    assert fault != "none" or not any(job.status.rollback_count for job in cluster.jobs)
    for processor in list_processors(cluster):
        assert all(
            port.held_count == 0 <= port.lent_count <= port.dedicated_count for port in processor.table.ports.values()
        )


@pytest.mark.parametrize("seed", range(3))
def test_pair_is_listed_if_its_credit_arrives_long_after_its_program_was_cancelled(seed):
    cluster, auditor = start_slow_network(seed)
    simulator, workers = cluster.simulator, run_until_offer_is_open(cluster)
    simulator.interceptor = lambda source, target, payload: None if (target, source) == workers else payload
    for job in cluster.jobs:
        cluster.cancel(job)
    simulator.run_for(5 * SECOND)
    simulator.interceptor = None
    assert auditor.audit_after_recovery().violations == []
    herald_count = sum(sum(worker.get_status().link_herald_counts.values()) for worker in list_workers(cluster))
    assert sum(len(cluster.read_pairs(job)) for job in cluster.jobs) == herald_count


@pytest.mark.parametrize("has_end_crash", [False, True])
def test_pair_that_only_its_remote_end_has_computed_is_listed_in_time(has_end_crash):
    cluster, auditor = start_slow_network(0)

    def find_unheralded_use():
        uses = [decode_trace(item[0]) for item in cluster.traces[-30:]]
        for record in filter(is_offered_use, uses):
            if not any(herald.pair_id == record.pair_id for herald, _ in list_heralds(cluster)):
                return record
        return None

    assert cluster.simulator.wait_until(find_unheralded_use, 5 * SECOND)
    use = find_unheralded_use()
    end_worker = f"worker-{cluster.layout.processor_workers[use.processor]}"
    names = [name for name in cluster.layout.list_workers() if has_end_crash or name != end_worker]
    for name in names:
        cluster.kill_node(name)
    cluster.simulator.run_for(1500 * MILLISECOND)
    (pair,) = [pair for job in cluster.jobs for pair in cluster.read_pairs(job) if pair.id == use.pair_id]
    assert pair.finalized_at <= pair.expires_at + 1
    for name in names:
        cluster.start_node(name)
    assert auditor.audit_after_recovery().violations == []


def test_offers_that_make_no_pair_leave_no_gap_in_the_herald_numbers(monkeypatch):
    monkeypatch.setattr(
        offering_generator, "Offer", lambda *args, **fields: Offer(*args, **fields | {"max_delay_ns": 0})
    )
    cluster, _ = start_slow_network(0)
    assert cluster.run_until_done(60 * SECOND)
    cluster.simulator.run_for(SECOND)
    workers = cluster.simulator.get_node(cluster.find_leader(cluster.groups[1])).state.record.workers
    assert {len(numbers) for worker in workers.values() for numbers in worker.listed_heralds.values()} == {2}


def test_audit_finds_an_end_that_ignores_the_delay_of_an_offer(monkeypatch):
    accept_offer = BookingAgent._accept_offer
    monkeypatch.setattr(
        BookingAgent,
        "_accept_offer",
        lambda self, port, offer, delay_ns: accept_offer(self, port, offer, delay_ns and 0),
    )

    def list_violated_promises(seed):
        cluster, auditor = start_slow_network(seed)
        cluster.run_until_done(60 * SECOND)
        return [violation.promise for violation in auditor.audit_after_recovery().violations]

    # Seed 0 uses no delayed offer before its herald, so the defect has no effect there.
    assert all("timing" in list_violated_promises(seed) for seed in (1, 2))


def test_audit_finds_a_generator_that_reports_no_offered_pair(monkeypatch):
    monkeypatch.setattr(OfferingGenerator, "_close_offer", lambda self, *_: self._offered_entries.popleft())
    cluster, auditor = start_slow_network(0)
    cluster.run_until(3 * SECOND)
    monkeypatch.undo()
    assert "P5" in {violation.promise for violation in auditor.audit_after_recovery().violations}
