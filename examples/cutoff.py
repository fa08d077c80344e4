"""Compares the cost and the storage time of a two-hop gate with theory, by cutoff. Writes `cutoff.png`.

With a mean generation time T, the second herald follows the first within a cutoff W with probability
p = 1 - exp(-W / T). A shorter cutoff discards more pairs. Those that it keeps wait less, so their fidelity is higher.

It runs on the cluster at QLEASE_URL, or else on the simulator. Processors 0 and 2 must be two equal links apart.
"""

import math
import os

from matplotlib.figure import Figure

import qlease

CUTOFFS_MS = (1, 2, 4, 8)
GATE_COUNT = 300
CIRCUIT = 'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[2];\n' + "cx q[0], q[1];\n" * GATE_COUNT

# A mean, the half-width of its 95% confidence interval, and its theory.
Point = tuple[float, float, float]


def study_cutoff(cluster: qlease.Client | qlease.VirtualCluster, cutoff_ms: float) -> tuple[Point, Point]:
    """Return the heralded pairs per gate, and the storage time of a gate's four halves in milliseconds."""
    options = {"partition": [0, 2], "pinned": True, "shots": 0, "seed": cutoff_ms, "admission_timeout_s": 600}
    job = cluster.submit(CIRCUIT, swapping="parallel", cutoff_ms=cutoff_ms, **options)
    testbed, status = cluster.get_testbed(), job.result()
    generation_ms = testbed.attempt_period_us / testbed.success_probability / 1e3
    delay_ms = testbed.link_delay_us / 1e3
    measurement_ms = (testbed.gate_duration_us + testbed.measurement_duration_us) / 1e3
    # Both links attempt in the same periods, which adds half a period to the cutoff.
    window_ms = cutoff_ms + testbed.attempt_period_us / 2e3
    probability = -math.expm1(-window_ms / generation_ms)
    # A failed attempt also wastes the second pair if that is born before its link knows of the abort.
    wasted_count = 2 - math.exp(-3 * delay_ms / generation_ms)
    pairs = (
        status.heralded_pair_count / GATE_COUNT,
        1.96 * wasted_count * math.sqrt((1 - probability) / GATE_COUNT) / probability,
        2 + wasted_count * (1 - probability) / probability,
    )
    # Both halves of the first pair wait for the second. All four then wait for the swap, and the ends for its news.
    gap_ms = generation_ms - window_ms * (1 - probability) / probability
    storage_ms = 2 * gap_ms + 6 * delay_ms + 5 * measurement_ms + max(delay_ms, measurement_ms)
    storages_ms = job.fetch_record().results["storage_ms"] / testbed.time_scale
    return pairs, (storages_ms.mean(), 1.96 * storages_ms.sem(), storage_ms)


def main() -> None:
    with qlease.Client() if os.environ.get("QLEASE_URL") else qlease.VirtualCluster(seed=0) as cluster:
        points = [study_cutoff(cluster, cutoff_ms) for cutoff_ms in CUTOFFS_MS]
    figure = Figure(figsize=(7, 3.2), dpi=200, layout="constrained")
    print("quantity    cutoff_ms  measured        theory")
    for index, (name, label) in enumerate((("pairs", "Heralded pairs per gate"), ("storage_ms", "Storage time (ms)"))):
        means, half_widths, predictions = zip(*(point[index] for point in points), strict=True)
        for row in zip(CUTOFFS_MS, means, half_widths, predictions, strict=True):
            print("{:<10}  {:>9}  {:.3f} ± {:.3f}   {:.3f}".format(name, *row))
        axes = figure.add_subplot(1, 2, index + 1, xlabel="cutoff_ms", ylabel=label)
        axes.errorbar(CUTOFFS_MS, means, half_widths, fmt="o", color="#0072B2", capsize=3, label="measured")
        axes.plot(CUTOFFS_MS, predictions, color="#0072B2", label="theory")
        axes.legend(frameon=False)
    figure.savefig("cutoff.png")


if __name__ == "__main__":
    main()
