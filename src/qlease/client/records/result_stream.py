"""Joins the Arrow IPC streams of a program's results, each of which resumes the one before."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from qlease.model.errors import QleaseError
from qlease.model.table_schemas import build_result_schema


class ResultTableBuilder:
    """Each stream must have `requested_columns`, which include `sequence`, and start at sequence `row_count`."""

    def __init__(self, program_id: str, columns: Sequence[str]) -> None:
        self.requested_columns = list(dict.fromkeys([*columns, "sequence"]))
        self.row_count = 0
        self._program_id = program_id
        self._columns = list(columns)
        self._schema = build_result_schema(self.requested_columns)
        self._batches: list[pa.RecordBatch] = []

    def add_stream(self, content: bytearray, *, is_truncated: bool) -> None:
        """Add the record batches of `content`. With `is_truncated`, ignore an incomplete last message."""
        try:
            for batch in pa.ipc.open_stream(pa.py_buffer(content)):
                self._add_batch(batch)
        except (OSError, pa.ArrowInvalid) as error:
            if not is_truncated:
                raise QleaseError(f"program {self._program_id}: invalid Arrow stream of results: {error}") from error

    def build_table(self, row_count: int) -> pa.Table:
        """Return the first `row_count` results."""
        if self.row_count < row_count:
            raise QleaseError(f"program {self._program_id}: expected {row_count} results, got {self.row_count}")
        table = pa.Table.from_batches(self._batches, self._schema) if self._batches else self._schema.empty_table()
        return table.select(self._columns).slice(0, row_count).combine_chunks()

    def _add_batch(self, batch: pa.RecordBatch) -> None:
        end = self.row_count + batch.num_rows
        if batch.schema != self._schema:
            raise QleaseError(f"program {self._program_id}: expected the schema {self._schema}, got {batch.schema}")
        if not np.array_equal(batch["sequence"].to_numpy(), np.arange(self.row_count, end)):
            raise QleaseError(f"program {self._program_id}: expected the sequences {self.row_count} to {end - 1}")
        self._batches.append(batch)
        self.row_count = end
