"""No step of a worker or a shard's leader grows with the size of one program."""

from itertools import islice
from random import Random

import pytest

from qlease.compiler.pipeline import compile_submission
from qlease.devices import load_queue
from qlease.devices.kernel import execution, loading, memory, plan_check, run_frame, run_graph, scheduler
from qlease.devices.kernel.executor import Executor
from qlease.devices.kernel.scheduler import Scheduler
from qlease.devices.worker import Worker
from qlease.ledger.leader import resumption
from qlease.model.program import Submission
from qlease.model.testbed import BUILT_IN_TESTBEDS, Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.reports import Lease
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.host_costs import assign_cores
from qlease.verify.simulation.audit import SimulatedAuditor
from tests.purification.harness import build_submission
from tests.verify.harness import assert_no_violation, build_line_testbed, create_cluster, wait_for_results

HEADER = 'OPENQASM 3.0; include "stdgates.inc"; '


def use_tiny_steps(monkeypatch):
    """Each turn of a worker then loads a few records."""
    for module in (loading, memory, run_frame, run_graph, scheduler):
        monkeypatch.setattr(module, "RECORDS_PER_STEP", 7)
    monkeypatch.setattr(memory, "_BYTES_PER_STEP", 40)
    monkeypatch.setattr(loading, "_HOPS_PER_STEP", 1)
    monkeypatch.setattr(plan_check, "_EDGES_PER_STEP", 1)
    monkeypatch.setattr(resumption, "_CHUNK_EDGE_COUNT", 5)
    monkeypatch.setattr(load_queue, "MAX_LOADING_NS", 0)


def record_plans(monkeypatch):
    plans, start_run = [], Worker._start_run
    monkeypatch.setattr(
        Worker, "_start_run", lambda self, plan, *rest: plans.append(plan) or start_run(self, plan, *rest)
    )
    return plans


def submit_program(cluster, seed, gate_count, **fields):
    program = generate_mirror_program(
        Random(seed), (0, 1, 3, 0, 2, 3), gate_count, pinned=True, condition_count=6, is_clifford=False, **fields
    )
    return cluster.submit(program.submission, f"user-{seed}", expected=program.expected, follow_results=True)


def build_conditioned_block(qubit_count, bit_count, layer_count, part_count):
    declarations = f"qubit[{qubit_count}] q; qubit[{bit_count}] m; bit[{bit_count}] c; "
    body = f"h m; c = measure m; if (c == 1) {{ for int i in [1:{layer_count}] {{ t q; }} }}"
    partition = (*(index % part_count for index in range(qubit_count)), *[0] * bit_count)
    return Submission(HEADER + declarations + body, partition=partition, executions=1, shots=0)


def test_tables_do_not_depend_on_the_length_of_the_steps(monkeypatch):
    plans, cluster = record_plans(monkeypatch), create_cluster(worker_count=1, swapping="sequential")
    job = submit_program(cluster, 0, 300, executions=2)
    wait_for_results(cluster, job, 5 * SECOND)
    cluster.simulator.run_for(300 * MILLISECOND)
    cluster.crash_node("worker-0")
    cluster.start_node("worker-0")
    assert cluster.simulator.wait_until(lambda: len(plans) == 2, 5 * SECOND) and plans[1].committed
    expected_runs = [loading.load_plan(cluster.testbed, cluster.layout.settings, plan) for plan in plans]
    use_tiny_steps(monkeypatch)
    for plan, expected in zip(plans, expected_runs, strict=True):
        assert sum(1 for _ in loading.load_plan_in_steps(cluster.testbed, cluster.layout.settings, plan)) > 400
        run = loading.load_plan(cluster.testbed, cluster.layout.settings, plan)
        assert len(run.frame_nodes) and run.edges["is_signal"].any()
        assert [item.tobytes() for item in run[5:12]] == [item.tobytes() for item in expected[5:12]]


def test_run_that_stops_after_any_step_of_its_load_leaves_the_queues_of_another(monkeypatch):
    plans, cluster = record_plans(monkeypatch), create_cluster(worker_count=1)
    cluster.submit(build_submission((0, 3), 16, 2))
    assert cluster.simulator.wait_until(lambda: plans, 5 * SECOND)
    layout, plan = cluster.layout, plans[0]
    tables = loading.load_plan(cluster.testbed, layout.settings, plan)
    wide_tables = tables._replace(routes=tables.routes.repeat(8))
    use_tiny_steps(monkeypatch)

    def count_heralds(step_count):
        kernel = Scheduler(cluster.testbed, layout.settings, layout.processor_workers, 0, False)
        kernel.start_run(tables, Lease(1, plan.operation_count, 0), 0)
        kernel.advance(0, MILLISECOND, 10_000)
        assert kernel._memory.tables.routes["waiters"].any()
        for _ in islice(kernel.load_run(wide_tables, 2, lambda: MILLISECOND), step_count):
            pass
        kernel.stop_run(2)
        for _ in range(100):
            kernel.advance(0, 10 * SECOND, 10_000)
            kernel.take_schedule()
        return sum(kernel.count_heralds().values())

    expected_count = count_heralds(0)
    assert expected_count >= 3 * 32
    assert {count_heralds(step_count) for step_count in (1, 2, 5, 10, 20, 50, 100, 200)} == {expected_count}


@pytest.mark.parametrize("delay_ms", [20, 60, 150, 400])
def test_programs_that_load_over_many_turns_survive_restarts_and_delay_no_small_one(monkeypatch, delay_ms):
    use_tiny_steps(monkeypatch)
    monkeypatch.setattr(load_queue, "_SMALL_PLAN_BYTES", 0)
    cluster = create_cluster(worker_count=3)
    cluster.wait_until_ready()
    assign_cores(cluster.simulator, {name: name for name in cluster.simulator.hosts})
    large, small = submit_program(cluster, 0, 800), submit_program(cluster, 1, 4)
    cluster.simulator.run_for(delay_ms * MILLISECOND)
    for name in ("worker-1", "worker-2"):
        cluster.crash_node(name)
        cluster.start_node(name)
        cluster.simulator.run_for(3 * delay_ms * MILLISECOND)
    assert_no_violation(SimulatedAuditor(cluster).audit_after_recovery())
    assert (large.status.state, small.status.state) == ("completed", "completed")
    assert small.status.finished_at < large.status.finished_at


def test_conditioned_block_needs_one_dependency_for_each_bit_and_qubit():
    testbed = Testbed(BUILT_IN_TESTBEDS["reference"])
    short, long = (compile_submission(build_conditioned_block(16, 8, count, 16), testbed) for count in (1, 50))
    assert long.demand.signal_edges == short.demand.signal_edges
    added_count = long.circuit.operation_count - short.circuit.operation_count
    assert len(long.graph.successor_steps) - len(short.graph.successor_steps) == 4 * added_count


def test_plan_after_a_rollback_has_each_classical_edge_only_for_the_part_of_its_target(monkeypatch):
    plans, cluster = record_plans(monkeypatch), create_cluster(build_line_testbed(8), worker_count=1)
    submission = build_conditioned_block(8, 4, 1, 8)
    job = cluster.submit(type(submission)(submission.source.replace("if (", "delay[1s] q; if ("), submission.partition))
    assert cluster.simulator.wait_until(lambda: job.status, 5 * SECOND)
    cluster.simulator.run_for(500 * MILLISECOND)
    cluster.crash_node("worker-0")
    cluster.start_node("worker-0")
    assert cluster.run_until_done() and job.status.state == "completed"
    # Each part has the edges from 4 measurements, and from the operation before its delay.
    assert [len(part.arrivals) for part in plans[1].parts[1:]] == [5] * 7


def test_bits_for_many_operations_leave_the_controller_in_bounded_turns(monkeypatch):
    step_counts, take_schedule = [], Scheduler.take_schedule

    def take_counted_schedule(self):
        step_counts.append(len((schedule := take_schedule(self)).steps))
        return schedule

    monkeypatch.setattr(Scheduler, "take_schedule", take_counted_schedule)
    cluster = create_cluster(build_line_testbed(8), coordinator_count=1)
    job = cluster.submit(build_conditioned_block(1200, 60, 1, 8))
    assert cluster.run_until_done() and (job.status.state, job.status.rollback_count) == ("completed", 0)
    assert sum(step_counts) > 60_000 and max(step_counts) < 12_000


def test_long_frame_is_evaluated_over_several_calls(monkeypatch):
    unfinished_calls, process_inputs = [], Executor.process_inputs

    def process_recorded_inputs(self, *arguments):
        outputs = process_inputs(self, *arguments)
        unfinished_calls.append(self.has_tasks)
        return outputs

    monkeypatch.setattr(Executor, "process_inputs", process_recorded_inputs)
    layer = "cx q[0:2:18], q[1:2:19]; cx q[20:2:38], q[21:2:39]; cx q[1:2:17], q[2:2:18]; cx q[21:2:37], q[22:2:38];"
    layer_count = execution._REMAINING_TASKS_PER_CALL // 20
    body = f"h q; cx q[0:19], q[20:39]; for int i in [1:{layer_count}] {{ {layer} }} t q; c = measure q;"
    partition = tuple(index // 20 for index in range(40))
    cluster = create_cluster(coordinator_count=1)
    job = cluster.submit(Submission(f"{HEADER} qubit[40] q; bit[40] c; {body}", partition, executions=1, shots=0))
    assert cluster.run_until_done() and (job.status.state, job.status.rollback_count) == ("completed", 0)
    assert any(unfinished_calls) and not unfinished_calls[-1]
