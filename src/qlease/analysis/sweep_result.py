"""The tables and the plot of a sweep."""

import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np
import pandas as pd
import pyarrow as pa
from scipy.special import stdtrit

from qlease.analysis.trial import TrialResult
from qlease.client.records.tables import write_table
from qlease.model.schema import check_keys

if TYPE_CHECKING:
    from matplotlib.axes import Axes
    from matplotlib.figure import Figure

CONFIDENCE = 0.95
METRIC_LABELS = {
    "physical_time_s": "Mean time from the first operation to the last (s)",
    "turnaround_s": "Mean turnaround (s)",
    "turnaround_p95_s": "95th percentile of turnaround (s)",
    "goodput": "Remote operations per second",
    "fidelity": "Probability of no pair error",
    "pair_count": "Pairs heralded",
    "consumed_share": "Share of pairs consumed",
    "rollback_count": "Rollbacks",
    "refused_share": "Share of programs refused",
}
_PARAMETER_LABELS = {
    "pair_lifetime_ms": "Pair lifetime (ms)",
    "coordinator_round_trip_ms": "Coordinator round trip (ms)",
    "link_rate": "Link rate (pairs/s)",
    "communication_qubits": "Communication qubits per processor",
    "processors": "Processors",
    "memory_coherence_ms": "Memory coherence time (ms)",
}
# Values that span this ratio get a logarithmic axis.
_LOGARITHMIC_RATIO = 16
_MAX_TICK_COUNT = 10
_OUTCOME_MARKERS = {"refused": "x", "failed": "+"}


@dataclass(frozen=True, eq=False)
class SweepResult:
    """`trials` has one row per point and seed, and `summary` one per point.

    In `summary`, each metric is the mean over the seeds, and `<metric>_ci` is the half-width of its 95% Student's t
    interval. A point with a refused or failed trial has that `outcome`, its `reason` and no metrics.
    With functions, `sampling_note` says if the counts that they received were approximate, fewer or absent.
    `testbed` names the testbed to which the parameters were applied.
    """

    parameter_names: list[str]
    trials: pd.DataFrame
    summary: pd.DataFrame
    metric_names: list[str]

    def export_table(self, path: str | os.PathLike[str], *, per_trial: bool = False) -> None:
        """Write `summary`, or `trials`, to a `.csv`, `.parquet` or `.json` file."""
        write_table(pa.Table.from_pandas(self.trials if per_trial else self.summary, preserve_index=False), path)

    def plot_metric(self, metric: str = "physical_time_s", axes: "Axes | None" = None) -> "Figure":
        """Plot `metric` against the first parameter, with one series per combination of the others."""
        from qlease.analysis import figures

        check_keys([metric], self.metric_names, "metric")
        x_name, *series_names = self.parameter_names
        figure, axes = figures.prepare_axes(
            axes, _PARAMETER_LABELS.get(x_name, x_name), METRIC_LABELS.get(metric, metric), 3.8
        )
        is_numeric = self.summary[x_name].dtype.kind in "iuf"
        summary = self.summary.assign(x=_prepare_x_axis(axes, self.summary[x_name], is_numeric))
        groups = list(summary.groupby(series_names, sort=False, dropna=False)) if series_names else [((), summary)]
        for index, (values, rows) in enumerate(groups):
            rows = rows.sort_values("x")
            x = rows["x"] + (0 if is_numeric else 0.4 * (index - (len(groups) - 1) / 2) / len(groups))
            color = figures.SERIES_COLORS[index % len(figures.SERIES_COLORS)]
            axes.errorbar(
                x,
                rows[metric],
                rows[f"{metric}_ci"],
                color=color,
                marker=figures.SERIES_MARKERS[index % len(figures.SERIES_MARKERS)],
                markersize=4.5,
                linestyle="-" if is_numeric else "",
                linewidth=1.3,
                capsize=3,
                label=", ".join(map(str, values)).replace("$", r"\$") or "Mean and 95% interval",
            )
            _mark_missing_points(axes, x, rows["outcome"], color, 0.03 + 0.04 * index)
        for outcome, marker in _OUTCOME_MARKERS.items():
            if (summary["outcome"] == outcome).any():
                axes.plot([], [], marker, color=figures.GRAY, label=outcome.capitalize())
        if metric in METRIC_LABELS:
            axes.set_ylim(0, 1.05 * (np.nan_to_num((summary[metric] + summary[f"{metric}_ci"].fillna(0)).max()) or 1))
        else:
            figures.mark_approximate_counts(axes, summary["sampling_note"].dropna())
        axes.grid(axis="y", color="#E5E5E5")
        figures.add_legend(axes, 3, f"{', '.join(series_names)} (mean and 95% interval)" if series_names else None)
        return figure


def build_sweep_result(
    points: Sequence[Mapping[str, Any]],
    seeds: Sequence[int],
    results: Sequence[TrialResult],
    function_names: list[str],
    testbed_source: str,
) -> SweepResult:
    """Return the tables of `results`, which lists every seed of the first point, then of the second, and so on."""
    metric_names = [*METRIC_LABELS, *function_names]
    parameters = pd.DataFrame({name: _build_column([point[name] for point in points]) for name in points[0]})
    point_indices = np.repeat(np.arange(len(points)), len(seeds))
    outcomes = pd.DataFrame(
        {
            "outcome": [result.outcome for result in results],
            "reason": pd.array([result.reason for result in results], dtype="string"),
        }
    )
    metrics = pd.DataFrame([result.metrics for result in results], columns=metric_names, dtype=float)
    trials = parameters.iloc[point_indices].reset_index(drop=True).assign(trial_seed=list(seeds) * len(points))
    # A mean over only the seeds that completed would be biased, so one missing value leaves the point without any.
    samples = metrics.to_numpy().reshape(len(points), len(seeds), -1)
    half_widths = np.full_like(samples[:, 0], np.nan)
    if len(seeds) > 1:
        quantile = stdtrit(len(seeds) - 1, (1 + CONFIDENCE) / 2)
        half_widths = quantile * samples.std(axis=1, ddof=1) / np.sqrt(len(seeds))
    severity = 2 * (outcomes["outcome"] != "completed") + outcomes["reason"].notna()
    worst = outcomes.loc[severity.groupby(point_indices).idxmax()].reset_index(drop=True)
    summary = parameters.assign(seed_count=len(seeds), outcome=worst["outcome"])
    for index, metric in enumerate(metric_names):
        summary[metric], summary[f"{metric}_ci"] = samples[:, :, index].mean(axis=1), half_widths[:, index]
    trials = pd.concat([trials, outcomes["outcome"], metrics, outcomes["reason"]], axis=1)
    summary["reason"] = worst["reason"]
    if function_names:
        trials["sampling_note"] = pd.array([result.sampling_note for result in results], dtype="string")
        notes = [
            "; ".join(rows.dropna().unique()) or None for _, rows in trials["sampling_note"].groupby(point_indices)
        ]
        summary["sampling_note"] = pd.array(notes, dtype="string")
    trials["testbed"] = summary["testbed"] = testbed_source
    return SweepResult(list(parameters), trials, summary, metric_names)


def _build_column(values: list[Any]) -> list[Any]:
    """Return numbers as they are, and any other column as text."""
    return values if all(isinstance(value, int | float) for value in values) else list(map(str, values))


def _prepare_x_axis(axes: "Axes", values: pd.Series, is_numeric: bool) -> Any:
    """Set the scale and the ticks, and return each value's coordinate."""
    if not is_numeric:
        codes, labels = pd.factorize(values)
        axes.set_xticks(range(len(labels)), list(map(str, labels)), parse_math=False)
        axes.set_xlim(-0.5, len(labels) - 0.5)
        return codes
    ticks = np.unique(values)
    if ticks[0] > 0 and ticks[-1] >= _LOGARITHMIC_RATIO * ticks[0]:
        axes.set_xscale("log")
    if len(ticks) <= _MAX_TICK_COUNT:
        axes.set_xticks(ticks, [f"{tick:g}" for tick in ticks])
        axes.minorticks_off()
    return values


def _mark_missing_points(axes: "Axes", x: pd.Series, outcomes: pd.Series, color: str, height: float) -> None:
    for outcome, marker in _OUTCOME_MARKERS.items():
        missing = x[outcomes == outcome]
        axes.plot(missing, [height] * len(missing), marker, color=color, transform=axes.get_xaxis_transform())
