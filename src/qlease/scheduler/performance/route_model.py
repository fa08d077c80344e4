"""The expected cost of one remote operation on a route, from the timing that the devices enforce."""

import functools
import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from qlease.model.program import Demand, RunOptions
from qlease.model.purification import add_later_links, count_required_slots, extract_pair_noise
from qlease.model.settings import Settings
from qlease.model.slots import build_backbone_testbed, compute_booking_limit, compute_slot_share, count_backbone_slots
from qlease.model.swapping import PairQuality, Swapping, choose_generation_step, choose_swapping
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.model.timing import RouteTiming, compute_route_timing
from qlease.protocol.pooling import compute_margin_ns
from qlease.scheduler.performance.attempts import (
    compute_booking_interval_ns,
    list_pool_trips_ns,
    model_parallel_generation,
    model_sequential_generation,
)
from qlease.scheduler.performance.generation import Generation
from qlease.scheduler.performance.link_rate import compute_link_factor
from qlease.scheduler.performance.quality import SampledGeneration, describe_quality_defect, sample_generation
from qlease.scheduler.performance.round_trips import RoundTrips

Route = tuple[int, ...]

# A route on which fewer attempts succeed would exhaust the pair entries that a lease reserves.
MIN_SUCCESS_PROBABILITY = 0.001
# Under `try-release`, a route that has become free stays idle for about this many generation times of a backoff.
_BACKOFF_GENERATION_COUNT = 2
_MIN_CONTENDED_PROBABILITY = 2 * MIN_SUCCESS_PROBABILITY
_CACHED_ROUTE_COUNT = 16_384


class RouteProfile(NamedTuple):
    """Expected values for one remote operation.

    `window_probability` is the probability that all hops herald within their windows, the narrowest of which is
    `window_ns`. `attempt_count` also counts the attempts lost to failed swaps. On an idle testbed, `pair_s` passes from
    readiness to the measurement, and `correction_s` from there to the correction.

    The operation takes `work_s` of each link, and then of all slots of each processor. Where it holds a booking for
    long, that is its share of the bookings. A backlog of such operations takes `backlog_factors` times as long, because
    each needs credits, and capacity on the whole route at once. Each link purifies for `round_count` rounds.
    """

    links: tuple[int, ...]
    window_ns: int
    window_probability: float
    attempt_count: float
    pair_s: float
    correction_s: float
    work_s: tuple[float, ...]
    backlog_factors: tuple[float, ...]
    is_usable: bool
    round_count: int

    @property
    def link_work_s(self) -> float:
        return sum(self.work_s[: len(self.links)])

    @property
    def is_booked(self) -> bool:
        return len(self.links) > 1 or self.round_count > 0


class _Attempt(NamedTuple):
    """Mean times of an attempt. `setup_ns` precedes its orders, `trip_ns` and then `tail_ns` follow its last herald."""

    setup_ns: float
    generation: Generation
    trip_ns: float
    tail_ns: float
    round_count: int


class RouteModel:
    """Computes and caches the `RouteProfile` of the routes of one testbed.

    `margin_ns` is the declared commit of a reservation under `reserve-after-herald`, and otherwise 0.
    `failover_ns` is the time for which the failure of a coordinator can stop a program. Without `has_real_hosts`, as in
    the simulator, computation takes no time. Only `round_trips` and `first_link_fidelities`
    change, and no profile depends on them. The latter is as `LayoutHistory.find_first_link_fidelities` returns it.
    `processor_regions` is as in `Layout`, and by default there is one region. A scheduler has an `own_region`
    unless it schedules all.
    """

    def __init__(
        self,
        testbed: Testbed,
        settings: Settings,
        failover_ns: int = 0,
        has_real_hosts: bool = False,
        processor_regions: Sequence[int] = (),
        own_region: int | None = None,
    ) -> None:
        self.own_region = own_region
        self.processor_regions = tuple(processor_regions) or (0,) * len(testbed.processors)
        self.region_count = 1 + max(self.processor_regions)
        self.has_real_hosts = has_real_hosts
        self.failover_ns = failover_ns
        self.testbed = testbed
        self.settings = settings
        self.round_trips = RoundTrips(testbed)
        self.first_link_fidelities: dict[int, float] = {}
        self.margin_ns = compute_margin_ns(testbed, settings) if settings.is_pooling else 0
        self.default_swapping = choose_swapping(testbed, settings, RunOptions())
        self._get_booking_limit = functools.cache(functools.partial(compute_booking_limit, testbed))
        self._get_link_factor = functools.cache(functools.partial(compute_link_factor, testbed, settings))
        self._get_profile = functools.lru_cache(_CACHED_ROUTE_COUNT)(self._choose_profile)
        self._lifetime_models: dict[float, RouteModel] = {}

    @functools.cached_property
    def guaranteed(self) -> "RouteModel":
        """The model for deadlines. With regions, any run may be left with half of each processor's slots."""
        return self if self.region_count == 1 else RouteModel(build_backbone_testbed(self.testbed), self.settings)

    @functools.cached_property
    def _plain_quality(self) -> PairQuality:
        """Lets a sample of attempts model a program without purification or a minimum fidelity."""
        return PairQuality(0.0, range(1), extract_pair_noise(self.testbed))

    def select_lifetime(self, pair_lifetime_ms: float) -> "RouteModel":
        """Return the model of the same devices for programs of a testbed version with `pair_lifetime_ms`."""
        if pair_lifetime_ms not in self._lifetime_models:
            testbed = Testbed(replace(self.testbed.spec, pair_lifetime_ms=pair_lifetime_ms))
            self._lifetime_models[pair_lifetime_ms] = model = RouteModel(
                testbed, self.settings, self.failover_ns, self.has_real_hosts, self.processor_regions, self.own_region
            )
            model.round_trips, model.first_link_fidelities = self.round_trips, self.first_link_fidelities
        return self._lifetime_models[pair_lifetime_ms]

    def choose_swapping(self, demand: Demand) -> Swapping:
        """A wide program queues behind itself, and a deadline must hold when others arrive.

        A demand without `pair_lifetime_ms` may be on a shard of release 0.7.0, whose plans lack the added links.
        """
        noise = demand.pair_noise
        if noise is not None and demand.pair_lifetime_ms is not UNSET:
            noise = add_later_links(noise, self.testbed, self.first_link_fidelities)
        swapping = choose_swapping(self.testbed, self.settings, demand.options, noise)
        if swapping.quality:
            return swapping._replace(is_contended=demand.deadline_s is not None or demand.parallelism >= 2)
        # Without a deadline, a cutoff keeps its closed form, which takes far less time than a sample.
        if demand.deadline_s is not None and demand.options.cutoff_ms is not None and demand.parallelism > 1:
            return swapping._replace(is_contended=True)
        return swapping

    def get_profile(self, route: Route, swapping: Swapping | None = None) -> RouteProfile:
        is_default = swapping is None or (len(route) == 2 and swapping.quality is None)
        return self._get_profile(route, self.default_swapping if is_default else swapping)

    def count_purifying_slots(self, processor: int) -> int:
        """Return the slots on which purification can rely. With regions, two controllers may divide them."""
        slot_count = self.testbed.processors[processor].communication_qubits
        return count_backbone_slots(slot_count) if self.region_count > 1 else slot_count

    def describe_defect(self, route: Route, swapping: Swapping | None = None) -> str:
        """Return why `route` is not usable, with the numbers."""
        testbed, profile = self.testbed, self.get_profile(route, swapping)
        minimum = f"(minimum {MIN_SUCCESS_PROBABILITY})"
        name = f"the {len(route) - 1}-hop route from processor {route[0]} to processor {route[-1]}"
        if swapping and swapping.quality:
            if not self.get_profile(route, plain := swapping._replace(quality=None, is_contended=False)).is_usable:
                return self.describe_defect(route, plain)
            outcomes = self._sample_round_counts(route, swapping)
            defect = describe_quality_defect(swapping.quality, outcomes, MIN_SUCCESS_PROBABILITY)
            return f"on {name}, {defect}"
        if profile.window_probability >= MIN_SUCCESS_PROBABILITY:
            return (
                f"an attempt on the route from processor {route[0]} to processor {route[-1]} heralds in time and "
                f"survives its swaps with probability {1 / profile.attempt_count:.2g} {minimum}"
            )
        timing = compute_route_timing(testbed, route)
        chance = f"succeed with probability {profile.window_probability:.2g} {minimum}"
        if swapping and self.get_profile(route, swapping._replace(cutoff_ns=testbed.lifetime_ns)).is_usable:
            cutoff_ms = swapping.cutoff_ns / MILLISECOND / testbed.spec.time_scale
            return f"within cutoff_ms = {cutoff_ms:g} of the first, all hops of {name} {chance}"
        budget = (
            f"on {name}, feed-forward takes {timing.feed_forward_ns / MILLISECOND:.3g} ms "
            f"and propagation {timing.propagation_ns / MILLISECOND:.3g} ms"
        )
        if self.settings.is_pooling:
            trip_ms = max(list_pool_trips_ns(testbed, route, timing, self.margin_ns)) / MILLISECOND
            budget += (
                f", after {trip_ms:.2f} ms from herald to reservation under reserve-after-herald, "
                f"with a latency margin of {self.margin_ns / MILLISECOND:.2f} ms"
            )
        lifetime = f"the pair lifetime of {testbed.lifetime_ns / MILLISECOND:g} ms"
        if profile.window_ns < 0:
            return f"{budget}, which exceeds {lifetime}"
        return (
            f"{budget}; that leaves {profile.window_ns / MILLISECOND:.3g} ms of {lifetime}, in which all hops {chance}"
        )

    def compute_max_fidelity(self, route: Route, swapping: Swapping) -> float:
        """Return the highest minimum fidelity with which `route` is usable for a program with a `PairQuality`, or 0."""
        outcomes = self._sample_round_counts(route, swapping).values()
        return max((item.max_fidelity for item in outcomes if not isinstance(item, str)), default=0.0)

    def _sample_round_counts(self, route: Route, swapping: Swapping) -> dict[int, SampledGeneration | str]:
        """Return, for each number of rounds, the sample that decides whether `route` is usable, or its shortage."""
        assert swapping.quality is not None
        ordered = route[:: self._choose_step(route, swapping) or 1]
        probability = MIN_SUCCESS_PROBABILITY / max(self._compute_swap_probability(route), MIN_SUCCESS_PROBABILITY)
        is_contended = swapping.is_contended and probability > _MIN_CONTENDED_PROBABILITY
        outcomes: dict[int, SampledGeneration | str] = {}
        for count in swapping.quality.round_counts:
            booking_counts = self._list_booking_counts(ordered, count) if is_contended else ()
            outcomes[count] = self._describe_shortage(route, swapping, count) or sample_generation(
                self.testbed, ordered, self._list_slot_counts(ordered), swapping, count, booking_counts, probability
            )
        return outcomes

    def _list_slot_counts(self, route: Route) -> list[int]:
        return [self.count_purifying_slots(index) for index in route]

    def _compute_swap_probability(self, route: Route) -> float:
        return math.prod(self.testbed.processors[index].swap_success_probability for index in route[1:-1])

    def _list_booking_counts(self, route: Route, round_count: int) -> list[int]:
        return [self._count_link_bookings(route, link, round_count) for link in self.testbed.list_route_links(route)]

    def _describe_shortage(self, route: Route, swapping: Swapping, round_count: int) -> str | None:
        """Return why the devices of `route` cannot run `round_count` rounds for a program with a `PairQuality`."""
        if swapping.quality and not swapping.quality.noise.has_link(max(self.testbed.list_route_links(route))):
            return "a link is newer than the program's version of the testbed"
        for position, processor in enumerate(route if round_count else ()):
            required_count = count_required_slots(round_count, 0 < position < len(route) - 1)
            if (slot_count := self.count_purifying_slots(processor)) < required_count:
                return f"processor {processor} needs {required_count} communication qubits, and can use {slot_count}"
        return None

    def _choose_profile(self, route: Route, swapping: Swapping) -> RouteProfile:
        """Of a program's numbers of rounds, take the one with the least work on the links. Each round doubles that."""
        if swapping.quality is None:
            return self._compute_profile(route, swapping, 0)
        profiles = [
            self._get_profile(route, swapping._replace(quality=None, is_contended=False))._replace(is_usable=False)
        ]
        for round_count in swapping.quality.round_counts:
            if self._describe_shortage(route, swapping, round_count):
                break
            profiles.append(profile := self._compute_profile(route, swapping, round_count))
            if profile.window_probability > 0.5:
                break
        return min(profiles, key=lambda item: (not item.is_usable, item.link_work_s))

    def _choose_step(self, route: Route, swapping: Swapping) -> int:
        return choose_generation_step(self.testbed, route) if swapping.is_sequential and len(route) > 2 else 1

    def _compute_profile(self, route: Route, swapping: Swapping, round_count: int) -> RouteProfile:
        testbed = self.testbed
        links, timing = tuple(testbed.list_route_links(route)), compute_route_timing(testbed, route)
        step = self._choose_step(route, swapping)
        attempt = self._model_attempt(route[:: step or 1], timing, swapping, round_count)
        generation = attempt.generation
        success_probability = generation.probability * self._compute_swap_probability(route)
        # An unusable route's cost must not dominate the sums of the load.
        attempt_count = 1 / max(success_probability, MIN_SUCCESS_PROBABILITY / 10)
        link_work_ns, processor_work_ns = self._list_work_ns(route[:: step or 1], attempt)
        for work_ns in (link_work_ns, processor_work_ns):
            # If both ends are alike, the gate decides at which one generation starts.
            work_ns[:] = work_ns[::step] if step else list(map(max, work_ns, work_ns[::-1]))
        wait_ns = generation.end_ns
        if attempt.trip_ns and len(links) == 1 and compute_slot_share(testbed, links[0]):
            # A spare is missing only from the end of one's window until the next is born.
            wait_ns *= wait_ns / (wait_ns + max(generation.window_ns, 0))
        pair_ns = attempt_count * (attempt.setup_ns + wait_ns + attempt.trip_ns + attempt.tail_ns)
        first, last = testbed.processors[route[0]], testbed.processors[route[-1]]
        correction_ns = max(timing.feed_forward_ns - self._get_measurement_ns(route), 0)
        if self.settings.correction_mode == "frame":
            # A frame needs the bits of both ends, so either end waits for the bit of the slower one.
            correction_ns += abs(first.one_way_delay_ns - last.one_way_delay_ns) // 2
        interval_ns = self._compute_interval_ns(route, links, attempt) if len(links) > 1 or round_count else 0.0
        route_factor = max(interval_ns / max(*link_work_ns, *processor_work_ns), 1.0)
        link_factors = [
            max(route_factor, self._get_link_factor(link) * busy_ns / work_ns)
            for link, busy_ns, work_ns in zip(links, generation.busy_ns[:: step or 1], link_work_ns, strict=True)
        ]
        return RouteProfile(
            links,
            generation.window_ns,
            generation.probability,
            attempt_count,
            pair_ns / SECOND,
            correction_ns / SECOND,
            tuple(attempt_count * time_ns / SECOND for time_ns in (*link_work_ns, *processor_work_ns)),
            (*link_factors, *[route_factor] * len(route)),
            success_probability >= MIN_SUCCESS_PROBABILITY,
            round_count,
        )

    def _get_measurement_ns(self, route: Route) -> int:
        specs = (self.testbed.processors[index] for index in route)
        return max(spec.gate_duration_ns + spec.measurement_duration_ns for spec in specs)

    def _model_attempt(self, route: Route, timing: RouteTiming, swapping: Swapping, round_count: int) -> _Attempt:
        testbed, settings, propagation_ns = self.testbed, self.settings, timing.propagation_ns
        specs = [testbed.links[link] for link in testbed.list_route_links(route)]
        windows_ns, trips_ns = list(timing.hop_windows_ns), [0]
        if settings.is_pooling:
            # Every processor acts only when the reservation of the whole route has arrived.
            trips_ns = list_pool_trips_ns(testbed, route, timing, self.margin_ns)
            budget_ns = min(ns + spec.delay_ns for ns, spec in zip(windows_ns, specs, strict=True))
            windows_ns = [budget_ns - trip_ns for trip_ns in trips_ns]
        sample = functools.partial(sample_generation, testbed, route)
        if swapping.quality is not None:
            generation = sample(self._list_slot_counts(route), swapping, round_count).generation
        elif swapping.is_sequential and len(specs) > 1:
            generation = model_sequential_generation(testbed, route, swapping)
        else:
            generation = model_parallel_generation(specs, windows_ns, swapping.cutoff_ns)
        if swapping.is_contended and len(specs) > 1:
            sampled = swapping._replace(quality=swapping.quality or self._plain_quality)
            counts = self._list_booking_counts(route, round_count)
            contended = sample(self._list_slot_counts(route), sampled, round_count, counts).generation.probability
            # Contention makes no route unusable, because a retry gets an idle one.
            lowest = min(generation.probability, _MIN_CONTENDED_PROBABILITY)
            contended = contended if swapping.quality else min(contended, generation.probability)
            generation = generation._replace(probability=max(contended, lowest))
        if len(specs) == 1:
            setup_ns = 2 * propagation_ns if round_count else 0
            return _Attempt(setup_ns, generation, max(trips_ns), self._get_measurement_ns(route), round_count)
        # The route's state travels to its middle and the orders return, or a claim crosses it between two such passes.
        setup_ns = 2 * min(max(offset_ns, propagation_ns - offset_ns) for offset_ns in timing.offsets_ns)
        if settings.policy == "reserve-ahead" and settings.claim_protocol in ("try-release", "wound-wait"):
            setup_ns = 3 * propagation_ns
        # News of the last swap, or of an abort, crosses the route.
        tail_ns = propagation_ns + 2 * self._get_measurement_ns(route)
        return _Attempt(setup_ns, generation, max(trips_ns), tail_ns, round_count)

    def _list_work_ns(self, route: Route, attempt: _Attempt) -> tuple[list[float], list[float]]:
        """Return the work of one attempt, by link and by processor."""
        testbed, (setup_ns, generation, trip_ns, tail_ns, round_count) = self.testbed, attempt
        links = testbed.list_route_links(route)
        is_booked = (len(route) > 2 or round_count > 0) and self.settings.policy != "greedy"
        specs = [testbed.links[link] for link in links]
        # A link has its slots from its order.
        orders_ns = [
            max(herald_ns - 2 * spec.delay_ns - spec.mean_generation_ns, 0)
            for herald_ns, spec in zip(generation.heralds_ns, specs, strict=True)
        ]
        end_ns, measurement_ns = generation.end_ns + trip_ns, self._get_measurement_ns(route)
        swaps_ns = [(end_ns if trip_ns else swap_ns) + measurement_ns for swap_ns in generation.swaps_ns]
        processor_work_ns = []
        for position, release_ns in enumerate([end_ns + tail_ns, *swaps_ns, end_ns + tail_ns]):
            slot_count = testbed.processors[route[position]].communication_qubits
            slots_ns = sum(release_ns - order_ns for order_ns in orders_ns[max(position - 1, 0) : position + 1])
            claim_ns = is_booked * (setup_ns + release_ns) / self._count_processor_bookings(route, position, attempt)
            processor_work_ns.append(max(slots_ns / slot_count, claim_ns))
        if not is_booked:
            return list(generation.busy_ns), processor_work_ns
        link_work_ns = [
            max(
                self.settings.booked_work_factor * time_ns,
                (setup_ns + herald_ns) / self._count_link_bookings(route, link, round_count),
            )
            for link, time_ns, herald_ns in zip(links, generation.busy_ns, generation.heralds_ns, strict=True)
        ]
        return link_work_ns, processor_work_ns

    def _count_processor_bookings(self, route: Route, position: int, attempt: _Attempt) -> int:
        claimed_count = max(attempt.round_count * (2 if 0 < position < len(route) - 1 else 1), 1)
        return max((self.testbed.processors[route[position]].communication_qubits - 1) // claimed_count, 1)

    def _count_link_bookings(self, route: Route, link: int, round_count: int) -> int:
        return math.ceil(self._get_booking_limit(link) / (1 + round_count * (len(route) > 2)))

    def _compute_interval_ns(self, route: Route, links: tuple[int, ...], attempt: _Attempt) -> float:
        """Return the time per attempt with a backlog, under the limits of the links' and the processors' bookings."""
        testbed, settings, (setup_ns, generation, trip_ns, tail_ns, _) = self.testbed, self.settings, attempt
        service_ns = max(generation.busy_ns)
        serial_ns = 0.0
        if settings.policy == "reserve-ahead" and settings.claim_protocol in ("try-release", "wound-wait"):
            # The attempts between two processors claim one at a time.
            serial_ns = 2 * setup_ns / 3
            setup_ns += (settings.claim_protocol == "try-release") * _BACKOFF_GENERATION_COUNT * service_ns
        messages_ns = 2 * max(testbed.links[link].delay_ns for link in links)
        delay_ns, response_ns = setup_ns + messages_ns, generation.end_ns - messages_ns
        link_count = min(self._count_link_bookings(route, link, attempt.round_count) for link in links)
        claim_count = min(self._count_processor_bookings(route, position, attempt) for position in range(len(route)))
        if trip_ns:
            # Reserved halves wait in pairs at a processor that swaps.
            claim_count = min(claim_count, *(testbed.processors[i].communication_qubits // 2 or 1 for i in route[1:-1]))
        return max(
            serial_ns,
            compute_booking_interval_ns(link_count, delay_ns, response_ns, service_ns),
            compute_booking_interval_ns(min(claim_count, 64), delay_ns + trip_ns + tail_ns, response_ns, service_ns),
        )
