"""Tests whether a move would reconnect a worker, with probes that its relays, shard leaders and neighbors forward."""

from collections.abc import Sequence
from typing import Final

from qlease.runtime.router import Router

_TIMEOUT_TICKS: Final = 8


class PathProbe:
    """Compares a worker's `node` with an `adopter`. The worker needs a path to one member of each of `peer_groups`."""

    def __init__(self, node: str, adopter: str, peer_groups: Sequence[Sequence[str]]) -> None:
        self.node = node
        self.adopter = adopter
        self._peer_groups = peer_groups
        self._elapsed_ticks = 0
        # Each is a peer and the node whose answer it has forwarded, or None for its own answer.
        self._answers: set[tuple[str, str | None]] = set()

    def send_probes(self, router: Router) -> None:
        """Repeat the unanswered probes. Call this once per tick."""
        self._elapsed_ticks += 1
        for peers in self._peer_groups:
            for peer in peers:
                for target in (None, self.node, self.adopter):
                    if (peer, target) not in self._answers:
                        router.send_table(peer, is_request=True, forward_to=target)
                        # The catalog may be cut off from the peer, so the other end forwards the probe too.
                        if target is not None and self._elapsed_ticks > 1 and (peer, None) not in self._answers:
                            router.send_table(target, is_request=True, forward_to=peer)

    def record_answer(self, sender: str, origin: str | None) -> None:
        self._answers.add((sender, origin))
        if origin is not None:
            self._answers.add((origin, sender))

    def evaluate_move(self, *, requires_improvement: bool) -> bool | None:
        """Return whether the worker should move, or None while the probes have not timed out.

        The adopter must have every path of the node and one more or, unless `requires_improvement`, lack none.
        A group that answers neither the catalog nor the adopter counts for neither.
        """
        adopter_groups = self._list_answered_groups(self.adopter)
        if len(adopter_groups) == len(self._peer_groups) and not requires_improvement:
            return True
        if self._elapsed_ticks < _TIMEOUT_TICKS:
            return None
        is_improvement = adopter_groups > self._list_answered_groups(self.node)
        return is_improvement or not (requires_improvement or self.is_adopter_disconnected)

    @property
    def is_adopter_disconnected(self) -> bool:
        return bool(self._list_answered_groups(None) - self._list_answered_groups(self.adopter))

    def _list_answered_groups(self, target: str | None) -> set[int]:
        groups = enumerate(self._peer_groups)
        return {index for index, peers in groups if any((peer, target) in self._answers for peer in peers)}
