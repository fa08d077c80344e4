"""The order and timing of the hops under `swapping=sequential`. Admission and the devices use the same order."""

import math
from collections.abc import Sequence
from itertools import pairwise

from qlease.model.settings import Settings
from qlease.model.slots import list_demand_times_ns
from qlease.model.testbed import Testbed
from qlease.model.timing import compute_route_timing


def has_sequential_hops(settings: Settings) -> bool:
    """Return whether hops are generated one after another. Pools are filled in parallel whatever `swapping` is."""
    return settings.swapping == "sequential" and not settings.is_pooling


def compute_sequential_window_ns(testbed: Testbed, route: Sequence[int]) -> int:
    """Return the time that all hops of `route` after the first have for generating."""
    specs = [testbed.links[link] for link in testbed.list_route_links(route)]
    # Each hop is requested when the herald of the one before has arrived.
    messages_ns = sum(spec.delay_ns for pair in pairwise(specs) for spec in pair)
    demands_ns = sum(list_demand_times_ns(testbed, route)[1:])
    return compute_route_timing(testbed, route).generation_window_ns - messages_ns - demands_ns


def choose_generation_step(testbed: Testbed, route: Sequence[int]) -> int:
    """Return 1 if the first hop of `route` is generated first, -1 if its last hop is, and 0 if both ends are alike.

    No pair ages during the first hop, so generation starts at the end that leaves the other hops more slack.
    """
    forward, backward = _compute_slack(testbed, route), _compute_slack(testbed, route[::-1])
    return (forward > backward) - (forward < backward)


def is_generated_in_reverse(testbed: Testbed, settings: Settings, route: Sequence[int]) -> bool:
    return has_sequential_hops(settings) and choose_generation_step(testbed, route) < 0


def _compute_slack(testbed: Testbed, route: Sequence[int]) -> tuple[float, int]:
    """Return the window beyond one attempt of each later hop, as a multiple of their mean retry time, and in ns."""
    specs = [testbed.links[link] for link in testbed.list_route_links(route)[1:]]
    spare_ns = compute_sequential_window_ns(testbed, route) - sum(spec.attempt_period_ns for spec in specs)
    retry_ns = math.fsum(spec.mean_generation_ns - spec.attempt_period_ns for spec in specs)
    return spare_ns / max(retry_ns, 1), spare_ns
