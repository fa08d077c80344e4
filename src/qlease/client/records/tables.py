"""Results and pairs as Arrow tables, and the file formats of tables."""

import io
import os
from collections.abc import Iterable
from functools import partial
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.json
import pyarrow.parquet
from numpy.typing import NDArray

from qlease.client.records.output_directory import replace_file
from qlease.model.errors import InvalidInputError

if TYPE_CHECKING:
    import pandas as pd

TABLE_FORMATS = ("parquet", "csv", "json")

_BATCH_ROW_COUNT = 65_536
# A spreadsheet evaluates a cell that starts with one of these characters, also after whitespace.
_FORMULA_PATTERN = r"^(\s*[=+\-@]|[\t\r])"


def build_table(lines: Iterable[msgspec.Struct], schema: pa.Schema) -> pa.Table:
    """Return `lines` as a table. Arrow's JSON reader does the conversion, one batch at a time."""
    encoder = msgspec.json.Encoder()
    options = pyarrow.json.ParseOptions(explicit_schema=schema, unexpected_field_behavior="ignore")
    iterator = iter(lines)
    tables = [schema.empty_table()]
    while batch := list(islice(iterator, _BATCH_ROW_COUNT)):
        tables.append(pyarrow.json.read_json(io.BytesIO(encoder.encode_lines(batch)), parse_options=options))
    return pa.concat_tables(tables).combine_chunks()


def flatten_lists(column: pa.ChunkedArray) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the row index and the value of every element of a list column."""
    lengths = pc.list_value_length(column).fill_null(0).to_numpy()
    return np.repeat(np.arange(len(column)), lengths), pc.list_flatten(column).to_numpy().astype(np.int64)


def convert_to_frame(table: pa.Table) -> "pd.DataFrame":
    """Return what `table.to_pandas()` does. Rows with equal short lists share one read-only array."""
    import pandas as pd

    shared = {name: _share_short_lists(table[name]) for name in table.column_names}
    others = table.select([name for name, column in shared.items() if column is None]).to_pandas()
    return pd.DataFrame(
        {
            name: others[name] if column is None else pd.Series(column, dtype=object, copy=False)
            for name, column in shared.items()
        },
        copy=False,
    )


def _share_short_lists(column: pa.ChunkedArray) -> NDArray[np.object_] | None:
    """Return the cells of a column whose lists have up to two indices each, and None for any other column."""
    if column.type != pa.list_(pa.int32()) or not len(column):
        return None
    # Most rows of most columns are null.
    present = column.drop_null() if column.null_count else column
    lists = present.chunk(0) if present.num_chunks == 1 else present.combine_chunks()
    offsets, values = lists.offsets.to_numpy(), lists.values.to_numpy(zero_copy_only=False)
    lengths = np.diff(offsets)
    if lengths.max(initial=0) > 2 or values.min(initial=0) < 0:
        return None
    # A key has 1 + each element in 32 bits, and 0 for a missing element.
    padded, elements = np.append(values, np.zeros(2, np.int32)) + 1, np.empty((len(lists), 2), np.int32)
    for index in range(2):
        elements[:, index] = padded[index:].take(offsets[:-1]) * (lengths > index)
    keys = elements.view(np.int64).ravel()
    encoded = pa.array(keys).dictionary_encode()
    codes, rows = encoded.indices.to_numpy(), np.empty(len(encoded.dictionary), np.int64)
    rows[codes] = np.arange(len(codes))
    cells: NDArray[np.object_] = lists.take(rows).to_numpy(zero_copy_only=False)
    for cell in cells:
        cell.flags.writeable = False
    if not column.null_count:
        return np.asarray(cells.take(codes))
    all_cells = np.empty(len(column), object)
    all_cells[column.is_valid().to_numpy()] = cells.take(codes)
    return all_cells


def get_table_format(path: str | os.PathLike[str]) -> str:
    """Return the format that the suffix of `path` names."""
    table_format = Path(path).suffix.lower().removeprefix(".")
    if table_format not in TABLE_FORMATS:
        raise InvalidInputError(f"{path} must end in one of {', '.join(f'.{name}' for name in TABLE_FORMATS)}")
    return table_format


def write_table(table: pa.Table, path: str | os.PathLike[str]) -> None:
    """Replace `path` atomically by Parquet, CSV or a JSON array of objects, as its suffix says."""
    replace_file(Path(path), partial(encode_table, table, get_table_format(path)))


def encode_table(table: pa.Table, table_format: str, path: Path) -> None:
    """Write `table` to the new file `path`."""
    with path.open("wb") as file:
        if table_format == "parquet":
            pyarrow.parquet.write_table(table, file, compression="zstd")
        elif table_format == "csv":
            pyarrow.csv.write_csv(pa.table(list(map(_convert_to_csv_column, table.columns)), table.column_names), file)
        else:
            file.write(b"[")
            for start in range(0, table.num_rows, _BATCH_ROW_COUNT):
                rows = msgspec.json.encode(table.slice(start, _BATCH_ROW_COUNT).to_pylist())
                file.write((b"," if start else b"") + rows[1:-1])
            file.write(b"]\n")


def _convert_to_csv_column(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Join lists with spaces, and put an apostrophe before text that a spreadsheet would evaluate."""
    if pa.types.is_list(column.type):
        column = pc.binary_join(column.cast(pa.list_(pa.string())), " ")
    if pa.types.is_string(column.type) or pa.types.is_large_string(column.type):
        return pc.replace_substring_regex(column, _FORMULA_PATTERN, r"'\1", max_replacements=1)
    return column
