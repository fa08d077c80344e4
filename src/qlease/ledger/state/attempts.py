"""The open attempts of all programs of a shard, as one table of report rows.

A pair is live exactly while its herald is a row here. Each way to remove the row also returns the pair, so it gets
one final state.
"""

from collections import Counter
from collections.abc import Callable
from struct import calcsize
from typing import Any, Final, NamedTuple

import numpy as np

from qlease.ledger.finality import REPORT_TIMEOUT_NS
from qlease.ledger.state.clock_offset import correct_end_times
from qlease.ledger.state.purification import FAILED, apply_rounds, collect_purifications
from qlease.ledger.state.records import JoinRecord, OpenPair
from qlease.ledger.tables import (
    REPORT_ROW,
    Mask,
    Rows,
    Table,
    compute_by_products,
    expand_ranges,
    find_values,
    mark_starts,
    pack_pair_rows,
    pack_rows,
    sort_stably,
)
from qlease.model.testbed import Testbed
from qlease.protocol.report_codec import ROW, ROW_FIELDS, RowKind, read_herald
from qlease.protocol.reports import ATTEMPT_BITS, ATTEMPT_COUNT, NUMBER_BITS, HeraldReport, Outcome

# `ordinal` counts the rows in order of arrival. An attempt `is_joined` while its operation waits for predecessors.
_OPEN_FIELDS: Final = ROW_FIELDS | {"deadline_us": "q", "ordinal": "q", "is_joined": "q"}
OPEN_ROW: Final = np.dtype([(name, f"<i{calcsize(code)}") for name, code in _OPEN_FIELDS.items()])
# The rows of purification sort before an abort.
_OFF_ROUTE_POSITION: Final = -2


class Discards(NamedTuple):
    """Heralds whose pairs are unusable, or whose runs are not live. A row with `cause_ordinals` has made them so."""

    heralds: Rows
    outcomes: Table
    cause_ordinals: Table


class RemovedPairs(NamedTuple):
    """The rows of heralds, in the order of their `OpenPair`s."""

    attempt_ordinals: Table
    heralds: Rows

    def list_pairs(self) -> list[OpenPair]:
        items = zip(self.attempt_ordinals.tolist(), self.heralds.tolist(), strict=True)
        return [OpenPair(ordinal, row[-2], read_herald(row)) for ordinal, row in items]


class Attempts(NamedTuple):
    """Complete attempts, by the indices of their first and last rows. Valid until the table changes."""

    operation_ids: Table
    firsts: Table
    lasts: Table

    def select(self, selection: Mask | Table) -> "Attempts":
        return Attempts(self.operation_ids[selection], self.firsts[selection], self.lasts[selection])


class Consumption(NamedTuple):
    """The rows of consumed attempts, as `tables` describes them, with the run of each row.

    The last three are empty unless a live run may purify. `sacrificed_hops` has the index of each of those pairs' hops.
    """

    remote_runs: Table
    by_products: Table
    remotes: bytes
    pair_runs: Table
    hops: bytes
    pairs: bytes
    purifications: bytes = b""
    sacrificed_pairs: bytes = b""
    sacrificed_hops: Table = np.zeros(0, np.int64)


class AttemptTable:
    """`live_runs` parameters are ascending and end with a number above every run.

    `timeout_us` is that of the constructor's `testbed`. A run's own lifetime moves its deadlines by the difference.
    """

    def __init__(self, record: JoinRecord, testbed: Testbed) -> None:
        self._record = record
        self._lifetime_us = testbed.lifetime_ns // 1000
        self.timeout_us = self._lifetime_us + testbed.scale(REPORT_TIMEOUT_NS) // 1000
        # Only of the live runs with another lifetime.
        self._run_lifetimes_us: dict[int, int] = {}
        self.purifying_runs: set[int] = set()
        self._stored_rows: Rows = np.frombuffer(record.open_rows, OPEN_ROW)
        # The rows of the runs that were removed since the table was last read. One entry can end hundreds of runs.
        self._is_removed: Mask | None = None
        self._sort_keys: Table = np.empty(0, np.int64)
        self._pair_counts: Counter[int] | None = None

    @property
    def _rows(self) -> Rows:
        if self._is_removed is not None:
            self._set_rows(self._stored_rows.compress(~self._is_removed))
        return self._stored_rows

    def update_record(self) -> None:
        self._record.open_rows = self._rows.tobytes()

    def add_run(self, run: int, testbed: Testbed) -> None:
        if testbed.lifetime_ns // 1000 != self._lifetime_us:
            self._run_lifetimes_us[run] = testbed.lifetime_ns // 1000

    def add_rows(self, rows: bytes) -> None:
        """Queue report rows for `merge_rows`."""
        self._record.new_rows.append(rows)
        self._pair_counts = None

    def take_ordinals(self, count: int) -> int:
        """Return the first of `count` new ordinals."""
        self._record.ordinal_count += count
        return self._record.ordinal_count - count

    def merge_rows(
        self, live_runs: Table, now_us: int, take_revoked: Callable[[Rows], Rows], has_brief_aborts: bool = False
    ) -> Discards:
        """Sort the queued rows into the table. Remove the pairs that cannot be consumed, in the order of their causes.

        `take_revoked` gets the heralds that are lost or have no live run, and returns those that it has not listed.
        With `has_brief_aborts`, an aborted attempt's deadline omits the pair lifetime, because its pairs are final.
        """
        rows = self._append_new_rows(now_us, has_brief_aborts)
        slots, is_live = find_values(live_runs, rows["run"])
        attempt_ids = (slots << NUMBER_BITS + ATTEMPT_BITS | rows["key"]) << 1 | rows["is_joined"]
        is_open, lost, positions = is_live & (rows["kind"] != RowKind.LOST_HERALD), rows[:0], rows["position"]
        if self.purifying_runs:
            is_failed, is_off_route = apply_rounds(rows)
            is_open, positions = is_open & ~is_failed, np.where(is_off_route, _OFF_ROUTE_POSITION, positions)
        sort_keys = _compute_sort_keys(attempt_ids, len(live_runs), positions)
        (order,) = is_open.nonzero()
        order = order[sort_stably(sort_keys[order])]
        if len(order) < len(rows):
            lost = take_revoked(rows.compress(~is_open & (rows["kind"] <= RowKind.LOST_HERALD)))
        self._set_rows(rows.take(order))
        self._sort_keys = sort_keys[order]
        outcomes = np.where(lost["value"] == FAILED, Outcome.PURIFICATION_FAILURE, Outcome.MEMORY_LOSS)
        discards = Discards(lost, outcomes, lost["ordinal"])
        if (aborted := self._remove_aborted_pairs(attempt_ids[order])) is None:
            return discards
        discards = Discards._make(np.concatenate(columns) for columns in zip(discards, aborted, strict=True))
        order = np.lexsort((discards.heralds["ordinal"], discards.cause_ordinals))
        return Discards._make(column.take(order) for column in discards)

    def list_complete_attempts(self) -> Attempts:
        """Return the attempts that every participant has reported as on time. It must follow `merge_rows`."""
        rows, sort_keys = self._rows, self._sort_keys
        is_boundary = np.ones(len(rows) + 1, np.bool_)
        np.not_equal(sort_keys[1:], sort_keys[:-1] + 1, out=is_boundary[1:-1])
        (boundaries,) = is_boundary.nonzero()
        firsts, lasts = boundaries[:-1], boundaries[1:] - 1
        is_valid_end = (rows["kind"] == RowKind.END) & self._is_on_time(rows)
        is_complete = is_valid_end[firsts] & is_valid_end[lasts] & (lasts > firsts)
        firsts, lasts = firsts[is_complete], lasts[is_complete]
        correct_end_times(rows, boundaries[:-1], firsts, lasts, self._get_lifetimes_us(rows["run"][firsts]))
        return Attempts(rows["run"][firsts] << NUMBER_BITS | rows["key"][firsts] >> ATTEMPT_BITS, firsts, lasts)

    def list_route_links(self, attempts: Attempts) -> tuple[Table, Table]:
        """Return the hop count of each of `attempts`, and the links of all their hops."""
        hop_counts = attempts.lasts - attempts.firsts >> 1
        return hop_counts, self._rows["link"][expand_ranges(attempts.firsts + 1, hop_counts, step=2)]

    def compute_times(self, attempts: Attempts) -> tuple[Table, Table]:
        """Return the finish times in microseconds, and the executed times in nanoseconds."""
        return self._take_later("time_us", attempts), self._take_later("measured_ns", attempts)

    def join_attempts(self, attempts: Attempts, is_accepted: Mask) -> Attempts:
        """Protect the accepted attempts from aborts, and return them with those that were accepted earlier."""
        is_joined = self._rows["is_joined"]
        joined = attempts.select(is_accepted | (is_joined[attempts.firsts] == 1))
        is_joined[expand_ranges(joined.firsts, joined.lasts + 1 - joined.firsts)] = 1
        return joined

    def consume_attempts(self, attempts: Attempts, live_runs: Table, epochs: Table, now_us: int) -> Consumption:
        """Remove `attempts`, and return their history rows in that order. `epochs` are those of `live_runs`."""
        rows, (_, firsts, lasts) = self._rows, attempts
        hop_counts, values = lasts - firsts >> 1, rows["value"]
        indices = expand_ranges(firsts + 1, hop_counts, step=2)
        pairs, storage_sums = rows.take(indices), rows["storage_ns"].cumsum()
        remotes = (
            hop_counts,
            rows["key"][firsts] % ATTEMPT_COUNT,
            self._take_later("age_us", attempts),
            storage_sums[lasts] - storage_sums[firsts] + rows["storage_ns"][firsts],
            (values[firsts] | values[lasts]) >> 2,
            self._take_later("ready_us", attempts),
            self._take_later("measured_ns", attempts) // 1000,
        )
        hops = (pairs["link"], pairs["sequence"], values[indices - 1] & 1 | values[indices + 1] & 2)
        pair_epochs = epochs[live_runs.searchsorted(rows["run"][firsts])].repeat(hop_counts)
        is_kept = np.ones(len(rows), np.bool_)
        is_kept[firsts] = is_kept[indices] = is_kept[indices + 1] = False
        purified: tuple[Any, ...] = ()
        if self.purifying_runs:
            purifications, spent, sacrificed, sacrificed_hops = collect_purifications(rows, pairs)
            is_kept[spent] = False
            pair_rows = pack_pair_rows(rows.take(sacrificed), pair_epochs[sacrificed_hops], now_us, Outcome.CONSUMED)
            purified = (purifications, pair_rows, sacrificed_hops)
        self._set_rows(rows.compress(is_kept))
        return Consumption(
            rows["run"][firsts],
            compute_by_products(hop_counts, hops[2]),
            pack_rows(remotes),
            pairs["run"],
            pack_rows(hops),
            pack_pair_rows(pairs, pair_epochs, now_us, Outcome.CONSUMED),
            *purified,
        )

    def remove_overdue_attempts(self, now_us: int, margin_us: int) -> tuple[dict[int, RemovedPairs], set[int]]:
        """Remove the attempts that began at least their run's lifetime and `margin_us` ago.

        Return their pairs by run, and the runs in which one of them has touched a data qubit.
        """
        limit_us = now_us - margin_us + self.timeout_us - self._lifetime_us
        return self._remove_attempts(self._rows["deadline_us"] <= limit_us)

    def remove_expired_attempts(self, expiry_us: int) -> dict[int, RemovedPairs]:
        """Remove the attempts with a pair whose lifetime ended at `expiry_us` or earlier. Return their pairs by run."""
        rows = self._rows
        is_expired = rows["time_us"] <= expiry_us - self._get_lifetimes_us(rows["run"])
        return self._remove_attempts(is_expired & (rows["kind"] == RowKind.HERALD))[0]

    def _remove_attempts(self, is_overdue: Mask) -> tuple[dict[int, RemovedPairs], set[int]]:
        rows = self._rows
        if not is_overdue.any():
            return {}, set()
        is_start = np.ones(len(rows), np.bool_)
        is_start[1:] = (rows["key"][1:] != rows["key"][:-1]) | (rows["run"][1:] != rows["run"][:-1])
        is_overdue = np.logical_or.reduceat(is_overdue, is_start.nonzero()[0])[is_start.cumsum() - 1]
        used_runs = set(rows["run"][is_overdue & (rows["kind"] == RowKind.END)].tolist())
        ordinals, heralds = _order_pairs(rows.compress(is_overdue))
        self._set_rows(rows.compress(~is_overdue))
        masks = {run: heralds["run"] == run for run in set(heralds["run"].tolist())}
        return {run: RemovedPairs(ordinals[mask], heralds.compress(mask)) for run, mask in masks.items()}, used_runs

    def remove_run(self, run: int) -> RemovedPairs:
        """Return the live pairs of `run`, none of whose rows may be queued."""
        self._run_lifetimes_us.pop(run, None)
        self.purifying_runs.discard(run)
        (indices,) = (self._stored_rows["run"] == run).nonzero()
        if len(indices):
            if self._is_removed is None:
                self._is_removed = np.zeros(len(self._stored_rows), np.bool_)
            self._is_removed[indices], self._pair_counts = True, None
        return _order_pairs(self._stored_rows.take(indices))

    def list_live_pairs(self, run: int) -> list[HeraldReport]:
        tables = (
            rows.compress((rows["run"] == run) & (rows["kind"] == RowKind.HERALD)) for rows in self._list_tables()
        )
        return [read_herald(row) for rows in tables for row in rows.tolist()]

    def count_live_pairs(self, run: int) -> int:
        if self._pair_counts is None:
            runs = [rows["run"][rows["kind"] == RowKind.HERALD] for rows in self._list_tables()]
            self._pair_counts = Counter(np.concatenate(runs).tolist())
        return self._pair_counts[run]

    def _list_tables(self) -> tuple[Rows, Rows]:
        return self._rows, np.frombuffer(b"".join(self._record.new_rows), REPORT_ROW)

    def _set_rows(self, rows: Rows) -> None:
        self._stored_rows, self._is_removed, self._pair_counts = rows, None, None

    def _is_on_time(self, rows: Rows) -> Mask:
        is_on_time: Mask = rows["age_us"] <= self._get_lifetimes_us(rows["run"])
        return is_on_time

    def _get_lifetimes_us(self, runs: Table) -> Table | int:
        if not self._run_lifetimes_us:
            return self._lifetime_us
        known_runs, lifetimes_us = np.array(sorted(self._run_lifetimes_us.items())).T
        indices, is_known = find_values(known_runs, runs)
        return np.where(is_known, lifetimes_us.take(indices, mode="clip"), self._lifetime_us)

    def _take_later(self, field: str, attempts: Attempts) -> Table:
        column = self._rows[field]
        later: Table = np.maximum(column[attempts.firsts], column[attempts.lasts])
        return later

    def _append_new_rows(self, now_us: int, has_brief_aborts: bool) -> Rows:
        new_bytes = np.frombuffer(b"".join(self._record.new_rows), np.uint8).reshape(-1, ROW.size)
        self._record.new_rows.clear()
        old_count = len(self._rows)
        rows = np.empty(old_count + len(new_bytes), OPEN_ROW)
        row_bytes, new_rows = rows.view(np.uint8).reshape(-1, OPEN_ROW.itemsize), rows[old_count:]
        row_bytes[:old_count] = self._rows.view(np.uint8).reshape(-1, OPEN_ROW.itemsize)
        row_bytes[old_count:, : ROW.size] = new_bytes
        is_herald = new_rows["kind"] == RowKind.HERALD
        timeouts_us = self.timeout_us - self._lifetime_us + self._get_lifetimes_us(new_rows["run"])
        if has_brief_aborts:
            timeouts_us = np.where(new_rows["kind"] == RowKind.ABORT, self.timeout_us - self._lifetime_us, timeouts_us)
        new_rows["deadline_us"] = np.where(is_herald, new_rows["time_us"], now_us) + timeouts_us
        new_rows["ordinal"] = np.arange(self.take_ordinals(len(new_rows)), self._record.ordinal_count)
        new_rows["is_joined"] = 0
        return rows

    def _remove_aborted_pairs(self, attempt_ids: Table) -> Discards | None:
        """An abort stays until the deadline of its attempt, for the heralds that are reported later."""
        rows = self._rows
        (aborts,) = (rows["kind"] == RowKind.ABORT).nonzero()
        if not len(aborts):
            return None
        (heralds,) = (rows["kind"] == RowKind.HERALD).nonzero()
        causes, is_aborted = find_values(attempt_ids[aborts], attempt_ids[heralds])
        heralds, aborts = heralds[is_aborted], aborts[causes[is_aborted]]
        if not len(heralds):
            return None
        ordinals, deadlines_us = rows["ordinal"], rows["deadline_us"]
        is_earlier = ordinals[heralds] < ordinals[aborts]
        np.minimum.at(deadlines_us, aborts[is_earlier], deadlines_us[heralds[is_earlier]])
        is_kept = np.ones(len(rows), np.bool_)
        is_kept[heralds] = False
        self._set_rows(rows.compress(is_kept))
        self._sort_keys = self._sort_keys[is_kept]
        return Discards(rows.take(heralds), rows["value"][aborts], np.maximum(ordinals[heralds], ordinals[aborts]))


def _order_pairs(removed: Rows) -> RemovedPairs:
    if not len(removed):
        return RemovedPairs(removed["ordinal"], removed)
    removed = removed.take(np.lexsort((removed["ordinal"], removed["key"], removed["run"])))
    is_start = mark_starts(removed["key"]) | mark_starts(removed["run"])
    first_ordinals = removed["ordinal"][is_start][is_start.cumsum() - 1]
    (heralds,) = (removed["kind"] == RowKind.HERALD).nonzero()
    heralds = heralds[first_ordinals[heralds].argsort(kind="stable")]
    return RemovedPairs(first_ordinals[heralds], removed.take(heralds))


def _compute_sort_keys(attempt_ids: Table, slot_count: int, positions: Table) -> Table:
    """Return keys that are consecutive only for neighbors on the route of one attempt."""
    stride = int(positions.max(initial=0)) + 2 - _OFF_ROUTE_POSITION
    if (slot_count * stride << NUMBER_BITS + ATTEMPT_BITS + 1).bit_length() > 63:
        # Ranks cannot overflow, but take a sort of their own.
        attempt_ids = np.unique(attempt_ids, return_inverse=True)[1]
    return attempt_ids * stride + positions
