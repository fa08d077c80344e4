"""Time the samplers beside Aer's, on one thread each: `OPENBLAS_NUM_THREADS=1 python benchmarks/sampling.py [FILE...]`.

Aer gets each circuit as written, without noise, and its time is that of its fastest exact method. qlease's time is the
plan, which includes the trial runs, plus the sampling. Parsing and a first job are excluded on both sides.
"""

import gc
import multiprocessing
import sys
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec
import numpy as np
from qiskit import QuantumCircuit, qasm2, qasm3, transpile
from qiskit.circuit.library import efficient_su2, quantum_volume
from qiskit.synthesis import adder_ripple_c04, synth_qft_full
from qiskit_aer import AerSimulator

from qlease.compiler.source import parse_source
from qlease.model.results import SamplingJob
from qlease.sampler.planning.plan import plan_sampling
from qlease.sampler.sampling import sample_counts

SHOTS = 1024
AER_TIMEOUT_S = 6.0


def build_layers(qubit_count: int, depth: int, pairs: list[tuple[int, int]] | None = None) -> QuantumCircuit:
    """Return random rotations between layers of ZZ rotations on `pairs`, by default the neighbors of a line."""
    generator, circuit = np.random.default_rng(1), QuantumCircuit(qubit_count)
    pairs = pairs or [(qubit, qubit + 1) for start in (0, 1) for qubit in range(start, qubit_count - 1, 2)]
    for _ in range(depth):
        for qubit in range(qubit_count):
            circuit.ry(generator.uniform(0, 3), qubit)
        for pair in pairs:
            circuit.rzz(generator.uniform(0, 1), *pair)
    return circuit


def iterate_circuits() -> Iterator[tuple[str, QuantumCircuit]]:
    generator = np.random.default_rng(1)
    ghz = QuantumCircuit(32)
    ghz.h(0)
    ghz.t(0)
    ghz.cx(0, range(1, 32))
    adder = QuantumCircuit(62)
    adder.h(range(1, 5))
    adder.x(range(31, 61, 3))
    ansatz = efficient_su2(50, reps=3, entanglement="circular")
    grid = [(qubit, qubit + step) for step in (1, 5) for qubit in range(30 - step) if step == 5 or qubit % 5 < 4]
    yield "GHZ, 32 qubits", ghz
    yield "QFT with swaps, 40 qubits", synth_qft_full(40)
    yield "QFT of GHZ, 32 qubits", ghz.compose(synth_qft_full(32))
    yield "adder in superposition, 62 qubits", adder.compose(adder_ripple_c04(30, "full"))
    yield "line, 100 qubits, depth 3", build_layers(100, 3)
    yield "line, 40 qubits, depth 6", build_layers(40, 6)
    yield "ring ansatz, 50 qubits", ansatz.assign_parameters(generator.uniform(0, 3, ansatz.num_parameters))
    yield "5 x 6 grid, depth 1", build_layers(30, 1, grid)
    yield "random pairs, 40 qubits", build_layers(40, 1, [tuple(generator.choice(40, 2, False)) for _ in range(36)])
    for qubit_count in (8, 12, 16, 20, 22):
        yield f"quantum volume, {qubit_count} qubits", quantum_volume(qubit_count, min(qubit_count, 12), seed=1)


def run_aer(circuit: QuantumCircuit, method: str, connection: Connection) -> None:
    simulator = AerSimulator(method=method, max_parallel_threads=1, max_memory_mb=2048)
    simulator.run(QuantumCircuit(1, 1), shots=1).result()
    start_s = time.process_time()
    if simulator.run(circuit, shots=SHOTS).result().success:
        connection.send(time.process_time() - start_s)


def time_aer(circuit: QuantumCircuit, method: str) -> float:
    receiver, sender = multiprocessing.Pipe(duplex=False)
    process = multiprocessing.get_context("fork").Process(target=run_aer, args=(circuit, method, sender))
    process.start()
    process.join(AER_TIMEOUT_S)
    process.kill()
    return float(receiver.recv()) if receiver.poll() else float("inf")


def compare_samplers(name: str, circuit: QuantumCircuit) -> None:
    circuit = transpile(circuit, basis_gates=["u", "cx", "cp", "rzz", "ccx", "swap", "reset"], optimization_level=0)
    methods = ["matrix_product_state", *(["statevector"] if circuit.num_qubits <= 26 else [])]
    aer_s, method = min((time_aer(circuit, method), method) for method in methods)
    job = SamplingJob("", parse_source(qasm3.dumps(circuit)), 1, SHOTS, True, 1, b"", b"", b"")
    # A pool process has none of Qiskit's objects for the collector to scan.
    gc.freeze()
    start_s = time.process_time()
    plan = plan_sampling(job, 1, None)
    plan_s = time.process_time() - start_s
    sample_counts(msgspec.structs.replace(job, shots=plan.shots, methods=plan.methods))
    sampling_s = time.process_time() - start_s - plan_s
    own_methods = ", ".join(set(plan.methods)) or "none"
    print(f"| {name} | {method} | {aer_s:.3f} | {own_methods} | {plan_s:.3f} | {sampling_s:.3f} |")


def main() -> None:
    warm_up = build_layers(30, 1).measure_all(inplace=False)
    sample_counts(SamplingJob("", parse_source(qasm3.dumps(warm_up)), 1, 1, True, 1, b"", b"", b""))
    print("| Circuit | Aer's method | Aer, s | Method | Plan, s | Sampling, s |\n|---|---|---|---|---|---|")
    for path in map(Path, sys.argv[1:]):
        text = path.read_text()
        is_version_3 = "OPENQASM 3" in text
        circuit = (
            qasm3.loads(text)
            if is_version_3
            else qasm2.loads(text, custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS)
        )
        compare_samplers(path.stem, circuit)
    for name, circuit in () if sys.argv[1:] else iterate_circuits():
        compare_samplers(name, circuit.measure_all(inplace=False))


if __name__ == "__main__":
    main()
