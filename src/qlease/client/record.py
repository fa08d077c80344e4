"""Everything that is known about one program, independent of its cluster."""

import functools
import os
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import pyarrow as pa
import pyarrow.parquet

from qlease.client.tables import PAIR_SCHEMA, RESULT_SCHEMA, TABLE_FORMATS, build_table, write_table
from qlease.model.errors import InvalidInputError
from qlease.model.program import ProgramStatus
from qlease.model.results import OperationResult, PairRecord
from qlease.model.testbed import TestbedSpec

if TYPE_CHECKING:
    import pandas as pd

RECORD_VERSION = 1
MANIFEST_NAME = "program.json"


class _Version(msgspec.Struct):
    version: int


class _Manifest(_Version):
    program: ProgramStatus
    testbed: TestbedSpec


@dataclass(frozen=True, repr=False, eq=False)
class ProgramRecord:
    """A program object, its testbed, and its result and pair lines as Arrow tables.

    `results`, `pairs` and `counts` are the same data as pandas frames.
    """

    status: ProgramStatus
    testbed: TestbedSpec
    result_table: pa.Table
    pair_table: pa.Table

    def __repr__(self) -> str:
        sizes = f"{self.result_table.num_rows:,} results, {self.pair_table.num_rows:,} pairs"
        return f"ProgramRecord(id={self.status.id!r}, state={self.status.state!r}, {sizes})"

    @functools.cached_property
    def count_table(self) -> pa.Table:
        """The outcomes, most frequent first."""
        ranked = sorted((self.status.counts or {}).items(), key=lambda item: (-item[1], item[0]))
        shot_count = sum(count for _, count in ranked)
        return pa.table(
            {
                "outcome": pa.array([outcome for outcome, _ in ranked], pa.string()),
                "count": pa.array([count for _, count in ranked], pa.int64()),
                "probability": pa.array([count / shot_count for _, count in ranked], pa.float64()),
            }
        )

    @functools.cached_property
    def results(self) -> "pd.DataFrame":
        return self.result_table.to_pandas()

    @functools.cached_property
    def pairs(self) -> "pd.DataFrame":
        return self.pair_table.to_pandas()

    @functools.cached_property
    def counts(self) -> "pd.DataFrame":
        return self.count_table.to_pandas()

    def export_tables(self, output_directory: str | os.PathLike[str], table_format: str = "parquet") -> list[Path]:
        """Write the results, pairs and counts as `parquet`, `csv` or `json`, and return the paths."""
        if table_format not in TABLE_FORMATS:
            raise InvalidInputError(f"table_format must be one of {', '.join(TABLE_FORMATS)}, not {table_format!r}")
        Path(output_directory).mkdir(parents=True, exist_ok=True)
        tables = {"results": self.result_table, "pairs": self.pair_table, "counts": self.count_table}
        paths = [Path(output_directory, f"{name}.{table_format}") for name in tables]
        for table, path in zip(tables.values(), paths, strict=True):
            write_table(table, path)
        return paths

    def save(self, output_directory: str | os.PathLike[str]) -> None:
        """Write what `load_record` reads, replacing an earlier record in `output_directory`."""
        # The manifest is removed first and written last, so an interrupted save never loads as a mixed record.
        manifest_path = Path(output_directory, MANIFEST_NAME)
        manifest_path.unlink(missing_ok=True)
        self.export_tables(output_directory)
        manifest_path.write_bytes(msgspec.json.encode(_Manifest(RECORD_VERSION, self.status, self.testbed)))


def build_record(
    status: ProgramStatus, testbed: TestbedSpec, results: Iterable[OperationResult], pairs: Iterable[PairRecord]
) -> ProgramRecord:
    """Return the record of a program. `results` is consumed before `pairs`."""
    return ProgramRecord(status, testbed, build_table(results, RESULT_SCHEMA), build_table(pairs, PAIR_SCHEMA))


def load_record(directory: str | os.PathLike[str]) -> ProgramRecord:
    """Return the record that `ProgramRecord.save` or `qlease run --output-directory` wrote."""
    try:
        encoded = Path(directory, MANIFEST_NAME).read_bytes()
        version = msgspec.json.decode(encoded, type=_Version).version
        if version != RECORD_VERSION:
            raise InvalidInputError(f"{directory} has record version {version}; this release reads {RECORD_VERSION}")
        manifest = msgspec.json.decode(encoded, type=_Manifest)
        results, pairs = (
            pyarrow.parquet.ParquetFile(Path(directory, f"{name}.parquet")).read(schema.names).cast(schema)
            for name, schema in (("results", RESULT_SCHEMA), ("pairs", PAIR_SCHEMA))
        )
    except InvalidInputError:
        raise
    except (OSError, ValueError, msgspec.DecodeError, pa.ArrowException) as error:
        raise InvalidInputError(f"{directory} is not a saved program: {error}") from error
    return ProgramRecord(manifest.program, manifest.testbed, results.combine_chunks(), pairs.combine_chunks())
