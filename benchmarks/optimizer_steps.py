"""Prints the time of one evaluation of a variational eigensolver through the estimator primitive, beside Aer's.

    python benchmarks/optimizer_steps.py [--url URL] [--seed 1] [--count 40]

`ising` has 4 qubits, 2 measurement groups and default options. `molecule` has 8 qubits and 185 random Paulis, which are
about 120 groups, without noise. Each evaluation has new angles. The last column is the root mean square of the errors
in units of the stated standard errors, which is about 1 without noise. Release 0.6.0's interpreter can run this too.
"""

import argparse
import time

import numpy as np
from qiskit.circuit.library import real_amplitudes
from qiskit.primitives import BackendEstimatorV2
from qiskit.quantum_info import SparsePauliOp, Statevector
from qiskit_aer import AerSimulator

import qlease


def build_ising_chain(qubit_count: int) -> SparsePauliOp:
    terms = [("ZZ", [qubit, qubit + 1], -1) for qubit in range(qubit_count - 1)]
    return SparsePauliOp.from_sparse_list(terms + [("X", [qubit], -1) for qubit in range(qubit_count)], qubit_count)


def measure_evaluations(estimator, observable, depth: int, precision: float, count: int, random) -> str:
    ansatz = real_amplitudes(observable.num_qubits, reps=depth, entanglement="linear")
    times_ms, scores = [], []
    for angles in random.uniform(0, 6, (count + 1, ansatz.num_parameters)):
        start_s = time.perf_counter()
        data = estimator.run([(ansatz, observable, angles)], precision=precision).result()[0].data
        times_ms.append(1e3 * (time.perf_counter() - start_s))
        exact = Statevector(ansatz.assign_parameters(angles)).expectation_value(observable).real
        scores.append((data.evs - exact) / data.stds)
    return f"{np.median(times_ms[1:]):.0f} | {max(times_ms[1:]):.0f} | {np.sqrt(np.mean(np.square(scores))):.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--url", help="by default QLEASE_URL, or an embedded cluster")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=40, help="evaluations of `ising`; `molecule` has an eighth")
    parser.add_argument("--terms", type=int, default=185, help="Paulis of `molecule`")
    arguments = parser.parse_args()
    random = np.random.default_rng(arguments.seed)
    labels = ["".join(random.choice(list("IXYZ"), 8)) for _ in range(arguments.terms)]
    molecule = SparsePauliOp(labels, random.normal(size=len(labels)))
    problems = {
        "ising": (False, build_ising_chain(4), 2, 1 / 64, arguments.count),
        "molecule": (True, molecule, 3, 1 / 32, -(-arguments.count // 8)),
    }
    print("| Problem | Estimator | Median, ms | Slowest, ms | Error over stated error |\n|---|---|---|---|---|")
    with qlease.QleaseBackend(arguments.url) as backend:
        for name, (ideal, *problem) in problems.items():
            estimators = {
                "qlease": qlease.EstimatorV2(backend, ideal=ideal),
                "Aer": BackendEstimatorV2(backend=AerSimulator()),
            }
            for label, estimator in estimators.items():
                print(f"| {name} | {label} | {measure_evaluations(estimator, *problem, random)} |", flush=True)


if __name__ == "__main__":
    main()
