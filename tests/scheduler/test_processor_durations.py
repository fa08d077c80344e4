"""Estimates, deadlines and placement on a testbed whose processors differ in speed, against the simulator."""

import pytest
from msgspec.structs import replace

from qlease.compiler.pipeline import compile_submission
from qlease.model.program import Submission
from qlease.model.repetition import repeat_demand
from qlease.model.testbed import ProcessorOverride
from qlease.protocol.catalog_api import EstimateProgram
from qlease.protocol.estimates import AdmissionEstimate
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.scheduler.demands import build_line_spec

HEADER = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[4]; creg c[1];'
SOURCES = {
    "on the critical path": "cx q[0], q[2];" + "h q[2];" * 200,
    "beside the critical path": "cx q[0], q[2];" * 20 + "h q[3];" * 200,
    "on the fast processor": "cx q[0], q[2];" + "h q[0];" * 200,
    "measurements": "cx q[0], q[2];" + "measure q[3] -> c[0];" * 50,
}


def build_cluster():
    override = ProcessorOverride(1, gate_duration_us=5000, measurement_duration_us=8000)
    spec = build_line_spec(4, coordinator_round_trip_ms=(5, 5), processor_overrides=(override,))
    return SimulatedCluster(build_layout(spec, coordinator_count=1))


@pytest.mark.parametrize("executions", [1, 3])
@pytest.mark.parametrize("name", SOURCES)
def test_estimate_and_deadline_follow_the_durations_of_the_pinned_processors(name, executions):
    cluster = build_cluster()
    submission = Submission(HEADER + SOURCES[name], (0, 0, 1, 1), pinned=True, executions=executions, shots=0)
    demand = compile_submission(submission, cluster.testbed).demand
    estimate_s = cluster.call(cluster.groups[0], EstimateProgram(demand), AdmissionEstimate).duration_s
    job = cluster.submit(submission)
    assert cluster.run_until_done()
    duration_s = job.status.finished_at - job.status.submitted_at
    assert 0.9 * duration_s < estimate_s < 1.4 * duration_s + 0.06
    late_job = cluster.submit(replace(submission, deadline_s=0.9 * duration_s))
    assert cluster.run_until_done()
    assert "cannot be met" in late_job.refusal.message


@pytest.mark.parametrize("gate", ["x", "h"])
def test_estimate_and_deadline_count_measured_bits_between_processors(gate):
    spec = build_line_spec(4, processor_overrides=(ProcessorOverride(3, coordinator_round_trip_ms=60),))
    cluster = SimulatedCluster(build_layout(spec, coordinator_count=1))
    exchange = f"h q[0]; measure q[0] -> c[0]; if (c == 1) {gate} q[2]; measure q[2] -> d[0]; if (d == 1) {gate} q[0];"
    submission = Submission(f"{HEADER} creg d[1]; {exchange * 10}", (0, 0, 3, 3), pinned=True, shots=0)
    demand = compile_submission(submission, cluster.testbed).demand
    estimate_s = cluster.call(cluster.groups[0], EstimateProgram(demand), AdmissionEstimate).duration_s
    job, late_job = cluster.submit(submission), cluster.submit(replace(submission, deadline_s=0.5))
    assert cluster.run_until_done()
    assert estimate_s == pytest.approx(job.status.finished_at - job.status.submitted_at, rel=0.15)
    assert "cannot be met" in late_job.refusal.message


ONE_WAY = "h q[0]; measure q[0] -> c[0]; if (c == 1) h q[2]; measure q[2] -> d[0];"
SIGNALLING_SOURCES = {
    "one way": ONE_WAY,
    "one way to a slow receiver": ONE_WAY + "h q[2];" * 200,
    "both ways": ONE_WAY + "if (d == 1) h q[0];",
    "back to another qubit": ONE_WAY + "if (d == 1) h q[1];",
    "back through a local gate": ONE_WAY + "if (d == 1) h q[1]; cx q[1], q[0];",
}


@pytest.mark.parametrize("name", SIGNALLING_SOURCES)
def test_estimate_counts_a_measured_bit_in_each_execution_only_if_its_sender_waits(name):
    cluster = SimulatedCluster(
        build_layout(build_line_spec(4, coordinator_round_trip_ms=(60, 60)), coordinator_count=1)
    )
    source = f"{HEADER} creg d[1]; {SIGNALLING_SOURCES[name]}"
    submission = Submission(source, (0, 0, 3, 3), pinned=True, executions=50, shots=0, optimize=False)
    demand = compile_submission(submission, cluster.testbed).demand
    estimate_s = cluster.call(cluster.groups[0], EstimateProgram(demand), AdmissionEstimate).duration_s
    job = cluster.submit(submission)
    assert cluster.run_until_done()
    assert estimate_s == pytest.approx(job.status.finished_at - job.status.submitted_at, rel=0.15, abs=0.05)
    half_demand = compile_submission(replace(submission, executions=25), cluster.testbed).demand
    assert repeat_demand(half_demand, 2) == demand


def test_slow_processor_gets_no_part_that_fits_elsewhere():
    cluster = build_cluster()
    job = cluster.submit(Submission(HEADER + SOURCES["on the critical path"], (0, 0, 1, 1), shots=0))
    assert cluster.run_until_done()
    assert set(job.status.processors) == {2, 3}
