"""The claim protocols without calendars, kept for comparison: `try-release`, `wound-wait` and the `greedy` policy."""

from qlease.devices.attempt import Attempt, EndAttempt
from qlease.devices.booking import BookingAgent
from qlease.devices.slots import Port
from qlease.model.calendar import MAX_BACKOFF_FACTOR, MAX_CLAIMED_REQUEST_COUNT
from qlease.protocol.reports import ATTEMPT_COUNT


class GreedyAgent(BookingAgent):
    """Claims nothing. Each link serves requests in order of arrival, and its pairs wait for the other links."""

    # This policy is the control that shows hold-and-wait.
    preempts_slots = False

    def _release_link(self, attempt: Attempt, port: Port, time_ns: int) -> None:
        """An attempt has no claim to free."""

    def _schedule_start(self, attempt: Attempt, time_ns: int) -> None:
        attempt.priority = attempt.start_ns
        super()._schedule_start(attempt, time_ns)


class HopClaimAgent(BookingAgent):
    """Claims every route, and books the earliest start. A claim counts against a link until its herald.

    At a processor without capacity, `wound-wait` waits. `try-release` aborts and backs off, until its backoff has
    reached the maximum. From then on it waits too, because short routes could refill a long one for ever.
    """

    max_request_count = MAX_CLAIMED_REQUEST_COUNT

    def _should_wait(self, attempt: Attempt) -> bool:
        is_wound_wait = self._host.layout.settings.claim_protocol == "wound-wait"
        return is_wound_wait or attempt.key % ATTEMPT_COUNT > MAX_BACKOFF_FACTOR

    def _compute_backoff_ns(self, attempt: EndAttempt) -> int:
        factor = 0 if self._should_wait(attempt) else attempt.key % ATTEMPT_COUNT
        generation_ns = self._host.testbed.links[attempt.stop.ports[0].link].mean_generation_ns
        return round(self._host.random.random() * factor * generation_ns)

    def _release_link(self, attempt: Attempt, port: Port, time_ns: int) -> None:
        self.claims.schedule_grants(time_ns)
