"""The programs that a shard holds in memory, from their upload until they are closed or deleted."""

from operator import attrgetter

from qlease.ledger.state import access, commands, losses
from qlease.ledger.state.joining import ReportJoiner
from qlease.ledger.state.layouts import ShardLayouts
from qlease.ledger.state.program import Program, add_events
from qlease.ledger.state.records import HistoryRecord, LiveProgramRecord, ProgressRecord, RowWrite, ShardRecord
from qlease.ledger.stored.blob_store import PROGRAM_BLOB, BlobStore, Upload, is_migrated
from qlease.ledger.stored.programs import ClosedProgram, ProgramStore
from qlease.migrations.ledger import format2
from qlease.model.errors import ProgramMovedError, QleaseError, UnavailableError
from qlease.model.time_units import SECOND
from qlease.protocol import ledger_api
from qlease.protocol.program_codec import SOURCE_SECTION
from qlease.protocol.versions import RELEASE_0_8_VERSION

# A finished program stays in memory for late heralds, and much longer if a worker may still hold some.
# From protocol version 10 on, the longer timeout only starts the queries that precede a `CloseRuns`.
LINGER_NS = 2 * SECOND
OPEN_WORKER_LINGER_NS = 120 * SECOND
REMEMBERED_CLOSED_COUNT = 1024


class ProgramRegistry:
    """`programs` has a view of each program in `record`. The constructor registers their runs with `joiner`."""

    def __init__(
        self,
        record: ShardRecord,
        layouts: ShardLayouts,
        shard: int,
        blobs: BlobStore,
        program_store: ProgramStore,
        joiner: ReportJoiner,
    ) -> None:
        self._record = record
        self._layouts = layouts
        self._shard = shard
        # `time_scale` is equal in all versions.
        self._testbed = layouts.get_view(1).testbed
        self._blobs = blobs
        self._program_store = program_store
        self._joiner = joiner
        self._linger_us = self._testbed.scale(LINGER_NS) // 1000
        self.programs = {key: self._build_program(program) for key, program in record.programs.items()}
        joiner.runs.update((run, program) for program in self.programs.values() for run in program.record.runs)
        for run, program in sorted(joiner.runs.items()):
            if program.record.run == run:
                joiner.add_run(run, program)

    def count_events(self) -> dict[str, int]:
        return add_events(self._record.counters, self.programs.values())

    def find_move_error(self, program_id: str) -> QleaseError | None:
        """Return an error if a later shard owns `program_id`. The caller has ruled out a closed program or tombstone.

        An ID with a refusal stays, because its next owner would accept the refused requests.
        """
        layout, is_known = (
            self._layouts.get_view(1).layout,
            program_id in self.programs or program_id in self._record.refusals,
        )
        if is_known or not layout.former_shard_counts or (owner := layout.get_shard(program_id)) <= self._shard:
            return None
        return ProgramMovedError(f"program {program_id} belongs to ledger-{owner}")

    def create_program(self, command: commands.Create) -> Program | QleaseError:
        """Add the program of `command`, whose ID must not be in `programs`."""
        record, request = self._record, command.request
        error = access.find_caller_error(record, request.caller)
        if error := error or access.find_refusal_error(record, request.program_id, request.seen_refusal_us):
            return error
        if error := self._find_closing_error(request.program_id, command.closed_count):
            return error
        if not self._layouts.history.can_run(request.testbed_version):
            return UnavailableError(
                f"the shard's devices do not match version {request.testbed_version} of the testbed"
            )
        if (upload := self._store_program(request)) is None:
            return UnavailableError(f"the upload of program {request.program_id} was interrupted for too long")
        self._blobs.finish_deletions(request.program_id)
        submitted_us = self._allocate_submission_time(record.time_us, command.time_stride)
        record.programs[request.program_id] = program_record = LiveProgramRecord(
            request.program_id,
            request.user,
            request.digest,
            b"",
            submitted_us,
            ProgressRecord(),
            HistoryRecord(
                unconfirmed_count=None if record.report_timeout_us is None else 0,
                has_bounded_pages=record.run_limit is not None,
            ),
            blobs={PROGRAM_BLOB: upload.stored},
            weight=request.weight,
            testbed_version=request.testbed_version,
        )
        if command.is_metered:
            record.program_bytes[request.program_id] = upload.stored_bytes
        self.programs[request.program_id] = program = self._build_program(program_record)
        record.revision += 1
        return program

    def abandon_program(self, command: commands.Abandon) -> QleaseError | None:
        if command.program_id in self.programs:
            return None
        if error := self._find_closing_error(command.program_id, command.closed_count):
            return error
        self._program_store.delete(command.program_id)
        self._record_closing(command.program_id)
        return None

    def record_losses(self, command: ledger_api.RecordLosses) -> None:
        """Close each lost program as failed. The leader has left those that are stored out of `command`."""
        record = self._record
        if not record.is_awaiting_losses:
            return
        programs = {lost.program_id: lost for lost in (*record.lost_programs, *command.programs)}
        for lost in sorted(programs.values(), key=attrgetter("admitted_us")):
            time_us = min(lost.admitted_us, record.time_us)
            submitted_us = self._allocate_submission_time(time_us, self._layouts.get_view(1).layout.shard_count)
            program = losses.build_lost_program(lost, submitted_us, max(record.time_us, submitted_us))
            self._program_store.put_lost_program(program, submitted_us)
            self._record_closing(lost.program_id)
            record.counters["programs_failed"] = record.counters.get("programs_failed", 0) + 1
        record.is_awaiting_losses, record.lost_programs = False, []
        record.revision += 1

    def write_blob(self, command: ledger_api.WriteBlob) -> int:
        """Return the next piece that the writer should send. One whose blob is of no use is told to stop."""
        program, batch = self.programs.get(command.program_id), command.batch
        if not (program is None if command.is_program else program is not None and program.is_sampling):
            return batch.blob.piece_count
        if command.is_program:
            self._blobs.cache_batch(command.program_id, batch)
        owner = f"{command.program_id}/{command.user}" if command.is_program else ""
        return self._blobs.write_batch(command.program_id, batch, self._record.time_us, owner)

    def has_outputs(self, command: ledger_api.CommitCounts) -> bool:
        program = self.programs.get(command.program_id)
        is_needed = program is not None and program.is_sampling
        return not is_needed or all(
            self._blobs.is_uploaded(command.program_id, blob) for blob in command.outputs.values()
        )

    def store_outputs(self, program: Program, command: ledger_api.CommitCounts) -> None:
        program.record.counts = command.counts
        program.record.reduction = command.reduction or program.record.reduction
        program.record.fidelity = command.fidelity
        program.record.exhausted_shot_count = command.exhausted_shot_count
        uploads = {blob: self._blobs.finish_upload(command.program_id, blob) for blob in {*command.outputs.values()}}
        program.record.blobs |= {name: uploads[blob].stored for name, blob in command.outputs.items()}
        self._program_store.count_bytes(command.program_id, sum(upload.stored_bytes for upload in uploads.values()))

    def store_if_closed(self, program: Program, now_us: int) -> None:
        """Close `program` if it is finished, no herald of it can still arrive, and its final states are dated.

        Until then it has a `finished/` row, so that it survives the loss of every snapshot.
        """
        record = program.record
        if record.finished_us is None or now_us - record.finished_us <= self._linger_us:
            return
        has_open_worker = any(run.open_workers for run in record.runs.values())
        is_release_0_8 = self._layouts.get_device_view().layout.protocol_version >= RELEASE_0_8_VERSION
        is_timed_out = not is_release_0_8 and now_us > self.compute_herald_deadline_us(record.finished_us)
        if (is_timed_out or not has_open_worker) and not program.has_unconfirmed_states:
            self._store_closed_program(program)
        elif is_release_0_8 and not (record.has_finished_row or record.history.results):
            self._program_store.put_finished_row(_close_pages(program), record.counts, record.submitted_us)
            record.has_finished_row = True

    def close_runs(self, runs: list[int]) -> None:
        for run in self._joiner.runs.keys() & runs:
            self._joiner.runs[run].record.runs[run].open_workers = []

    def evict_program(self, program: Program) -> None:
        """Delete a finished program without closing it."""
        self._remove_program(program)
        record, history = program.record, program.record.history
        self.delete_records(
            commands.Delete(record.program_id, history.result_starts, history.pair_starts, record.blobs)
        )

    def delete_records(self, command: commands.Delete) -> None:
        self._program_store.delete(command.program_id)
        self._delete_pages(command)
        self._release_bytes(command.released_bytes)

    def update_archive(self, command: commands.UpdateArchive) -> None:
        self._record.archive_revision += 1
        self._program_store.put_rows(command.writes)
        self._program_store.report_deletions(command.deleted_ids)
        self._release_bytes(command.released_bytes)
        self._program_store.put_rows([RowWrite(f"program/{item.program_id}", None) for item in command.moved])
        if command.moved:
            self._blobs.delete_records("counts", [item.program_id for item in command.moved])
            self._blobs.delete_records(
                "circuit", [item.program_id for item in command.moved if is_migrated(item.blobs)]
            )
        for item in command.moved:
            self._delete_pages(item)

    def _release_bytes(self, released_bytes: dict[str, int]) -> None:
        for user, byte_count in released_bytes.items():
            if (remaining_bytes := self._record.user_bytes.pop(user, 0) - byte_count) > 0:
                self._record.user_bytes[user] = remaining_bytes

    def _delete_pages(self, command: commands.Delete) -> None:
        self._blobs.delete_records(f"results/{command.program_id}", command.result_starts[:-1])
        self._blobs.delete_records(f"pairs/{command.program_id}", command.pair_starts[:-1])
        for stored in command.blobs.values():
            self._blobs.delete_blob(stored)

    def _allocate_submission_time(self, time_us: int, time_stride: int) -> int:
        """Distinct times let a listing resume exactly. Each shard has its own residue modulo `time_stride`."""
        earliest_us = max(time_us - time_stride + 1, self._record.last_submitted_us + 1)
        offset_us = (self._shard - earliest_us) % time_stride
        self._record.last_submitted_us = earliest_us + offset_us
        return self._record.last_submitted_us

    def compute_herald_deadline_us(self, finished_us: int) -> int:
        """Return the log time until which open workers can report the heralds of a program that has finished.

        Logs up to format 4 replay with a timeout that a `time_scale` below 1 shortens, and without `resumed_us`.
        """
        scale_duration = self._testbed.scale_host_duration if self._record.has_herald_numbers else self._testbed.scale
        return max(finished_us, self._record.resumed_us) + scale_duration(OPEN_WORKER_LINGER_NS) // 1000

    def _find_closing_error(self, program_id: str, seen_closed_count: int) -> QleaseError | None:
        if self._record.is_awaiting_losses:
            return losses.build_awaiting_error()
        count = self._record.closed_count - seen_closed_count
        if count and (count > REMEMBERED_CLOSED_COUNT or program_id in self._record.recently_closed[-count:]):
            return UnavailableError(f"program {program_id} may have been closed since the request arrived")
        return self.find_move_error(program_id)

    def _build_program(self, record: LiveProgramRecord) -> Program:
        layout, testbed = self._layouts.get_view(record.testbed_version)
        parts = (self._program_store, self._joiner.attempts, self._layouts.has_controller)
        return Program(record, self._blobs, layout, testbed, *parts)

    def _store_program(self, request: ledger_api.CreateProgram) -> Upload | None:
        """Return the upload of the program's blob, or None if some of its batches are missing."""
        program_id, batch = request.program_id, request.program
        if isinstance(batch, bytes):
            stored = format2.migrate_program(program_id, batch, self._blobs)
            source = self._blobs.get_pieces(program_id, stored.blob).unpack_section(SOURCE_SECTION)
            self._program_store.put_circuit(program_id, bytes(source))
            return Upload(stored, 0, 0)
        if self.write_blob(ledger_api.WriteBlob(program_id, request.user, batch, True)) < batch.blob.piece_count:
            return None
        return self._blobs.finish_upload(program_id, batch.blob)

    def _store_closed_program(self, program: Program) -> None:
        record, closed = program.record, _close_pages(program)
        self._program_store.put_program(closed, record.counts, record.submitted_us)
        if closed.stored_bytes:
            user_bytes, counters = self._record.user_bytes, self._record.counters
            user_bytes[record.user] = user_bytes.get(record.user, 0) + closed.stored_bytes
            counters |= {name: counters.get(name, 0) + count for name, count in closed.count_storage().items()}
        self._remove_program(program)

    def _remove_program(self, program: Program) -> None:
        record, program_id = self._record, program.record.program_id
        record.counters = add_events(record.counters, [program])
        del self.programs[program_id], record.programs[program_id]
        record.program_bytes.pop(program_id, None)
        if program.record.has_finished_row:
            self._program_store.delete_finished_row(program_id)
        self._blobs.release_program(program_id, program.packed.blob)
        for run in program.record.runs:
            del self._joiner.runs[run]
        self._record_closing(program_id)

    def _record_closing(self, program_id: str) -> None:
        record = self._record
        record.closed_count += 1
        record.recently_closed = [*record.recently_closed[1 - REMEMBERED_CLOSED_COUNT :], program_id]


def _close_pages(program: Program) -> ClosedProgram:
    """Store the confirmed pairs, and return the program as its rows then hold it."""
    program.history.store_pairs()
    record, history = program.record, program.record.history
    status, runs = program.build_status(include_counts=False), list(record.runs.values())
    return ClosedProgram(status, record.digest, history.result_starts, history.pair_starts, runs, blobs=record.blobs)
