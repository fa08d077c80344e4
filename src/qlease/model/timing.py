"""Where a pair's lifetime goes on a route, in declared time. Admission and the devices use the same figures."""

from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

from qlease.model.testbed import Testbed
from qlease.model.time_units import CLOCK_DRIFT_DIVISOR, MICROSECOND


class RouteTiming(NamedTuple):
    """Durations of one remote operation on a route.

    `offsets_ns` is the propagation time from the first end to each position. `feed_forward_ns` is the longest time from
    the start of a measurement to its correction.

    An attempt succeeds exactly if the pair of every hop is born within `hop_windows_ns[hop]` of the oldest pair.
    """

    offsets_ns: tuple[int, ...]
    feed_forward_ns: int
    hop_windows_ns: tuple[int, ...]

    @property
    def propagation_ns(self) -> int:
        return self.offsets_ns[-1]

    @property
    def generation_window_ns(self) -> int:
        """The narrowest window. A route can never be used if this is negative."""
        return min(self.hop_windows_ns)


def compute_usable_lifetime_ns(testbed: Testbed, own_lifetime_ns: int | None = None) -> int:
    """Return the lifetime in whole microseconds, because reports round ages up to those and the ledger checks them.

    `own_lifetime_ns` is a `RunPlan.lifetime_ns`, which replaces that of `testbed`.
    """
    lifetime_ns = testbed.lifetime_ns if own_lifetime_ns is None else own_lifetime_ns
    return lifetime_ns - lifetime_ns % MICROSECOND


def compute_max_age_ns(testbed: Testbed, own_lifetime_ns: int | None = None) -> int:
    """Return the age, on one clock, at which a pair may have expired on another."""
    return compute_usable_lifetime_ns(testbed, own_lifetime_ns) * CLOCK_DRIFT_DIVISOR // (CLOCK_DRIFT_DIVISOR + 1)


def compute_route_timing(testbed: Testbed, route: Sequence[int]) -> RouteTiming:
    processors = [testbed.processors[index] for index in route]
    offsets_ns = (0, *accumulate(testbed.links[link].delay_ns for link in testbed.list_route_links(route)))
    first, last = processors[0], processors[-1]
    first_ns, *swaps_ns, last_ns = (spec.gate_duration_ns + spec.measurement_duration_ns for spec in processors)
    relay_ns = first.one_way_delay_ns + last.one_way_delay_ns
    slower_end_ns = max(first.one_way_delay_ns, last.one_way_delay_ns)
    swap_bits_ns = [spec.one_way_delay_ns + slower_end_ns for spec in processors[1:-1]]
    # By position, the time from its last herald to the later correction. The ends of one hop exchange no `Joined`.
    joins_ns = offsets_ns if swaps_ns else (0, 0)
    tails_ns = [
        swap_ns + max(max(join_ns + first_ns, joins_ns[-1] - join_ns + last_ns) + relay_ns, bits_ns)
        for join_ns, swap_ns, bits_ns in zip(joins_ns, (0, *swaps_ns, 0), (0, *swap_bits_ns, 0), strict=True)
    ]
    max_age_ns = compute_max_age_ns(testbed)
    return RouteTiming(
        offsets_ns,
        max([max(first_ns, last_ns) + relay_ns, *map(sum, zip(swaps_ns, swap_bits_ns, strict=True))]),
        tuple(
            max_age_ns - 1 - (far_ns - near_ns) - max(tails)
            for (near_ns, far_ns), tails in zip(pairwise(offsets_ns), pairwise(tails_ns), strict=True)
        ),
    )
