"""Follows one ledger shard and brings its programs to the placements that the catalog has committed."""

from collections import deque
from collections.abc import Callable, Iterable, Set
from typing import Any, Protocol

from qlease.catalog.state.entry import CatalogEntry
from qlease.model.errors import QleaseError, UnavailableError
from qlease.model.program import Demand
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.layout import Layout
from qlease.protocol.layout_history import AddTestbed, LayoutHistory
from qlease.protocol.ledger_api import (
    FailProgram,
    GetDemand,
    GetShardStatus,
    LedgerRequest,
    LostProgram,
    PlaceProgram,
    ProgramDemand,
    ProgramProgress,
    RecordLosses,
    RefuseProgram,
    ShardStatus,
)
from qlease.protocol.node import Environment
from qlease.runtime.rpc.client import RequestClient

POLL_WAIT_MS = 250
# All shards together are polled at most once in this time. If that leaves each less often than `POLL_WAIT_MS`, the
# leader's ticks poll them without waiting.
POLL_INTERVAL_PER_SHARD_NS = 10 * MILLISECOND
# A shard that has not answered for this long is unreachable, and what it last said about workers is ignored.
REACHABLE_NS = 1500 * MILLISECOND
# After this long without a status, other shards report the workers that this one did.
_REPORTING_TIMEOUT_NS = 600 * MILLISECOND
_CALL_TIMEOUT_NS = 3 * SECOND
_RATE_WINDOW_NS = SECOND


def build_lost_program(program_id: str, user: str, admitted_at_s: float, demand: Demand) -> LostProgram:
    return LostProgram(
        program_id, user, round(1e6 * admitted_at_s), demand.operation_count, demand.remote_operation_count
    )


class ShardListener(Protocol):
    def owns_program(self, program_id: str) -> bool:
        """Return whether this listener decides the placement of a program, or would adopt it."""

    def get_committed_record(self, program_id: str) -> CatalogEntry | None:
        """Return the replicated record of a program that is still admitted."""

    def handle_status(self, shard: "ShardFollower") -> None: ...

    def list_unfinished_programs(self, shard: int, min_age_s: float) -> list[LostProgram] | None:
        """Return the programs of `shard` that were admitted `min_age_s` ago or earlier, unless they have finished.

        None leaves that to another listener.
        """

    def handle_demand(self, progress: ProgramProgress, demand: ProgramDemand) -> None:
        """Accept what the shard itself stores for a program, which may be unknown or differ from its admission."""


class ShardFollower:
    """Long-polls a shard. Reconciliation is level-triggered: whatever fails is repeated after the next status.

    `programs` holds the last status's programs, and `departed_ids` those that have ended since the one before.
    Each worker's status comes from one shard: all followers share `reported_workers`, the workers that have one.
    """

    def __init__(
        self,
        environment: Environment,
        layout: Layout,
        client: RequestClient,
        index: int,
        listener: ShardListener,
        reported_workers: set[int],
    ) -> None:
        self.index = index
        self.status: ShardStatus | None = None
        self.received_at_ns = self.status_count = 0
        self.programs: dict[str, ProgramProgress] = {}
        self.departed_ids: set[str] = set()
        self._created_at_ns = environment.read_clock()
        self._environment = environment
        self._client = client
        # By program ID, the last renewal of its admission before a committed refusal.
        self._refusal_times_s: dict[str, float | None] = {}
        self._listener = listener
        self._reported_workers = reported_workers
        self._own_workers: set[int] = set()
        self._returned_at_ns: int | None = None
        self._replicas = layout.rank_ledger_replicas(index)
        self._time_scale = max(layout.testbed.time_scale, 1.0)
        self._is_polling = False
        self._pending_types: set[type] = set()
        self._poll_interval_ns = min(POLL_INTERVAL_PER_SHARD_NS * layout.shard_count, POLL_WAIT_MS * MILLISECOND)
        self._next_poll_ns = self._created_at_ns
        self.is_long_polled = self._poll_interval_ns < POLL_WAIT_MS * MILLISECOND
        self._wait_ms = POLL_WAIT_MS * self.is_long_polled
        self._history: deque[tuple[int, dict[str, int]]] = deque()
        self._confirmed_ids: set[str] = set()
        self._pending_ids: set[str] = set()
        self._lost_ids: set[str] = set()
        self._delivered_versions: dict[str, int] = {}

    @property
    def is_reachable(self) -> bool:
        return self.status is not None and self.silence_ns < REACHABLE_NS * self._time_scale

    @property
    def silence_ns(self) -> int:
        """The time since the last status or, before the first, since this follower was created."""
        return self._environment.read_clock() - (self.received_at_ns if self.status else self._created_at_ns)

    @property
    def is_directly_reachable(self) -> bool:
        return self.is_reachable and not self._client.is_proxied(self._replicas)

    def get_leader(self) -> str:
        return self._client.get_leader(self._replicas)

    def prefer_replica(self, leaders: Set[str]) -> None:
        """Address the first request to this shard's replica among `leaders`, if there is one."""
        self._replicas.sort(key=lambda name: name not in leaders)

    def has_returned_within(self, duration_s: float) -> bool:
        """Return whether the shard's last outage ended less than `duration_s` ago."""
        now_ns = self._environment.read_clock()
        return self._returned_at_ns is not None and now_ns - self._returned_at_ns < duration_s * SECOND

    def compute_rates(self, names: Iterable[str]) -> dict[str, float]:
        """Return the increase of the counters `names` per second over about the last second, if it is known."""
        status = self.status
        if status is None or not self.is_reachable or status.time_ns <= self._history[0][0]:
            return {}
        time_ns, counters = self._history[0]
        elapsed_s = (status.time_ns - time_ns) / SECOND
        return {name: max(status.counters.get(name, 0) - counters.get(name, 0), 0) / elapsed_s for name in names}

    def poll_status(self) -> None:
        if self.silence_ns > _REPORTING_TIMEOUT_NS * self._time_scale:
            self._claim_workers(set())
        if not self._is_polling:
            self._is_polling = True
            self._next_poll_ns = self._environment.read_clock() + self._poll_interval_ns
            revision = -1 if self.status is None else self.status.revision
            request = GetShardStatus(revision, self._wait_ms, frozenset(self._reported_workers - self._own_workers))
            self._call(request, ShardStatus, self._handle_status)

    def renew_poll(self, now_ns: int) -> int:
        """Start the next long poll if it is due. Return when to call this again, unless a response arrives first."""
        if not self._is_polling and now_ns >= self._next_poll_ns:
            self.poll_status()
        return now_ns + REACHABLE_NS if self._is_polling else self._next_poll_ns

    def reconcile_program(self, program_id: str) -> None:
        """Send the next request, if any, that brings a program in this shard to its committed placement."""
        progress = self._find_own_progress(program_id)
        if progress is None or program_id in self._pending_ids:
            return
        record = self._listener.get_committed_record(program_id)
        if record is not None and record.version and record.version == progress.placement_version:
            self._confirmed_ids.add(program_id)
        elif program_id not in self._confirmed_ids:
            # Two submissions with one idempotency key can race, and the shard may have kept the other one.
            self._call_for_program(program_id, GetDemand(program_id), ProgramDemand, self._handle_demand)
        elif record and record.version > max(progress.placement_version, self._delivered_versions.get(program_id, 0)):
            self._call_for_program(program_id, record.build_request(), None, self._handle_placed)

    def fail_program(self, program_id: str, reason: str) -> None:
        if program_id in self.programs and program_id not in self._pending_ids:
            self._call_for_program(program_id, FailProgram(program_id, reason), None, lambda *_: None)

    def reconcile_testbeds(self, layouts: LayoutHistory, commit_testbed: Callable[[AddTestbed], None]) -> None:
        """Copy the first version that one side lacks. Only a forced recovery or a restore leaves the catalog behind."""

        def adopt_testbed(result: ShardStatus | QleaseError) -> None:
            self._pending_types.discard(GetShardStatus)
            if isinstance(result, ShardStatus) and result.requested_testbed:
                commit_testbed(AddTestbed(result.requested_testbed))

        shard_version = layouts.last_version if self.status is None else self.status.last_testbed_version
        if shard_version < layouts.last_version:
            self.send_unless_pending(AddTestbed(layouts.later_versions[shard_version - 1]))
        elif shard_version > layouts.last_version and GetShardStatus not in self._pending_types:
            self._pending_types.add(GetShardStatus)
            self._call(GetShardStatus(requested_testbed_version=layouts.last_version + 1), ShardStatus, adopt_testbed)

    def fetch_demand(self, program_id: str, on_success: Callable[[str, ProgramDemand], None]) -> None:
        """Ask for the demand of a program that has no record, unless it finishes meanwhile."""

        def handle_result(result: ProgramDemand | QleaseError) -> None:
            self._pending_ids.discard(program_id)
            if isinstance(result, ProgramDemand) and program_id in self.programs:
                on_success(program_id, result)

        if program_id not in self._pending_ids:
            self._pending_ids.add(program_id)
            self._call(GetDemand(program_id), ProgramDemand, handle_result)

    def refuse_creation(self, program_id: str, user: str, renewed_at_s: float) -> bool:
        """Return whether the shard rejects the creations under the admission of `renewed_at_s`. If not, ask it to."""

        def handle_result(result: object) -> None:
            self._pending_ids.discard(program_id)
            # Any other error says that this shard has a record of the ID, or does not own it.
            if program_id in self._refusal_times_s and not isinstance(result, UnavailableError):
                self._refusal_times_s[program_id] = renewed_at_s

        is_refused = self._refusal_times_s.setdefault(program_id, None) == renewed_at_s
        if not is_refused and program_id not in self._pending_ids:
            self._pending_ids.add(program_id)
            self._call(RefuseProgram(program_id, b"", user), None, handle_result)
        return is_refused

    def forget_program(self, program_id: str) -> None:
        self._refusal_times_s.pop(program_id, None)
        self._confirmed_ids.discard(program_id)
        self._delivered_versions.pop(program_id, None)

    def send_unless_pending(self, request: LedgerRequest | AddTestbed) -> None:
        if type(request) not in self._pending_types:
            self._pending_types.add(type(request))
            self._call(request, None, lambda _: self._pending_types.discard(type(request)))

    def _find_own_progress(self, program_id: str) -> ProgramProgress | None:
        progress = self.programs.get(program_id)
        return progress if progress and not progress.is_sampling and self._listener.owns_program(program_id) else None

    def _claim_workers(self, workers: set[int]) -> None:
        """Make this shard the source of the statuses of those `workers` that have no other."""
        self._reported_workers -= self._own_workers
        self._own_workers = workers - self._reported_workers
        self._reported_workers |= self._own_workers

    def _handle_status(self, result: ShardStatus | QleaseError) -> None:
        self._is_polling = False
        if isinstance(result, QleaseError):
            return
        if result.recovery_age_ns is not None:
            self._send_losses(result.recovery_age_ns)
            return
        previous, self.programs = self.programs, {progress.program_id: progress for progress in result.programs}
        # A short program can start and end between two polls.
        self.departed_ids = (previous.keys() - self.programs.keys()).union(result.finished_ids)
        self.departed_ids |= self._lost_ids - self.programs.keys()
        self._lost_ids.clear()
        for program_id, progress in previous.items():
            # A lower version means that the program was deleted and submitted again under the same ID.
            if (
                program_id in self.departed_ids
                or self.programs[program_id].placement_version < progress.placement_version
            ):
                self.forget_program(program_id)
        if self.status is not None and not self.is_reachable:
            self._returned_at_ns = self._environment.read_clock()
        self._claim_workers(result.workers.keys() - result.silent_workers)
        self.status, self.received_at_ns = result, self._environment.read_clock()
        self.status_count += 1
        self._history.append((result.time_ns, result.counters))
        while len(self._history) > 2 and self._history[1][0] <= result.time_ns - _RATE_WINDOW_NS:
            self._history.popleft()
        self._listener.handle_status(self)
        for program_id in self.programs:
            self.reconcile_program(program_id)

    def _send_losses(self, recovery_age_ns: int) -> None:
        """The next poll waits for the response. No program is released meanwhile, so a new leader lists the same."""

        def handle_result(result: object) -> None:
            self._is_polling = False
            if not isinstance(result, QleaseError):
                self._lost_ids = {program.program_id for program in programs or ()}

        if (programs := self._listener.list_unfinished_programs(self.index, recovery_age_ns / SECOND)) is not None:
            self._is_polling = True
            self._call(RecordLosses(programs), None, handle_result)

    def _handle_demand(self, request: GetDemand, demand: ProgramDemand) -> None:
        self._confirmed_ids.add(request.program_id)
        self._listener.handle_demand(self.programs[request.program_id], demand)
        self.reconcile_program(request.program_id)

    def _handle_placed(self, request: PlaceProgram, _: None) -> None:
        self._delivered_versions[request.program_id] = request.version
        self.reconcile_program(request.program_id)

    def _call_for_program(
        self, program_id: str, request: LedgerRequest, response_type: Any, on_success: Callable[[Any, Any], None]
    ) -> None:
        def handle_result(result: object) -> None:
            self._pending_ids.discard(program_id)
            if not isinstance(result, QleaseError) and self._find_own_progress(program_id) is not None:
                on_success(request, result)

        self._pending_ids.add(program_id)
        self._call(request, response_type, handle_result)

    def _call(self, request: LedgerRequest | AddTestbed, response_type: Any, callback: Callable[[Any], None]) -> None:
        self._client.call(self._replicas, request, response_type, callback, round(_CALL_TIMEOUT_NS * self._time_scale))
