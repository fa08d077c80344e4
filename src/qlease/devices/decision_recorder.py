"""Traces a processor's scheduling decisions, by observing its messages from outside.

A herald is handled as soon as it is computed, which can be before its declared time. The audit compares the declared
time of each decision with those of the heralds that the processor had handled by then.
"""

from collections.abc import Callable, Iterable
from functools import partial

from qlease.devices.attempt import BOOKED, Attempt
from qlease.devices.host import DeviceHost, Sender
from qlease.devices.messages import Booking, Claim, Credit, Herald, LinkMessage, Probe
from qlease.devices.open_attempts import OpenAttempts
from qlease.devices.pair_source import PairSource
from qlease.devices.slots import Port
from qlease.devices.trace import DecisionTrace
from qlease.protocol.reports import Outcome


class DecisionRecorder:
    """Intercepts `source.handle_herald`, `table.abort`, and the senders of each port from its first herald on."""

    def __init__(self, host: DeviceHost, table: OpenAttempts, source: PairSource) -> None:
        self._host = host
        self._table = table
        self._herald_times_ns: dict[int, int] = {}
        source.handle_herald = partial(self._handle_herald, source.handle_herald)  # type: ignore[method-assign]
        table.abort = partial(self._abort_attempt, table.abort)  # type: ignore[method-assign]

    def _handle_herald(self, handle: Callable[..., None], herald: Herald, **options: bool) -> None:
        if herald.link not in self._herald_times_ns:
            port = self._table.ports[herald.link]
            port.send_to_neighbor = partial(self._send_message, port, port.send_to_neighbor)
            port.send_to_generator = partial(self._send_message, port, port.send_to_generator)
        # A herald that waited for its booking is handled again, with options.
        if not options:
            self._herald_times_ns[herald.link] = herald.time_ns
        handle(herald, **options)

    def _abort_attempt(self, abort: Callable[..., None], attempt: Attempt, outcome: int, time_ns: int) -> None:
        if outcome == Outcome.BOOKING_CONFLICT:
            ports = sorted(attempt.stop.ports, key=lambda port: self._herald_times_ns.get(port.link, 0))
            # Before it is booked, an attempt is refused for the state of one link, which may be either.
            self._record_decision("release", time_ns, ports if attempt.state == BOOKED else ports[:1])
        abort(attempt, outcome, time_ns)

    def _send_message(self, port: Port, send: Sender, message: LinkMessage) -> None:
        # The return of a dedicated slot is no decision.
        is_loan = isinstance(message, Credit) and port.lent_count > port.dedicated_count
        if is_loan or isinstance(message, Probe | Booking | Claim):
            self._record_decision(type(message).__name__.lower(), message.time_ns - port.delay_ns, [port])
        send(message)

    def _record_decision(self, kind: str, time_ns: int, ports: Iterable[Port]) -> None:
        known = self._herald_times_ns
        if heralds := [(port.link, known[port.link]) for port in ports if port.link in known]:
            self._host.write_trace(DecisionTrace(self._table.processor, kind, time_ns, heralds))
