"""The forecast of a whole run on a cluster: the devices' times, and what the runtime adds to them."""

from collections.abc import Sequence

from qlease.forecast.lease_cycle import build_lease_cycle
from qlease.forecast.program_dataflow import build_dataflow, count_operations
from qlease.forecast.trials import Forecaster
from qlease.model.program import Demand
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.protocol.estimates import AdmissionEstimate, RunForecast
from qlease.protocol.pacing import compute_lease_window


def forecast_program(
    part_graphs: Sequence[bytes],
    frame_graph: bytes,
    demand: Demand,
    estimate: AdmissionEstimate,
    testbed: Testbed,
    settings: Settings,
) -> RunForecast:
    """`part_graphs` and `frame_graph` are encoded as in `ProgramGraph`."""
    placement, costs = estimate.placement, estimate.costs
    dataflow = build_dataflow(part_graphs, frame_graph, [testbed.processors[index] for index in placement.processors])
    execution_count = demand.operation_count // count_operations(part_graphs)
    cycle = build_lease_cycle(testbed, settings, costs.commit_ns)
    forecaster = Forecaster(testbed, settings, placement.routes, costs.commit_ns)
    forecast = forecaster.forecast_run(dataflow, execution_count, cycle if demand.barrier_ns else None)
    # Each full lease window waits for its first report, which has up to one period of its operations, and the commit.
    window_count = (demand.operation_count - 1) // compute_lease_window(settings, 1)
    reported_ns = min(forecast.physical_time_s * SECOND / (window_count + 1), cycle.period_ns)
    lease_s = window_count * (reported_ns + cycle.mean_ns) / SECOND
    # Workers compute ahead of the clock, so the slowest of these limits hides the others.
    run_time_s = max(costs.load_factor * forecast.physical_time_s, lease_s, costs.min_duration_s)
    # The placement's commit, and one cycle for the first lease and the last report.
    duration_s = run_time_s + (costs.commit_ns + cycle.mean_ns) / SECOND
    return RunForecast(forecast.pair_count, duration_s, forecast.mean_remote_fidelity)
