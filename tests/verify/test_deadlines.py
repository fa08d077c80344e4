"""A program that is admitted with the tightest possible deadline meets it."""

import math

import pytest
from msgspec.structs import replace

from qlease.model.errors import OverloadedError
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import LinkOverride, TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.expected_failures import expect_failure
from tests.verify.deadline_mixes import run_mix
from tests.verify.harness import build_line_testbed
from tests.verify.tight_deadlines import build_submission, measure_lateness_s, submit_with_tightest_deadline

# What a deadline allows for the failure of a coordinator, with the default settings and several coordinators.
FAILOVER_S = 0.515
# The most that it allows for the lookahead and the pacing under load.
MAX_LOAD_DELAY_S = 0.27


@pytest.mark.parametrize(("coordinator_count", "reserve_s"), [(1, 0), (3, FAILOVER_S)])
@pytest.mark.parametrize("other_count", [0, 6])
@pytest.mark.parametrize(
    "shape",
    [(1, 20, 1, 500), (1, 1, 10), (1, 20, 8), (3, 10, 6), (5, 1, 3)],
    ids=["mostly local", "chain", "wide", "wide over 3 hops", "chain over 5 hops"],
)
def test_tightest_admitted_deadline_is_met(shape, other_count, coordinator_count, reserve_s):
    cluster = SimulatedCluster(build_layout(build_line_testbed(7), 2, coordinator_count=coordinator_count))
    for index in range(other_count):
        cluster.submit(build_submission(1 + index % 3, 4, 300, first_processor=index % 3), "other", at_ns=SECOND)
    cluster.run_until(3 * SECOND // 2)
    job = submit_with_tightest_deadline(cluster, build_submission(*shape))
    assert cluster.simulator.wait_until(lambda: job.is_done, 60 * SECOND)
    status = job.status
    assert status.state == "completed"
    available_s = status.deadline_s - reserve_s
    assert (available_s - MAX_LOAD_DELAY_S) / 3 < status.finished_at - status.submitted_at <= available_s


@pytest.mark.parametrize("shape", [(1, 1, 300), (1, 20, 20), (1, 10, 270)], ids=["chain", "wide", "long"])
def test_tightest_deadline_is_met_although_later_programs_share_its_link(shape):
    cluster = SimulatedCluster(build_layout(build_line_testbed(2), coordinator_count=1))
    cluster.wait_until_ready()
    job = submit_with_tightest_deadline(cluster, build_submission(*shape))
    for index in range(2):
        cluster.submit(build_submission(1, 4, 300), f"other-{index}")
    assert cluster.simulator.wait_until(lambda: job.is_done, 60 * SECOND)
    assert job.status.finished_at - job.status.submitted_at <= job.status.deadline_s


@pytest.mark.parametrize(("deadline_s", "has_priority"), [(4.0, True), (60.0, False)])
def test_only_a_program_that_needs_it_for_its_deadline_takes_over_a_link(deadline_s, has_priority):
    cluster = SimulatedCluster(build_layout(build_line_testbed(2), coordinator_count=1))
    cluster.wait_until_ready()
    job = cluster.submit(replace(build_submission(1, 10, 50), deadline_s=deadline_s))
    cluster.submit(build_submission(1, 10, 25), "other")
    assert cluster.run_until_done(10 * SECOND)
    # The link needs 1 s for this program, and 1.5 s for both.
    assert (job.status.finished_at - job.status.submitted_at < 1.3) == has_priority


@pytest.mark.parametrize("seeds", [range(start, start + 4) for start in range(0, 24, 4)], ids=str)
def test_every_admitted_deadline_of_a_random_mix_is_met(seeds):
    outcomes = [run_mix(seed) for seed in seeds]
    assert [defect for outcome in outcomes for defect in outcome.defects] == []
    assert sum(outcome.admitted_count for outcome in outcomes) > sum(outcome.deadline_count for outcome in outcomes) / 3


@pytest.mark.parametrize(
    "statements",
    ["cx a, b;" * 12 + "cx b, c;" * 12, "cx a, b;" * 12 + "delay[400ms] b; cx b, c;"],
    ids=["two links", "link and delay"],
)
def test_tightest_deadline_of_a_program_with_phases_is_met(statements):
    cluster = SimulatedCluster(build_layout(build_line_testbed(3), coordinator_count=1))
    cluster.wait_until_ready()
    source = f'OPENQASM 3; include "stdgates.inc"; qubit[32] a; qubit[32] b; qubit[32] c; {statements}'
    submission = Submission(source, partition=(0,) * 32 + (1,) * 32 + (2,) * 32, pinned=True, shots=0)
    job = submit_with_tightest_deadline(cluster, replace(submission, deadline_s=1e3))
    assert cluster.simulator.wait_until(lambda: job.is_done, 60 * SECOND)
    assert job.status.deadline_s / 2 < job.status.finished_at - job.status.submitted_at <= job.status.deadline_s


CONDITIONS = "".join(f"if (c == {index % 2}) x q[{index}];" for index in range(250))
CHAIN = "for int i in [1:60] { cx q[0], q[1]; cx q[1], q[2]; cx q[2], q[3]; cx q[3], q[0]; }"


@pytest.mark.parametrize(
    ("statements", "partition", "executions", "lease_window"),
    [
        (f"bit[250] c; c = measure q; {CONDITIONS}", (0,) * 250, 8, 256),
        ("delay[4s] q;", (0,) * 200, 1, 8),
        (f"{CHAIN} delay[700ms] q[4];", (0, 4, 8, 12, 1), 1, 1024),
    ],
    ids=["wide conditions", "more delays than leases", "chain beside a delay"],
)
def test_tightest_deadline_allows_for_work_off_the_critical_path(statements, partition, executions, lease_window):
    settings = Settings(lease_window=lease_window)
    cluster = SimulatedCluster(build_layout(build_line_testbed(13), coordinator_count=1, settings=settings))
    cluster.wait_until_ready()
    source = f'OPENQASM 3; include "stdgates.inc"; qubit[{len(partition)}] q; {statements}'
    submission = Submission(source, partition=partition, pinned=True, executions=executions, shots=0, deadline_s=1e3)
    assert measure_lateness_s(cluster, submit_with_tightest_deadline(cluster, submission)) <= 0


def test_simultaneous_delays_keep_their_leases_beside_their_users_other_runs():
    settings = Settings(lease_window=16, adaptive_running_limit=False)
    cluster = SimulatedCluster(build_layout(build_line_testbed(3), coordinator_count=1, settings=settings))
    source = "OPENQASM 3; qubit[{0}] q; delay[{1}s] q;"
    for _ in range(40):
        cluster.submit(Submission(source.format(1, 20), partition=(1,), pinned=True, shots=0))
    cluster.run_until(2 * SECOND)
    submission = Submission(source.format(100, 4), partition=(0,) * 100, pinned=True, shots=0, deadline_s=1e3)
    assert measure_lateness_s(cluster, submit_with_tightest_deadline(cluster, submission)) <= 0


def test_tightest_deadline_is_met_on_a_grid_with_two_communication_qubits():
    spec = TestbedSpec(processor_count=16, links=build_grid_links(4, 4), communication_qubits=2)
    cluster = SimulatedCluster(build_layout(spec, 2, coordinator_count=1))
    cluster.wait_until_ready()
    job = submit_with_tightest_deadline(cluster, build_submission(10, 16, 8))
    assert cluster.simulator.wait_until(lambda: job.is_done, 60 * SECOND)
    assert job.status.finished_at - job.status.submitted_at <= job.status.deadline_s


def test_program_with_long_steps_finishes_beside_a_stream_of_short_programs():
    cluster = SimulatedCluster(build_layout(build_line_testbed(2, data_qubits=4), coordinator_count=1))
    cluster.wait_until_ready()
    header = 'OPENQASM 3; include "stdgates.inc";'
    source = f"{header} qubit[4] q; x q; {'delay[1s] q[0]; x q[0];' * 4}"
    job = cluster.submit(Submission(source, partition=(0,) * 4, pinned=True, shots=0))
    for index in range(1, 30):
        short = Submission(f"{header} qubit q; x q;", partition=(0,), pinned=True, shots=0)
        cluster.submit(short, "other", at_ns=cluster.time_ns + index * SECOND // 2)
    assert cluster.simulator.wait_until(lambda: job.is_done, 14 * SECOND)
    assert job.status.state == "completed" and job.status.rollback_count >= 3


@pytest.mark.parametrize("shape", [(2, 16, 40), (1, 64, 25)], ids=["bookings", "wide"])
def test_program_finishes_beside_a_stream_of_short_deadlines(shape):
    cluster = SimulatedCluster(build_layout(build_line_testbed(3), coordinator_count=1))
    cluster.wait_until_ready()
    short = replace(build_submission(1, 1, 150), deadline_s=1.5)
    stream = [cluster.submit(short, "other", at_ns=cluster.time_ns + index * SECOND // 3) for index in range(60)]
    job = cluster.submit(build_submission(*shape), at_ns=cluster.time_ns + SECOND)
    assert cluster.simulator.wait_until(lambda: job.is_done, 18 * SECOND)
    assert job.status.state == "completed"
    assert cluster.run_until_done(20 * SECOND)
    durations_s = [item.status.finished_at - item.status.submitted_at for item in stream if item.status]
    assert len(durations_s) >= len(stream) / 2 and max(durations_s) <= short.deadline_s


def test_tightest_deadline_is_met_after_the_leaders_crash():
    cluster = SimulatedCluster(build_layout(build_line_testbed(2), coordinator_count=3))
    cluster.wait_until_ready()
    job = submit_with_tightest_deadline(cluster, build_submission(1, 20, 20))
    for group in cluster.groups:
        cluster.crash_node(cluster.find_leader(group))
    assert measure_lateness_s(cluster, job) <= 0


@pytest.mark.parametrize("shape", [(1, 20, 20), (1, 20, 1, 500), (1, 1, 1)], ids=["wide", "mostly local", "one gate"])
def test_tightest_deadline_is_met_whenever_the_leaders_crash(shape):
    for delay_ms in (0, 1, 2, 4, 20, 800):
        cluster = SimulatedCluster(build_layout(build_line_testbed(2), coordinator_count=3))
        cluster.wait_until_ready()
        job = submit_with_tightest_deadline(cluster, build_submission(*shape))
        cluster.simulator.run_for(delay_ms * MILLISECOND)
        for group in cluster.groups:
            cluster.crash_node(cluster.find_leader(group))
        assert measure_lateness_s(cluster, job) <= 0


STAR = {"processor_count": 8, "links": tuple((0, leaf) for leaf in range(1, 8))}
RING = {"processor_count": 5, "links": ((0, 1), (1, 2), (2, 3), (3, 4), (0, 4))}


@pytest.mark.parametrize(
    ("fields", "policy", "shape"),
    [
        ({**STAR, "communication_qubits": 16, "success_probability": 1.0, "link_delay_us": 2000}, None, (1, 32, 10)),
        ({**STAR, "attempt_period_us": 10}, None, (1, 32, 40, 0, 1)),
        ({**RING, "communication_qubits": 2, "success_probability": 1.0}, None, (1, 32, 40)),
        ({**RING, "success_probability": 1.0, "link_delay_us": 1000}, None, (2, 32, 40)),
        (
            {**RING, "success_probability": 0.3, "coordinator_round_trip_ms": (12, 12)},
            "reserve-after-herald",
            (1, 32, 10),
        ),
    ],
    ids=["long links", "hub", "one slot per link", "bookings", "pools"],
)
def test_tightest_deadline_is_met_where_slots_limit_the_rate_of_a_link(fields, policy, shape):
    settings = Settings(policy=policy or "reserve-ahead")
    cluster = SimulatedCluster(build_layout(TestbedSpec(**fields), coordinator_count=1, settings=settings))
    cluster.run_until(2 * SECOND)
    assert measure_lateness_s(cluster, submit_with_tightest_deadline(cluster, build_submission(*shape))) <= 0


def test_tightest_deadline_allows_for_the_variance_of_a_slow_pair():
    cluster = SimulatedCluster(build_layout(build_line_testbed(2, success_probability=0.001), coordinator_count=1))
    cluster.wait_until_ready()
    job = submit_with_tightest_deadline(cluster, build_submission(1, 1, 1))
    for _ in range(150):
        assert measure_lateness_s(cluster, job) <= 0
        job = cluster.submit(job.program, at_ns=cluster.time_ns + SECOND // 2)


@pytest.mark.parametrize("shape", [(1, 1, 1), (1, 20, 1, 1500)], ids=["one gate", "mostly local"])
def test_tightest_deadline_allows_for_the_lookahead_and_pacing_that_load_on_other_links_causes(shape):
    cluster = SimulatedCluster(build_layout(build_line_testbed(32), 2, coordinator_count=1))
    for index in range(28):
        cluster.submit(build_submission(1, 8, 600, first_processor=2 + index), f"other-{index}")
    cluster.run_until(3 * SECOND)
    assert measure_lateness_s(cluster, submit_with_tightest_deadline(cluster, build_submission(*shape))) <= 0


@pytest.mark.parametrize(
    ("fields", "shape"),
    [
        ({"communication_qubits": 4}, (3, 10, 30, 0, 2)),
        ({"communication_qubits": 4}, (2, 10, 40, 0, 1)),
        ({"success_probability": 1.0, "link_delay_us": 2000}, (1, 20, 40, 0, 3)),
    ],
    ids=["swaps on the backbone", "swaps in a region", "long link between regions"],
)
def test_tightest_deadline_allows_for_the_slots_that_a_later_program_takes_to_the_backbone(fields, shape):
    cluster = SimulatedCluster(build_layout(build_line_testbed(8, **fields), 5, region_count=2, coordinator_count=1))
    cluster.wait_until_ready()
    job = submit_with_tightest_deadline(cluster, build_submission(*shape))
    source = 'OPENQASM 3; include "stdgates.inc"; qubit[2] q; cx q[0], q[1]; delay[20s] q; cx q[0], q[1];'
    cluster.submit(Submission(source, partition=(1, 6), pinned=True, shots=0), "other")
    assert measure_lateness_s(cluster, job) <= 0


def test_tightest_deadline_is_met_on_fast_links():
    cluster = SimulatedCluster(build_layout(build_line_testbed(3, success_probability=1.0), coordinator_count=1))
    cluster.wait_until_ready()
    assert measure_lateness_s(cluster, submit_with_tightest_deadline(cluster, build_submission(1, 32, 100))) <= 0


@expect_failure("the reserve covers one election", "assert measure_lateness_s(")
def test_tightest_deadline_is_met_after_successive_elections():
    cluster = SimulatedCluster(build_layout(build_line_testbed(2), coordinator_count=7))
    cluster.wait_until_ready()
    job = submit_with_tightest_deadline(cluster, build_submission(1, 20, 1, 500))
    for _ in range(3):
        cluster.crash_node(cluster.find_leader(cluster.groups[1]))
        cluster.wait_until_ready()
        cluster.simulator.run_for(10 * MILLISECOND)
    assert measure_lateness_s(cluster, job) <= 0


def test_tightest_deadline_is_met_with_a_slow_network_between_workers():
    layout = build_layout(build_line_testbed(4, success_probability=1.0), 4, coordinator_count=1)
    cluster = SimulatedCluster(layout, latency_ns=3 * MILLISECOND)
    cluster.run_until(2 * SECOND)
    assert measure_lateness_s(cluster, submit_with_tightest_deadline(cluster, build_submission(3, 1, 200))) <= 0


@pytest.mark.parametrize("shape", [(1, 1, 200, 0, 1), (3, 1, 100), (3, 32, 8)])
def test_new_catalog_leader_allows_for_a_slow_network(shape):
    layout = build_layout(build_line_testbed(4, success_probability=1.0), 4, coordinator_count=3)
    cluster = SimulatedCluster(layout, latency_ns=20 * MILLISECOND)
    cluster.run_until(2 * SECOND)
    job = submit_with_tightest_deadline(cluster, build_submission(*shape))
    assert measure_lateness_s(cluster, job) <= 0
    cluster.simulator.run_for(5 * SECOND)
    cluster.crash_node(cluster.find_leader(cluster.groups[0]))
    demand = replace(job.program.demand, deadline_s=0.8 * job.status.deadline_s)
    job = cluster.submit(replace(job.program, demand=demand))
    assert cluster.run_until_done(20 * SECOND)
    assert isinstance(job.refusal, OverloadedError)
    assert "the measured round trips" in str(job.refusal)


def test_tightest_deadline_is_met_with_sequential_swaps_and_one_very_slow_hop():
    layout = build_layout(build_line_testbed(5), 2, coordinator_count=1, settings=Settings(swapping="sequential"))
    for seed in range(30):
        cluster = SimulatedCluster(layout, seed, latency_ns=20 * MILLISECOND)
        cluster.run_until(3 * SECOND)
        job = submit_with_tightest_deadline(cluster, build_submission(2, 1, 15, 1, 1))
        assert measure_lateness_s(cluster, job) <= 0


@pytest.mark.parametrize(("deadline_s", "rollback_count"), [(28.0, 0), (60.0, 1)])
def test_suspension_allows_for_a_long_delay_that_other_operations_have_overtaken(deadline_s, rollback_count):
    cluster = SimulatedCluster(build_layout(build_line_testbed(2, data_qubits=4), coordinator_count=1))
    cluster.wait_until_ready()
    header = 'OPENQASM 3; include "stdgates.inc";'
    source = f"{header} qubit[4] q; x q; delay[20s] q[1]; x q[1]; {'delay[1s] q[0]; x q[0];' * 20}"
    job = cluster.submit(Submission(source, partition=(0,) * 4, pinned=True, shots=0, deadline_s=deadline_s))
    short = Submission(f"{header} qubit q; x q;", partition=(0,), pinned=True, shots=0)
    short_job = cluster.submit(short, "other", at_ns=cluster.time_ns + 10 * SECOND)
    assert cluster.run_until_done(40 * SECOND)
    assert measure_lateness_s(cluster, job) <= 0
    assert job.status.rollback_count == rollback_count and short_job.status.state == "completed"


def run_beside_a_long_delay(statements, deadline_s, qubit_count, gate_count, **fields):
    """Return a deadline's lateness, and the duration of the remote gates that another user submits after 18 s."""
    cluster = SimulatedCluster(build_layout(build_line_testbed(2, data_qubits=4, **fields), coordinator_count=1))
    cluster.wait_until_ready()
    header, options = 'OPENQASM 3; include "stdgates.inc";', {"pinned": True, "shots": 0, "optimize": False}
    source, partition = f"{header} qubit[{qubit_count}] q; x q; {statements}", (0, 1) * (qubit_count // 2)
    job = cluster.submit(Submission(source, partition, deadline_s=deadline_s, **options))
    short = Submission(f"{header} qubit[2] q; {'cx q[0], q[1];' * gate_count}", (0, 1), **options)
    short_job = cluster.submit(short, "other", at_ns=cluster.time_ns + 18 * SECOND)
    cluster.run_until_done(80 * SECOND)
    status = short_job.status
    return measure_lateness_s(cluster, job), status.finished_at - status.submitted_at if status else math.inf


def test_suspension_allows_for_a_long_delay_after_gates_on_a_fast_link():
    fields = {"attempt_period_us": 40_000, "success_probability": 1}
    links = (LinkOverride((0, 1), attempt_period_us=400),)
    statements = f"{'cx q[0], q[1];' * 600} delay[30s] q[0]; x q[0];"
    assert run_beside_a_long_delay(statements, 45.0, 8, 1, link_overrides=links, **fields)[0] <= 0


RESTARTS_DELAY = expect_failure("a running delay counts as if it had to restart", "duration_s < 5")


@pytest.mark.parametrize("last_gate", ["", pytest.param("cx q[0], q[1];", marks=RESTARTS_DELAY)])
def test_deadline_in_a_long_delay_leaves_its_idle_link_to_others(last_gate):
    statements = f"{'cx q[0], q[1];' * 200} delay[40s] q[1]; x q[1]; {'delay[1s] q[0]; x q[0];' * 40} {last_gate}"
    lateness_s, duration_s = run_beside_a_long_delay(statements, 55.0, 2, 100)
    assert lateness_s <= 0
    assert duration_s < 5
