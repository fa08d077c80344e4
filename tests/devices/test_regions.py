"""Regional controllers and the backbone share links and slots. All times are virtual."""

from collections import Counter
from itertools import pairwise

import pytest

from qlease.model.settings import Settings
from qlease.model.time_units import MILLISECOND, SECOND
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
    return cluster.simulator.get_node(worker)._controller.scheduler._memory.tables.processors["slot_count"].tolist()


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


@pytest.mark.parametrize("index", [*range(8), *range(FIRST_MAP_CHANGE_SEED, FIRST_MAP_CHANGE_SEED + 2)])
def test_random_faults_break_no_promise(index):
    assert_no_violation(run_seed(FIRST_REGIONAL_SEED + index).report)
