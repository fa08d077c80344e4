"""Joins the reports of a program's attempts and gives each pair its one final state."""

from array import array
from operator import attrgetter

from qlease.ledger.progress import Progress
from qlease.ledger.records import OpenAttempt, ProgramRecord
from qlease.ledger.tables import HOP_ROW, PAIR_ROW, REMOTE_ROW
from qlease.model.node import MILLISECOND
from qlease.model.reports import ATTEMPT_BITS, ATTEMPT_COUNT, EndReport, HeraldReport, Outcome, SwapReport
from qlease.model.testbed import Testbed

# How long after its expiry a pair may wait for reports. It covers a leader election, and with the sweep interval and
# one commit it stays below the promised second.
FINALIZATION_TIMEOUT_NS = 600 * MILLISECOND

_CONSUMED = int(Outcome.CONSUMED)
_get_hop, _get_position = attrgetter("hop"), attrgetter("position")


class PairLedger:
    """The `add_*` methods take reports of the present run, with their times already in log time."""

    def __init__(self, record: ProgramRecord, progress: Progress, testbed: Testbed) -> None:
        self._record = record
        self._attempts = record.attempts
        self._progress = progress
        self._lifetime_us = testbed.lifetime_ns // 1000
        self._timeout_us = self._lifetime_us + testbed.scale(FINALIZATION_TIMEOUT_NS) // 1000

    def add_herald(self, herald: HeraldReport, now_us: int) -> None:
        if herald.is_lost:
            self._finalize(herald, self._record.epoch, Outcome.MEMORY_LOSS, now_us)
            return
        deadline_us = herald.birth_us + self._timeout_us
        attempt = self._attempts.get(herald.key)
        if attempt is None:
            self._attempts[herald.key] = OpenAttempt(deadline_us, [herald], [], [])
        elif attempt.outcome:
            self._finalize(herald, self._record.epoch, attempt.outcome, now_us)
        else:
            attempt.heralds.append(herald)
            if deadline_us < attempt.deadline_us:
                attempt.deadline_us = deadline_us
            self._join(herald.key, attempt)

    def add_end(self, end: EndReport, now_us: int) -> None:
        attempt = self._attempts.get(end.key) or self._open_attempt(end.key, now_us)
        attempt.ends.append(end)
        self._join(end.key, attempt)

    def add_swap(self, swap: SwapReport, now_us: int) -> None:
        attempt = self._attempts.get(swap.key) or self._open_attempt(swap.key, now_us)
        attempt.swaps.append(swap)
        self._join(swap.key, attempt)

    def add_abort(self, key: int, outcome: int, now_us: int) -> None:
        attempt = self._attempts.get(key) or self._open_attempt(key, now_us)
        if not attempt.outcome and self._record.joined_keys.get(key >> ATTEMPT_BITS) != key:
            attempt.outcome = outcome
            self._finalize_attempt(attempt, outcome, now_us)

    def add_revoked_herald(self, herald: HeraldReport, epoch: int, revoked_us: int, now_us: int) -> None:
        """Attach a herald to its entry in a revoked run. If the report is overdue, the entry closed with the run."""
        is_overdue = now_us > herald.birth_us + self._timeout_us
        outcome = Outcome.MEMORY_LOSS if herald.is_lost else Outcome.LEASE_REVOKED
        self._finalize(herald, epoch, outcome, revoked_us if is_overdue else now_us)

    def record_commits(self, now_us: int) -> None:
        """Append the newly committed results, and consume their pairs in the same step."""
        record, committed = self._record, self._progress.take_committed()
        joined_keys = record.joined_keys
        joined_count = len(joined_keys)
        for number in committed:
            if number in joined_keys:
                self._consume(joined_keys.pop(number), now_us)
        record.remote_count += joined_count - len(joined_keys)
        record.history.numbers.extend(array("i", committed))
        record.progress.committed_count += len(committed)

    def expire_attempts(self, now_us: int) -> bool:
        """Finalize the overdue attempts. Return whether one of them has touched a data qubit."""
        overdue = [key for key, attempt in self._attempts.items() if attempt.deadline_us <= now_us]
        is_used = False
        for key in overdue:
            attempt = self._attempts.pop(key)
            is_used = is_used or bool(attempt.ends)
            self._finalize_attempt(attempt, Outcome.TIMEOUT, now_us)
        return is_used

    def revoke_attempts(self, now_us: int) -> None:
        for attempt in self._attempts.values():
            self._finalize_attempt(attempt, Outcome.LEASE_REVOKED, now_us)
        self._attempts.clear()
        self._record.joined_keys.clear()

    def _open_attempt(self, key: int, now_us: int) -> OpenAttempt:
        attempt = self._attempts[key] = OpenAttempt(now_us + self._timeout_us, [], [], [])
        return attempt

    def _join(self, key: int, attempt: OpenAttempt) -> None:
        """Report the operation once every participant has reported this attempt as on time."""
        if len(attempt.ends) != 2:
            return
        first, second = attempt.ends
        is_complete = len(attempt.heralds) == first.hop_count == len(attempt.swaps) + 1 and first.side != second.side
        number = key >> ATTEMPT_BITS
        finished_us = first.finished_us if first.finished_us > second.finished_us else second.finished_us
        if is_complete and self._is_on_time(first, second) and self._progress.report(number, finished_us):
            self._record.joined_keys[number] = key

    def _is_on_time(self, first: EndReport, second: EndReport) -> bool:
        return first.age_us <= self._lifetime_us >= second.age_us

    def _consume(self, key: int, now_us: int) -> None:
        record = self._record
        attempt = self._attempts.pop(key)
        first, second = attempt.ends
        if first.side:
            first, second = second, first
        storage_us = first.storage_us + second.storage_us
        bits = [first.measured_bit]
        if attempt.swaps:
            attempt.heralds.sort(key=_get_hop)
            for swap in sorted(attempt.swaps, key=_get_position):
                storage_us += swap.storage_us
                bits[-1] += 2 * swap.x_basis_bit
                bits.append(swap.z_basis_bit)
        bits[-1] += 2 * second.measured_bit
        for pair in attempt.heralds:
            record.history.hops.extend(HOP_ROW.pack(pair.link, pair.sequence, bits[pair.hop]))
            self._finalize(pair, record.epoch, _CONSUMED, now_us)
        # A conditional expression takes a quarter of the time of a call to `max`.
        row = REMOTE_ROW.pack(
            first.hop_count,
            key % ATTEMPT_COUNT,
            first.age_us if first.age_us > second.age_us else second.age_us,
            storage_us,
            first.correction + 2 * second.correction,
            first.ready_us if first.ready_us > second.ready_us else second.ready_us,
            first.measured_us if first.measured_us > second.measured_us else second.measured_us,
        )
        record.history.remotes.extend(row)

    def _finalize_attempt(self, attempt: OpenAttempt, outcome: int, now_us: int) -> None:
        for pair in attempt.heralds:
            self._finalize(pair, self._record.epoch, outcome, now_us)
        attempt.heralds.clear()

    def _finalize(self, pair: HeraldReport, epoch: int, outcome: int, time_us: int) -> None:
        record = self._record
        row = PAIR_ROW.pack(pair.key, epoch, pair.hop, pair.sequence, pair.link, pair.birth_us, time_us, outcome)
        record.history.pairs.extend(row)
        record.outcome_counts[outcome] += 1
