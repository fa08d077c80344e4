"""Prints the CPU time that the compiler and the sampler take for a small program with default options.

    python benchmarks/small_programs.py [--seed 1] [--count 40] [--testbed reference]

Each stage is the function that its process pool runs. The sampler's input is that of a run on the virtual clock.
A program's time is the least of `REPEAT_COUNT` passes over all programs, and the table has the means of those.
"""

import argparse
import os
import statistics
import time
from collections.abc import Callable, Iterator
from random import Random
from unittest import mock

# As in the pools' processes.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

import msgspec

from qlease.analysis.virtual import simulate_program
from qlease.compiler.payload import decode_compile_response, encode_compile_request
from qlease.compiler.pipeline import compile_payload
from qlease.model.testbed import TestbedSpec
from qlease.model.testbed_file import load_testbed
from qlease.sampler.outputs import decode_job, sample_encoded_job

REPEAT_COUNT = 3


def format_circuit(qubit_count: int, gates: list[str]) -> str:
    header = f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[{qubit_count}];\ncreg c[{qubit_count}];\n'
    return header + "".join(f"{gate};\n" for gate in gates) + "measure q -> c;\n"


def build_random_circuit(random: Random, qubit_count: int, has_rotations: bool) -> str:
    """Return 20 to 100 operations, of which about half act on two qubits."""
    gates = []
    for _ in range(random.randint(20, 100) - qubit_count):
        first, second = random.sample(range(qubit_count), 2)
        angle = random.uniform(0, 6)
        names = ["h", "t", "sx", f"ry({angle})", f"rz({angle})"] if has_rotations else [*"xxxxxxxxxssttzz"]
        is_pair = random.random() < 0.5
        gates.append(f"cx q[{first}],q[{second}]" if is_pair else f"{random.choice(names)} q[{first}]")
    return format_circuit(qubit_count, gates)


def build_ansatz(random: Random) -> str:
    """Return `efficient_su2(4, reps=2)` with random angles."""
    gates = []
    for layer in range(3):
        gates += [f"cx q[{qubit}],q[{qubit + 1}]" for qubit in (2, 1, 0) if layer]
        gates += [f"{name}({random.uniform(0, 6)}) q[{qubit}]" for name in ("ry", "rz") for qubit in range(4)]
    return format_circuit(4, gates)


FAMILIES: dict[str, Callable[[Random], str]] = {
    "Bell": lambda _: format_circuit(2, ["h q[0]", "cx q[0],q[1]"]),
    "VQE ansatz, 4 qubits": build_ansatz,
    "X, S, T, Z and CX, 6 qubits": lambda random: build_random_circuit(random, 6, False),
    "rotations and CX, 3 to 10 qubits": lambda random: build_random_circuit(random, random.randint(3, 10), True),
}


def record_sampler_payloads(sources: list[str], testbed: TestbedSpec) -> Iterator[bytes]:
    for source in sources:
        with mock.patch("qlease.verify.simulated_cluster.decode_job", wraps=decode_job) as decode:
            simulate_program(source, testbed)
        yield decode.call_args.args[0]


def measure_mean_ms(function: Callable[[bytes], bytes], payloads: list[bytes]) -> float:
    def measure_ms(payload: bytes) -> float:
        start_s = time.process_time()
        function(payload)
        return (time.process_time() - start_s) * 1000

    passes = [list(map(measure_ms, payloads)) for _ in range(REPEAT_COUNT)]
    return statistics.fmean(map(min, *passes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=40, help="programs of each family")
    parser.add_argument("--testbed", default="reference")
    arguments = parser.parse_args()
    testbed, random = load_testbed(arguments.testbed), Random(arguments.seed)
    print("| Circuits | Compiler, ms | Sampler, ms | Remote operations |\n|---|---|---|---|")
    for name, build_source in FAMILIES.items():
        sources = [build_source(random) for _ in range(arguments.count)]
        requests = [encode_compile_request(msgspec.json.encode({"source": source}), testbed) for source in sources]
        demands = [decode_compile_response(compile_payload(request)).demand for request in requests]
        compiler_ms = measure_mean_ms(compile_payload, requests)
        sampler_ms = measure_mean_ms(sample_encoded_job, list(record_sampler_payloads(sources, testbed)))
        remote_count = statistics.fmean(demand.remote_operation_count for demand in demands)
        print(f"| {name} | {compiler_ms:.2f} | {sampler_ms:.2f} | {remote_count:.2f} |")


if __name__ == "__main__":
    main()
