"""Which of a testbed's routes work on the measured hosts, by the models that admission and the devices use."""

from collections.abc import Collection, Iterator, Mapping
from itertools import pairwise
from typing import Final, NamedTuple

import msgspec

from qlease.cluster.diagnostics.probe import HostMeasurement
from qlease.devices.pacing import Pacing
from qlease.ledger.finality import compute_max_round_trip_ns
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.protocol.layout import Layout, get_role, get_worker_name
from qlease.protocol.pacing import compute_path_ns
from qlease.scheduler.performance.route_model import Route, RouteModel

MAX_SOURCE_COUNT: Final = 8


class WorkerTiming(NamedTuple):
    """`latency_ms` is the real time of a correction's path at p99, and `budget_ms` the time that it is given."""

    latency_ms: float
    budget_ms: float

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
    settings, testbed, timings = layout.settings, Testbed(layout.testbed), {}
    choose_relay = min if settings.relay_copy_count > 1 else max
    for name, measurement in measurements.items():
        if get_role(name) == "worker" and (round_trips := list(filter(None, measurement.round_trips.values()))):
            round_trip = choose_relay(round_trips, key=lambda latency: latency.p99_ms)
            pacing, round_trip_ns = Pacing(testbed, settings), round(round_trip.p50_ms * MILLISECOND)
            pacing.update_durations(path_ns := compute_path_ns(round_trip_ns, round_trip_ns), 0, 1)
            # Admission also limits the whole path, and the round trip, of which the latency has two.
            budget_ns = min(
                testbed.lifetime_ns + pacing.lead_ns,
                pacing.max_lead_ns - (path_ns - 2 * round_trip_ns),
                2 * compute_max_round_trip_ns(testbed, settings),
            )
            latency_ms = round_trip.p50_ms + round_trip.p99_ms + 2 * measurement.timer_error.p99_ms
            timings[name] = WorkerTiming(latency_ms, max(budget_ns, 0) / MILLISECOND)
    return timings


def survey_routes(
    layout: Layout, timings: Mapping[str, WorkerTiming], down_links: Collection[tuple[int, int]] = ()
) -> RouteSurvey:
    """A worker without a measurement counts as not late."""
    testbed = Testbed(layout.testbed)
    ideal_model = RouteModel(testbed, layout.settings)
    down_ends = set(map(frozenset, down_links))
    late_names = {name for name, timing in timings.items() if timing.is_late}

    def is_usable(route: Route) -> bool:
        names = map(get_worker_name, layout.list_run_workers(route))
        return down_ends.isdisjoint(map(frozenset, pairwise(route))) and late_names.isdisjoint(names)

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
