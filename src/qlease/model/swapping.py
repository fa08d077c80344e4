"""The order of a route's hops, and the limits of an attempt. Admission and the devices use the same ones."""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import Final, NamedTuple

from qlease.model.errors import ProgramRefusedError
from qlease.model.program import RunOptions
from qlease.model.purification import MAX_ROUND_COUNT, PairNoise
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.model.timing import compute_route_timing

# A fidelity may be this much below `min_pair_fidelity`. It covers rounding, and the decay at a time of 1e12.
FIDELITY_TOLERANCE: Final = 1e-9
# The longest backoff of `try-release`, in mean generation times.
MAX_BACKOFF_FACTOR: Final = 16


class PairQuality(NamedTuple):
    """`min_pair_fidelity` less its tolerance or 0, and the rounds from which admission chooses for each route."""

    min_fidelity: float
    round_counts: range
    noise: PairNoise


class Swapping(NamedTuple):
    """How one program's attempts run. One fails if its heralds span more than `cutoff_ns`.

    If it `is_contended`, admission expects other bookings on its links, whose unequal queues make attempts fail.
    """

    is_sequential: bool
    cutoff_ns: int
    quality: PairQuality | None = None
    is_contended: bool = False


def choose_swapping(
    testbed: Testbed,
    settings: Settings,
    options: RunOptions,
    noise: PairNoise | None = None,
    own_lifetime_ns: int | None = None,
) -> Swapping:
    """Pools are filled in parallel whatever the setting is. No attempt's heralds can span a pair lifetime.

    `noise` is the program's `Demand.pair_noise`, and `own_lifetime_ns` its `RunPlan.lifetime_ns`.
    """
    lifetime_ns = own_lifetime_ns or testbed.lifetime_ns
    is_sequential = (options.swapping or settings.swapping) == "sequential" and not settings.is_pooling
    cutoff_ns = lifetime_ns if options.cutoff_ms is None else testbed.scale(options.cutoff_ms * MILLISECOND)
    first_count = options.purification_rounds or 0
    round_counts = range(first_count, (first_count or options.may_purify * MAX_ROUND_COUNT) + 1)
    min_fidelity = max((options.min_pair_fidelity or 0.0) - FIDELITY_TOLERANCE, 0.0)
    quality = None if noise is None else PairQuality(min_fidelity, round_counts, noise)
    return Swapping(is_sequential, min(cutoff_ns, lifetime_ns), quality)


def check_swapping_options(settings: Settings, options: RunOptions) -> None:
    """Raise `ProgramRefusedError` if the cluster's policy would ignore one of `options`."""
    fields = [name for name in ("cutoff_ms", "min_pair_fidelity", "purification_rounds") if getattr(options, name)]
    if settings.is_pooling and (fields or options.swapping == "sequential"):
        field = fields[0] if fields else "swapping = sequential"
        raise ProgramRefusedError(
            f"{field} is not available under policy = reserve-after-herald, whose pairs exist before their operations"
        )


def compute_sequential_window_ns(testbed: Testbed, route: Sequence[int]) -> int:
    """Return the time that the pair lifetime leaves all hops of `route` after the first for generating."""
    specs = [testbed.links[link] for link in testbed.list_route_links(route)]
    # Each hop is requested when the herald of the one before has arrived.
    messages_ns = sum(spec.delay_ns for pair in pairwise(specs) for spec in pair)
    return compute_route_timing(testbed, route).generation_window_ns - messages_ns


def choose_generation_step(testbed: Testbed, route: Sequence[int]) -> int:
    """Return 1 if the first hop of `route` is generated first, -1 if its last hop is, and 0 if both ends are alike.

    No pair ages during the first hop, so generation starts at the end that leaves the other hops more slack.
    """
    forward, backward = _compute_slack(testbed, route), _compute_slack(testbed, route[::-1])
    return (forward > backward) - (forward < backward)


def _compute_slack(testbed: Testbed, route: Sequence[int]) -> tuple[float, int]:
    """Return the window beyond one attempt of each later hop, as a multiple of their mean retry time, and in ns."""
    specs = [testbed.links[link] for link in testbed.list_route_links(route)[1:]]
    spare_ns = compute_sequential_window_ns(testbed, route) - sum(spec.attempt_period_ns for spec in specs)
    retry_ns = math.fsum(spec.mean_generation_ns - spec.attempt_period_ns for spec in specs)
    return spare_ns / max(retry_ns, 1), spare_ns
