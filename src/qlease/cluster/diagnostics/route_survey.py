"""Which of a testbed's routes work on the measured hosts, by the models that admission and the devices use."""

from collections.abc import Collection, Iterator, Mapping
from itertools import pairwise
from typing import Final, NamedTuple

import msgspec

from qlease.cluster.diagnostics.probe import HostMeasurement
from qlease.devices.pacing import Pacing
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.protocol.layout import Layout, get_role, get_worker_name
from qlease.scheduler.performance.route_model import Route, RouteModel

MAX_SOURCE_COUNT: Final = 8


class WorkerTiming(NamedTuple):
    """`latency_ms` is the real time of a correction's path at p99, and `budget_ms` the time that the devices give it.

    `clock_margin_ns` is the part of a lifetime that is lost to the uncertainty of other workers' clocks.
    """

    latency_ms: float
    budget_ms: float
    clock_margin_ns: int

    @property
    def is_late(self) -> bool:
        return self.latency_ms > self.budget_ms


class RouteSurvey(msgspec.Struct, frozen=True):
    """Counts of the links, and of sampled shortest routes, that the testbed allows, and of those that the hosts do too.

    `max_hop_count` is the length of the longest usable one.
    """

    link_count: int
    usable_link_count: int
    route_count: int
    usable_route_count: int
    max_hop_count: int


def derive_worker_timings(layout: Layout, measurements: Mapping[str, HostMeasurement]) -> dict[str, WorkerTiming]:
    """A correction waits for two timers and crosses a relay. With two copies, the faster relay counts."""
    settings, lifetime_ns, timings = layout.settings, Testbed(layout.testbed).lifetime_ns, {}
    choose_relay = min if settings.relay_copy_count > 1 else max
    for name, measurement in measurements.items():
        if get_role(name) == "worker" and (round_trips := list(filter(None, measurement.round_trips.values()))):
            round_trip = choose_relay(round_trips, key=lambda latency: latency.p99_ms)
            pacing = Pacing(settings, lifetime_ns, layout.worker_count > 1, not settings.is_pooling)
            pacing.update_durations(*[round(round_trip.p50_ms * MILLISECOND)] * 2)
            nominal_ms = (pacing.hop_ns + pacing.relay_ns) / MILLISECOND
            latency_ms = nominal_ms + round_trip.p99_ms - round_trip.p50_ms + 2 * measurement.timer_error.p99_ms
            budget_ms = (lifetime_ns + pacing.min_lead_ns - pacing.clock_margin_ns) / MILLISECOND
            timings[name] = WorkerTiming(latency_ms, budget_ms, pacing.clock_margin_ns)
    return timings


def survey_routes(
    layout: Layout, timings: Mapping[str, WorkerTiming], down_links: Collection[tuple[int, int]] = ()
) -> RouteSurvey:
    """A worker without a measurement counts as the median one, and as not late."""
    testbed = Testbed(layout.testbed)
    ideal_model = RouteModel(testbed, layout.settings)
    models: dict[int, RouteModel] = {}
    median = sorted(timings.values(), key=lambda timing: timing.clock_margin_ns)[len(timings) // 2]
    median = median._replace(latency_ms=0)

    down_ends = set(map(frozenset, down_links))

    def is_usable(route: Route) -> bool:
        if not down_ends.isdisjoint(map(frozenset, pairwise(route))):
            return False
        hosts = [timings.get(get_worker_name(layout.processor_workers[processor]), median) for processor in route]
        margin_ns = max(timing.clock_margin_ns for timing in hosts)
        if margin_ns not in models:
            models[margin_ns] = RouteModel(testbed, layout.settings)
            models[margin_ns].margin_ns = max(margin_ns, ideal_model.margin_ns)
        return not any(timing.is_late for timing in hosts) and models[margin_ns].get_profile(route).is_usable

    links = [link.ends for link in testbed.links if ideal_model.get_profile(link.ends).is_usable]
    routes = [route for route in _iterate_shortest_routes(testbed) if ideal_model.get_profile(route).is_usable]
    usable_links, usable_routes = list(filter(is_usable, links)), list(filter(is_usable, routes))
    max_hop_count = max(map(len, [*usable_links, *usable_routes]), default=1) - 1
    return RouteSurvey(len(links), len(usable_links), len(routes), len(usable_routes), max_hop_count)


def _iterate_shortest_routes(testbed: Testbed) -> Iterator[Route]:
    """Yield a shortest route from each of some evenly spaced processors to every processor that it can reach."""
    count = len(testbed.processors)
    for source in range(0, count, -(-count // MAX_SOURCE_COUNT)):
        routes: list[Route] = [(source,)]
        reached = {source}
        for route in routes:
            for neighbor in sorted(testbed.neighbors[route[-1]].keys() - reached):
                reached.add(neighbor)
                routes.append((*route, neighbor))
        yield from routes[1:]
