"""The leader's side of the regions' sessions."""

import logging
from collections.abc import Iterable
from dataclasses import dataclass, field

from qlease.catalog.planning.reports import (
    Backlog,
    ClusterConditions,
    DeviceLoads,
    DeviceState,
    ProgramCounts,
    add_values,
)
from qlease.catalog.refusal_log import RefusalLog
from qlease.catalog.regional.messages import (
    MAX_SILENT_TICK_COUNT,
    RegionReport,
    RegionUpdate,
    SyncRegion,
    Usage,
    compute_layout_digest,
)
from qlease.catalog.state.machine import CatalogState, encode_command
from qlease.catalog.state.regions import AssignRegion
from qlease.protocol.catalog_api import User
from qlease.protocol.layout import Layout, get_node_index
from qlease.protocol.node import Kind
from qlease.raft.replica import Replica
from qlease.runtime.rpc.requests import Reply

# A region returns to its preferred node once that has called throughout this many ticks.
_RETURN_TICK_COUNT = 20
# A standby counts as having failed after this many ticks without a call.
_STANDBY_TICK_COUNT = 8
# A new scheduler is silent while it restores its table, for this many ticks and one more per so many records.
_RESTORATION_TICK_COUNT = 4
_RESTORED_RECORDS_PER_TICK = 40
# While most schedulers, and at least this many, are about to count as silent, the fault is probably the leader's. They
# then get this many ticks.
_MIN_COMMON_SILENCE_COUNT = 3
_COMMON_SILENCE_TICK_COUNT = 12
_SYNC_REQUEST = bytes([Kind.CATALOG])

_logger = logging.getLogger(__name__)


@dataclass
class _Region:
    """`heard_tick` is that of its scheduler's last call, and `preferred_ticks` the span of its first node's calls.

    A scheduler makes no further call while its last batch `is_committing`.
    """

    nodes: list[str]
    heard_tick: int = 0
    preferred_ticks: tuple[int, int] = (0, 0)
    is_assigning: bool = False
    is_committing: bool = False
    renewed_ids: set[str] = field(default_factory=set)
    backlog: Backlog = field(default_factory=Backlog)
    usage_s: Usage = field(default_factory=lambda: ({}, {}))
    counts: ProgramCounts | None = None
    loads: DeviceLoads | None = None


class RegionDirectory:
    """Counts the leader's ticks, so a stall of this process is no node's silence. `backlog` sums the regions'."""

    def __init__(self, replica: Replica, state: CatalogState, layout: Layout, refusal_log: RefusalLog) -> None:
        self.backlog = Backlog()
        self._replica = replica
        self._state = state
        self._layout = layout
        self._refusal_log = refusal_log
        self._layout_digest = compute_layout_digest(layout)
        self._regions = [_Region(layout.rank_schedulers(region)) for region in range(layout.region_count)]
        self._usage_s: Usage = ({}, {})
        self._devices = DeviceState()
        self._conditions: ClusterConditions | None = None
        # A random origin keeps the ticks and versions of two leaders apart.
        self._first_tick = self._device_version = replica.generate_id() >> 2
        self._tick = 0
        self._max_silent_tick_count = MAX_SILENT_TICK_COUNT
        self._user_version, self._users, self._quota_users = -1, list[User](), set[str]()

    def list_counts(self) -> list[ProgramCounts]:
        return [region.counts for region in self._regions if region.counts]

    def list_loads(self) -> list[DeviceLoads]:
        return [region.loads for region in self._regions if region.loads]

    def renew_admissions(self, program_ids: Iterable[str]) -> None:
        for program_id in program_ids:
            if (record := self._state.programs.get(program_id)) is not None and record.region < len(self._regions):
                self._regions[record.region].renewed_ids.add(program_id)

    def run_tick(self, conditions: ClusterConditions) -> None:
        """Ask the standbys of a silent region to call. The first that does takes it over."""
        self._tick, self._conditions = self._tick + 1, conditions
        for region in self._regions:
            if region.is_committing:
                region.heard_tick = max(region.heard_tick, self._tick - 1)
        self._update_silence_limit()
        for index, region in enumerate(self._regions):
            for node in region.nodes:
                if self._is_vacant(index, node):
                    self._replica.environment.send(node, _SYNC_REQUEST)

    def set_devices(self, devices: DeviceState) -> None:
        self._devices, self._device_version = devices, self._device_version + 1
        self._state.regions.changed_regions.update(range(len(self._regions)))

    def notify_regions(self) -> None:
        """Ask the schedulers whose records another writer has changed to call."""
        table = self._state.regions
        for region in sorted(table.changed_regions & table.assignments.owners.keys()):
            self._replica.environment.send(table.assignments.owners[region].node, _SYNC_REQUEST)
        table.changed_regions.clear()

    def handle_sync(self, request: SyncRegion, reply: Reply) -> None:
        index, assignments = get_node_index(reply.sender), self._state.regions.assignments
        is_current = assignments.processor_regions == self._layout.processor_regions
        if not is_current or request.layout_digest != self._layout_digest:
            reply.send(None)
            return
        region, owner = self._regions[index], assignments.owners.get(index)

        def send_update() -> None:
            reply.send(self._build_update(index, request))

        def finish_batch(_: object) -> None:
            region.is_committing = False
            send_update()

        if owner is not None and owner.session == request.session:
            region.heard_tick = self._tick if request.epoch else self._compute_restoration_end(index)
            if request.batch is None:
                send_update()
            else:
                region.is_committing = True
                self._replica.propose(request.batch, finish_batch, lambda: reply.redirect(None))
        elif not request.epoch and self._may_take_over(index, reply.sender):

            def finish_assignment(_: object) -> None:
                region.is_assigning, region.heard_tick = False, self._compute_restoration_end(index)
                send_update()

            _logger.info("assigning region %d to %s", index, reply.sender)
            region.is_assigning = True
            command = encode_command(AssignRegion(index, reply.sender, request.session))
            self._replica.propose(command, finish_assignment, lambda: reply.redirect(None))
        else:
            reply.send(owner and owner.node)

    def _update_silence_limit(self) -> None:
        """A region without a scheduler does not count, so the regions of a new cluster get theirs at once."""
        owned = [self._regions[index] for index in self._state.regions.assignments.owners if index < len(self._regions)]
        count = sum(self._tick - region.heard_tick >= MAX_SILENT_TICK_COUNT - 1 for region in owned)
        is_common = count >= max(len(self._regions) // 2 + 1, _MIN_COMMON_SILENCE_COUNT)
        self._max_silent_tick_count = _COMMON_SILENCE_TICK_COUNT if is_common else MAX_SILENT_TICK_COUNT

    def _compute_restoration_end(self, index: int) -> int:
        record_count = len(self._state.regions.list_records(index))
        return self._tick + _RESTORATION_TICK_COUNT + record_count // _RESTORED_RECORDS_PER_TICK

    def _is_vacant(self, index: int, node: str) -> bool:
        """The first standby gets one tick of precedence, because the planner has left capacity on its host."""
        region, owner = self._regions[index], self._state.regions.assignments.owners.get(index)
        standbys = [name for name in region.nodes if owner is None or name != owner.node]
        return self._tick - region.heard_tick >= self._max_silent_tick_count + (node in standbys[1:])

    def _may_take_over(self, index: int, node: str) -> bool:
        region, owner = self._regions[index], self._state.regions.assignments.owners.get(index)
        if region.is_assigning or node not in region.nodes:
            return False
        if self._is_vacant(index, node) or (owner is not None and owner.node == node):
            return True
        if node != region.nodes[0]:
            return False
        first_tick, last_tick = region.preferred_ticks
        region.preferred_ticks = (
            first_tick if self._tick - last_tick < _STANDBY_TICK_COUNT else self._tick,
            self._tick,
        )
        return owner is None or self._tick - region.preferred_ticks[0] >= _RETURN_TICK_COUNT

    def _build_update(self, index: int, request: SyncRegion) -> RegionUpdate | None:
        table, region = self._state.regions, self._regions[index]
        owner = table.assignments.owners.get(index)
        if owner is None or owner.session != request.session or request.epoch not in (0, owner.epoch):
            return None
        table.changed_regions.discard(index)
        self._update_users()
        records, tick = table.list_records(index), self._first_tick + self._tick
        renewed_ids, region.renewed_ids = sorted(region.renewed_ids), set()
        other_backlog, other_usage_s = self._exchange_report(region, request.report) if request.report else (None, None)
        return RegionUpdate(
            epoch=owner.epoch,
            sequence=owner.sequence,
            outcomes=owner.outcomes if request.batch else [],
            time_ns=self._replica.read_log_time(),
            revision=table.assignments.revision,
            records=[
                record
                for record in records
                if not request.epoch or (record.revision > request.known_revision and record.region == index)
            ],
            holds=[record.build_request() for record in records if record.region != index],
            renewed_ids=renewed_ids,
            other_counts=table.count_other_programs(index, self._quota_users),
            user_version=self._user_version,
            users=None if request.known_user_version == self._user_version else self._users,
            device_version=self._device_version,
            devices=None if request.known_device_version == self._device_version else self._devices,
            tick=tick,
            conditions=None if request.known_tick == tick else self._conditions,
            other_backlog=other_backlog,
            other_usage_s=other_usage_s,
            idle_regions=self._list_idle_regions() if request.report else [],
        )

    def _list_idle_regions(self) -> list[int]:
        return [
            index
            for index, region in enumerate(self._regions)
            if region.counts and region.counts.active_counts == region.counts.running_counts
            if self._tick - region.heard_tick < MAX_SILENT_TICK_COUNT
        ]

    def _update_users(self) -> None:
        """A scheduler needs only the users whose weight or quota differs from the default."""
        if (version := self._state.credential_version) != self._user_version:
            users = self._state.users.values()
            self._users = [user for user in users if user.weight != 1 or user.max_active_programs is not None]
            self._quota_users = {user.name for user in self._users if user.max_active_programs is not None}
            self._user_version = version

    def _exchange_report(self, region: _Region, report: RegionReport) -> tuple[Backlog, Usage | None]:
        """Replace the region's last report in the sums. Return what the sums are without it."""
        region.counts = report.counts
        self._refusal_log.merge_refusals(report.counts.recent_refusals)
        self.backlog.add_backlog(region.backlog, -1)
        other_backlog, region.backlog = self.backlog.copy(), report.backlog
        self.backlog.add_backlog(report.backlog)
        if report.usage_s is None:
            return other_backlog, None
        for totals_s, old_s in zip(self._usage_s, region.usage_s, strict=True):
            add_values(totals_s, old_s, -1)
        other_usage_s, region.usage_s, region.loads = (
            (dict(self._usage_s[0]), dict(self._usage_s[1])),
            report.usage_s,
            report.loads,
        )
        for totals_s, new_s in zip(self._usage_s, report.usage_s, strict=True):
            add_values(totals_s, new_s)
        return other_backlog, other_usage_s
