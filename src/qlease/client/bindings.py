"""Turns what a user passes as the points of a batch into one column of values for each input."""

import math
import os
import re
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from numbers import Complex
from pathlib import Path
from typing import Any

from qlease.client.bindings_file import read_bindings_file
from qlease.client.libraries.conversion import find_converter, name_inputs
from qlease.client.sources import load_source
from qlease.model.errors import InvalidInputError

Columns = dict[str, tuple[float, ...]]

_COMMENT = re.compile(r"//[^\r\n]*|/\*.*?\*/", re.DOTALL)
_INPUT_DECLARATION = re.compile(r"(?:^|[;}\r])[ \t]*input\s[^;]*?\b(\w+)\s*(?=;)", re.MULTILINE)


def load_bindings(circuit: Any, bindings: Any, executions: int = 1) -> tuple[str, Columns]:
    """Return the source of `circuit`, and `bindings` by the names of its inputs."""
    is_file = isinstance(bindings, str | os.PathLike)
    if hasattr(circuit, "assign_parameters"):
        from qlease.client.qiskit.source import order_registers

        if is_file:
            bindings = read_bindings_file(Path(bindings), {parameter.name for parameter in circuit.parameters})
        return export_with_bindings(order_registers(circuit), bindings, executions)
    if converter := find_converter(circuit):
        names = converter.list_symbol_names(circuit)
        columns = _load_columns(bindings, names)
        _check_parameter_names(columns, names)
        if len(lengths := set(map(len, columns.values()))) > 1 or 0 in lengths:
            raise InvalidInputError(f"bindings must have value lists of one positive length, not {sorted(lengths)}")
        input_names = name_inputs(names)
        return converter.export_circuit(circuit, columns), {input_names[name]: columns[name] for name in columns}
    source = load_source(circuit)
    return source, _load_columns(bindings, _INPUT_DECLARATION.findall(_COMMENT.sub(" ", source)) if is_file else ())


def _load_columns(bindings: Any, names: Collection[str]) -> Columns:
    """`names` selects the columns of a file."""
    if isinstance(bindings, str | os.PathLike):
        bindings = read_bindings_file(Path(bindings), set(names))
    if not hasattr(bindings, "items"):
        raise InvalidInputError(f"bindings must map the name of each input to its values, not {bindings!r:.60}")
    return {str(name): _convert_column(str(name), values) for name, values in bindings.items()}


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
        if (
            named_columns := _read_named_rows(values, list(map(str, key)) if isinstance(key, Iterable) else [])
        ) is not None:
            columns |= named_columns
            continue
        try:
            # `np.ma` also keeps the masks of a list of rows. A masked value becomes None, which is refused.
            masked_rows: Any = np.ma.asarray(values, dtype=object)
            rows = np.array(masked_rows.tolist(), dtype=object).reshape(len(values), len(key))
        except (TypeError, ValueError):
            raise InvalidInputError(f"bindings must have one row of {len(key)} numbers for each point") from None
        columns |= {str(item): _convert_column(str(item), column) for item, column in zip(key, rows.T, strict=True)}
    _check_parameter_names(columns, names)
    if len(set(map(len, columns.values()))) > 1:
        raise InvalidInputError(f"the bindings of circuit {circuit.name!r} have value lists of different lengths")
    return {name: columns[name] for name in names}


def _read_named_rows(rows: Any, names: list[str]) -> Columns | None:
    """Return the columns of rows whose fields have the names of parameters, or None if the fields have no such name."""
    if hasattr(rows, "to_records"):
        rows = rows.to_records(index=False)
    if getattr(getattr(rows, "dtype", None), "names", None):
        # `numpy.genfromtxt` returns an array without dimensions for one row.
        rows = rows.reshape(-1)
    elif hasattr(rows, "schema") and hasattr(rows, "__arrow_c_stream__"):
        # A table of Arrow or Polars.
        import pyarrow as pa

        rows = pa.table(rows).to_pylist()
    elif not isinstance(rows, Sequence):
        return None
    folded_names = set(map(str.casefold, names))
    field_names = [_list_field_names(row) for row in rows]
    if not any(name.casefold() in folded_names for row_names in field_names for name in row_names):
        return None
    points = []
    for row, row_names in zip(rows, field_names, strict=True):
        _check_parameter_names(row_names, names)
        points.append(dict(zip(row_names, row.values() if isinstance(row, Mapping) else row, strict=True)))
    return {name: _convert_column(name, [point[name] for point in points]) for name in names}


def _list_field_names(row: Any) -> list[str]:
    """Return the names in a mapping, a row of pandas, a named tuple or a NumPy record."""
    if hasattr(row, "keys"):
        return list(map(str, row.keys()))
    return list(getattr(row, "_fields", None) or getattr(getattr(row, "dtype", None), "names", None) or ())


def _check_parameter_names(bound_names: Collection[str], names: Collection[str]) -> None:
    if differing := sorted(set(bound_names) ^ set(names)):
        problem = "has no values in bindings" if differing[0] in names else "is in bindings, but not in the circuit"
        raise InvalidInputError(f"parameter {differing[0]!r} {problem}")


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
