"""Finds the row of totals or averages that a spreadsheet or pandas adds to a table of points."""

import math
import re
from collections.abc import Iterable, Sequence
from typing import Any

from qlease.model.errors import InvalidInputError

_SUMMARY_WORDS = (
    r"(?:grand |sub-? ?)?total[se]?|sum|(?-i:Σ)|∑|mean|average|avg|median|std(?:ev)?"
    r"|(?:gesamt|zwischen)?(?:summe|ergebnis)|gesamt|mittelwert|somme|moyenne|suma|soma|somma|totaal|promedio"
    r"|итого?|всего|сумма|合計|合计|总计|総計|集計|汇总|平均|합계"
)
_SUMMARY_LABEL = re.compile(rf"\W*(?:{_SUMMARY_WORDS})\W*", re.IGNORECASE)
_SUMMARY_WORD = re.compile(rf"\b(?:{_SUMMARY_WORDS}|all|overall)\b", re.IGNORECASE)
# A spreadsheet saves its cells as it has rounded them.
_RELATIVE_TOLERANCE = 0.01


def check_summary_rows(text_columns: Iterable[Sequence[Any]], input_columns: Sequence[Sequence[Any]]) -> None:
    """Refuse a row whose label names a summary, and one that has a summary's values and an unusual label."""
    for labels in text_columns:
        texts = ["" if label is None else str(label) for label in labels]
        points = [point for point, text in enumerate(texts) if _SUMMARY_LABEL.fullmatch(text)]
        points += [
            point
            for point in _list_unusual_labels(texts)
            if all(_ends_with_aggregate(cells[: point + 1]) for cells in input_columns)
        ]
        if points:
            raise InvalidInputError(
                f"point {points[0]} is labeled {texts[points[0]]!r:.40}, like a summary of other rows; remove that "
                "row, or its label if it is a point"
            )


def _list_unusual_labels(texts: list[str]) -> list[int]:
    """Return the indices of the first and last label with a summary's word, and of a last label of its own kind.

    That is the only one with letters and without a number, and no part of another, as `pi` is of `pi/3`.
    """
    points = [point for point, text in enumerate(texts) if _SUMMARY_WORD.search(text)]
    points = points[:1] + points[-1:]
    is_word = [any(map(str.isalpha, text)) and not any(map(str.isdigit, text)) for text in texts]
    if texts and is_word[-1] and not any(is_word[:-1]) and not any(texts[-1] in text for text in texts[:-1]):
        points.append(len(texts) - 1)
    return points


def _ends_with_aggregate(cells: Sequence[Any]) -> bool:
    """Return whether the last cell is the sum or the mean of two or more others."""
    try:
        *values, last = map(float, cells)
    except (TypeError, ValueError, OverflowError):
        return False
    return len(values) > 1 and any(
        math.isclose(last, sum(values) / count, rel_tol=_RELATIVE_TOLERANCE, abs_tol=1e-9) for count in (1, len(values))
    )
