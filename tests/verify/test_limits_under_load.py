"""A cutoff or a minimum fidelity that admission accepts is met beside any load. All times are virtual."""

import pytest

from qlease.model.testbed import LinkOverride
from qlease.model.time_units import SECOND
from tests.purification.harness import build_line, build_submission, start_cluster
from tests.verify.starvation_mixes import describe_starvation
from tests.verify.tight_deadlines import measure_lateness_s, submit_with_tightest_deadline


def test_cutoff_below_the_attempt_period_is_met_beside_a_busy_link():
    cluster = start_cluster(build_line(2))
    cluster.submit(build_submission((0, 1), 16, 4000), "other")
    cluster.run_until(2 * SECOND)
    job = cluster.submit(build_submission((0, 2), 1, 10, cutoff_ms=0.01))
    assert cluster.simulator.wait_until(lambda: job.is_done, 3 * SECOND)
    assert job.status.state == "completed"


@pytest.mark.parametrize(
    "seed",
    [5, 82, 124, 317],
    ids=["deterministic links", "purified on a busy link", "two slots", "two slots and pools"],
)
def test_load_adds_only_a_few_attempts_for_each_that_is_needed_alone(seed):
    assert describe_starvation(seed) is None


@pytest.mark.parametrize("protocol", ["window", "calendar", "try-release", "wound-wait"])
def test_one_hop_gates_get_their_turn_beside_wide_purifying_programs(protocol):
    cluster = start_cluster(build_line(1, link_delay_us=30), claim_protocol=protocol)
    for user in ("first", "second"):
        cluster.submit(build_submission((0, 1), 8, 1000, purification_rounds=1), user)
    cluster.run_until(2 * SECOND)
    job = cluster.submit(build_submission((0, 1), 1, 20))
    assert cluster.simulator.wait_until(lambda: job.is_done, SECOND)
    assert job.status.state == "completed"


def test_wide_program_does_not_keep_its_own_links_out_of_phase():
    cluster = start_cluster(build_line(2, success_probability=1, attempt_period_us=2000, communication_qubits=3))
    job = cluster.submit(build_submission((0, 2), 4, 5, cutoff_ms=0.01))
    assert cluster.simulator.wait_until(lambda: job.is_done, 3 * SECOND)
    assert job.status.state == "completed"


def test_exclusive_attempts_leave_a_link_with_long_attempts_its_turn():
    """A recalled credit ends an attempt of 20 ms, which is far longer than the time between two exclusive tries."""
    slow_link = LinkOverride((2, 3), attempt_period_us=20_000, success_probability=1)
    cluster = start_cluster(build_line(3, communication_qubits=2, link_overrides=(slow_link,)))
    cluster.submit(build_submission((0, 1), 8, 4000), "other")
    cluster.submit(build_submission((0, 2), 8, 4000, cutoff_ms=0.01), "other")
    cluster.run_until(2 * SECOND)
    job = cluster.submit(build_submission((2, 3), 1, 20))
    assert cluster.simulator.wait_until(lambda: job.is_done, 2 * SECOND)
    assert job.status.state == "completed"


@pytest.mark.parametrize(("hop_count", "depth"), [(2, 75), (3, 18)])
def test_tightest_deadline_allows_for_the_queues_of_a_wide_program_with_a_cutoff(hop_count, depth):
    cluster = start_cluster(build_line(hop_count))
    job = submit_with_tightest_deadline(cluster, build_submission((0, hop_count), 8, depth, cutoff_ms=1))
    assert measure_lateness_s(cluster, job) <= 0
