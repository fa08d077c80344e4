"""The `service` workload has the documented shape, and is frozen."""

import hashlib
import itertools
import tracemalloc
from collections import Counter, deque

import msgspec
import pytest
from qiskit import qasm2
from qiskit.quantum_info import Statevector

from qlease.compiler.pipeline import compile_submission
from qlease.model.errors import InvalidInputError
from qlease.model.testbed import BUILT_IN_TESTBEDS, Testbed, TestbedSpec
from qlease.workloads import circuits
from qlease.workloads.bounds import TestbedCapacity
from qlease.workloads.service import ServiceStream
from qlease.workloads.streams import partition_users

REFERENCE, XLARGE = BUILT_IN_TESTBEDS["reference"], BUILT_IN_TESTBEDS["xlarge"]
CLASS_COUNT = 10
# The large programs are short, so that tens of thousands are built in seconds.
SHORT_SIZES = {"min_operations": 200, "max_operations": 200}


def iterate_jobs(stream):
    return itertools.chain.from_iterable(stream.iterate_chains())


def get_class(job):
    return job.submission.name.rpartition("-")[0]


@pytest.fixture(scope="module")
def jobs():
    return list(iterate_jobs(ServiceStream(duration_s=30, **SHORT_SIZES)))


def test_definition_is_frozen():
    """Figures of different releases are comparable only while this holds. To vary it, add another workload."""
    stream, digest = ServiceStream(), hashlib.sha256()
    digest.update(msgspec.json.encode([stream.list_dashboard_users(), stream.testbed.links]))
    arrivals = list(stream.iterate_arrivals())
    digest.update(msgspec.json.encode(arrivals))
    classes = set()
    for job in iterate_jobs(stream):
        digest.update(msgspec.json.encode([job.at_s, job.user, job.submission, job.expected, job.is_downloaded]))
        classes.add(get_class(job))
        if len(classes) == CLASS_COUNT:
            break
    assert (len(arrivals), digest.hexdigest()[:32]) == (518_071, "23f3505bca13da63c00709d0de982aa8")


def test_xlarge_is_a_32_by_32_grid_with_wrapping_rows():
    assert (XLARGE.processor_count, len(XLARGE.links)) == (1024, 32 * 32 + 31 * 32)
    assert msgspec.structs.replace(XLARGE, processor_count=96, links=REFERENCE.links) == REFERENCE


def test_rates_and_shares(jobs):
    counts = Counter(map(get_class, jobs))
    large_count = sum(count for name, count in counts.items() if name.startswith("large/"))
    assert len(jobs) / 30 == pytest.approx(1000, rel=0.03)
    assert large_count / len(jobs) == pytest.approx(0.28, abs=0.015)
    assert counts["small/loop"] / (len(jobs) - large_count) == pytest.approx(0.2, abs=0.03)
    assert counts["large/pinned"] / large_count == pytest.approx(0.08, abs=0.01)
    assert counts["large/wide"] / large_count == pytest.approx(1 / 500, rel=0.5)
    assert sum(job.is_downloaded for job in jobs) / len(jobs) == pytest.approx(0.05, abs=0.005)
    assert {len(set(job.submission.partition)) for job in jobs if get_class(job) == "large/wide"} == {64}
    assert len({job.submission.source for job in jobs}) == len(jobs)


def test_users_have_zipf_weights_and_dashboards(jobs):
    stream, counts = ServiceStream(duration_s=30), Counter(job.user for job in jobs)
    assert (len(stream.count_user_jobs()), len(stream.list_dashboard_users())) == (2000, 300)
    for user in ("user-0000", "user-0003"):
        assert counts[user] == pytest.approx(stream.count_user_jobs()[user], rel=0.2)
    assert stream.count_user_jobs()["user-0000"] == pytest.approx(4 * stream.count_user_jobs()["user-0003"])


def test_pinned_routes_have_2_to_13_hops_and_hot_pairs(jobs):
    hop_counts = TestbedCapacity(Testbed(XLARGE)).hop_counts
    pairs = [tuple(sorted(set(job.submission.partition))) for job in jobs if job.submission.pinned]
    lengths = [hop_counts[pair] for pair in pairs]
    assert min(lengths) == 2 and 12 <= max(lengths) <= 13
    assert sum(lengths) / len(lengths) == pytest.approx(6, abs=0.4)
    repeated = [count for count in Counter(pairs).values() if count > 1]
    assert 30 <= len(repeated) <= 1024 // 24 + 5
    assert sum(repeated) / len(pairs) == pytest.approx(0.2, abs=0.05)


def test_small_programs_have_default_options_and_a_known_answer(jobs):
    small_jobs = [job for job in jobs if get_class(job).startswith("small/")]
    sizes = {job.profile.operation_count for job in small_jobs}
    assert (min(sizes), max(sizes)) == (20, 100)
    for job in small_jobs[:20]:
        assert set(msgspec.to_builtins(job.submission)) == {"source", "shots", "name"}
        circuit = qasm2.loads(job.submission.source).remove_final_measurements(inplace=False)
        assert Statevector(circuit).probabilities_dict()[job.expected] == pytest.approx(1)
        compiled = compile_submission(job.submission, Testbed(REFERENCE))
        assert (compiled.shots, compiled.ideal) == (1024, False)
        assert compiled.demand.remote_operation_count > 0
        assert (
            compiled.demand.source_operation_count or compiled.demand.operation_count
        ) == job.profile.operation_count


def test_noisy_counts_are_checked_only_without_noise_on_data_qubits():
    for testbed, expected in ((REFERENCE, True), (TestbedSpec(t2_ms=100), False)):
        stream = ServiceStream(testbed=testbed, duration_s=0.05, **SHORT_SIZES)
        assert any(job.checks_noisy_counts for job in iterate_jobs(stream)) is expected


def test_shares_of_users_partition_the_stream():
    stream = ServiceStream(testbed=REFERENCE, scale=0.1, duration_s=5, **SHORT_SIZES)
    shares = [stream.select_users(users) for users in partition_users(stream.count_user_jobs(), 3)]
    merged = sorted((job for share in shares for job in iterate_jobs(share)), key=lambda job: job.at_s)
    assert merged == list(iterate_jobs(stream))
    assert sorted(user for share in shares for user in share.list_dashboard_users()) == stream.list_dashboard_users()
    assert [sum(share.count_user_jobs().values()) for share in shares] == pytest.approx([500 / 3] * 3, rel=0.01)


def test_memory_does_not_grow_with_the_stream():
    chains = ServiceStream(testbed=REFERENCE, duration_s=1e9, **SHORT_SIZES).iterate_chains()
    tracemalloc.start()
    try:
        sizes = []
        for _ in range(2):
            deque(itertools.islice(chains, 1000), maxlen=0)
            # That cache is bounded, but takes longer to fill.
            circuits._invert_gate.cache_clear()
            sizes.append(tracemalloc.get_traced_memory()[0])
    finally:
        tracemalloc.stop()
    assert sizes[1] - sizes[0] < 200_000


def test_bound_of_a_sample_counts_only_the_hops_of_pinned_routes(monkeypatch):
    monkeypatch.setattr("qlease.workloads.service._BOUND_SAMPLE_COUNT", 100)
    capacity = TestbedCapacity(Testbed(XLARGE))
    bound = ServiceStream(**SHORT_SIZES).compute_bound(capacity, 2000, is_batch=False)
    expected = capacity.link_rates.sum() * bound.remote_operation_count / bound.pair_count
    assert bound.terms["links"] == pytest.approx(expected, rel=0.002)


@pytest.mark.parametrize(
    ("fields", "message"),
    [({"scale": 0}, "scale is 0"), ({"duration_s": 0}, "duration"), ({"min_operations": 30_000}, "no range")],
)
def test_invalid_size_is_refused(fields, message):
    with pytest.raises(InvalidInputError, match=message):
        ServiceStream(**fields)
