"""Sends the cluster map to every node, and takes a change through its phases. See journal/cluster-map.md.

A change is stored in the map, so any leader continues it. The log is the only source of the map. A node that has a
version of an abandoned history gets the log's map under a later version; see journal/map-authority.md.
"""

import logging
from collections.abc import Callable, Iterator, Mapping
from typing import Final

from msgspec.structs import replace

from qlease.catalog.leader import CatalogLeader
from qlease.catalog.state.machine import CatalogState, encode_command
from qlease.model.errors import ConflictError, InvalidInputError, SupersededError
from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.catalog_api import ChangeMap, MapProgress
from qlease.protocol.cluster_map import (
    UNKNOWN_VERSION,
    Address,
    ClusterMap,
    CommitMap,
    MapChange,
    MapProbe,
    MapStatus,
    decode_map,
    encode_map,
)
from qlease.protocol.layout import Layout, get_group_name, get_node_index, get_role
from qlease.protocol.layout_changes import derive_next_layout
from qlease.protocol.layout_history import AddTestbed, TestbedVersion
from qlease.protocol.map_edits import REPAIR_DESCRIPTION, replace_members, undo_change
from qlease.protocol.quorum import MembershipStatus
from qlease.raft.replica import Replica
from qlease.runtime.map_follower import MapFollower
from qlease.scheduler.placement.planner import load_policy

# The durations are in ticks, which stretch with `time_scale`.
_TICK_NS: Final = 100 * MILLISECOND
# A node that has the map, or is silent, is probed this often, in case it has restarted without its cache.
_CYCLE_TICKS: Final = 10
_MAX_ROUTINE_PROBES_PER_TICK: Final = 16
# Where that limit applies, a node with nothing to report is probed in only one of this many cycles.
_SETTLED_CYCLE_FACTOR: Final = 5
# A change does not wait longer for a node that may be dead. The node gets the map when it answers again.
_SILENT_TICKS: Final = 20
# The shards fetch the heralds of the replaced workers from the old relays within this time.
_HERALD_FETCH_TICKS: Final = 20
# A gateway that gets no probe asks for the map within this time, together with its credentials.
_GATEWAY_REFRESH_TICKS: Final = 20
# The run numbers that the shards may still assign before they commit the next generation.
_RUN_MARGIN: Final = 1 << 16
_MAX_LISTED_NODE_COUNT: Final = 10

# Takes the map, the seconds of silence of each node that does not answer, and the report of each group's leader.
RepairPlanner = Callable[[ClusterMap, Mapping[str, float], Mapping[str, MembershipStatus]], ClusterMap | None]
# Takes the map and the next layout, and returns the addresses with one for each new node.
NodePlacer = Callable[[ClusterMap, Layout], dict[str, Address]]

_logger = logging.getLogger(__name__)


class MapController:
    """Runs in every catalog replica. One without a leader sends its map too, because its peers may wait for that."""

    def __init__(
        self, maps: MapFollower, replica: Replica, state: CatalogState, get_leader: Callable[[], CatalogLeader | None]
    ) -> None:
        self.maps = maps
        self.statuses: dict[str, MapStatus] = {}
        # A deployment sets these two. Its nodes are then probed even if the map has never changed.
        self.plan_repair: RepairPlanner | None = None
        self.place_nodes: NodePlacer | None = None
        self._replica = replica
        self._environment = replica.environment
        self._state = state
        self._get_leader = get_leader
        self._tick_ns = round(_TICK_NS * max(maps.current.layout.testbed.time_scale, 1.0))
        self._next_tick_ns = self._environment.read_clock()
        self._tick = self._ready_tick_count = 0
        self._is_proposing = False
        self._planned_repair: ClusterMap | None = None
        self._names = maps.current.list_node_names()
        self._encoded_map = b""
        self._committed_map = ClusterMap(0, maps.current.layout.origin or maps.current.layout)
        # The highest version that a node has reported, and that was later than this replica's.
        self._max_foreign_version = 0
        # By node, the tick of the first unanswered probe.
        self._probe_ticks: dict[str, int] = {}
        maps.has_policy = can_load_policy
        maps.handle_status = self._handle_status
        maps.subscribe(self._handle_map)

    def advance(self) -> int:
        now_ns, committed = self._environment.read_clock(), self.get_committed_map()
        is_needed = self.maps.current.version or self.plan_repair
        if not is_needed or self._replica.leader not in (None, self._environment.name):
            self.statuses.clear()
            self._probe_ticks.clear()
            self._ready_tick_count = 0
            return now_ns + 60 * SECOND
        if now_ns >= self._next_tick_ns:
            self._next_tick_ns, self._tick = now_ns + self._tick_ns, self._tick + 1
            is_current = self.maps.current.identity == committed.identity
            if is_current or not self._replica.is_leader:
                self._probe_nodes()
            if (leader := self._get_leader()) is not None and not self._is_proposing:
                if not self._is_map_reconciled():
                    self._reconcile_map()
                    return self._next_tick_ns
                self._stop_outgoing_replicas()
                self._continue_change(leader)
                if self._tick % _CYCLE_TICKS == 0 and not self._is_proposing:
                    self._repair_groups()
        return self._next_tick_ns

    def get_committed_map(self) -> ClusterMap:
        """Return the map of the applied log, after offering it to this node. At version 0 it is the cluster file's."""
        stored, is_leader = self._state.stored_map, self._replica.is_leader
        if stored.version > self._committed_map.version:
            self._committed_map = decode_map(stored.encoded_map)
        if stored.version:
            self.maps.offer_map(self._committed_map, is_authoritative=is_leader)
        if self.maps.current.identity != self._committed_map.identity:
            return self._committed_map
        if is_leader:
            self.maps.confirm_map()
        return self.maps.current

    def encode_unknown_map(self, known_identity: tuple[int, int] | None) -> bytes:
        """Return the response to `GetMap`."""
        return b"" if (committed := self.get_committed_map()).identity == known_identity else encode_map(committed)

    def propose_first_map(self) -> None:
        """Begin an empty log with this node's map. The other groups may have outlived the catalog's data."""
        if self.maps.current.version > self._state.stored_map.version:
            self.propose_map(self.maps.current)

    def is_silent(self, name: str) -> bool:
        return self._tick - self._probe_ticks.get(name, self._tick) >= _SILENT_TICKS

    def build_progress(self) -> MapProgress:
        if (change := (current := self.maps.current).change) is None:
            blockers = [*self._describe_unsettled_groups(groups := self._list_groups())]
            blockers += _describe_nodes("declared lost and not yet replaced:", self._list_lost_members(groups))
            return MapProgress(current.version, *((REPAIR_DESCRIPTION, "switching", blockers) if blockers else ()))
        return MapProgress(current.version, change.description, change.phase, [*self._list_blockers(current, change)])

    def begin_change(self, request: ChangeMap) -> None:
        """Propose the first map of `request`. A request for the present layout aborts a change that is `starting`."""
        current, desired = self.get_committed_map(), decode_map(request.encoded_map)
        self._state.authorize_caller(request.caller_token_hash)
        if self._is_proposing or desired.version != current.version or not self._is_map_reconciled():
            raise SupersededError(f"the cluster map is no longer at version {desired.version}")
        if current.change is not None:
            if current.change.phase != "starting" or desired.layout != current.layout:
                raise ConflictError(
                    f"the change `{current.change.description}` is in progress; wait until it has finished"
                )
            if _updates_testbed(current):
                raise ConflictError("a version of the testbed cannot be withdrawn; update the testbed again afterwards")
            self.propose_map(undo_change(current))
            return
        load_policy(desired.layout.settings.placement)
        self._check_unfinished_programs(current.layout.public_testbed, desired.layout.public_testbed)
        layout, addresses = derive_next_layout(current.layout, desired.layout), desired.addresses
        change = replace(desired.change or MapChange(request.description, "starting", layout), other_layout=layout)
        if self.place_nodes is not None and layout.testbed_version != current.layout.testbed_version:
            # A gateway requests this change, and it does not choose hosts.
            addresses = self.place_nodes(replace(current, addresses=addresses), layout)
        self.propose_map(
            replace(
                current, addresses=addresses, hosts=desired.hosts, change=None if layout == current.layout else change
            )
        )

    def propose_map(self, cluster_map: ClusterMap) -> None:
        """Commit `cluster_map` in this replica's history, under a version that no node is known to have."""

        def finish(_: object = None) -> None:
            self._is_proposing, self._next_tick_ns = False, self._environment.read_clock()

        version = 1 + max(cluster_map.version, self.maps.current.version, self._max_foreign_version)
        encoded_map = encode_map(replace(cluster_map, version=version, history_id=self._get_history_id()))
        self._is_proposing = True
        command = CommitMap(version, encoded_map, cluster_map.layout.protocol_version)
        self._replica.propose(encode_command(command), finish, finish)

    def _get_history_id(self) -> int:
        return self._replica.storage.superblock.history_id

    def _is_map_reconciled(self) -> bool:
        """Return whether this node has the log's map, which is of the present history and replaces every node's."""
        version, history_id = identity = self._committed_map.identity
        is_own_history = not version or history_id == self._get_history_id()
        return is_own_history and identity == self.maps.current.identity and version >= self._max_foreign_version

    def _reconcile_map(self) -> None:
        """Only `cluster up` and a forced recovery write a map of the present history that the log lacks."""
        committed, current = self.get_committed_map(), self.maps.current
        is_operators = current.history_id == self._get_history_id() and current.version > committed.version
        _logger.info("committing version %d of the map again", (current if is_operators else committed).version)
        self.propose_map(current if is_operators else committed)

    def _check_unfinished_programs(self, present: TestbedSpec, desired: TestbedSpec) -> None:
        """Raise `ConflictError` if a program could not continue on the devices of `desired`."""
        if self._state.programs and desired.pair_lifetime_ms > present.pair_lifetime_ms:
            raise ConflictError(
                "pair_lifetime_ms can rise only while no program runs or waits, because the "
                f"{len(self._state.programs)} unfinished programs must use no pair beyond their own lifetime"
            )
        for program_id, processor in self._list_pinned_programs(present, desired).items():
            raise ConflictError(
                f"program {program_id} is pinned to processor {processor}, which the update removes; "
                "wait until it has finished, or cancel it"
            )

    def _list_pinned_programs(self, present: TestbedSpec, desired: TestbedSpec) -> dict[str, int]:
        """Return the highest pinned processor of each unfinished program that has one which `desired` lacks."""
        records = self._state.programs.values() if desired.processor_count < present.processor_count else ()
        processors = {record.program_id: max(record.demand.pinned_processors or [0]) for record in records}
        return {key: processor for key, processor in processors.items() if processor >= desired.processor_count}

    def _handle_map(self, cluster_map: ClusterMap) -> None:
        names, self._names = self._names, cluster_map.list_node_names()
        self._encoded_map, self._ready_tick_count = encode_map(cluster_map), 0
        if self._replica.is_leader:
            # A removed node passes the map to its supervisor.
            for name in dict.fromkeys(names + self._names):
                self._send_probe(name, has_map=True)
        self.statuses = {name: self.statuses[name] for name in self._names if name in self.statuses}
        self._probe_ticks = {name: self._probe_ticks[name] for name in self._names if name in self._probe_ticks}

    def _handle_status(self, sender: str, status: MapStatus) -> None:
        version, history_id = self.maps.current.identity
        if status.version == UNKNOWN_VERSION and self._replica.is_leader and self._is_map_reconciled():
            # The node has asked for a probe, and serves nothing until then.
            self._send_probe(sender, has_map=True)
        elif status.version > version or (status.version == version and status.history_id not in (None, history_id)):
            self._max_foreign_version = max(self._max_foreign_version, status.version)
            status = MapStatus(UNKNOWN_VERSION, status.max_protocol_version)
        self.statuses[sender] = status
        self._probe_ticks.pop(sender, None)

    def _probe_nodes(self) -> None:
        current = self.maps.current
        cycle = max(_CYCLE_TICKS, len(self._names) // _MAX_ROUTINE_PROBES_PER_TICK)
        for index, name in enumerate(self._names):
            is_behind = name in self.statuses and self.statuses[name].version < current.version
            is_awaited = (is_behind or current.change is not None) and not self.is_silent(name)
            if is_awaited or self._is_probe_due(name, self._tick - index, cycle):
                self._send_probe(name, is_behind)

    def _is_probe_due(self, name: str, tick: int, cycle: int) -> bool:
        if tick % cycle:
            return False
        status = None if name in self._probe_ticks else self.statuses.get(name)
        is_settled = status is not None and (status.membership is None or status.membership.is_settled)
        return not (is_settled and cycle > _CYCLE_TICKS and tick % (cycle * _SETTLED_CYCLE_FACTOR))

    def _send_probe(self, name: str, has_map: bool) -> None:
        self._probe_ticks.setdefault(name, self._tick)
        version, history_id = identity = self.maps.current.identity
        is_authoritative = self._replica.is_leader and identity == self._committed_map.identity
        probe = MapProbe(version, self._encoded_map if has_map and version else None, history_id, is_authoritative)
        self.maps.send_probe(name, probe)

    def _continue_change(self, leader: CatalogLeader) -> None:
        change = (current := self.maps.current).change
        if (target := current.target_layout).testbed_version == self._state.layouts.last_version + 1:
            devices = (
                target.testbed,
                target.processor_workers,
                target.link_workers,
                target.declared_testbed,
                target.device_version,
            )
            self._replica.propose(encode_command(AddTestbed(TestbedVersion(target.testbed_version, *devices))))
        if leader.scheduler is not None:
            leader.scheduler.admission.conditions.target_processor_count = target.public_testbed.processor_count
        if change is None or self._is_proposing:
            return
        if self.place_nodes is not None and not current.addresses.keys() >= set(target.list_node_names()):
            # Release 0.7.0 has begun a testbed update without hosts for the new schedulers.
            self.propose_map(replace(current, addresses=self.place_nodes(current, target)))
            return
        self._ready_tick_count = 0 if any(self._list_blockers(current, change)) else self._ready_tick_count + 1
        if self._ready_tick_count <= self._count_waiting_ticks(current, change):
            return
        if current.layout.shard_count != change.other_layout.shard_count:
            current = replace(current, credential_version=self._state.credential_version)
        if change.phase == "switching":
            _logger.info("finished the change `%s`", change.description)
            self.propose_map(replace(current, change=None))
            return
        layout = change.other_layout
        if layout.generation != current.layout.generation:
            next_runs = [shard.status.next_run for shard in leader.shards if shard.status]
            layout = replace(layout, first_run=max(current.layout.first_run, *next_runs) + _RUN_MARGIN)
        _logger.info("switching to the layout of the change `%s`", change.description)
        switching = replace(change, phase="switching", other_layout=current.layout)
        self.propose_map(replace(current, layout=layout, change=switching))

    def _count_waiting_ticks(self, current: ClusterMap, change: MapChange) -> int:
        """Return for how long the phase of `change` continues without a blocker."""
        if change.phase == "starting":
            # By then, each scheduler has the map or has stopped, and its last pinned programs are blockers.
            counts = [layout.public_testbed.processor_count for layout in (current.layout, change.other_layout)]
            return _SILENT_TICKS * (counts[1] < counts[0])
        is_new_testbed = current.layout.testbed_version != change.other_layout.testbed_version
        has_old_gateway = is_new_testbed and any(map(self.is_silent, current.layout.list_gateways()))
        has_old_heralds = _moves_heralds(current.layout, change.other_layout)
        return max(_HERALD_FETCH_TICKS * has_old_heralds, _GATEWAY_REFRESH_TICKS * has_old_gateway)

    def _stop_outgoing_replicas(self) -> None:
        if not (names := self.maps.current.outgoing_replicas):
            return
        settled_groups = {group for group, report in self._list_groups().items() if report.is_settled}
        if settled_groups.issuperset(map(get_group_name, names)):
            _logger.info("finished the repair: %s have left their groups", ", ".join(names))
            self.propose_map(replace(self.maps.current, outgoing_replicas=()))

    def _repair_groups(self) -> None:
        if self.plan_repair is None:
            if names := sorted(self._list_lost_members(self._list_groups())):
                _logger.warning("replacing %s, which their groups have removed", ", ".join(names))
                self.propose_map(replace_members(self.maps.current, names))
            return
        silences_s = {
            name: max(self._tick - self._probe_ticks.get(name, self._tick), 1) * _TICK_NS / SECOND
            for name in self._names
            if self.is_silent(name) or name not in self.statuses
        }
        try:
            repaired = self.plan_repair(current := self.maps.current, silences_s, self._list_groups())
        except ConflictError as error:
            _logger.error("cannot replace a dead host: %s", error.message)
            return
        is_confirmed, self._planned_repair = repaired == self._planned_repair, repaired
        if repaired is None:
            return
        names = sorted(set(repaired.layout.list_replicas()).difference(current.layout.list_replicas()))
        if is_confirmed:
            _logger.warning("repairing a host with the new replicas %s", ", ".join(names))
            self.propose_map(repaired)
            return
        # The chosen host may have died since its last answer. It counts as silent until it answers again.
        for name in self._names:
            if repaired.addresses[name].host == repaired.addresses[names[0]].host:
                self.statuses.pop(name, None)
                self._send_probe(name, has_map=False)

    def _list_groups(self) -> dict[str, MembershipStatus]:
        """Return the report of each group whose leader has the present map."""
        return {
            get_group_name(name): status.membership
            for name, status in self.statuses.items()
            if status.membership and status.version == self.maps.current.version and not self.is_silent(name)
        }

    def _describe_unsettled_groups(self, groups: Mapping[str, MembershipStatus]) -> Iterator[str]:
        yield from _describe_nodes("catching up:", {name for item in groups.values() for name in item.learners})
        names = {name for item in groups.values() for name in item.voters if name not in item.target}
        yield from _describe_nodes("not yet removed:", names.union(self.maps.current.outgoing_replicas))

    def _list_lost_members(self, groups: Mapping[str, MembershipStatus]) -> set[str]:
        """Return the replicas of the layout that their `groups` will not take, because they have removed that name."""
        layout = self.maps.current.layout
        names = (name for name in layout.list_replicas() if get_group_name(name) in groups)
        return {name for name in names if name not in groups[get_group_name(name)].target}

    def _list_blockers(self, current: ClusterMap, change: MapChange) -> Iterator[str]:
        """Describe each condition of the next phase that does not hold yet."""
        layout, other = current.layout, change.other_layout
        statuses = {name: item for name, item in self.statuses.items() if item.version == current.version}
        if change.phase == "starting":
            # A spare may be on a host that is not deployed yet.
            new_names = {name for name in self._names if get_role(name) != "spare"} - set(layout.list_node_names())
            if _updates_testbed(current):
                # Nothing aborts this change, and a region needs only one of its schedulers.
                new_names = {name for name in new_names if not self.is_silent(name)}
            yield from _describe_nodes("no answer from the new nodes", new_names - statuses.keys())
            if (policy := other.settings.placement) != layout.settings.placement:
                names = {name for name in self._names if get_role(name) in ("catalog", "scheduler")}
                names = {name for name in names if name in statuses or not self.is_silent(name)}
                names -= {name for name, item in statuses.items() if not item.lacks_policy}
                yield from _describe_nodes(f"the placement policy {policy} is not loaded by", names)
            if program_ids := self._list_pinned_programs(layout.public_testbed, other.public_testbed):
                yield from _describe_nodes("a removed processor has the pinned programs", set(program_ids))
            if other.protocol_version != layout.protocol_version:
                able_names = {
                    name for name, item in statuses.items() if item.max_protocol_version >= other.protocol_version
                }
                yield from _describe_nodes(
                    f"no support for version {other.protocol_version} from", {*self._names} - able_names
                )
            if (other.generation, other.testbed_version) != (layout.generation, layout.testbed_version):
                leader = self._get_leader()
                reachable = {
                    shard.index
                    for shard in (leader.shards if leader else ())
                    if shard.status
                    and shard.is_reachable
                    and shard.status.last_testbed_version >= other.testbed_version
                }
                yield from _describe_nodes(
                    "no current status from", {f"ledger-{i}" for i in {*range(layout.shard_count)} - reachable}
                )
        else:
            names = {name for name in layout.list_node_names() if not self.is_silent(name)}
            yield from _describe_nodes("the map has not reached", names - statuses.keys())
            if groups := set(map(get_group_name, set(layout.list_replicas()) ^ set(other.list_replicas()))):
                reports = {group: report for group, report in self._list_groups().items() if group in groups}
                yield from self._describe_unsettled_groups(reports)
                # A dead host's successor may need `add-host`, which waits for this change. The command waits for both.
                names = self._list_lost_members(reports)
                names = {name for name in names if self.plan_repair is None or not self.is_silent(name)}
                yield from _describe_nodes("not yet replaced:", names)
                groups -= {group for group, report in reports.items() if report.is_settled}
                yield from _describe_nodes("the new members are not committed in", groups)
        if _moves_heralds(layout, other):
            shards = {get_node_index(name) for name, status in statuses.items() if status.is_committed}
            missing = {f"ledger-{shard}" for shard in range(current.target_layout.shard_count) if shard not in shards}
            yield from _describe_nodes("no leader has committed the map in", missing)


def can_load_policy(layout: Layout) -> bool:
    try:
        load_policy(layout.settings.placement)
    except InvalidInputError:
        return False
    return True


def _updates_testbed(cluster_map: ClusterMap) -> bool:
    return cluster_map.target_layout.testbed_version != cluster_map.layout.testbed_version


def _moves_heralds(layout: Layout, other: Layout) -> bool:
    """Return whether the workers start again between the two layouts, with other devices, relays or messages."""
    keys = [(item.generation, item.list_relays(), item.protocol_version) for item in (layout, other)]
    return keys[0] != keys[1]


def _describe_nodes(condition: str, names: set[str]) -> Iterator[str]:
    if names:
        rest = f" and {len(names) - _MAX_LISTED_NODE_COUNT} more" if len(names) > _MAX_LISTED_NODE_COUNT else ""
        yield f"{condition} {', '.join(sorted(names)[:_MAX_LISTED_NODE_COUNT])}{rest}"
