"""Repeats the run that a saved record describes."""

import dataclasses
import os
from contextlib import nullcontext
from pathlib import Path
from typing import NamedTuple

import msgspec

from qlease.analysis.virtual import VirtualCluster
from qlease.client.client import Client
from qlease.client.handles import BatchHandle, ProgramHandle, Runner
from qlease.client.local_cluster import LocalCluster
from qlease.client.records.record import BatchRecord, Engine, ProgramRecord, Provenance, load_record
from qlease.client.records.record_layout import is_member_directory
from qlease.client.stim_outputs import decode_detection_events
from qlease.client.submissions import build_submission
from qlease.model.errors import InvalidInputError
from qlease.model.program import PARITIES_OUTPUT, Relaxation, Submission
from qlease.model.settings import convert_reported_settings

Record = ProgramRecord | BatchRecord


def rerun_record(
    record: Record | str | os.PathLike[str],
    *,
    engine: Engine | None = None,
    client: Client | None = None,
    relaxation: Relaxation | None = None,
) -> Record:
    """Run a record's submission again with its testbed, settings and seed, and return the new record.

    It runs on `client`, and otherwise on `engine`, by default the record's. Within one version of qlease the
    simulator repeats a run exactly. A cluster's timing varies, and with it the pair noise.
    `relaxation` replaces that field of the submission.
    """
    record = record if isinstance(record, Record) else load_rerun_record(record)
    plan = plan_rerun(record, "cluster" if client else engine, relaxation)
    with open_runner(record, engine, client) as runner:
        submit = runner.submit_batch if plan.is_batch else runner.submit
        return plan.fetch_record(submit(plan.submission))


class RerunPlan(NamedTuple):
    """`point` is the first of the one program of the batch that is repeated, or None for the whole submission."""

    submission: Submission
    is_batch: bool
    point: int | None = None

    def fetch_record(self, handle: ProgramHandle | BatchHandle) -> Record:
        if self.point is not None and isinstance(handle, BatchHandle):
            handle, _ = handle.locate_point(self.point)
        return handle.fetch_record()


def plan_rerun(record: Record, engine: Engine | None, relaxation: Relaxation | None = None) -> RerunPlan:
    """A batch's programs share links, so the simulator repeats one of them exactly only beside the others."""
    batch_submission = get_provenance(record).batch_submission
    if isinstance(record, ProgramRecord) and record.status.points and batch_submission and engine != "cluster":
        plan = RerunPlan(batch_submission, True, record.status.points.first)
    else:
        plan = RerunPlan(get_submission(record), isinstance(record, BatchRecord))
    return plan._replace(submission=build_submission(plan.submission, relaxation=relaxation)) if relaxation else plan


def load_rerun_record(directory: str | os.PathLike[str]) -> Record:
    """Like `load_record`. Up to release 0.5.0, only the parent directory had the `batch_submission` of a program."""
    record, path = load_record(directory), Path(directory).resolve()
    provenance = get_provenance(record)
    if isinstance(record, BatchRecord) or provenance.engine != "simulator" or provenance.batch_submission:
        return record
    if is_member_directory(path):
        batch = load_record(path.parent)
        if record.status in [program.status for program in _list_programs(batch)]:
            provenance = msgspec.structs.replace(provenance, batch_submission=get_submission(batch))
    return dataclasses.replace(record, provenance=provenance)


def open_runner(record: Record, engine: Engine | None, client: Client | None) -> "Runner | nullcontext[Client]":
    testbed, provenance = _list_programs(record)[0].testbed, get_provenance(record)
    get_submission(record)
    if client is not None:
        if client.get_testbed() != testbed:
            raise InvalidInputError(f"the cluster at {client.urls[0]} has another testbed than the record")
        return nullcontext(client)
    settings = convert_reported_settings(provenance.settings, "the record's settings")
    if (engine or provenance.engine) == "simulator":
        return VirtualCluster(testbed, settings=settings)
    return LocalCluster(testbed, settings=settings)


def list_differences(saved: Record, repeated: Record) -> list[str]:
    """Return which of version, engine, settings, partition, timing, counts and detection events differ."""
    first, second = get_provenance(saved), get_provenance(repeated)
    comparisons = {
        "version": (first.version, second.version),
        "engine": (first.engine, second.engine),
        "settings": (msgspec.json.encode(first.settings), msgspec.json.encode(second.settings)),
        "partition": (_renumber_parts(first.partition), _renumber_parts(second.partition)),
        "timing": tuple([item.status.physical_time_s for item in _list_programs(run)] for run in (saved, repeated)),
        "counts": (_list_counts(saved), _list_counts(repeated)),
    }
    if isinstance(saved, ProgramRecord) and isinstance(repeated, ProgramRecord) and saved.stim_outputs:
        comparisons["detection events"] = (_list_detection_events(saved), _list_detection_events(repeated))
    return [name for name, (before, after) in comparisons.items() if before != after]


def get_provenance(record: Record) -> Provenance:
    provenance = _list_programs(record)[0].provenance
    if provenance is None:
        raise InvalidInputError("the record has no source or settings, because a release before 0.4.0 saved it")
    return provenance


def get_submission(record: Record) -> Submission:
    submission = record.submission if isinstance(record, BatchRecord) else get_provenance(record).submission
    if submission is None:
        raise InvalidInputError(
            "the record has no source, because it was downloaded by program ID and a cluster stores none; "
            "save it with `qlease run --output-directory`, or from the job that `submit` returns"
        )
    return submission


def _list_counts(record: Record) -> list[dict[str, int]]:
    """The points are not numbered, because a batch's program that runs alone starts at point 0."""
    statuses = [program.status for program in _list_programs(record)]
    return [counts for status in statuses for counts in status.point_counts or [status.counts or {}]]


def _list_detection_events(record: ProgramRecord) -> list[bytes]:
    """The files' bytes also depend on the version of NumPy."""
    content = record.stim_outputs.get(PARITIES_OUTPUT)
    return [] if content is None else [array.tobytes() for array in decode_detection_events(content, True)]


def _list_programs(record: Record) -> list[ProgramRecord]:
    return record.programs if isinstance(record, BatchRecord) else [record]


def _renumber_parts(partition: list[int | None]) -> list[int]:
    """Number the processors by first appearance, because another placement is the same partition."""
    numbers: dict[int | None, int] = {}
    return [numbers.setdefault(processor, len(numbers)) for processor in partition]
