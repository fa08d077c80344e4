"""Reads the points of a batch from a table or from JSON, as spreadsheets, pandas and NumPy save them."""

import csv
import re
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from qlease.client.sources import read_text_file
from qlease.client.summary_rows import check_summary_rows
from qlease.model.errors import InvalidInputError

_DELIMITERS = ",;\t "
_MAX_HEADER_INDEX = 1000
_NUMBER = re.compile(r"[-+]?[\d.,]+([eE][-+]?\d+)?")
_THOUSANDS = re.compile(r"[-+]?[1-9]\d{0,2}(,\d{3})+")


class _Header(NamedTuple):
    line_index: int
    delimiter: str
    names: list[str]


def read_bindings_file(path: Path, input_names: Collection[str]) -> dict[str, Any]:
    """Return the file's columns, under the spelling of `input_names`, without those that hold remarks."""
    if not input_names:
        raise InvalidInputError(f"the circuit has no input or parameter, so there is nothing to bind to {path}")
    text = read_text_file(path).replace("\N{MINUS SIGN}", "-")
    try:
        if path.suffix.lower() == ".json" or text.lstrip().startswith("{"):
            document = msgspec.json.decode(text, type=dict)
            names, columns = list(document), list(document.values())
            selected = _select_columns(names, columns, input_names)
            is_table = any(isinstance(cells, Mapping) for cells in columns)
        else:
            # Python's `csv` module ends lines with two carriage returns in a text file on Windows.
            lines = re.split(r"\r*\n|\r", text)
            header = _find_header(lines, input_names)
            rows = _read_rows(lines[header.line_index + 1 :], header)
            names, columns = header.names, list(zip(*rows, strict=True))
            selected = _convert_decimal_commas(_select_columns(names, columns, input_names), header.delimiter)
            is_table = True
        ignored = (
            cells for name, cells in zip(_match_names(names, input_names), columns, strict=True) if name not in selected
        )
        check_summary_rows(
            [_list_cells(cells) for cells in ignored if isinstance(cells, Mapping | list | tuple)],
            list(map(_list_cells, selected.values())),
            is_table,
        )
        return selected
    except (InvalidInputError, msgspec.DecodeError, csv.Error) as error:
        raise InvalidInputError(f"{path}: {error}") from None


def _match_names(names: Sequence[str], input_names: Collection[str]) -> list[str]:
    """Return `names`, where one that differs only in case from exactly one absent input has that input's name."""
    absent_names: dict[str, list[str]] = {}
    for name in set(input_names).difference(names):
        absent_names.setdefault(name.casefold(), []).append(name)
    matches = {key: candidates[0] for key, candidates in absent_names.items() if len(candidates) == 1}
    return [name if name in input_names else matches.get(name.casefold(), name) for name in names]


def _find_header(lines: list[str], input_names: Collection[str]) -> _Header:
    """Return the line that names the most inputs. It may be a comment, as `numpy.savetxt` writes it."""

    def rank_header(header: _Header) -> tuple[int, bool, bool]:
        names = set(_match_names(header.names, input_names))
        is_sentence = header.delimiter == " " and not names.issubset(input_names)
        return len(names.intersection(input_names)), not is_sentence, not _is_comment(lines[header.line_index])

    headers = (
        _Header(index, delimiter, _split_lines([line.lstrip("# ")], delimiter)[0])
        for index, line in enumerate(lines[:_MAX_HEADER_INDEX])
        for delimiter in _DELIMITERS
        if delimiter in line.strip() or delimiter == " "
    )
    header = max(headers, key=rank_header)
    if missing_names := sorted(set(input_names).difference(_match_names(header.names, input_names))):
        found = f"line {header.line_index + 1} has {header.names!r:.200}" if rank_header(header)[0] else "no row has it"
        raise InvalidInputError(f"the header row needs a column for the input {missing_names[0]!r}, but {found}")
    return header


def _split_lines(lines: list[str], delimiter: str) -> list[list[str]]:
    padding = " " if delimiter == "\t" else " \t"
    reader = csv.reader((line.strip(padding) for line in lines), delimiter=delimiter, skipinitialspace=True)
    return [[cell.strip() for cell in row] for row in reader]


def _read_rows(lines: list[str], header: _Header) -> list[list[str]]:
    """Return one cell for each of the header's names and each point."""
    names = header.names
    lines = [line for line in lines if not _is_comment(line) or _is_error_row(line, header)]
    # In a table of one column, a blank line is a missing value.
    rows = [row for row in _split_lines(lines, header.delimiter) if row or len(names) == 1]
    while rows and not any(rows[-1]):
        rows.pop()
    if not rows:
        raise InvalidInputError("the header must be followed by one row for each point")
    # pandas writes its index as leading columns without a name. Any other such value may be part of its neighbor's.
    first_index = next(index for index, name in enumerate(names) if name)
    for point, row in enumerate(rows):
        if not any(row):
            raise InvalidInputError(f"point {point} is an empty row; remove it, or enter its values")
        if any(row[len(names) :]):
            raise InvalidInputError(
                f"point {point} has {len(row)} values, and the header {len(names)} names; "
                "put a cell in quotes if it has a decimal comma or another delimiter"
            )
        for name, cell in zip(names[first_index:], row[first_index:], strict=False):
            if cell and not name:
                raise InvalidInputError(
                    f"point {point} has {cell!r:.40} in a column without a name; remove it, or write a "
                    "decimal point if it is part of a number"
                )
    return [(row + [""] * len(names))[: len(names)] for row in rows]


def _is_comment(line: str) -> bool:
    return line.lstrip().startswith("#")


def _is_error_row(line: str, header: _Header) -> bool:
    """Return whether `line`, which starts with `#`, is a row under `header` with an error in its first cell."""
    delimiter, column_count = header.delimiter.strip(" ") or None, len(header.names)
    first_cell, *other_cells = (cell.strip() for cell in line.lstrip().split(delimiter))
    if _is_error_cell(first_cell) and (bool(other_cells) if delimiter else column_count == 1 and not other_cells):
        return True
    # Beside a full row of values, any word is an error. A number is the start of a row that was commented out.
    is_word = bool(re.fullmatch(r"#\S+", first_cell)) and not _NUMBER.fullmatch(first_cell.lstrip("#"))
    has_values = any(_NUMBER.fullmatch(cell) or _is_error_cell(cell) for cell in other_cells)
    return is_word and has_values and 1 + len(other_cells) == column_count


def _is_error_cell(cell: str) -> bool:
    """Return whether `cell` is like `#DIV/0!`, `#NAME?` or `#N/A` in any script, or is the `###` of a narrow column."""
    return bool(re.fullmatch(r"#{3,}|#[^\s,;#]+[!?]", cell)) or (
        cell.isupper() and bool(re.fullmatch(r"#[^\W\d][\w/.]*", cell))
    )


def _select_columns(names: list[str], columns: list[Any], input_names: Collection[str]) -> dict[str, Any]:
    """Refuse another column of numbers, because its author expects it to have an effect."""
    selected = {}
    for name, values in zip(_match_names(names, input_names), columns, strict=True):
        if name in selected:
            raise InvalidInputError(f"the name {name!r} appears twice in the header")
        if name in input_names:
            selected[name] = values
        elif name and _has_only_numbers(values):
            raise InvalidInputError(
                f"the column {name!r:.80} has numbers, but the circuit has no such input; remove it"
            )
    return selected


def _list_cells(values: Any) -> list[Any]:
    """A column of JSON may be a mapping from row indices, or one value."""
    if isinstance(values, Mapping):
        return list(values.values())
    return list(values) if isinstance(values, list | tuple) else [values]


def _has_only_numbers(values: Any) -> bool:
    cells = [str(cell) for cell in _list_cells(values) if cell not in ("", None)]
    return bool(cells) and all(map(_NUMBER.fullmatch, cells))


def _convert_decimal_commas(columns: dict[str, Sequence[str]], delimiter: str) -> dict[str, Sequence[str]]:
    """Semicolons separate the cells where the comma is the decimal mark. Otherwise one value must prove that it is."""
    numbers = [
        (name, point, cell)
        for name, cells in columns.items()
        for point, cell in enumerate(cells)
        if _NUMBER.fullmatch(cell)
    ]
    if not (with_comma := [number for number in numbers if "," in number[2]]):
        return columns
    has_point = any("." in cell for _, _, cell in numbers)
    if has_point or (delimiter != ";" and all(_THOUSANDS.fullmatch(cell) for _, _, cell in with_comma)):
        name, point, cell = with_comma[0]
        cause = "the table also has decimal points" if has_point else "its comma may separate thousands"
        raise InvalidInputError(
            f"{name} is {cell!r:.40} at point {point}, and {cause}; write decimal points and no thousands separators"
        )
    return {
        name: [cell.replace(",", ".") if cell.count(",") == 1 else cell for cell in cells]
        for name, cells in columns.items()
    }
