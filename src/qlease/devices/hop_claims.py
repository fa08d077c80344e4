"""The claim protocols without calendars, kept for comparison: `try-release`, `wound-wait` and the `greedy` policy."""

from functools import partial

from qlease.devices.attempt import Attempt, EndAttempt
from qlease.devices.attempt_table import AttemptTable
from qlease.devices.booking import BookingAgent
from qlease.devices.host import DeviceHost
from qlease.devices.messages import Booking, Claim, Probe
from qlease.model.reports import ATTEMPT_COUNT, Outcome

# How many attempts may hold a claim on one link at once.
CLAIM_DEPTH = 3
# The longest backoff of `try-release`, in mean generation times.
MAX_BACKOFF_FACTOR = 16


class GreedyAgent(BookingAgent):
    """Claims nothing. Each link serves requests in order of arrival, and its pairs wait for the other links."""

    def handle_half(self, attempt: Attempt, link: int) -> None:
        super().handle_half(attempt, link)
        if len(attempt.halves) == 1:
            self._add_first_cutoff(attempt.birth_ns, attempt)

    def release_booking(self, attempt: Attempt) -> None:
        """An attempt has no claim to free."""

    def _claim_route(self, attempt: EndAttempt, probe: Probe) -> None:
        self._start_booking(attempt, self._read_network_time_ns())

    def _schedule_start(self, attempt: Attempt) -> None:
        attempt.priority = self._read_network_time_ns()
        self._start_generation(attempt)


class HopClaimAgent(BookingAgent):
    """A `Claim` takes the links one at a time, and the far end books the earliest start.

    The processor at side 0 of a link keeps its claims, each until its herald. At a full link, `try-release` aborts and
    backs off. `wound-wait` aborts a younger holder that has not been booked yet, and otherwise waits.
    """

    def __init__(self, host: DeviceHost, table: AttemptTable) -> None:
        super().__init__(host, table)
        self._should_wait = host.layout.settings.claim_protocol == "wound-wait"
        # By link: each holder with the time since which its operation has been ready, and each waiter with its claim.
        self._holders: dict[int, dict[Attempt, int]] = {link: {} for link in table.ports}
        self._waiters: dict[int, dict[Attempt, Claim]] = {link: {} for link in table.ports}

    def handle_claim(self, claim: Claim) -> None:
        run = self._host.runs.get(claim.run)
        if run is None:
            self._host.defer(claim.run, partial(self.handle_claim, claim))
        elif (attempt := self._join_route(run, claim)) is not None:
            self._advance_claim((attempt, claim))

    def handle_booking(self, booking: Booking) -> None:
        if (attempt := self._table.get_attempt(booking)) is not None:
            self._accept_booking(attempt, booking)

    def handle_half(self, attempt: Attempt, link: int) -> None:
        super().handle_half(attempt, link)
        self._release_link(attempt, link)

    def release_booking(self, attempt: Attempt) -> None:
        for port in attempt.stop.ports:
            self._waiters[port.link].pop(attempt, None)
            self._release_link(attempt, port.link)

    def _claim_route(self, attempt: EndAttempt, probe: Probe) -> None:
        timeline = self._timeline
        ready_ns = attempt.ready_ns + timeline.network_offset_ns
        header = (0, 0, probe.run, probe.key, probe.route, probe.position, -probe.step)
        claim = Claim(*header, probe.transit_ns, probe.relay_ns, ready_ns)
        factor = 0 if self._should_wait else min(attempt.key % ATTEMPT_COUNT, MAX_BACKOFF_FACTOR)
        generation_ns = self._host.testbed.links[attempt.stop.ports[0].link].mean_generation_ns
        backoff_ns = round(self._host.random.random() * factor * generation_ns)
        timeline.schedule(timeline.now_ns + backoff_ns, self._advance_claim, (attempt, claim))

    def _advance_claim(self, item: tuple[Attempt, Claim]) -> None:
        attempt, claim = item
        if not attempt.is_open:
            return
        for port in attempt.stop.ports[:: claim.step]:
            if port.side == 0 and not self._acquire_link(attempt, claim, port.link):
                return
        if 0 <= claim.position + claim.step < len(claim.route):
            self._table.pass_message(claim)
        else:
            attempt.transit_ns, attempt.relay_ns = claim.transit_ns, claim.relay_ns
            self._start_booking(attempt, self._read_network_time_ns() + self._compute_lead_ns(attempt))

    def _acquire_link(self, attempt: Attempt, claim: Claim, link: int) -> bool:
        holders = self._holders[link]
        if attempt in holders or len(holders) < CLAIM_DEPTH:
            holders[attempt] = claim.ready_ns
            return True
        if not self._should_wait:
            self._table.abort(attempt, Outcome.BOOKING_CONFLICT)
            return False
        self._waiters[link][attempt] = claim
        unbooked = [holder for holder in holders if holder.priority is None]
        youngest = max(unbooked, key=lambda holder: (holders[holder], holder.attempt_id), default=None)
        if youngest is not None and (holders[youngest], youngest.attempt_id) > (claim.ready_ns, attempt.attempt_id):
            self._table.abort(youngest, Outcome.BOOKING_CONFLICT)
        return False

    def _release_link(self, attempt: Attempt, link: int) -> None:
        """Pass the claim of `attempt`, if it holds one, to the oldest waiter."""
        holders, waiters = self._holders[link], self._waiters[link]
        if holders.pop(attempt, None) is not None and waiters:
            oldest = min(waiters, key=lambda waiter: (waiters[waiter].ready_ns, waiter.attempt_id))
            claim = waiters.pop(oldest)
            holders[oldest] = claim.ready_ns
            self._timeline.schedule(self._timeline.now_ns, self._advance_claim, (oldest, claim))
