"""Limits the claims that one run has open on one route, at the end that starts them.

Processors grant claims in the order of their start. With this limit, that order is a round robin between runs, however
many operations each has ready.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from heapq import heappop, heappush

from qlease.devices.attempt import REQUESTED, Attempt, EndAttempt
from qlease.devices.events import EventQueue
from qlease.devices.messages import Claim
from qlease.devices.route_stop import Route


@dataclass(slots=True)
class _Window:
    """Two heaps: the times from which further claims may start, and the waiting claims by ready time and key."""

    free_times_ns: list[int]
    backlog: list[tuple[int, int, EndAttempt, Claim]] = field(default_factory=list)


class ClaimWindows:
    """`start_claim` gets each claim, with its priority, once fewer than `RouteStop.max_claim_count` are open."""

    def __init__(self, events: EventQueue, start_claim: Callable[[Attempt, Claim], None]) -> None:
        self._events = events
        self._start_claim = start_claim
        self._windows: dict[int, dict[Route, _Window]] = {}
        self._open_windows: dict[Attempt, _Window] = {}

    def add_claim(self, attempt: EndAttempt, claim: Claim) -> None:
        windows = self._windows.setdefault(claim.run, {})
        window = windows.setdefault(claim.route, _Window([0] * attempt.stop.max_claim_count))
        heappush(window.backlog, (attempt.ready_ns, attempt.key, attempt, claim))
        self._start_claims(window)

    def close_claim(self, attempt: Attempt, time_ns: int) -> None:
        if (window := self._open_windows.pop(attempt, None)) is not None:
            self._events.schedule(time_ns, self._advance_window, (window, time_ns))

    def stop_run(self, run: int) -> None:
        self._windows.pop(run, None)

    def _advance_window(self, item: tuple[_Window, int]) -> None:
        window, time_ns = item
        heappush(window.free_times_ns, time_ns)
        self._start_claims(window)

    def _start_claims(self, window: _Window) -> None:
        while window.backlog and window.free_times_ns:
            _, _, attempt, claim = heappop(window.backlog)
            if attempt.state == REQUESTED:
                self._open_windows[attempt] = window
                claim.time_ns = max(claim.time_ns, heappop(window.free_times_ns))
                if attempt.claim_priority is None:
                    attempt.claim_priority = claim.time_ns
                claim.priority = attempt.claim_priority
                self._start_claim(attempt, claim)
