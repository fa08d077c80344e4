"""Programs on a line of processors, and the tightest deadline that admission accepts for one."""

import pytest
from msgspec.structs import replace

from qlease.compiler.context import build_compile_context
from qlease.compiler.pipeline import compile_submission
from qlease.model.program import Submission
from qlease.model.time_units import SECOND


def build_submission(hop_count, width, depth, local_layer_count=0, first_processor=0):
    source = f"qreg a[{width}]; qreg b[{width}];" + ("cx a,b;" + "h a; h b;" * local_layer_count) * depth
    partition = (first_processor,) * width + (first_processor + hop_count,) * width
    return Submission(source, partition=partition, pinned=True, shots=0)


def submit_with_tightest_deadline(cluster, submission):
    program = compile_submission(submission, cluster.testbed, build_compile_context(cluster.layout))
    for step in range(200):
        demand = replace(program.demand, deadline_s=0.02 * 1.04**step)
        job = cluster.submit(replace(program, demand=demand))
        assert cluster.simulator.wait_until(lambda job=job: job.refusal or job.status, SECOND)
        if job.refusal is None:
            return job
    pytest.fail(f"every deadline was refused, last with: {job.refusal}")


def measure_lateness_s(cluster, job):
    if not cluster.simulator.wait_until(lambda: job.is_done, 20 * SECOND) or job.status.state != "completed":
        pytest.fail(f"the program did not complete within 20 s: {job.status}")
    return job.status.finished_at - job.status.submitted_at - job.status.deadline_s
