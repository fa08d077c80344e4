"""Measures how fast a replica applies reports. That is no part of the replicated state."""

from collections.abc import Callable

from qlease.model.time_units import MILLISECOND


class Stopwatch:
    """A context manager that adds the time inside it to `elapsed_ns`. Its user adds the work to `byte_count`."""

    def __init__(self) -> None:
        self.read_clock: Callable[[], int] = lambda: 0
        self.reset()

    def __enter__(self) -> None:
        self._started_ns = self.read_clock()

    def __exit__(self, *_: object) -> None:
        self.elapsed_ns += self.read_clock() - self._started_ns

    def reset(self) -> None:
        self.elapsed_ns = self.byte_count = 0

    def estimate_bytes(self, duration_ns: int) -> float:
        """Return the work that takes `duration_ns` at the speed since the last reset."""
        return self.byte_count * duration_ns / max(self.elapsed_ns, MILLISECOND)
