"""Compares a repeat-until-success gate across two processors with theory. Writes `repeat_until_success.png`.

The trial is exercise 4.41 of Nielsen and Chuang. With probability 5/8 both ancillas are measured as 0, and the target
gets a Z rotation whose cosine is 3/5. Otherwise the target gets a Z gate, which the loop undoes. With a bound of n
trials, (3/8)^n of the shots are exhausted and keep the state |+>, so the mean of X is 3/5 + 2/5 (3/8)^n.

It runs on the cluster at QLEASE_URL, or else on the simulator.
"""

import math
import os

from matplotlib.figure import Figure

import qlease

BOUNDS = (1, 2, 3, 4, 6)
SHOTS = 20_000
FAILURE_PROBABILITY = 3 / 8
CIRCUIT = """OPENQASM 3.0;
include "stdgates.inc";
qubit[2] ancilla;
qubit target;
bit[2] syndrome = "11";
bit outcome;
h target;
while (syndrome != 0) {
    reset ancilla;
    h ancilla;
    ccx ancilla[0], ancilla[1], target;
    s target;
    ccx ancilla[0], ancilla[1], target;
    h ancilla;
    syndrome = measure ancilla;
    if (syndrome != 0) z target;
}
h target;
outcome = measure target;
"""


def measure_bound(cluster: qlease.Client | qlease.VirtualCluster, bound: int) -> tuple[float, float]:
    """Return the share of exhausted shots, and the share in which the target's X is -1."""
    job = cluster.submit(
        CIRCUIT, max_iterations=bound, partition=[0, 0, 1], shots=SHOTS, ideal=True, seed=bound, admission_timeout_s=600
    )
    status = job.result()
    assert status.counts is not None and status.exhausted_shot_count is not None
    minus_count = sum(count for key, count in status.counts.items() if key.startswith("1"))
    return status.exhausted_shot_count / SHOTS, minus_count / SHOTS


def predict_bound(bound: int) -> tuple[float, float]:
    """Return the expected values of `measure_bound`."""
    exhausted_share = FAILURE_PROBABILITY**bound
    return exhausted_share, (1 - exhausted_share) / 5


def main() -> None:
    with qlease.Client() if os.environ.get("QLEASE_URL") else qlease.VirtualCluster() as cluster:
        measured = [measure_bound(cluster, bound) for bound in BOUNDS]
    figure = Figure(figsize=(5, 3.4), dpi=200, layout="constrained")
    axes = figure.add_subplot(xlabel="max_iterations", ylabel="Share of shots")
    print("quantity   bound  measured          theory")
    for index, (label, color) in enumerate((("exhausted", "#D55E00"), ("X=-1", "#0072B2"))):
        shares, predictions = [row[index] for row in measured], [predict_bound(bound)[index] for bound in BOUNDS]
        half_widths = [1.96 * math.sqrt(share * (1 - share) / SHOTS) for share in shares]
        for row in zip(BOUNDS, shares, half_widths, predictions, strict=True):
            print("{:<9}  {:>5}  {:.4f} ± {:.4f}   {:.4f}".format(label, *row))
        axes.errorbar(BOUNDS, shares, half_widths, fmt="o", color=color, capsize=3, label=f"{label}, measured")
        axes.plot(BOUNDS, predictions, color=color, label=f"{label}, theory")
    axes.set_ylim(bottom=0)
    axes.legend(frameon=False)
    figure.savefig("repeat_until_success.png")


if __name__ == "__main__":
    main()
