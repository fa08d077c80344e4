"""The disk estimate of a program covers what its shard stores."""

from random import Random

from qlease.compiler.payload import decode_compile_response, encode_compile_request
from qlease.compiler.pipeline import compile_payload
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.scheduler.admission.conditions import estimate_circuit_bytes
from qlease.scheduler.reservations.program import ScheduledProgram


def test_disk_estimate_covers_a_circuit_with_random_angles():
    random = Random(0)
    gates = "".join(f"U({random.random()},{random.random()},{random.random()}) q[0];" for _ in range(2000))
    body = f'{{"source": "OPENQASM 2.0; qreg q[1]; {gates}", "optimize": false, "shots": 0}}'.encode()
    compiled = decode_compile_response(compile_payload(encode_compile_request(body, BUILT_IN_TESTBEDS["small"])))
    program = ScheduledProgram("", "", compiled.demand, 0.0, memory_bytes=compiled.memory_bytes)
    assert estimate_circuit_bytes([program]) >= sum(map(len, compiled.program.pieces))
