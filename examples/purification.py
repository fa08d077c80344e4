"""Compares rate against fidelity with theory, for 0, 1 and 2 rounds of DEJMPS on one link. Writes `purification.png`.

A remote CX makes a Bell state, whose fidelity is (1 + <XX> - <YY> + <ZZ>) / 4. The rate is the link's pair rate divided
by the pairs that a gate takes. That is per second of this user's link time, so others' load does not change it.

It runs on the cluster at QLEASE_URL, or else on the simulator.
"""

import os

import numpy as np
from matplotlib.figure import Figure
from qiskit import QuantumCircuit

import qlease
from qlease.model.testbed import Testbed

INITIAL_FIDELITIES = (0.8, 0.9)
ROUND_COUNTS = (0, 1, 2)
EXECUTIONS = 50
SHOTS = 10_000
# These turn off all noise but the links' own.
NOISE = {
    **dict.fromkeys(("memory_coherence_ms", "t1_ms", "t2_ms"), 1e12),
    **dict.fromkeys(("one_qubit_gate_error", "two_qubit_gate_error", "readout_error"), 0.0),
}


def build_circuit(basis: str) -> QuantumCircuit:
    circuit = QuantumCircuit(2)
    circuit.h(0)
    circuit.cx(0, 1)
    if basis == "Y":
        circuit.sdg([0, 1])
    if basis != "Z":
        circuit.h([0, 1])
    circuit.measure_all()
    return circuit


def measure_point(
    cluster: qlease.Client | qlease.VirtualCluster, ends: tuple[int, int], fidelity: float, round_count: int
) -> np.ndarray:
    """Return the fidelity and the gates per pair, and then the standard errors of both."""
    options = {"partition": ends, "pinned": True, "executions": EXECUTIONS, "shots": SHOTS, "admission_timeout_s": 600}
    noise, correlations, pair_counts = NOISE | {"initial_fidelity": fidelity}, [], []
    for basis in "XYZ":
        job = cluster.submit(build_circuit(basis), noise=noise, purification_rounds=round_count, **options)
        counts, pairs = job.result().counts, job.fetch_record().pairs
        correlations.append(sum(count * (-1) ** key.count("1") for key, count in counts.items()) / SHOTS)
        # The third field of a pair's ID is its execution. A rollback after a failure of the cluster discards pairs too.
        pair_ids = pairs["id"][~pairs["reason"].isin(["memory_loss", "lease_revoked"])]
        pair_counts += pair_ids.str.split("-").str[2].value_counts().tolist()
    mean_count, count_error = np.mean(pair_counts), np.std(pair_counts, ddof=1) / np.sqrt(len(pair_counts))
    fidelity_error = np.sqrt((1 - np.square(correlations)).sum() / SHOTS) / 4
    return np.array(
        [(1 + np.dot(correlations, (1, -1, 1))) / 4, 1 / mean_count, fidelity_error, count_error / mean_count**2]
    )


def predict_point(fidelity: float, round_count: int) -> tuple[float, float]:
    """Iterate the DEJMPS map from a Werner state. `b`, `c` and `d` are the probabilities of a Y, X and Z error."""
    a, b, c, d, pair_yield = fidelity, *[(1 - fidelity) / 3] * 3, 1.0
    for _ in range(round_count):
        success = (a + b) ** 2 + (c + d) ** 2
        a, b, c, d = (value / success for value in (a * a + b * b, 2 * c * d, c * c + d * d, 2 * a * b))
        pair_yield *= success / 2
    return a, pair_yield


def main() -> None:
    with qlease.Client() if os.environ.get("QLEASE_URL") else qlease.VirtualCluster(seed=0) as cluster:
        testbed = Testbed(cluster.get_testbed())
        # The fastest corrections leave the rounds most of the pair lifetime, so hardly any input expires.
        link = min(testbed.links, key=lambda link: testbed.get_relay_delay_ns(*link.ends))
        points = [[measure_point(cluster, link.ends, f, count) for count in ROUND_COUNTS] for f in INITIAL_FIDELITIES]
    units = np.array([1, 1e9 / link.mean_generation_ns])
    figure = Figure(figsize=(5, 3.4), dpi=200, layout="constrained")
    axes = figure.add_subplot(xlabel="Fidelity", ylabel="Gates per second of link time")
    print("quantity  link/rounds  measured             theory")
    for fidelity, rows, color in zip(INITIAL_FIDELITIES, np.array(points), ("#D55E00", "#0072B2"), strict=True):
        means, half_widths = units * rows[:, :2], 1.96 * units * rows[:, 2:]
        predictions = units * [predict_point(fidelity, count) for count in ROUND_COUNTS]
        for index, name in enumerate(("fidelity", "rate")):
            for row in zip(ROUND_COUNTS, means[:, index], half_widths[:, index], predictions[:, index], strict=True):
                print("{:<8}  {:>9}/{}  {:8.4f} ± {:<7.4f}  {:8.4f}".format(name, fidelity, *row))
        axes.errorbar(
            *means.T,
            *half_widths.T[::-1],
            fmt="o",
            markersize=3,
            color=color,
            capsize=3,
            label=f"links of {fidelity}, 95%",
        )
        axes.plot(*predictions.T, "+-", color=color, linewidth=1, label="theory for 0, 1 and 2 rounds")
    axes.set_ylim(bottom=0)
    axes.locator_params(nbins=6)
    axes.legend(frameon=False, fontsize="small")
    figure.savefig("purification.png")


if __name__ == "__main__":
    main()
