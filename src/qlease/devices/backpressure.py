"""Lets a run whose other links are short of requests go first on a busy link, because its successors feed those links.

See journal/idle-links.md.
"""

from typing import TYPE_CHECKING, Final

from qlease.model.time_units import MILLISECOND

if TYPE_CHECKING:
    from qlease.devices.slots import Port

# A link with this many waiting requests is not about to idle.
FULL_BACKLOG: Final = 12
# The most by which the deadlines of a run with idle links and one with full links differ.
MAX_RANGE_NS: Final = 120 * MILLISECOND


class Backpressure:
    """`ports` has, by link, the ports of one run on this worker. `offset_ns` is added to the run's deadlines."""

    __slots__ = ("_next_offset_ns", "_sampled_ns", "offset_ns", "ports")

    def __init__(self) -> None:
        self.ports: dict[int, Port] = {}
        self.offset_ns = self._next_offset_ns = self._sampled_ns = 0

    def update_offset(self, real_ns: int, range_ns: int) -> None:
        """Sample the backlogs. Heralds are computed ahead, so a sample counts once the clock has reached them."""
        if real_ns >= self._sampled_ns and self.ports:
            total = 0
            for port in self.ports.values():
                total += min(port.backlog, FULL_BACKLOG)
                self._sampled_ns = max(self._sampled_ns, port.herald_ns)
            self.offset_ns = self._next_offset_ns
            self._next_offset_ns = range_ns * total // (FULL_BACKLOG * len(self.ports)) - range_ns // 2
