from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed
from tests.verify.tight_deadlines import build_submission


def measure_turnaround_s(submission, other_users):
    """Run `submission` while each of `other_users` runs a wide program on the first link."""
    cluster = SimulatedCluster(build_layout(build_line_testbed(3), coordinator_count=1))
    for user in other_users:
        cluster.submit(build_submission(1, 12, 100), user)
    job = cluster.submit(submission, at_ns=SECOND)
    assert cluster.simulator.wait_until(lambda: job.is_done, 60 * SECOND)
    return job.status.finished_at - job.status.submitted_at


def test_chain_goes_ahead_of_wide_programs():
    chain = build_submission(1, 1, 50)
    assert measure_turnaround_s(chain, ["a", "b", "c", "d"]) < 2 * measure_turnaround_s(chain, [])


def test_flood_of_one_hop_programs_at_most_halves_the_speed_of_a_wide_two_hop_program():
    wide = build_submission(2, 20, 10)
    assert measure_turnaround_s(wide, ["flooder"] * 4) < 2 * measure_turnaround_s(wide, [])
