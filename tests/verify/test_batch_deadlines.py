"""Every program of a batch meets the tightest deadline with which the batch is admitted."""

from types import NoneType

import pytest
from msgspec.structs import replace

from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import LinkOverride, TestbedSpec, build_grid_links
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import SetDrained
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.deadline_batches import compute_admitted_share, measure_duration_s, run_batches, submit_batch

GRID = {"processor_count": 8, "links": build_grid_links(2, 4)}
ONE_FAST_LINK = {"success_probability": 0.005, "link_overrides": (LinkOverride((0, 1), success_probability=0.05),)}
STAR = {"processor_count": 13, "links": tuple((0, leaf) for leaf in range(1, 13)), "communication_qubits": 2}


def build_submission(width, depth):
    source = f"qreg a[{width}]; qreg b[{width}];" + "cx a,b;" * depth
    return Submission(source, partition=(0,) * width + (1,) * width, shots=0)


def start_cluster(**fields):
    cluster = SimulatedCluster(build_layout(TestbedSpec(**GRID | fields), coordinator_count=1))
    cluster.run_until(SECOND)
    return cluster


def assert_deadline_is_met_and_tight(cluster, jobs):
    assert jobs and cluster.simulator.wait_until(lambda: all(job.is_done for job in jobs), 60 * SECOND)
    assert jobs[0].status.deadline_s / 4 < measure_duration_s(jobs) <= jobs[0].status.deadline_s


@pytest.mark.parametrize(
    ("fields", "drained_processors"),
    [(ONE_FAST_LINK, ()), ({"communication_qubits": 1}, ()), (STAR, ()), ({}, range(3, 8))],
    ids=["one fast link", "one communication qubit", "star", "drained"],
)
def test_lone_batch_meets_its_deadline(fields, drained_processors):
    cluster = start_cluster(**fields)
    for processor in drained_processors:
        cluster.call(cluster.groups[0], SetDrained(True, processor), NoneType)
    assert_deadline_is_met_and_tight(cluster, submit_batch(cluster, build_submission(1, 60), 60, "ada"))


def test_batch_meets_its_deadline_on_saturated_links():
    cluster = start_cluster()
    for _ in range(40):
        cluster.submit(build_submission(4, 500), "other")
    cluster.simulator.run_for(SECOND)
    assert_deadline_is_met_and_tight(cluster, submit_batch(cluster, build_submission(1, 60), 67, "ada"))


def test_two_batches_meet_their_deadlines():
    cluster, batches = start_cluster(), []
    for user in ("ada", "bob"):
        batches.append(
            submit_batch(cluster, build_submission(1, 100), 30, user, [2.25 + step / 4 for step in range(8)])
        )
        cluster.simulator.run_for(SECOND // 10)
    for jobs in batches:
        assert_deadline_is_met_and_tight(cluster, jobs)


@pytest.mark.parametrize("seed", [232, 425, 463], ids=["one slot", "one slot and other programs", "two slots"])
def test_deadline_is_met_where_neighbors_wait_for_shared_slots(seed):
    outcomes = run_batches(seed)
    assert outcomes[0].deadline_s is not None and not any(outcome.is_late for outcome in outcomes)


@pytest.mark.parametrize("seed", [604, 396], ids=["unequal links", "short programs"])
def test_new_leader_divides_a_batch_by_the_remaining_work(seed):
    (outcome,) = run_batches(seed, coordinator_count=3)
    assert outcome.duration_s <= outcome.deadline_s


@pytest.mark.parametrize("coordinator_count", [1, 3])
@pytest.mark.parametrize("seeds", [range(start, start + 8) for start in range(0, 24, 8)], ids=str)
def test_every_admitted_deadline_of_a_random_batch_is_met(seeds, coordinator_count):
    outcomes = [outcome for seed in seeds for outcome in run_batches(seed, coordinator_count)]
    assert [outcome for outcome in outcomes if outcome.is_late] == []
    assert compute_admitted_share(outcomes) > 0.5


def test_pinned_batch_leaves_capacity_for_a_deadline_on_another_link():
    layout = build_layout(TestbedSpec(**GRID), coordinator_count=1, settings=Settings(max_running_programs=24))
    (cluster := SimulatedCluster(layout)).run_until(SECOND)
    submission = replace(build_submission(1, 100), pinned=True)
    jobs = submit_batch(cluster, submission, 32, "ada")
    other = cluster.submit(replace(submission, partition=(6, 7), deadline_s=3), "bob")
    assert_deadline_is_met_and_tight(cluster, jobs)
    assert other.refusal is None and measure_duration_s([other]) <= 3


def test_wide_program_on_single_slots_does_not_compete_with_itself():
    cluster = start_cluster(processor_count=24, links=build_grid_links(1, 24), communication_qubits=1)
    layer = "".join(f"cx q[{index}],q[{index + 1}];" for start in (0, 1) for index in range(start, 23, 2))
    submission = Submission("qreg q[24];" + layer * 100, partition=tuple(range(24)), pinned=True, shots=0)
    assert_deadline_is_met_and_tight(cluster, submit_batch(cluster, submission, 1, "ada"))


def test_batch_on_single_slots_is_admitted_with_twice_its_duration():
    cluster = start_cluster(communication_qubits=1)
    jobs = submit_batch(cluster, build_submission(1, 60), 60, "ada")
    cluster.simulator.wait_until(lambda: all(job.is_done for job in jobs), 60 * SECOND)
    assert jobs[0].status.deadline_s <= 2 * measure_duration_s(jobs)
