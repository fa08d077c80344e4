"""The mean times of one attempt on an idle route, and its chance to be in time, by the rules of the devices' kernel."""

import math
from collections.abc import Sequence
from itertools import accumulate, pairwise

from scipy.special import gammainc

from qlease.model.swapping import Swapping, compute_sequential_window_ns
from qlease.model.testbed import LinkSpec, Testbed
from qlease.model.timing import RouteTiming
from qlease.scheduler.performance.generation import Generation


def list_pool_trips_ns(testbed: Testbed, route: Sequence[int], timing: RouteTiming, commit_ns: int) -> list[int]:
    """Return, by hop, the time from a birth until the route has its reservation under `reserve-after-herald`."""
    delays_ns = [testbed.processors[index].one_way_delay_ns for index in route]
    return_ns = commit_ns + min(delays_ns[0], delays_ns[-1]) + timing.propagation_ns
    return [max(ends_ns) + return_ns for ends_ns in pairwise(delays_ns)]


def model_parallel_generation(specs: Sequence[LinkSpec], birth_windows_ns: Sequence[int], cutoff_ns: int) -> Generation:
    """A pair is in time if it is born within its `birth_windows_ns` of the oldest."""
    # An order and a herald each take their link's delay, so a longer link has less time for generating.
    min_delay_ns = min(spec.delay_ns for spec in specs)
    lags_ns = [spec.delay_ns - min_delay_ns for spec in specs]
    windows_ns = [
        min(ns - lag_ns, cutoff_ns - 2 * lag_ns) for ns, lag_ns in zip(birth_windows_ns, lags_ns, strict=True)
    ]
    means_ns = [spec.mean_generation_ns for spec in specs]
    # The mean gap between two hops' heralds, in mean generation times. It is exact for two equal links.
    min_probability = min(1.0, *(spec.attempt_period_ns / spec.mean_generation_ns for spec in specs))
    spread = 2 * (1 - min_probability) / (2 - min_probability)
    first_ns = max(1 / sum(1 / mean_ns for mean_ns in means_ns), min(spec.attempt_period_ns for spec in specs))
    window_ns = max(*windows_ns, 0)
    # After the first herald, the cutoff leaves each hop this share of its mean time.
    shares = {ns: spread * -math.expm1(-window_ns / ns) + (1 - spread) * min(window_ns / ns, 1) for ns in means_ns}
    # Equal hops follow the harmonic formula, of which the cutoff leaves each term a power of that share.
    ranked_ns = sorted(means_ns, reverse=True)
    terms_ns = [mean_ns / rank for rank, mean_ns in enumerate(ranked_ns, 1)]
    rest_ns = max(terms_ns[0] + spread * sum(terms_ns[1:]) - first_ns, 0)
    if len(specs) > 1:
        kept_ns = sum(mean_ns / rank * shares[mean_ns] ** rank for rank, mean_ns in enumerate(ranked_ns[:-1], 1))
        rest_ns *= kept_ns / sum(terms_ns[:-1])
    busy_ns = [min(first_ns + (mean_ns - first_ns) * shares[mean_ns], mean_ns) for mean_ns in means_ns]
    end_ns = 2 * (min_delay_ns + max(lags_ns)) + first_ns + rest_ns
    heralds_ns = [min(2 * spec.delay_ns + spec.mean_generation_ns, end_ns) for spec in specs]
    swaps_ns = [
        min(max(times_ns) + spread * min(pair_ns) / 2, end_ns)
        for times_ns, pair_ns in zip(pairwise(heralds_ns), pairwise(means_ns), strict=True)
    ]
    probability = _compute_parallel_probability(specs, windows_ns)
    return Generation(min(windows_ns), probability, heralds_ns, swaps_ns, end_ns, busy_ns)


def model_sequential_generation(testbed: Testbed, route: Sequence[int], swapping: Swapping) -> Generation:
    """`route` is in the order of generation. The window is that of all hops after the first together."""
    first, *later = specs = [testbed.links[link] for link in testbed.list_route_links(route)]
    messages_ns = 2 * sum(spec.delay_ns for spec in later)
    window_ns = min(compute_sequential_window_ns(testbed, route), swapping.cutoff_ns - messages_ns)
    limit_ns = 2 * first.delay_ns + first.mean_generation_ns + messages_ns + max(window_ns, 0)
    heralds_ns = [min(ns, limit_ns) for ns in accumulate(2 * spec.delay_ns + spec.mean_generation_ns for spec in specs)]
    # Beyond one attempt each, the sum of the later hops' generation times is fitted by a gamma distribution.
    spare_ns = window_ns - sum(spec.attempt_period_ns for spec in later)
    mean = sum(spec.mean_generation_ns - spec.attempt_period_ns for spec in later)
    variance = sum(spec.mean_generation_ns * (spec.mean_generation_ns - spec.attempt_period_ns) for spec in later)
    probability = float(spare_ns >= 0)
    if probability and variance > 0:
        probability = float(gammainc(mean * mean / variance, spare_ns * mean / variance))
    busy_ns = [first.mean_generation_ns, *(min(spec.mean_generation_ns, max(window_ns, 1)) for spec in later)]
    return Generation(window_ns, probability, heralds_ns, heralds_ns[1:], heralds_ns[-1], busy_ns)


def compute_booking_interval_ns(booking_count: int, delay_ns: float, response_ns: float, service_ns: float) -> float:
    """Return the time per attempt of a route that has `booking_count` at once, by mean-value analysis.

    An attempt takes `delay_ns` outside the links. Alone it takes `response_ns` in them, and `service_ns` more for each
    one ahead of it.
    """
    queue_length = interval_ns = 0.0
    for count in range(1, booking_count + 1):
        residence_ns = response_ns + service_ns * queue_length
        interval_ns = (delay_ns + residence_ns) / count
        queue_length = residence_ns / interval_ns
    return interval_ns


def _compute_parallel_probability(specs: Sequence[LinkSpec], windows_ns: Sequence[int]) -> float:
    """Generation is memoryless, so only the first period with a pair matters. This is exact for equal periods."""
    if min(windows_ns) < 0 or len(specs) == 1:
        return float(min(windows_ns) >= 0)
    periods_ns = [spec.attempt_period_ns for spec in specs]
    first_failures = [_compute_failure(spec, max(periods_ns)) for spec in specs]
    failures = [_compute_failure(spec, ns + min(periods_ns)) for spec, ns in zip(specs, windows_ns, strict=True)]
    all_later = math.prod(max(first - last, 0) for first, last in zip(first_failures, failures, strict=True))
    return (math.prod(1 - failure for failure in failures) - all_later) / max(1 - math.prod(first_failures), 1e-300)


def _compute_failure(link: LinkSpec, duration_ns: int) -> float:
    """Return the probability that the whole attempts within `duration_ns` give `link` no usable pair."""
    probability = link.success_probability * (1 - link.memory_loss_probability)
    return float((1 - probability) ** (duration_ns // link.attempt_period_ns))
