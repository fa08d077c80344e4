"""On links without random waits, every default execution has the times and the fidelities of the first."""

import numpy as np

from qlease.analysis.virtual import VirtualCluster
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed

CERTAIN_LINKS = {"success_probability": 1, "memory_loss_probability": 0, "coordinator_round_trip_ms": (1, 1)}


def assert_executions_are_equal(testbed, statements, partition, settings=None):
    source = f'OPENQASM 3; include "stdgates.inc"; input float t; qubit[{len(partition)}] q; bit c; {statements}'
    batch = VirtualCluster(testbed, settings=settings, seed=1).submit_batch(
        f"{source} rz(t) q[0]; c = measure q[0];",
        {"t": [0] * 8},
        partition=partition,
        pinned=True,
        shots=1,
        optimize=False,
    )
    (job,) = batch.jobs
    results = job.fetch_results()
    results["executed_at"] -= results.groupby("execution")["executed_at"].transform("min")
    values = results.pivot(index="execution", columns="operation", values=["executed_at", "fidelity"]).fillna(0)
    assert len(values) == 8
    assert np.ptp(values, axis=0).max() < 5e-5


def test_simultaneous_gates_keep_their_order():
    testbed = build_line_testbed(4, communication_qubits=2, attempt_period_us=1000, t1_ms=100, **CERTAIN_LINKS)
    assert_executions_are_equal(testbed, "x q; cz q[0:3], q[4:7];", [0, 0, 1, 1, 2, 3, 2, 3])


def test_generation_of_a_spare_ends_at_a_barrier():
    testbed = build_line_testbed(3, attempt_period_us=6000, memory_coherence_ms=100, **CERTAIN_LINKS)
    statements = "cz q[2], q[3]; cz q[1], q[2]; cx q[1], q[0];"
    assert_executions_are_equal(testbed, statements, [0, 1, 1, 2], Settings(policy="reserve-after-herald"))


def test_layer_of_gates_has_one_order_whichever_qubit_ends_last():
    testbed = build_line_testbed(2, attempt_period_us=1000, t1_ms=100, **CERTAIN_LINKS)
    assert_executions_are_equal(testbed, "x q; cz q[0:7], q[8:15];", [0] * 8 + [1] * 8)


def test_links_keep_no_booking_turn_through_a_barrier():
    testbed = build_line_testbed(3, communication_qubits=8, attempt_period_us=3000, t1_ms=100, **CERTAIN_LINKS)
    operands = [(2, 5), (9, 7), (9, 1), (9, 0), (7, 4), (8, 3), (3, 7), (8, 9), (7, 6), (2, 3)]
    gates = "".join(f"cz q[{first}], q[{second}];" for first, second in operands)
    assert_executions_are_equal(testbed, f"x q; {gates} bit[10] m = measure q;", [qubit % 3 for qubit in range(10)])


def list_gate_orders(lookahead_ms):
    """Half of the qubits wait in one delay before their remote gates, and the others in two."""
    testbed = build_line_testbed(2, attempt_period_us=1000, t1_ms=100, **CERTAIN_LINKS)
    plain, echo = "x q[{0}]; delay[40ms] q[{0}];", "delay[20ms] q[{0}]; x q[{0}]; delay[20ms] q[{0}];"
    waits = "".join((echo if qubit % 8 >= 4 else plain).format(qubit) for qubit in range(16))
    source = f'OPENQASM 3; include "stdgates.inc"; qubit[16] q; {waits} cz q[0:7], q[8:15]; bit c = measure q[7];'
    cluster = SimulatedCluster(
        build_layout(testbed, 2, coordinator_count=1, settings=Settings(lookahead_ms=lookahead_ms))
    )
    job = cluster.submit(Submission(source, partition=(0,) * 8 + (1,) * 8, pinned=True, executions=1, optimize=False))
    assert cluster.run_until_done()
    results = [result for result in cluster.read_results(job) if result.pairs]
    return tuple(result.operation for result in sorted(results, key=lambda result: result.measured_at))


def test_lookahead_does_not_change_the_order_of_simultaneous_gates():
    assert len({list_gate_orders(lookahead_ms) for lookahead_ms in (0.0, 15.0, 30.0, 45.0, 100.0)}) == 1
