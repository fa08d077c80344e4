"""Breaks cycles of slot waits by wound-wait, so that none lasts until a pair's cutoff.

A link is *starved* at a processor if it has a booking and no credit there. All processors and generators order booked
attempts alike, by start and ID. A starved attempt waits while an older one uses a slot that it could get. Otherwise the
processor revokes a credit of another link, which may first finish a generation that is in progress. If there is no
credit, it aborts the youngest attempt that holds a half. The oldest attempt therefore gets every slot of its route.

An offer holds a slot of the other end and cannot be revoked, so one that is overdue counts as the oldest attempt.
"""

from qlease.devices.attempt import BOOKED, GENERATING, HOLDING, Attempt, SwapAttempt
from qlease.devices.events import NEVER_NS
from qlease.devices.host import DeviceHost
from qlease.devices.messages import AbortRequest, CreditRevocation
from qlease.devices.open_attempts import OpenAttempts
from qlease.devices.slots import Port
from qlease.model.time_units import MILLISECOND
from qlease.protocol.reports import Outcome

# Most waits end by themselves within a generation, so a check is delayed by one, up to this share of the pair lifetime.
MAX_CHECK_DELAY_SHARE = 0.1
# An offer is overdue this long after its declared time. That is before its generator's `OFFER_TIMEOUT_NS`.
MAX_OFFER_WAIT_NS = 50 * MILLISECOND

# (priority, attempt ID). The lowest is the oldest.
Rank = tuple[int, int]
_OVERDUE_OFFER_RANK = (-NEVER_NS, 0)


class SlotPreemptor:
    """Preempts slots of one processor. `_check_ns` is the time of the scheduled check, or `NEVER_NS`."""

    def __init__(self, host: DeviceHost, table: OpenAttempts) -> None:
        self._events = host.events
        self._table = table
        self._slots = table.slots
        links = [host.testbed.links[link] for link in table.ports]
        delay_ns = min((link.mean_generation_ns + 2 * link.delay_ns for link in links), default=0)
        self._check_delay_ns = round(min(delay_ns, MAX_CHECK_DELAY_SHARE * host.testbed.lifetime_ns))
        self._check_ns = NEVER_NS
        table.slots.handle_starvation = self._schedule_check

    def check_timeouts(self) -> None:
        """Serve overdue offers, and repeat a preemption whose credit was used before the revocation arrived."""
        if self._check_ns == NEVER_NS:
            self._preempt_slot(self._events.real_ns)

    def handle_abort_request(self, request: AbortRequest) -> None:
        """Abort the attempt if this processor has yet to swap. If none has, the ends measure and free their slots."""
        attempt = self._table.get_attempt(request)
        if type(attempt) is SwapAttempt and attempt.state & (BOOKED | GENERATING | HOLDING):
            time_ns = max(request.time_ns, *[port.herald_ns for port in attempt.stop.ports])
            self._table.abort(attempt, Outcome.BOOKING_CONFLICT, time_ns)
        else:
            self._table.pass_message(request)

    def _schedule_check(self, time_ns: int) -> None:
        if (check_ns := time_ns + self._check_delay_ns) < self._check_ns:
            self._check_ns = check_ns
            self._events.schedule(check_ns, self._run_check, check_ns)

    def _run_check(self, time_ns: int) -> None:
        if time_ns == self._check_ns:
            self._check_ns = NEVER_NS
            self._preempt_slot(time_ns)

    def _preempt_slot(self, time_ns: int) -> None:
        """Get a slot for the starved link with the oldest attempt, unless an older attempt will free one."""
        slots = self._slots
        starved = [port for port in self._table.ports.values() if slots.is_starved(port) or self._is_overdue(port)]
        slots.has_starved_port, slots.preempting_port = bool(starved), None
        if not starved:
            return
        port = min(starved, key=self._rank_port)
        rank, donors = self._rank_port(port), slots.list_donors(port)
        holders = self._list_holders(donors)
        credited = [donor for donor in donors if donor.lent_count > donor.held_count and not donor.is_recalled]
        if any(other < rank for other in (*map(_rank_attempt, holders), *map(self._rank_port, credited))):
            return
        time_ns = max(time_ns, port.bookings.get(rank[1], 0), *[donor.herald_ns for donor in donors])
        if slots.lend_next_slot(port, time_ns):
            return
        if revocable := [donor for donor in credited if self._rank_port(donor) > rank or _count_credits(donor) > 1]:
            donor = max(revocable, key=lambda donor: (_count_credits(donor), donor.lent_count, self._rank_port(donor)))
            donor.send_to_generator(CreditRevocation(donor.link, donor.side, time_ns + donor.delay_ns))
        elif holders and _rank_attempt(victim := max(holders, key=_rank_attempt)) > rank:
            route, position = victim.stop.route, victim.stop.position
            header = (0, 0, time_ns, victim.run.number, victim.key)
            self.handle_abort_request(AbortRequest(*header, route, position, -1 if position else 1))

    def _list_holders(self, ports: list[Port]) -> list[Attempt]:
        """Return the attempts whose halves wait in a slot of one of `ports`."""
        links = {port.link for port in ports}
        attempts = self._table.attempts.values()
        return [attempt for attempt in attempts if attempt.state == HOLDING and not links.isdisjoint(attempt.halves)]

    def _is_overdue(self, port: Port) -> bool:
        """Return whether an offer on the link of `port` has waited for a credit for over `MAX_OFFER_WAIT_NS`."""
        if port.matcher is None or not port.matcher.offers:
            return False
        return port.matcher.offers[0].time_ns + MAX_OFFER_WAIT_NS < self._events.real_ns

    def _rank_port(self, port: Port) -> Rank:
        """Return the rank of the oldest attempt that waits for a pair of `port`."""
        if self._is_overdue(port):
            return _OVERDUE_OFFER_RANK
        attempts = self._table.attempts
        return min((_rank_attempt(attempts[attempt_id]) for attempt_id in port.bookings), default=(NEVER_NS, 0))


def _rank_attempt(attempt: Attempt) -> Rank:
    assert attempt.priority is not None
    return attempt.priority, attempt.attempt_id


def _count_credits(port: Port) -> int:
    return port.lent_count - port.held_count
