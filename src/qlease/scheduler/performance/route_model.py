"""The expected cost of one remote operation on a route, from the timing that the devices enforce."""

import functools
import math
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from scipy.special import gammainc

from qlease.model.sequential_swapping import compute_sequential_window_ns, has_sequential_hops, is_generated_in_reverse
from qlease.model.settings import Settings
from qlease.model.slots import list_demand_times_ns, needs_slot_claim
from qlease.model.testbed import LinkSpec, Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.model.timing import RouteTiming, compute_route_timing
from qlease.protocol.pooling import compute_margin_ns, compute_pool_round, compute_pool_timing
from qlease.scheduler.performance.round_trips import RoundTrips

Route = tuple[int, ...]

# A route on which fewer attempts succeed would exhaust the pair entries that a lease reserves.
MIN_SUCCESS_PROBABILITY = 0.001
# The part of a lifetime that is lost because two workers know each other's clocks only within a round trip.
CLOCK_MARGIN_NS = MILLISECOND
_CACHED_ROUTE_COUNT = 16_384


class RouteProfile(NamedTuple):
    """Expected values for one remote operation.

    `window_probability` is the probability that all hops herald within their windows, the narrowest of which is
    `window_ns`. `attempt_count` also counts the attempts lost to failed swaps. On an idle testbed, `pair_s` passes from
    readiness to the measurement, and `correction_s` from there to the correction. At each processor of the route,
    halves occupy a communication qubit for `half_waits_s` while they wait for the other hops.
    """

    links: tuple[int, ...]
    window_ns: int
    window_probability: float
    attempt_count: float
    pair_s: float
    correction_s: float
    half_waits_s: tuple[float, ...]
    is_usable: bool


class RouteModel:
    """Computes and caches the `RouteProfile` of the routes of one testbed. `margin_ns` shortens every window.

    `failover_ns` is the time for which the failure of a coordinator can stop a program. Without `has_real_hosts`, as in
    the simulator, computation takes no time. Only `round_trips` changes, and no profile depends on it.
    """

    def __init__(
        self,
        testbed: Testbed,
        settings: Settings,
        worker_count: int = 1,
        failover_ns: int = 0,
        has_real_hosts: bool = False,
    ) -> None:
        self.worker_count = worker_count
        self.has_real_hosts = has_real_hosts
        self.failover_ns = failover_ns
        self.testbed = testbed
        self.settings = settings
        self.round_trips = RoundTrips(testbed)
        clock_margin_ns = CLOCK_MARGIN_NS * (worker_count > 1)
        self.margin_ns = compute_margin_ns(testbed, settings) if settings.is_pooling else clock_margin_ns
        self._generation_ns = [link.mean_generation_ns for link in testbed.links]
        self.get_profile = functools.lru_cache(_CACHED_ROUTE_COUNT)(self._compute_profile)
        self.needs_slot_claim = functools.lru_cache(_CACHED_ROUTE_COUNT)(
            functools.partial(needs_slot_claim, testbed, settings)
        )

    def describe_defect(self, route: Route) -> str:
        """Return why `route` is not usable, with the numbers."""
        timing, profile = compute_route_timing(self.testbed, route), self.get_profile(route)
        budget = (
            f"on the {len(route) - 1}-hop route from processor {route[0]} to processor {route[-1]}, feed-forward takes "
            f"{timing.feed_forward_ns / MILLISECOND:.3g} ms "
            f"and propagation {timing.propagation_ns / MILLISECOND:.3g} ms"
        )
        remedy = ""
        if self.settings.is_pooling:
            trip_ms = compute_pool_timing(self.testbed, route, self.margin_ns).trip_ns / MILLISECOND
            budget += (
                f", with a latency margin of {self.margin_ns / MILLISECOND:.2f} ms, "
                f"after {trip_ms:.2f} ms from herald to reservation under reserve-after-herald"
            )
        elif self.margin_ns and (exact := RouteModel(self.testbed, self.settings).get_profile(route)).is_usable:
            factor = 10 ** math.ceil(math.log10(10 * self.margin_ns / max(exact.window_ns, 1)))
            budget += f", and the workers' clocks are uncertain by {self.margin_ns / MILLISECOND:g} ms"
            remedy = f"; a time_scale of {factor * self.testbed.spec.time_scale:g} works, as does a single worker"
        lifetime = f"the pair lifetime of {self.testbed.lifetime_ns / MILLISECOND:g} ms"
        if profile.window_ns < 0:
            return f"{budget}, which exceeds {lifetime}{remedy}"
        if profile.window_probability < MIN_SUCCESS_PROBABILITY:
            return (
                f"{budget}; that leaves {profile.window_ns / MILLISECOND:.3g} ms of {lifetime}, in which all hops "
                f"succeed with probability {profile.window_probability:.2g} (minimum {MIN_SUCCESS_PROBABILITY}){remedy}"
            )
        return (
            f"an attempt on the route from processor {route[0]} to processor {route[-1]} heralds in time and survives "
            f"its swaps with probability {1 / profile.attempt_count:.2g} (minimum {MIN_SUCCESS_PROBABILITY})"
        )

    def _compute_profile(self, route: Route) -> RouteProfile:
        testbed = self.testbed
        links = tuple(testbed.list_route_links(route))
        specs = [testbed.links[link] for link in links]
        timing = compute_route_timing(testbed, route)
        demands_ns = list_demand_times_ns(testbed, route)
        step = -1 if is_generated_in_reverse(testbed, self.settings, route) else 1
        windows_ns, trip_ns = self._compute_windows_ns(route, timing, demands_ns, step)
        window_ns, window_probability = min(windows_ns), self._compute_window_probability(specs[::step], windows_ns)
        swap_probability = math.prod(testbed.processors[index].swap_success_probability for index in route[1:-1])
        success_probability = window_probability * swap_probability
        # An unusable route's cost must not swamp the sums of the load.
        attempt_count = 1 / max(success_probability, MIN_SUCCESS_PROBABILITY / 10)
        generation_ns = [self._generation_ns[link] for link in links]
        completion_ns = self._compute_completion_ns(generation_ns[::step], specs[::step], max(*windows_ns, 0))
        measurement_ns = max(
            testbed.processors[index].gate_duration_ns + testbed.processors[index].measurement_duration_ns
            for index in route
        )
        attempt_ns = 2 * max(spec.delay_ns for spec in specs) + max(demands_ns) + completion_ns + measurement_ns
        if len(links) > 1:
            # The probe and the booking each cross the route, and news of the last pair three quarters of it.
            attempt_ns += 2.75 * timing.propagation_ns + measurement_ns
        if trip_ns:
            # A pool generates during the trips of the operation before.
            attempt_ns = max(completion_ns - timing.feed_forward_ns, trip_ns)
        if needs_claim := needs_slot_claim(testbed, self.settings, route):
            # The claim crosses the route. For a pool, so do the probe and the demand.
            attempt_ns += (3 if trip_ns else 1) * timing.propagation_ns
        pair_ns = attempt_ns * attempt_count
        if trip_ns and (pool_round := compute_pool_round(testbed, route, self.margin_ns)):
            # Pairs that miss their window keep their slots until the next round.
            pair_ns += attempt_count * (1 - window_probability) * max(pool_round.period_ns - attempt_ns, 0)
        correction_ns = max(timing.feed_forward_ns - measurement_ns, 0)
        if self.settings.correction_mode == "frame":
            # A frame needs the bits of both ends, so either end waits for the bit of the slower one.
            first, last = testbed.processors[route[0]], testbed.processors[route[-1]]
            correction_ns += abs(first.one_way_delay_ns - last.one_way_delay_ns) // 2
        spread = _compute_spread(specs, self.settings)
        half_waits_ns = _list_half_waits_ns(specs, spread, completion_ns, max(window_ns, 0), timing.propagation_ns)
        slot_waits_ns = [wait_ns * attempt_count for wait_ns in half_waits_ns]
        if needs_claim:
            # A claimed slot serves no other route during the whole attempt.
            idle_ns = [max(pair_ns - time_ns * attempt_count, 0) for time_ns in generation_ns]
            slot_waits_ns = [before_ns + after_ns for before_ns, after_ns in pairwise([0, *idle_ns, 0])]
        return RouteProfile(
            links,
            window_ns,
            window_probability,
            attempt_count,
            pair_ns / SECOND,
            correction_ns / SECOND,
            tuple(wait_ns / SECOND for wait_ns in slot_waits_ns),
            success_probability >= MIN_SUCCESS_PROBABILITY,
        )

    def _compute_windows_ns(
        self, route: Route, timing: RouteTiming, demands_ns: Sequence[int], generation_step: int
    ) -> tuple[list[int], int]:
        """Return the time that each hop has for generating, and that from a herald to its reservation."""
        hop_count = len(route) - 1
        if self.settings.is_pooling:
            pool_timing = compute_pool_timing(self.testbed, route, self.margin_ns)
            return [pool_timing.window_ns] * hop_count, pool_timing.trip_ns
        if hop_count == 1:
            return [timing.generation_window_ns - self.margin_ns], 0
        if has_sequential_hops(self.settings):
            window_ns = compute_sequential_window_ns(self.testbed, route[::generation_step])
            return [window_ns - self.margin_ns] * hop_count, 0
        windows_ns = zip(timing.hop_windows_ns, demands_ns, strict=True)
        return [window_ns - self.margin_ns - demand_ns for window_ns, demand_ns in windows_ns], 0

    def _compute_window_probability(self, specs: Sequence[LinkSpec], windows_ns: Sequence[int]) -> float:
        if min(windows_ns) < 0 or len(specs) == 1:
            return float(min(windows_ns) >= 0)
        if has_sequential_hops(self.settings):
            # Beyond one attempt each, the sum of the later hops' generation times is fitted by a gamma distribution.
            spare_ns = windows_ns[0] - sum(spec.attempt_period_ns for spec in specs[1:])
            mean = sum(spec.mean_generation_ns - spec.attempt_period_ns for spec in specs[1:])
            variance = sum(
                spec.mean_generation_ns * (spec.mean_generation_ns - spec.attempt_period_ns) for spec in specs[1:]
            )
            if spare_ns < 0 or variance <= 0:
                return float(spare_ns >= 0)
            return float(gammainc(mean * mean / variance, spare_ns * mean / variance))
        # Generation is memoryless, so after the first pair each other hop has its whole window.
        successes = [1 - _compute_failure(spec, window_ns) for spec, window_ns in zip(specs, windows_ns, strict=True)]
        total = weighted = 0.0
        for hop, spec in enumerate(specs):
            weight = 1 / spec.mean_generation_ns
            if not self._has_equal_periods:
                weight *= math.prod(_compute_failure(other, spec.attempt_period_ns - 1) for other in specs)
            total += weight
            weighted += weight * math.prod(successes[:hop] + successes[hop + 1 :])
        return weighted / total

    @functools.cached_property
    def _has_equal_periods(self) -> bool:
        return len({link.attempt_period_ns for link in self.testbed.links}) == 1

    def _compute_completion_ns(
        self, generation_ns: Sequence[float], specs: Sequence[LinkSpec], window_ns: int
    ) -> float:
        """Return the mean time to the last herald or the cutoff. Equal hops in parallel follow the harmonic formula."""
        if has_sequential_hops(self.settings):
            first_ns = generation_ns[0]
            rest_ns = sum(generation_ns[1:]) + 2 * sum(spec.delay_ns for spec in specs[1:])
        else:
            first_ns = max(1 / sum(1 / time for time in generation_ns), min(spec.attempt_period_ns for spec in specs))
            slowest_ns, *faster_ns = sorted(generation_ns, reverse=True)
            excess_ns = _compute_spread(specs, self.settings) * sum(
                time / rank for rank, time in enumerate(faster_ns, 2)
            )
            rest_ns = slowest_ns + excess_ns - first_ns
        return first_ns + min(max(rest_ns, 0), window_ns)


def _compute_spread(specs: Sequence[LinkSpec], settings: Settings) -> float:
    """Return the mean gap between two hops' heralds, in mean generation times. It is exact for two equal links."""
    if settings.is_pooling:
        # The pools of a route do not start generating together, however reliable their links are.
        return 1.0
    probability = min(1.0, *(spec.attempt_period_ns / spec.mean_generation_ns for spec in specs))
    return 2 * (1 - probability) / (2 - probability)


def _list_half_waits_ns(
    specs: Sequence[LinkSpec], spread: float, completion_ns: float, window_ns: int, propagation_ns: int
) -> list[float]:
    """A swapping processor stores one half until its other hop heralds. Both ends wait for the last hop."""
    if len(specs) == 1:
        return [0.0, 0.0]
    mean_ns = sum(spec.mean_generation_ns for spec in specs) / len(specs)
    # At `spread` 0 each hop heralds at its own generation time. At 1 the route's mean stands for every hop.
    heralds_ns = [spread * mean_ns + (1 - spread) * spec.mean_generation_ns for spec in specs]
    ends_ns = [min(max(completion_ns - heralds_ns[hop], 0), window_ns) + propagation_ns / 2 for hop in (0, -1)]
    gaps_ns = [min(spread * mean_ns + abs(first - second), window_ns / 2) for first, second in pairwise(heralds_ns)]
    return [ends_ns[0], *gaps_ns, ends_ns[1]]


def _compute_failure(link: LinkSpec, duration_ns: int) -> float:
    """Return the probability that the whole attempts within `duration_ns` give `link` no usable pair."""
    probability = link.success_probability * (1 - link.memory_loss_probability)
    return float((1 - probability) ** (duration_ns // link.attempt_period_ns))
