"""Compares the cost and the storage time of a two-hop gate with theory, by cutoff. Writes `cutoff.png`.

An attempt succeeds if the gap between its two heralds is within the cutoff. A shorter cutoff discards more pairs. Those
that it keeps wait less, so their fidelity is higher. Both follow from the distribution of the gap.

On an idle route that distribution is geometric. Other users' multi-hop gates on the same links widen it, so the study
also measures it, in programs without a cutoff. Those alternate with the others, because the load changes. The error
bars are those of the difference from that prediction, from the scatter between the repetitions.

It runs on the cluster at QLEASE_URL, or else on the simulator. Processors 0 and 2 must be two equal links apart.
"""

import os

import numpy as np
from matplotlib.figure import Figure
from scipy import stats

import qlease

CUTOFFS_MS = (1, 2, 4, 8)
REPETITION_COUNT = 10
GATE_COUNT = 30
CIRCUIT = 'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[2];\n' + "cx q[0], q[1];\n" * GATE_COUNT


def measure_gates(cluster: qlease.Client | qlease.VirtualCluster, cutoff_ms: float | None) -> np.ndarray:
    """Return each gate's share of the heralded pairs, and the storage time of its four halves in milliseconds."""
    options = {"partition": [0, 2], "pinned": True, "shots": 0, "swapping": "parallel", "admission_timeout_s": 600}
    record = cluster.submit(CIRCUIT, cutoff_ms=cutoff_ms, **options).fetch_record()
    # A rollback after a failure of the cluster discards pairs too.
    pair_count = (record.pairs["reason"] != "lease_revoked").sum()
    return np.stack(
        (np.full(GATE_COUNT, pair_count / GATE_COUNT), record.results["storage_ms"] / record.testbed.time_scale)
    )


class Theory:
    """Predicts both quantities, for each cutoff, from gaps in milliseconds and their probabilities."""

    def __init__(self, testbed: qlease.TestbedSpec) -> None:
        self.period_ms, self.probability = testbed.attempt_period_us / 1e3, testbed.success_probability
        self.delay_ms = testbed.link_delay_us / 1e3
        measurement_ms = (testbed.gate_duration_us + testbed.measurement_duration_us) / 1e3
        # Both halves of the first pair wait for the second. All four then wait for the swap, and the ends for its news.
        self.base_ms = 6 * self.delay_ms + 5 * measurement_ms + max(self.delay_ms, measurement_ms)

    def predict_from_gaps(self, gaps_ms: np.ndarray, weights: np.ndarray) -> np.ndarray:
        excesses_ms = gaps_ms - np.array(CUTOFFS_MS)[:, None] - 1e-6
        kept = weights * (excesses_ms <= 0)
        # A failed attempt also wastes the second pair if that is born before its link knows of the abort.
        pair_counts = weights.sum() + (weights * (excesses_ms <= 3 * self.delay_ms)).sum(axis=1)
        return np.stack((pair_counts, kept @ (2 * gaps_ms + self.base_ms))) / kept.sum(axis=1)

    def predict_idle_route(self) -> np.ndarray:
        periods = np.arange(round(30 / self.probability))
        return self.predict_from_gaps(self.period_ms * periods, (1 + (periods > 0)) * (1 - self.probability) ** periods)

    def predict_from_storage(self, storages_ms: np.ndarray) -> np.ndarray:
        return self.predict_from_gaps((storages_ms.ravel() - self.base_ms) / 2, np.ones(storages_ms.size))


def main() -> None:
    with qlease.Client() if os.environ.get("QLEASE_URL") else qlease.VirtualCluster(seed=0) as cluster:
        theory = Theory(cluster.get_testbed())
        # By repetition, program, quantity and gate.
        samples = np.array(
            [[measure_gates(cluster, ms) for ms in (None, *CUTOFFS_MS)] for _ in range(REPETITION_COUNT)]
        )

    def compare_with_theory(subset: np.ndarray) -> np.ndarray:
        return np.stack((subset[:, 1:].mean(axis=(0, 3)).T, theory.predict_from_storage(subset[:, 0, 1])))

    # The jackknife leaves out one repetition at a time.
    differences = [np.subtract(*compare_with_theory(np.delete(samples, i, axis=0))) for i in range(REPETITION_COUNT)]
    half_widths = stats.t.ppf(0.975, REPETITION_COUNT - 1) * np.sqrt(
        (REPETITION_COUNT - 1) * np.var(differences, axis=0)
    )
    columns = np.stack((*compare_with_theory(samples), half_widths, theory.predict_idle_route()), axis=1)
    figure = Figure(figsize=(7, 3.2), dpi=200, layout="constrained")
    print("quantity    cutoff_ms  measured        theory  idle route")
    for index, (name, label) in enumerate((("pairs", "Heralded pairs per gate"), ("storage_ms", "Storage time (ms)"))):
        means, predictions, errors, idle_predictions = columns[index]
        for row in zip(CUTOFFS_MS, means, errors, predictions, idle_predictions, strict=True):
            print("{:<10}  {:>9}  {:.3f} ± {:.3f}   {:.3f}   {:.3f}".format(name, *row))
        axes = figure.add_subplot(1, 2, index + 1, xlabel="cutoff_ms", ylabel=label)
        axes.errorbar(CUTOFFS_MS, means, errors, fmt="o", color="#0072B2", capsize=3, label="measured, 95%")
        axes.plot(CUTOFFS_MS, predictions, color="#0072B2", label="theory for the measured gaps")
        axes.plot(CUTOFFS_MS, idle_predictions, "--", color="gray", label="theory for an idle route")
        axes.legend(frameon=False, fontsize="small")
    figure.savefig("cutoff.png")


if __name__ == "__main__":
    main()
