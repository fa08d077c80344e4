"""Finds the row of totals or averages that a spreadsheet or pandas adds to a table of points."""

import itertools
import re
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from qlease.model.errors import InvalidInputError

_SUMMARY_WORDS = (
    r"(?:grand |sub-? ?)?total[se]?|sum|(?-i:Σ)|∑|mean|average|avg|median|std(?:ev)?"
    r"|(?:gesamt|zwischen)?(?:summe|ergebnis)|gesamt|mittelwert|somme|moyenne|suma|soma|somma|totaal|promedio"
    r"|итого?|всего|сумма|合計|合计|总计|総計|集計|汇总|平均|합계"
)
_SUMMARY_LABEL = re.compile(rf"\W*(?:{_SUMMARY_WORDS})\W*", re.IGNORECASE)
_SUMMARY_WORD = re.compile(
    rf"\b(?:{_SUMMARY_WORDS}|all|overall|min(?:imum)?|max(?:imum)?|count|var(?:iance)?)\b", re.IGNORECASE
)
# A spreadsheet saves its cells as it has rounded them: to a few decimals, or to six digits or more.
_MAX_ROUNDED_DECIMALS = 4
_ROUNDED_TOLERANCE = 0.01
_UNROUNDED_TOLERANCE = 1e-4
_MAX_SUMMARY_ROW_COUNT = 8
_MIXED_STATISTIC = "sum or mean"

_Floats = NDArray[np.float64]
_STATISTICS: dict[str, Callable[..., Any]] = {
    "sum": np.sum,
    "mean": np.mean,
    "standard deviation": partial(np.std, ddof=1),
    "variance": partial(np.var, ddof=1),
    "minimum": np.min,
    "maximum": np.max,
    "median": np.median,
    "count": np.size,
}


def check_summary_rows(
    text_columns: Sequence[Sequence[Any]], input_columns: Sequence[Sequence[Any]], is_table: bool
) -> None:
    """Refuse a row whose label names a summary, and one that has a summary's values and no ordinary label.

    Unless the file `is_table`, rows without a label are points whatever their values.
    """
    columns = [["" if label is None else str(label) for label in labels] for labels in text_columns]
    for texts in columns:
        if points := [point for point, text in enumerate(texts) if _SUMMARY_LABEL.fullmatch(text)]:
            raise InvalidInputError(
                f"point {points[0]} is labeled {texts[points[0]]!r:.40}, like a summary of other rows; remove that "
                "row, or its label if it is a point"
            )
    try:
        rows = np.array([list(map(float, cells)) for cells in input_columns]).T
    except (TypeError, ValueError, OverflowError):
        return
    for texts in columns:
        for point in _list_unusual_labels(texts[: len(rows)]):
            if names := _match_statistics(rows[:point], rows[point]):
                label = f"is labeled {texts[point]!r:.40}" if texts[point].strip() else "has no label"
                raise InvalidInputError(
                    f"point {point} {label}, and has the {names[0]} of the rows above it; "
                    "remove that row, or change its label if it is a point"
                )
    for point in range(len(rows) - 1, len(rows) - 1 - _MAX_SUMMARY_ROW_COUNT * is_table, -1):
        if point < 2 or any(map(str.isalpha, "".join(text for texts in columns for text in texts[point : point + 1]))):
            return
        if name := _find_block_statistic(rows[:point], rows[point:]):
            raise InvalidInputError(
                f"point {point} has no label, and has the {name} of the rows above it, so it may be a "
                "summary; remove that row. If it is a point, name every row in a column of text, or write the file as "
                'JSON lists, like {"theta": [1, 2, 3]}'
            )


def _find_block_statistic(points: _Floats, block: _Floats) -> str | None:
    """Return the statistic of `points` in the first row of `block`, if that block of last rows looks like a summary.

    Grids, repeated scans and the scan 0, 1, 2, ... also end with statistics, but old values, or a count or a
    variance that continues their steps.
    """
    matches = [_match_statistics(points, row) for row in block]
    matches = [[] if names == [_MIXED_STATISTIC] and len(block) > 1 else names for names in matches]
    is_new = ~np.all([np.isin(cells, column) for cells, column in zip(block.T, points.T, strict=True)], axis=0)
    is_step = np.allclose(block[0] - points[-1], points[-1] - points[-2], rtol=_ROUNDED_TOLERANCE)
    scan_statistics = {"count", "variance"} if is_step or len(block) > 1 else set()
    is_computed = any(set(names) - scan_statistics for names in itertools.compress(matches, is_new))
    is_mean = len(block) == 1 and "mean" in matches[0] and np.ptp(points, axis=0).any()
    # Other rows may have statistics that are unknown here, but no two rows have the same one.
    known = list(filter(None, map(tuple, matches)))
    is_block = len(set(known)) == len(known) >= len(block) / 2 and len(known) >= min(len(block), 2)
    return matches[0][0] if matches[0] and is_block and (is_computed or is_mean) else None


def _list_unusual_labels(texts: list[str]) -> list[int]:
    """Return the indices of the first and last label with a summary's word, and of a last label of its own kind.

    That is the only empty one, or the only one with letters and without a number that is no part of another, as `pi`
    is of `pi/3`.
    """
    points = [point for point, text in enumerate(texts) if _SUMMARY_WORD.search(text)]
    points = points[:1] + points[-1:]
    is_word = [any(map(str.isalpha, text)) and not any(map(str.isdigit, text)) for text in texts]
    is_only_word = any(is_word[-1:]) and not any(is_word[:-1]) and not any(texts[-1] in text for text in texts[:-1])
    is_only_empty = len(texts) > 1 and all(map(str.strip, texts[:-1])) and not texts[-1].strip()
    if is_only_word or is_only_empty:
        points.append(len(texts) - 1)
    return points


def _match_statistics(rows: _Floats, row: _Floats) -> list[str]:
    """Return the statistics of `rows` that equal `row`. A row of totals may have both sums and means."""
    if len(rows) < 2:
        return []
    with np.errstate(all="ignore"):
        is_rounded = (row == row.round(_MAX_ROUNDED_DECIMALS)) & ((rows % 1).any(axis=0) | (row % 1 != 0))
        tolerances = np.maximum(abs(row) * np.where(is_rounded, _ROUNDED_TOLERANCE, _UNROUNDED_TOLERANCE), 1e-9)
        is_equal = {
            name: abs(row - compute(rows, axis=0)) <= tolerances * (compute not in (np.min, np.max))
            for name, compute in _STATISTICS.items()
        }
    is_equal[_MIXED_STATISTIC] = is_equal["sum"] | is_equal["mean"]
    return [name for name, columns in is_equal.items() if columns.all()]
