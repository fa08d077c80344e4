"""Submissions, partitions and the process pool's entry point."""

import random
import subprocess
import sys
from collections import Counter

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from qlease.compiler.min_cut import partition_qubits
from qlease.compiler.payload import decode_compile_response, encode_compile_request
from qlease.compiler.pipeline import compile_payload, compile_submission, parse_source
from qlease.model.errors import InvalidInputError, LimitExceededError, ProgramRefusedError
from qlease.model.program import Submission
from qlease.model.testbed import ProcessorOverride, Testbed, TestbedSpec
from qlease.protocol.program_codec import decode_source, encode_program

GHZ = "H 0\nCX 0 1 1 2 2 3\nM 0 1 2 3"
SPEC = TestbedSpec(
    processor_count=4,
    links=((0, 1), (1, 2), (2, 3)),
    data_qubits=3,
    processor_overrides=(ProcessorOverride(processor=2, data_qubits=0),),
)


def compile_source(source=GHZ, spec=SPEC, **fields):
    return compile_submission(Submission(source, **fields), Testbed(spec))


def test_payload_round_trip():
    fields = {"executions": 3, "shots": 10, "seed": 5, "name": "état", "deadline_s": 2.5, "ideal": True}
    response = decode_compile_response(
        compile_payload(encode_compile_request(msgspec.json.encode({"source": GHZ, **fields}), SPEC))
    )
    program = decode_source(response.program)
    assert response.program == encode_program(compile_source(**fields))
    assert msgspec.structs.replace(compile_source(**fields), graph=program.graph) == program
    assert response.demand == program.demand
    assert (program.executions, program.shots, program.seed, program.name, program.ideal) == (3, 10, 5, "état", True)
    assert (response.demand.operation_count, response.demand.remote_operation_count) == (24, 3)
    assert response.demand.deadline_s == 2.5


@pytest.mark.parametrize(
    ("body", "message"),
    [
        (b"{", "invalid submission"),
        (b'{"source": "\xff"}', "invalid submission"),
        (b"{}", "source"),
        (b'{"source": "H 0", "shot": 1}', "did you mean `shots`"),
        (b'{"source": "H 0", "partition": [0.5]}', "partition"),
    ],
)
def test_malformed_body_is_refused(body, message):
    with pytest.raises(InvalidInputError, match=message):
        compile_payload(encode_compile_request(body, SPEC))


@pytest.mark.parametrize(
    ("fields", "error_type", "message"),
    [
        ({"source": " \n"}, InvalidInputError, "source is empty"),
        ({"source": "qreg q[2];"}, InvalidInputError, "no operations"),
        ({"executions": 0}, InvalidInputError, "executions must be at least 1"),
        ({"executions": 10**30}, LimitExceededError, "executions is"),
        ({"source": "H 0\n" * 21, "executions": 100_000}, LimitExceededError, "over 100000 executions"),
        ({"shots": -1}, InvalidInputError, "shots must be at least 0"),
        ({"shots": 10**9}, LimitExceededError, "shots is"),
        ({"seed": -1}, InvalidInputError, "seed must be"),
        ({"seed": 2**64}, LimitExceededError, "seed is"),
        ({"deadline_s": 0}, InvalidInputError, "deadline_s must be positive"),
        ({"deadline_s": float("nan")}, InvalidInputError, "deadline_s must be positive"),
        ({"deadline_s": float("inf")}, LimitExceededError, "deadline_s is"),
        ({"name": "a" * 257}, LimitExceededError, "length of name"),
        ({"name": "a\x1b[2J"}, InvalidInputError, "control characters"),
        ({"pinned": True}, InvalidInputError, "pinned needs a partition"),
        ({"partition": (0, 1)}, InvalidInputError, "2 entries, but the circuit has 4 qubits"),
        ({"partition": (0, 1, 2**64, 0)}, InvalidInputError, "must be below"),
        ({"partition": (0, 1, -1, 0)}, InvalidInputError, "must not be negative"),
        ({"partition": (0, 1, 1, 0), "processor_count": 3}, InvalidInputError, "partition has 2 parts"),
        ({"partition": (7, 7, 7, 7)}, ProgramRefusedError, "part 7 of partition has 4 qubits"),
        ({"partition": (0, 1, 2, 3)}, ProgramRefusedError, "needs 4 processors"),
        ({"partition": (0, 1, 1, 4), "pinned": True}, InvalidInputError, "processors 0 to 3"),
        ({"partition": (0, 1, 1, 2), "pinned": True}, ProgramRefusedError, "processor 2, which has 0 data qubits"),
        ({"processor_count": 0}, InvalidInputError, "processor_count must be at least 1"),
        ({"processor_count": 5}, InvalidInputError, "only 4 qubits"),
        ({"processor_count": 4}, ProgramRefusedError, "needs 4 processors"),
        ({"processor_count": 1}, ProgramRefusedError, "have 3 data qubits"),
        ({"source": "H 9"}, ProgramRefusedError, "10 qubits, but 3 processors have 9"),
    ],
)
def test_invalid_field_is_refused(fields, error_type, message):
    with pytest.raises(error_type, match=message):
        compile_source(**fields)


def test_given_partition_is_renumbered_without_gaps():
    program = compile_source(partition=(90, 5, 5, 90))
    assert (program.parts, program.demand.pinned_processors) == ((1, 0, 0, 1), None)


def test_pinned_partition_keeps_its_processors():
    program = compile_source(partition=(3, 0, 0, 1), pinned=True)
    assert [program.demand.pinned_processors[part] for part in program.parts] == [3, 0, 0, 1]


@pytest.mark.parametrize(
    ("source", "processor_count", "expected_sizes"),
    [
        ("M 0", None, (1,)),
        ("CX 0 1", None, (1, 1)),
        ("CX 0 1", 1, (2,)),
        ("H 5", None, (3, 3)),
        ("H 6", None, (3, 2, 2)),
    ],
)
def test_automatic_part_count(source, processor_count, expected_sizes):
    assert compile_source(source, processor_count=processor_count).demand.qubit_counts == expected_sizes


@pytest.mark.parametrize("gate_count", [300, 6000])
def test_automatic_partition_finds_planted_groups(gate_count):
    generator = random.Random(1)
    qubits = generator.sample(range(80), 80)
    groups = [qubits[start::4] for start in range(4)]
    pairs = [generator.sample(groups[index % 4], 2) for index in range(gate_count)]
    pairs += [(groups[index][0], groups[index - 1][1]) for index in range(4)]
    source = "\n".join(f"CX {first} {second}" for first, second in pairs) + "\nH 79"
    programs = [compile_source(source, TestbedSpec(), processor_count=4) for _ in range(2)]
    assert programs[0].demand.remote_operation_count <= 4
    assert programs[0] == programs[1]


@settings(max_examples=80, derandomize=True, deadline=None, database=None)
@given(st.lists(st.integers(1, 12), min_size=2, max_size=9), st.data())
def test_automatic_parts_are_nonempty_and_within_capacity(capacities, data):
    capacities.sort(reverse=True)
    qubit_count = data.draw(st.integers(len(capacities), sum(capacities)))
    generator = random.Random(qubit_count)
    pairs = [generator.sample(range(qubit_count), 2) for _ in range(data.draw(st.sampled_from([0, 20, 600])))]
    circuit = parse_source(f"H {qubit_count - 1}\n" + "".join(f"CZ {first} {second}\n" for first, second in pairs))
    sizes = Counter(partition_qubits(circuit, capacities, Testbed(TestbedSpec())))
    assert sizes.total() == qubit_count
    assert all(1 <= sizes[part] <= capacity for part, capacity in enumerate(capacities))


@pytest.mark.parametrize("shots", [None, 100])
def test_circuit_without_measurements_runs_for_timing_only(shots):
    program = compile_source("qreg q[2]; creg c[2]; h q[0]; cx q[0],q[1];", shots=shots)
    assert program.shots == 0
    assert "no measurement" in program.sampling_note


def test_pipeline_imports_no_heavy_library():
    script = "import sys, qlease.compiler.pipeline; print({'qiskit', 'scipy', 'stim', 'mtkahypar'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True).strip() == "set()"


def test_fork_server_imports_what_a_default_program_needs():
    script = "import sys, qlease.compiler.tasks; print('qlease.compiler.idle_planner' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "True\n"
