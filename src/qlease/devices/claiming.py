"""How the ends of a multi-hop route learn that both are ready, and claim its slots, under every policy.

The first end sends a `Probe` when it is ready. If the last end is not ready by then, it later answers with its own. If
the route needs a claim, the end that learns that both are ready sends a `Claim` through the `ClaimTable` of each
processor. The route is then booked, in the way that a subclass defines. Until then the attempt holds no pair.
"""

from abc import abstractmethod
from functools import partial
from typing import ClassVar

from qlease.devices.attempt import REQUESTED, Attempt, EndAttempt, SwapAttempt
from qlease.devices.channel import Handlers
from qlease.devices.claim_table import ClaimTable
from qlease.devices.claim_window import ClaimWindows
from qlease.devices.host import KEY_BITS, DeviceHost, Run
from qlease.devices.joining import Joiner
from qlease.devices.messages import Claim, Probe, RouteMessage
from qlease.devices.open_attempts import OpenAttempts
from qlease.devices.pair_source import PairSource
from qlease.devices.route_stop import RouteStop
from qlease.devices.teleportation import Teleporter


class ClaimingSource(PairSource):
    # How many claimed attempts may wait for the pairs of one link, if fewer than its slots allow.
    max_request_count: ClassVar[int | None] = None

    def __init__(self, host: DeviceHost, table: OpenAttempts, teleporter: Teleporter, joiner: Joiner) -> None:
        super().__init__(host, table, teleporter, joiner)
        # By attempt ID, when the first end's probe arrived before this end was ready.
        self._ready_peers: dict[int, int] = {}
        self.claims = ClaimTable(host.events, table, self.max_request_count, self._pass_claim)
        self._windows = ClaimWindows(host.events, self._add_claim)
        joiner.release_claim = self._release_claim

    def list_handlers(self) -> Handlers:
        return {Probe: self.handle_probe, Claim: self.handle_claim}

    def handle_probe(self, probe: Probe) -> None:
        self._table.add_latency(probe)
        if 0 < probe.position < len(probe.route) - 1:
            self._pass_probe(probe)
        elif isinstance(attempt := self._table.get_attempt(probe), EndAttempt):
            if probe.position and attempt.start_ns > probe.time_ns:
                probe.time_ns = attempt.start_ns
            attempt.stop = self._table.stops[probe.route]
            attempt.adopt_latencies(probe)
            self._claim_route(attempt, probe)
        elif probe.run not in self._host.runs:
            self._host.defer(probe.run, partial(self.handle_probe, probe))
        elif probe.position:
            self._ready_peers[probe.run << KEY_BITS | probe.key] = probe.time_ns

    def handle_claim(self, claim: Claim) -> None:
        run = self._host.runs.get(claim.run)
        if run is None:
            self._host.defer(claim.run, partial(self.handle_claim, claim))
        elif (attempt := self._join_route(run, claim)) is not None:
            self._add_claim(attempt, claim)

    def check_timeouts(self) -> None:
        self.claims.preempt_holders(self._host.testbed.lifetime_ns)

    def stop_run(self, run: int) -> None:
        self._windows.stop_run(run)
        for attempt_id in [attempt_id for attempt_id in self._ready_peers if attempt_id >> KEY_BITS == run]:
            del self._ready_peers[attempt_id]

    @abstractmethod
    def _book_route(self, attempt: EndAttempt, probe: Probe) -> None:
        """Have the pairs generated. `probe` has crossed the route, and is its `Claim` if it needs one."""

    def _should_wait(self, attempt: Attempt) -> bool:
        """Return whether the claim of `attempt` waits at a processor without capacity, or is aborted there."""
        return True

    def _compute_backoff_ns(self, attempt: EndAttempt) -> int:
        return 0

    def _start_probing(self, attempt: EndAttempt, time_ns: int, last_outcome: int) -> None:
        attempt.last_outcome = last_outcome
        if attempt.stop.position:
            if (probed_ns := self._ready_peers.pop(attempt.attempt_id, None)) is None:
                # The first end's probe takes effect here no earlier.
                attempt.start_ns = time_ns
                return
            time_ns = max(time_ns, probed_ns)
        self._send_probe(attempt, time_ns)

    def _choose_route(self, attempt: EndAttempt, time_ns: int) -> RouteStop:
        return attempt.stop

    def _pass_probe(self, probe: Probe) -> None:
        self._follow_herald(probe)
        self._table.pass_message(probe)

    def _send_probe(self, attempt: EndAttempt, time_ns: int) -> None:
        attempt.stop = stop = self._choose_route(attempt, time_ns)
        step = -1 if stop.position else 1
        probe = Probe(0, 0, time_ns, attempt.run.number, attempt.key, stop.route, stop.position, step, 0, 0, 0)
        self._table.add_latency(probe)
        self._pass_probe(probe)

    def _claim_route(self, attempt: EndAttempt, probe: Probe) -> None:
        """Start the claim, at the end that `probe` has told that both ends are ready."""
        if not attempt.stop.needs_claim:
            self._book_route(attempt, probe)
            return
        time_ns = probe.time_ns + self._compute_backoff_ns(attempt)
        header = (0, 0, time_ns, probe.run, probe.key, probe.route, probe.position, -probe.step)
        claim = Claim(*header, probe.transit_ns, probe.margin_ns, probe.lead_ns)
        self._events.schedule(time_ns, self._start_claim, (attempt, claim))

    def _start_claim(self, item: tuple[EndAttempt, Claim]) -> None:
        attempt, claim = item
        if attempt.state == REQUESTED:
            self._windows.add_claim(attempt, claim)

    def _add_claim(self, attempt: Attempt, claim: Claim) -> None:
        self.claims.add_claim(attempt, claim, self._should_wait(attempt))

    def _release_claim(self, attempt: Attempt, time_ns: int) -> None:
        self.claims.release_claim(attempt, time_ns)
        self._windows.close_claim(attempt, time_ns)

    def _pass_claim(self, attempt: Attempt, claim: Claim) -> None:
        if 0 <= claim.position + claim.step < len(claim.route):
            self._pass_probe(claim)
        else:
            assert isinstance(attempt, EndAttempt)
            attempt.adopt_latencies(claim)
            self._book_route(attempt, claim)

    def _join_route(self, run: Run, message: RouteMessage) -> Attempt | None:
        """Return this processor's attempt on the route of `message`, or None if it is closed."""
        table = self._table
        if message.run << KEY_BITS | message.key in table.early_abort_ids:
            return None
        stop = table.stops[message.route]
        if len(stop.ports) == 2:
            swap = SwapAttempt(run, message.key, stop)
            table.attempts[swap.attempt_id] = swap
            return swap
        if (end := table.get_attempt(message)) is not None:
            end.stop = stop
        return end

    def _follow_herald(self, message: RouteMessage) -> None:
        """The state of the next link follows its last herald, so `message` then does too."""
        if 0 <= (position := message.position + message.step) < len(message.route):
            message.time_ns = max(message.time_ns, self._table.neighbor_ports[message.route[position]].herald_ns)
