"""A workload, and its directory form: `testbed.toml`, circuit files and `jobs.jsonl`."""

from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta

from qlease.client.sources import read_text_file
from qlease.model.errors import InvalidInputError
from qlease.model.program import Submission
from qlease.model.schema import check_keys, convert_document
from qlease.model.testbed import TestbedSpec
from qlease.model.testbed_file import load_testbed, write_testbed

_SUBMISSION_KEYS = frozenset(Submission.__struct_fields__) - {"source"}


class ProgramProfile(msgspec.Struct, frozen=True):
    """What the bound needs to know about a program. Counts cover every execution.

    `edges` lists (part, higher part, remote operations between them); a pinned program's parts are its processors.
    `remote_depth` counts the remote operations on the dependency chain that has the most. `critical_path_s` is
    set if some gate is not Clifford, and so may wait for corrections; otherwise the path follows from `remote_depth`.
    """

    operation_count: int
    remote_depth: int
    edges: tuple[tuple[int, int, int], ...]
    is_pinned: bool
    critical_path_s: float | None = None

    @property
    def remote_operation_count(self) -> int:
        return sum(count for _, _, count in self.edges)


class WorkloadJob(msgspec.Struct, frozen=True):
    """One arrival. `expected` is the only bitstring that an ideal run may give.

    Jobs with the same `phase` are reported together. `profile` is set where the generator already knows it.
    The result stream of a job that `is_downloaded` is read during the run. With `checks_noisy_counts`, a noisy run must
    give `expected` at least as often as it has no pair error.
    """

    at_s: float
    user: str
    submission: Submission
    expected: str | None = None
    phase: str | None = None
    profile: ProgramProfile | None = None
    is_downloaded: bool = False
    checks_noisy_counts: bool = False


class Workload(NamedTuple):
    """`jobs` is ordered by arrival."""

    name: str
    testbed: TestbedSpec
    jobs: list[WorkloadJob]


class _JobLine(msgspec.Struct, frozen=True):
    at_s: Annotated[float, Meta(ge=0)]
    user: str | int
    circuit: str
    expected: str | None = None
    phase: str | None = None


def read_workload(directory: Path) -> Workload:
    """Return the workload in `directory`. Blank lines and lines that start with `#` or `//` are skipped.

    Goodput counts the operations as written, so `optimize` is false unless a job sets it.
    """
    jobs_path = directory / "jobs.jsonl"
    sources: dict[str, str] = {}
    jobs = [
        _parse_job(line, f"{jobs_path}, line {line_number}", directory, sources)
        for line_number, line in enumerate(read_text_file(jobs_path).split("\n"), 1)
        if line.strip() and not line.lstrip().startswith(("#", "//"))
    ]
    if not jobs:
        raise InvalidInputError(f"{jobs_path} lists no job")
    testbed_path = directory / "testbed.toml"
    testbed = load_testbed(testbed_path) if testbed_path.exists() else TestbedSpec()
    return Workload(directory.resolve().name, testbed, sorted(jobs, key=lambda job: job.at_s))


def _parse_job(line: str, location: str, directory: Path, sources: dict[str, str]) -> WorkloadJob:
    try:
        fields = msgspec.json.decode(line, type=dict[str, Any])
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{location}: {error}") from None
    check_keys(fields, [*_JobLine.__struct_fields__, *sorted(_SUBMISSION_KEYS)], location)
    options = {key: fields.pop(key) for key in _SUBMISSION_KEYS & fields.keys()}
    job = convert_document(fields, _JobLine, location)
    if job.circuit not in sources:
        path = directory / job.circuit
        if Path(job.circuit).is_absolute():
            raise InvalidInputError(f"{location}: circuit {job.circuit!r} must be a path relative to the workload")
        sources[job.circuit] = read_text_file(path)
    submission = convert_document({"source": sources[job.circuit], "optimize": False, **options}, Submission, location)
    return WorkloadJob(job.at_s, str(job.user), submission, job.expected, job.phase)


def write_workload(workload: Workload, directory: Path) -> None:
    """Write `workload` to `directory`, which must be new or empty."""
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise InvalidInputError(f"{directory} exists and is not an empty directory")
    (directory / "circuits").mkdir(parents=True)
    write_testbed(workload.testbed, directory / "testbed.toml")
    lines = []
    for index, job in enumerate(workload.jobs):
        circuit = f"circuits/{index:05}.qasm"
        fields = {"at_s": job.at_s, "user": job.user, "circuit": circuit, "expected": job.expected, "phase": job.phase}
        fields |= msgspec.to_builtins(job.submission)
        (directory / circuit).write_text(str(fields.pop("source")), encoding="utf-8")
        lines.append({key: value for key, value in fields.items() if value is not None})
    (directory / "jobs.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(lines))
