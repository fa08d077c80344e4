"""Figures of one program. Each function draws on `axes`, or on a new figure, and returns the figure."""

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from qlease.analysis import columns, figures
from qlease.analysis.columns import Floats, Integers, ProgramInput
from qlease.analysis.critical_path import explain_program
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND

_TIME_BIN_COUNT = 600
_MAX_TICK_COUNT = 24
_MAX_OUTCOME_LENGTH = 20


def plot_timeline(program: ProgramInput, axes: Axes | None = None) -> Figure:
    """Draw one band per processor, whose height is the number of its remote operations in each phase."""
    record = columns.resolve_record(program)
    results, pairs = columns.extract_results(record), columns.extract_pairs(record)
    processors = np.union1d(results.first_processors, results.last_processors)
    end_s = float(results.finished_s.max(initial=1e-6))
    scale, unit = (1e3, "ms") if end_s < 2 else (1.0, "s")
    height = min(2 + 0.4 * len(processors), 9)
    figure, axes = figures.prepare_axes(axes, f"Time since submission ({unit})", "Processor", height)
    if not len(processors):
        figures.show_message(axes, "No results")
        return figure
    rows = columns.find_result_rows(results, pairs)
    is_used = pairs.is_consumed & (rows >= 0)
    heralded_s = columns.reduce_by_row(np.fmax, rows[is_used], pairs.heralded_s[is_used], len(results.keys))
    heralded_s = np.fmin(np.fmax(heralded_s, results.ready_s), results.finished_s)
    edges_s = np.linspace(0, end_s * 1.01, _TIME_BIN_COUNT + 1)
    phases = {
        "Feed-forward": (figures.BLUE, heralded_s, results.finished_s),
        "Waiting for pairs": (figures.ORANGE, results.ready_s, heralded_s),
    }
    occupancy = np.zeros((len(processors), len(phases) + 1, _TIME_BIN_COUNT))
    for band, processor in enumerate(processors):
        is_member = (results.first_processors == processor) | (results.last_processors == processor)
        remote_rows = np.flatnonzero(is_member & results.is_remote)
        for index, (_, starts_s, ends_s) in enumerate(phases.values(), 1):
            occupancy[band, index] = _compute_occupancy(starts_s[remote_rows], ends_s[remote_rows], edges_s)
        local_counts, _ = np.histogram(results.executed_s[is_member & ~results.is_remote], edges_s)
        label = "" if band else "Local operation"
        times = edges_s[1:][local_counts > 0] * scale
        axes.vlines(times, band - 0.46, band - 0.38, color=figures.GRAY, linewidth=0.7, label=label)
    levels = occupancy.cumsum(axis=1)
    peak = max(int(np.ceil(levels.max() - 0.1)), 1)
    for band, band_levels in enumerate(levels * 0.78 / peak - 0.36):
        for index, (name, (color, _, _)) in enumerate(phases.items()):
            lower, upper = band + band_levels[index : index + 2]
            label = "" if band else name
            axes.stairs(upper, edges_s * scale, baseline=lower, fill=True, color=color, linewidth=0, label=label)
    step = -(-len(processors) // _MAX_TICK_COUNT)
    axes.set_yticks(range(0, len(processors), step), list(map(str, processors[::step])))
    axes.set(xlim=(0, edges_s[-1] * scale), ylim=(-0.55, len(processors) - 0.5))
    figures.add_legend(axes, title=f"Full band height: {peak} concurrent remote operation{'s' * (peak > 1)}")
    return figure


def plot_pair_ages(program: ProgramInput, axes: Axes | None = None) -> Figure:
    """Draw the age of each remote operation's oldest pair at its last correction, against the lifetime."""
    record = columns.resolve_record(program)
    figure, axes = figures.prepare_axes(axes, "Pair age at the last correction (ms)", "Remote operations")
    ages_ms = record.result_table["pair_age_ms"].drop_null().to_numpy()
    if not len(ages_ms):
        figures.show_message(axes, "No remote operations")
        return figure
    lifetime_ms = Testbed(record.testbed).lifetime_ns / MILLISECOND
    # A lifetime far beyond every age would squeeze the histogram into one bin.
    limit_ms = 1.03 * (lifetime_ms if lifetime_ms < 10 * ages_ms.max() else ages_ms.max())
    axes.stairs(*np.histogram(ages_ms, 80, (0, limit_ms)), fill=True, color=figures.BLUE)
    percentile_ms = np.percentile(ages_ms, 99)
    axes.axvline(percentile_ms, color=figures.GRAY, linestyle=":", label=f"99th percentile, {percentile_ms:.1f} ms")
    axes.axvline(lifetime_ms, color=figures.RED, linestyle="--", label=f"Lifetime, {lifetime_ms:g} ms")
    axes.set_xlim(0, limit_ms)
    axes.locator_params(axis="y", integer=True)
    figures.add_legend(axes)
    return figure


def plot_link_use(program: ProgramInput, axes: Axes | None = None, link_count: int = _MAX_TICK_COUNT) -> Figure:
    """Draw the pairs of the `link_count` busiest links, as a share of what each could make while the program ran."""
    record = columns.resolve_record(program)
    testbed, pairs = Testbed(record.testbed), columns.extract_pairs(record)
    processor_count = len(testbed.processors)
    keys, indices = np.unique(pairs.link_ends @ (processor_count, 1), return_inverse=True)
    y_label = "Link" if len(keys) <= link_count else f"Link ({link_count} busiest of {len(keys)})"
    height = 1.6 + 0.2 * min(len(keys), link_count)
    figure, axes = figures.prepare_axes(axes, "Pairs heralded (% of the link's mean capacity)", y_label, height)
    if not len(keys):
        figures.show_message(axes, "No pairs")
        return figure
    links = [testbed.links[testbed.neighbors[key // processor_count][key % processor_count]] for key in keys.tolist()]
    status = record.status
    started_s = (status.started_at or status.submitted_at) - status.submitted_at
    duration_s = max(columns.extract_results(record).finished_s.max(initial=pairs.heralded_s.max()) - started_s, 1e-6)
    percent_per_pair = np.array([link.attempt_period_ns / link.success_probability for link in links])
    percent_per_pair *= 100 / SECOND / duration_s
    consumed, unused = (
        np.bincount(indices[mask], minlength=len(keys)) * percent_per_pair
        for mask in (pairs.is_consumed, ~pairs.is_consumed)
    )
    order: Integers = np.argsort(consumed + unused)[-link_count:]
    labels = ["{}\N{EN DASH}{}".format(*links[index].ends) for index in order]
    axes.barh(labels, consumed[order], color=figures.BLUE, label="Consumed")
    axes.barh(labels, unused[order], left=consumed[order], color=figures.RED, label="Not consumed")
    axes.set(xlim=(0, 1.05 * (consumed + unused).max()), ylim=(-0.7, len(order) - 0.3))
    axes.tick_params(axis="y", labelsize="small")
    axes.grid(axis="x", color="#E5E5E5")
    figures.add_legend(axes)
    return figure


def plot_counts(program: ProgramInput, axes: Axes | None = None, outcome_count: int = 16) -> Figure:
    """Draw the `outcome_count` most frequent outcomes, each with one binomial standard error."""
    record = columns.resolve_record(program)
    table, points = record.count_table, record.status.points
    if points is not None:
        table = table.filter(table["point"].to_numpy() == points.first)
    shot_count = int(table["count"].to_numpy().sum())
    shown = table.slice(0, outcome_count).sort_by("outcome")
    x_label = "Outcome" if len(shown) == len(table) else f"Outcome ({len(shown)} most frequent of {len(table):,})"
    figure, axes = figures.prepare_axes(
        axes, x_label, f"Probability{f' at point {points.first}' if points else ''} ({shot_count:,} shots)"
    )
    if not shot_count:
        figures.show_message(axes, "No counts")
        return figure
    figures.mark_approximate_counts(axes, [record.status.sampling_note])
    probabilities = shown["probability"].to_numpy()
    errors = np.sqrt(probabilities * (1 - probabilities) / shot_count)
    axes.bar(range(len(shown)), probabilities, 0.7, yerr=errors, color=figures.BLUE, error_kw={"linewidth": 1})
    labels = [_abbreviate_outcome(outcome) for outcome in shown["outcome"].to_pylist()]
    rotation = 90 if len(labels) * (len(labels[0]) + 1) > 48 else 0
    axes.set_xticks(range(len(labels)), labels, rotation=rotation, family="monospace", fontsize="small")
    axes.grid(axis="y", color="#E5E5E5")
    return figure


def plot_critical_path(program: ProgramInput, axes: Axes | None = None) -> Figure:
    """Draw the phases of `explain_program`."""
    explanation = explain_program(program)
    phases_ms = {phase.replace("_", " "): time_s * 1e3 for phase, time_s in explanation.phases_s.items() if time_s > 0}
    figure, axes = figures.prepare_axes(axes, "Time on the critical path (ms)", "")
    bars = axes.barh(list(phases_ms), list(phases_ms.values()), color=figures.BLUE)
    shares = [f"{time_ms / 1e3 / explanation.total_s:.1%}" for time_ms in phases_ms.values()]
    axes.bar_label(bars, shares, padding=3, fontsize="small")
    axes.margins(x=0.12)
    axes.invert_yaxis()
    return figure


def plot_overview(program: ProgramInput) -> Figure:
    """Return one figure with all five plots."""
    record = columns.resolve_record(program)
    figure = figures.create_figure(10, 10.5)
    panels = figure.subplot_mosaic("TT;PA;LC", height_ratios=(1.2, 1, 1))
    plot_timeline(record, panels["T"])
    plot_critical_path(record, panels["P"])
    plot_pair_ages(record, panels["A"])
    plot_link_use(record, panels["L"], link_count=12)
    plot_counts(record, panels["C"])
    return figure


def _compute_occupancy(starts_s: Floats, ends_s: Floats, edges_s: Floats) -> Floats:
    """Return the mean number of intervals that are open in each bin."""

    def integrate_count(times_s: Floats) -> Floats:
        ordered = np.sort(times_s)
        counts = np.searchsorted(ordered, edges_s)
        integral: Floats = counts * edges_s - np.concatenate(([0], ordered.cumsum()))[counts]
        return integral

    return np.diff(integrate_count(starts_s) - integrate_count(ends_s)) / np.diff(edges_s)


def _abbreviate_outcome(outcome: str) -> str:
    half = _MAX_OUTCOME_LENGTH // 2
    return (
        outcome if len(outcome) <= _MAX_OUTCOME_LENGTH else f"{outcome[:half]}\N{HORIZONTAL ELLIPSIS}{outcome[-half:]}"
    )
