"""What the audit reads, and what it reports."""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

import msgspec

from qlease.devices.trace import PairTrace
from qlease.model.circuit import Circuit
from qlease.model.program import ProgramStatus
from qlease.model.results import OperationResult, PairRecord
from qlease.model.testbed import Testbed
from qlease.model.testbed_updates import build_bounding_testbed

# `answer` is a wrong bitstring or correction, `timing` a device that beat its declared delays or slots, and
# `liveness` a program or replica that does not finish recovering.
Promise = Literal["P1", "P2", "P3", "P4", "P5", "P6", "answer", "timing", "liveness"]
MAX_LISTED_VIOLATIONS = 20


class Violation(msgspec.Struct, frozen=True, omit_defaults=True):
    """A broken promise. `subject` names the pair, operation, program or replica.

    `cause` is set if a pair is late only by the time for which injected faults kept its herald from the shard.
    """

    promise: Promise
    subject: str
    message: str
    cause: str | None = None

    def __str__(self) -> str:
        return f"{self.promise} {self.subject}: {self.message}" + (f" (cause: {self.cause})" if self.cause else "")


class LateInterval(msgspec.Struct):
    """Overlapping lives of one shard's pairs that were final too late. Times are Unix seconds of log time.

    `longest_gap` is the longest period within it in which no pair of the shard became final. `events` are the lines of
    the replicas' logs about elections and stalls around it. `unlogged_replicas` have no recorded start before it, so
    no outage that involves them can be inferred.
    """

    shard: int
    start: float
    end: float
    max_age_s: float
    state_counts: dict[str, int]
    program_ids: list[str]
    longest_gap: tuple[float, float]
    events: list[str]
    unlogged_replicas: list[str]

    def __str__(self) -> str:
        states = ", ".join(f"{count:,} {state}" for state, count in self.state_counts.items())
        gap_start, gap_end = self.longest_gap
        lines = [
            f"P5 shard {self.shard}, {self.start:.3f} to {self.end:.3f}: {states}, after up to {self.max_age_s:.3f} s",
            f"programs {', '.join(self.program_ids)}",
            f"no pair of the shard became final for {gap_end - gap_start:.3f} s from {gap_start:.3f}",
        ]
        if self.unlogged_replicas:
            lines.append(
                f"the data directory lacks the starts and exits of {', '.join(self.unlogged_replicas)} for this time; "
                f"if a majority was down, audit the data and logs of all replicas, or give --outage START..END"
            )
        return "\n    ".join(lines + self.events)


class AuditReport(msgspec.Struct):
    """`counts` says how much was checked.

    `violations` lists the first `MAX_LISTED_VIOLATIONS` of each promise and cause.
    `isolated_pair_count` totals the violations with a `cause`.
    """

    counts: dict[str, int] = {}
    violation_counts: dict[str, int] = {}
    violations: list[Violation] = []
    late_intervals: list[LateInterval] = []
    isolated_pair_count: int = 0

    @property
    def is_clean(self) -> bool:
        return not self.violation_counts

    def list_unexplained_violations(self) -> list[Violation]:
        return [violation for violation in self.violations if violation.cause is None]

    def omit_explained_violations(self) -> "AuditReport":
        """Return the report for a caller that has injected the faults itself. `isolated_pair_count` stays."""
        counts = dict(Counter(self.violation_counts) - Counter(P5=self.isolated_pair_count))
        violations, late_intervals = self.list_unexplained_violations(), self.late_intervals if "P5" in counts else []
        return AuditReport(self.counts, counts, violations, late_intervals, self.isolated_pair_count)

    def add_violation(self, violation: Violation) -> None:
        self.isolated_pair_count += violation.cause is not None
        self.violation_counts[violation.promise] = self.violation_counts.get(violation.promise, 0) + 1
        listed_count = sum(
            item.promise == violation.promise and item.cause == violation.cause for item in self.violations
        )
        if listed_count < MAX_LISTED_VIOLATIONS:
            self.violations.append(violation)

    def add_count(self, name: str, amount: int = 1) -> None:
        self.counts[name] = self.counts.get(name, 0) + amount

    def merge(self, other: "AuditReport") -> None:
        totals = Counter(self.violation_counts) + Counter(other.violation_counts)
        isolated_pair_count = self.isolated_pair_count + other.isolated_pair_count
        for violation in other.violations:
            self.add_violation(violation)
        self.violation_counts, self.isolated_pair_count = dict(totals), isolated_pair_count
        self.late_intervals += other.late_intervals
        for name, amount in other.counts.items():
            self.add_count(name, amount)


@dataclass
class StoredProgram:
    """One replica's copy of a program, in its public form.

    `epoch_end_times` gives, by epoch, the Unix time at which its unreported pair entries were discarded.
    Clients could read the final states of only the first `readable_pair_count` pairs. The others have committed without
    a confirmation, and are dated at the end of the log.
    """

    status: ProgramStatus
    circuit: Circuit
    parts: tuple[int, ...]
    results: list[OperationResult]
    pairs: list[PairRecord]
    epoch_end_times: dict[int, float]
    readable_pair_count: int | None = None

    def name_operation(self, execution: int | None, operation: int | None) -> str:
        return f"operation {operation} of execution {execution} of program {self.status.id}"

    def iterate_remote_results(self) -> Iterator[OperationResult]:
        return (result for result in self.results if result.pairs is not None)


class DeviceEvent(NamedTuple):
    """A trace record, with its time on a monotonic clock: see `ShardContext.has_shared_clock`.

    `process` identifies the worker process. `may_be_unreported` is set if that has ended,
    or if its report may still be on its way.
    """

    record: PairTrace
    time_ns: int
    process: int
    may_be_unreported: bool


class Outage(NamedTuple):
    """A period, in Unix seconds of log time, in which a majority of coordinators was not available."""

    start: float
    end: float


class TraceGap(NamedTuple):
    """A period, in Unix seconds of log time, for which the records of one worker's devices may be lost.

    It concerns only programs that were submitted up to `last_submitted_at`.
    """

    start: float
    end: float
    processors: frozenset[int]
    links: frozenset[tuple[int, int]]
    last_submitted_at: float = math.inf


class ShardContext(NamedTuple):
    """`newest_replica` has the most advanced log, which ends at log time `now`.

    Unless `has_shared_clock`, `DeviceEvent.time_ns` is comparable only within one process. The logs of
    `current_replicas` equal the newest. In `untraced_periods`, a worker may have run without tracing.
    With `has_stopped`, the whole cluster was stopped by a command, so that no record of an unlisted herald is left.
    `list_isolations` returns, if the injected faults are known, the periods in which they kept every record of one
    pair's herald from the shard. `testbed` is version 1, and `later_testbeds` begins with version 2.
    `swapping` is the cluster's setting.
    """

    testbed: Testbed
    replica_count: int
    newest_replica: str
    now: float
    outages: Sequence[Outage]
    has_shared_clock: bool = True
    trace_gaps: Sequence[TraceGap] = ()
    defers_corrections: bool = False
    current_replicas: Collection[str] = ()
    untraced_periods: Sequence[TraceGap] = ()
    has_stopped: bool = False
    list_isolations: Callable[[str], Sequence[Outage] | None] | None = None
    later_testbeds: Sequence[Testbed] = ()
    swapping: str = "parallel"

    def select_testbed(self, program: StoredProgram, choose_delay: Callable[[int, int], int] = min) -> "ShardContext":
        """Return this context with the `testbed` of the program's version, and of those on which it has resumed.

        That gives lower bounds on durations, or with `choose_delay=max` upper bounds.
        """
        first, last = program.status.testbed_version, program.status.resumed_testbed_version
        return self._replace(
            testbed=build_bounding_testbed(
                (self.testbed, *self.later_testbeds)[first - 1 : last or first], choose_delay
            )
        )
