"""A node's calls to the catalog's leader. One is in flight at a time, and the changes of that time form the next."""

from collections.abc import Callable
from typing import NamedTuple, Protocol

from qlease.catalog.regional.messages import (
    SYNC_INTERVAL_NS,
    RegionReport,
    RegionUpdate,
    SyncRegion,
    compute_layout_digest,
)
from qlease.catalog.state.machine import encode_command
from qlease.catalog.state.regions import AdmissionOutcome, AdmitRecords, Change, RegionBatch
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import SCHEDULER_LEASE_S
from qlease.protocol.layout import Layout, get_node_index
from qlease.protocol.node import Environment
from qlease.runtime.rpc.client import RequestClient

# A standby calls this often, which also keeps its connection open.
STANDBY_INTERVAL_NS = SECOND
_CALL_TIMEOUT_NS = 5 * SECOND
# A batch ends after the change that brings it to this many records, so that it stays far below the limit of a frame.
_MAX_BATCH_RECORD_COUNT = 256


class SessionListener(Protocol):
    # The session may end with the change, which would lose the records of its last early admissions.
    is_map_changing: bool

    def build_report(self) -> RegionReport | None: ...

    def handle_update(self, update: RegionUpdate, changes: list[tuple[Change, AdmissionOutcome | None]]) -> None:
        """Accept the state after `changes`. Their callbacks run afterwards."""

    def handle_session_end(self) -> None:
        """Another node schedules the region, or the log is no longer the one that this session has written."""


class _PendingChange(NamedTuple):
    change: Change | None
    on_commit: Callable[[AdmissionOutcome | None], None] | None
    on_abort: Callable[[], None] | None


class RegionSession:
    """`epoch` is 0 while the node stands by for `active_node`. It makes its first call after `delay_ns`."""

    def __init__(
        self, environment: Environment, layout: Layout, client: RequestClient, listener: SessionListener, delay_ns: int
    ) -> None:
        self.region = get_node_index(environment.name)
        self.epoch = 0
        self.active_node: str | None = None
        self._environment = environment
        self._client = client
        self._listener = listener
        self._replicas = layout.list_catalog_replicas()
        self._time_scale = max(layout.testbed.time_scale, 1.0)
        self._request = SyncRegion(
            session=environment.random.getrandbits(62), layout_digest=compute_layout_digest(layout)
        )
        self._last_update: RegionUpdate | None = None
        self._pending: list[_PendingChange] = []
        self._in_flight: list[_PendingChange] = []
        self._call_id: int | None = None
        self._updated_ns = self._due_ns = self._first_call_ns = environment.read_clock() + delay_ns
        self._time_ns = 0
        # When the call in flight was first sent, and the last one whose batch has committed.
        self._sent_ns = self._due_ns
        self._lease_start_ns: int | None = None

    @property
    def silence_ns(self) -> int:
        return self._environment.read_clock() - self._updated_ns

    def holds_lease(self, credential_version: int) -> bool:
        """Return whether the last update is at most `SCHEDULER_LEASE_S` out of date, and has `credential_version`."""
        if self._lease_start_ns is None or self._last_update is None or self._listener.is_map_changing:
            return False
        age_ns = self._environment.read_clock() - self._lease_start_ns
        return age_ns < SCHEDULER_LEASE_S * SECOND and self._last_update.user_version == credential_version

    def read_log_time(self) -> int:
        """Return an estimate that never decreases."""
        self._time_ns = max(self._time_ns, (self._last_update.time_ns if self._last_update else 0) + self.silence_ns)
        return self._time_ns

    def propose(
        self,
        change: Change | None,
        on_commit: Callable[[AdmissionOutcome | None], None] | None = None,
        on_abort: Callable[[], None] | None = None,
    ) -> None:
        """Add `change` to the next batch. None is a read barrier. Without a callback, it may wait for an interval."""
        self._pending.append(_PendingChange(change, on_commit, on_abort))
        if on_commit is not None:
            self.request_sync()

    def request_sync(self) -> None:
        self._due_ns = max(self._environment.read_clock(), self._first_call_ns)

    def advance(self) -> int:
        now_ns = self._environment.read_clock()
        if self._call_id is None and now_ns >= self._due_ns:
            self._due_ns = now_ns + round((SYNC_INTERVAL_NS if self.epoch else STANDBY_INTERVAL_NS) * self._time_scale)
            self._request, self._sent_ns = self._build_request(), now_ns
            self._send_request()
        return self._due_ns if self._call_id is None else now_ns + STANDBY_INTERVAL_NS

    def close(self) -> None:
        """Abort every change. Those in flight may still commit."""
        if self._call_id is not None:
            self._client.cancel(self._call_id)
        for pending in self._in_flight + self._pending:
            if pending.on_abort is not None:
                pending.on_abort()

    def _build_request(self) -> SyncRegion:
        if (last := self._last_update) is None:
            return self._request
        record_count = 0
        for pending in self._pending:
            if record_count >= _MAX_BATCH_RECORD_COUNT:
                self.request_sync()
                break
            record_count += len(pending.change.records) if isinstance(pending.change, AdmitRecords) else 1
            self._in_flight.append(pending)
        del self._pending[: len(self._in_flight)]
        changes = [pending.change for pending in self._in_flight if pending.change is not None]
        batch = RegionBatch(self.region, self.epoch, last.sequence + 1, changes)
        return SyncRegion(
            session=self._request.session,
            layout_digest=self._request.layout_digest,
            epoch=self.epoch,
            batch=encode_command(batch) if self._in_flight else None,
            report=self._listener.build_report(),
            known_revision=last.revision,
            known_user_version=last.user_version,
            known_tick=last.tick,
            known_device_version=last.device_version,
        )

    def _send_request(self) -> None:
        self._call_id = self._client.call(
            self._replicas, self._request, RegionUpdate | str | None, self._handle_result, _CALL_TIMEOUT_NS
        )

    def _handle_result(self, update: object) -> None:
        self._call_id, last = None, self._last_update
        if isinstance(update, RegionUpdate) and (last is None or self._follows(update, last)):
            self._accept_update(update)
        elif isinstance(update, Exception):
            self._send_request()
        elif last is not None:
            self._listener.handle_session_end()
        else:
            self.active_node = update if isinstance(update, str) else None

    def _follows(self, update: RegionUpdate, last: RegionUpdate) -> bool:
        """A deposed leader or a restored backup can answer from an earlier state."""
        return update.sequence == last.sequence + bool(self._in_flight) and update.revision >= last.revision

    def _accept_update(self, update: RegionUpdate) -> None:
        if self._last_update is None:
            self.request_sync()
        elif self._in_flight:
            self._lease_start_ns = self._sent_ns
        elif update.user_version != self._last_update.user_version:
            # A response without a batch may come from a deposed leader.
            self._lease_start_ns = None
        self.epoch, self._last_update, self._updated_ns = update.epoch, update, self._environment.read_clock()
        committed, self._in_flight, outcomes = self._in_flight, [], iter(update.outcomes)
        results = [next(outcomes) if isinstance(pending.change, AdmitRecords) else None for pending in committed]
        changes = zip((pending.change for pending in committed), results, strict=True)
        self._listener.handle_update(update, [(change, result) for change, result in changes if change is not None])
        for pending, result in zip(committed, results, strict=True):
            if pending.on_commit is not None:
                pending.on_commit(result)
