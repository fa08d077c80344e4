"""The claims of multi-hop attempts on the slots and links of one processor.

An attempt claims one slot for each of its links until its halves are measured, so a claimed route never holds a pair
while another route has a slot that it needs. Conflicts follow wound-wait: a claim aborts younger holders that are not
booked yet, and waits for all others. Waits therefore form no cycle, and the oldest claim always advances.

A booked holder without a half is preempted after a time slice, and its retry is the youngest claim. Generation has no
memory, so that loses no progress. One with a half ends at its cutoff. No wait therefore depends on a link's rate.
"""

from collections import Counter
from collections.abc import Callable

from qlease.devices.attempt import BOOKED, GENERATING, REQUESTED, Attempt
from qlease.devices.events import EventQueue
from qlease.devices.messages import Claim
from qlease.devices.open_attempts import OpenAttempts
from qlease.model.calendar import TIME_SLICE_FACTOR
from qlease.protocol.reports import Outcome


class _Usage:
    """By link, the slots that a set of attempts claims, and the pairs that they still need."""

    def __init__(self, table: OpenAttempts, max_request_count: int | None) -> None:
        self._max_request_count = max_request_count
        self._max_slot_count = table.slots.max_lent_count
        self._pooled_count = table.slots.pooled_count
        self._slot_counts: Counter[int] = Counter()
        self._request_counts: Counter[int] = Counter()

    def has_capacity(self, attempt: Attempt) -> bool:
        borrowed_count = 0
        for port in attempt.stop.ports:
            slot_count, limit = self._slot_counts[port.link], self._max_request_count
            if slot_count >= self._max_slot_count or (limit and self._request_counts[port.link] >= limit):
                return False
            borrowed_count += slot_count >= port.kept_count
        return borrowed_count <= max(self._pooled_count, 0)

    def add_attempt(self, attempt: Attempt) -> None:
        for port in attempt.stop.ports:
            self._pooled_count -= self._slot_counts[port.link] >= port.kept_count
            self._slot_counts[port.link] += 1
            self._request_counts[port.link] += port.link not in attempt.halves


class ClaimTable:
    """`handle_grant` gets each granted claim. At most `max_request_count` holders wait for the pairs of one link."""

    def __init__(
        self,
        events: EventQueue,
        table: OpenAttempts,
        max_request_count: int | None,
        handle_grant: Callable[[Attempt, Claim], None],
    ) -> None:
        self._events = events
        self._table = table
        self._max_request_count = max_request_count
        self._handle_grant = handle_grant
        self.holders: dict[Attempt, Claim] = {}
        self.waiters: dict[Attempt, Claim] = {}
        # A release is computed before its declared time, and a decision that reads it takes effect no earlier.
        self._released_ns = 0

    def add_claim(self, attempt: Attempt, claim: Claim, should_wait: bool) -> None:
        """Grant `claim` now or later. Without `should_wait`, abort `attempt` unless it can be granted now."""
        if should_wait or self._compute_usage([*self.holders, *self.waiters]).has_capacity(attempt):
            self.waiters[attempt] = claim
            self._grant_claims(claim.time_ns)
        else:
            self._abort_attempt(attempt, claim.time_ns)

    def release_claim(self, attempt: Attempt, time_ns: int) -> None:
        if self.holders.pop(attempt, None) or self.waiters.pop(attempt, None):
            self.schedule_grants(time_ns)

    def schedule_grants(self, time_ns: int) -> None:
        """Reconsider the waiters, because a holder needs less from `time_ns` on."""
        if self.waiters:
            self._released_ns = max(self._released_ns, time_ns)
            self._events.schedule(time_ns, self._grant_claims, time_ns)

    def preempt_holders(self, lifetime_ns: int) -> None:
        """If a claim waits, abort the holders that have had no half for a time slice.

        The slice ends on the real clock, because a herald that is computed ahead may still be on its way before.
        """
        if self.waiters:
            real_ns = self._events.real_ns
            for attempt in list(self.holders):
                if (
                    attempt.state & (BOOKED | GENERATING)
                    and real_ns > attempt.start_ns + TIME_SLICE_FACTOR * lifetime_ns
                ):
                    self._table.abort(attempt, Outcome.ROUTE_TIMEOUT, self._compute_decision_ns(attempt, real_ns))

    def _compute_usage(self, attempts: list[Attempt]) -> _Usage:
        usage = _Usage(self._table, self._max_request_count)
        for attempt in attempts:
            usage.add_attempt(attempt)
        return usage

    def _grant_claims(self, time_ns: int) -> None:
        """Assign what the booked holders leave, by priority. A blocked waiter counts too, so none overtakes it."""
        claims = self.holders | self.waiters
        usage = self._compute_usage([attempt for attempt in claims if attempt.state != REQUESTED])
        unbooked = [attempt for attempt in claims if attempt.state == REQUESTED]
        blocked_links: set[int] = set()
        for attempt in sorted(unbooked, key=lambda attempt: (claims[attempt].priority, attempt.attempt_id)):
            claim, links = claims[attempt], {port.link for port in attempt.stop.ports}
            has_capacity = usage.has_capacity(attempt)
            # One waiter per link suffices. A whole queue would take the pooled slots from all other links.
            if has_capacity or not links <= blocked_links:
                usage.add_attempt(attempt)
            if not has_capacity:
                blocked_links |= links
                if attempt in self.holders:
                    self._abort_attempt(attempt, time_ns)
            elif self.waiters.pop(attempt, None):
                self.holders[attempt] = claim
                claim.time_ns = self._compute_decision_ns(attempt, max(time_ns, claim.time_ns))
                self._handle_grant(attempt, claim)

    def _abort_attempt(self, attempt: Attempt, time_ns: int) -> None:
        self._table.abort(attempt, Outcome.BOOKING_CONFLICT, self._compute_decision_ns(attempt, time_ns))

    def _compute_decision_ns(self, attempt: Attempt, time_ns: int) -> int:
        return max(time_ns, self._released_ns, *[port.herald_ns for port in attempt.stop.ports])
