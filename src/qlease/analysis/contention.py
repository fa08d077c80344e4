"""How much of a run was spent waiting for other programs.

Lines do not record whom a link served between two heralds of a program. So the recorded operations are replayed on an
idle testbed, on their recorded routes, and with every wait but that for pairs as it was recorded.
"""

import math
from collections import Counter
from statistics import fmean

import numpy as np
import pyarrow.compute as pc
from numpy.typing import NDArray
from scipy.special import gammainccinv

from qlease.analysis.barriers import Barriers
from qlease.analysis.columns import Floats, Integers, ResultColumns, reduce_by_row
from qlease.client.records.record import ProgramRecord
from qlease.devices.kernel import tables
from qlease.devices.kernel.loading import RunTables, build_routes, list_first_inputs
from qlease.forecast.trials import MAX_EVENT_COUNT, forecast_run
from qlease.model.part_graph import REMOTE
from qlease.model.purification import extract_pair_noise
from qlease.model.settings import Settings
from qlease.model.swapping import choose_swapping
from qlease.model.testbed import Testbed, build_program_testbed
from qlease.model.time_units import SECOND

# An excess is no contention if chance gives it with this probability, beside the model's own error.
_CHANCE_PROBABILITY = 1e-3
_MODEL_ERROR_SHARE = 0.1
_MAX_EVENTS_PER_PAIR = 20
# Executions between barriers are alike, so only this many are replayed.
_MAX_REPLAY_COUNT = 8


def measure_contention_s(
    record: ProgramRecord,
    settings: Settings,
    results: ResultColumns,
    dependencies: Integers,
    barriers: Barriers,
    path_wait_s: float,
    path_remote_count: int,
) -> float:
    """Return the part of `path_wait_s` that an idle testbed would have saved, or 0 if chance can explain it.

    The `path_remote_count` remote operations of the critical path took `path_wait_s` from readiness to measurement.
    `dependencies` has the rows of predecessors, and those of their successors. None crosses one of `barriers`.
    """
    stages, (remote_rows,) = barriers.stages, results.is_remote.nonzero()
    selected, stage_count = np.unique(stages[remote_rows]), int(stages.max()) + 1
    ends_s = np.where(results.is_remote, results.finished_s, results.executed_s)
    lengths_s = reduce_by_row(np.fmax, stages, ends_s, stage_count)
    lengths_s -= reduce_by_row(np.fmin, stages, results.started_s, stage_count)
    replayed = selected[:: math.ceil(len(selected) / _MAX_REPLAY_COUNT)]
    idle_s = fmean(_replay_rows(record, settings, results, dependencies, stages == stage) for stage in replayed)
    excess_s = min(float(lengths_s[selected].sum()) - len(selected) * idle_s, path_wait_s)
    # The wait is a sum of at least this many generation times, which has a gamma distribution.
    route_counts = Counter(map(tuple, record.result_table["route"].take(remote_rows).to_pylist()))
    count = max(path_remote_count, *route_counts.values())
    chance_share = float(gammainccinv(count, _CHANCE_PROBABILITY)) / count - 1
    return excess_s if excess_s > (chance_share + _MODEL_ERROR_SHARE) * (path_wait_s - excess_s) else 0.0


def _replay_rows(
    record: ProgramRecord,
    settings: Settings,
    results: ResultColumns,
    dependencies: Integers,
    is_selected: NDArray[np.bool_],
) -> float:
    """Return the mean time of the selected rows on an idle testbed, as a run of their own."""
    testbed, table = Testbed(record.testbed), record.result_table.filter(is_selected)
    results = ResultColumns._make(column[is_selected] for column in results)
    dependencies = (is_selected.cumsum() - 1)[dependencies[:, is_selected[dependencies[1]]]]
    (remote_rows,), indexes = results.is_remote.nonzero(), dict[tuple[int, ...], int]()
    routes = table["route"].take(remote_rows).to_pylist()
    route_indexes = [indexes.setdefault(tuple(route), len(indexes)) for route in routes]
    rows, edges = _build_graph(remote_rows, results.started_s, results.executed_s, dependencies, routes, route_indexes)
    noise = extract_pair_noise(build_program_testbed(testbed, record.status.noise))
    swapping = choose_swapping(testbed, settings, record.status, noise)
    route_records, stops = build_routes(testbed, indexes, swapping)
    pair_counts = pc.list_value_length(table["pairs"].take(remote_rows)).to_numpy()
    route_records["round_count"][route_indexes] = np.log2(pair_counts // route_records["hop_count"][route_indexes])
    graph = (rows, edges, route_records, stops, list_first_inputs(rows, edges))
    run = RunTables(len(rows) - len(remote_rows), 1, 0, True, swapping, *graph)
    event_count = MAX_EVENT_COUNT + _MAX_EVENTS_PER_PAIR * record.pair_table.num_rows
    return forecast_run(testbed, settings, run, max_event_count=event_count).physical_time_s


def _build_graph(
    remote_rows: Integers,
    starts_s: Floats,
    executed_s: Floats,
    dependencies: Integers,
    routes: list[list[int]],
    route_indexes: list[int],
) -> tuple[tables.Records, tables.Records]:
    """Return a row for each result, which lasts from its last predecessor to its start, and then the remote ends."""
    count = len(starts_s)
    released_s = np.full(count, starts_s.min())
    np.maximum.at(released_s, dependencies[1], executed_s[dependencies[0]])
    rows = np.zeros(count + 2 * len(remote_rows), tables.ROW)
    rows["operation"][:count], rows["duration_ns"][:count] = range(count), SECOND * (starts_s - released_s).clip(min=0)
    sources, targets = [], []
    for side in (0, 1):
        indices, lasts = count + 2 * np.arange(len(remote_rows)) + side, np.arange(count)
        ends, lasts[remote_rows] = rows[count + side :: 2], indices
        ends["operation"], ends["kind"], ends["path_ns"] = count + np.arange(len(ends)), REMOTE + side, -remote_rows
        ends["processor"], ends["first_route"], ends["route_count"] = (
            [route[-side] for route in routes],
            route_indexes,
            1,
        )
        sources += [remote_rows, lasts[dependencies[0]]]
        targets += [indices, dependencies[1]]
    edges = np.zeros(sum(map(len, sources)), tables.EDGE)
    edges["target"] = np.concatenate(targets)[np.concatenate(sources).argsort()]
    rows["edge_count"] = np.bincount(np.concatenate(sources), minlength=len(rows))
    rows["first_edge"] = rows["edge_count"].cumsum() - rows["edge_count"]
    rows["input_count"] = np.bincount(edges["target"], minlength=len(rows)).clip(min=1)
    return rows, edges
