"""How long admission allows a placed program beside the programs that already run, from its `Demand` alone."""

import numpy as np
from scipy.special import gammainccinv

from qlease.ledger.finality import compute_min_lookahead_ns
from qlease.model.program import Demand
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.estimates import AdmissionEstimate, RuntimeCosts
from qlease.protocol.pacing import (
    BACKBONE_DELAY_NS,
    BUSIEST_PACING,
    DEADLINE_SAFETY_FACTOR,
    choose_pacing,
    compute_lease_window,
    compute_loaded_lookahead_ns,
    compute_path_ns,
    compute_slowest_cycle_ns,
)
from qlease.scheduler.admission.sampling_deadlines import compute_sampling_reserve_s
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import FloatArray, Network
from qlease.scheduler.placement.planner import Plan

# The commits and the batching of the first lease and the last report.
_START_AND_FINISH_NS = 35 * MILLISECOND
# A closed queueing network stays below the lesser of its bounds where they are close. The norm with this exponent
# of the chain time and the busiest resource's time interpolates between them.
_NORM_EXPONENT = 1.7
# The real time that the workers and one shard need for a remote operation, and for each of its pairs.
# These are about three times the values from a current server's cores; see journal/bugs/deadline-ignored-host-time.md.
_HOST_OPERATION_S = 30e-6
_HOST_PAIR_S = 5e-6
# A public estimate uses these measured means; see journal/bugs/estimate-ignored-local-operations.md.
_MEAN_HOST_LOCAL_S = 3.8e-6
_MEAN_HOST_REMOTE_S = 7e-6
_MEAN_HOST_PAIR_S = 4e-6
# The round trips between a worker and the coordinators for the plan, the first lease and the last report.
_START_AND_FINISH_ROUND_TRIP_COUNT = 8
# The probability with which the random generation times of a program may exceed what its deadline allows for them.
_GENERATION_OVERRUN_PROBABILITY = 1e-4


def estimate_start_and_finish_s(network: Network) -> float:
    return network.testbed.scale_host_duration(_START_AND_FINISH_NS) / SECOND + 2 * float(network.one_way_delay_s.max())


def estimate_duration_s(network: Network, footprint: Footprint, load: Load, phase_factor: float = 1.0) -> float:
    """Return the expected time of a program while the programs of `load` share its resources."""
    competing_s = _estimate_competing_s(footprint, load)
    return phase_factor * _estimate_device_time_s(network, footprint, competing_s) + estimate_start_and_finish_s(
        network
    )


def _estimate_competing_s(footprint: Footprint, load: Load) -> FloatArray:
    """Other programs take their share of a resource for as long as this one runs, or until their work ends."""
    resources = footprint.resources
    return np.minimum(load.backlog_s[resources], load.utilization[resources] * footprint.duration_s)


def _estimate_device_time_s(network: Network, footprint: Footprint, competing_s: FloatArray | float) -> float:
    resource_s = float(((footprint.work_s + competing_s) * footprint.delay_factors).max(initial=0))
    return float(np.linalg.norm([footprint.max_chain_s, resource_s], _NORM_EXPONENT))


def estimate_lease_time_s(network: Network, footprint: Footprint) -> float:
    """Return the time that the lease window alone takes. It dominates when nearly all operations are local.

    The window advances once per cycle of a report, its commit, the next lease's commit and a round trip.
    A deadline must hold under any later load, so it counts the slowest cycle.
    """
    demand, pacing = footprint.demand, choose_pacing(1, 1, 0)
    cycle_s = (pacing.report_interval_ns + 2 * pacing.hold_ns) / SECOND + 2 * float(network.one_way_delay_s.max())
    if demand.deadline_s is not None:
        cycle_s = (compute_slowest_cycle_ns(network.testbed) + footprint.spans_regions * BACKBONE_DELAY_NS) / SECOND
    return max(demand.operation_count / _compute_idle_window(network, demand) - 1, 0) * cycle_s


def _estimate_wave_time_s(network: Network, demand: Demand) -> float:
    """Return a bound on what the lease window adds if it cannot hold an operation on every qubit at once."""
    window = _compute_idle_window(network, demand)
    return (demand.total_local_ns or 0) / SECOND / window if sum(demand.qubit_counts) > window else 0.0


def _compute_idle_window(network: Network, demand: Demand) -> int:
    return max(compute_lease_window(network.model.settings, 1) // (demand.lease_divisor or 1), 1)


def estimate_host_time_s(network: Network, footprint: Footprint) -> float:
    """Return the real time that a program needs, however fast the declared devices are."""
    operation_s = footprint.demand.remote_operation_count * _HOST_OPERATION_S
    return network.model.has_real_hosts * (operation_s + footprint.pair_count * _HOST_PAIR_S)


def _estimate_mean_host_time_s(network: Network, footprint: Footprint) -> float:
    """Return `estimate_host_time_s` without its margin, and with the local operations."""
    demand = footprint.demand
    local_s = (demand.operation_count - demand.remote_operation_count) * _MEAN_HOST_LOCAL_S
    remote_s = demand.remote_operation_count * _MEAN_HOST_REMOTE_S + footprint.pair_count * _MEAN_HOST_PAIR_S
    return network.model.has_real_hosts * (local_s + remote_s)


def estimate_run_time_s(network: Network, footprint: Footprint, load: Load) -> float:
    """Return `estimate_duration_s`, extended where the lease window or the workers also limit the program."""
    bounds_s = [
        estimate_duration_s(network, footprint, load, footprint.demand.phase_factor)
        + _estimate_wave_time_s(network, footprint.demand),
        estimate_lease_time_s(network, footprint),
    ]
    return max(float(np.linalg.norm(bounds_s, _NORM_EXPONENT)), estimate_host_time_s(network, footprint))


def estimate_network_time_s(network: Network, footprint: Footprint) -> float:
    """Return the time that the measured round trips take, however fast the declared devices are."""
    round_trips, processors = network.model.round_trips, footprint.processors
    controller_ns, relay_ns = (
        int(item[processors].max(initial=0)) for item in (round_trips.controller_ns, round_trips.relays_ns)
    )
    # An executor confirms the plan, and the first event is one lead later.
    start_ns = controller_ns // 2 + compute_path_ns(
        int(round_trips.controller_ns.max()), int(round_trips.relays_ns.max())
    )
    return (start_ns + _START_AND_FINISH_ROUND_TRIP_COUNT * relay_ns) / SECOND


def add_network_time_s(network: Network, footprint: Footprint, run_time_s: float) -> float:
    """Return `run_time_s` with the measured round trips. Workers compute ahead, so the two overlap."""
    network_s = estimate_network_time_s(network, footprint)
    return float((run_time_s**_NORM_EXPONENT + network_s**_NORM_EXPONENT) ** (1 / _NORM_EXPONENT))


def estimate_reserve_s(network: Network, footprint: Footprint, run_time_s: float) -> float:
    """Return what a deadline must allow beyond `DEADLINE_SAFETY_FACTOR` times `run_time_s`.

    That is the sampling, one failover, the delays of loaded hosts, and the upper tail of the generation times where the
    factor does not cover it.
    """
    tail_s = 0.0
    if pair_s := footprint.max_pair_s:
        # The sum of this many exponential generation times has a gamma distribution.
        count = max(min(run_time_s / pair_s, footprint.demand.remote_operation_count), 1)
        tail_s = pair_s * (float(gammainccinv(count, _GENERATION_OVERRUN_PROBABILITY)) - count)
    uncovered_s = max(tail_s - (DEADLINE_SAFETY_FACTOR - 1) * run_time_s, 0)
    sampling_s = compute_sampling_reserve_s(footprint.demand.sampling_cost_s, network.model)
    return sampling_s + estimate_load_delay_s(network, footprint) + uncovered_s


def estimate_load_delay_s(network: Network, footprint: Footprint) -> float:
    """Return what other programs can add to a start and an end: the controller's lookahead and the slowest pacing."""
    testbed = network.testbed
    lookahead_ns = max(compute_loaded_lookahead_ns(testbed), compute_min_lookahead_ns(testbed, network.model.settings))
    lookahead_ns += footprint.spans_regions * BACKBONE_DELAY_NS
    return (lookahead_ns + BUSIEST_PACING.report_interval_ns + BUSIEST_PACING.hold_ns) / SECOND


def build_estimate(network: Network, plan: Plan, load: Load, queue_wait_s: float, commit_ns: int) -> AdmissionEstimate:
    footprint = plan.footprint
    idle_s = _estimate_device_time_s(network, footprint, 0.0)
    loaded_s = _estimate_device_time_s(network, footprint, _estimate_competing_s(footprint, load))
    min_duration_s = max(_estimate_mean_host_time_s(network, footprint), estimate_network_time_s(network, footprint))
    return AdmissionEstimate(
        placement=plan.placement,
        mean_hop_count=footprint.mean_hop_count,
        queue_wait_s=queue_wait_s,
        duration_s=add_network_time_s(network, footprint, estimate_run_time_s(network, footprint, load)),
        costs=RuntimeCosts(loaded_s / idle_s if idle_s else 1.0, min_duration_s, commit_ns),
    )
