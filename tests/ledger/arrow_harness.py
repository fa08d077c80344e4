"""Compares the Arrow form of result pages with their NDJSON lines."""

import msgspec
import pandas as pd

from qlease.client.records.result_stream import ResultTableBuilder
from qlease.client.records.tables import build_table, convert_to_frame
from qlease.gateway.routes.arrow_results import END_OF_STREAM, encode_batch, encode_schema
from qlease.ledger.stored.pages import format_results, split_results
from qlease.model.results import OperationResult
from qlease.model.table_schemas import RESULT_SCHEMA


def describe_cells(column):
    return [None if cell is None else (type(cell), cell.dtype, cell.tolist()) for cell in column]


def assert_frame_matches_table(frame, table):
    """`assert_frame_equal` is slow on arrays in cells, and ignores their dtypes."""
    expected = table.to_pandas()
    pd.testing.assert_series_equal(frame.dtypes, expected.dtypes)
    list_names = [
        name for name, dtype in expected.dtypes.items() if pd.api.types.is_object_dtype(dtype) and name != "name"
    ]
    pd.testing.assert_frame_equal(
        frame.drop(columns=list_names), expected.drop(columns=list_names), check_exact=True, check_index_type=True
    )
    for name in list_names:
        assert describe_cells(frame[name]) == describe_cells(expected[name]), name


def assert_arrow_matches_lines(pages):
    """Return the table of `pages`, which must be the same if they are sent whole or in slices."""
    lines = msgspec.json.Decoder(OperationResult).decode_lines(b"".join(map(format_results, pages)))
    expected, columns = build_table(lines, RESULT_SCHEMA), RESULT_SCHEMA.names
    slices = [part for page in pages for part in split_results(page, page.start, 74)]
    for parts, compression in ((pages, "zstd"), (slices, None)):
        batches = (encode_batch(part, columns, compression) for part in parts)
        builder = ResultTableBuilder("program", columns)
        builder.add_stream([encode_schema(columns), *batches, END_OF_STREAM])
        table = builder.build_table(len(lines))
        table.validate(full=True)
        assert table.equals(expected, check_metadata=True)
    assert_frame_matches_table(convert_to_frame(table), expected)
    return table
