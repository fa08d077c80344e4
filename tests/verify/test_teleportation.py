"""Remote gates through the production devices, ledger and sampler: right answers, and the declared noise."""

import math

import pytest

from qlease.model.program import Submission
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.verify import defects
from tests.verify.harness import build_line_testbed, create_cluster

# Qubits 0 and 1 are each entangled with a local reference, so a gate acts on a superposition of all of its inputs.
# The same gate on the references undoes it, and each Pauli error changes the outcome of the two Bell measurements.
PREPARATION = "h q[2]; cx q[2],q[0]; h q[3]; cx q[3],q[1];"
MEASUREMENT = "cx q[2],q[0]; h q[2]; cx q[3],q[1]; h q[3]; measure q -> c;"
# The outcomes for no error, Z on the first operand, X (CX) or Z (CZ) on the second, and both.
OUTCOMES = {"cx": ("0000", "0100", "0010", "0110"), "cz": ("0000", "0100", "1000", "1100")}


def build_submission(gate, hop_count, is_reversed=False, **fields):
    gates = f"{gate} q[0],q[1]; {gate} q[2],q[3];"
    source = f'OPENQASM 2.0; include "qelib1.inc"; qreg q[4]; creg c[4]; {PREPARATION} {gates} {MEASUREMENT}'
    ends = (hop_count, 0) if is_reversed else (0, hop_count)
    return Submission(source, partition=ends * 2, pinned=True, seed=1, **{"executions": 1, **fields})


def create_line_cluster(hop_count, swapping="parallel", corrections="frame", **testbed_fields):
    # Short round trips and fast links leave time for 12 sequential hops.
    fields = {"coordinator_round_trip_ms": (5, 10), "success_probability": 0.2} | testbed_fields
    return create_cluster(build_line_testbed(hop_count + 1, **fields), 3, 1, swapping=swapping, corrections=corrections)


def list_remote_results(cluster, job):
    return [result for result in cluster.read_results(job) if result.pairs]


@pytest.mark.parametrize("swapping", ["parallel", "sequential"])
@pytest.mark.parametrize("hop_count", range(1, 13))
def test_remote_gates_are_exact_on_superpositions(hop_count, swapping):
    cluster = create_line_cluster(hop_count, swapping)
    auditor = SimulatedAuditor(cluster)
    jobs = [
        cluster.submit(build_submission(gate, hop_count, is_reversed, executions=4, shots=64, ideal=True))
        for gate in OUTCOMES
        for is_reversed in (False, True)
    ]
    assert auditor.audit_after_recovery().violations == []
    assert [job.status.counts for job in jobs] == [{"0000": 64}] * 4
    results = [result for job in jobs for result in list_remote_results(cluster, job)]
    assert {len(result.pairs) for result in results} == {hop_count}
    assert {result.corrections for result in results} == {(0, 0), (0, 1), (1, 0), (1, 1)}


@pytest.mark.parametrize("gate", OUTCOMES)
@pytest.mark.parametrize(
    ("plant_defect", "corrections"),
    [(defects.drop_corrections, "wait"), (defects.swap_corrections, "wait"), (defects.drop_frame_bit, "frame")],
)
def test_wrong_correction_gives_a_wrong_answer(gate, plant_defect, corrections, monkeypatch):
    plant_defect(monkeypatch)
    cluster = create_line_cluster(2, corrections=corrections)
    job = cluster.submit(build_submission(gate, 2, executions=32, shots=32, ideal=True))
    assert cluster.run_until_done()
    assert 4 <= job.status.counts["0000"] <= 28


@pytest.mark.parametrize("gate", OUTCOMES)
@pytest.mark.parametrize("hop_count", [1, 3, 8])
def test_noisy_counts_match_the_werner_formulas(gate, hop_count):
    initial_fidelity, coherence_ms, execution_count, shot_count = 0.97, 60, 8, 40_000
    cluster = create_line_cluster(hop_count, initial_fidelity=initial_fidelity, memory_coherence_ms=coherence_ms)
    job = cluster.submit(build_submission(gate, hop_count, executions=execution_count, shots=shot_count))
    assert cluster.run_until_done()
    werner_products = [1.0] * execution_count
    for result in list_remote_results(cluster, job):
        werner = ((4 * initial_fidelity - 1) / 3) ** hop_count * math.exp(-result.storage_ms / coherence_ms)
        werner_products[result.execution] *= werner
        assert result.fidelity == pytest.approx((1 + 3 * werner) / 4)
        # Each half waits at least for its herald and its measurement, and never for the relay.
        assert 2 * hop_count * 0.35 <= result.storage_ms < 2 * hop_count * (result.pair_age_ms - 5)
    # Both gates of an execution have the same three errors, so their Werner parameters multiply.
    fidelity = (1 + 3 * sum(werner_products) / execution_count) / 4
    expected = dict(zip(OUTCOMES[gate], (fidelity, *[(1 - fidelity) / 3] * 3), strict=True))
    frequencies = {outcome: count / shot_count for outcome, count in job.status.counts.items()}
    assert frequencies == pytest.approx(expected, abs=0.01)
