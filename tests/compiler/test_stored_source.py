"""The stored section of a program is lossless and small."""

from array import array
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from qlease.compiler.pipeline import compile_submission
from qlease.model.program import Submission
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.protocol.blobs import PackedBlob
from qlease.protocol.program_codec import SOURCE_SECTION, decode_program, decode_source, encode_program, has_frame
from qlease.protocol.source_codec import decode_source_section, encode_source_section
from qlease.workloads.generation import WorkloadOptions, generate_workload

DYNAMIC = """OPENQASM 2.0; include "qelib1.inc"; qreg q[4]; creg c[4];
h q[0]; cx q[0], q[2]; rz(0.3) q[2]; cx q[0], q[3]; measure q[0] -> c[0]; if (c == 1) x q[1]; measure q -> c;"""
WIDE_QUBITS = " ".join(map(str, range(400)))
SUBMISSIONS = {
    "one gate": Submission("X 0", shots=0),
    "dynamic": Submission(DYNAMIC, (0, 0, 1, 1)),
    "rewritten": Submission(DYNAMIC, (0, 0, 1, 1), optimize=True),
    "noise": Submission("X 0\nX_ERROR(0.1) 0 1\nCX 0 1\nM(0.01) 0 1\nDETECTOR rec[-1]", (0, 1)),
    "wide": Submission(f"CX {WIDE_QUBITS}\nM {WIDE_QUBITS}", (0, 1) * 200, shots=0),
}


def compile_program(submission):
    return compile_submission(submission, Testbed(TestbedSpec()))


@pytest.mark.parametrize("name", SUBMISSIONS)
def test_source_lacks_only_the_graph_and_the_whole_blob_has_the_frame(name):
    program = compile_program(SUBMISSIONS[name])
    packed = encode_program(program)
    source = decode_source(PackedBlob(packed.blob, packed.select_section(SOURCE_SECTION)))
    assert replace(source, graph=program.graph) == program
    assert source.graph.frame == b""
    assert decode_program(packed).graph.frame == program.graph.frame
    assert has_frame(packed.blob) == (name != "one gate")


@pytest.mark.parametrize("low, high", [(-1, -1), (-1, 1), (0, 255), (0, 256), (-1, 65_535), (-(2**31), 2**31 - 1)])
def test_any_column_values_survive(low, high):
    random, program = Random(high), compile_program(SUBMISSIONS["dynamic"])

    def draw_column():
        values = (random.choice((low, high, random.randint(low, high))) for _ in program.circuit.gates)
        return array("i", values).tobytes()

    columns = {field: draw_column() for field in ("first_qubits", "second_qubits", "clbits", "condition_indices")}
    program = replace(program, circuit=replace(program.circuit, **columns), source_operations=draw_column())
    assert decode_source_section(memoryview(encode_source_section(program))) == program


def test_source_of_an_earlier_release_is_read():
    program = compile_program(SUBMISSIONS["rewritten"])
    assert decode_source_section(memoryview(msgspec.msgpack.encode(program))) == program


def test_program_of_the_adjacent_workload_takes_under_8_bytes_per_remote_operation():
    workload = generate_workload("adjacent", WorkloadOptions(burst=3, duration_s=0.001))
    programs = [compile_submission(job.submission, Testbed(workload.testbed)) for job in workload.jobs]
    pieces = [piece for program in programs for piece in encode_program(program).select_section(SOURCE_SECTION)]
    assert sum(map(len, pieces)) < 8 * sum(program.demand.remote_operation_count for program in programs)
