"""How much of a run was spent waiting for other programs.

Lines do not record whom a link served between two heralds of a program. So the recorded operations are replayed on an
idle testbed, on their recorded routes, and with every wait but that for pairs as it was recorded.
"""

from collections import Counter

import numpy as np
import pyarrow.compute as pc
from scipy.special import gammainccinv

from qlease.analysis.barriers import Barriers
from qlease.analysis.columns import Floats, Integers, ResultColumns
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
    testbed, (remote_rows,) = Testbed(record.testbed), results.is_remote.nonzero()
    indexes: dict[tuple[int, ...], int] = {}
    routes = record.result_table["route"].take(remote_rows).to_pylist()
    route_indexes = [indexes.setdefault(tuple(route), len(indexes)) for route in routes]
    starts_s, executed_s = results.started_s, results.executed_s
    # Each barrier is one more row, which starts when the last operation before it has acted.
    barrier_times_s = barriers.compute_times_s(results)
    times_s = (np.append(starts_s, barrier_times_s), np.append(executed_s, barrier_times_s))
    dependencies = np.hstack((dependencies, barriers.list_join_edges()))
    rows, edges = _build_graph(remote_rows, *times_s, dependencies, routes, route_indexes)
    noise = extract_pair_noise(build_program_testbed(testbed, record.status.noise))
    swapping = choose_swapping(testbed, settings, record.status, noise)
    route_records, stops = build_routes(testbed, indexes, swapping)
    pair_counts = pc.list_value_length(record.result_table["pairs"].take(remote_rows)).to_numpy()
    route_records["round_count"][route_indexes] = np.log2(pair_counts // route_records["hop_count"][route_indexes])
    graph = (rows, edges, route_records, stops, list_first_inputs(rows, edges))
    run = RunTables(len(rows) - len(remote_rows), 1, 0, True, swapping, *graph)
    event_count = MAX_EVENT_COUNT + _MAX_EVENTS_PER_PAIR * record.pair_table.num_rows
    forecast = forecast_run(testbed, settings, run, max_event_count=event_count)
    end_s = max(results.finished_s[remote_rows].max(), results.executed_s.max())
    excess_s = min(float(end_s - starts_s.min()) - forecast.physical_time_s, path_wait_s)
    # The wait is a sum of at least this many generation times, which has a gamma distribution.
    count = max(path_remote_count, *Counter(route_indexes).values())
    chance_share = float(gammainccinv(count, _CHANCE_PROBABILITY)) / count - 1
    return excess_s if excess_s > (chance_share + _MODEL_ERROR_SHARE) * (path_wait_s - excess_s) else 0.0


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
