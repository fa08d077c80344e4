"""How many executions a program gets without `executions`, and that each of them is like a program of its own."""

import json
import re
from itertools import pairwise
from types import NoneType
from unittest import mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from qlease.analysis import explain_program
from qlease.analysis.rerun import list_differences, rerun_record
from qlease.analysis.virtual import VirtualCluster, start_simulation
from qlease.client.records.record import load_record
from qlease.compiler import limits
from qlease.compiler.context import CompileContext
from qlease.compiler.pipeline import compile_batch, compile_submission
from qlease.model.default_executions import count_executions
from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Submission
from qlease.model.repetition import extract_repetition
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS, LinkOverride, ProcessorOverride, ProgramNoise, Testbed, TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.catalog_api import EstimateProgram, ExcludedDevices, SetDrained
from qlease.protocol.estimates import AdmissionEstimate
from qlease.protocol.versions import FIRST_GATED_VERSION, RELEASE_0_8_VERSION
from qlease.scheduler.policy import PlacementPolicy
from qlease.workloads.profiles import profile_submission
from tests.expected_failures import expect_failure

HEADER = 'OPENQASM 3; include "stdgates.inc"; qubit[2] q; bit[2] c;'
BELL = f"{HEADER} h q[0]; cx q[0], q[1]; c = measure q;"
ROTATION = f"{HEADER} input float theta; ry(theta) q[0]; cx q[0], q[1]; c = measure q;"
ION = BUILT_IN_TESTBEDS["trapped-ion"]
PAIR = TestbedSpec(processor_count=2, links=((0, 1),), initial_fidelity=1, t1_ms=50, t2_ms=50)
LINE = TestbedSpec(4, ((0, 1), (1, 2), (2, 3)), memory_coherence_ms=100)
RING = replace(LINE, links=(*LINE.links, (0, 3)))
WEAK_LINK = replace(BUILT_IN_TESTBEDS["small"], link_overrides=(LinkOverride((0, 1), success_probability=0.005),))
REPEATER_CHAIN = replace(LINE, processor_overrides=tuple(ProcessorOverride(index, data_qubits=0) for index in (1, 2)))
GHZ = (
    'OPENQASM 3; include "stdgates.inc"; qubit[8] q; bit[8] c; h q[0];'
    "for int i in [0:6] { cx q[i], q[i + 1]; } c = measure q;"
)
SWEPT_GHZ = GHZ.replace("c = measure", "input float theta; rz(theta) q[0]; c = measure")


def assert_means_match(single_values, mean):
    """`mean` is over at least as many executions as `single_values` has."""
    assert mean == pytest.approx(
        np.mean(single_values), abs=3 * np.std(single_values) * (2 / len(single_values)) ** 0.5
    )


def compile_source(source, testbed=ION, **fields):
    return compile_submission(Submission(source, **fields), Testbed(testbed))


@pytest.mark.parametrize(
    ("testbed", "source", "fields"),
    [
        ("reference", BELL, {}),
        ("reference", BELL, {"shots": 1_000_000}),
        (
            "reference",
            "qreg q[3]; creg c[3]; cx q[0],q[1]; cx q[1],q[2]; cx q[2],q[0]; measure q -> c;",
            {"partition": (0, 1, 2)},
        ),
        ("superconducting", BELL, {}),
        ("trapped-ion", BELL, {"ideal": True}),
        ("trapped-ion", BELL, {"shots": 0}),
        ("trapped-ion", BELL, {"executions": 1}),
        ("trapped-ion", BELL, {"partition": (0, 0)}),
        ("trapped-ion", f"{HEADER} cx q[0], q[1];", {}),
    ],
)
def test_program_has_one_execution_unless_its_waits_matter(testbed, source, fields):
    program = compile_source(source, BUILT_IN_TESTBEDS[testbed], **fields)
    assert (program.executions, program.demand.barrier_ns) == (1, 0)


@pytest.mark.parametrize("correlation", [0.0, 1e-4, 2e-3, 0.03, 0.4, 0.6, 1.0])
@pytest.mark.parametrize("shots", [1, 2, 3, 100, 1024, 40_000])
def test_executions_keep_the_variance_near_the_binomial_one(shots, correlation):
    count = count_executions(shots, correlation)
    sizes = np.bincount(np.arange(shots) * count // shots)
    assert len(sizes) == count
    assert 1 + correlation * (sizes @ sizes / shots - 1) <= (2 if count == 1 else 1.5) + 1e-9


def test_executions_follow_the_processors_that_a_program_can_get():
    spec = TestbedSpec(processor_overrides=(ProcessorOverride(0, t2_ms=20),))
    assert compile_source(BELL, spec, partition=(1, 2), pinned=True).executions == 1
    assert compile_source(BELL, spec, partition=(0, 1), pinned=True).executions > 50
    assert compile_source(BELL, spec).executions > 50


def test_limit_on_executions_reduces_omitted_shots_and_refuses_explicit_ones():
    source = f"{HEADER} h q[0]; cx q[0], q[1]; delay[60s] q[0]; c = measure q;"
    program = compile_source(source)
    assert (program.executions, program.shots) == (4, 120)
    assert program.sampling_note.startswith("shots reduced to 120: the waits for pairs vary")
    with pytest.raises(ProgramRefusedError, match=r"request at most 3,000,000 shots, or set `executions`"):
        compile_source(BELL, shots=3_000_001)
    assert compile_source(BELL, shots=3_000_001, executions=1).shots == 3_000_001


def test_refusal_states_shots_that_fit_the_sampler_too():
    source = 'OPENQASM 3; include "stdgates.inc"; qubit[64] q; bit[64] c; h q; cx q[0], q[1]; c = measure q;'
    fields = {"testbed": replace(PAIR, t1_ms=None, t2_ms=10_000), "partition": (0, 1) * 32}
    with pytest.raises(ProgramRefusedError, match="MiB of counts") as refusal:
        compile_source(source, shots=10_000_000, **fields)
    shots = int(re.search(r"at most ([\d,]+) shots", refusal.value.message)[1].replace(",", ""))
    assert compile_source(source, shots=shots, **fields).shots == shots


def test_fidelity_is_the_arithmetic_mean_of_the_executions():
    cluster = VirtualCluster(replace(LINE, memory_coherence_ms=20), seed=1)
    record = cluster.submit(GHZ, partition=(0, 2) * 4, pinned=True, shots=30).fetch_record()
    products = record.results.groupby("execution")["fidelity"].prod()
    assert record.status.estimated_fidelity == pytest.approx(products.mean(), rel=1e-6)
    assert products.mean() > 1.01 * np.exp(np.log(products).mean())


def test_workload_profile_counts_the_default_executions():
    assert profile_submission(Submission(BELL), Testbed(ION)).operation_count == 4 * compile_source(BELL).executions > 4


def test_qubit_does_not_relax_while_the_previous_execution_ends():
    source = f"{HEADER} x q[0]; cx q[0], q[1]; delay[200ms] q[1]; c = measure q;"
    status = VirtualCluster(PAIR).submit(source, shots=400, seed=1).result()
    assert status.executions > 20
    # The first qubit is excited for about 2.5 ms of its T1 of 50 ms.
    assert sum(count for key, count in status.counts.items() if key[1] == "1") / 400 == pytest.approx(0.95, abs=0.04)


def test_leading_channel_acts_when_its_own_execution_starts():
    status = VirtualCluster(PAIR).submit("X_ERROR(1) 0\nCX 0 1\nM 0", partition=[0, 1], shots=400, seed=1).result()
    assert status.executions > 20
    assert status.counts["1"] / 400 == pytest.approx(0.95, abs=0.04)


def test_points_of_a_batch_do_not_wait_for_each_other():
    source = f"{HEADER} input float theta; ry(theta) q[0]; cx q[0], q[1]; delay[200ms] q[1]; c = measure q;"
    batch = VirtualCluster(PAIR).submit_batch(source, {"theta": [np.pi] * 40}, shots=5, seed=1)
    assert len(batch.jobs) == 1
    excited_count = sum(count for counts in batch.result().counts for key, count in counts.items() if key[1] == "1")
    assert excited_count / 200 == pytest.approx(0.95, abs=0.05)


@pytest.mark.parametrize(("testbed", "fields"), [("reference", {}), ("trapped-ion", {"executions": 2})])
def test_other_batches_run_side_by_side(testbed, fields):
    submission = Submission(ROTATION, bindings={"theta": (0.0,) * 40}, **fields)
    assert len(compile_batch(submission, Testbed(BUILT_IN_TESTBEDS[testbed]))) >= 8


@pytest.mark.parametrize(
    ("fields", "source"),
    [
        ({"processor_overrides": (ProcessorOverride(0, readout_error=0.1),)}, ROTATION),
        ({"processor_overrides": (ProcessorOverride(0, measurement_duration_us=5000),)}, ROTATION),
        ({"link_overrides": (LinkOverride((0, 1), link_delay_us=2000),)}, ROTATION),
        ({"t2_ms": 30}, ROTATION.replace("cx q[0], q[1];", "c[0] = measure q[0]; if (c[0]) s q[1];")),
    ],
    ids=["noise", "durations", "link delays", "round trips"],
)
def test_points_of_a_batch_share_one_placement_on_unequal_devices(fields, source):
    submission = Submission(source, partition=(0, 1), bindings={"theta": (0.0,) * 40})
    assert len(compile_batch(submission, Testbed(TestbedSpec(**fields)))) == 1


def test_estimate_includes_every_execution_and_barrier():
    cluster = start_simulation(ION, None, 1)
    request = EstimateProgram(compile_source(BELL).demand, "researcher")
    estimate = cluster.client.run_task(cluster.client.call(cluster.groups[0], request, AdmissionEstimate), SECOND)
    status = VirtualCluster(ION).submit(BELL, seed=1).result()
    assert request.demand.remote_operation_count == status.executions > 1
    assert estimate.duration_s == pytest.approx(status.operations_finished_at - status.submitted_at, rel=0.25)


def test_deadline_covers_every_execution():
    cluster = VirtualCluster(ION)
    with pytest.raises(ProgramRefusedError, match="deadline_s = 2 cannot be met"):
        cluster.submit(BELL, deadline_s=2)
    status = cluster.submit(BELL, deadline_s=20, seed=1).result()
    assert status.executions > 1
    assert status.finished_at - status.submitted_at < 20


def test_rerun_repeats_the_default_executions(tmp_path):
    record = VirtualCluster(ION).submit(BELL, shots=100, seed=1).fetch_record()
    record.save(tmp_path)
    repeated = rerun_record(tmp_path)
    assert repeated.status.executions == record.status.executions > 1
    assert not list_differences(record, repeated)


@pytest.mark.parametrize("is_batch", [False, True])
def test_record_of_version_2_keeps_its_single_execution(tmp_path, is_batch):
    cluster, options = VirtualCluster(ION), {"executions": 1, "seed": 1}
    job = cluster.submit_batch(ROTATION, {"theta": [1, 2]}, **options) if is_batch else cluster.submit(BELL, **options)
    record = job.fetch_record()
    record.save(tmp_path)
    for path in tmp_path.rglob("*.json"):
        manifest = json.loads(
            path.read_text(),
            object_hook=lambda item: {key: item[key] for key in item if key != "executions" or "source" not in item},
        )
        path.write_bytes(msgspec.json.encode(manifest | {"version": 2}))
    assert not list_differences(record, rerun_record(load_record(tmp_path)))


def test_executions_follow_the_route_through_repeaters():
    unpinned = compile_source(BELL, REPEATER_CHAIN)
    assert unpinned.executions == compile_source(BELL, REPEATER_CHAIN, partition=(0, 3), pinned=True).executions > 50
    assert unpinned.demand.barrier_ns


@pytest.mark.parametrize(
    ("spec", "context"),
    [
        (replace(RING, link_overrides=(LinkOverride((0, 1), initial_fidelity=0.7),)), CompileContext()),
        (replace(RING, link_overrides=(LinkOverride((0, 1), success_probability=0.0002),)), CompileContext()),
        (RING, CompileContext(excluded_devices=ExcludedDevices(links=frozenset({(0, 1)})))),
    ],
    ids=["poor link", "slow link", "drained link"],
)
def test_executions_follow_a_detour(spec, context):
    submission = Submission(BELL, partition=(0, 1), pinned=True)
    assert compile_submission(submission, Testbed(RING)).executions == 1
    assert compile_submission(submission, Testbed(spec), context).executions > 20


def test_executions_follow_the_placement_policy():
    class EndsPolicy(PlacementPolicy):
        def choose_processors(self, request):
            return [0, 2]

    context = CompileContext(Settings(placement=f"{__name__}:EndsPolicy"))
    with mock.patch(f"{__name__}.EndsPolicy", EndsPolicy, create=True):
        assert compile_submission(Submission(BELL), Testbed(RING), context).executions > 20


def compile_with_alternating_policy(period):
    """Return a Bell circuit under a policy that separates its parts by two hops at the last of each `period` calls."""

    class AlternatingPolicy(PlacementPolicy):
        call_count = 0

        def choose_processors(self, request):
            self.call_count += 1
            return [0, 1 if self.call_count % period else 2]

    context = CompileContext(Settings(placement=f"{__name__}:AlternatingPolicy{period}"))
    with mock.patch(f"{__name__}.AlternatingPolicy{period}", AlternatingPolicy, create=True):
        return compile_submission(Submission(BELL), Testbed(RING), context)


def test_executions_follow_a_placement_policy_with_state():
    assert compile_with_alternating_policy(5).executions > 20


def test_executions_follow_a_rare_placement_of_a_policy():
    class AlternatingPolicy(PlacementPolicy):
        distance = 1

        def choose_processors(self, request):
            return [0, self.distance]

    with mock.patch(f"{__name__}.AlternatingPolicy", AlternatingPolicy, create=True):
        settings = Settings(placement=f"{__name__}:AlternatingPolicy")
        cluster = start_simulation(RING, settings, 1)
        program = compile_submission(Submission(BELL), cluster.testbed, CompileContext(settings))
        AlternatingPolicy.distance = 2
        job = cluster.submit(program)
        assert cluster.run_until_done()
    assert program.executions == 1
    assert job.status.executions == compile_source(BELL, RING, partition=(0, 2), pinned=True).executions > 20


def run_on_detour(submission, drain_delay_ms=0, spec=RING):
    """Compile `submission` for the link from 0 to 1, and drain that before its start or after `drain_delay_ms`."""
    cluster = start_simulation(spec, None, 1, has_deadlines=True)
    submission = replace(submission, partition=(0, 1), pinned=True, seed=1)
    if submission.bindings:
        (program,) = compile_batch(submission, cluster.testbed, max_program_count=1)
    else:
        program = compile_submission(submission, cluster.testbed)
    assert cluster.wait_until_ready()
    job = cluster.submit(program, at_ns=0 if drain_delay_ms else cluster.time_ns + SECOND)
    cluster.simulator.run_for(drain_delay_ms * MILLISECOND)
    cluster.call(cluster.groups[0], SetDrained(True, link=(0, 1)), NoneType)
    assert cluster.run_until_done()
    assert job.status.executions - (job.status.added_executions or 0) == program.executions
    return job.status, cluster.read_results(job)


def count_detour_executions(source, spec=RING, **fields):
    context = CompileContext(excluded_devices=ExcludedDevices(links=frozenset({(0, 1)})))
    return compile_submission(Submission(source, (0, 1), pinned=True, **fields), Testbed(spec), context).executions


def assert_executions_ran_in_turn(results):
    remotes = sorted((result.execution, result.ready_at, result.finished_at) for result in results if result.pairs)
    assert all(later[1] > earlier[2] for earlier, later in pairwise(remotes))


@pytest.mark.parametrize("noise", [None, ProgramNoise(t2_ms=3000), ProgramNoise(memory_coherence_ms=300)])
def test_executions_follow_a_link_that_is_drained_after_the_compilation(noise):
    status, results = run_on_detour(Submission(BELL, noise=noise))
    assert status.consumed_pair_count == 3 * status.remote_operation_count
    assert status.executions == count_detour_executions(BELL, noise=noise) > 10
    assert (sum(status.counts.values()), status.sampling_note) == (1024, None)
    assert_executions_ran_in_turn(results)


def test_executions_follow_a_link_that_is_drained_during_the_run():
    source = BELL.replace("h q[0];", "h q[0]; delay[300ms] q[0];")
    status, _ = run_on_detour(Submission(source, shots=256), drain_delay_ms=200)
    assert status.rollback_count == 1
    assert status.executions == count_detour_executions(source, shots=256) > 10


def test_points_of_a_batch_on_a_detour_run_in_turn_with_their_own_executions():
    status, results = run_on_detour(Submission(ROTATION, shots=128, bindings={"theta": (0.0, np.pi, 0.0)}))
    assert status.point_executions == count_detour_executions(BELL, shots=128) > 1
    assert [max(counts, key=counts.get) for counts in status.point_counts] == ["00", "11", "00"]
    assert_executions_ran_in_turn(results)


def test_deadline_on_a_detour_reduces_omitted_shots_and_states_the_error_of_explicit_ones():
    omitted, explicit = (run_on_detour(Submission(BELL, deadline_s=2, shots=shots))[0] for shots in (None, 1024))
    for status in (omitted, explicit):
        assert 1 < status.executions < count_detour_executions(BELL)
        assert status.finished_at - status.submitted_at < 2
    assert omitted.sampling_note.startswith(f"shots reduced to {sum(omitted.counts.values())}: ")
    assert count_detour_executions(BELL, shots=omitted.shots) == omitted.executions
    assert re.match(r"counts may have [\d.]+ times their binomial error", explicit.sampling_note)
    assert sum(explicit.counts.values()) == 1024


def test_deadline_adds_executions_by_their_time_on_the_detour():
    """Nine tenths of the first execution run on the direct link, which is several times faster."""
    source = BELL.replace("cx q[0], q[1];", "cx q[0], q[1];" * 1001)
    status, _ = run_on_detour(Submission(source, deadline_s=9, optimize=False), drain_delay_ms=1900)
    assert status.rollback_count == 1
    assert status.finished_at - status.submitted_at < 9


def test_explicit_executions_stay_on_a_detour():
    assert run_on_detour(Submission(BELL, executions=1))[0].executions == 1


def test_program_without_a_route_in_service_gets_the_executions_of_all_devices():
    context = CompileContext(excluded_devices=ExcludedDevices(processors=frozenset({1})))
    assert compile_submission(Submission(BELL), Testbed(REPEATER_CHAIN), context).executions > 50


@pytest.mark.parametrize("fields", [{}, {"purification_rounds": 1, "partition": (0, 1) * 4}], ids=["hops", "rounds"])
def test_fidelity_does_not_depend_on_shots(fields):
    cluster, options = VirtualCluster(LINE, seed=1), {"partition": (0, 3) * 4, "pinned": True, **fields}
    singles = [cluster.submit(GHZ, shots=1, **options).result() for _ in range(40)]
    repeated = cluster.submit(GHZ, shots=4096 if fields else 512, **options).result()
    assert {status.executions for status in singles} == {1}
    assert repeated.executions >= 40
    assert_means_match([status.estimated_fidelity for status in singles], repeated.estimated_fidelity)


@pytest.mark.parametrize("hop_count", [1, 2])
def test_every_execution_starts_without_pooled_pairs(hop_count):
    spec, settings = replace(LINE, coordinator_round_trip_ms=(4, 4)), Settings(policy="reserve-after-herald")
    cluster, options = VirtualCluster(spec, settings=settings, seed=1), {"partition": (0, hop_count), "pinned": True}
    source = f"{HEADER} cx q[0], q[1]; cx q[0], q[1]; c = measure q;"
    singles = [cluster.submit(source, shots=1, **options).result() for _ in range(20)]
    record = cluster.submit(source, **options).fetch_record()
    assert record.status.executions >= 40
    assert_means_match([status.estimated_fidelity for status in singles], record.status.estimated_fidelity)
    assert explain_program(record).phases_s["contention"] == 0


def test_placement_does_not_depend_on_shots():
    cluster, options = VirtualCluster("small", seed=1), {"partition": (0, 6) * 4, "pinned": True}
    records = [cluster.submit(GHZ, shots=shots, **options).fetch_record() for shots in (1, 4096)]
    single, repeated = ({tuple(route) for route in record.results["route"].dropna()} for record in records)
    assert records[1].status.executions > 10
    assert single == repeated


def test_route_of_each_gate_does_not_depend_on_shots():
    """The link from 0 to 1 is so slow that some gates take three hops."""
    source = f"{HEADER.replace('[2] q', '[4] q')} cx q[0], q[1]; {'cx q[2], q[3];' * 39} c = measure q[0:1];"
    cluster = VirtualCluster(WEAK_LINK, seed=1)
    results = cluster.submit(source, partition=(0, 1, 0, 1), pinned=True, shots=240).fetch_record().results
    hop_counts = results["route"].dropna().map(len) - 1
    assert results["execution"].max() > 8 and set(hop_counts) == {1, 3}
    assert hop_counts[results["operation"] == 0].nunique() == 1


def test_pinned_programs_side_by_side_take_no_detour():
    source = ROTATION.replace("cx q[0], q[1];", "cx q[0], q[1];" * 3)
    batch = VirtualCluster(WEAK_LINK, seed=1).submit_batch(source, {"theta": [0.0] * 48}, partition=(0, 1), pinned=True)
    programs = batch.result().programs
    assert len(programs) >= 8
    assert all(program.consumed_pair_count == program.remote_operation_count for program in programs)


def test_programs_side_by_side_keep_single_hops():
    """Each part needs half of a processor, so the later programs of the batch find no free ring."""
    gates = "cx q[0], q[1]; cx q[1], q[2]; cx q[2], q[3]; cx q[3], q[0];" * 2
    source = f'OPENQASM 3; include "stdgates.inc"; input float t; qubit[8] q; ry(t) q[0]; {gates} bit c = measure q[0];'
    cluster = VirtualCluster(TestbedSpec(data_qubits=3), seed=1)
    programs = cluster.submit_batch(source, {"t": [0.3] * 200}, partition=(0, 1, 2, 3) * 2, shots=1).result().programs
    assert len(programs) > 16
    assert all(program.consumed_pair_count == program.remote_operation_count for program in programs)


def test_fidelity_does_not_depend_on_the_points_of_a_batch():
    cluster, options = VirtualCluster(LINE, seed=1), {"partition": (0, 3) * 4, "pinned": True, "shots": 1}
    singles = [cluster.submit_batch(SWEPT_GHZ, {"theta": [0.0]}, **options).result() for _ in range(40)]
    (program,) = cluster.submit_batch(SWEPT_GHZ, {"theta": [0.0] * 80}, **options).result().programs
    assert_means_match([batch.programs[0].estimated_fidelity for batch in singles], program.estimated_fidelity)


@pytest.mark.parametrize("spec", [ION, RING], ids=["barriers", "overlap"])
def test_one_repetition_of_a_batch_has_the_demand_of_one_execution(spec):
    source = f"{HEADER} input float t; ry(t) q[0]; cx q[0], q[1]; c[0] = measure q[0]; if (c[0]) h q[1]; c = measure q;"
    submission = Submission(source, bindings={"t": (0.1,) * 7}, partition=(0, 1))
    single = compile_submission(replace(submission, bindings={"t": (0.1,)}, executions=1), Testbed(spec)).demand
    program = compile_submission(submission, Testbed(spec))
    assert program.demand.repetition_count == program.executions >= 7
    extracted = extract_repetition(program.demand)
    assert extracted.correction_depth == pytest.approx(single.correction_depth)
    ignored = dict.fromkeys(("sampling_cost_s", "output_bytes", "overlap", "correction_depth"))
    assert replace(extracted, **ignored) == replace(single, **ignored)


def submit_divided_batch(cluster, point_count, **options):
    """Each program holds one point of this batch, and all use the link of `PAIR`."""
    with mock.patch.object(limits, "MAX_EXECUTIONS", 1):
        source = f"{HEADER} input float theta; rz(theta) q[0]; h q[0]; {'cx q[0], q[1];' * 9} h q; c = measure q;"
        return cluster.submit_batch(source, {"theta": [0.0] * point_count}, shots=1, partition=(0, 1), **options)


def assert_programs_ran_in_turn(programs):
    programs = sorted(programs, key=lambda program: program.started_at)
    assert {program.state for program in programs} == {"completed"}
    assert all(later.started_at >= earlier.operations_finished_at for earlier, later in pairwise(programs))


@pytest.mark.parametrize("options", [{}, {"deadline_s": 15}])
def test_programs_of_a_batch_beyond_the_limits_of_one_run_in_turn(options):
    programs = submit_divided_batch(VirtualCluster(PAIR, seed=1), 24, **options).result().programs
    assert len(programs) == 24
    assert_programs_ran_in_turn(programs)
    assert max(program.finished_at - program.submitted_at for program in programs) < 15


def test_deadline_of_a_batch_covers_its_programs_in_turn():
    cluster = VirtualCluster(replace(BUILT_IN_TESTBEDS["small"], t2_ms=50), seed=1)
    with pytest.raises(ProgramRefusedError, match="cannot be met") as refusal:
        submit_divided_batch(cluster, 100, deadline_s=5)
    deadline_s = 1.01 * float(re.search(r"batch need ([\d.]+) s", refusal.value.message)[1])
    programs = submit_divided_batch(cluster, 100, deadline_s=deadline_s).result().programs
    assert_programs_ran_in_turn(programs)
    assert max(program.finished_at - program.submitted_at for program in programs) < deadline_s


def test_sources_run_in_turn_only_if_one_depends_on_its_waits():
    cluster, options = VirtualCluster(LINE, seed=1), {"pinned": True, "shots": 1}
    assert_programs_ran_in_turn(cluster.submit_batch([GHZ] * 6, partition=(0, 3) * 4, **options).result().programs)
    programs = cluster.submit_batch([GHZ] * 6, partition=(0, 1) * 4, **options).result().programs
    assert max(program.started_at for program in programs) < min(item.operations_finished_at for item in programs)


def test_batch_stays_in_turn_through_a_change_of_the_catalog_leader():
    cluster = start_simulation(PAIR, None, 1, has_deadlines=True)
    submission = Submission(sources=(BELL,) * 8, shots=32)
    for program in compile_batch(submission, cluster.testbed, batch_id="1"):
        cluster.submit(program)
    cluster.simulator.run_for(SECOND // 2)
    cluster.crash_node(cluster.find_leader(cluster.groups[0]))
    assert cluster.run_until_done()
    assert_programs_ran_in_turn([job.status for job in cluster.jobs])


def test_demand_has_no_new_field_under_the_version_of_release_0_7():
    submission = Submission(sources=(BELL, BELL))
    for version, expected in ((9, set()), (RELEASE_0_8_VERSION, {"repetition_count", "sequential_batch_id"})):
        programs = compile_batch(submission, Testbed(ION), 2, CompileContext(protocol_version=version), batch_id="1")
        assert msgspec.to_builtins(programs[1].demand).keys() & {"repetition_count", "sequential_batch_id"} == expected


@expect_failure("the bound does not propagate errors through the circuit", "program.executions <")
def test_circuit_whose_counts_are_uniform_gets_few_executions():
    """Each bit is a fair coin, whatever the waits are."""
    source = f"{HEADER} {'h q[0]; cx q[0], q[1];' * 100} reset q; h q; c = measure q;"
    program = compile_submission(Submission(source, shots=10_000, partition=(0, 1), optimize=False), Testbed(PAIR))
    assert program.executions < 10


@pytest.mark.parametrize(
    ("keys", "swapping", "settings"),
    [
        ({"pair_lifetime_ms": 30}, "sequential", Settings()),
        ({"pair_lifetime_ms": 27}, "parallel", Settings()),
        ({"swap_success_probability": 0.5}, "parallel", Settings()),
        ({"swap_success_probability": 0.5, "success_probability": 1, "link_delay_us": 1000}, "parallel", Settings()),
        ({"swap_success_probability": 0.5}, "parallel", Settings(claim_protocol="try-release")),
    ],
    ids=["sequential", "short window", "failed swaps", "failed swaps of certain links", "backoffs"],
)
def test_executions_cover_the_scatter_of_repeated_attempts(keys, swapping, settings):
    """Each qubit's phase flips at 1 / (2 T2), so the errors of one wait have a mean of its duration over T2."""
    spec = replace(LINE, coordinator_round_trip_ms=(25, 25), memory_coherence_ms=1e9, t2_ms=1000, **keys)
    options = {"partition": (0, 3), "pinned": True, "swapping": swapping}
    source = BELL.replace("cx q[0], q[1];", "cx q[0], q[1];" * 300)
    results = VirtualCluster(spec, settings=settings, seed=1).submit(source, shots=0, **options).fetch_results()
    waits_s = (results["measured_at"] - results["ready_at"]).dropna()
    program = compile_submission(Submission(BELL, **options), Testbed(spec), CompileContext(settings))
    assert 0.8 < program.demand.default_executions.shot_correlation / (waits_s.var() / waits_s.mean()) < 2.5


@pytest.mark.parametrize(
    ("hop_count", "statements", "keys"),
    [
        (1, "delay[31ms] q; cx q[0], q[1];", {"communication_qubits": 4}),
        (2, "delay[28ms] q; cx q[0], q[1];", {"communication_qubits": 4}),
        (3, "delay[5ms] q; cx q[0], q[1];" * 3, {"communication_qubits": 2, "swap_success_probability": 0.5}),
    ],
    ids=["end of the window", "end of the window of two hops", "failed swaps"],
)
def test_executions_cover_the_ages_of_pooled_pairs(hop_count, statements, keys):
    """The links are fast, but a gate gets a spare of any age up to its window."""
    keys = {"success_probability": 0.3, "memory_loss_probability": 0.3, "coordinator_round_trip_ms": (4, 4), **keys}
    spec = TestbedSpec(hop_count + 1, LINE.links[:hop_count], **keys)
    settings = Settings(policy="reserve-after-herald")
    source, options = f"{HEADER} {statements} c = measure q;", {"partition": (0, hop_count), "pinned": True}
    with mock.patch("qlease.compiler.executions.count_executions", return_value=40):
        job = VirtualCluster(spec, settings=settings, seed=1).submit(source, optimize=False, **options)
    fidelities = job.fetch_results().dropna(subset="fidelity").groupby("operation")["fidelity"]
    correlation = (fidelities.var() / fidelities.mean() / (1 - fidelities.mean())).max()
    program = compile_submission(Submission(source, optimize=False, **options), Testbed(spec), CompileContext(settings))
    assert 1 < program.demand.default_executions.shot_correlation / correlation < 50


CHAIN, OTHER_CHAIN = "cz q[0], q[1];" * 100, "cz q[2], q[3];" * 100
JOIN_TESTBED = replace(LINE, memory_coherence_ms=800, t1_ms=1000)
JOIN_OPTIONS = {"partition": (0, 1, 1, 2), "pinned": True, "optimize": False}


def build_join_source(statements):
    return f'OPENQASM 3; include "stdgates.inc"; qubit[4] q; bit b; bit c; {statements} c = measure q[1];'


@pytest.mark.parametrize(
    "statements",
    [
        f"{CHAIN} {OTHER_CHAIN} x q[1]; cz q[1], q[2];",
        f"{CHAIN} {OTHER_CHAIN} b = measure q[2]; x q[1]; if (b) z q[1];",
        f"delay[230ms] q[1]; {OTHER_CHAIN} x q[1]; cz q[1], q[2];",
    ],
    ids=["two chains", "measured bit", "chain and delay"],
)
def test_executions_cover_the_wait_at_a_join(statements):
    """The measured qubit decays at 1 / T1 from its `x` until the other chain has ended."""
    source = build_join_source(statements)
    with mock.patch("qlease.compiler.executions.count_executions", return_value=30):
        results = VirtualCluster(JOIN_TESTBED, seed=1).submit(source, **JOIN_OPTIONS).fetch_results()
    times = results.pivot(index="execution", columns="operation", values="executed_at")
    decay_probabilities = 1 - np.exp(times.iloc[:, -3] - times.iloc[:, -1])
    correlation = decay_probabilities.var() / decay_probabilities.mean() / (1 - decay_probabilities.mean())
    program = compile_source(source, JOIN_TESTBED, **JOIN_OPTIONS)
    assert 1 < program.demand.default_executions.shot_correlation / correlation < 10


@pytest.mark.parametrize("noise", [None, ProgramNoise(readout_error=0)])
def test_join_adds_no_executions_on_links_that_almost_never_retry(noise):
    header, testbed = (
        'OPENQASM 3; include "stdgates.inc"; qubit[64] q; bit[64] c;',
        BUILT_IN_TESTBEDS["superconducting"],
    )
    options = {"partition": (0,) * 32 + (1,) * 32, "optimize": False, "noise": noise}
    chain, join = (
        compile_source(f"{header} cz q[0], q[32]; {gates} c = measure q;", testbed, **options)
        for gates in ("cz q[0], q[32];", "cz q[1], q[33]; cz q[0], q[1];")
    )
    assert join.demand.default_executions.join_wait_count == 2 and join.executions <= 2 * chain.executions


SLOW_MEASUREMENT = expect_failure("an expected 0 does not decay during its measurement", "assert correlation ==")


@pytest.mark.parametrize(
    ("gate_count", "measurement_us"), [(1, 1), (2, 1), (5, 1), pytest.param(2, 30_000, marks=SLOW_MEASUREMENT)]
)
def test_executions_cover_a_rare_retry_at_a_join(gate_count, measurement_us):
    """A retry in only one of the chains makes the excited qubit wait for 10 ms, and else it hardly waits."""
    fields = {"success_probability": 0.98, "attempt_period_us": 10_000, "memory_loss_probability": 0}
    testbed = replace(JOIN_TESTBED, measurement_duration_us=measurement_us, **fields)
    source = build_join_source("cz q[0], q[1]; cz q[2], q[3];" * gate_count + "x q[1]; cz q[1], q[2];")
    correlation = compile_source(source, testbed, **JOIN_OPTIONS).demand.default_executions.shot_correlation
    qubit_count, decay_probability = 4, 10 / testbed.t1_ms
    assert correlation == pytest.approx(qubit_count * decay_probability, rel=0.1)


def test_points_of_a_batch_with_pools_and_relaxation_run_in_turn_before_the_upgrade():
    context = CompileContext(settings=Settings(policy="reserve-after-herald"), protocol_version=FIRST_GATED_VERSION)
    submission = Submission(ROTATION, bindings={"theta": (0.5,) * 40}, shots=100, partition=(0, 1))
    (program,) = compile_batch(submission, Testbed(PAIR), context=context)
    assert program.executions == 40 and program.demand.barrier_ns > 0


@pytest.mark.parametrize("version", [FIRST_GATED_VERSION, RELEASE_0_8_VERSION])
def test_program_with_pools_has_one_default_execution_and_a_note_until_the_upgrade(version):
    context = CompileContext(settings=Settings(policy="reserve-after-herald"), protocol_version=version)
    source = f"{HEADER} h q[0]; cx q[0], q[1]; cz q[0], q[1]; c = measure q;"
    testbed = Testbed(replace(LINE, coordinator_round_trip_ms=(2, 2)))
    program = compile_submission(Submission(source, partition=(0, 2), pinned=True), testbed, context)
    is_upgraded = version == RELEASE_0_8_VERSION
    assert (program.executions > 1) == is_upgraded
    assert program.sampling_note is None if is_upgraded else "qlease cluster upgrade" in program.sampling_note


@pytest.mark.parametrize(
    ("statements", "expected_count"),
    [
        (CHAIN, 0),
        (f"{CHAIN} cz q[1], q[2];", 0),
        (f"{CHAIN} {OTHER_CHAIN} cz q[1], q[2];", 200),
        ("cz q[0], q[1]; cz q[2], q[3]; cz q[1], q[2];" * 100, 2),
        ("cz q[0], q[1]; delay[50ms] q[0]; delay[50ms] q[1];" * 100, 0),
        (f"{CHAIN} cz q[0], q[3]; cz q[1], q[2]; cz q[2], q[3];", 0),
        (f"{CHAIN} b = measure q[0]; if (b) z q[1];", 0),
    ],
    ids=["one chain", "fresh qubit", "two chains", "layers", "delays", "indirect ancestor", "measured partner"],
)
def test_join_counts_only_the_waits_since_a_common_ancestor(statements, expected_count):
    program = compile_source(build_join_source(statements), JOIN_TESTBED, **JOIN_OPTIONS)
    assert program.demand.default_executions.join_wait_count == pytest.approx(expected_count, abs=0.1)
