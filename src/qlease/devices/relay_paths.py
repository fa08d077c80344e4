"""Finds the workers that the selected relays do not reach, although those answer the sender's own pings."""

from collections.abc import Iterable
from typing import Final

from qlease.model.time_units import MILLISECOND

_KEEPALIVE_INTERVAL_NS: Final = 250 * MILLISECOND
_SILENCE_LIMIT_NS: Final = 3 * _KEEPALIVE_INTERVAL_NS
# A worker stays a peer for this long after the start of a common run, or after a message in either direction.
_PEER_LIFETIME_NS: Final = 6 * _KEEPALIVE_INTERVAL_NS


class PathMonitor:
    """Peers send each other keepalives through their selected relays. One that hears none asks for a *detour*.

    The sender then also uses all of its other relays, until the receiver hears the selected ones again.
    This worker asks `silent_peers` for a detour, and makes one for `detoured_peers`.
    """

    def __init__(self, worker: int, now_ns: int) -> None:
        self.silent_peers: set[int] = set()
        self.detoured_peers: set[int] = set()
        self._worker = worker
        self._used_ns: dict[int, int] = {}
        self._requested_ns: dict[int, int] = {}
        self._heard_ns: dict[int, int] = {}
        self._due_ns = now_ns

    def record_use(self, workers: Iterable[int], now_ns: int) -> None:
        self._used_ns.update(dict.fromkeys(workers, now_ns))

    def is_used(self, worker: int) -> bool:
        """Return whether this worker needs keepalives from `worker`, which may not know that they are peers."""
        return worker in self._used_ns

    def record_request(self, sender: int, now_ns: int) -> None:
        self._requested_ns[sender] = now_ns

    def record_batch(self, sender: int, is_detour: bool, needs_detour: bool, now_ns: int) -> None:
        if not is_detour:
            self._heard_ns[sender] = now_ns
            self.silent_peers.discard(sender)
        if needs_detour:
            self.detoured_peers.add(sender)
        else:
            self.detoured_peers.discard(sender)

    def list_due_peers(self, now_ns: int) -> list[int]:
        """Return the peers that need a keepalive now, and update `silent_peers`."""
        if now_ns < self._due_ns:
            return []
        # Batches may be waiting unread after a stall of this worker.
        has_stalled, self._due_ns = now_ns - self._due_ns > _KEEPALIVE_INTERVAL_NS, now_ns + _KEEPALIVE_INTERVAL_NS
        self._used_ns, self._requested_ns = (
            {peer: time_ns for peer, time_ns in times_ns.items() if now_ns - time_ns < _PEER_LIFETIME_NS}
            for times_ns in (self._used_ns, self._requested_ns)
        )
        peers = sorted({*self._used_ns, *self._requested_ns} - {self._worker})
        self._heard_ns = {peer: now_ns if has_stalled else self._heard_ns.get(peer, now_ns) for peer in peers}
        self.silent_peers.update(
            peer for peer, time_ns in self._heard_ns.items() if now_ns - time_ns >= _SILENCE_LIMIT_NS
        )
        return peers
