"""Regional controllers and the backbone share links and slots. All times are virtual."""

from collections import Counter
from functools import partialmethod
from itertools import pairwise
from random import Random

import pytest

from qlease.devices.kernel.sharing import RegionScheduler
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import LinkOverride, TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.layout_changes import replace_testbed
from qlease.verify.audit import link_checks
from qlease.verify.audit.directory_audit import audit_cluster
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.scenario import FIRST_MAP_CHANGE_SEED, FIRST_REGIONAL_SEED, run_seed
from tests.devices.harness import PROTOCOLS
from tests.verify.harness import (
    assert_no_violation,
    build_line_testbed,
    delay_paths,
    list_heralds,
    submit_mirror_program,
    write_data_directory,
)

# The regions are processors 0 to 2 and 3 to 5. Link 0 is within the first, and link 2 joins them.
BACKBONE, FIRST_REGION, SECOND_REGION, FIRST_EXECUTOR = "worker-0", "worker-1", "worker-2", "worker-3"
# Every attempt succeeds, so any two that overlap on a link show in the times of its heralds.
CERTAIN_LINKS = {"success_probability": 1.0, "attempt_period_us": 2000, "memory_loss_probability": 0.0}


def create_regions(settings=None, **fields):
    settings = Settings(trace=True, **settings or {})
    layout = build_layout(build_line_testbed(6, **fields), 5, region_count=2, coordinator_count=1, settings=settings)
    assert layout.processor_controllers == (1, 1, 1, 2, 2, 2)
    cluster = SimulatedCluster(layout)
    return cluster, SimulatedAuditor(cluster)


def submit_bulk_program(cluster, ends, executions=10):
    return submit_mirror_program(cluster, ends * 8, gate_count=200, executions=executions, is_clifford=True)


def submit_gates(cluster, partition, chain_count, depth, user, at_ms=0, suffix="", **options):
    """Submit `chain_count` independent chains of `depth` remote gates, each on two consecutive qubits."""
    layer = "".join(f"cx q[{2 * chain}], q[{2 * chain + 1}];" for chain in range(chain_count))
    header = f'OPENQASM 3.0; include "stdgates.inc"; qubit[{len(partition)}] q; bit[{len(partition)}] c;'
    source = f"{header}{layer * depth}{suffix}c = measure q;"
    submission = Submission(source, partition=tuple(partition), pinned=True, executions=1, shots=0, **options)
    return cluster.submit(submission, user, at_ns=at_ms * MILLISECOND)


def finish_programs(cluster, auditor):
    assert cluster.run_until_done(60 * SECOND)
    assert [list(job.status.counts) for job in cluster.jobs] == [[job.expected] for job in cluster.jobs]
    assert_no_violation(auditor.audit_after_recovery())
    return [job.status.rollback_count for job in cluster.jobs]


def list_births(cluster, link):
    """Return the declared time and the program of each herald of `link`, in order."""
    heralds = (record for record, _ in list_heralds(cluster) if record.link == link)
    return sorted((record.declared_ns, record.pair_id.split("-")[0]) for record in heralds)


def count_births(cluster, link, duration_ns):
    """Run for `duration_ns`, and return by job the heralds that are computed meanwhile."""
    earlier = Counter(program for _, program in list_births(cluster, link))
    cluster.simulator.run_for(duration_ns)
    counts = Counter(program for _, program in list_births(cluster, link)) - earlier
    return [counts[job.id] for job in cluster.jobs]


def get_slot_counts(cluster, worker):
    """Return the slots that each processor guarantees to the runs of `worker`."""
    processors = cluster.simulator.get_node(worker)._controller.scheduler._memory.tables.processors
    return (processors["slot_count"] - processors["backbone_slot_count"]).tolist()


@pytest.mark.parametrize("settings", [*({"claim_protocol": name} for name in PROTOCOLS), {"swapping": "sequential"}])
def test_local_and_crossing_programs_share_four_slots(settings):
    cluster, auditor = create_regions(settings, communication_qubits=4)
    for ends in [(0, 2), (0, 5), (1, 4), (2, 3), (3, 5), (1, 2), (0, 1, 3)]:
        submit_mirror_program(cluster, ends * 3, gate_count=80, is_clifford=True)
    assert finish_programs(cluster, auditor) == [0] * 7


def test_only_a_crossing_program_needs_the_backbone():
    cluster, _ = create_regions()
    cluster.simulator.crash_node(BACKBONE)
    jobs = [submit_mirror_program(cluster, ends * 2) for ends in [(0, 2), (3, 5)]]
    assert cluster.run_until_done(5 * SECOND)
    assert [list(job.status.counts) for job in jobs] == [[job.expected] for job in jobs]


@pytest.mark.parametrize("paused_worker", [None, BACKBONE, FIRST_REGION])
def test_link_makes_one_attempt_at_a_time(paused_worker):
    cluster, auditor = create_regions(**CERTAIN_LINKS)
    for ends in [(0, 1), (0, 3)]:
        submit_bulk_program(cluster, ends, executions=5)
    for index in range(6 * bool(paused_worker)):
        cluster.run_until((600 + 300 * index) * MILLISECOND)
        cluster.simulator.pause_node(paused_worker, (20 + 9 * index) * MILLISECOND)
    assert finish_programs(cluster, auditor) == [0, 0]
    births = list_births(cluster, 0)
    assert sum(first[1] != second[1] for first, second in pairwise(births)) > 100
    assert min(second[0] - first[0] for first, second in pairwise(births)) >= 2 * MILLISECOND


@pytest.mark.parametrize("crossing_ends", [(0, 3), (0, 1, 2, 3)])
def test_both_kinds_of_program_get_their_share_of_a_saturated_link(crossing_ends):
    cluster, _ = create_regions()
    for ends in [(0, 1), crossing_ends]:
        submit_bulk_program(cluster, ends, executions=40)
    cluster.run_until(SECOND)
    local_count, crossing_count = count_births(cluster, 0, 3 * SECOND)
    # The link makes 500 pairs per second.
    assert 1350 < local_count + crossing_count < 1600
    assert min(local_count, crossing_count) > 450


def test_crossing_program_leaves_a_share_however_long_pairs_live():
    cluster, _ = create_regions(pair_lifetime_ms=60_000)
    submit_gates(cluster, (0, 1) * 16 + (5,), 16, 200, "crossing")
    submit_gates(cluster, (0, 1) * 4, 4, 400, "local", at_ms=500)
    cluster.run_until(SECOND)
    assert min(count_births(cluster, 0, 2 * SECOND)) > 300


def test_local_programs_without_demand_leave_their_link_to_a_crossing_program():
    cluster, _ = create_regions()
    submit_gates(cluster, (0, 3) * 8, 8, 200, "crossing")
    for _ in range(15):
        submit_gates(cluster, (0, 1), 1, 1, "local", suffix="delay[20s] q;")
    cluster.run_until(SECOND)
    # Alone, it gets about 370 pairs per second.
    assert count_births(cluster, 0, 2 * SECOND)[0] > 600


@pytest.mark.parametrize(("protocol", "seed"), [("window", 0), ("window", 2), ("wound-wait", 1), ("wound-wait", 11)])
def test_lending_slots_deadlocks_no_route_that_has_claimed_them(protocol, seed):
    """No pair expires, which would otherwise end the deadlock."""
    testbed = TestbedSpec(18, build_grid_links(3, 6), communication_qubits=4, pair_lifetime_ms=1e6)
    layout = build_layout(testbed, 5, region_count=2, coordinator_count=1, settings=Settings(claim_protocol=protocol))
    cluster, random = SimulatedCluster(layout, seed), Random(seed)
    first, second = ([p for p in range(18) if layout.processor_regions[p] == region] for region in (0, 1))
    for index in range(12):
        ends = random.sample(first, 2)
        # Two slots suffice to purify only on one hop.
        round_count = int(tuple(sorted(ends)) in testbed.links)
        submit_gates(cluster, ends * 4, 4, 8, f"user-{index}", purification_rounds=round_count)
    for processor in first:
        submit_gates(cluster, (processor, second[0]), 1, 1, "crossing", at_ms=250)
    assert cluster.run_until_done(20 * SECOND)
    assert {job.status.state for job in cluster.jobs} == {"completed"}


@pytest.mark.parametrize(
    ("latency_ms", "backbone_delay_ms", "time_scale", "is_refused"),
    [(70, 0, 1, False), (80, 0, 1, True), (80, 0, 2, False), (1, 400, 1, False), (1, 450, 1, True), (1, 450, 2, False)],
)
def test_crossing_program_on_a_slow_network_completes_or_is_refused(
    latency_ms, backbone_delay_ms, time_scale, is_refused
):
    layout = build_layout(build_line_testbed(6, time_scale=time_scale), 5, region_count=2, coordinator_count=1)
    cluster = SimulatedCluster(layout, latency_ns=latency_ms * MILLISECOND)
    if backbone_delay_ms:
        delay_paths(cluster, [BACKBONE], [FIRST_REGION, SECOND_REGION], backbone_delay_ms)
    crossing, local = (submit_gates(cluster, ends, 1, 20, "researcher", at_ms=3000) for ends in [(0, 5), (0, 1)])
    assert cluster.run_until_done(15 * SECOND)
    assert local.status.state == "completed"
    assert "a time_scale of 2 " in str(crossing.refusal) if is_refused else crossing.status.state == "completed"


def test_audit_finds_a_region_that_ignores_the_backbone(monkeypatch, tmp_path):
    monkeypatch.setattr(RegionScheduler, "add_periods", lambda scheduler, rows: None)
    cluster, auditor = create_regions(**CERTAIN_LINKS)
    for ends in [(0, 1), (0, 3)]:
        submit_bulk_program(cluster, ends, executions=2)
    report = auditor.audit_after_recovery()
    assert {(item.promise, item.subject) for item in report.violations} == {("timing", "link (0, 1)")}
    monkeypatch.setattr(link_checks, "WINDOW_NS", 7 * MILLISECOND)
    stored_report = audit_cluster(write_data_directory(cluster, tmp_path).path, process_count=1)
    # An overlap at the boundary of two windows is reported in both.
    assert stored_report.violation_counts["timing"] >= report.violation_counts["timing"] > 20
    assert {item.subject for item in stored_report.violations} == {"link (0, 1)"}


def test_region_uses_the_slots_that_the_backbone_leaves_idle():
    cluster, auditor = create_regions(communication_qubits=4)
    submit_mirror_program(cluster, (1, 3), gate_count=600, executions=2)
    for ends in [(0, 1), (1, 2)]:
        submit_bulk_program(cluster, ends, executions=25)
    cluster.run_until(SECOND)
    counts = count_births(cluster, 0, 3 * SECOND)
    assert get_slot_counts(cluster, FIRST_REGION)[1] == 2
    # With one slot of processor 1, the link would make 383 pairs per second instead of 500.
    assert counts[1] > 3 * 440
    assert finish_programs(cluster, auditor) == [0] * 3


def test_slow_link_elsewhere_does_not_throttle_a_processor_that_shares_its_slots():
    cluster, auditor = create_regions(link_overrides=(LinkOverride((4, 5), attempt_period_us=1e6),))
    submit_gates(cluster, (0, 3), 1, 1, "crossing", suffix="delay[4s] q;")
    submit_gates(cluster, (0, 1) * 4, 4, 400, "local")
    cluster.run_until(SECOND)
    assert count_births(cluster, 0, 2 * SECOND)[1] > 900
    assert cluster.run_until_done(10 * SECOND)
    assert_no_violation(auditor.audit_after_recovery())


@pytest.mark.parametrize("slot_count", [4, 8])
def test_slow_link_beside_a_busy_one_gets_a_shared_slot(slot_count):
    slow_link = LinkOverride((1, 2), attempt_period_us=1e5, success_probability=1.0, memory_loss_probability=0.0)
    cluster, auditor = create_regions(communication_qubits=slot_count, link_overrides=(slow_link,))
    submit_gates(cluster, (0, 1, 3), 1, 300, "crossing", suffix="delay[3s] q;")
    submit_gates(cluster, (0, 1) * 4, 4, 400, "fast")
    submit_gates(cluster, (1, 2) * 2, 2, 20, "slow")
    cluster.run_until(SECOND)
    assert count_births(cluster, 1, 2 * SECOND)[2] >= 18
    assert cluster.run_until_done(20 * SECOND)
    assert_no_violation(auditor.audit_after_recovery())
    assert get_slot_counts(cluster, FIRST_REGION) == [slot_count] * 6


def test_audit_finds_a_region_that_ignores_the_slots_of_the_backbone(monkeypatch):
    monkeypatch.setattr(RegionScheduler, "add_slot_use", partialmethod(add_no_slot_use, RegionScheduler.add_slot_use))
    cluster, auditor = create_regions(communication_qubits=4)
    for ends in [(0, 1), (1, 2), (0, 2), (1, 3), (0, 4)]:
        submit_bulk_program(cluster, ends, executions=5)
    assert cluster.run_until_done(60 * SECOND)
    assert any("more than its 4 slots" in item.message for item in auditor.audit_after_recovery().violations)


def add_no_slot_use(scheduler, add_slot_use, processors, first_bucket, counts):
    add_slot_use(scheduler, processors, first_bucket, 0 * counts)


def test_busy_backbone_and_busy_region_stay_within_the_slots():
    cluster, auditor = create_regions(communication_qubits=4)
    for ends in [(0, 1), (1, 2), (0, 2), (1, 3), (0, 4)]:
        submit_bulk_program(cluster, ends, executions=5)
    assert finish_programs(cluster, auditor) == [0] * 5


def test_slots_return_after_the_last_crossing_program():
    cluster, auditor = create_regions()
    job = submit_bulk_program(cluster, (1, 3), executions=2)
    assert cluster.simulator.wait_until(lambda: list_births(cluster, 1), SECOND, 50 * MILLISECOND)
    assert get_slot_counts(cluster, FIRST_REGION)[:3] == [8, 4, 4]
    assert get_slot_counts(cluster, BACKBONE) == [4] * 6
    assert cluster.simulator.wait_until(lambda: job.is_done, 10 * SECOND)
    cluster.simulator.run_for(SECOND)
    assert get_slot_counts(cluster, FIRST_REGION) == get_slot_counts(cluster, SECOND_REGION) == [8] * 6
    assert finish_programs(cluster, auditor) == [0]


@pytest.mark.parametrize("fault", ["crash", "pause", "latency"])
def test_local_program_continues_without_the_backbone(fault):
    cluster, auditor = create_regions(**CERTAIN_LINKS)
    for ends in [(0, 1), (0, 3)]:
        submit_bulk_program(cluster, ends)
    cluster.run_until(SECOND)
    if fault == "crash":
        cluster.simulator.crash_node(BACKBONE)
    elif fault == "pause":
        cluster.simulator.pause_node(BACKBONE, SECOND)
    else:
        delay_paths(cluster, [BACKBONE], [FIRST_REGION], 1000)
    assert count_births(cluster, 0, SECOND)[0] > 250
    cluster.simulator.interceptor = None
    if fault == "crash":
        cluster.start_node(BACKBONE)
    local_count, crossing_count = finish_programs(cluster, auditor)
    assert local_count == 0 < crossing_count
    consumed_ids = {pair.id for job in cluster.jobs for pair in cluster.read_pairs(job) if pair.state == "consumed"}
    heralds = (record for record, _ in list_heralds(cluster) if record.link == 0 and record.pair_id in consumed_ids)
    births_ns = sorted(record.declared_ns for record in heralds)
    assert min(second - first for first, second in pairwise(births_ns)) >= 2 * MILLISECOND


@pytest.mark.parametrize("interval_ms", [390, 410, 430])
def test_restarted_backbone_waits_for_the_slots_that_its_last_process_has_scheduled(interval_ms):
    cluster, auditor = create_regions(communication_qubits=4, link_delay_us=1500, **CERTAIN_LINKS)
    for ends in [(0, 1), (1, 2), (0, 3), (1, 4)]:
        submit_bulk_program(cluster, ends, executions=4)
    for index in range(8):
        cluster.run_until((600 + interval_ms * index) * MILLISECOND)
        cluster.crash_node(BACKBONE)
        cluster.start_node(BACKBONE)
    assert finish_programs(cluster, auditor)[:2] == [0, 0]


@pytest.mark.parametrize("worker", [FIRST_REGION, FIRST_EXECUTOR])
def test_failure_in_one_region_leaves_the_other_running(worker):
    cluster, auditor = create_regions()
    for ends in [(4, 5), (0, 1), (1, 4)]:
        submit_bulk_program(cluster, ends)
    cluster.run_until(SECOND)
    cluster.simulator.crash_node(worker)
    assert count_births(cluster, 4, SECOND)[0] > 400
    cluster.start_node(worker)
    rollback_counts = finish_programs(cluster, auditor)
    assert rollback_counts[0] == 0 < min(rollback_counts[1:])


def create_grid_regions(**fields):
    testbed = TestbedSpec(40, build_grid_links(5, 8), **fields)
    layout = build_layout(testbed, 5, region_count=2, coordinator_count=1, settings=Settings(trace=True))
    assert layout.processor_regions[9] != layout.processor_regions[30]
    return SimulatedCluster(layout)


def test_distant_processors_have_more_bookings_than_the_backbone_has_slots():
    cluster = create_grid_regions()
    auditor = SimulatedAuditor(cluster)
    for _ in range(2):
        submit_gates(cluster, (9, 30) * 8, 8, 100, "user")
    cluster.run_until(SECOND)
    ledger = cluster.simulator.get_node("ledger-0-c0")
    first_count = ledger.state.count_events()["remote_operations"]
    cluster.simulator.run_for(SECOND)
    assert ledger.state.count_events()["remote_operations"] - first_count > 550
    assert_no_violation(auditor.audit_after_recovery())


@pytest.mark.parametrize("slot_count", [4, 8])
def test_overbooked_ends_do_not_wait_in_a_cycle(slot_count):
    """No pair expires, which would otherwise end the deadlock."""
    cluster = create_grid_regions(communication_qubits=slot_count, pair_lifetime_ms=1e6)
    for ends in [(9, 30), (30, 25), (25, 9), (9, 14), (14, 30)]:
        submit_gates(cluster, ends * 8, 8, 15, f"user-{ends}")
    assert cluster.run_until_done(20 * SECOND)
    assert {job.status.state for job in cluster.jobs} == {"completed"}


def test_route_through_an_overbooked_end_does_not_starve():
    testbed = TestbedSpec(8, ((0, 1), (1, 2), (2, 3), (3, 4), (4, 5), (5, 6), (1, 7), (7, 4)))
    layout = build_layout(testbed, 5, region_count=2, coordinator_count=1)
    cluster = SimulatedCluster(layout)
    bulk_job = submit_gates(cluster, (1, 4) * 16, 16, 400, "bulk")
    job = submit_gates(cluster, (0, 6), 1, 10, "passing", at_ms=500)
    assert cluster.simulator.wait_until(lambda: job.is_done, 3 * SECOND)
    assert job.status.state == "completed"
    assert not bulk_job.is_done


def test_regions_end_and_return_with_the_slots_of_a_testbed_update():
    layout = build_layout(build_line_testbed(130), 7, True)
    for slot_count, controllers in [(3, ()), (2, ()), (4, (1, 2))]:
        layout = replace_testbed(layout, build_line_testbed(130, communication_qubits=slot_count))
        assert layout.regional_controllers == controllers


@pytest.mark.parametrize("index", [*range(8), *range(FIRST_MAP_CHANGE_SEED, FIRST_MAP_CHANGE_SEED + 2)])
def test_random_faults_break_no_promise(index):
    assert_no_violation(run_seed(FIRST_REGIONAL_SEED + index).report)


def test_crossing_program_starts_although_one_hop_pairs_fill_its_processors():
    timing = {"attempt_period_us": 1000, "gate_duration_us": 450, "measurement_duration_us": 5000, "link_delay_us": 50}
    links = (*((index, index + 1) for index in range(0, 40, 2)), *((index, index + 2) for index in range(38)))
    spec = TestbedSpec(
        40, links, pair_lifetime_ms=60, coordinator_round_trip_ms=(5, 5), success_probability=1, **timing
    )
    cluster = SimulatedCluster(layout := build_layout(spec, 5, region_count=2, coordinator_count=1))
    assert len(set(layout.processor_regions[:20])) == 1 and layout.processor_regions[20] != layout.processor_regions[0]
    local_links = [link for link in links if max(link) < 20] * 12
    local = submit_gates(cluster, [end for link in local_links for end in link], len(local_links), 200, "bob")
    job = submit_gates(cluster, range(2, 22, 2), 5, 1, "ada", at_ms=500)
    assert cluster.simulator.wait_until(lambda: job.is_done, 2 * SECOND) and not local.is_done
    assert job.status.finished_at - job.status.submitted_at < 1 and job.status.rollback_count == 0
