"""How long a busy worker sleeps without reading messages, so that a turn handles many operations with a warm cache.

A turn delays each step that crosses to another worker. So it is a fixed share of the time for which the operations of
the worker's least delayed run wait for their pairs anyway. See journal/worker-cpu.md.
"""

from collections.abc import Iterable
from typing import Final

from qlease.model.time_units import MILLISECOND

MAX_TURN_INTERVAL_NS: Final = 7 * MILLISECOND
TURNS_PER_WAIT: Final = 4
# The mean wait that a run is assumed to have before its first pair.
INITIAL_WAIT_NS: Final = TURNS_PER_WAIT * MAX_TURN_INTERVAL_NS
# The interval grows from none to its full length between these shares of busy time.
MIN_BUSY_FRACTION: Final = 0.2
FULL_BUSY_FRACTION: Final = 0.4


def compute_turn_interval_ns(mean_waits_ns: Iterable[int], busy_fraction: float) -> int:
    """Return the time between two turns. `mean_waits_ns` has the `Run.mean_wait_ns` of each run."""
    load = min(max((busy_fraction - MIN_BUSY_FRACTION) / (FULL_BUSY_FRACTION - MIN_BUSY_FRACTION), 0), 1)
    return round(load * min(min(mean_waits_ns, default=0) // TURNS_PER_WAIT, MAX_TURN_INTERVAL_NS))
