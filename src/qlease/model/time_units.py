"""Durations are integer nanoseconds."""

from typing import Final

MICROSECOND: Final = 1_000
MILLISECOND: Final = 1_000_000
SECOND: Final = 1_000_000_000

# Safety holds while any two monotonic clocks differ in rate by at most 1 / CLOCK_DRIFT_DIVISOR.
CLOCK_DRIFT_DIVISOR: Final = 1_000
