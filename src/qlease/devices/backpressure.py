"""Credits keep a controller from sending an executor more rows than its core can process.

Each frame of an executor states how many of the received rows it has not processed yet, and its *window*: the most
that should be outstanding. A region does the same for the backbone. See journal/executor-overload.md.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from qlease.devices.clock import NetworkClock
from qlease.devices.kernel.tables import NEVER_NS
from qlease.devices.latency import MinimumRoundTrip
from qlease.devices.messages import SchedulePart
from qlease.model.time_units import MILLISECOND

# An executor's window is the number of rows that its kernel processes in this time, and a controller's turn has the
# events that its kernel computes in it. Most of the rest of a turn is independent of the rows, so fewer save nothing.
KERNEL_BUDGET_NS: Final = 30 * MILLISECOND
MIN_WINDOW_ROW_COUNT: Final = 32
# An executor's turn takes at most this much of a window, so that bits and credits do not wait for a whole backlog.
# A turn that takes longer than planned shows a slowdown, which the window follows at once.
TURN_WINDOW_SHARE: Final = 1 / 4
# The region's own runs and those of the backbone share each window, and each kind keeps this much of it.
MIN_WINDOW_SHARE: Final = 1 / 4
# About 10 ms of work on a fast host, after which a turn's messages leave.
MAX_EVENTS_PER_TURN: Final = 32_768
MIN_EVENTS_PER_TURN: Final = 32
# A local operation sends no message, so it counts as this share of a row.
LOCAL_ROW_WEIGHT: Final = 0.2


def count_rows(step_count: int, local_count: int) -> float:
    return step_count + LOCAL_ROW_WEIGHT * local_count


def count_part_rows(part: SchedulePart) -> float:
    return count_rows(part.steps.row_count, part.locals.row_count)


class RowWindow:
    """On an executor. Idle time leaves `row_count` unchanged, so it still holds for the next epoch after a rollback.

    `turn_ns` is the duration of the shorter of the last two turns with rows, which omits a stall.
    """

    def __init__(self) -> None:
        self.row_count: float = MIN_WINDOW_ROW_COUNT
        self._new_row_count = 0.0
        self._kernel_ns = self._other_ns = self._last_turn_ns = self.turn_ns = 0

    def add_rows(self, step_count: int, local_count: int, kernel_ns: int) -> None:
        self._kernel_ns += kernel_ns
        self._new_row_count += count_rows(step_count, local_count)

    def compute_turn_share(self, queued_count: float) -> float:
        """Return the share of the queued rows that a turn takes. After a stall, they can be many windows.

        The kernel gets at least as long as the rest of a turn, which fewer rows would not shorten.
        """
        window_share = max(TURN_WINDOW_SHARE, self._other_ns / KERNEL_BUDGET_NS)
        row_count = max(window_share * self.row_count, (queued_count - self.row_count) / 2)
        return row_count / max(queued_count, row_count)

    def record_turn(self, busy_ns: int) -> None:
        kernel_ns, self._kernel_ns = self._kernel_ns, 0
        if not self._new_row_count:
            return
        self.turn_ns, self._last_turn_ns = min(busy_ns, self._last_turn_ns), busy_ns
        self._other_ns = self.turn_ns - kernel_ns
        share = kernel_ns / KERNEL_BUDGET_NS
        row_count = self._new_row_count + max(1 - share, 0) * self.row_count
        if share > TURN_WINDOW_SHARE:
            row_count = min(row_count, self._new_row_count / share)
        self.row_count = max(row_count, MIN_WINDOW_ROW_COUNT)
        self._new_row_count = 0


class TurnLimit:
    """On a controller: how many events a turn may compute, at the speed of the last one.

    `turn_ns` is the duration of the shorter of its last two turns, which omits a stall.
    """

    def __init__(self) -> None:
        self.turn_ns = self.last_turn_ns = self._kernel_ns = 0
        self._event_count = MAX_EVENTS_PER_TURN

    def record_turn(self, event_count: int, kernel_ns: int, duration_ns: int) -> None:
        self.turn_ns, self.last_turn_ns = min(duration_ns, self.last_turn_ns), duration_ns
        if event_count:
            self._event_count, self._kernel_ns = event_count, kernel_ns

    def compute_event_count(self, slack_ns: int) -> int:
        """The steps of the turn are late if it takes longer than `slack_ns`."""
        if not self._kernel_ns:
            return MAX_EVENTS_PER_TURN
        budget_ns = min(slack_ns * self._kernel_ns // max(self.last_turn_ns, 1), KERNEL_BUDGET_NS)
        return min(max(self._event_count * budget_ns // self._kernel_ns, MIN_EVENTS_PER_TURN), MAX_EVENTS_PER_TURN)


class RelayQueue:
    """On a controller. A receipt waits behind the bits of earlier steps, so its delay measures the relays' whole queue.

    `queue_ns` is the lesser delay of two receipts of which one stall cannot have held both.
    The controller's own `busy_ns` meanwhile does not count.
    """

    def __init__(self, clock: NetworkClock) -> None:
        self._clock = clock
        self._delay_ns = self.queue_ns = self.busy_ns = 0
        self._min_latency = MinimumRoundTrip()

    def start_measurement(self) -> Callable[[bool], None]:
        """Return the function to call when the heralds of this turn are stored or cancelled."""
        sent_ns, earlier_busy_ns, earlier_delay_ns = self._clock.real_ns, self.busy_ns, self._delay_ns

        def finish_measurement(is_stored: bool) -> None:
            latency_ns = self._clock.real_ns - sent_ns
            if is_stored:
                self._min_latency.add_sample(latency_ns, self._clock.real_ns)
            self._delay_ns = max(latency_ns - self._min_latency.round_trip_ns - (self.busy_ns - earlier_busy_ns), 0)
            self.queue_ns = min(self._delay_ns, earlier_delay_ns)

        return finish_measurement


class _SentPart(NamedTuple):
    part: SchedulePart
    row_count: float


@dataclass(slots=True)
class _Account:
    """One child's unprocessed `parts` have `row_count` rows. `rows_per_ns` is that of the last turn's part."""

    window: float = math.inf
    round_trip_ns: int = 0
    # When the child last returned credits, or had no part to process.
    progress_ns: int = 0
    parts: deque[_SentPart] = field(default_factory=deque)
    row_count: float = 0.0
    rows_per_ns: float = 0.0


class Credit(NamedTuple):
    """The next part may cover `span_ns` of declared time. If that is 0, the wait ends by `expires_ns`."""

    span_ns: int = NEVER_NS
    expires_ns: int = NEVER_NS


class CreditAccounts:
    """The rows of one scheduler that its children have not processed yet.

    A child that has returned no credits for `timeout_ns` has late steps already, and delays the others no longer.
    """

    def __init__(self, clock: NetworkClock, timeout_ns: int) -> None:
        self._clock = clock
        self._timeout_ns = timeout_ns
        self._accounts: dict[int, _Account] = {}

    def begin_turn(self) -> None:
        """Precedes the calls of `add_part` for one turn's schedule."""
        for account in self._accounts.values():
            account.rows_per_ns = 0.0

    def add_part(self, worker: int, part: SchedulePart, span_ns: int) -> None:
        """Charge `worker` for `part`, which covers `span_ns` of declared time."""
        if (account := self._accounts.get(worker)) is not None:
            row_count = count_part_rows(part)
            if not account.parts:
                account.progress_ns = self._clock.real_ns
            account.parts.append(_SentPart(part, row_count))
            account.row_count += row_count
            account.rows_per_ns = row_count / span_ns

    def remove_part(self, worker: int, part: SchedulePart) -> None:
        """Return the credits of `part`, which was processed or cancelled. A part of another scheduler is ignored."""
        if (account := self._accounts.get(worker)) is not None:
            for index, sent in enumerate(account.parts):
                if sent.part is part:
                    del account.parts[index]
                    account.row_count = account.row_count - sent.row_count if account.parts else 0.0
                    account.progress_ns = self._clock.real_ns
                    return

    def set_window(self, worker: int, row_count: float, round_trip_ns: int) -> None:
        """Take a child's window. The rows of one `round_trip_ns` are in transit, and so are no backlog."""
        if (account := self._accounts.get(worker)) is None:
            account = self._accounts[worker] = _Account()
        account.window = row_count * (1 + round_trip_ns / KERNEL_BUDGET_NS)
        account.round_trip_ns = round_trip_ns
        if not account.parts:
            account.progress_ns = self._clock.real_ns

    def get_row_count(self, worker: int) -> float:
        """Return the rows that `worker` has not processed."""
        return self._accounts[worker].row_count if worker in self._accounts else 0.0

    def remove_worker(self, worker: int) -> None:
        self._accounts.pop(worker, None)

    def compute_credit(self, tick_ns: int) -> Credit:
        """A part takes at most one turn of the child, so that the next ones are on their way meanwhile."""
        credit = Credit()
        for account, expires_ns in self._list_live_accounts():
            free_count, part_count = account.window - account.row_count, TURN_WINDOW_SHARE * account.window
            if free_count <= 0 or free_count < min(part_count, account.rows_per_ns * tick_ns):
                if credit.span_ns or expires_ns > credit.expires_ns:
                    credit = Credit(0, expires_ns)
            elif (row_count := min(free_count, part_count)) < account.rows_per_ns * credit.span_ns:
                credit = Credit(math.ceil(row_count / account.rows_per_ns))
        return credit

    def compute_total_window(self) -> float:
        """Return how many more rows fit in every window, if they divide among the children as in the last turn."""
        accounts = [account for account, _ in self._list_live_accounts() if account.rows_per_ns]
        spans_ns = (max(account.window - account.row_count, 0) / account.rows_per_ns for account in accounts)
        return min(spans_ns) * sum(account.rows_per_ns for account in accounts) if accounts else math.inf

    def _list_live_accounts(self) -> list[tuple[_Account, int]]:
        """Return the accounts that limit the scheduler, and until when."""
        live_accounts = []
        for account in self._accounts.values():
            if (expires_ns := account.progress_ns + account.round_trip_ns + self._timeout_ns) > self._clock.real_ns:
                live_accounts.append((account, expires_ns))
        return live_accounts
