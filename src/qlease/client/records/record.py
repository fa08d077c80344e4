"""Everything that is known about a program or a batch, independent of its cluster."""

import dataclasses
import functools
import os
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet

from qlease.client.records.output_directory import FileWriter, FileWriters, add_files
from qlease.client.records.record_layout import (
    BATCH_MANIFEST_NAME,
    MANIFEST_NAME,
    find_manifest_name,
    get_member_name,
    list_saved_outputs,
)
from qlease.client.records.tables import (
    TABLE_FORMATS,
    build_table,
    convert_to_frame,
    encode_table,
    flatten_lists,
)
from qlease.migrations.records.format2 import convert_manifest
from qlease.model.batch import BatchStatus, build_batch_status
from qlease.model.errors import InvalidInputError
from qlease.model.program import ProgramStatus, Submission
from qlease.model.results import OperationResult, PairRecord
from qlease.model.table_schemas import PAIR_SCHEMA, RESULT_SCHEMA
from qlease.model.testbed import TestbedSpec

if TYPE_CHECKING:
    import pandas as pd

# Version 1 has no provenance. Up to version 2, `executions` had the default 1.
RECORD_VERSION = 3

_COUNT_SCHEMA = pa.schema(
    {"point": pa.int64(), "outcome": pa.string(), "count": pa.int64(), "probability": pa.float64()}
)

Engine = Literal["cluster", "simulator"]


class Configuration(msgspec.Struct, frozen=True):
    """The body of `GET /v1/configuration`. `settings` is untyped, because it may be that of another release."""

    version: str
    testbed: TestbedSpec
    settings: dict[str, Any]
    original_settings: dict[str, Any] | None = None

    def get_program_settings(self, status: ProgramStatus) -> dict[str, Any]:
        """Return the settings at the submission of a program, or the present ones if it has not recorded those."""
        if self.original_settings is None or status.changed_settings is msgspec.UNSET:
            return self.settings
        return self.original_settings | status.changed_settings


class Provenance(msgspec.Struct, frozen=True):
    """What it takes to repeat a run. A cluster stores no source, so only the submitter's record has `submission`.

    `partition` is the processor on which each qubit had its first operation, or None if it had none.
    `batch_submission` is the whole batch of a simulated program, whose timing depends on the other programs.
    """

    version: str
    engine: Engine
    settings: dict[str, Any]
    submission: Submission | None
    partition: list[int | None]
    batch_submission: Submission | None = None


class _Version(msgspec.Struct):
    version: int


class _Manifest(_Version):
    program: ProgramStatus
    testbed: TestbedSpec
    provenance: Provenance | None = None


class _BatchManifest(_Version):
    program_count: int
    submission: Submission | None
    batch_id: str | None = None


ManifestType = TypeVar("ManifestType", bound=_Version)


class _SavedRecord(ABC):
    """The files of a record. No method replaces or removes a file."""

    status: ProgramStatus | BatchStatus

    @abstractmethod
    def _list_writers(self, table_format: str, has_manifest: bool) -> FileWriters:
        """A manifest comes last, so an interrupted save never loads as a record."""

    def export_tables(self, output_directory: str | os.PathLike[str], table_format: str = "parquet") -> list[Path]:
        """Write the results, pairs and counts as `parquet`, `csv` or `json`, and any Stim outputs. Return the paths.

        A batch has the tables of program N in `program-N`. Like `save`, it only adds files to `output_directory`.
        """
        if table_format not in TABLE_FORMATS:
            raise InvalidInputError(f"table_format must be one of {', '.join(TABLE_FORMATS)}, not {table_format!r}")
        return self._add_files(Path(output_directory), table_format, False)

    def save(self, output_directory: str | os.PathLike[str]) -> None:
        """Write what `load_record` reads.

        Raise `InvalidInputError` if one of its files exists with other content, or the directory holds another record.
        """
        self._add_files(Path(output_directory), "parquet", True)

    def _add_files(self, directory: Path, table_format: str, has_manifest: bool) -> list[Path]:
        if find_manifest_name(directory) and load_record(directory).status != self.status:
            raise InvalidInputError(
                f"{directory} holds the record of another run, or of another state of this run; "
                "choose another output directory, or remove the earlier files"
            )
        return add_files(directory, self._list_writers(table_format, has_manifest))


@dataclass(frozen=True, repr=False, eq=False)
class ProgramRecord(_SavedRecord):
    """A program object, its testbed, and its result and pair lines as Arrow tables.

    `results`, `pairs` and `counts` are the same data as pandas frames. `stim_outputs` has the content of a Stim
    circuit's output files by name.
    """

    status: ProgramStatus
    testbed: TestbedSpec
    result_table: pa.Table
    pair_table: pa.Table
    provenance: Provenance | None = None
    stim_outputs: Mapping[str, bytes] = dataclasses.field(default_factory=dict)

    def __repr__(self) -> str:
        sizes = f"{self.result_table.num_rows:,} results, {self.pair_table.num_rows:,} pairs"
        return f"ProgramRecord(id={self.status.id!r}, state={self.status.state!r}, {sizes})"

    @functools.cached_property
    def count_table(self) -> pa.Table:
        """The outcomes, most frequent first and with bindings by `point`. A `sampling_note` adds its column."""
        points, note = self.status.points, self.status.sampling_note
        if points is None:
            table = _tabulate_counts([self.status.counts or {}], 0).drop_columns("point")
        else:
            table = _tabulate_counts(self.status.point_counts or [], points.first)
        return table.append_column("sampling_note", pa.repeat(note, len(table))) if note and len(table) else table

    @functools.cached_property
    def results(self) -> "pd.DataFrame":
        return convert_to_frame(self.result_table)

    @functools.cached_property
    def pairs(self) -> "pd.DataFrame":
        return convert_to_frame(self.pair_table)

    @functools.cached_property
    def counts(self) -> "pd.DataFrame":
        return self.count_table.to_pandas()

    def _list_writers(self, table_format: str, has_manifest: bool) -> FileWriters:
        tables = {"results": self.result_table, "pairs": self.pair_table, "counts": self.count_table}
        contents = dict(self.stim_outputs)
        if has_manifest:
            manifest = _Manifest(RECORD_VERSION, self.status, self.testbed, self.provenance)
            contents[MANIFEST_NAME] = msgspec.json.encode(manifest)
        return {
            **{
                f"{name}.{table_format}": functools.partial(encode_table, table, table_format)
                for name, table in tables.items()
            },
            **{name: functools.partial(Path.write_bytes, data=content) for name, content in contents.items()},
        }

    def with_provenance(
        self,
        engine: Engine,
        configuration: Configuration,
        submission: Submission | None,
        batch_submission: Submission | None = None,
    ) -> "ProgramRecord":
        """Return a copy that also has what `rerun_record` needs."""
        partition = _find_partition(self.result_table)
        settings = configuration.get_program_settings(self.status)
        provenance = Provenance(configuration.version, engine, settings, submission, partition, batch_submission)
        return dataclasses.replace(self, provenance=provenance)


@dataclass(frozen=True, repr=False, eq=False)
class BatchRecord(_SavedRecord):
    """The records of a batch's programs. `counts` is a pandas frame with each point's inputs and outcomes."""

    programs: list[ProgramRecord]
    submission: Submission | None
    batch_id: str | None = None

    @functools.cached_property
    def status(self) -> BatchStatus:  # type: ignore[override]
        return build_batch_status([program.status for program in self.programs], self.batch_id)

    @functools.cached_property
    def count_table(self) -> pa.Table:
        """The column of an input is `input.NAME`."""
        table = pa.concat_tables((program.count_table for program in self.programs), promote_options="default")
        for index, (name, values) in enumerate(((self.submission and self.submission.bindings) or {}).items(), 1):
            table = table.add_column(index, f"input.{name}", pa.array(values, pa.float64()).take(table["point"]))
        return table

    @functools.cached_property
    def counts(self) -> "pd.DataFrame":
        return self.count_table.to_pandas()

    def _list_writers(self, table_format: str, has_manifest: bool) -> FileWriters:
        writers: dict[str, FileWriter] = {
            f"counts.{table_format}": functools.partial(encode_table, self.count_table, table_format)
        }
        for index, program in enumerate(self.programs):
            for name, write_file in program._list_writers(table_format, has_manifest).items():
                writers[f"{get_member_name(index)}/{name}"] = write_file
        if has_manifest:
            manifest = msgspec.json.encode(
                _BatchManifest(RECORD_VERSION, len(self.programs), self.submission, self.batch_id)
            )
            writers[BATCH_MANIFEST_NAME] = functools.partial(Path.write_bytes, data=manifest)
        return writers


def build_record(
    status: ProgramStatus,
    testbed: TestbedSpec,
    results: Iterable[OperationResult] | pa.Table,
    pairs: Iterable[PairRecord] | pa.Table,
    stim_outputs: Mapping[str, bytes] | None = None,
) -> ProgramRecord:
    """Return the record of a program. `results` is consumed before `pairs`."""
    result_table = results if isinstance(results, pa.Table) else build_table(results, RESULT_SCHEMA)
    pair_table = pairs if isinstance(pairs, pa.Table) else build_table(pairs, PAIR_SCHEMA)
    return ProgramRecord(status, testbed, result_table, pair_table, stim_outputs=stim_outputs or {})


def load_record(directory: str | os.PathLike[str]) -> ProgramRecord | BatchRecord:
    """Return the record that `save` or `qlease run --output-directory` wrote."""
    try:
        # Beside a program's record, a file with the name of the batch manifest is the user's.
        if not Path(directory, BATCH_MANIFEST_NAME).exists() or find_manifest_name(Path(directory)) == MANIFEST_NAME:
            return _load_program(Path(directory))
        manifest = _read_manifest(Path(directory, BATCH_MANIFEST_NAME), _BatchManifest)
        programs = [_load_program(Path(directory, get_member_name(index))) for index in range(manifest.program_count)]
        _check_point_ranges(programs, manifest.submission)
        return BatchRecord(programs, manifest.submission, manifest.batch_id)
    except InvalidInputError:
        raise
    except (OSError, ValueError, msgspec.DecodeError, pa.ArrowException) as error:
        raise InvalidInputError(f"{directory} is not a saved program: {error}") from error


def _check_point_ranges(programs: list[ProgramRecord], submission: Submission | None) -> None:
    """Raise `ValueError` unless `programs` have ascending, disjoint points of one batch. Deleted ones leave gaps."""
    point_counts, next_point = {submission.point_count} if submission else set(), 0
    for index, program in enumerate(programs):
        points = program.status.points
        if points is None or points.first < next_point or point_counts - {points.total}:
            raise ValueError(f"the points of {get_member_name(index)} do not match the rest of the batch")
        point_counts, next_point = {points.total}, points.first + points.count


def _load_program(directory: Path) -> ProgramRecord:
    manifest = _read_manifest(directory / MANIFEST_NAME, _Manifest)
    results = _read_table(directory / "results.parquet", RESULT_SCHEMA)
    pairs = _read_table(directory / "pairs.parquet", PAIR_SCHEMA)
    outputs = {
        name: (directory / name).read_bytes() for name in list_saved_outputs(directory, manifest.program.outputs)
    }
    return ProgramRecord(manifest.program, manifest.testbed, results, pairs, manifest.provenance, outputs)


def _read_manifest(path: Path, manifest_type: type[ManifestType]) -> ManifestType:
    encoded = path.read_bytes()
    version = msgspec.json.decode(encoded, type=_Version).version
    if not 1 <= version <= RECORD_VERSION:
        raise InvalidInputError(f"{path} has record version {version}; this release reads up to {RECORD_VERSION}")
    return msgspec.json.decode(convert_manifest(encoded) if version <= 2 else encoded, type=manifest_type)


def _read_table(path: Path, schema: pa.Schema) -> pa.Table:
    """A column that an earlier release did not write is null."""
    table = pyarrow.parquet.ParquetFile(path).read()
    columns = [table[name] if name in table.column_names else pa.nulls(table.num_rows) for name in schema.names]
    return pa.table(columns, schema.names).cast(schema).combine_chunks()


def _tabulate_counts(point_counts: Iterable[dict[str, int]], first_point: int) -> pa.Table:
    rows = [
        (point, outcome, count, count / shot_count)
        for point, counts in enumerate(point_counts, first_point)
        for shot_count in [sum(counts.values())]
        for outcome, count in sorted(counts.items(), key=lambda item: (-item[1], item[0]))
    ]
    return pa.table(list(zip(*rows, strict=True)), schema=_COUNT_SCHEMA) if rows else _COUNT_SCHEMA.empty_table()


def _find_partition(results: pa.Table) -> list[int | None]:
    """An operation's first qubit is on its first processor, and its last qubit on its last."""
    qubit_rows, qubits = flatten_lists(results["qubits"])
    processor_rows, processors = flatten_lists(results["processors"])
    used_qubits, first_uses = np.unique(qubits, return_index=True)
    rows = qubit_rows[first_uses]
    is_first = np.searchsorted(qubit_rows, rows) == first_uses
    indices = np.where(is_first, np.searchsorted(processor_rows, rows), np.searchsorted(processor_rows, rows + 1) - 1)
    partition = dict(zip(used_qubits.tolist(), processors[indices].tolist(), strict=True))
    return [partition.get(qubit) for qubit in range(max(partition, default=-1) + 1)]
