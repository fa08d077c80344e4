"""Joins the heralds of purified hops with the rows of their rounds.

Such a herald arrives as `PENDING`, and stays off its attempt's route. A `FAILED_ROUND` row discards it. The
`ROUND_INPUT` rows of a successful attempt put each hop's surviving pair on the route, and mark the others `SACRIFICED`.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from qlease.ledger.tables import PURIFICATION_ROW, Mask, Rows, Table, mark_starts
from qlease.model.purification import INPUT_PAIRS, MAX_PAIR_COUNT
from qlease.protocol.report_codec import PENDING_INPUT, RowKind

# The other `value`s of a herald.
_SURVIVING: Final = 0
_SACRIFICED: Final = 2
FAILED: Final = -1
_ATTEMPT_FIELDS: Final = ("run", "key")
_HOP_FIELDS: Final = (*_ATTEMPT_FIELDS, "position")
_INPUT_PAIRS: Final = np.array(INPUT_PAIRS)


class Purifications(NamedTuple):
    """A `PURIFICATION_ROW` for each consumed hop, and the indices of the report rows that are then spent.

    `sacrificed` are those of heralds, in the order of their `sacrificed_hops`.
    """

    rows: bytes
    spent: Table
    sacrificed: Table
    sacrificed_hops: Table


def apply_rounds(rows: Rows) -> tuple[Mask, Mask]:
    """Set the `value` of each herald whose rounds are reported. Return the rows to remove, and those off the route."""
    kinds, values = rows["kind"], rows["value"]
    is_herald, is_round_row = kinds == RowKind.HERALD, kinds >= RowKind.ROUND_INPUT
    (heralds,), (round_rows,) = (is_herald & (values == PENDING_INPUT)).nonzero(), is_round_row.nonzero()
    matches, is_matched = _find_rows(rows.take(heralds), rows.take(round_rows), (*_HOP_FIELDS, "sequence"))
    is_failure, is_removed = kinds[round_rows] == RowKind.FAILED_ROUND, np.zeros(len(rows), np.bool_)
    failed = heralds[matches[is_matched & is_failure]]
    values[failed] = FAILED
    is_removed[failed] = is_removed[round_rows[is_matched & is_failure]] = True
    # An attempt waits for its last herald, which may arrive as a copy.
    unmatched = rows.take(round_rows[~is_matched & ~is_failure])
    is_used = ~is_failure & ~_find_rows(unmatched, rows.take(round_rows), _ATTEMPT_FIELDS)[1]
    values[heralds[matches[is_used]]] = np.where(_INPUT_PAIRS[values[round_rows[is_used]]], _SACRIFICED, _SURVIVING)
    return is_removed, is_round_row | is_herald & (values != _SURVIVING)


def collect_purifications(rows: Rows, hops: Rows) -> Purifications:
    """`hops` are the surviving heralds of the attempts that are consumed."""
    is_input = rows["kind"] == RowKind.ROUND_INPUT
    (spent,) = (is_input | (rows["kind"] == RowKind.HERALD) & (rows["value"] == _SACRIFICED)).nonzero()
    hop_indices, is_consumed = _find_rows(hops, rows.take(spent), _HOP_FIELDS)
    order = is_consumed.nonzero()[0][hop_indices[is_consumed].argsort(kind="stable")]
    spent, hop_indices = spent[order], hop_indices[order]
    is_input = is_input[spent]
    inputs, input_hops = rows.take(spent[is_input]), hop_indices[is_input]
    table = np.zeros((len(hops), PURIFICATION_ROW.size // 8), "<i8")
    table[input_hops, _INPUT_PAIRS[inputs["value"]]] = inputs["sequence"]
    table[input_hops, MAX_PAIR_COUNT + inputs["value"]] = inputs["storage_ns"]
    # The hop's own row has the sequence of the surviving pair, so that column has the number of inputs instead.
    table[:, 0] = np.bincount(input_hops, minlength=len(hops))
    return Purifications(table.tobytes(), spent, spent[~is_input], hop_indices[~is_input])


def _find_rows(rows: Rows, queries: Rows, fields: Sequence[str]) -> tuple[Table, Mask]:
    """Return the index of the first of `rows` that has the `fields` of each of `queries`, and whether there is one."""
    columns = [np.concatenate((rows[field], queries[field])) for field in fields]
    order = np.lexsort(columns)
    is_start = np.logical_or.reduce([mark_starts(column[order]) for column in columns])
    firsts = np.empty(len(order), np.int64)
    firsts[order] = order[is_start][is_start.cumsum() - 1]
    return firsts[len(rows) :], firsts[len(rows) :] < len(rows)
