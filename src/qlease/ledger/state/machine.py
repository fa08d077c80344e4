"""The state machine of a ledger shard. It reads no clock and never reads the record store.

All replicated state is in one `ShardRecord` and a `LayoutHistory`. This module decodes commands, writes snapshots and
deltas, and delegates the rest to views of that record, which `_load_record` rebuilds: `ProgramRegistry` holds the
programs, `RunController` their leases, `ReportIntake` accepts each report once, and `ReportJoiner` turns an entry's
reports into results.
"""

from operator import attrgetter

import msgspec

from qlease.ledger.state import access, commands
from qlease.ledger.state.deltas import DeltaWriter, StateMirror
from qlease.ledger.state.intake import ReportIntake
from qlease.ledger.state.joining import ReportJoiner
from qlease.ledger.state.layouts import ShardLayouts
from qlease.ledger.state.program import Program
from qlease.ledger.state.program_registry import ProgramRegistry
from qlease.ledger.state.records import SNAPSHOT_VERSION, ShardRecord
from qlease.ledger.state.runs import RunController
from qlease.ledger.state.snapshot_codec import join_snapshot, split_snapshot
from qlease.ledger.state.stopwatch import Stopwatch
from qlease.ledger.stored.blob_store import BlobStore
from qlease.ledger.stored.programs import ProgramStore
from qlease.migrations.ledger import format1, format2
from qlease.model.errors import QleaseError, UnavailableError
from qlease.model.testbed import Testbed
from qlease.protocol import ledger_api
from qlease.protocol.blobs import PackedBlob
from qlease.protocol.layout import Layout
from qlease.protocol.layout_history import AddTestbed, AdoptLayout, LayoutHistory, ShardMap
from qlease.protocol.node import Kind
from qlease.protocol.report_codec import count_report_bytes, decode_report
from qlease.storage.encoding import build_newer_format_error
from qlease.storage.records.store import RecordStore


class _SnapshotHeader(msgspec.Struct):
    format_version: int


class LedgerState:
    """`changed_workers` collects the workers whose runs changed, and `extended_runs` the runs with more leases.

    The leader takes both. `layout` and `testbed` are those of the devices; a program adds its version's noise.
    `report_stopwatch` covers the intake and the joins of reports.
    """

    intake_type = ReportIntake

    def __init__(self, layout: Layout, shard: int, records: RecordStore) -> None:
        self.layouts = ShardLayouts(LayoutHistory(), layout)
        self.program_store = ProgramStore(records)
        self.records = records
        self.shard = shard
        self.changed_workers: set[int] = set()
        self.extended_runs: set[int] = set()
        self.report_stopwatch = Stopwatch()
        # A follower that adopts deltas keeps its state here, and builds the record and its views only on demand.
        self._mirror: StateMirror | None = None
        self._delta_writer: DeltaWriter | None = None
        record = ShardRecord()
        self._load_record(record, BlobStore(record.blobs, records))

    @property
    def layout(self) -> Layout:
        return self.layouts.get_device_view().layout

    @property
    def testbed(self) -> Testbed:
        return self.layouts.get_device_view().testbed

    @property
    def record(self) -> ShardRecord:
        self._leave_mirror()
        return self._record

    @property
    def programs(self) -> dict[str, Program]:
        self._leave_mirror()
        return self._registry.programs

    @property
    def next_run(self) -> int:
        self._leave_mirror()
        return self._runs.next_run

    @property
    def stall_timeout_us(self) -> int:
        return self._runs.stall_timeout_us

    @property
    def final_margin_us(self) -> int:
        return self._runs.final_margin_us

    def get_incarnation(self, worker: int) -> int:
        self._leave_mirror()
        return self._runs.get_incarnation(worker)

    def find_move_error(self, program_id: str) -> QleaseError | None:
        """Like `ProgramRegistry.find_move_error`."""
        self._leave_mirror()
        return self._registry.find_move_error(program_id)

    def compute_herald_deadline_us(self, finished_us: int) -> int:
        """Like `ProgramRegistry.compute_herald_deadline_us`."""
        self._leave_mirror()
        return self._registry.compute_herald_deadline_us(finished_us)

    def is_deferred(self, program: Program) -> bool:
        return self._runs.is_deferred(program)

    def count_events(self) -> dict[str, int]:
        self._leave_mirror()
        return self._registry.count_events()

    def create_snapshot(self) -> list[bytes | memoryview]:
        if self._mirror is None:
            self._joiner.update_record()
        record = self._record if self._mirror is None else self._mirror.build_record(is_for_encoding=True)
        return join_snapshot(record, self.blobs.list_cached_programs(), self.layouts.history)

    def restore_snapshot(self, snapshot: memoryview) -> None:
        data, commits, programs, history = split_snapshot(memoryview(snapshot))
        if (version := msgspec.msgpack.decode(data, type=_SnapshotHeader).format_version) > SNAPSHOT_VERSION:
            raise build_newer_format_error(f"ledger snapshot has format version {version}, expected {SNAPSHOT_VERSION}")
        record = msgspec.msgpack.decode(data, type=ShardRecord)
        for program_id, rows in commits.items():
            record.programs[program_id].progress.commits = rows
        blobs = BlobStore(record.blobs, self.records)
        for program_id, packed in programs:
            blobs.cache_batch(program_id, packed)
        record.format_version = SNAPSHOT_VERSION
        if version <= 2:
            format2.migrate_snapshot(record, data, blobs)
        if version == 1:
            format1.migrate_snapshot(record, data)
        self.layouts.history = history
        self.layouts.remove_outdated_views()
        self._load_record(record, blobs)

    def apply(self, command: bytes, time_ns: int) -> object:
        """Execute `command`. A report's rows wait for `finish_entry`, or for the next command that may end a run."""
        self._start_step(time_ns)
        if command[0] == Kind.REPORT:
            self.report_stopwatch.byte_count += count_report_bytes(command)
            with self.report_stopwatch:
                self._intake.apply_report(decode_report(command))
        elif command[0] == format2.REPORT_KIND:
            self._intake.apply_report(format2.decode_report(command))
        elif command[0] == format1.REPORT_KIND:
            self._intake.apply_format1_report(format1.decode_report(command), self._runs.join_reports)
        else:
            return self._apply_command(commands.decode_command(command))
        return None

    def finish_entry(self, index: int, time_ns: int) -> None:
        self._start_step(time_ns)
        record, now_us = self.record, time_ns // 1000
        self._runs.finish_entry()
        self.blobs.collect_garbage(now_us)
        if any(program.has_unconfirmed_states for program in self.programs.values()):
            record.finalized_us = now_us

    def track_changes(self, is_enabled: bool) -> None:
        self._delta_writer = DeltaWriter(self.programs) if is_enabled else None

    def create_delta(self) -> bytes:
        assert self._delta_writer is not None
        self._joiner.update_record()
        return self._delta_writer.create_delta(self.record, self.programs, self.blobs.list_cached_keys())

    def skip_command(self, command: bytes) -> None:
        """A delta has no program and no testbed, because the entries that it covers do."""
        match commands.decode_command(command) if command[0] == Kind.REQUEST else None:
            case commands.Create(ledger_api.CreateProgram(program_id, _, _, PackedBlob() as batch)):
                self.blobs.cache_batch(program_id, batch)
            case commands.Create(ledger_api.CreateProgram(program_id, _, _, bytes() as encoded)):
                format2.migrate_program(program_id, encoded, self.blobs)
            case ledger_api.WriteBlob(program_id, _, batch, True):
                self.blobs.cache_batch(program_id, batch)
            case AdoptLayout() | AddTestbed() | ShardMap() as change:
                self.layouts.history.apply_command(change)
                self.layouts.remove_outdated_views()

    def adopt_delta(self, data: bytes) -> None:
        self.report_stopwatch.reset()
        if self._mirror is None:
            mirror = StateMirror(self._record)
            # The views would keep the programs that have left the shard in memory.
            self._load_record(ShardRecord(), self.blobs)
            self._mirror = mirror
        self.blobs.retain_programs(self._mirror.adopt_delta(data))

    def _leave_mirror(self) -> None:
        if self._mirror is not None:
            record = self._mirror.build_record()
            self.blobs.record = record.blobs
            self._load_record(record, self.blobs)

    def confirm_commit(self, entry_us: int, commit_us: int) -> None:
        """Date the final states of the entries up to `entry_us`, which makes them visible."""
        for program in self.programs.values():
            if program.has_unconfirmed_states:
                program.confirm_commit(entry_us, commit_us, is_backdating=not self.record.has_herald_numbers)

    def _start_step(self, time_ns: int) -> None:
        record = self.record
        record.time_us = time_ns // 1000
        if record.is_awaiting_losses and not record.recovered_us:
            self.program_store.put_rows(record.pending_writes)
            record.pending_writes, record.recovered_us = [], record.time_us

    def _load_record(self, record: ShardRecord, blobs: BlobStore) -> None:
        self._record, self.blobs = record, blobs
        self.program_store.program_bytes = record.program_bytes
        self._mirror = self._delta_writer = None
        self.extended_runs.clear()
        self._joiner: ReportJoiner = ReportJoiner(record.joining, self.layouts, self.report_stopwatch)
        self.live_runs = self._joiner.live_runs
        self._intake = self.intake_type(record, self._joiner, self.layout.settings.is_pooling)
        self._registry: ProgramRegistry = ProgramRegistry(
            record, self.layouts, self.shard, blobs, self.program_store, self._joiner
        )
        self._runs: RunController = RunController(
            record,
            self.layouts,
            self.shard,
            self._registry,
            self._joiner,
            self.changed_workers,
            self.extended_runs,
        )

    def _apply_command(self, command: commands.Command) -> object:
        if (error := access.find_caller_error(self.record, getattr(command, "caller", None))) is not None:
            return error
        match command:
            case commands.ConfirmCommit():
                self.confirm_commit(command.entry_us, command.commit_us)
            case commands.StartTerm():
                self.record.has_herald_numbers = command.has_herald_numbers
                self._runs.start_term(command.report_timeout_us)
            case AdoptLayout():
                return self._change_layouts(command)
            case ShardMap() | AddTestbed():
                return self._change_devices(command)
            case commands.ListHeralds():
                self._intake.list_heralds(command)
            case commands.ConfirmHeralds():
                self._intake.confirm_heralds(command)
            case commands.CloseRuns():
                self._registry.close_runs(command.runs)
            case commands.PostponeStall():
                self._runs.postpone_stalls(command.runs)
            case ledger_api.RevokeCredentials():
                access.revoke_credentials(self.record, command)
            case ledger_api.RefuseProgram():
                error = self._registry.find_move_error(command.program_id)
                return error or access.record_refusal(self.record, command.program_id)
            case commands.Create():
                return self._create_program(command)
            case commands.Abandon():
                return self._registry.abandon_program(command)
            case ledger_api.RecordLosses():
                self._registry.record_losses(command)
            case commands.Delete():
                self._registry.delete_records(command)
            case commands.UpdateArchive():
                self._registry.update_archive(command)
            case ledger_api.StoreArchivePolicy(policy):
                self.record.archive_policy = max(self.record.archive_policy, policy, key=attrgetter("version"))
            case ledger_api.WriteBlob():
                return self._registry.write_blob(command)
            case ledger_api.CommitCounts() if not self._registry.has_outputs(command):
                return UnavailableError(f"an output of program {command.program_id} is not completely stored")
            case commands.SetIncarnation():
                self._runs.join_reports()
                self._runs.set_incarnation(command.worker, command.incarnation)
            case commands.Sweep():
                self._runs.request_sweep(command)
            case ledger_api.SetRetention():
                if command.version >= self.record.retention_version:
                    self.record.retention_s, self.record.retention_version = command.retention_s, command.version
            case commands.Format4SetRetention():
                if not self.record.changes.is_superseded("retention", command.seen_change_count):
                    self.record.changes.record_change("retention")
                    self.record.retention_s = command.retention_s
            case ledger_api.PlaceProgram() if (
                program := self.programs.get(command.program_id)
            ) and not program.has_devices(command.placement):
                return UnavailableError(f"the shard lacks a device of the placement of program {command.program_id}")
            case _ if command.program_id in self.programs:
                if self.programs[command.program_id].record.run is not None:
                    self._runs.join_reports()
                self._change_program(self.programs[command.program_id], command)
        return None

    def _change_layouts(self, command: AdoptLayout) -> QleaseError | None:
        had_controller, error = self.layouts.has_controller, self.layouts.history.apply_command(command)
        if self.layouts.remove_outdated_views():
            self._joiner.update_record()
            self._load_record(self._record, self.blobs)
        elif self.layouts.has_controller != had_controller:
            for program in self._registry.programs.values():
                program.adopt_controller()
        return error

    def _change_devices(self, command: ShardMap | AddTestbed) -> QleaseError | None:
        """An added or rebuilt shard may get the map before the versions of the testbed that it names."""
        history = self.layouts.history
        devices = (self.layout.generation, history.device_version)
        self._runs.join_reports()
        error = history.apply_command(command)
        self.layouts.remove_outdated_views()
        if isinstance(command, ShardMap) and self.shard >= max(
            command.former_shard_counts, default=command.shard_count
        ):
            revocation = ledger_api.RevokeCredentials(ledger_api.ALL_USERS, command.credential_version)
            access.revoke_credentials(self.record, revocation)
        if (self.layout.generation, history.device_version) != devices:
            self._runs.begin_generation()
        return error

    def _change_program(self, program: Program, command: commands.Command) -> None:
        if getattr(command, "submitted_us", None) not in (None, program.record.submitted_us):
            return
        match command:
            case commands.Evict():
                self._registry.evict_program(program)
            case ledger_api.PlaceProgram():
                self._runs.place_program(program, command)
            case ledger_api.CancelProgram():
                self._runs.finish_program(program, "cancelled")
            case ledger_api.FailProgram():
                self._runs.finish_program(program, "failed", command.reason)
            case ledger_api.CommitCounts() if program.is_sampling:
                self._registry.store_outputs(program, command)
                self._runs.finish_program(program, "completed")

    def _create_program(self, command: commands.Create) -> QleaseError | None:
        request = command.request
        if request.program_id in self.programs:
            return None
        if isinstance(result := self._registry.create_program(command), QleaseError):
            return result
        if request.first_placement is not None and result.has_devices(request.first_placement.placement):
            self._runs.place_program(result, request.first_placement)
        return None
