"""Lines of processors on which programs purify or have a minimum fidelity. Times are virtual."""

from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.time_units import SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed

# Werner pairs of 0.9 that do not decay.
STABLE_NOISE = {"initial_fidelity": 0.9, "memory_coherence_ms": 1e12}


def build_line(hop_count, **fields):
    return build_line_testbed(hop_count + 1, **{"coordinator_round_trip_ms": (4, 8)} | fields)


def start_cluster(testbed, worker_count=1, **settings):
    cluster = SimulatedCluster(build_layout(testbed, worker_count, coordinator_count=1, settings=Settings(**settings)))
    cluster.run_until(SECOND)
    return cluster


def build_submission(ends, width, depth, **options):
    source = f"qreg a[{width}]; qreg b[{width}];" + "cx a,b;" * depth
    return Submission(source, (ends[0],) * width + (ends[1],) * width, pinned=True, shots=0, **options)


def run_submission(cluster, submission):
    job = cluster.submit(submission)
    assert cluster.run_until_done(300 * SECOND)
    assert job.refusal is None and job.status.state == "completed"
    return job


def get_refusal(cluster, submission):
    job = cluster.submit(submission)
    assert cluster.run_until_done(SECOND)
    return job.refusal
