"""Detects that a worker's own network loses messages, from the pings that its relays answer late or never."""

from collections import deque
from collections.abc import Sequence, Set
from statistics import median_low
from typing import Final

from qlease.model.time_units import SECOND

# At ten pings per second, a loss of 1% in each direction affects four of a relay's pings within this time.
LOSS_WINDOW_NS: Final = 20 * SECOND
# A relay that stays overdue for this share of the window is down.
_OUTAGE_WINDOW_SHARE: Final = 0.25


class LossMonitor:
    """Counts, by relay, how often within `window_ns` it has become overdue.

    Lost packets affect each connection at its own times. An outage counts once, and a stall of this worker or of the
    whole network, which makes every relay overdue at once, does not count.
    """

    def __init__(self, relays: Sequence[str], window_ns: int) -> None:
        self._window_ns = window_ns
        self._loss_times_ns: dict[str, deque[int]] = {relay: deque() for relay in relays}
        self._overdue_relays: Set[str] = frozenset()
        self._outage_cutoff_ns = 0

    @property
    def is_suspicious(self) -> bool:
        """Whether more than one relay has a recent loss, so that all should be pinged equally often."""
        return sum(map(bool, self._loss_times_ns.values())) > 1

    def record_overdue_relays(self, relays: Set[str], now_ns: int) -> None:
        new_relays, self._overdue_relays = relays - self._overdue_relays, relays
        self._outage_cutoff_ns = now_ns - round(_OUTAGE_WINDOW_SHARE * self._window_ns)
        for relay, times_ns in self._loss_times_ns.items():
            if relay in new_relays and len(new_relays) < len(self._loss_times_ns):
                times_ns.append(now_ns)
            while times_ns and times_ns[0] < now_ns - self._window_ns:
                times_ns.popleft()

    def count_losses(self) -> int:
        """Return the recent losses on the median path, up to twice those on the best. A relay that is down is no path.

        The best path alone has few losses by chance, and the median alone could be a fault of two relays.
        """
        counts = [len(times) for relay, times in self._loss_times_ns.items() if not self._is_down(relay)] or [0]
        return min(median_low(counts), 2 * min(counts))

    def _is_down(self, relay: str) -> bool:
        times_ns = self._loss_times_ns[relay]
        return relay in self._overdue_relays and (not times_ns or times_ns[-1] < self._outage_cutoff_ns)
