"""How two controllers share a link. The backbone computes its generations first, and the region fills the gaps.

Attempts are independent, so the region only has to ignore a success of its own within one of the backbone's periods.
"""

from typing import Final

from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.tables import Tables

# The backbone idles for at least this many attempt periods, because the region can use only whole ones.
MIN_IDLE_PERIOD_COUNT: Final = 4
# The backbone may lead its share by a pair lifetime, so that a route's links idle between its attempts. A long lifetime
# would starve the region, so the lead is at most this many mean generation times.
MAX_LEAD_GENERATION_COUNT: Final = 24


@jit
def announce_period(tables: Tables, link: int, start_ns: int, end_ns: int) -> None:
    """On the backbone: replace what it has announced of `link` from kernel time `start_ns` on."""
    counters = tables.counters[0]
    row = tables.periods[counters.period_count]
    counters.period_count += 1
    row.link, row.start_ns, row.end_ns = link, start_ns + counters.pause_ns, end_ns + counters.pause_ns


@jit
def charge_generation(tables: Tables, link: int) -> None:
    """On the backbone: count the generation that ends now against its share of `link`."""
    generator = tables.generators[link]
    used_ns = tables.counters[0].now_ns - generator.start_ns
    if used_ns > 0:
        generator.virtual_finish_ns = max(generator.virtual_finish_ns, generator.start_ns) + int(
            used_ns / generator.share
        )


@jit
def compute_earliest_start_ns(tables: Tables, link: int, time_ns: int) -> int:
    """On the backbone: return when it may generate from `time_ns` on."""
    generator = tables.generators[link]
    lead_ns = min(tables.counters[0].max_age_ns, MAX_LEAD_GENERATION_COUNT * tables.links[link].generation_ns)
    earliest_ns = generator.virtual_finish_ns - lead_ns
    return int(
        max(earliest_ns, time_ns + MIN_IDLE_PERIOD_COUNT * generator.period_ns) if earliest_ns > time_ns else time_ns
    )


@jit
def skip_lent_attempt(tables: Tables, link: int) -> bool:
    """In a region: return whether the attempt of `link` that ends now overlaps a period of the backbone.

    If that period has ended, the next attempt starts at its end.
    """
    generator, counters = tables.generators[link], tables.counters[0]
    end_ns = counters.now_ns + counters.pause_ns
    while generator.next_period < generator.period_limit:
        period = tables.lent_periods[generator.next_period]
        if period.start_ns >= end_ns:
            break
        if period.end_ns > end_ns - generator.period_ns:
            generator.birth_ns = min(period.end_ns, end_ns) - counters.pause_ns
            return True
        generator.next_period += 1
    return False
