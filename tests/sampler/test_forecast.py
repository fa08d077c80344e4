"""The forecast schedule follows the dependencies of the operations, not their order in the source."""

import numpy as np
import pytest

from qlease.compiler.context import DEFAULT_CONTEXT
from qlease.compiler.pipeline import _compile_point, _select_target, compile_submission
from qlease.model import testbed as testbeds
from qlease.model.circuit import Gate
from qlease.model.program import Submission
from qlease.model.time_units import MILLISECOND
from qlease.sampler.planning.forecast import forecast_job
from tests.compiler.reference import QASM3

TESTBED = testbeds.Testbed(testbeds.TestbedSpec(t1_ms=10_000))


def compile_source(statements, **options):
    return compile_submission(Submission(QASM3 + statements, processor_count=1, **options), TESTBED)


def test_sampling_cost_of_parallel_waits_does_not_depend_on_the_source_order():
    by_qubit_s, by_layer_s = (
        compile_source(f"qubit[200] q; qubit a; {body} bit c = measure a;", shots=100_000).demand.sampling_cost_s
        for body in (
            "for int i in [0:199] { x q[i]; delay[100ms] q[i]; cx q[i], a; }",
            "x q; for int i in [0:199] delay[100ms] q[i]; cx q, a;",
        )
    )
    assert by_qubit_s == pytest.approx(by_layer_s, rel=0.2)


def test_operation_waits_for_its_qubits_and_measured_bits_only():
    program = compile_source(
        "qubit[3] q; delay[100ms] q[0]; bit c = measure q[0]; x q[1]; if (c) x q[1]; delay[30ms] q[2]; cx q[2], q[1];",
        executions=3,
    )
    end_times_ms = np.frombuffer(forecast_job(program, TESTBED).executed_times_ns, np.int64) / MILLISECOND
    assert end_times_ms == pytest.approx([100, 100, 0, 100, 30, 100], abs=2)


@pytest.mark.parametrize(
    ("gate", "options", "wait_ms"),
    [
        ("x", {"executions": 10}, 90),
        ("x", {"executions": 1000}, 100),
        ("input float t; rx(t)", {"executions": 1, "bindings": {"t": (1.0, 2.0, 3.0)}}, 67),
    ],
)
def test_qubit_that_finishes_an_execution_early_waits_in_the_next(gate, options, wait_ms):
    """It waits for 100 ms in every execution but the first."""
    source = f"{QASM3} qubit q; qubit a; {gate} q; cx q, a; delay[100ms] a; bit c = measure a;"
    submission = Submission(source, processor_count=1, **options)
    program = _compile_point(submission, _select_target(submission, TESTBED, DEFAULT_CONTEXT))
    end_times_ms = np.frombuffer(forecast_job(program, TESTBED).executed_times_ns, np.int64) / MILLISECOND
    assert end_times_ms == pytest.approx([0, wait_ms, wait_ms + 100, wait_ms + 100], abs=2)


@pytest.mark.parametrize(
    "body",
    ["x q; delay[100ms] a; cx q, a; delay[100ms] q;", "x q; cx q, a; cx a, b; delay[100ms] b;"],
    ids=["first", "third"],
)
def test_forecast_has_a_wait_that_the_second_execution_lacks(body):
    program = compile_source(f"qubit q; qubit a; qubit b; {body} bit c = measure a;", executions=3)
    end_times_ms = np.frombuffer(forecast_job(program, TESTBED).executed_times_ns, np.int64) / MILLISECOND
    assert end_times_ms[program.circuit.gates.index(Gate.CX)] - end_times_ms[0] > 30
