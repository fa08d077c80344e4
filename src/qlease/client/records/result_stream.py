"""Reads Arrow IPC streams as they arrive, and joins those of a program's results."""

import io
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import pyarrow as pa

from qlease.model.errors import QleaseError
from qlease.model.table_schemas import build_result_schema


class _ChunkFile(io.RawIOBase):
    """A file over `chunks`. Each read copies its bytes once, where a growing buffer would copy them several times."""

    def __init__(self, chunks: Iterable[bytes]) -> None:
        self._chunks, self._rest = iter(chunks), memoryview(b"")

    def readable(self) -> bool:
        return True

    def read(self, size: int = -1) -> bytes:
        parts = []
        while size and (self._rest or (chunk := next(self._chunks, None)) is not None):
            view = self._rest or memoryview(chunk or b"")
            parts.append(view[:size])
            self._rest, size = view[size:], size - len(parts[-1])
        return b"".join(parts)


def read_batches(chunks: Iterable[bytes], schema: pa.Schema, program_id: str) -> Iterator[pa.RecordBatch]:
    """Yield the record batches of the stream in `chunks`, and read those to their end. Their errors pass unchanged."""
    chunks = iter(chunks)
    try:
        reader = pa.ipc.open_stream(
            pa.PythonFile(_ChunkFile(chunks), "r"), options=pa.ipc.IpcReadOptions(use_threads=False)
        )
        if reader.schema != schema:
            raise QleaseError(f"program {program_id}: expected the schema {schema}, got {reader.schema}")
        yield from reader
    except (OSError, pa.ArrowInvalid) as error:
        raise QleaseError(f"program {program_id}: invalid Arrow stream: {error}") from error
    for _ in chunks:
        pass


class ResultTableBuilder:
    """Collects the results from sequence `start` on.

    Each stream must have `requested_columns`, which include `sequence`, and start at `next_sequence`.
    """

    def __init__(self, program_id: str, columns: Sequence[str], start: int = 0) -> None:
        self.requested_columns = list(dict.fromkeys([*columns, "sequence"]))
        self.next_sequence = self._start = start
        self._program_id = program_id
        self._columns = list(columns)
        self._schema = build_result_schema(self.requested_columns)
        self._batches: list[pa.RecordBatch] = []

    def add_stream(self, chunks: Iterable[bytes]) -> None:
        """Add each record batch of `chunks` once it is complete."""
        for batch in read_batches(chunks, self._schema, self._program_id):
            start, end = self.next_sequence, self.next_sequence + batch.num_rows
            if not np.array_equal(batch["sequence"].to_numpy(), np.arange(start, end)):
                raise QleaseError(f"program {self._program_id}: expected the sequences {start} to {end - 1}")
            self._batches.append(batch)
            self.next_sequence = end

    def build_table(self, end: int) -> pa.Table:
        """Return the results before sequence `end`."""
        if self.next_sequence < end:
            raise QleaseError(f"program {self._program_id}: expected {end} results, got {self.next_sequence}")
        table = pa.Table.from_batches(self._batches, self._schema) if self._batches else self._schema.empty_table()
        return table.select(self._columns).slice(0, end - self._start)
