"""Sets of integers, as the ascending boundaries of their half-open ranges: start, stop, start, stop."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence


def add_range(boundaries: list[int], start: int, stop: int) -> None:
    """Add the range from `start` to `stop`, which must not be empty."""
    first, last = bisect_left(boundaries, start), bisect_right(boundaries, stop)
    boundaries[first:last] = [start] * (1 - first % 2) + [stop] * (1 - last % 2)


def has_range(boundaries: Sequence[int], start: int, stop: int) -> bool:
    """Return whether the set has the whole range from `start` to `stop`, which must not be empty."""
    index = bisect_right(boundaries, start)
    return index % 2 == 1 and boundaries[index] >= stop


def list_missing_ranges(boundaries: Sequence[int], start: int, stop: int) -> list[tuple[int, int]]:
    """Return the parts of the range from `start` to `stop` that are not in the set."""
    first, last = bisect_right(boundaries, start), bisect_left(boundaries, stop)
    missing = [start] * (1 - first % 2) + [*boundaries[first:last]] + [stop] * (1 - last % 2)
    return list(zip(missing[::2], missing[1::2], strict=True))
