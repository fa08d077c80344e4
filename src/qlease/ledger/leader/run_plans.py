"""What a grant says about one run: the lease with its priority on links, and the plan that starts the run."""

import math
from collections.abc import Callable

from qlease.ledger.leader.resumption import StartingPoint
from qlease.ledger.state.commands import encode_command
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.state.program import Program
from qlease.model.frame import choose_tracking_part
from qlease.model.placement_check import describe_placement_defect, format_placement_error
from qlease.model.purification import add_later_links
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.protocol.ledger_api import FailProgram
from qlease.protocol.pacing import MAX_REPORT_INTERVAL_NS, compute_renewal_interval_ns
from qlease.protocol.program_codec import FIRST_PART_SECTION, FRAME_SECTION, has_frame
from qlease.protocol.reports import Lease, PartPlan, RunPlan
from qlease.protocol.versions import RELEASE_0_8_VERSION

# A program with a deadline goes ahead of others by at least the first value, and by up to the second when it is late.
DEADLINE_LEAD_RANGE_NS = (80 * MILLISECOND, 400 * MILLISECOND)
# That stalls the others on its links and idles their other links. So it gets no lead while it is ahead of a schedule
# with this start and duration, as shares of its deadline. See journal/placement-horizon.md.
SCHEDULE_START_SHARE = 1 / 16
SCHEDULE_DURATION_SHARE = 1 / 3
_MAX_LIFETIME_NS = 1 << 62
_MAX_RENEWAL_NS = compute_renewal_interval_ns(MAX_REPORT_INTERVAL_NS)
# A wait costs a program less if it has more parallel operations. So one without a deadline yields for the first value
# times the logarithm of its parallelism, which counts up to the second.
PARALLELISM_ALLOWANCE_NS = 50 * MILLISECOND
MAX_PARALLELISM = 10


def build_lease(program: Program, run: int, rank_limit: int, log_time_ns: int, testbed: Testbed) -> Lease:
    allowance_ns = program.record.delay_allowance_ns
    if lead_ns := _compute_deadline_lead_ns(program, log_time_ns, testbed):
        return Lease(run, rank_limit, allowance_ns - lead_ns)
    parallelism = min(max(program.compiled.demand.parallelism, 1), MAX_PARALLELISM)
    return Lease(run, rank_limit, allowance_ns + testbed.scale(PARALLELISM_ALLOWANCE_NS * math.log(parallelism)))


def _compute_deadline_lead_ns(program: Program, log_time_ns: int, testbed: Testbed) -> int:
    """Return how far `program` goes ahead of others, which is 0 without a deadline or while it is ahead of schedule."""
    record, progress, demand = program.record, program.progress, program.compiled.demand
    if demand.deadline_s is None:
        return 0
    least_ns, most_ns = map(testbed.scale, DEADLINE_LEAD_RANGE_NS)
    deadline_ns, elapsed_ns = round(demand.deadline_s * 1e9), log_time_ns - 1000 * record.submitted_us
    path_fraction = progress.compute_remaining_path_fraction(record.progress.committed_count)
    done_share = min(record.progress.committed_count / progress.total_count, 1 - path_fraction)
    # This lease applies until the next renewal.
    renewal_ns = elapsed_ns + testbed.scale_host_duration(_MAX_RENEWAL_NS)
    if renewal_ns < (SCHEDULE_START_SHARE + SCHEDULE_DURATION_SHARE * done_share) * deadline_ns:
        return 0
    slack_ns = deadline_ns - elapsed_ns - round(path_fraction * program.executions.count * progress.get_path_ns(0))
    return max(least_ns, min(most_ns - slack_ns, most_ns))


class PlanBuilder:
    """Finds each run's `StartingPoint` in chunks, so that a large program does not stall the leader.

    Protocol version 9 commits any placement. One that does not fit gets no plan, and `propose` fails its program.
    """

    def __init__(self, state: LedgerState, propose: Callable[[bytes], object]) -> None:
        self._state = state
        self._propose = propose
        self._failing_runs: set[int | None] = set()
        self._starting_points: dict[int, StartingPoint] = {}
        self._unprepared_runs: list[tuple[int, Program]] = []

    @property
    def has_unprepared_runs(self) -> bool:
        return bool(self._unprepared_runs)

    def remove_ended_runs(self) -> None:
        live_runs = self._state.live_runs
        self._starting_points = {run: point for run, point in self._starting_points.items() if run in live_runs}
        self._failing_runs &= live_runs.keys()

    def prepare_run(self, program: Program, run: int) -> bool:
        """Return whether `build_plan` can be called for `run`. If not, `scan_chunk` continues the preparation."""
        if run not in self._starting_points:
            if run in self._failing_runs or self.fail_if_misplaced(program):
                return False
            self._starting_points[run] = StartingPoint(program.record, program.progress, program.compiled)
            if not self._starting_points[run].is_complete:
                self._unprepared_runs.append((run, program))
        return self._starting_points[run].is_complete

    def fail_if_misplaced(self, program: Program) -> bool:
        record = program.record
        if record.finished_us is not None:
            return False
        if defect := describe_placement_defect(program.compiled.demand, record.placement):
            self._failing_runs.add(record.run)
            self._propose(encode_command(FailProgram(record.program_id, format_placement_error(defect))))
        return defect is not None

    def scan_chunk(self) -> None:
        """Scan one more chunk for the oldest incomplete `StartingPoint`, and grant its run after the last chunk."""
        if self._unprepared_runs:
            run, program = self._unprepared_runs[0]
            if program.record.run != run or self._starting_points[run].scan_chunk():
                self._state.changed_workers.update(program.workers)
                del self._unprepared_runs[0]

    def build_plan(self, program: Program, run: int, worker: int) -> RunPlan:
        record, compiled = program.record, program.compiled
        assert record.placement is not None
        start, processors = self._starting_points[run], record.placement.processors
        blob, processor_workers = program.packed.blob, self._state.layout.processor_workers
        parts = [part for part, processor in enumerate(processors) if processor_workers[processor] == worker]
        is_tracker = has_frame(blob) and choose_tracking_part(run, len(processors)) in parts
        is_controller = worker == self._state.layout.get_run_controller(record.placement.collect_processors())
        parts, is_tracker = (
            list(range(len(processors) * is_controller)),
            is_tracker or (has_frame(blob) and is_controller),
        )
        sections = [FIRST_PART_SECTION + part for part in parts] + [FRAME_SECTION] * is_tracker
        noise = compiled.demand.pair_noise
        return RunPlan(
            run,
            record.program_id,
            record.epoch,
            compiled.circuit.operation_count,
            program.executions.count,
            program.progress.get_path_ns(0),
            [(first, second) for first, second, _ in compiled.demand.edges],
            record.placement,
            [PartPlan(part, b"", start.list_arrivals(part)) for part in parts],
            blob.digest,
            {section: blob.section_sizes[section] for section in sections},
            first_execution=start.first_execution,
            committed=bytes(start.committed) if is_tracker else b"",
            has_frame=has_frame(blob),
            is_urgent=compiled.graph.is_urgent,
            has_relaxation=compiled.has_relaxation,
            options=compiled.demand.options,
            pair_noise=noise and add_later_links(noise, program.history.testbed),
            lifetime_ns=min(program.history.testbed.lifetime_ns, _MAX_LIFETIME_NS),
            has_deadline=compiled.demand.deadline_s is not None,
            has_barriers=program.executions.has_barriers and self._state.layout.protocol_version >= RELEASE_0_8_VERSION,
            streams=program.executions.build_streams() if is_controller else None,
        )
