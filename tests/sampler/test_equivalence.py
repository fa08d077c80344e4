"""Equivalent circuits give equal counts on noisy testbeds. Programs run through the compiler, devices and sampler."""

import math

import numpy as np
import pytest
import stim
from msgspec.structs import replace
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, qasm2
from qiskit_aer import AerSimulator

from qlease.analysis.virtual import VirtualCluster
from qlease.model.testbed import ProcessorOverride, TestbedSpec
from qlease.sampler.planning.plan import APPROXIMATION_NOTE
from tests.compiler.reference import QASM3
from tests.sampler.circuits import RELAXING_SPEC, assert_probabilities, assert_same_distribution, build_wide_source

SPEC = replace(RELAXING_SPEC, t1_ms=None)
NOISY_SPEC = replace(RELAXING_SPEC, t2_ms=120, one_qubit_gate_error=0.02, two_qubit_gate_error=0.02, readout_error=0.05)

LONG_LOOP = "qubit u; bit done; for int i in [1:12] if (!done) {{ h u; done = measure u; z u; }}"


def submit_source(spec, source, shots=20_000, executions=1, **options):
    """With one execution, equivalent circuits have the same waits for pairs, which all shots share."""
    return VirtualCluster(spec).submit(source, shots=shots, executions=executions, seed=1, **options)


def run_source(spec, source, shots=20_000, **options):
    return submit_source(spec, source, shots, **options).result()


def compute_one_probability(counts, clbit):
    return sum(count for key, count in counts.items() if key[-1 - clbit] == "1") / sum(counts.values())


@pytest.mark.parametrize(
    "statement",
    [
        "if (c) { x m[0]; x a; c = measure a; x m[1]; } else { x m[2]; }",
        "switch (int(c)) { case 1 { x m[0]; c = measure a; x m[1]; } default { x m[2]; } }",
        "if (c) { if (c) { x m[0]; c = measure a; c = measure a; } x m[1]; } else { x m[2]; }",
    ],
)
def test_a_shot_runs_exactly_one_arm(statement):
    override = ProcessorOverride(0, readout_error=0.1, one_qubit_gate_error=0.1)
    source = f"{QASM3}qubit a; qubit[3] m; bit c; bit[3] arms; h a; c = measure a; {statement} arms = measure m;"
    counts = run_source(
        replace(SPEC, processor_overrides=(override,)), source, partition=[0, 1, 1, 1], pinned=True
    ).counts
    assert {key[:3] for key in counts} == {"011", "100"}


@pytest.mark.parametrize("optimize", [False, True])
def test_measuring_into_the_tested_bit_adds_no_noise(optimize):
    template = (
        QASM3 + "qubit[4] q; bit {0}; x q[0]; {1} = measure q[0];" + "cx q[2], q[3]; t q[3];" * 4 + "x q[1];"
        "if ({1}) {{ c = measure q[1]; z q[1]; }} else {{ c = measure q[1]; z q[1]; }} c = measure q[1];"
    )
    spec = replace(NOISY_SPEC, measurement_duration_us=5000)
    results = [
        run_source(spec, template.format(*names), 10_000, partition=[0, 0, 0, 1], optimize=optimize)
        for names in (("d; bit c", "c"), ("d; bit c", "d"))
    ]
    assert (results[0].source_operation_count is not None) == optimize
    first, second = (compute_one_probability(result.counts, 2) for result in results)
    assert first == pytest.approx(second, abs=0.025)


@pytest.mark.parametrize(
    ("update", "statement"),
    [
        ("b && !b", "if (b) {}"),
        ("b ^ b", "if (b) {}"),
        ("b || !b", "if (b) {{ }} else {}"),
        ("b && !b", "int n = 0; if (b) n = 7; if (m && n > 3) {}"),
    ],
)
def test_skipped_operations_keep_their_time_and_pair_whatever_the_size_of_the_condition(update, statement):
    for round_count in range(1, 9):
        source = (
            f"{QASM3}qubit[3] q; bit m; bit c; x q[0]; m = measure q[1]; bool b = bool(m);"
            f"for int i in [1:{round_count}] b = {update};"
            f"{statement.format('{ delay[200ms] q[0]; cx q[1], q[2]; }')} c = measure q[0];"
        )
        result = run_source(RELAXING_SPEC, source, 2000, partition=[0, 0, 1])
        assert_probabilities(result.counts, {"1 0": math.exp(-2), "0 0": 1 - math.exp(-2)})
        assert result.remote_operation_count == 1


@pytest.mark.parametrize(("name", "targets"), [("M", "0"), ("MX", "0"), ("MR", "0"), ("MZZ", "0 1"), ("MPP", "X0*Y1")])
def test_a_negligible_readout_error_changes_nothing(name, targets):
    plain, noisy = (
        run_source(NOISY_SPEC, f"X 0\nREPEAT 4 {{\n{name}{argument} {targets}\n}}", 5000, processor_count=1)
        for argument in ("", "(1e-9)")
    )
    assert plain.operation_count == noisy.operation_count
    assert_same_distribution(plain.counts, noisy.counts)


@pytest.mark.parametrize("ideal", [False, True])
def test_both_readout_errors_flip_only_the_record(ideal):
    source = "X 0\nM(0.2) 0\nM(0.2) !0\nDETECTOR rec[-1] rec[-2]"
    job = VirtualCluster(replace(SPEC, readout_error=0.1)).submit(source, shots=20_000, seed=1, ideal=ideal)
    flip = 0.2 if ideal else 0.2 * 0.9 + 0.8 * 0.1
    expected = {"01": (1 - flip) ** 2, "00": flip * (1 - flip), "11": flip * (1 - flip), "10": flip**2}
    assert_probabilities(job.result().counts, expected)
    assert job.fetch_stim_circuit().approx_equals(
        stim.Circuit(f"X 0\nM({flip}) 0 !0\nDETECTOR rec[-2] rec[-1]"), atol=1e-9
    )


@pytest.mark.parametrize(
    "ending",
    [
        "",
        "delay[1ns] q;",
        "id q;",
        "reset q;",
        "h q;",
        "if (c) x r;",
        "if (c) x r; delay[1ms] q; cx q, r;",
        "t q; h q;",
    ],
)
def test_later_operations_do_not_change_a_result(ending):
    result = run_source(RELAXING_SPEC, f"{QASM3}qubit q; qubit r; bit c; x q; delay[200ms] q; c = measure q; {ending}")
    assert_probabilities(result.counts, {"1": math.exp(-2), "0": 1 - math.exp(-2)})
    assert result.sampling_note is None


def test_inverted_measurement_is_the_complement():
    plain, inverted = (run_source(NOISY_SPEC, f"X 0\nM {target}").counts for target in ("0", "!0"))
    assert inverted == {"0": plain["1"], "1": plain["0"]}


@pytest.mark.parametrize("gates", ["", "z q;", "x q; x q;", "t q;"])
def test_relaxation_between_gates_is_exact_alone_and_in_a_batch(gates):
    source = QASM3 + "input float theta; qubit q; bit c; ry(theta) q; delay[200ms] q; " + gates + "c = measure q;"
    cluster = VirtualCluster(RELAXING_SPEC)
    result = cluster.submit_batch(source, {"theta": [math.pi, math.pi / 2]}, shots=10_000, seed=1).result()
    alone = run_source(RELAXING_SPEC, source.replace("input float theta", "float theta = pi"))
    for counts, probability in zip([alone.counts, *result.counts], np.array([1, 1, 0.5]) * math.exp(-2), strict=True):
        assert_probabilities(counts, {"1": probability, "0": 1 - probability})
    assert alone.sampling_note is None


def test_relaxation_is_exact_in_a_wide_clifford_circuit():
    source = build_wide_source("qubit r; bit d; x r; delay[200ms] r; z r; d = measure r;")
    counts = run_source(RELAXING_SPEC, source, 1000, processor_count=1, relaxation="twirled").counts
    assert sum(count for key, count in counts.items() if key[0] == "1") / 1000 == pytest.approx(math.exp(-2), abs=0.05)


@pytest.mark.parametrize("partition", [[0] * 61, [0] * 30 + [1] * 31])
def test_an_independent_qubit_relaxes_exactly_beside_a_twirled_component(partition):
    fan_out = "for int i in [30:59] cx q[0], q[i]; c = measure q;"
    source = build_wide_source(fan_out + "qubit r; bit d; x r; delay[200ms] r; t r; d = measure r;")
    result = run_source(
        replace(RELAXING_SPEC, data_qubits=100), source, 1000, partition=partition, optimize=True, relaxation="twirled"
    )
    assert (result.source_operation_count is not None) == any(partition)
    assert result.sampling_note == APPROXIMATION_NOTE
    assert compute_one_probability(result.counts, 61) == pytest.approx(math.exp(-2), abs=0.05)


@pytest.mark.parametrize("t2_ms", [60, 100])
def test_relaxation_is_exact_within_a_wide_clifford_component(t2_ms):
    source = build_wide_source("qubit r; bit d; x r; cz q[0], r; delay[200ms] r; cz r, q[1]; d = measure r;")
    result = run_source(replace(RELAXING_SPEC, t2_ms=t2_ms), source, 1000, processor_count=1)
    assert compute_one_probability(result.counts, 61) < math.exp(-2) + 0.05
    assert result.sampling_note is None


def test_large_repetition_code_relaxes_exactly_with_t1_alone():
    circuit = stim.Circuit.generated("repetition_code:memory", distance=25, rounds=25)
    result = run_source(replace(SPEC, t1_ms=1, data_qubits=64), circuit, 1000, processor_count=1)
    assert result.counts == {"0" * circuit.num_measurements: 1000}
    assert result.sampling_note is None


def test_twirled_counts_say_that_they_are_approximate():
    source = build_wide_source()
    assert (
        run_source(RELAXING_SPEC, source, 1000, processor_count=1, relaxation="twirled").sampling_note
        == APPROXIMATION_NOTE
    )
    assert run_source(replace(SPEC, t2_ms=100), source, 1000, processor_count=1).sampling_note is None


def test_rewritten_code_has_detection_events_with_exact_relaxation():
    circuit = stim.Circuit.generated("surface_code:rotated_memory_z", distance=3, rounds=2)
    job = VirtualCluster(replace(SPEC, t1_ms=1e7, t2_ms=1e7, initial_fidelity=1, memory_coherence_ms=1e8)).submit(
        circuit, shots=100, seed=1
    )
    assert job.result().source_operation_count is not None and job.result().sampling_note is None
    assert not job.fetch_detection_events()[0].any()


def test_each_point_has_its_own_seed_with_noise():
    source = (
        f"{QASM3}input float theta; qubit[2] q; bit[2] c; ry(theta) q[0]; cx q[0], q[1];\n"
        "#pragma braket noise bit_flip(0.2) q[0]\nc = measure q;"
    )
    cluster, angles = VirtualCluster(replace(NOISY_SPEC, t1_ms=None, t2_ms=None)), [0.5, 0.9, 1.3, 1.7]

    def run_points(values, seed):
        return cluster.submit_batch(source, {"theta": values}, seed=seed, processor_count=1).result().counts

    assert run_points(angles, 10) == [run_points([angle], 10 + index)[0] for index, angle in enumerate(angles)]


@pytest.mark.parametrize("angles", [(1e308, 1e308), (1e17, 1.0), (1.0, -1e300)])
def test_large_angles_of_u_equal_separate_rotations(angles):
    joint, separate = (
        run_source(SPEC, f"{QASM3}qubit q; bit c; h q; {gates} h q; c = measure q;").counts
        for gates in ("u(0, {}, {}) q;".format(*angles), "p({}) q; p({}) q;".format(*angles))
    )
    assert_same_distribution(joint, separate)


@pytest.mark.parametrize("sizes", [(3, 0, 1), (0, 2), (2, 0)])
def test_an_empty_register_has_qiskits_empty_group(sizes):
    circuit = QuantumCircuit(QuantumRegister(1), *map(ClassicalRegister, sizes))
    circuit.x(0)
    circuit.measure(0, 0)
    assert (
        run_source(SPEC, qasm2.dumps(circuit), 10).counts == AerSimulator().run(circuit, shots=10).result().get_counts()
    )


@pytest.mark.parametrize(("line", "rate"), [("HERALDED_ERASE(0.5) 0", 0.5), ("MPAD 1", 0), ("MPAD(0.25) 0", 0.25)])
def test_a_record_without_measurements_has_detection_events(line, rate):
    job = VirtualCluster(SPEC).submit(f"{line}\nCX 0 1\nDETECTOR rec[-1]", shots=4000, seed=1)
    assert job.fetch_detection_events()[0].mean() == pytest.approx(rate, abs=0.04)


def test_assigned_bits_have_counts_without_a_measurement():
    assert run_source(NOISY_SPEC, f'{QASM3}qubit q; bit[2] c = "10"; h q;', 10).counts == {"10": 10}


def format_bit_flip(probability, qubit="q"):
    return f"\n#pragma braket noise bit_flip({probability}) {qubit}\n"


@pytest.mark.parametrize("start", ["", "h q; reset q;", "id q;", "h q; reset q; delay[300ms] q;", "delay[1s] q; id q;"])
@pytest.mark.parametrize("ending", ["", "z q;", "t q;"])
def test_a_declared_excitation_relaxes(start, ending):
    source = f"{QASM3}qubit q; bit c; {start}{format_bit_flip(0.4)}delay[100ms] q; {ending} c = measure q;"
    result = run_source(RELAXING_SPEC, source, executions=2)
    assert_probabilities(result.counts, {"1": 0.4 / math.e, "0": 1 - 0.4 / math.e})
    assert result.sampling_note is None


@pytest.mark.parametrize("start", ["", "x q; x q;"])
def test_a_decay_cancels_only_the_earlier_excitations(start):
    source = (
        f"{QASM3}qubit q; bit c; {start}{format_bit_flip(0.5)}delay[100ms] q; id q;{format_bit_flip(0.3)}"
        "delay[50ms] q; c = measure q;"
    )
    probability = (0.7 * 0.5 / math.e + 0.3 * (1 - 0.5 / math.e)) * math.exp(-0.5)
    assert_probabilities(run_source(RELAXING_SPEC, source).counts, {"1": probability, "0": 1 - probability})


@pytest.mark.parametrize("partition", [[0, 0], [0, 1]])
@pytest.mark.parametrize(
    "wait", ["delay[50ms] r; cz q, r;", "cz q, r;", "delay[50ms] r; d = measure r; if (d) z q;", ""]
)
def test_an_initial_excitation_relaxes_like_a_gate_at_every_point(wait, partition):
    """Pair generation takes 100 ms on average."""
    spec = replace(RELAXING_SPEC, success_probability=0.01, attempt_period_us=1000, initial_fidelity=1)

    def measure_points(excitation):
        source = (
            f"{QASM3}input float theta; qubit q; qubit r; bit d; bit c; {excitation} {wait} c = measure q; rz(theta) r;"
        )
        job = submit_source(spec, source, bindings={"theta": [0.1, 0.2, 0.3]}, partition=partition, optimize=False)
        return job.result().point_counts

    declared_counts, gate_counts = map(measure_points, (format_bit_flip(0.5), "h q;"))
    assert len(declared_counts) == 3
    for counts in zip(declared_counts, gate_counts, strict=True):
        assert_same_distribution(*counts)


def test_a_program_that_starts_by_storing_a_bit_does_not_start_early():
    source = f"{QASM3}qubit q; bit c;{format_bit_flip(1)}if (!c) {{ c = measure q; z q; }}"
    assert run_source(replace(RELAXING_SPEC, measurement_duration_us=20_000), source, 1000).counts == {"1": 1000}


def test_an_excitation_relaxes_exactly_beside_twirled_relaxation():
    source = build_wide_source(f"qubit r; bit d;{format_bit_flip(0.5, 'r')}delay[100ms] r; z r; d = measure r;")
    result = run_source(RELAXING_SPEC, source, 2000, processor_count=1, relaxation="twirled")
    assert result.sampling_note == APPROXIMATION_NOTE
    assert compute_one_probability(result.counts, 61) == pytest.approx(0.5 / math.e, abs=0.04)


@pytest.mark.parametrize(
    "statement",
    [
        "if ({0}) {{ c = measure b; z b; }} cz b, m;",
        "if ({0}) {{ c = measure b; z m; }}",
        "if ({0}) {{ c = measure b; }} else {{ z b; }} cz b, m;",
        "if ({0}) {{ c = measure b; }} else {{ z m; }}",
        "delay[40ms] b; if ({0}) {{ c = measure b; z m; }}",
        "if ({0}) {{ if (!f) c = measure b; z m; }}",
        LONG_LOOP + "if ({0}) {{ c = measure b; z m; }}",
        LONG_LOOP + "if ({0}) {{ c = measure b; }} else {{ z m; }}",
        LONG_LOOP + "if ({0}) {{ if (!f) c = measure b; z m; }}",
        LONG_LOOP + "delay[40ms] b; if ({0}) {{ c = measure b; z m; }}",
    ],
)
def test_storing_a_tested_bit_does_not_delay_other_qubits(statement):
    spec = replace(RELAXING_SPEC, measurement_duration_us=20_000, gate_duration_us=2000)
    template = (
        QASM3
        + "qubit a; qubit b; qubit m; bit c; bit d; bit e; bit f; x a; x m; {0} = measure a;"
        + statement
        + "e = measure m;"
    )
    stored, plain = (
        compute_one_probability(run_source(spec, template.format(name), processor_count=1).counts, 4) for name in "cd"
    )
    assert 0.4 < plain < 0.9
    assert stored == pytest.approx(plain, abs=0.02)


@pytest.mark.parametrize("gates", ["z q[0];", "cz q[0], q[2]; z q[0];", "delay[1ms] q[0]; z q[0];"])
def test_the_earlier_end_of_a_remote_gate_relaxes_once(gates):
    spec = TestbedSpec(
        processor_count=3,
        links=((0, 1), (0, 2)),
        t1_ms=150,
        measurement_duration_us=100,
        processor_overrides=(ProcessorOverride(1, measurement_duration_us=5000),),
    )
    source = f"{QASM3}qubit[3] q; bit c; x q[0];" + f"cz q[0], q[1]; {gates}" * 20 + "c = measure q[0];"
    job = submit_source(spec, source, 2000, partition=[0, 1, 2], pinned=True, optimize=False)
    assert job.result().sampling_note is None
    times_s = job.fetch_record().results.sort_values("operation")["executed_at"].tolist()
    probability = math.exp(-(times_s[-1] - 100e-6 - times_s[0]) / 0.15)
    assert_probabilities(job.result().counts, {"1": probability, "0": 1 - probability})


def test_the_earlier_end_of_a_remote_gate_does_not_relax_while_the_other_measures():
    overrides = (ProcessorOverride(0, t1_ms=100), ProcessorOverride(1, measurement_duration_us=5000))
    spec = TestbedSpec(processor_count=2, links=((0, 1),), measurement_duration_us=100, processor_overrides=overrides)
    source = f"{QASM3}qubit[2] q; bit c; x q[0]; cx q[0], q[1]; c = measure q[1];"
    job = submit_source(spec, source, partition=[0, 1], pinned=True, optimize=False)
    record = job.fetch_record()
    times_s = record.results.sort_values("operation")["executed_at"].tolist()
    excited = math.exp(-(times_s[1] - 4900e-6 - times_s[0]) / 0.1)
    flip = 2 / 3 * (1 - record.results["fidelity"].min())
    assert job.result().counts["1"] / 20_000 >= excited * (1 - flip) + (1 - excited) * flip - 0.01


def measure_beside_slow_processor(body, duration_us):
    """Return the counts of three points. Only q relaxes, and the measurements of r take `duration_us`."""
    overrides = (ProcessorOverride(0, t1_ms=20), ProcessorOverride(1, measurement_duration_us=duration_us))
    spec = replace(SPEC, success_probability=1, initial_fidelity=1, memory_coherence_ms=1e8)
    job = submit_source(
        replace(spec, measurement_duration_us=100, processor_overrides=overrides),
        f"{QASM3}input float theta; qubit q; qubit r; bit c; {body} rz(theta) r;",
        bindings={"theta": [0.1, 0.2, 0.3]},
        partition=[0, 1],
        pinned=True,
    )
    return job.result().point_counts


@pytest.mark.parametrize("gate", ["cx q, r;", "h r; cz r, q; h r;"])
def test_each_end_of_a_remote_gate_acts_at_its_own_time(gate):
    """Only the relaxation before the gate reaches r, so the duration of its measurement must not matter."""
    fast, slow = (measure_beside_slow_processor(f"x q; {gate} c = measure r;", duration) for duration in (100, 8000))
    assert_same_distribution(fast[0], slow[0])


@pytest.mark.parametrize("gate", ["cz q, r;", "cz r, q;"])
def test_a_qubit_starts_the_next_point_after_its_own_end_of_a_remote_gate(gate):
    declared_counts, gate_counts = (
        measure_beside_slow_processor(f"{excitation} delay[20ms] q; c = measure q; {gate}", 8000)
        for excitation in (format_bit_flip(0.5), "h q;")
    )
    for counts in zip(declared_counts, gate_counts, strict=True):
        assert_same_distribution(*counts)


@pytest.mark.parametrize("gate", ["z", "t"])
@pytest.mark.parametrize("start", ["bit c = 1;", "bit c; c = measure q; c = !c;"])
def test_long_repeat_until_success_loop_has_its_distribution(start, gate):
    """Only the readout error of 0.01 can end the loop."""
    source = f"{QASM3}qubit q; {start} x q; for int i in [1:100] if (c) {{ c = measure q; {gate} q; }}"
    result = run_source(replace(SPEC, readout_error=0.01), source, 2000)
    probability = 0.99 ** (100 + ("measure" in start))
    assert_probabilities(result.counts, {"1": probability, "0": 1 - probability})
    assert result.operation_count == 201 + ("measure" in start)


def test_a_skipped_measurement_keeps_the_tested_bit():
    source = f"{QASM3}qubit q; bit c; c = measure q; if (c) {{ c = measure q; z q; }}"
    assert_probabilities(run_source(replace(SPEC, readout_error=0.2), source).counts, {"1": 0.04, "0": 0.96})
