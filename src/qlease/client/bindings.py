"""Turns what a user passes as the points of a batch into one column of values for each input."""

import csv
import math
import os
import re
from collections.abc import Iterable, Mapping, Set
from numbers import Complex
from pathlib import Path
from typing import Any

import msgspec

from qlease.client.sources import load_source, read_text_file
from qlease.model.errors import InvalidInputError

Columns = dict[str, tuple[float, ...]]

_EMPTY_ROW_CHARACTERS = " \t,;"
_NUMBER = re.compile(r"[-+]?[\d.,]+([eE][-+]?\d+)?")


def load_bindings(circuit: Any, bindings: Any, executions: int = 1) -> tuple[str, Columns]:
    """Return the source of `circuit`, and `bindings` by the names of its inputs."""
    if isinstance(bindings, str | os.PathLike):
        bindings = _read_bindings_file(Path(bindings))
    if hasattr(circuit, "assign_parameters"):
        from qlease.client.qiskit.source import order_registers

        return export_with_bindings(order_registers(circuit), bindings, executions)
    if not hasattr(bindings, "items"):
        raise InvalidInputError(f"bindings must map the name of each input to its values, not {bindings!r:.60}")
    return load_source(circuit), {str(name): _convert_column(str(name), values) for name, values in bindings.items()}


def export_with_bindings(circuit: Any, bindings: Any, executions: int = 1) -> tuple[str, Columns]:
    """Return the source of a Qiskit circuit, and the values of its parameters by the names of the inputs."""
    from qlease.client.qiskit.source import export_parameterized

    source, input_names = export_parameterized(circuit, executions)
    columns = order_parameter_values(circuit, bindings)
    if not input_names:
        raise InvalidInputError("no gate of the circuit has a parameter, so there is nothing to bind")
    return source, {input_names[name]: values for name, values in columns.items() if name in input_names}


def order_parameter_values(circuit: Any, bindings: Any) -> Columns:
    """Return one column for each of a Qiskit circuit's `parameters`, from a mapping or from one row per point."""
    import numpy as np
    from qiskit.circuit import ParameterVector

    names = [parameter.name for parameter in circuit.parameters]
    items = bindings.items() if hasattr(bindings, "items") else [(circuit.parameters, bindings)]
    columns = {}
    for key, values in items:
        if isinstance(key, str) or (hasattr(key, "name") and not isinstance(key, ParameterVector)):
            columns[str(key)] = _convert_column(str(key), values)
            continue
        try:
            # `np.ma` also keeps the masks of a list of rows. A masked value becomes None, which is refused.
            masked_rows: Any = np.ma.asarray(values, dtype=object)
            rows = np.array(masked_rows.tolist(), dtype=object).reshape(len(values), len(key))
        except (TypeError, ValueError):
            raise InvalidInputError(f"bindings must have one row of {len(key)} numbers for each point") from None
        columns |= {str(item): _convert_column(str(item), column) for item, column in zip(key, rows.T, strict=True)}
    if differing := sorted(columns.keys() ^ set(names)):
        problem = "has no values in bindings" if differing[0] in names else "is in bindings, but not in the circuit"
        raise InvalidInputError(f"parameter {differing[0]!r} {problem}")
    if len(set(map(len, columns.values()))) > 1:
        raise InvalidInputError(f"the bindings of circuit {circuit.name!r} have value lists of different lengths")
    return {name: columns[name] for name in names}


def _convert_column(name: str, values: Iterable[Any]) -> tuple[float, ...]:
    if isinstance(values, Mapping):
        values = _list_indexed_values(name, values)
    if isinstance(values, str | bytes | Set) or not isinstance(values, Iterable) or getattr(values, "ndim", 1) == 0:
        raise InvalidInputError(f"bindings: {name} must have a list of numbers, one for each point")
    column = []
    for point, value in enumerate(values):
        try:
            column.append(_convert_real_number(value))
        except (TypeError, ValueError, OverflowError):
            column.append(math.nan)
        if not math.isfinite(column[-1]):
            raise InvalidInputError(f"bindings: {name} is {value!r:.40} at point {point}, which is no finite number")
    return tuple(column)


def _convert_real_number(value: Any) -> float:
    """Return NaN for a value with an imaginary part, which `float` would discard from a NumPy scalar."""
    if isinstance(value, Complex):
        value = math.nan if value.imag else value.real
    return float(value)


def _list_indexed_values(name: str, values: Mapping[Any, Any]) -> list[Any]:
    """Return a column as pandas writes it, by row index. With any other index the order of the points is ambiguous."""
    if list(map(str, values)) != list(map(str, range(len(values)))):
        raise InvalidInputError(
            f"bindings: {name} is a mapping whose keys are not 0, 1, 2, ... in order; pass a list of numbers, or call "
            "reset_index(drop=True) on the pandas frame"
        )
    return list(values.values())


def _find_delimiter(header: str) -> str:
    return next((candidate for candidate in ",;\t" if candidate in header.rstrip()), " ")


def _is_error_row(line: str, header: str) -> bool:
    """Return whether `line`, which starts with `#`, is a row under `header` with an error in its first cell."""
    delimiter = _find_delimiter(header).strip(" ") or None
    first_cell, *other_cells = (cell.strip() for cell in line.lstrip().split(delimiter))
    column_count = len(header.split(delimiter))
    if _is_error_cell(first_cell) and (bool(other_cells) if delimiter else column_count == 1 and not other_cells):
        return True
    # Beside a full row of values, any word is an error. A number is the start of a row that was commented out.
    is_word = bool(re.fullmatch(r"#\S+", first_cell)) and not _NUMBER.fullmatch(first_cell.lstrip("#"))
    has_values = all(_NUMBER.fullmatch(cell) or _is_error_cell(cell) for cell in other_cells)
    return is_word and has_values and 1 + len(other_cells) == column_count > 1


def _is_error_cell(cell: str) -> bool:
    """Return whether `cell` is like `#DIV/0!`, `#NAME?` or `#N/A` in any script, or is the `###` of a narrow column."""
    return bool(re.fullmatch(r"#{3,}|#[^\s,;#]+[!?]", cell)) or (
        cell.isupper() and bool(re.fullmatch(r"#[^\W\d][\w/.]*", cell))
    )


def _list_table_lines(text: str) -> list[str]:
    """Return the header and the rows, without comments and without empty rows before and after them."""
    lines: list[str] = []
    last_comment = None
    # Python's `csv` module ends lines with two carriage returns in a text file on Windows.
    for line in text.replace("\r\r\n", "\n").splitlines():
        if line.lstrip().startswith("#") and not (lines and _is_error_row(line, lines[0])):
            last_comment = line
        elif lines or line.strip(_EMPTY_ROW_CHARACTERS):
            # `numpy.savetxt` writes its header as a comment, so the last comment before a row of numbers is the header.
            if not lines and last_comment is not None and line.lstrip()[0] in "+-.0123456789":
                lines.append(last_comment.lstrip("# \t"))
            lines.append(line)
    while lines and not lines[-1].strip(_EMPTY_ROW_CHARACTERS):
        lines.pop()
    if not lines:
        return lines
    padding = " " if _find_delimiter(lines[0]) == "\t" else " \t"
    stripped_lines = [line.strip(padding) for line in lines]
    # In a table of one column, a blank line is a missing value.
    return list(filter(None, stripped_lines)) if re.search(r"[,;\s]", lines[0].strip()) else stripped_lines


def _read_bindings_file(path: Path) -> dict[str, Any]:
    """Read a JSON object of lists, or a table with a header row and commas, semicolons or tabs."""
    text = read_text_file(path)
    if text.lstrip().startswith("{"):
        try:
            return msgspec.json.decode(text, type=dict)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{path}: {error}") from None
    lines = _list_table_lines(text)
    if len(lines) < 2:
        raise InvalidInputError(f"{path} must have a header row with the inputs' names, and one row for each point")
    try:
        header, *rows = csv.reader(lines, delimiter=_find_delimiter(lines[0]), skipinitialspace=True)
    except csv.Error as error:
        raise InvalidInputError(f"{path}: {error}") from None
    names = [name.strip() for name in header]
    column_count = max((index + 1 for index, name in enumerate(names) if name), default=0)
    if len(set(names) - {""}) < len(names) - names.count(""):
        raise InvalidInputError(f"{path}: a name appears twice in the header")
    # pandas writes its index as leading columns without a name. Any other such value may be part of its neighbor's.
    first_index = next((index for index, name in enumerate(names) if name), 0)
    for point, row in enumerate(rows):
        if not row:
            raise InvalidInputError(f"{path}: point {point} is an empty line; remove it, or enter its value")
        # Delimiters at the end of a line add no value.
        if len(row) < column_count or any(map(str.strip, row[len(names) :])):
            raise InvalidInputError(f"{path}: point {point} has {len(row)} values, and the header {len(names)} names")
        for name, cell in zip(names[first_index:], row[first_index:], strict=False):
            if cell.strip() and not name:
                raise InvalidInputError(
                    f"{path}: point {point} has {cell!r:.40} in a column without a name; remove it, or write a "
                    "decimal point if it is part of a number"
                )
    return {name: values for name, values in zip(names, zip(*rows, strict=False), strict=False) if name}
