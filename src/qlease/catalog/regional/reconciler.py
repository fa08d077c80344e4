"""A region's own programs, and the *foreign* ones: those of another region for which it holds devices.

A program that spans regions passes through their queues in ascending order. Each starts it as foreign and hands its
record to the next, and the last commits the placement. It waits only for a higher region than those it holds, so no
cycle forms. A new deadline waits nowhere: each region admits it at once, or it is refused.

A short program that starts at once in this region alone is admitted *early*: its gateway gets the placement before the
record commits, because the log has nothing to decide about it. If the record is lost, the program finishes without one
or is adopted. See journal/early-admissions.md.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from qlease.catalog.controllers.programs import ProgramReconciler
from qlease.catalog.controllers.shards import ShardFollower
from qlease.catalog.regional.messages import RegionUpdate
from qlease.catalog.regional.session import RegionSession
from qlease.catalog.state.entry import CatalogEntry
from qlease.catalog.state.regions import (
    AdmissionOutcome,
    AdmitRecords,
    Change,
    EndRuns,
    RemoveRecords,
    RevokeHold,
    UpdateRecord,
)
from qlease.model.errors import ErrorDetail, OverloadedError, ProgramRefusedError, QleaseError, build_error
from qlease.model.placement_check import describe_placement_defect
from qlease.model.program import Placement
from qlease.model.steps import Steps, run_steps
from qlease.protocol.catalog_api import User
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import PlaceProgram, ProgramDemand
from qlease.protocol.node import Environment
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.runtime.rpc.client import RequestClient
from qlease.scheduler.admission.conditions import MIN_RETRY_AFTER_S, build_refusal
from qlease.scheduler.performance.network import IntArray, Network
from qlease.scheduler.placement.planner import Plan, measure_placement
from qlease.scheduler.policy import PlacementPolicy
from qlease.scheduler.reservations.program import Blocker, ScheduledProgram

# A program that has waited this long may move to a region without a queue.
_MIN_WAIT_S = 0.5
# Even on loaded links, a program with this duration on an idle testbed ends within `ADMISSION_LAPSE_S`.
_MAX_EARLY_DURATION_S = 0.25


class _AwaitedAdmission(NamedTuple):
    program_id: str
    on_commit: Callable[[], None]
    on_error: Callable[[QleaseError | None], None]


class RegionalReconciler(ProgramReconciler):
    """The node replaces `admit_provisional`, which decides a deadline that another region has admitted first."""

    def __init__(
        self,
        environment: Environment,
        layout: Layout,
        session: RegionSession,
        users: Mapping[str, User],
        client: RequestClient,
        network: Network,
        policy: PlacementPolicy,
    ) -> None:
        # The catalog's leader follows the workers.
        super().__init__(environment, layout, users, client, network, policy, set(range(layout.worker_count)))
        self.admit_provisional: Callable[[list[ScheduledProgram], Callable[[ProgramRefusedError | None], None]], None]
        self._session = session
        self._region = session.region
        self._max_queued_count = self.dispatcher.capacity.compute_share(layout.settings.max_queued_programs)
        # The last committed or early record of each program in the table. A foreign one's has only its last placement.
        self._records: dict[str, CatalogEntry] = {}
        # The last record of each that this scheduler has proposed or received.
        self._proposed: dict[str, CatalogEntry] = {}
        # By former owner of a new program's ID, the log time until which that shard may still create it.
        self._followed_until_s: dict[int, float] = {}
        self._foreign_ids: set[str] = set()
        self._sampling_ids: list[set[str]] = [set() for _ in self.shards]
        # The programs that leave the table once the dispatcher is between two steps.
        self._departed: dict[ScheduledProgram, None] = {}
        self._awaited: list[_AwaitedAdmission] = []

    def is_following(self, shard: int) -> bool:
        has_programs = bool(self._shard_ids[shard] or self._sampling_ids[shard])
        return has_programs or (shard in self._followed_until_s and self.read_time_s() < self._followed_until_s[shard])

    def owns_program(self, program_id: str) -> bool:
        program = self.table.programs.get(program_id)
        return program is not None and not program.is_foreign and program not in self._departed

    def list_unfinished_programs(self, shard: int, min_age_s: float) -> None:
        """The catalog's leader lists them for all regions."""

    def authorize_caller(self, token_hash: bytes | None, user: str) -> None:
        """The catalog checks the token when the admission commits."""

    def read_records(self, on_ready: Callable[[], None], on_abort: Callable[[], None]) -> None:
        self._session.propose(None, lambda _: on_ready(), on_abort)

    def commit_admission(
        self,
        programs: Sequence[ScheduledProgram],
        token_hash: bytes | None,
        on_commit: Callable[[], None],
        on_error: Callable[[QleaseError | None], None],
    ) -> None:
        known_ids = {program.id for program in programs if program.id in self._versions}
        records = [
            self._address_record(program, self._build_first_record(program))
            for program in programs
            if program.id not in known_ids
        ]
        for program in programs:
            self._follow_owners(program.id)

        def handle_outcome(outcome: AdmissionOutcome | None) -> None:
            if outcome is not None and outcome.error is not None:
                on_error(_build_admission_error(outcome.error, blocker))
            elif not all(program_id in self._records for program_id in known_ids):
                # The request that was first has been refused, or its program has moved on.
                on_error(None)
            elif (record := self._records.get(programs[0].id)) is not None and record.is_provisional:
                self._awaited.append(_AwaitedAdmission(record.program_id, on_commit, on_error))
            else:
                on_commit()

        plan, blocker = programs[0].plan, programs[0].blocker
        other_regions = sorted(set(plan.footprint.regions if plan else ()) - {self._region})
        change = AdmitRecords(records, token_hash, other_regions, self._max_queued_count)
        self._session.propose(change if records else None, handle_outcome, lambda: on_error(None))

    def admit_early(self, program: ScheduledProgram, credential_version: int) -> bool:
        layout, plan = self._layout, program.plan
        is_local = program.is_running and plan is not None and plan.footprint.regions == (self._region,)
        if not (
            is_local
            and layout.protocol_version >= RELEASE_0_8_VERSION
            and program.id not in self._versions
            and program.demand.deadline_s is None
            and self.table.estimate_duration_s(program) <= _MAX_EARLY_DURATION_S * layout.testbed.time_scale
            and self.table.get_user(program.user).max_active_programs is None
            and self._session.holds_lease(credential_version)
        ):
            return False
        self._store_record(record := self._address_record(program, self._build_first_record(program)))
        self._follow_owners(program.id)
        self._session.propose(AdmitRecords([record], None, [], self._max_queued_count, is_early=True))
        return True

    def abort_admissions(self) -> None:
        for admission in self._awaited:
            admission.on_error(None)

    def restore_programs(self, records: list[CatalogEntry]) -> Steps[None]:
        """A placement that no region holds may be for an earlier testbed, so it is planned again."""
        return super().restore_programs(
            [item if item.holders else replace(item, reserved_placement=None) for item in records]
        )

    def apply_update(self, update: RegionUpdate, changes: list[tuple[Change, AdmissionOutcome | None]]) -> None:
        for change, outcome in changes:
            if isinstance(change, UpdateRecord):
                self._store_record(change.record)
            elif isinstance(change, AdmitRecords) and outcome is not None:
                for record in change.records:
                    if outcome.error is None and record.program_id not in outcome.duplicate_ids:
                        self._store_record(record)
                    elif self._is_current(record):
                        self._drop_program(record.program_id)
        self._update_foreign_programs({hold.program_id: hold for hold in update.holds})
        for record in update.records:
            self._drop_program(record.program_id)
            run_steps(self._restore_program(record))
            self.needs_dispatch = True
        self.renew_admissions(update.renewed_ids)

    def pass_waiting_programs(self, idle_regions: list[int]) -> None:
        """Share the programs that could run anywhere with the `idle_regions`. Each program moves at most once."""
        if not (regions := [region for region in idle_regions if region != self._region]):
            return
        max_time_s = self.read_time_s() - _MIN_WAIT_S * self._layout.testbed.time_scale
        programs = [
            program
            for program in self.table.list_waiting()
            if program.demand.pinned_processors is None and program.demand.deadline_s is None
            if not program.demand.sequential_batch_id
            if program.admitted_at_s < max_time_s and program.acknowledged_count is not None
            if not (program.has_started or self._proposed[program.id].revision or program in self._departed)
            if program.plan is None or not program.plan.footprint.spans_regions
        ]
        # Every other region with a queue may do the same, twice before it learns of the effect.
        max_count = len(regions) * max(self._max_queued_count // (2 * (self._layout.region_count - len(regions))), 1)
        # The oldest are the next to start here.
        for index, program in enumerate(programs[len(programs) // (len(regions) + 1) :][-max_count:]):
            self._departed[program] = None
            region = regions[(self._region + index) % len(regions)]
            self._session.propose(UpdateRecord(replace(self._proposed[program.id], region=region)), lambda _: None)

    def remove_departed(self) -> None:
        for program in list(self._departed):
            self._drop_program(program.id, is_charged=bool(program.acknowledged_count))

    def handle_status(self, shard: ShardFollower) -> None:
        self.remove_departed()
        super().handle_status(shard)
        if ended_ids := sorted(self._sampling_ids[shard.index] - shard.programs.keys()):
            self._sampling_ids[shard.index].difference_update(ended_ids)
            for program_id in ended_ids:
                self._remove_sampling_program(program_id)
            self._session.propose(RemoveRecords(ended_ids))

    def _read_log_time(self) -> int:
        return self._session.read_log_time()

    def _get_record(self, program_id: str) -> CatalogEntry | None:
        return self._records.get(program_id)

    def _get_affinity(self, program_id: str) -> IntArray | None:
        """The programs of one shard go to few regions, which bounds its connections."""
        return None

    def _follow_owners(self, program_id: str) -> None:
        if self._layout.former_shard_counts:
            until_s = self.read_time_s() + 2 * self._lapse_s
            self._followed_until_s.update(dict.fromkeys(self._layout.list_owners(program_id), until_s))

    def _is_current(self, record: CatalogEntry) -> bool:
        """Return whether the program of `record` is in the table, and no other writer has changed it since."""
        return record.program_id in self._proposed and self._proposed[record.program_id].revision == record.revision

    def _store_record(self, record: CatalogEntry) -> None:
        if self._is_current(record):
            self._records[record.program_id] = record
            if self._region in record.holders:
                self._foreign_ids.add(record.program_id)

    def _update_foreign_programs(self, holds: dict[str, PlaceProgram]) -> None:
        for program_id in sorted(self._foreign_ids):
            record = self._records[program_id]
            if (hold := holds.get(program_id)) is None:
                self._drop_program(program_id, is_charged=record.placement is not None)
            elif hold.placement is not None and hold.version != record.version:
                if record.placement is None:
                    program = self.table.programs[program_id]
                    program.started_at_s = program.slice_started_at_s = self.read_time_s()
                self._versions[program_id] = hold.version
                self._records[program_id] = replace(
                    record,
                    version=hold.version,
                    placement=hold.placement,
                    delay_allowance_ns=hold.delay_allowance_ns,
                    is_provisional=False,
                )
        awaited, self._awaited = self._awaited, []
        for admission in awaited:
            if (held := self._records.get(admission.program_id)) is None:
                detail = "another region on the program's routes cannot guarantee its deadline now"
                admission.on_error(build_refusal("link", detail, MIN_RETRY_AFTER_S))
            elif held.is_provisional:
                self._awaited.append(admission)
            else:
                admission.on_commit()

    def _restore_program(self, record: CatalogEntry) -> Steps[None]:
        self._follow_owners(record.program_id)
        if record.is_sampling:
            self._sampling_ids[record.get_shard(self._layout)].add(record.program_id)
            age_s = self.read_time_s() - record.admitted_at_s
            self._add_sampling_program(record.program_id, ProgramDemand(record.user, record.demand, age_s))
        elif record.is_provisional and record.region == self._region:
            self._decide_provisional(record)
        else:
            yield from super()._restore_program(record)
            self._restore_regional_fields(self.table.programs[record.program_id], record)

    def _get_held_placement(self, record: CatalogEntry) -> Placement | None:
        return record.placement or (record.reserved_placement if record.region != self._region else None)

    def _restore_regional_fields(self, program: ScheduledProgram, record: CatalogEntry) -> None:
        self._proposed[program.id], program.commit_timeout_s = record, record.commit_timeout_s
        program.is_foreign = record.region != self._region
        self._store_record(record)
        if program.is_waiting and record.reserved_placement is not None:
            program.fixed_plan = self._restore_reserved_plan(program, record)
        elif program.is_waiting and record.version:
            program.waiting_since_s = program.suspended_at_s = self.read_time_s()
        elif record.holders:
            program.fixed_plan = program.plan
        if not record.is_adopted:
            self.dispatcher.quota_gate.remove_program(program)

    def _restore_reserved_plan(self, program: ScheduledProgram, record: CatalogEntry) -> Plan | None:
        """The admission of a provisional deadline needs the exact plan."""
        assert record.reserved_placement is not None
        if describe_placement_defect(record.demand, record.reserved_placement):
            return None
        if record.is_provisional:
            return run_steps(measure_placement(self.dispatcher.network, record.demand, record.reserved_placement))
        return run_steps(self.dispatcher.restore_plan(program, record.reserved_placement))

    def _decide_provisional(self, record: CatalogEntry) -> None:
        program = ScheduledProgram(record.program_id, record.user, record.demand, record.admitted_at_s)

        def handle_decision(error: ProgramRefusedError | None) -> None:
            if self.table.programs.get(program.id, program) is not program:
                return
            if error is None:
                self._proposed[program.id] = record
                self._write_record(program, self._build_first_record(program))
            else:
                self._session.propose(RemoveRecords([program.id]), lambda _: None)

        if record.reserved_placement is None:
            self._session.propose(RemoveRecords([program.id]))
        else:
            program.fixed_plan = self._restore_reserved_plan(program, record)
            self.admit_provisional([program], handle_decision)

    def _drop_program(self, program_id: str, *, is_charged: bool = False) -> None:
        """Remove a program from the table without a change of its record."""
        if program_id in self._versions:
            self._forget_program(self.table.programs[program_id], is_charged=is_charged)

    def _forget_program(self, program: ScheduledProgram, *, is_charged: bool = True) -> None:
        super()._forget_program(program, is_charged=is_charged)
        self._records.pop(program.id, None)
        self._proposed.pop(program.id, None)
        self._foreign_ids.discard(program.id)
        self._departed.pop(program, None)

    def _release_programs(self, programs: list[ScheduledProgram], shard: ShardFollower) -> None:
        program_ids = [program.id for program in programs]
        if any(self._proposed[program_id].holders for program_id in program_ids):
            self._session.request_sync()
        for program in programs:
            self._forget_program(program)
        if sampling_ids := [program_id for program_id in program_ids if program_id in self.sampling]:
            self._sampling_ids[shard.index].update(sampling_ids)
            self._session.propose(EndRuns(sampling_ids))
        if ended_ids := [program_id for program_id in program_ids if program_id not in self.sampling]:
            self._session.propose(RemoveRecords(ended_ids))

    def _handle_placement_change(self, program: ScheduledProgram) -> None:
        if program in self._departed:
            return
        if not program.is_foreign:
            super()._handle_placement_change(program)
        elif not program.is_running:
            self._departed[program] = None
            self._session.propose(RevokeHold(program.id, program.commit_timeout_s), lambda _: None)

    def _write_record(self, program: ScheduledProgram, record: CatalogEntry) -> None:
        shard = self._get_shard(program.id)
        change = UpdateRecord(self._address_record(program, record))
        self._session.propose(change, lambda _: shard.reconcile_program(record.program_id))

    def _address_record(self, program: ScheduledProgram, record: CatalogEntry) -> CatalogEntry:
        """Return `record` for this region or, if `program` has started and needs another, for the next one."""
        last = self._proposed.get(program.id)
        revision, plan = last.revision if last else 0, program.plan
        record = replace(record, region=self._region, revision=revision, commit_timeout_s=program.commit_timeout_s)
        if plan is None or not program.is_running:
            program.fixed_plan = None
            record = replace(record, is_adopted=last is not None and last.is_adopted)
        elif plan.footprint.regions != (self._region,) or (last is not None and last.holders):
            record = self._pass_record(program, plan, record, last)
        self._proposed[program.id] = record
        return record

    def _pass_record(
        self, program: ScheduledProgram, plan: Plan, record: CatalogEntry, last: CatalogEntry | None
    ) -> CatalogEntry:
        region, regions = self._region, plan.footprint.regions
        holders = last.holders if last is not None and plan is program.fixed_plan else ()
        if not (missing := sorted(set(regions) - {region, *holders})):
            return replace(record, holders=holders)
        is_provisional = program.demand.deadline_s is not None and (last is None or last.is_provisional)
        program.is_foreign = is_provisional or (region in regions and region < missing[0])
        if not program.is_foreign:
            self._departed[program] = None
        return replace(
            record,
            version=record.version if last is not None and last.version else 0,
            placement=None,
            region=missing[0],
            holders=(*holders, region) if program.is_foreign else (),
            reserved_placement=plan.placement if is_provisional or len(regions) > 1 else None,
            is_provisional=is_provisional,
        )


def _build_admission_error(detail: ErrorDetail, blocker: Blocker | None) -> QleaseError:
    """The catalog does not know why another region's queue is full. A busy backbone blocks the programs of both."""
    if detail.resource != "queue" or blocker is None or not blocker.is_backbone:
        return build_error(detail)
    message = f"{blocker.resource}: {blocker.message}, and {detail.message.removeprefix('queue: ')}"
    return OverloadedError(message, detail.retry_after_s, blocker.resource)
