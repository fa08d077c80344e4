"""The open attempts of one processor, with the steps that every protocol phase shares."""

from collections.abc import Callable

from qlease.devices.attempt import Attempt, EndAttempt, Route
from qlease.devices.host import KEY_BITS, DeviceHost
from qlease.devices.messages import Abort, Cancel, Request, RouteMessage
from qlease.devices.slots import Port, SlotPool
from qlease.model.reports import ATTEMPT_COUNT


class AttemptTable:
    """`ports` is keyed by link. `start_attempt` begins the retry of an end, and `handle_closed` sees each
    multi-hop abort.
    """

    def __init__(
        self,
        host: DeviceHost,
        processor: int,
        ports: dict[int, Port],
        start_attempt: Callable[[EndAttempt], None],
        handle_closed: Callable[[Attempt], None],
    ) -> None:
        self._host = host
        self._start_attempt = start_attempt
        self._handle_closed = handle_closed
        self.ports = ports
        self.neighbor_ports = {neighbor: ports[link] for neighbor, link in host.testbed.neighbors[processor].items()}
        self.slots = SlotPool(host.testbed, host.timeline, processor, ports)
        self.attempts: dict[int, Attempt] = {}

    def is_open(self, attempt: Attempt) -> bool:
        return self.attempts.get(attempt.attempt_id) is attempt

    def get_attempt(self, message: RouteMessage) -> Attempt | None:
        return self.attempts.get(message.run << KEY_BITS | message.key)

    def set_route(self, attempt: EndAttempt, route: Route) -> None:
        """Move an attempt that has claimed nothing to another route between the same ends."""
        if route != attempt.route:
            attempt.route = route
            attempt.position = len(route) - 1 if attempt.position else 0
            attempt.ports = (self.neighbor_ports[route[-2 if attempt.position else 1]],)

    def request_pair(self, attempt: Attempt, port: Port, wait_ns: int = 0) -> None:
        assert attempt.priority is not None
        request = Request(
            port.link,
            port.side,
            attempt.run.number,
            attempt.key,
            attempt.get_hop(port),
            attempt.priority,
            len(attempt.route) == 2,
        )
        port.send_to_generator(wait_ns + port.delay_ns, request)
        port.request_count += 1
        if port.booked_priorities or port.lent_count < self.slots.dedicated_count:
            self.slots.lend_free_slots()

    def request_booked_pair(self, attempt: Attempt, port: Port) -> None:
        assert attempt.priority is not None
        port.booked_priorities[attempt.attempt_id] = attempt.priority
        self.request_pair(attempt, port)

    def abort(self, attempt: Attempt, outcome: int) -> None:
        """Give up an attempt along its whole route, before this processor has touched a data qubit."""
        run = attempt.run
        run.session.report.aborts.append((run.number, attempt.key, outcome))
        for step in (-1, 1):
            self._pass_abort(Abort(0, 0, run.number, attempt.key, attempt.route, attempt.position, step, outcome))
        self._close_and_retry(attempt)

    def handle_abort(self, abort: Abort) -> None:
        attempt = self.get_attempt(abort)
        self._pass_abort(abort)
        if attempt is not None:
            self._close_and_retry(attempt)

    def stop_run(self, run: int) -> None:
        for attempt in [attempt for attempt in self.attempts.values() if attempt.run.number == run]:
            self._close(attempt)

    def _pass_abort(self, abort: Abort) -> None:
        position = abort.position + abort.step
        if 0 <= position < len(abort.route):
            port = self.neighbor_ports[abort.route[position]]
            message = Abort(
                port.link, 1 - port.side, abort.run, abort.key, abort.route, position, abort.step, abort.outcome
            )
            port.send_to_neighbor(port.delay_ns, message)

    def _close(self, attempt: Attempt) -> None:
        del self.attempts[attempt.attempt_id]
        is_one_hop = len(attempt.route) == 2
        if not is_one_hop:
            self._handle_closed(attempt)
        for port in () if attempt.is_measured else attempt.ports:
            if port.link in attempt.halves:
                self.slots.release_booked(port, 0)
            elif is_one_hop or port.booked_priorities.pop(attempt.attempt_id, None) is not None:
                port.request_count -= 1
                port.send_to_generator(port.delay_ns, Cancel(port.link, port.side, attempt.run.number, attempt.key))

    def _close_and_retry(self, attempt: Attempt) -> None:
        self._close(attempt)
        if not isinstance(attempt, EndAttempt):
            return
        key = attempt.key + 1
        # After its measurement, the data qubit of an end depends on bits that will never arrive.
        if attempt.is_measured or key % ATTEMPT_COUNT == 0:
            self._host.late_count += attempt.is_measured
            self._host.fault_run(attempt.run)
            return
        retry = EndAttempt(
            attempt.execution, attempt.index, attempt.ready_ns, key, attempt.route, attempt.position, attempt.ports
        )
        if len(attempt.route) == 2:
            retry.priority = attempt.priority
        else:
            retry.routes = attempt.routes
        self._start_attempt(retry)
