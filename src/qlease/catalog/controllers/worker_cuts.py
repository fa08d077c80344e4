"""Chooses which end moves if a worker and its parent are alive and cannot reach each other."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Set
from typing import Final

from qlease.protocol.layout import get_worker_name

# If no node can reconnect one end within this many of the mover's ticks, it is the other end's turn.
_TURN_TICKS: Final = 96


class WorkerCuts:
    """A child follows its parent, even away from its own children, which then follow it. So the moves end.

    A parent moves first if it has lost most of its neighbors, and only to a node that keeps each path that it has.
    """

    def __init__(self, parent_workers: Mapping[int, int], min_ticks: int) -> None:
        self._min_ticks = min_ticks
        self._parents = {get_worker_name(child): get_worker_name(parent) for child, parent in parent_workers.items()}
        self._neighbors: defaultdict[str, set[str]] = defaultdict(set)
        for child, parent in self._parents.items():
            self._neighbors[child].add(parent)
            self._neighbors[parent].add(child)
        # By child, the number of ticks for which it has been cut off from its parent. It falls in any other tick.
        self._cut_ticks: dict[str, int] = {}
        # By worker that should move, the workers that its next node must reach.
        self.required_peers: dict[str, set[str]] = {}

    def run_tick(self, cuts: Iterable[Set[str]]) -> None:
        """Each of `cuts` is two workers. One that has lasted for `min_ticks` asks for a move."""
        children = sorted(worker for cut in cuts for worker in cut if self._parents.get(worker) in cut)
        counts = self._cut_ticks
        self._cut_ticks = {child: min(count, self._min_ticks) - 1 for child, count in counts.items() if count > 1}
        self._cut_ticks |= {child: counts.get(child, 0) + 1 for child in children}
        self.required_peers = {}
        for child in children:
            if (tick_count := self._cut_ticks[child]) < self._min_ticks:
                continue
            parent, is_second_turn = self._parents[child], tick_count // _TURN_TICKS % 2 == 1
            if self._is_isolated(parent) != is_second_turn:
                self.required_peers.setdefault(parent, set()).update(self._neighbors[parent])
            else:
                self.required_peers.setdefault(child, set()).add(parent)

    def _is_isolated(self, worker: str) -> bool:
        """Return whether `worker` has lost several of its neighbors, and more than half."""
        neighbors = self._neighbors[worker]
        count = sum((name if self._parents.get(name) == worker else worker) in self._cut_ticks for name in neighbors)
        return count > max(len(neighbors) / 2, 1)
