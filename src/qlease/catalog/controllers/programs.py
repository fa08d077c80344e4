"""Keeps a scheduler's program table, the replicated records and the shards in agreement."""

import abc
import logging
from collections.abc import Callable, Iterable, Mapping, Sequence

from msgspec import UNSET

from qlease.catalog.controllers.sampling_backlog import SamplingBacklog
from qlease.catalog.controllers.shards import ShardFollower
from qlease.catalog.controllers.timeouts import TimeoutMonitor
from qlease.catalog.state.entry import CatalogEntry
from qlease.model.errors import QleaseError
from qlease.model.placement_check import describe_placement_defect
from qlease.model.program import Placement
from qlease.model.steps import Steps
from qlease.model.time_units import MICROSECOND, SECOND
from qlease.protocol.catalog_api import ADMISSION_LAPSE_S, User
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import LostProgram, PlaceProgram, ProgramDemand, ProgramProgress
from qlease.protocol.node import Environment
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.runtime.rpc.client import RequestClient
from qlease.scheduler.admission.memory import MemoryBudget
from qlease.scheduler.admission.sampling_deadlines import DeadlineJob
from qlease.scheduler.performance.network import IntArray, Network
from qlease.scheduler.performance.placed_waits import find_unexpected_correlation
from qlease.scheduler.policy import PlacementPolicy
from qlease.scheduler.reservations.dispatch import Dispatcher
from qlease.scheduler.reservations.program import ScheduledProgram, State
from qlease.scheduler.reservations.table import ProgramTable

# Backlogs need no finer resolution of a program's progress, and each step costs an update of the loads.
# The step therefore grows with the number of running programs.
_MIN_PROGRESS_STEP = 0.05
_MAX_PROGRESS_STEP = 0.2
_PROGRESS_STEP_PER_PROGRAM = 0.00025
_DEADLINE_PROGRESS_STEP = 0.005

_logger = logging.getLogger(__name__)


class ProgramReconciler(abc.ABC):
    """The table changes at once, so the next decision sees it. A shard learns of a change only after it commits.

    `needs_dispatch` is set whenever a waiting program may have become able to start.

    A placement version is at least the log time in microseconds, so two admissions of one ID never share a version.
    A shard that reports a record's version therefore has that record's demand and placement.

    A subclass writes the records. Its shards' statuses omit `reported_workers`, as in `ShardFollower`.
    """

    def __init__(
        self,
        environment: Environment,
        layout: Layout,
        users: Mapping[str, User],
        client: RequestClient,
        network: Network,
        policy: PlacementPolicy,
        reported_workers: set[int],
    ) -> None:
        self.table = ProgramTable(network, users)
        self.memory = MemoryBudget(self.table, self.get_shard_index)
        self.dispatcher = Dispatcher(network, policy, self.table, self._handle_placement_change, self._get_affinity)
        self.shards = [
            ShardFollower(environment, layout, client, index, self, reported_workers)
            for index in range(layout.shard_count)
        ]
        self.timeouts = TimeoutMonitor(layout, network.model, self.table, self._get_shard, self._restart_program)
        self.sampling = SamplingBacklog()
        self.dispatcher.quota_gate.sampling_counts = self.sampling.counts
        self.needs_dispatch = True
        self._layout = layout
        self._lapse_s = ADMISSION_LAPSE_S * max(layout.testbed.time_scale, 1.0)
        self._versions: dict[str, int] = {}
        self._shard_ids: list[set[str]] = [set() for _ in self.shards]
        # The admitted programs that a former owner of their ID stores.
        self._former_owners: dict[str, int] = {}

    def get_shard_index(self, program_id: str) -> int:
        owner = self._former_owners.get(program_id)
        return self._layout.get_shard(program_id) if owner is None else owner

    @abc.abstractmethod
    def owns_program(self, program_id: str) -> bool: ...

    @abc.abstractmethod
    def list_unfinished_programs(self, shard: int, min_age_s: float) -> list[LostProgram] | None: ...

    @abc.abstractmethod
    def authorize_caller(self, token_hash: bytes | None, user: str) -> None:
        """Raise if `token_hash` is known not to allow a submission of `user`."""

    @abc.abstractmethod
    def read_records(self, on_ready: Callable[[], None], on_abort: Callable[[], None]) -> None:
        """Call `on_ready` once every change so far has committed."""

    @abc.abstractmethod
    def commit_admission(
        self,
        programs: Sequence[ScheduledProgram],
        token_hash: bytes | None,
        on_commit: Callable[[], None],
        on_error: Callable[[QleaseError | None], None],
    ) -> None:
        """Replicate the new ones of `programs`, which admission has just added to the table.

        `on_error` gets a refusal, or None if the request must be repeated.
        """

    def admit_early(self, program: ScheduledProgram, credential_version: int) -> bool:
        """Like `commit_admission` if `program` can be admitted before its record commits. Return whether it was."""
        return False

    def request_dispatch(self) -> None:
        self.needs_dispatch = True

    def read_time_s(self) -> float:
        return self._read_log_time() / SECOND

    def restore_programs(self, records: list[CatalogEntry]) -> Steps[None]:
        for index, record in enumerate(records):
            yield from self._restore_program(record)
            if index % 16 == 15:
                yield
        if self._layout.device_version > 1:
            self.dispatcher.suspend_unfit_programs(self.read_time_s())

    def renew_admissions(self, program_ids: Iterable[str]) -> None:
        for program_id in program_ids:
            if (program := self.table.programs.get(program_id)) is not None:
                program.renewed_at_s = self.read_time_s()

    def find_first_placement(self, program: ScheduledProgram) -> PlaceProgram | None:
        """Return the committed placement, for the gateway to deliver together with the program."""
        record = self.get_committed_record(program.id)
        if record is None or record.placement is None or (record.user, record.demand) != (program.user, program.demand):
            return None
        return record.build_request()

    def get_committed_record(self, program_id: str) -> CatalogEntry | None:
        record = self._get_record(program_id)
        return record if record is not None and record.version == self._versions.get(program_id) else None

    def handle_status(self, shard: ShardFollower) -> None:
        if self._layout.former_shard_counts:
            self._locate_programs(shard)
        self.dispatcher.advance_time(now_s := self.read_time_s())
        lapsed_before_s = now_s - self._lapse_s
        # A gateway may still be retrying the creation of a program that it could not store during an outage.
        can_lapse = not shard.has_returned_within(self._lapse_s)
        step = min(max(_PROGRESS_STEP_PER_PROGRAM * self.table.running_count, _MIN_PROGRESS_STEP), _MAX_PROGRESS_STEP)
        released = []
        for program_id in sorted(self._shard_ids[shard.index]):
            program, progress = self.table.programs[program_id], shard.programs.get(program_id)
            if program.is_foreign and (progress is None or progress.is_sampling):
                continue
            if progress is None:
                has_lapsed = can_lapse and max(program.admitted_at_s, program.renewed_at_s) < lapsed_before_s
                if program_id in shard.departed_ids or (has_lapsed and self._fence_creation(program, shard)):
                    released.append(program)
            elif progress.is_sampling:
                age_s = self.read_time_s() - program.admitted_at_s
                self._add_sampling_program(program_id, ProgramDemand(program.user, program.demand, age_s))
                released.append(program)
            else:
                self._update_progress(program, progress, step)
        if released:
            self._release_programs(released, shard)
        assert shard.status is not None
        self.memory.update_shard(shard.index, shard.status.memory, shard.programs)

    def handle_demand(self, progress: ProgramProgress, demand: ProgramDemand) -> None:
        known = self.table.programs.get(progress.program_id)
        if known is not None and (known.user, known.demand) == (demand.user, demand.demand):
            return
        _logger.info("adopting program %s", progress.program_id)
        self._set_owner(progress.program_id, next(item for item in self.shards if progress.program_id in item.programs))
        # The version exceeds all earlier ones, so a record of the other demand can never be delivered.
        version = max(progress.placement_version, self._versions.get(progress.program_id, 0))
        if known is not None:
            self.dispatcher.remove_program(known)
        program = ScheduledProgram(progress.program_id, demand.user, demand.demand, self.read_time_s())
        self.dispatcher.add_program(program, State.SUSPENDED if progress.placement_version else State.QUEUED)
        self.dispatcher.quota_gate.add_program(program)
        self._commit_program(program, self._choose_version(version) if version else 0)
        self.needs_dispatch = True

    @abc.abstractmethod
    def _read_log_time(self) -> int: ...

    @abc.abstractmethod
    def _get_record(self, program_id: str) -> CatalogEntry | None: ...

    @abc.abstractmethod
    def _write_record(self, program: ScheduledProgram, record: CatalogEntry) -> None:
        """Replicate `record`, and then reconcile the program's shard."""

    @abc.abstractmethod
    def _release_programs(self, programs: list[ScheduledProgram], shard: ShardFollower) -> None:
        """Remove `programs`, which no longer use the testbed."""

    @abc.abstractmethod
    def _get_affinity(self, program_id: str) -> IntArray | None:
        """Return the distances from the processors near which a program should run. That of an estimate has no ID."""

    def _get_held_placement(self, record: CatalogEntry) -> Placement | None:
        return record.placement

    def _restore_program(self, record: CatalogEntry) -> Steps[None]:
        program = ScheduledProgram(record.program_id, record.user, record.demand, record.admitted_at_s)
        program.delay_allowance_ns, program.renewed_at_s = record.delay_allowance_ns, self.read_time_s()
        state = State.SUSPENDED if record.version else State.QUEUED
        placement, version = self._get_held_placement(record), record.version
        if defect := describe_placement_defect(record.demand, placement):
            # The next version keeps the record from reaching the shard, until the program has a new placement.
            _logger.error("discarding the placement of program %s: %s", program.id, defect)
            version += 1
        elif placement is not None:
            program.plan = yield from self.dispatcher.restore_plan(program, placement)
            state = State.RUNNING
        self.dispatcher.add_program(program, state)
        self.dispatcher.quota_gate.add_program(program)
        if self._layout.former_shard_counts:
            self._former_owners[program.id] = record.get_shard(self._layout)
        self._track_program(program.id, version)

    def _fence_creation(self, program: ScheduledProgram, shard: ShardFollower) -> bool:
        """Return whether no delayed creation of `program` can exceed its user's quota. If not, ask `shard` for that."""
        user = self.table.get_user(program.user)
        has_quota = user.max_active_programs is not None or user.max_stored_mib is not None
        # A gateway of release 0.7.0 could not complete a batch of which a member has a refusal.
        if not has_quota or self._layout.protocol_version < RELEASE_0_8_VERSION:
            return True
        return shard.refuse_creation(program.id, program.user, max(program.admitted_at_s, program.renewed_at_s))

    def _locate_programs(self, shard: ShardFollower) -> None:
        """A program that is submitted while shards are added can be created by either owner of its ID."""
        for program_id in sorted({*shard.programs, *shard.departed_ids} - self._shard_ids[shard.index]):
            if program_id in self._versions:
                self._set_owner(program_id, shard)
                self._track_program(program_id, self._versions[program_id])
                if self.owns_program(program_id):
                    self._commit_program(self.table.programs[program_id], self._versions[program_id])

    def _set_owner(self, program_id: str, shard: ShardFollower) -> None:
        self._shard_ids[self.get_shard_index(program_id)].discard(program_id)
        self._former_owners[program_id] = shard.index

    def _add_sampling_program(self, program_id: str, program: ProgramDemand) -> None:
        self.sampling.add_program(program_id, program)
        if (deadline_s := program.demand.deadline_s) is not None:
            now_s = self.read_time_s()
            job = DeadlineJob(program_id, program.demand, now_s - program.age_s + deadline_s)
            self.dispatcher.deadlines.sampling.add_ready_job(job, now_s)

    def _remove_sampling_program(self, program_id: str) -> None:
        self.sampling.remove_program(program_id)
        self.dispatcher.deadlines.sampling.remove_ready_job(program_id)

    def _update_progress(self, program: ScheduledProgram, progress: ProgramProgress, step: float) -> None:
        demand = program.demand
        program.acknowledged_count = progress.acknowledged_operation_count
        # The share of the admitted work that remains. With the executions that the shard adds, it can exceed 1.
        added_fraction = progress.added_operation_count / max(demand.operation_count, 1)
        fraction = 1 - progress.acknowledged_operation_count / max(demand.operation_count, 1) + added_fraction
        if demand.deadline_s is not None:
            # Operations differ in duration, so a deadline counts the least advanced measure of its progress.
            remote_count = demand.remote_operation_count - progress.acknowledged_remote_operation_count
            program.has_remote_work = remote_count > 0 or added_fraction > 0
            remote_fraction = remote_count / max(demand.remote_operation_count, 1) + added_fraction
            # Fast links or overlapping executions shorten the nominal path, but not the delays that remain on it.
            local_s = min(demand.local_path_ns, progress.remaining_path_fraction * progress.path_ns) / SECOND
            local_fraction = min(local_s / self.table.estimate_duration_s(program), 1.0)
            fraction = max(fraction, remote_fraction, progress.remaining_path_fraction, local_fraction)
            step = _DEADLINE_PROGRESS_STEP
        if abs(fraction - program.remaining_fraction) >= step:
            self.table.set_remaining_fraction(program, max(fraction, 0.0))
        if progress.placement_version > self._versions[program.id] and not program.is_foreign:
            self._commit_program(program, self._choose_version(progress.placement_version))

    def _forget_program(self, program: ScheduledProgram, *, is_charged: bool = True) -> None:
        shard = self._get_shard(program.id)
        self.dispatcher.remove_program(program, is_charged=is_charged)
        del self._versions[program.id]
        self._shard_ids[shard.index].discard(program.id)
        self._former_owners.pop(program.id, None)
        shard.forget_program(program.id)
        self.needs_dispatch = True

    def _restart_program(self, program: ScheduledProgram) -> None:
        _logger.warning("restarting program %s, whose run commits nothing", program.id)
        self.dispatcher.restart_program(program, self.read_time_s())

    def _handle_placement_change(self, program: ScheduledProgram) -> None:
        """The start of a new program is committed with its admission."""
        if program.id in self._versions:
            self._commit_program(program, self._choose_version(self._versions[program.id]))

    def _choose_version(self, previous_version: int) -> int:
        return max(previous_version + 1, self._read_log_time() // MICROSECOND)

    def _commit_program(self, program: ScheduledProgram, version: int) -> None:
        self._write_record(program, self._build_record(program, version))

    def _build_first_record(self, program: ScheduledProgram) -> CatalogEntry:
        return self._build_record(program, self._choose_version(0) if program.is_running else 0)

    def _build_record(self, program: ScheduledProgram, version: int) -> CatalogEntry:
        self._track_program(program.id, version)
        placement, correlation = None, None
        if program.plan is not None and program.is_running:
            placement = program.plan.placement
            correlation = find_unexpected_correlation(self.dispatcher.network, placement, program.plan.footprint)
        return CatalogEntry(
            program.id,
            program.user,
            program.demand,
            program.admitted_at_s,
            version,
            placement,
            program.delay_allowance_ns,
            self.get_shard_index(program.id),
            shot_correlation=UNSET if correlation is None else correlation,
        )

    def _track_program(self, program_id: str, version: int) -> None:
        self._versions[program_id] = version
        self._shard_ids[self.get_shard_index(program_id)].add(program_id)

    def _get_shard(self, program_id: str) -> ShardFollower:
        return self.shards[self.get_shard_index(program_id)]
