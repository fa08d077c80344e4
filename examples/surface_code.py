"""Plots the logical error rate of a surface code that spans two processors against the fidelity of their link.

Each run returns its detection events and its own noise model as a Stim circuit, which PyMatching decodes. Needs
`pip install pymatching`, and writes `surface_code.png`. A `qlease.Client` takes the same calls as the virtual clock.
"""

import numpy as np
import pymatching
import stim
from matplotlib.figure import Figure

from qlease import TestbedSpec
from qlease.analysis.virtual import VirtualCluster

DISTANCES = (3, 5, 7)
LINK_FIDELITIES = (0.86, 0.9, 0.94, 0.97, 0.99)
LOCAL_ERROR = 1e-3
SHOTS = 200_000


def measure_logical_error_rate(distance: int, link_fidelity: float, shots: int = SHOTS) -> float:
    """Return the share of shots that the decoder gets wrong, after `distance` rounds."""
    circuit = stim.Circuit.generated("surface_code:rotated_memory_z", distance=distance, rounds=distance)
    coordinates = circuit.get_final_qubit_coordinates()
    # The left half of the patch is on processor 0, so each round has remote gates along one vertical seam.
    partition = [int(coordinates.get(qubit, [0])[0] > distance) for qubit in range(circuit.num_qubits)]
    testbed = TestbedSpec(
        processor_count=2,
        links=((0, 1),),
        initial_fidelity=link_fidelity,
        t2_ms=30_000,
        one_qubit_gate_error=LOCAL_ERROR / 10,
        two_qubit_gate_error=LOCAL_ERROR,
        readout_error=LOCAL_ERROR,
    )
    # The default would take hundreds of executions because of idle errors, which are small at this T2.
    job = VirtualCluster(testbed).submit(circuit, partition=partition, executions=1, shots=shots, seed=1)
    detectors, observables = job.fetch_detection_events(bit_packed=True)
    matching = pymatching.Matching.from_stim_circuit(job.fetch_stim_circuit())
    predictions = matching.decode_batch(detectors, bit_packed_shots=True, bit_packed_predictions=True)
    return float(np.mean(predictions != observables))


def main() -> None:
    figure = Figure(figsize=(5, 3.4), dpi=200, layout="constrained")
    axes = figure.add_subplot(xlabel="Link fidelity", ylabel="Logical error rate per shot", yscale="log")
    print("distance", *(f"F = {fidelity:<4}" for fidelity in LINK_FIDELITIES), sep="  ")
    for distance, color in zip(DISTANCES, ("#D55E00", "#0072B2", "#009E73"), strict=True):
        rates = np.array([measure_logical_error_rate(distance, fidelity) for fidelity in LINK_FIDELITIES])
        print(f"{distance:>8}", *(f"{rate:8.1e}" for rate in rates), sep="  ")
        standard_errors = np.sqrt(rates * (1 - rates) / SHOTS)
        axes.errorbar(LINK_FIDELITIES, rates, standard_errors, fmt="o-", color=color, label=f"distance {distance}")
    axes.legend(frameon=False)
    figure.savefig("surface_code.png")


if __name__ == "__main__":
    main()
