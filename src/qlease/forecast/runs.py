"""The forecast of a whole run on a cluster: the devices' times, and what the runtime adds to them."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from qlease.devices.kernel.loading import list_first_inputs, load_plan
from qlease.forecast.lease_cycle import build_lease_cycle
from qlease.forecast.trials import forecast_run
from qlease.model.part_graph import decode_part_graph
from qlease.model.program import Demand
from qlease.model.purification import extract_pair_noise
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.protocol.estimates import AdmissionEstimate, RunForecast
from qlease.protocol.pacing import compute_lease_window
from qlease.protocol.reports import PartPlan, RunPlan


def forecast_program(
    part_graphs: Sequence[bytes],
    frame_graph: bytes,
    demand: Demand,
    estimate: AdmissionEstimate,
    testbed: Testbed,
    settings: Settings,
) -> RunForecast:
    """`part_graphs` and `frame_graph` are encoded as in `ProgramGraph`."""
    costs, parts = estimate.costs, [PartPlan(index, graph, []) for index, graph in enumerate(part_graphs)]
    operations = (np.frombuffer(decode_part_graph(graph).operations, np.int32) for graph in part_graphs)
    operation_count = 1 + max(int(column.max(initial=0)) for column in operations)
    counts = (operation_count, demand.operation_count // operation_count)
    plan = RunPlan(0, "", 0, *counts, 0, [], estimate.placement, parts, frame=frame_graph, has_frame=bool(frame_graph))
    plan = replace(plan, options=demand.options, pair_noise=demand.pair_noise or extract_pair_noise(testbed))
    run = load_plan(testbed, settings, replace(plan, has_barriers=demand.barrier_ns > 0))
    run = run._replace(inputs=list_first_inputs(run.rows, run.edges), execution_path_ns=int(run.rows["path_ns"].max()))
    cycle = build_lease_cycle(testbed, settings, estimate.placement.collect_processors(), costs.commit_ns)
    forecast = forecast_run(testbed, settings, run, cycle if demand.barrier_ns else None)
    # Each full lease window waits for its first report, which has up to one period of its operations, and the commit.
    window_count = (demand.operation_count - 1) // compute_lease_window(settings, 1)
    reported_ns = min(forecast.physical_time_s * SECOND / (window_count + 1), cycle.period_ns)
    lease_s = window_count * cycle.compute_window_ns(reported_ns) / SECOND
    # Workers compute ahead of the clock, so the slowest of these limits hides the others.
    run_time_s = max(costs.load_factor * forecast.physical_time_s, lease_s, costs.min_duration_s)
    # The placement's commit, and one cycle for the first lease and the last report.
    duration_s = run_time_s + (costs.commit_ns + cycle.mean_ns) / SECOND
    return RunForecast(forecast.pair_count, duration_s, forecast.mean_remote_fidelity)
