"""Models how strongly the random waits of an execution correlate its shots; see journal/default-executions.md.

The *shot correlation* of a statistic is the share of one shot's variance that lies between executions. This module
estimates the largest one over all statistics. A measured bit depends on the waits only through the errors that they
cause, so the correlation of those errors bounds it whatever the gates are.
"""

import functools
import math
from collections.abc import Sequence
from typing import NamedTuple

from qlease.model.fidelity import compute_pair_fidelity
from qlease.model.program import Demand
from qlease.model.settings import Settings
from qlease.model.slots import compute_booking_limit
from qlease.model.swapping import MAX_BACKOFF_FACTOR
from qlease.model.testbed import LinkSpec, ProgramNoise, QubitNoise, Testbed
from qlease.model.time_units import SECOND
from qlease.scheduler.performance.route_set import RouteSet

# The gates that hold a link at once share its queue, and so do about half as many again that follow them.
_QUEUE_FACTOR = 1.5
# The largest variance over mean of max(X, 0) for a normal X of any mean, in standard deviations of X.
_JOIN_DISPERSION_FACTOR = 0.87


class _PairDecay(NamedTuple):
    """A program's `noise` may replace the coherence time, and the `initial_fidelity` of every link."""

    coherence_ns: int
    initial_fidelity: float | None

    def get_initial_fidelity(self, link: LinkSpec) -> float:
        return self.initial_fidelity or link.initial_fidelity


def estimate_shot_correlation(
    demand: Demand,
    routes: RouteSet,
    testbed: Testbed,
    settings: Settings,
    idle_error_rate: float,
    join_wait_count: float,
) -> float:
    """Return a value from 0 to 1. Unless `demand` is pinned, it assumes the worst devices on the hops of `routes`.

    `demand` has one execution, `testbed` is the cluster's, and `idle_error_rate` is that of `sum_error_rates`.
    `join_wait_count` is that of `count_join_waits`.
    """
    if not demand.edges or not testbed.links:
        return 0.0
    noise = demand.options.noise or ProgramNoise()
    coherence_ns = testbed.scale_coherence(noise.memory_coherence_ms or testbed.spec.memory_coherence_ms)
    decay = _PairDecay(coherence_ns, noise.initial_fidelity)
    hop_count, links = routes.hop_count, _list_distinct_links(testbed)
    if demand.pinned_processors and routes.profiles:
        links = tuple(testbed.links[index] for profile in routes.profiles for index in profile.links)
    # Given an exponential wait, the errors have a Poisson distribution. If their mean is m, the squared maximal
    # correlation of the two is m / (1 + m), and independent waits together have the largest of their values.
    dispersion_ns = _estimate_wait_dispersion_ns(links, routes, settings)
    if retries_ns := join_wait_count * dispersion_ns * bool(idle_error_rate):
        variance = retries_ns * _estimate_mean_wait_ns(links, routes)
        # A join's wait is normal if its chains expect a retry, and otherwise it is one rare retry.
        wait_ns = min(math.sqrt(variance) / _JOIN_DISPERSION_FACTOR, retries_ns)
        # A measured qubit also relaxes during its measurement. Its readout errors count as a constant wait too.
        measurement_ns, readout_error = _find_best_measurement(testbed)
        readout_error = readout_error if noise.readout_error is None else noise.readout_error
        wait_ns += measurement_ns + readout_error * sum(demand.qubit_counts) / idle_error_rate
        dispersion_ns = max(dispersion_ns, variance / wait_ns)
    error_count = idle_error_rate * dispersion_ns
    terms_ns = _list_storage_times_ns(links, hop_count, routes.round_count, testbed, settings.is_pooling)
    if settings.is_pooling:
        terms_ns.append(2 * hop_count * _estimate_spare_age_deviation_ns(demand, links, routes, testbed))
    storage_correlation = _estimate_storage_correlation(links, hop_count, routes.round_count, terms_ns, decay)
    storage_correlation *= _estimate_queue_factor(demand, routes, testbed, settings)
    choice_correlation = max((_estimate_choice_correlation(edge, testbed, decay) for edge in routes.edges), default=0)
    return min(error_count / (1 + error_count) + storage_correlation + choice_correlation, 1.0)


@functools.lru_cache(maxsize=8)
def _list_distinct_links(testbed: Testbed) -> tuple[LinkSpec, ...]:
    """Return one link for each set of parameters, so that the time per program does not grow with the testbed."""
    return tuple({link._replace(ends=(0, 0)): link for link in testbed.links}.values())


@functools.lru_cache(maxsize=8)
def _find_best_measurement(testbed: Testbed) -> tuple[int, float]:
    """Return the shortest duration of a measurement, and the lowest readout error."""
    specs = testbed.processors
    return min(spec.measurement_duration_ns for spec in specs), min(spec.noise.readout_error for spec in specs)


def sum_error_rates(demand: Demand, testbed: Testbed) -> float:
    """Return the errors per nanosecond while every data qubit is idle. `testbed` has the program's `noise`."""
    if not testbed.has_relaxation:
        return 0.0
    rates = [_compute_error_rate(processor.noise) for processor in testbed.processors]
    if demand.pinned_processors is None:
        return max(rates) * sum(demand.qubit_counts)
    return sum(rates[index] * count for index, count in zip(demand.pinned_processors, demand.qubit_counts, strict=True))


def _compute_error_rate(noise: QubitNoise) -> float:
    """Return the rate of decays, and of the phase flips that make up the rest of the decoherence."""
    return noise.relaxation_rate + max(noise.decoherence_rate - noise.relaxation_rate / 2, 0) / 2


def _compute_generation_variance(link: LinkSpec) -> float:
    """Return the variance of the geometric time to one pair, in square nanoseconds."""
    return link.mean_generation_ns * max(link.mean_generation_ns - link.attempt_period_ns, 0)


def _estimate_mean_wait_ns(links: Sequence[LinkSpec], routes: RouteSet) -> float:
    """Return the mean time for the pair of the slowest route."""
    return max([*(SECOND * item.pair_s for item in routes.profiles), *(link.mean_generation_ns for link in links)])


def _estimate_wait_dispersion_ns(links: Sequence[LinkSpec], routes: RouteSet, settings: Settings) -> float:
    """Return the variance of the wait for a route's pair over its mean, which a sum of such waits shares.

    The number of attempts is geometric, and each round of purification succeeds with a probability of at least 1/2.
    """
    retries_s = (
        item.pair_s * (1 - 1 / item.attempt_count / (2 if item.round_count else 1)) for item in routes.profiles
    )
    generation_ns = max(_compute_generation_variance(link) / link.mean_generation_ns for link in links)
    if settings.policy == "reserve-ahead" and settings.claim_protocol == "try-release":
        # Each retry backs off for longer than the one before.
        count = min(max((item.attempt_count for item in routes.profiles), default=1), MAX_BACKOFF_FACTOR)
        generation_ns += (count - 1) * count * max(link.mean_generation_ns for link in links)
    return generation_ns + SECOND * max(retries_s, default=0)


def _list_storage_times_ns(
    links: Sequence[LinkSpec], hop_count: int, round_count: int, testbed: Testbed, is_pooling: bool = False
) -> list[float]:
    """Return the means of the exponential terms of a lone pair's storage time."""
    scale_ns = math.sqrt(max(map(_compute_generation_variance, links)))
    if round_count:
        # Even a link without random waits repeats failed rounds.
        scale_ns = max(link.mean_generation_ns for link in links) * 2**round_count
    scale_ns = min(scale_ns, testbed.lifetime_ns)
    # While `count` pairs wait with both halves, the next of the other hops heralds after an exponential time.
    terms_ns = [2 * count * scale_ns / (hop_count - count) for count in range(1, hop_count)]
    # The birth of a hop's spare, which has two halves, varies by about one generation time.
    terms_ns += [2 * scale_ns] * hop_count * is_pooling
    # A kept input waits with both halves for the other, which has half of the hop's pairs.
    return terms_ns + [scale_ns] * hop_count * (round_count > 0)


def _estimate_spare_age_deviation_ns(
    demand: Demand, links: Sequence[LinkSpec], routes: RouteSet, testbed: Testbed
) -> float:
    """Return an upper bound of the standard deviation of a spare's age at its use: half of the range of that age.

    A link replaces a spare at the end of its window. So the smallest variation of a gate's start time can select
    either the oldest or the newest spare, on all hops at once.
    """
    has_failing_swaps = any(
        testbed.processors[index].swap_success_probability < 1
        for edge in routes.edges
        for route in edge
        for index in route[1:-1]
    )
    if not has_failing_swaps and not any(map(_compute_generation_variance, links)):
        return 0.0
    max_age_ns = max((profile.window_ns for profile in routes.profiles), default=testbed.lifetime_ns)
    if demand.remote_operation_count == 1 and not demand.signal_edges and not has_failing_swaps:
        # An execution starts without spares, and only local operations precede this attempt.
        max_age_ns = min(max_age_ns, demand.local_path_ns)
    return max(max_age_ns, 0) / 2


def _estimate_storage_correlation(
    links: Sequence[LinkSpec], hop_count: int, round_count: int, terms_ns: Sequence[float], decay: _PairDecay
) -> float:
    """Return the correlation of one remote gate's pair error. `terms_ns` are the deviations of its storage time."""
    if not any(terms_ns):
        return 0.0
    # Purification may leave storage as the only source of an error.
    fidelities = [1.0 if round_count else max(map(decay.get_initial_fidelity, links))] * hop_count
    fidelity = compute_pair_fidelity(fidelities, sum(terms_ns), decay.coherence_ns)
    # The fidelity falls by at most 3/4 per coherence time.
    variance = sum((0.75 * term_ns / decay.coherence_ns) ** 2 for term_ns in terms_ns)
    return _compute_variance_share(variance, fidelity)


def _estimate_queue_factor(demand: Demand, routes: RouteSet, testbed: Testbed, settings: Settings) -> float:
    """Return the factor by which the program's concurrent gates raise the storage correlation of a lone one.

    One slow hop delays every gate in its queue, so their errors are correlated with each other too.
    """
    gate_count = min(demand.remote_operation_count - demand.remote_depth + 1, sum(demand.qubit_counts) // 2)
    if gate_count <= 1 or not (links := {index for profile in routes.profiles for index in profile.links}):
        return 1.0
    if settings.policy == "greedy":
        # Without bookings, only the slots limit the gates whose pairs wait.
        ends = (end for index in links for end in testbed.links[index].ends)
        return _QUEUE_FACTOR * min(gate_count, max(testbed.processors[end].communication_qubits for end in ends))
    return min(gate_count, _QUEUE_FACTOR * max(compute_booking_limit(testbed, index) for index in links))


def _estimate_choice_correlation(routes: Sequence[Sequence[int]], testbed: Testbed, decay: _PairDecay) -> float:
    """Return the correlation of the pair error of a gate that may take any of `routes`."""
    if len(routes) == 1:
        return 0.0
    fidelities = []
    for route in routes:
        links = [testbed.links[index] for index in testbed.list_route_links(route)]
        storage_ns = sum(_list_storage_times_ns(links, len(links), 0, testbed))
        initial_fidelities = map(decay.get_initial_fidelity, links)
        fidelities.append(compute_pair_fidelity(initial_fidelities, storage_ns, decay.coherence_ns))
    lowest, highest = min(fidelities), max(fidelities)
    return _compute_variance_share(((highest - lowest) / 2) ** 2, (highest + lowest) / 2)


def _compute_variance_share(variance: float, fidelity: float) -> float:
    """Return the share of a pair error's variance that a `variance` of its fidelity causes."""
    return variance / (fidelity * (1 - fidelity)) if fidelity < 1 else 0.0
