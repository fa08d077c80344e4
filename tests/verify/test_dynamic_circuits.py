"""Random dynamic circuits through the compiler, the devices and the sampler, against Aer, Stim and an exact replay."""

from collections import Counter
from itertools import groupby
from operator import attrgetter
from random import Random

import pytest
import stim

from qlease.model import clifford
from qlease.model.circuit import Gate
from qlease.model.program import Submission
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.sampler.circuits import assert_same_distribution, run_aer
from tests.verify import defects
from tests.verify.dynamic_circuits import (
    MID_BIT_COUNT,
    create_dynamic_operations,
    create_stim_lines,
    format_qasm,
    list_operations,
    replay_execution,
)
from tests.verify.harness import build_line_testbed, create_cluster

MODES = ("frame", "local", "wait")
QUBIT_COUNT, SHOTS_PER_EXECUTION = 4, 1000
MAX_REPLAYED_QUBIT_COUNT = 7
PARTITIONS = ((0, 1, 0, 1), (0, 1, 2, 3), (0, 0, 3, 1), (2, 0, 2, 3))
REGISTERS = (("c", QUBIT_COUNT), ("m", MID_BIT_COUNT))


def draw_submission(random, source, is_ideal, is_optimized=False):
    executions = random.randint(2, 3)
    return Submission(
        source,
        partition=random.choice(PARTITIONS),
        pinned=True,
        optimize=is_optimized,
        executions=executions,
        shots=executions * SHOTS_PER_EXECUTION,
        ideal=is_ideal,
        seed=random.randrange(1 << 31),
    )


def run_submission(submission, mode, random, rollback_count=0):
    """Return the job, its results by execution in circuit order, and the audit's report."""
    testbed = build_line_testbed(4, initial_fidelity=0.96, seed=random.randrange(100))
    cluster = create_cluster(testbed, random.randint(2, 4), 1, random.randrange(1000), corrections=mode)
    auditor, job = SimulatedAuditor(cluster), cluster.submit(submission, follow_results=True)
    for _ in range(rollback_count):
        # Restart a worker of the program while the devices are at work, at a random depth of this epoch.
        trace_count = len(cluster.traces) + random.randint(40, 100)
        cluster.simulator.wait_until(lambda count=trace_count: len(cluster.traces) > count or job.is_done, 5 * SECOND)
        cluster.simulator.run_for(random.randrange(80 * MILLISECOND))
        worker = f"worker-{cluster.layout.processor_workers[random.choice(submission.partition)]}"
        cluster.crash_node(worker)
        cluster.start_node(worker)
    report = auditor.audit_after_recovery()
    results = sorted(cluster.read_results(job), key=attrgetter("execution", "operation"))
    return job, [list(group) for _, group in groupby(results, attrgetter("execution"))], report


def check_dynamic_circuit(seed, mode, is_ideal=True, is_optimized=False, rollback_count=0, checks=("audit", "replay")):
    """Run the circuit of `seed`, require the counts of Aer and the other `checks`, and return its job and results."""
    random = Random(seed)
    operations = create_dynamic_operations(random, QUBIT_COUNT, 4)
    submission = draw_submission(random, format_qasm(operations, QUBIT_COUNT), is_ideal, is_optimized)
    job, executions, report = run_submission(submission, mode, random, rollback_count)
    circuit = job.program.circuit
    if "audit" in checks:
        assert report.violations == []
        assert report.counts["timed_operations"] == job.status.operation_count
    if "replay" in checks and circuit.qubit_count <= MAX_REPLAYED_QUBIT_COUNT:
        assert all(replay_execution(circuit, results, mode != "wait", random) < 1e-7 for results in executions)
    if not is_ideal:
        # The fidelities belong to the operations that ran, so noisy counts follow the compiled circuit.
        operations = list_operations(circuit)
    operations = [item._replace(gate=Gate.ID, angles=()) if item.gate == Gate.DELAY else item for item in operations]
    registers = (*REGISTERS, ("scratch", circuit.clbit_count))
    expected = Counter()
    # Aer's runs share one seed, so together they weigh as one.
    for results in (sampled := executions[: 1 if is_ideal else None]):
        records = [(0, item.operation, 0, item.fidelity) for item in results if item.pairs and not is_ideal]
        for key, count in run_aer(operations, registers, SHOTS_PER_EXECUTION, records).items():
            expected[key.partition(" ")[2]] += count / len(sampled)
    assert_same_distribution(job.status.counts, expected)
    return job, executions


def check_stim_circuit(seed, mode, is_ideal, rollback_count=0):
    random = Random(seed)
    lines = create_stim_lines(random, QUBIT_COUNT, 70 if rollback_count else 35)
    submission = draw_submission(random, "\n".join(lines), is_ideal)
    job, executions, report = run_submission(submission, mode, random, rollback_count)
    assert report.violations == []
    expected = Counter()
    for results in executions:
        gates, noisy_lines = (result for result in results if len(result.qubits) == 2), []
        for line in lines:
            noisy_lines.append(line)
            if line.startswith("C") and "rec" not in line and (result := next(gates)).pairs and not is_ideal:
                second = result.name[1].upper()
                errors = [first + other for first in "IXYZ" for other in "IXYZ"][1:]
                channel = [
                    (1 - result.fidelity) / 3 * (error in ("ZI", f"I{second}", f"Z{second}")) for error in errors
                ]
                noisy_lines.append(f"PAULI_CHANNEL_2({', '.join(map(str, channel))}) {line[3:]}")
        circuit = stim.Circuit("\n".join(noisy_lines))
        samples = circuit.compile_sampler(seed=random.getrandbits(32)).sample(SHOTS_PER_EXECUTION)
        expected.update("".join("01"[bit] for bit in reversed(row)) for row in samples.astype(int))
    assert_same_distribution(job.status.counts, expected)


@pytest.mark.parametrize("is_optimized", [False, True])
@pytest.mark.parametrize("is_ideal", [True, False])
@pytest.mark.parametrize("mode", MODES)
def test_counts_match_aer(mode, is_ideal, is_optimized):
    first_seed = 100 * MODES.index(mode) + 20 * is_ideal + 10 * is_optimized
    jobs = [check_dynamic_circuit(seed, mode, is_ideal, is_optimized)[0] for seed in range(first_seed, first_seed + 3)]
    assert any(job.status.source_operation_count for job in jobs) == is_optimized


@pytest.mark.parametrize("is_ideal", [True, False])
@pytest.mark.parametrize("mode", MODES)
def test_counts_match_stim(mode, is_ideal):
    for rollback_count in (0, 2):
        check_stim_circuit(100 * MODES.index(mode) + 10 * is_ideal + rollback_count, mode, is_ideal, rollback_count)


@pytest.mark.parametrize("mode", MODES)
def test_frames_survive_rollbacks_within_an_execution(mode):
    runs = [check_dynamic_circuit(seed, mode, seed != 1, seed == 2, rollback_count=3)[1] for seed in range(3)]
    for executions in runs:
        assert any(len({result.epoch for result in results}) > 1 for results in executions)


@pytest.mark.parametrize(
    "plant_defect", [defects.skip_frame_wait, defects.propagate_frame_wrongly, defects.drop_frame_bit]
)
def test_wrong_frame_gives_counts_that_differ_from_aer(plant_defect, monkeypatch):
    plant_defect(monkeypatch)
    with pytest.raises(AssertionError):
        for seed in range(10):
            check_dynamic_circuit(seed, "frame", checks=())


def test_replay_catches_a_wrong_rule_that_the_devices_share_with_the_sampler(monkeypatch):
    actions = clifford._FIXED_ACTIONS.copy()
    actions[Gate.SX] = clifford.EXCHANGE
    monkeypatch.setattr(clifford, "_FIXED_ACTIONS", actions)
    with pytest.raises(AssertionError):
        for seed in range(10):
            check_dynamic_circuit(seed, "frame", checks=("replay",))


@pytest.mark.parametrize(
    ("plant_defect", "mode"),
    [
        (defects.skip_frame_wait, "frame"),
        (defects.apply_frame_early, "frame"),
        (defects.apply_frame_early, "local"),
        (defects.use_condition_early, "frame"),
        (defects.use_condition_early, "wait"),
    ],
)
def test_audit_catches_an_operation_that_starts_before_its_bits(plant_defect, mode, monkeypatch):
    plant_defect(monkeypatch)
    random = Random(0)
    source = format_qasm(create_dynamic_operations(random, QUBIT_COUNT, 20), QUBIT_COUNT)
    _, _, report = run_submission(draw_submission(random, source, is_ideal=True), mode, random)
    assert any("before a bit that it needs" in violation.message for violation in report.violations)
