"""Finds the ground state of two Ising spins on two processors by VQE, and compares it with theory. Writes `vqe.png`.

The Hamiltonian is H = -ZZ - h (XI + IX), with the ground energy -sqrt(1 + 4 h^2). The ansatz has one remote gate. A
pair with the Werner parameter w gives it the energy -w sin(angle) - h (1 + w) cos(angle), whose minimum is
-sqrt(w^2 + h^2 (1 + w)^2). Each program sets its own `noise`, so this needs no private cluster.

The error bars are true for three reasons. The default `executions` give counts their binomial error. The two X terms
are measured together, so their covariance counts. And the optimum is measured anew: the least of an optimizer's noisy
values is biased downward.

It runs on the cluster at QLEASE_URL, or else on the simulator.
"""

import math
import os
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from matplotlib.figure import Figure
from qiskit import QuantumCircuit

import qlease

FIELDS = (0.0, 0.3, 0.6, 1.0)
SHOTS = 2000
NOISE = {
    "initial_fidelity": 0.85,
    # These turn off the other noise that a cluster's testbed may have.
    **dict.fromkeys(("memory_coherence_ms", "t1_ms", "t2_ms"), 1e12),
    **dict.fromkeys(("one_qubit_gate_error", "two_qubit_gate_error", "readout_error"), 0.0),
}
Cluster = qlease.Client | qlease.VirtualCluster


class Energy(NamedTuple):
    """`prediction` is for the recorded fidelities. Other users' load can send a pair over more than one link."""

    mean: float
    standard_error: float
    prediction: float


def convert_to_werner(fidelity: float) -> float:
    return (4 * fidelity - 1) / 3


def measure_term(
    cluster: Cluster, angle: float, basis: str, get_value: Callable[[int], float]
) -> tuple[float, float, float]:
    """Return the mean of `get_value(number of ones)`, the variance of that mean, and the pair's Werner parameter."""
    circuit = QuantumCircuit(2)
    circuit.ry(angle, 0)
    circuit.cx(0, 1)
    # The ansatz ends with H gates, which those of the X basis cancel.
    if basis == "Z":
        circuit.h([0, 1])
    circuit.measure_all()
    status = cluster.submit(circuit, partition=[0, 1], shots=SHOTS, noise=NOISE, admission_timeout_s=600).result()
    values = np.repeat([get_value(key.count("1")) for key in status.counts], list(status.counts.values()))
    return values.mean(), values.var(ddof=1) / SHOTS, convert_to_werner(status.estimated_fidelity)


def measure_energy(cluster: Cluster, field: float, angle: float) -> Energy:
    coupling, coupling_variance, z_werner = measure_term(cluster, angle, "Z", lambda count: -((-1) ** count))
    spin, spin_variance, x_werner = measure_term(cluster, angle, "X", lambda count: -field * (2 - 2 * count))
    prediction = -z_werner * math.sin(angle) - field * (1 + x_werner) * math.cos(angle)
    return Energy(coupling + spin, math.sqrt(coupling_variance + spin_variance), prediction)


def find_best_angle(cluster: Cluster, field: float) -> float:
    """The energy is a sinusoid of the angle, so three values give its minimum (Rotosolve)."""
    middle, right, left = (measure_energy(cluster, field, angle).mean for angle in (0, math.pi / 2, -math.pi / 2))
    return math.atan2(left - right, left + right - 2 * middle)


def main() -> None:
    with qlease.Client() if os.environ.get("QLEASE_URL") else qlease.VirtualCluster("small", seed=1) as cluster:
        angles = [find_best_angle(cluster, field) for field in FIELDS]
        energies = [measure_energy(cluster, field, angle) for field, angle in zip(FIELDS, angles, strict=True)]
    print("field  angle  energy            theory")
    for field, angle, (mean, error, prediction) in zip(FIELDS, angles, energies, strict=True):
        print(f"{field:<5}  {angle:.3f}  {mean:.4f} ± {1.96 * error:.4f}  {prediction:.4f}")

    figure = Figure(figsize=(5, 3.4), dpi=200, layout="constrained")
    axes = figure.add_subplot(xlabel="Transverse field h", ylabel="Energy")
    fields, werner = np.linspace(0, max(FIELDS)), convert_to_werner(NOISE["initial_fidelity"])
    axes.plot(fields, -np.hypot(1, 2 * fields), "--", color="gray", label="exact ground state")
    axes.plot(fields, -np.hypot(werner, fields * (1 + werner)), color="#0072B2", label="theory for one noisy link")
    means, errors, _ = np.transpose(energies)
    axes.errorbar(FIELDS, means, 1.96 * errors, fmt="o", markersize=3, color="#D55E00", capsize=3, label="VQE, 95%")
    axes.legend(frameon=False)
    figure.savefig("vqe.png")


if __name__ == "__main__":
    main()
