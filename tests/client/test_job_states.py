"""Suspension, revocations, single pairs and the latency histogram, as a client of a real cluster sees them."""

from itertools import pairwise

import msgspec
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter

import qlease
from qlease.model.testbed import BUILT_IN_TESTBEDS
from tests.gateway.harness import wait_until

pytestmark = pytest.mark.cluster


def test_drained_processor_suspends_its_pinned_program():
    with qlease.LocalCluster(msgspec.structs.replace(BUILT_IN_TESTBEDS["small"], time_scale=2.0)) as client:
        job = client.submit("CX 0 1\nM 0 1\n", partition=[0, 1], pinned=True, executions=50_000, shots=0)
        first_result = next(result for result in job.stream_results() if result.pairs)
        assert not job.get_status().is_suspended
        client.drain_processor(1)
        wait_until(lambda: job.get_status().is_suspended)
        assert [(item.state, item.is_suspended) for item in client.list_programs(unfinished=True)] == [
            ("running", True)
        ]
        assert job.get_pair(first_result.pairs[0]).state == "consumed"
        wait_until(job.list_revocations)
        assert first_result.pairs[0].startswith(job.list_revocations()[0].id_prefix)
        status = client.get_cluster_status()
        assert {node["state"] for node in status["services"]} == {"up"}
        assert not job.cancel().is_suspended


def test_default_executions_follow_the_detour_around_a_drained_link():
    options = {"partition": [0, 1], "pinned": True, "shots": 32, "noise": {"memory_coherence_ms": 10}}
    with qlease.LocalCluster("small") as client:
        assert client.submit("CX 0 1\nM 0 1\n", **options).result().executions == 1
        client.drain_link((0, 1))
        assert client.submit("CX 0 1\nM 0 1\n", **options).result().executions > 8


def test_primitive_runs_programs_in_sequence_if_waits_change_their_noise():
    circuit = QuantumCircuit(2)
    circuit.delay(Parameter("duration"), 0, unit="us")
    circuit.cx(0, 1)
    circuit.measure_all()
    with qlease.LocalCluster("small") as client:
        for options in ({"partition": [0, 1], "noise": {"t2_ms": 100}}, {"partition": [0, 2]}):
            sampler = qlease.SamplerV2(qlease.QleaseBackend(client), pinned=True, **options)
            sampler.run([(circuit, [[10]] * 4)], shots=1).result()
            programs = sorted(client.list_programs(4), key=lambda program: program.started_at)
            assert all(later.started_at > earlier.operations_finished_at for earlier, later in pairwise(programs))
