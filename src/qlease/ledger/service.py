"""The node that is one replica of one ledger shard.

The leader turns each request into a command for `LedgerState`, or into a read of `LedgerQueries` after a read barrier.
Uploads and reads wait in per-user queues, and long polls until their condition holds. Reports and heartbeats go to the
`LeaseService`. None of these queues is replicated: a leader that steps down redirects every waiting caller.
"""

from collections.abc import Callable, Hashable
from functools import partial

import msgspec

from qlease.ledger.archive.service import ArchiveLeader, ArchiveService
from qlease.ledger.finality import compute_failover_ns, compute_timeouts
from qlease.ledger.leader.bulk_queues import ReadQueue, WriteQueue
from qlease.ledger.leader.commit_latency import CommitLatency
from qlease.ledger.leader.deletion import ProgramDeleter
from qlease.ledger.leader.leasing import LeaseService
from qlease.ledger.leader.listing_feed import ListingFeed
from qlease.ledger.leader.long_polls import LongPolls
from qlease.ledger.leader.queries import LedgerQueries
from qlease.ledger.leader.refusal_shares import RefusalShares
from qlease.ledger.leader.sampling_claims import SamplingClaims, SamplingEntry
from qlease.ledger.state import commands
from qlease.ledger.state.commands import encode_command
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.state.program import Program
from qlease.ledger.stored.programs import LOST_TOMBSTONE
from qlease.model.errors import (
    ConflictError,
    InvalidInputError,
    LimitExceededError,
    NotFoundError,
    ProgramMovedError,
    QleaseError,
    UnavailableError,
)
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.blobs import MAX_BATCH_COST, PackedBlob
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.forwarding import Forwarder
from qlease.protocol.herald_copies import decode_response
from qlease.protocol.layout import Layout, get_node_index, get_role, get_worker_name
from qlease.protocol.layout_history import AddTestbed, AdoptLayout, LayoutGuard, extract_shard_map, fix_layout
from qlease.protocol.node import Environment, Kind
from qlease.protocol.pacing import FULL_RUN_OPERATION_COUNT
from qlease.protocol.sampling_filter import SamplingFilter
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.raft.service import ReplicatedService, fail_on_error
from qlease.runtime.map_follower import MapFollower
from qlease.runtime.rpc.requests import Reply
from qlease.storage.herald_log import DurableHeraldStore
from qlease.storage.job_queue import NEVER
from qlease.storage.replica_storage import Storage

RECORD_WRITE_INTERVAL_NS = 500 * MILLISECOND
POLL_INTERVAL_NS = 50 * MILLISECOND
# A leader sleeps for this fraction of the time for which it holds reports, unless that is below the minimum.
COALESCING_DIVISOR = 8
MIN_COALESCING_NS = 4 * MILLISECOND
# A stalled worker is every shard's suspect at once, and the probes of all their replicas would prolong its stall.
# So each so many shards delay the probes by one step.
SHARDS_PER_SUSPICION_STEP = 8
SUSPICION_STEP_NS = 500 * MILLISECOND
# A request that carries no blob is small, and an entry with a longer command would stall every replica.
MAX_COMMAND_BYTES = 4 * api.MAX_INLINE_COUNTS_BYTES
# A program whose blob costs at most this is small, so its creation does not wait for the next batch of reports.
MAX_PROMPT_PROGRAM_COST = 128 << 10
# The catalog's reads and the gateways' shared listings have their own fair shares, under names that no user can have.
CATALOG_ACCOUNT = " catalog"
LISTING_ACCOUNT = " listings"

Request = (
    api.CreateProgram
    | api.WriteBlob
    | api.ReadBlob
    | api.GetProgram
    | api.ListPrograms
    | api.ListChanges
    | api.ReadResults
    | api.ReadPairs
    | api.CancelProgram
    | api.DeleteProgram
    | api.AbandonProgram
    | api.HasTombstone
    | api.PlaceProgram
    | api.FailProgram
    | api.RecordLosses
    | api.SetRetention
    | api.GetStorageUsage
    | api.StoreArchivePolicy
    | api.ProbeArchive
    | api.TakeOverArchive
    | api.GetArchiveStatus
    | api.RevokeCredentials
    | api.RefuseProgram
    | api.GetRefusal
    | api.GetMinCredentialVersions
    | api.ClaimSamplingJob
    | api.RenewSamplingClaim
    | api.CommitCounts
    | api.GetShardStatus
    | api.GetDemand
    | api.FetchHeralds
    | AddTestbed
)


class LedgerService(ReplicatedService):
    """Answers `ledger_api` requests while it leads."""

    # An experiment's control replaces these in a subclass.
    state_type = LedgerState
    lease_service_type = LeaseService

    def __init__(self, environment: Environment, layout: Layout, storage: Storage) -> None:
        shard = get_node_index(environment.name)
        members = layout.rank_ledger_replicas(shard)
        self.state = self.state_type(layout, shard, storage.records)
        timeouts = compute_timeouts(self.state.testbed, layout.settings)
        super().__init__(
            environment,
            members,
            storage,
            self.state,
            Request,
            election_timeout_ns=timeouts.election_ns,
            preferred_leader=members[0],
        )
        self.replica.max_snapshot_grace_ns, self.replica.max_load_grace_ns = 0, timeouts.max_grace_ns
        self.reachability.min_suspicion_ns = layout.shard_count // SHARDS_PER_SUSPICION_STEP * SUSPICION_STEP_NS
        self.archive = ArchiveService(self.replica, self.state)
        self.archive_leader: ArchiveLeader | None = None
        self.queries = LedgerQueries(self.state, self.archive.reader)
        self._leases: LeaseService | None = None
        # The driver sets this. For the given time before a deadline, it then lets no message wake the process.
        self.set_coalescing: Callable[[int], None] | None = None
        self._forwarder = Forwarder(environment)
        self.heralds = DurableHeraldStore(environment, self._list_replicas, self._forwarder.read_network_time)
        self.replica.applier.restores_off_loop = True
        self.replica.delta_state_machine = self.state
        self.replica.may_share_messages = layout.protocol_version >= RELEASE_0_8_VERSION
        storage.records.write_interval_ns = RECORD_WRITE_INTERVAL_NS
        self._long_polls, self._reads, self._writes = LongPolls(), ReadQueue(environment), WriteQueue(self.replica.read)
        self._claims = SamplingClaims(compute_failover_ns(self.state.testbed, self.state.layout))
        self._refusal_shares = RefusalShares()
        self._listing_feed: ListingFeed | None = None
        # The last status, with the applied index at which it was built.
        self._status: tuple[int, api.ShardStatus] | None = None
        self._polled_index = 0
        self._has_new_report = False
        # On the leader, the end of its last step, until the next message or step.
        self._idle_since_ns: int | None = None
        self._due_ns = environment.read_clock()
        self._polled_ns = environment.read_clock()
        self._commit_latency = CommitLatency(environment)
        # After a restart of the whole shard, a replica that still had to do this could win the election.
        self.replica.replay_log()
        self.state.report_stopwatch.reset()
        self.state.report_stopwatch.read_clock = environment.read_clock
        self._layout_guard = LayoutGuard(layout)
        self._layout_guard.check_history(self.state.layouts.history)
        self._map = ClusterMap(0, layout.origin or layout)
        self._is_map_confirmed = False

    def follow_maps(self, maps: MapFollower) -> None:
        self.follow_members(maps, self._choose_members)
        maps.subscribe(self.apply_map)
        maps.subscribe_confirmed(self._confirm_map)
        maps.is_committed = lambda: (
            self._leases is not None and not (self._has_uncommitted_map() or self._has_abandoned_data())
        )

    def apply_map(self, cluster_map: ClusterMap) -> None:
        self._map, self.state.layouts.local = cluster_map, cluster_map.layout
        self.state.layouts.remove_outdated_views()
        self.replica.may_share_messages = cluster_map.layout.protocol_version >= RELEASE_0_8_VERSION
        timeouts = compute_timeouts(self.state.testbed, self.state.layout.settings)
        self.replica.election_timeout_ns, self.replica.max_load_grace_ns = timeouts.election_ns, timeouts.max_grace_ns
        if self._leases is not None:
            self._leases.recovery.layouts = cluster_map.list_layouts()

    def _confirm_map(self, cluster_map: ClusterMap) -> None:
        self._is_map_confirmed = True
        self.replica.recovery.is_new_group = get_node_index(self.environment.name) >= cluster_map.layout.shard_count
        if self._leases is not None:
            self._propose_map()

    def _has_abandoned_data(self) -> bool:
        """Return whether this shard is not in service yet, but has been in a history that a restore has abandoned."""
        committed, shard = self.state.layouts.history.shard_map, get_node_index(self.environment.name)
        return committed is not None and self._map.layout.shard_count <= shard < committed.shard_count

    def _list_replicas(self, shard: int) -> list[str]:
        return self._map.layout.list_ledger_replicas(shard)

    def _choose_members(self, cluster_map: ClusterMap) -> tuple[list[str], str]:
        shard = get_node_index(self.environment.name)
        layout = cluster_map.layout if shard < cluster_map.layout.shard_count else cluster_map.target_layout
        return (members := layout.rank_ledger_replicas(shard)), members[0]

    def _has_uncommitted_map(self) -> bool:
        layout, history = self._map.layout, self.state.layouts.history
        committed = history.shard_map or extract_shard_map(layout.origin or layout)
        return extract_shard_map(layout, self._map.credential_version).is_later(committed)

    def _propose_map(self) -> None:
        assert self._leases is not None
        self._leases.recovery.layouts = self._map.list_layouts() if self._map.version else [self.state.layout]
        if self._is_map_confirmed and self._has_uncommitted_map() and not self._has_abandoned_data():
            self._leases.batcher.propose_reports()
            self.replica.propose(encode_command(extract_shard_map(self._map.layout, self._map.credential_version)))

    def handle_disconnection(self, peer: str) -> None:
        """A program that a stopped sampler's poll claims would wait until that claim lapses."""
        super().handle_disconnection(peer)
        if get_role(peer) == "sampler":
            self._long_polls.discard_polls(peer)

    def handle_leadership_change(self, is_leader: bool) -> None:
        self._layout_guard.check_history(history := self.state.layouts.history)
        if is_leader and history.fixed is None:
            self.replica.propose(encode_command(AdoptLayout(fix_layout(self.state.layout))))
        self._leases = (
            self.lease_service_type(self.environment, self.replica, self.state, self.heralds) if is_leader else None
        )
        if self.archive_leader is not None:
            self.archive_leader.runner.close()
        self.archive_leader = self.archive.start_term() if is_leader else None
        for queue in (self._long_polls, self._reads, self._writes):
            for reply in queue.list_replies():
                self.redirect(reply)
        self._long_polls, self._reads = LongPolls(), ReadQueue(self.environment)
        self._writes = WriteQueue(self.replica.read)
        self._listing_feed = self.state.program_store.handle_change = None
        self._claims = SamplingClaims(compute_failover_ns(self.state.testbed, self.state.layout))
        if is_leader:
            self._propose_map()

    def get_probe_requests(self) -> dict[str, object]:
        return dict.fromkeys(self.state.layout.list_workers(), api.GetWorkerStatus())

    def list_suspect_nodes(self) -> list[str]:
        return list(map(get_worker_name, self._leases.list_suspect_workers())) if self._leases else []

    def handle_message(self, sender: str, payload: bytes) -> None:
        if self._idle_since_ns is not None:
            self._record_idle_time(self._idle_since_ns)
        if payload[0] == Kind.REPORT and self._leases is not None:
            self._leases.handle_report(payload)
            self._has_new_report = True
        elif payload[0] == Kind.RUN_REPORTED:
            if self._leases is not None:
                self._leases.handle_reported_run(get_node_index(sender), payload)
                self._has_new_report = True
        else:
            self._due_ns = -NEVER
            super().handle_message(sender, payload)

    def advance(self) -> int:
        """A wake-up costs more than the messages that it brings, so a busy leader reads them at intervals."""
        if self._idle_since_ns is not None:
            self._record_idle_time(self._idle_since_ns)
        due_ns = min(self._advance_if_due(), self.heralds.advance() or NEVER)
        self._idle_since_ns = None if self._leases is None else self.environment.read_clock()
        if self.set_coalescing is None:
            return due_ns
        duration_ns = 0 if self._leases is None else self._leases.batcher.pacing.hold_ns // COALESCING_DIVISOR
        is_coalescing = duration_ns >= MIN_COALESCING_NS and bool(self.state.live_runs)
        self.set_coalescing(duration_ns * is_coalescing)
        return min(due_ns, self.environment.read_clock() + duration_ns) if is_coalescing else due_ns

    def _record_idle_time(self, start_ns: int) -> None:
        self._idle_since_ns = None
        if self._leases is not None:
            self._leases.saturation.add_idle_time(self.environment.read_clock() - start_ns)

    def _advance_if_due(self) -> int:
        """Most wake-ups of a leader bring only reports, which it holds for the next batch."""
        has_new_report, self._has_new_report = self._has_new_report, False
        is_disk_ready = self.storage.log.jobs.has_finished_job or self.storage.bulk_jobs.has_finished_job
        if has_new_report and self._leases is not None and not is_disk_ready:
            self._due_ns = min(self._due_ns, self._leases.batcher.due_ns or self._due_ns)
            if self.environment.read_clock() < self._due_ns:
                return self._due_ns
        self._due_ns = super().advance()
        self._layout_guard.check_history(self.state.layouts.history)
        return self._due_ns

    def handle_payload(self, sender: str, payload: bytes) -> None:
        if payload[0] == Kind.RELAY_INPUT:
            self._forwarder.accept_payload(payload)
            self._forwarder.send_due_batches(is_forced=True)
        elif payload[0] == Kind.ARCHIVE:
            self.archive.verifier.handle_message(sender, payload)
        elif self._leases is not None and payload[0] == Kind.HEARTBEAT:
            self._leases.handle_heartbeat(get_node_index(sender), payload)
        elif payload[0] == Kind.HERALD_RESPONSE:
            self._handle_herald_response(sender, payload)
        else:
            self.heralds.handle_message(sender, payload)

    def _handle_herald_response(self, sender: str, payload: bytes) -> None:
        """A follower passes on the copies that their holder has sent it. It may also be a relay of another shard."""
        response, leader = decode_response(payload), self.replica.leader
        if response.shard != self.state.shard:
            self.heralds.add_copies(response.copies, 0)
        elif self._leases is not None:
            self._leases.recovery.handle_response(response)
        elif sender == response.holder and leader in self.replica.peers:
            self.environment.send(leader, payload)

    def advance_leader(self) -> int:
        assert self._leases is not None and self.archive_leader is not None
        now_ns = self.environment.read_clock()
        due_ns = self._leases.advance()
        self._writes.set_paused(self._leases.is_recovering)
        if self.replica.applied_index != self._polled_index or now_ns - self._polled_ns >= POLL_INTERVAL_NS:
            self._polled_index, self._polled_ns = self.replica.applied_index, now_ns
            self._long_polls.answer_ready_polls()
            if self.state.record.blobs.garbage:
                # Each entry deletes some of it.
                self.replica.read(lambda: None)
        due_ns = min(due_ns, self.archive_leader.runner.advance())
        due_ns = min(due_ns, self._long_polls.answer_expired_polls(now_ns), self._reads.advance(self.step_slice_ns))
        return min(due_ns, self._polled_ns + POLL_INTERVAL_NS) if self._long_polls else due_ns

    def handle_request(self, request: Request, reply: Reply) -> None:
        assert self.archive_leader is not None
        self.archive_leader.handle_request(partial(self._dispatch_request, self.archive_leader, request), reply)

    def _dispatch_request(self, archive: ArchiveLeader, request: Request, reply: Reply) -> None:
        queries = self.queries
        if self.state.layout.former_shard_counts:
            self._check_ownership(request)
        match request:
            case api.CreateProgram():
                cost = _check_batch(request.program)
                self._writes.add_write(request.user, reply, partial(self._create_program, request, reply), cost)
            case api.WriteBlob(_, user, batch):
                self._writes.add_write(
                    user, reply, lambda: self.commit(encode_command(request), reply), _check_batch(batch)
                )
            case api.ReadBlob(program_id, user, name, first_index):
                self._queue_read(reply, user, lambda: queries.read_blob(program_id, user, name, first_index))
            case api.GetProgram(program_id, user, wait_ms, digest):
                self._read_when_ready(
                    reply,
                    user,
                    wait_ms,
                    program_id,
                    lambda: self._holds_for(program_id, lambda program: program.record.finished_us is not None),
                    lambda: queries.get_status(program_id, user, digest),
                )
            case api.ReadResults(program_id, user, start, _, True) if queries.is_result_stored(program_id, start):
                self._queue_read(reply, user, lambda: queries.read_results(program_id, user, start))
            case api.ReadResults(program_id, user, start, wait_ms):
                self._read_when_ready(
                    reply,
                    user,
                    wait_ms,
                    (program_id, start),
                    lambda: self._holds_for(program_id, lambda program: _has_results(program, start)),
                    lambda: queries.read_results(program_id, user, start),
                )
            case api.RefuseProgram():
                self._refuse_program(request, reply)
            case api.GetRefusal(program_id):
                reply.send(self._get_refusal(program_id))
            case api.GetMinCredentialVersions():
                reply.send(self.state.record.min_credential_versions)
            case api.ReadPairs():
                self._read_pairs(request, reply, self.replica.read_log_time() // 1000)
            case api.ListPrograms(user):
                list_programs = partial(self._list_programs, archive, request, reply)
                self._after_barrier(reply, lambda: self._reads.add_read(user, reply, list_programs))
            case api.GetStorageUsage(user):
                self._read_in_turn(reply, user or LISTING_ACCOUNT, lambda: queries.measure_storage(user))
            case api.GetArchiveStatus():
                reply.send(archive.archiver.build_status())
            case api.ProbeArchive(url):
                archive.probe_store(url, reply)
            case api.TakeOverArchive(caller):
                self._after_barrier(reply, lambda: archive.take_over(caller, reply))
            case api.SetRetention():
                archive.deleter.note_retention_change(request.version)
                self.commit(encode_command(request), reply)
            case api.ListChanges():
                self._read_in_turn(reply, LISTING_ACCOUNT, partial(self._list_changes, request))
            case api.CancelProgram():
                self._after_barrier(reply, lambda: self._cancel_program(request, reply))
            case api.DeleteProgram():
                self._after_barrier(reply, lambda: self._delete_program(archive.deleter, request, reply))
            case api.AbandonProgram():
                self._after_barrier(reply, lambda: self._abandon_program(request, reply))
            case api.RecordLosses():
                self._after_barrier(reply, lambda: self._record_losses(request, reply))
            case api.HasTombstone(program_id, user):
                self._read_in_turn(reply, user, lambda: isinstance(queries.locate_program(program_id), bytes))
            case api.GetDemand(program_id):
                # A demand never changes, so it needs no read barrier.
                reply.send(queries.get_demand(program_id, self.replica.read_log_time()))
            case api.FetchHeralds():
                assert self._leases is not None
                has_queried = self._leases.recovery.query_late_controllers(self.replica.read_log_time() // 1000)
                if has_queried:
                    self._after_barrier(reply, lambda: reply.send(True))
                else:
                    reply.send(False)
            case api.GetShardStatus(revision, wait_ms):
                build_status = partial(self._build_status, request)
                self._read_when_ready(
                    reply,
                    CATALOG_ACCOUNT,
                    wait_ms,
                    revision,
                    lambda: self.state.record.revision != revision,
                    build_status,
                )
            case api.ClaimSamplingJob(wait_ms, accepted, rank):
                # A claim is only a hint, so it needs no read barrier.
                claim = partial(self._claim_sampling_job, accepted, self.environment.read_clock())
                answer = partial(self.answer, reply, claim)
                self._answer_or_hold(
                    reply, wait_ms, accepted, lambda: bool(self._find_unclaimed(accepted)), answer, rank
                )
            case api.RenewSamplingClaim(program_id, is_released):
                reply.send(self._renew_claim(program_id, is_released))
            case api.PlaceProgram() | AddTestbed():
                # A placement has every route of its program, as in `CreateProgram`, and a testbed every link.
                self.commit(encode_command(request), reply)
            case _:
                if len(command := encode_command(request)) > MAX_COMMAND_BYTES:
                    raise LimitExceededError(f"a command of {len(command):,} bytes exceeds {MAX_COMMAND_BYTES:,}")
                self.commit(command, reply)
                if isinstance(request, api.CommitCounts):
                    self._request_entry(self.state.programs.get(request.program_id))

    def _request_entry(self, program: Program | None) -> None:
        if (
            self._leases is not None
            and program is not None
            and program.progress.total_count <= FULL_RUN_OPERATION_COUNT
        ):
            self._leases.batcher.request_entry()

    def _read_pairs(self, request: api.ReadPairs, reply: Reply, arrival_us: int) -> None:
        """The first barrier expires the pairs that were overdue at `arrival_us`, and the next dates their states."""

        def answer_or_repeat() -> None:
            if self.queries.has_overdue_pair(request.program_id, arrival_us):
                self._read_pairs(request, reply, arrival_us)
            else:
                self.answer(reply, lambda: self.queries.read_pairs(request.program_id, request.user, request.start))

        assert self._leases is not None
        self._leases.batcher.propose_confirmations()
        self._after_barrier(reply, lambda: self._reads.add_read(request.user, reply, answer_or_repeat))

    def _list_programs(self, archive: ArchiveLeader, request: api.ListPrograms, reply: Reply) -> None:
        user, before, limit = request.user, request.before, min(request.limit, api.MAX_LISTED_PROGRAMS)
        with fail_on_error(reply):
            statuses = self.queries.list_statuses(user, limit, before, request.is_unfinished)
            if request.is_unfinished:
                reply.send(statuses)
            else:
                archive.send_listing(reply, user, limit, None if before is None else round(before * 1e6), statuses)

    def _list_changes(self, request: api.ListChanges) -> api.ListingChanges:
        self._listing_feed = self._listing_feed or ListingFeed(self.state, self.replica.term)
        return self._listing_feed.list_changes(request)

    def _check_ownership(self, request: Request) -> None:
        """A seal is final, so no read barrier is needed. The state machine repeats the check for a creation."""
        state = self.state
        if isinstance(request, api.ListPrograms | api.ListChanges | api.RevokeCredentials):
            if (request.shard_count or state.layout.shard_count) < state.layout.shard_count:
                raise UnavailableError("the gateway has not received the cluster map with the added shards yet")
        elif program_id := getattr(request, "program_id", None):
            self.queries.check_ownership(program_id)

    def _after_barrier(self, reply: Reply, action: Callable[[], None]) -> None:
        started_ns = self.environment.read_clock()

        def run_action() -> None:
            self._commit_latency.add_sample(started_ns)
            with fail_on_error(reply):
                action()

        self.replica.read(run_action, lambda: self.redirect(reply))

    def _queue_read(self, reply: Reply, user: str | None, compute: Callable[[], object]) -> None:
        self._reads.add_read(user, reply, partial(self.answer, reply, compute))

    def _read_in_turn(self, reply: Reply, user: str | None, compute: Callable[[], object]) -> None:
        """Answer with `compute()` after a read barrier, in the order of the users' fair shares."""
        self._after_barrier(reply, partial(self._queue_read, reply, user, compute))

    def _read_when_ready(
        self,
        reply: Reply,
        user: str | None,
        wait_ms: int,
        topic: Hashable,
        is_ready: Callable[[], bool],
        compute: Callable[[], object],
    ) -> None:
        """Like `_read_in_turn`, but only once `is_ready()` holds or `wait_ms` has passed. See `LongPolls`.

        The entry that ends a wait is usually appended after the request, so it is also the read barrier.
        """
        answer, barrier_index = partial(self._queue_read, reply, user, compute), self.replica.log.last_index + 1

        def end_wait() -> None:
            has_barrier = self.replica.applied_index >= barrier_index and is_ready()
            answer() if has_barrier else self._after_barrier(reply, answer)

        if wait_ms and not is_ready():
            self._answer_or_hold(reply, wait_ms, topic, is_ready, end_wait)
        else:
            self._after_barrier(reply, partial(self._answer_or_hold, reply, wait_ms, topic, is_ready, answer))

    def _answer_or_hold(
        self,
        reply: Reply,
        wait_ms: int,
        topic: Hashable,
        is_ready: Callable[[], bool],
        answer: Callable[[], None],
        rank: float = 0.0,
    ) -> None:
        if not self._long_polls.is_held(reply):
            if wait_ms and not is_ready():
                deadline_ns = self.environment.read_clock() + wait_ms * MILLISECOND
                self._long_polls.add_poll(reply, topic, is_ready, answer, deadline_ns, rank)
            else:
                answer()

    def _holds_for(self, program_id: str, predicate: Callable[[Program], bool]) -> bool:
        """Return whether `predicate` holds, or the program is not in memory and so will not change."""
        program = self.state.programs.get(program_id)
        return program is None or predicate(program)

    def _commit_then_answer(self, command: commands.Command, reply: Reply, compute: Callable[[], object]) -> None:
        def send_response(result: object) -> None:
            self.answer(reply, (lambda: result) if isinstance(result, QleaseError) else compute)

        self.replica.propose(encode_command(command), send_response, lambda: self.redirect(reply))

    def _create_program(self, request: api.CreateProgram, reply: Reply) -> None:
        get_status = partial(self.queries.get_status, request.program_id, None, request.digest)
        try:
            program = self.queries.find_program(request.program_id, None, request.digest)
        except NotFoundError:
            command = commands.Create(request, self.state.record.closed_count, self.state.layout.shard_count, True)
            self._commit_then_answer(command, reply, get_status)
            if self._leases is not None and _check_batch(request.program) <= MAX_PROMPT_PROGRAM_COST:
                self._leases.batcher.request_entry()
        except QleaseError as error:
            reply.fail(error)
        else:
            # A placement fits only the compilation that it was made for.
            if isinstance(program, Program) and isinstance(request.program, PackedBlob):
                is_unplaced_copy = not program.record.placement_version and program.packed.blob == request.program.blob
                if is_unplaced_copy and request.first_placement is not None:
                    self.replica.propose(encode_command(request.first_placement))
            self.read(reply, get_status)

    def _refuse_program(self, request: api.RefuseProgram, reply: Reply) -> None:
        def find_status(result: object) -> object:
            # The state machine cannot read the record store, so it also disowns a closed program or a tombstone.
            if isinstance(result, ProgramMovedError):
                self.queries.check_ownership(request.program_id)
            elif isinstance(result, QleaseError):
                return result
            return self.queries.find_status(request.program_id, request.digest)

        self._refusal_shares.add_refusal(request, self.environment.read_clock())
        self.replica.propose(
            encode_command(request),
            lambda result: self.answer(reply, partial(find_status, result)),
            lambda: self.redirect(reply),
        )

    def _abandon_program(self, request: api.AbandonProgram, reply: Reply) -> None:
        if self.queries.locate_stored_program(program_id := request.program_id) is not None:
            reply.send(None)
        else:
            command = commands.Abandon(program_id, self.state.record.closed_count, request.caller)
            self.commit(encode_command(command), reply)

    def _record_losses(self, request: api.RecordLosses, reply: Reply) -> None:
        locate = self.queries.locate_stored_program
        programs = [program for program in request.programs if locate(program.program_id) in (None, LOST_TOMBSTONE)]
        self.commit(encode_command(api.RecordLosses(programs)), reply)

    def _cancel_program(self, request: api.CancelProgram, reply: Reply) -> None:
        self.queries.find_program(request.program_id, request.user)
        self._commit_then_answer(request, reply, lambda: self.queries.get_status(request.program_id, None))

    def _delete_program(self, deleter: ProgramDeleter, request: api.DeleteProgram, reply: Reply) -> None:
        def confirm_eviction(result: object) -> None:
            if isinstance(result, QleaseError):
                reply.fail(result)
            elif self.state.program_store.find_program(request.program_id) is None:
                reply.send(None)
            else:
                self.redirect(reply)

        program = self.queries.find_program(request.program_id, request.user)
        if request.program_id in deleter.locked_ids:
            self._after_barrier(reply, lambda: self._delete_program(deleter, request, reply))
        elif not isinstance(program, Program):
            deleter.delete_program(program, request.caller, lambda result: self.answer(reply, lambda: result))
        elif program.record.finished_us is None:
            raise ConflictError(f"program {request.program_id} is {program.record.state}; cancel it before deleting it")
        else:
            eviction = encode_command(commands.Evict(request.program_id, request.caller))
            self.replica.propose(eviction, confirm_eviction, lambda: self.redirect(reply))

    def _get_refusal(self, program_id: str) -> api.StoredRefusal | None:
        time_us = self.state.record.refusals.get(program_id)
        return (
            None
            if time_us is None
            else api.StoredRefusal(time_us, (self.replica.read_log_time() / 1e3 - time_us) / 1e6)
        )

    def _update_claims(self, now_ns: int) -> None:
        clock_offset_ns = now_ns - self.replica.read_log_time()
        self._claims.update_entries(self.state.programs, self.replica.applied_index, clock_offset_ns)

    def _find_unclaimed(self, accepted: SamplingFilter) -> SamplingEntry | None:
        now_ns = self.environment.read_clock()
        self._update_claims(now_ns)
        return self._claims.find_entry(accepted, now_ns)

    def _claim_sampling_job(self, accepted: SamplingFilter, requested_ns: int) -> api.SamplingClaim | None:
        if (entry := self._find_unclaimed(accepted)) is None:
            return None
        # The failure that let a claim lapse may have stopped this poll's sampler too. One that runs polls again.
        if entry.lapsed_ns is not None and requested_ns < entry.lapsed_ns:
            return None
        now_ns = self.environment.read_clock()
        self._claims.renew_claim(entry.program_id, now_ns)
        program = self.state.programs[entry.program_id]
        return self.queries.build_sampling_claim(program, (now_ns - entry.ready_ns) / SECOND)

    def _renew_claim(self, program_id: str, is_released: bool) -> bool:
        now_ns = self.environment.read_clock()
        self._update_claims(now_ns)
        is_needed = self._claims.renew_claim(program_id, now_ns)
        if is_released:
            self._claims.release_claim(program_id)
        return is_needed

    def _build_status(self, request: api.GetShardStatus) -> api.ShardStatus:
        """The catalog's and the schedulers' polls end with the same entry, and share the scan of the programs."""
        if self._status is None or self._status[0] != self.replica.applied_index:
            self._status = self.replica.applied_index, self._build_common_status()
        workers = self._leases.list_statuses(request.omitted_workers) if self._leases else {}
        status, history = msgspec.structs.replace(self._status[1], workers=workers), self.state.layouts.history
        if (version := request.requested_testbed_version) and version <= history.last_version:
            return msgspec.structs.replace(status, requested_testbed=history.get_testbed(version, self.state.layout))
        return status

    def _build_common_status(self) -> api.ShardStatus:
        state, now_ns = self.state, self.replica.read_log_time()
        backlogs_s = self._leases.estimate_backlogs_s() if self._leases else {}
        return api.ShardStatus(
            leader=self.environment.name,
            revision=state.record.revision,
            time_ns=now_ns,
            programs=self.queries.list_progress(self._leases.list_busy_runs() if self._leases else ()),
            workers={},
            silent_workers=self._leases.list_silent_workers() if self._leases else [],
            counters=state.count_events(),
            commit_latency_ns=self._commit_latency.mean_ns,
            last_commit_latency_ns=self._commit_latency.last_ns,
            free_disk_bytes=self.replica.get_min_free_bytes(),
            retention_s=state.record.retention_s,
            finished_ids=[key for key, record in state.record.programs.items() if record.finished_us is not None],
            memory=msgspec.structs.replace(self.queries.measure_memory(), backlogs_s=backlogs_s),
            retention_version=state.record.retention_version,
            credential_version=max(state.record.min_credential_versions.values(), default=0),
            generation=state.layout.generation,
            next_run=state.next_run,
            archive_policy=state.record.archive_policy,
            last_testbed_version=state.layouts.history.last_version,
            recovery_age_ns=now_ns - 1000 * state.record.recovered_us if state.record.is_awaiting_losses else None,
        )


def _check_batch(batch: PackedBlob | bytes) -> int:
    """Return the cost of a request's `batch`, or raise if a replica could not apply it in one step."""
    if isinstance(batch, bytes):
        raise InvalidInputError("a program must be sent as a blob")
    if (cost := batch.cost) > MAX_BATCH_COST:
        raise LimitExceededError(f"a batch of a blob has cost {cost:,}, above the limit of {MAX_BATCH_COST:,}")
    return cost


def _has_results(program: Program, start: int) -> bool:
    return program.record.progress.committed_count > start or not program.is_executing
