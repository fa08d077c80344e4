"""Converts between the `Demand` of one execution and that of several."""

from collections.abc import Callable
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from qlease.model.program import Demand, PathLength

_ADDITIVE_FIELDS = (
    "operation_count",
    "remote_operation_count",
    "sampling_cost_s",
    "output_bytes",
    "source_operation_count",
    "source_remote_operation_count",
    "total_local_ns",
    "max_remote_depth",
    "max_correction_depth",
    *PathLength._fields,
)


def repeat_demand(demand: Demand, count: int) -> Demand:
    """Return the demand of `count` times as many executions. Their graph is the same."""
    repeated = _convert_totals(demand, lambda value, increment: value * count + (count - 1) * increment)
    return replace(repeated, repetition_count=demand.repetition_count and demand.repetition_count * count)


def extract_repetition(demand: Demand) -> Demand:
    """Return the demand of one of the `repetition_count` executions, or `demand` if that field is unset."""
    if not (count := demand.repetition_count):
        return demand

    def divide_total(total: float, increment: float) -> float:
        total -= (count - 1) * increment
        return total // count if isinstance(total, int) else total / count

    return replace(
        _convert_totals(demand, divide_total), repetition_count=UNSET, barrier_ns=0, default_executions=UNSET
    )


def _convert_totals(demand: Demand, convert: Callable[[Any, Any], Any]) -> Demand:
    """`convert` gets each total, and the increment by which a later execution's share of it exceeds the first's."""
    increments = {name: -value for name, value in demand.overlap._asdict().items()} if demand.overlap else {}
    increments["local_path_ns"] = increments.get("local_path_ns", 0) + demand.barrier_ns
    totals = {
        name: convert(value, increments.get(name, 0))
        for name in _ADDITIVE_FIELDS
        if (value := getattr(demand, name)) not in (None, UNSET)
    }
    edges, signal_edges = (
        tuple((first, second, convert(weight, 0)) for first, second, weight in rows)
        for rows in (demand.edges, demand.signal_edges)
    )
    part_depths = tuple((convert(gates, 0), convert(measurements, 0)) for gates, measurements in demand.part_depths)
    return replace(demand, edges=edges, signal_edges=signal_edges, part_depths=part_depths, **totals)
