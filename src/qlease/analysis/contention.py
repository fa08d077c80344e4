"""How much of a run was spent waiting for other programs.

Lines do not record whom a link served between two heralds of a program. So the recorded operations are replayed on a
model of the idle testbed, on their recorded routes, and with every wait but that for pairs as it was recorded.
"""

from collections import Counter

import numpy as np
from scipy.special import gammainccinv

from qlease.analysis.columns import Floats, Integers, ResultColumns
from qlease.client.records.record import ProgramRecord
from qlease.forecast.dataflow import Dataflow, Edges, RemoteOperation
from qlease.forecast.trials import MAX_EVENT_COUNT, Forecaster
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.protocol.pooling import compute_margin_ns

# An excess is no contention if chance gives it with this probability, beside the model's own error.
_CHANCE_PROBABILITY = 1e-3
_MODEL_ERROR_SHARE = 0.1
_MAX_EVENTS_PER_PAIR = 20


def measure_contention_s(
    record: ProgramRecord,
    settings: Settings,
    results: ResultColumns,
    dependencies: tuple[Integers, Integers],
    path_wait_s: float,
    path_remote_count: int,
) -> float:
    """Return the part of `path_wait_s` that an idle testbed would have saved, or 0 if chance can explain it.

    The `path_remote_count` remote operations of the critical path took `path_wait_s` from readiness to measurement.
    `dependencies` has the rows of predecessors, and those of their successors.
    """
    testbed, (remote_rows,) = Testbed(record.testbed), results.is_remote.nonzero()
    indexes: dict[tuple[int, ...], int] = {}
    routes = record.result_table["route"].take(remote_rows).to_pylist()
    route_indexes = [indexes.setdefault(tuple(route), len(indexes)) for route in routes]
    starts_s = np.where(results.is_remote, results.ready_s, results.executed_s)
    dataflow = _build_dataflow(results, starts_s, dependencies, route_indexes)
    # The margin is meant to be twice the commit latency.
    commit_ns = compute_margin_ns(testbed, settings) // 2
    forecast = Forecaster(testbed, settings, [[route] for route in indexes], commit_ns).forecast_run(
        dataflow, max_event_count=MAX_EVENT_COUNT + _MAX_EVENTS_PER_PAIR * record.pair_table.num_rows
    )
    end_s = max(results.finished_s[remote_rows].max(), results.executed_s.max())
    excess_s = min(float(end_s - starts_s.min()) - forecast.physical_time_s, path_wait_s)
    # The wait is a sum of at least this many generation times, which has a gamma distribution.
    count = max(path_remote_count, *Counter(route_indexes).values())
    chance_share = float(gammainccinv(count, _CHANCE_PROBABILITY)) / count - 1
    return excess_s if excess_s > (chance_share + _MODEL_ERROR_SHARE) * (path_wait_s - excess_s) else 0.0


def _build_dataflow(
    results: ResultColumns, starts_s: Floats, dependencies: tuple[Integers, Integers], route_indexes: list[int]
) -> Dataflow:
    """The nodes are the rows, then the program's start, then the second ends of the remote rows."""
    row_count, (remote_rows,) = len(starts_s), results.is_remote.nonzero()
    seconds = np.full(row_count + 1 + len(remote_rows), -1)
    seconds[remote_rows] = row_count + 1 + np.arange(len(remote_rows))
    roots = np.setdiff1d(np.arange(row_count), dependencies[1])
    sources, targets = np.append(dependencies[0], np.full(len(roots), row_count)), np.append(dependencies[1], roots)
    released_s = np.full(row_count, starts_s.min())
    np.maximum.at(released_s, dependencies[1], results.executed_s[dependencies[0]])
    delays_ns = SECOND * (starts_s - released_s).clip(min=0)[targets]
    # A line has the times of the later end, so each edge is repeated for the second ends of its source and its target.
    edges: list[Edges] = []
    for first in (sources, seconds[sources]):
        for last in (targets, seconds[targets]):
            exists = (first >= 0) & (last >= 0)
            edges.append((first[exists], last[exists], delays_ns[exists]))
    operations = [
        RemoteOperation((row, int(seconds[row])), route_index, False, -1, False, remaining_path_ns=-row)
        for row, route_index in zip(remote_rows.tolist(), route_indexes, strict=True)
    ]
    return Dataflow(np.zeros(len(seconds)), edges, operations)
