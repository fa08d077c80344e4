"""The number of shots, the notes and the refusals."""

import subprocess
import sys
from random import Random

import pytest

from qlease.compiler.source import parse_source
from qlease.model.circuit import Gate
from qlease.model.errors import ProgramRefusedError
from qlease.sampler.circuit.noisy_circuit import NoisyCircuit
from qlease.sampler.planning.histories import run_history_trial
from qlease.sampler.planning.plan import DEFAULT_SHOTS, EXPLICIT_BUDGET_S
from tests.compiler.reference import QASM3
from tests.sampler.circuits import (
    build_circuit,
    build_incrementer,
    build_job,
    build_retry_source,
    create_mirror_operations,
    measure_qubits,
    plan_circuit,
)


def build_mirror(qubit_count, gate_count, is_clifford=False):
    return build_circuit(create_mirror_operations(Random(1), qubit_count, gate_count, is_clifford)[0])


def test_zero_shots_is_timing_only():
    plan = plan_circuit(build_mirror(40, 2000), 0, False, 600)
    assert (plan.shots, plan.cost_s, plan.note) == (0, 0, "timing only: shots is 0")


@pytest.mark.parametrize("shots", [None, 10])
def test_circuit_without_classical_bits_is_timing_only(shots):
    plan = plan_circuit(build_circuit([(Gate.H, 0)], registers=()), shots, False, 0)
    assert (plan.shots, plan.note) == (0, "timing only: the circuit has no classical bits")


@pytest.mark.parametrize(("qubit_count", "is_clifford", "ideal"), [(72, True, False), (8, False, True)])
def test_typical_program_gets_the_default_shots_at_a_small_cost(qubit_count, is_clifford, ideal):
    plan = plan_circuit(build_mirror(qubit_count, 20_000, is_clifford), None, ideal, 6000)
    assert (plan.shots, plan.note) == (DEFAULT_SHOTS, None)
    assert 0 < plan.cost_s <= 0.2


def test_narrow_noisy_program_gets_fewer_shots_and_a_note():
    plan = plan_circuit(build_mirror(8, 20_000), None, False, 6000)
    assert 256 <= plan.shots < DEFAULT_SHOTS
    assert plan.cost_s <= 5
    assert plan.note.startswith(f"shots reduced to {plan.shots}: for 8 connected qubits")


def test_wider_program_gets_a_larger_budget():
    circuit = build_mirror(18, 2000)
    assert plan_circuit(circuit, None, True, 600).shots == DEFAULT_SHOTS
    assert plan_circuit(circuit, None, False, 600).shots >= 30


def test_single_slow_shot_is_sampled_only_on_request():
    circuit = build_mirror(24, 2000)
    assert 15 < plan_circuit(circuit, 1, False, 600).cost_s < 30
    plan = plan_circuit(circuit, None, False, 600)
    assert plan.shots == 0
    assert "the budget is 5 s; explicit `shots` get 60 s" in plan.note


def test_too_wide_circuit_has_no_counts_unless_shots_are_explicit():
    circuit = build_mirror(40, 2000)
    plan = plan_circuit(circuit, None, True, 600)
    assert (plan.shots, plan.cost_s) == (0, 0)
    assert plan.note.startswith("too large to sample: for 40 connected qubits")
    with pytest.raises(ProgramRefusedError, match=r"40 connected qubits.*1 GiB.*omit `shots`"):
        plan_circuit(circuit, 1, True, 600)


def test_refusal_names_the_most_shots_that_fit():
    circuit = build_mirror(16, 2000)
    with pytest.raises(ProgramRefusedError, match=r"10,000 shots need about .* the budget is 60 s") as refusal:
        plan_circuit(circuit, 10_000, False, 600)
    max_shots = int(refusal.value.message.partition("at most ")[2].split()[0].replace(",", ""))
    assert plan_circuit(circuit, max_shots, False, 600).cost_s <= EXPLICIT_BUDGET_S
    with pytest.raises(ProgramRefusedError):
        plan_circuit(circuit, max_shots + 1, False, 600)


def test_counts_size_is_limited_by_the_possible_keys():
    assert plan_circuit(build_circuit(measure_qubits(2)), 10_000_000, True, 0).shots == 10_000_000
    with pytest.raises(ProgramRefusedError, match="MiB of counts, and the limit is 8 MiB"):
        plan_circuit(build_circuit(measure_qubits(100)), 1_000_000, True, 0)


def test_trial_run_includes_errors():
    circuit = build_incrementer(48, 7)
    ideal, noisy = (plan_circuit(circuit, None, is_ideal, 100) for is_ideal in (True, False))
    assert ideal.shots == noisy.shots == DEFAULT_SHOTS
    assert noisy.cost_s > 10 * ideal.cost_s


def test_static_bound_serves_a_circuit_that_is_too_slow_for_a_trial():
    random = Random(1)
    gates = [(Gate.CX, *random.sample(range(60), 2)) if index % 4 else (Gate.T, index % 60) for index in range(1000)]
    circuit = build_circuit([*[(Gate.H, qubit) for qubit in range(16)], *gates, *measure_qubits(60)])
    plan = plan_circuit(circuit, None, True, 0)
    assert (plan.shots, plan.methods) == (DEFAULT_SHOTS, ("sparse state vector",))


def test_note_names_the_limit_that_applied():
    wide_counts = build_circuit(measure_qubits(10), (("c", 9000),))
    assert "MiB of counts, and the limit is 8 MiB" in plan_circuit(wide_counts, None, True, 0).note
    # The widest component is cheap, and the other exceeds the time budget.
    operations = create_mirror_operations(Random(1), 18, 4000, False)[0]
    chain = [(Gate.H, 18), (Gate.T, 18), *[(Gate.CX, qubit, qubit + 1) for qubit in range(18, 77)]]
    note = plan_circuit(build_circuit([*operations, *chain, (Gate.MEASURE, 77, -1, 18)]), None, False, 600).note
    assert "for 18 connected qubits with non-Clifford gates, 1,024 shots need about" in note


def test_plan_and_service_import_no_simulator_library():
    program = (
        "import sys, qlease.sampler.planning.plan, qlease.sampler.service.node; "
        "print({'stim', 'qiskit', 'scipy'} & {*sys.modules})"
    )
    assert subprocess.check_output([sys.executable, "-c", program], text=True).strip() == "set()"


@pytest.mark.parametrize(("bound", "is_clifford"), [(20, False), (40, True)])
def test_retry_circuit_costs_only_the_histories_that_occur(bound, is_clifford):
    circuit = parse_source(build_retry_source(bound, is_clifford=is_clifford))
    assert plan_circuit(circuit, 20_000, True, 0).cost_s < 5
    assert plan_circuit(circuit, None, True, 0).shots == DEFAULT_SHOTS


def test_small_trial_bounds_the_histories_of_many_shots():
    circuit = NoisyCircuit(build_job(parse_source(build_retry_source(20)), 0))
    small, large = (run_history_trial(circuit, 0, "state vector", shots, 1) for shots in (500, 5000))
    estimates = small.estimate_counts(5000, int(circuit.operations.is_conditional.sum()))
    for estimate, measured in zip(estimates, (large.histories, large.taken_rows), strict=True):
        assert measured.count <= estimate <= 5 * measured.count


def test_fair_outcomes_need_a_simulation_for_each_shot():
    loop = "for int i in [0:399] { h q; t q; cx q[0], q[1]; c[i] = measure q[0]; }"
    circuit = parse_source(f"{QASM3}qubit[2] q; bit[400] c; {loop}")
    few_s, many_s = (plan_circuit(circuit, shots, True, 0).cost_s for shots in (100, 10_000))
    assert many_s == pytest.approx(100 * few_s, rel=0.1)


def test_shots_that_a_refusal_names_are_accepted_after_a_trial_of_histories():
    circuit = parse_source(build_retry_source(40))
    with pytest.raises(ProgramRefusedError) as refusal:
        plan_circuit(circuit, 100_000, False, 600)
    max_shots = int(refusal.value.message.partition("at most ")[2].split()[0].replace(",", ""))
    assert plan_circuit(circuit, max_shots, False, 600).shots == max_shots
