"""Moves a worker whose node is dead or cut off to a spare or another worker's node, and later back to its home."""

import collections
import logging
from collections.abc import Callable, Mapping, Sequence, Set
from typing import Final

from qlease.catalog.controllers.path_probe import PathProbe
from qlease.catalog.controllers.worker_cuts import WorkerCuts
from qlease.catalog.service import CatalogService
from qlease.catalog.state.machine import encode_command
from qlease.model.time_units import MILLISECOND
from qlease.protocol.layout import Layout, get_node_index, get_role, get_worker_name
from qlease.protocol.ledger_api import ShardStatus, WorkerStatus
from qlease.protocol.node import Environment
from qlease.protocol.ownership import MoveCause, MoveWorker, Owner, OwnerTable, get_owner
from qlease.protocol.relay_choice import list_candidates
from qlease.runtime.router import RoutedNode

# The durations are in ticks, which stretch with `time_scale`.
_TICK_NS: Final = 125 * MILLISECOND
# A node of which no shard has news is probed this often, and is dead after `_DEAD_TICKS` without an answer.
_PROBE_TICKS: Final = 6
_RETRY_TICKS: Final = 2
_DEAD_TICKS: Final = 8
# A worker that a shard reports silent has lost its runs already. If an idle spare answers, it moves after this long.
_SILENT_TICKS: Final = 2
# A live worker moves after this long without a neighbor, its relays or a shard, whose leader may step down sooner.
# Only its home's paths to neighbors are tested while it is away, so it stays away for `_FLAP_TICKS`.
_DISCONNECTED_TICKS: Final = 24
# The nodes of a new cluster start in any order, so one that has never answered gets longer.
_START_TICKS: Final = 80
# A first start compiles the kernel, so that time grows by this multiple of the time until the first node answers.
_START_SPREAD_FACTOR: Final = 2
# A worker that left its home again within `_FLAP_TICKS` of a return stays away for at least `_PENALTY_TICKS`.
_FLAP_TICKS: Final = 480
_PENALTY_TICKS: Final = 80
# Shard leaders and relays get the table this often while a worker is away, in case they are new.
_BROADCAST_TICKS: Final = 16
# A node that has adopted a worker first loads its programs, so it is not replaced for a silence within this time.
_ADOPTION_TICKS: Final = 16
# A busier worker's reports may lag because of its load, which would follow it. It moves only to gain a path.
_MAX_IDLE_BUSY_FRACTION: Final = 0.3
_MAX_NEW_PROBES_PER_TICK: Final = 16
_MAX_WORKERS_PER_NODE: Final = 4

_logger = logging.getLogger(__name__)


class CatalogNode(RoutedNode[CatalogService]):
    """A catalog replica behind its router. Any replica answers lookups, and the leader decides the moves."""

    def __init__(
        self, environment: Environment, layout: Layout, create_service: Callable[[Environment], CatalogService]
    ) -> None:
        super().__init__(environment, layout, create_service)
        self.node.follow_maps(self.maps)
        self._tick_ns = round(_TICK_NS * max(layout.testbed.time_scale, 1.0))
        self._next_tick_ns = self.read_clock()
        self._committed_owners: Mapping[str, Owner] = {}
        self._mover: _WorkerMover | None = None

    def advance(self) -> int:
        service, leader = self.node, self.node.leader
        if leader is None:
            self._mover = None
        elif (now_ns := self.read_clock()) >= self._next_tick_ns:
            self._next_tick_ns = now_ns + self._tick_ns
            if self._mover is None:
                grace_ticks = _START_TICKS - leader.uptime_ns // self._tick_ns
                layout, move_counts = self.maps.current.layout, leader.workers.move_counts
                self._mover = _WorkerMover(self, layout, grace_ticks, leader.avoided_node_ticks, move_counts)
            shards = leader.shards
            statuses = leader.workers.list_statuses(only_fresh=True)
            self._mover.record_silences(leader.workers.silence_reporters)
            self._mover.record_cuts(leader.workers.worker_cuts)
            self._mover.run_tick(statuses, leader.workers.disconnected_workers, [item.get_leader() for item in shards])
            self._mover.replace_silent_workers([item.status for item in shards if item.status and item.is_reachable])
            leader.set_avoided_nodes(self._mover.count_avoided_ticks())
        due_ns = service.advance()
        if service.state.worker_owners is not self._committed_owners:
            self._committed_owners = service.state.worker_owners
            self.merge_owners(self._committed_owners)
        return due_ns if service.leader is None else min(due_ns, self._next_tick_ns)

    def handle_table(self, sender: str, table: OwnerTable) -> None:
        super().handle_table(sender, table)
        # A node that receives nothing still sends requests.
        if self._mover is not None and not table.is_request:
            self._mover.record_answer(sender, table)

    def handle_moves(self, previous_owners: Mapping[str, Owner]) -> None:
        if self._mover is not None:
            for worker, owner in self.owners.items():
                if owner != (previous := get_owner(previous_owners, worker)) and owner.epoch:
                    self._mover.announce_move(previous.node, owner.node)


class _WorkerMover:
    """Lives for one term of leadership. It counts its own ticks, so a stall of this process is no node's silence."""

    def __init__(
        self,
        router: CatalogNode,
        layout: Layout,
        grace_ticks: int,
        avoided_ticks: Mapping[str, int],
        move_counts: Mapping[int, collections.Counter[str]],
    ) -> None:
        self._router = router
        self._move_counts = move_counts
        self._layout = layout
        self._workers = layout.list_workers()
        self._grace_ticks, self._has_heard_node = grace_ticks, False
        self._tick = self._broadcast_tick = 0
        # The tick of each node's last sign of life, and of the first unanswered probe.
        self._heard_ticks: dict[str, int | None] = dict.fromkeys(self._workers + layout.list_spares())
        self._probe_ticks: dict[str, int] = {}
        self._reported_nodes: Set[str] = set()
        self._shard_leaders: Sequence[str] = ()
        # The tick of each node's last answer, and by silent node, that of the first probe that it has not answered.
        self._answer_ticks: dict[str, int] = {}
        self._silent_probe_ticks: dict[str, int] = {}
        # For each worker, the epoch of it that its home last knew, and the tick of its last return.
        self._home_epochs: dict[str, int] = {}
        self._return_ticks: dict[str, int] = {}
        self._earliest_return_ticks: dict[str, int] = {}
        self._proposed_workers: dict[str, str] = {}
        self._move_ticks: dict[str, int] = {}
        # By worker, the last tick in which it was busy or silent, and in which its home answered only after its move.
        self._busy_ticks: dict[str, int] = {}
        self._late_answer_ticks: dict[str, int] = {}
        # By worker, a count that rises in each tick in which it is disconnected, and falls in any other.
        self._disconnected_ticks: collections.Counter[str] = collections.Counter()
        # By such a worker, the last cause, and whether it was busy then.
        self._causes: dict[str, tuple[MoveCause, bool]] = {}
        # By node that a disconnected worker has left, the tick until which it is the last choice.
        self._avoided_until_ticks = dict(avoided_ticks)
        # By disconnected worker, the tick until which it moves only to a node that has more paths than its present one.
        self._settled_until_ticks: dict[str, int] = {}
        # By worker and shard, the last tick in which the shard reported it silent.
        self._silence_ticks: collections.defaultdict[str, dict[int, int]] = collections.defaultdict(dict)
        self._cuts = WorkerCuts(layout.parent_workers, _DISCONNECTED_TICKS)
        self._path_probes: dict[str, PathProbe] = {}
        # By worker, the neighbors that it needed when it last left its home, and the test of its return.
        self._lost_peers: dict[str, Set[str]] = {}
        self._home_probes: dict[str, PathProbe] = {}
        self._rejected_adopters: dict[str, set[str]] = {}

    def count_avoided_ticks(self) -> dict[str, int]:
        """Return, by avoided node, the number of ticks for which it remains so."""
        return {node: tick - self._tick for node, tick in self._avoided_until_ticks.items() if tick > self._tick}

    def record_silences(self, silence_reporters: Mapping[int, Set[int]]) -> None:
        for worker, shards in silence_reporters.items():
            self._silence_ticks[get_worker_name(worker)].update(dict.fromkeys(sorted(shards), self._tick))
            self._busy_ticks[get_worker_name(worker)] = self._tick

    def record_cuts(self, cuts: Set[frozenset[int]]) -> None:
        """A dead or starting node explains the cuts of its workers."""

        def is_running(worker: str) -> bool:
            node = get_owner(self._router.owners, worker).node
            return not (self._is_dead(node) or self._is_starting(node))

        named_cuts = (set(map(get_worker_name, cut)) for cut in cuts)
        self._cuts.run_tick(cut for cut in named_cuts if all(map(is_running, cut)))

    def record_answer(self, sender: str, table: OwnerTable) -> None:
        for probe in (*self._path_probes.values(), *self._home_probes.values()):
            probe.record_answer(sender, table.origin)
        if (node := table.origin or sender) in self._heard_ticks:
            self._record_life(node, self._tick)
            self._answer_ticks[node] = self._tick
            self._silent_probe_ticks.pop(node, None)
            self._home_epochs[node] = epoch = get_owner(table.owners, node).epoch
            owner = get_owner(self._router.owners, node)
            if self._proposed_workers.get(node, owner.node if epoch < owner.epoch else node) != node:
                self._late_answer_ticks[node] = self._tick

    def announce_move(self, old_node: str, new_node: str) -> None:
        self._broadcast_tick = self._tick
        for node in (old_node, new_node):
            self._router.send_table(node, is_request=True)
        self._broadcast_table()

    def replace_silent_workers(self, shard_statuses: Sequence[ShardStatus]) -> None:
        """Probe the nodes of the silent workers and as many idle spares. Call this after each `run_tick`.

        The spare's answer shows that the fault is neither this replica's nor that of the whole network.
        """
        router, nodes = self._router, self._list_worker_nodes()
        silent_workers = {get_worker_name(index) for status in shard_statuses for index in status.silent_workers}
        unusable = {*(nodes | self._proposed_workers).values(), *self.count_avoided_ticks()}
        spares = [name for name in self._layout.list_spares() if name not in unusable and self._is_alive(name)]
        workers = [worker for worker in nodes if worker in silent_workers and worker not in self._proposed_workers]
        probe_ticks, self._silent_probe_ticks = self._silent_probe_ticks, {}
        # The least recent answers come first, so that workers that only a shard cannot hear delay no dead one.
        workers.sort(key=lambda worker: self._answer_ticks.get(nodes[worker], 0) * (nodes[worker] not in probe_ticks))
        for worker, spare in zip(workers, spares, strict=False):
            node = nodes[worker]
            first_tick = self._silent_probe_ticks[node] = probe_ticks.get(node, self._tick)
            is_overdue = self._tick - first_tick >= _SILENT_TICKS and not self._is_starting(node)
            is_adopting = self._tick - self._move_ticks.get(worker, -_ADOPTION_TICKS) < _ADOPTION_TICKS
            if is_overdue and not is_adopting and self._answer_ticks.get(spare, 0) >= self._tick - _SILENT_TICKS:
                self._move_worker_away(worker, spare, "silent")
            for name in (node, spare):
                router.send_table(name, is_request=True)
            self._probe_indirectly(node)

    def run_tick(
        self,
        statuses: Mapping[int, WorkerStatus],
        disconnected_workers: Mapping[int, MoveCause],
        shard_leaders: Sequence[str],
    ) -> None:
        router = self._router
        self._tick += 1
        self._shard_leaders = shard_leaders
        busy_indexes = {index for index, status in statuses.items() if status.busy_fraction > _MAX_IDLE_BUSY_FRACTION}
        self._busy_ticks |= dict.fromkeys(map(get_worker_name, busy_indexes), self._tick)
        for index, cause in disconnected_workers.items():
            self._causes[get_worker_name(index)] = cause, index in busy_indexes
        self._update_disconnections(set(map(get_worker_name, disconnected_workers)))
        owners = {worker: router.owners[worker] for worker in router.owners if worker in self._heard_ticks}
        away = {worker: owner for worker, owner in owners.items() if owner.node != worker}
        # These nodes are always probed, because a probe also restores the table of a restarted one.
        involved = {*away, *(owner.node for owner in away.values())}
        # A worker that misses its neighbors or its relays may receive nothing, and still send its status.
        suspects = {index for index, status in statuses.items() if status.unreachable_workers}
        busy_fractions = {get_worker_name(index): statuses[index].busy_fraction for index in statuses.keys() - suspects}
        for node in map(get_worker_name, suspects):
            self._heard_ticks[node] = self._heard_ticks[node] or -_PROBE_TICKS
        reported_nodes = busy_fractions.keys() - involved
        for node in reported_nodes:
            # A status counts as fresh for a while, so the first probe follows as soon as it no longer does.
            self._record_life(node, self._tick - _PROBE_TICKS + 1)
        self._probe_nodes()
        self._reported_nodes = reported_nodes
        if self._tick > self._broadcast_tick and router.owners:
            self._broadcast_tick = self._tick + (_BROADCAST_TICKS if away else _FLAP_TICKS)
            self._broadcast_table()
        avoided = {worker for worker in away if self._tick < self._avoided_until_ticks.get(worker, 0)}
        self._return_workers({worker: owner for worker, owner in away.items() if worker not in avoided})
        if any(map(self._is_dead, {*self._probe_ticks, *involved})) or any(
            map(self._is_disconnected, (*self._disconnected_ticks, *self._cuts.required_peers))
        ):
            self._move_dead_workers(busy_fractions)
            # A worker without an adopter returns even to an avoided home.
            self._return_workers({worker: away[worker] for worker in sorted(avoided - self._proposed_workers.keys())})

    def _broadcast_table(self) -> None:
        for node in (*self._shard_leaders, *self._layout.list_relays()):
            self._router.send_table(node)

    def _list_worker_nodes(self) -> dict[str, str]:
        return {worker: get_owner(self._router.owners, worker).node for worker in self._workers}

    def _update_disconnections(self, disconnected: Set[str]) -> None:
        counts = self._disconnected_ticks
        counts -= collections.Counter(counts.keys() - disconnected)
        counts.update([worker for worker in disconnected if counts[worker] < _DISCONNECTED_TICKS + _DEAD_TICKS])
        self._path_probes = {w: probe for w, probe in self._path_probes.items() if self._is_disconnected(w)}
        workers = counts.keys() | self._cuts.required_peers.keys()
        self._rejected_adopters = {w: nodes for w, nodes in self._rejected_adopters.items() if w in workers}

    def _return_workers(self, away: Mapping[str, Owner]) -> None:
        for worker, owner in away.items():
            return_tick = max(self._earliest_return_ticks.get(worker, 0), self._avoided_until_ticks.get(worker, 0))
            return_tick = max(return_tick, self._compute_idle_tick(worker))
            if self._is_home_ready(worker) and (
                self._is_dead(owner.node) or (self._tick >= return_tick and self._probe_home(worker, owner.node))
            ):
                self._propose_move(worker, worker, "return")

    def _compute_idle_tick(self, worker: str) -> int:
        """Return the tick until which `worker` avoids a home that was only late.

        A return would roll its programs back, and loading them again would make that home late again.
        """
        if (late_tick := self._late_answer_ticks.get(worker)) is None:
            return 0
        return min(max(self._busy_ticks.get(worker, 0), late_tick) + _ADOPTION_TICKS, late_tick + _FLAP_TICKS)

    def _probe_home(self, worker: str, node: str) -> bool:
        """Return whether the home of `worker` reaches the neighbors for whose sake it has moved to `node`."""
        if not (peers := self._lost_peers.get(worker)):
            return True
        probe = self._home_probes.pop(worker, None) or PathProbe(node, worker, self._group_peer_nodes(peers))
        should_move = probe.evaluate_move(requires_improvement=False)
        if should_move is None:
            self._home_probes[worker] = probe
            probe.send_probes(self._router)
        elif not should_move:
            self._earliest_return_ticks[worker] = self._tick + _PENALTY_TICKS
        return bool(should_move)

    def _move_dead_workers(self, busy_fractions: Mapping[str, float]) -> None:
        nodes = self._list_worker_nodes()
        counts = collections.Counter((nodes | self._proposed_workers).values())
        # A home whose worker is away is about to get it back, or is unreliable.
        candidates = [node for node in self._heard_ticks if self._is_alive(node) and nodes.get(node, node) == node]
        for worker, node in nodes.items():
            # A worker that a shard still hears is alive, and only this replica is cut off from it.
            is_dead = self._is_dead(node) and worker not in busy_fractions
            if not (is_dead or self._is_disconnected(worker)) or worker in self._proposed_workers:
                continue
            adopters = sorted(
                (name for name in candidates if name != node and counts[name] < _MAX_WORKERS_PER_NODE),
                key=lambda name: (
                    self._tick < self._avoided_until_ticks.get(name, 0),
                    counts[name],
                    get_role(name) != "spare",
                    busy_fractions.get(name, 0),
                ),
            )
            adopter = next(iter(adopters), None) if is_dead else self._probe_adopters(worker, adopters)
            if adopter is not None:
                counts[adopter] += 1
                self._move_worker_away(worker, adopter, "dead" if is_dead else self._get_cause(worker))

    def _move_worker_away(self, worker: str, adopter: str, cause: MoveCause) -> None:
        if self._tick - self._return_ticks.get(worker, -_FLAP_TICKS) < _FLAP_TICKS:
            self._earliest_return_ticks[worker] = self._tick + _PENALTY_TICKS
        self._propose_move(worker, adopter, cause)

    def _probe_adopters(self, worker: str, adopters: list[str]) -> str | None:
        """Test `adopters` in turn, and last the worker's home. Return one as soon as `worker` should move to it."""
        node, rejected = get_owner(self._router.owners, worker).node, self._rejected_adopters.setdefault(worker, set())
        if node != worker and self._is_home_ready(worker):
            adopters = [*adopters, worker]
        probe = self._path_probes.pop(worker, None)
        if not adopters:
            return None
        if probe is None or probe.node != node or probe.adopter not in adopters:
            if rejected.issuperset(adopters):
                rejected.clear()
            adopter = next(name for name in adopters if name not in rejected)
            probe = PathProbe(node, adopter, self._list_peer_groups(worker))
        is_settled = self._tick < self._settled_until_ticks.get(worker, 0)
        is_overloaded = self._causes.get(worker) == ("shard_unreachable", True)
        should_move = probe.evaluate_move(
            requires_improvement=is_settled or is_overloaded or worker in self._cuts.required_peers
        )
        if should_move is None:
            self._path_probes[worker] = probe
            probe.send_probes(self._router)
        elif not should_move and probe.is_adopter_disconnected:
            rejected.add(probe.adopter)
            # Otherwise the end of the partition would move a worker that has not yet reconnected.
            self._settled_until_ticks[worker] = self._tick + _FLAP_TICKS
        return probe.adopter if should_move else None

    def _list_peer_groups(self, worker: str) -> list[list[str]]:
        """Return the relays of `worker` as one group, and one for each required neighbor and each recent silence."""
        silences = self._silence_ticks[worker].items()
        groups = [[self._shard_leaders[shard]] for shard, tick in silences if self._tick - tick < _FLAP_TICKS]
        groups += self._group_peer_nodes(self._cuts.required_peers.get(worker, set()))
        return [*groups, list_candidates(self._layout, get_node_index(worker))]

    def _group_peer_nodes(self, peers: Set[str]) -> list[list[str]]:
        return [[node] for node in sorted({get_owner(self._router.owners, peer).node for peer in peers})]

    def _propose_move(self, worker: str, node: str, cause: MoveCause) -> None:
        def finish(_: object = None) -> None:
            del self._proposed_workers[worker]

        def count_move(_: object) -> None:
            finish()
            self._move_counts[get_node_index(worker)][cause] += 1

        if worker not in self._proposed_workers:
            self._proposed_workers[worker], self._move_ticks[worker] = node, self._tick
            previous = get_owner(self._router.owners, worker)
            if node == worker:
                self._return_ticks[worker] = self._tick
                self._late_answer_ticks.pop(worker, None)
            elif previous.node == worker:
                self._lost_peers[worker] = self._cuts.required_peers.get(worker, set())
            self._home_probes.pop(worker, None)
            if self._is_disconnected(worker):
                until_tick = self._tick + _FLAP_TICKS
                self._avoided_until_ticks[previous.node] = self._settled_until_ticks[worker] = until_tick
            else:
                self._settled_until_ticks.pop(worker, None)
            self._disconnected_ticks.pop(worker, None)
            owner = Owner(node, previous.epoch + 1)
            _logger.warning("moving %s to %s in epoch %d, cause: %s", worker, node, owner.epoch, cause)
            self._router.node.replica.propose(encode_command(MoveWorker(worker, owner)), count_move, finish)

    def _probe_nodes(self) -> None:
        limit = self._tick - _PROBE_TICKS
        due = [
            (tick or 0, node)
            for node, tick in self._heard_ticks.items()
            if (tick is None or tick <= limit) and node not in self._probe_ticks
        ]
        # A node whose status has just stopped is the likeliest to be dead, and the rest take turns.
        due.sort(key=lambda item: (item[1] not in self._reported_nodes, item[0]))
        self._probe_ticks |= {node: self._tick for _, node in due[:_MAX_NEW_PROBES_PER_TICK]}
        for node, tick in self._probe_ticks.items():
            if (self._tick - tick) % _RETRY_TICKS == 0:
                self._router.send_table(node, is_request=True)
            # No shard hears an idle worker, so their leaders take turns to test whether only this replica is cut off.
            if _RETRY_TICKS <= self._tick - tick < _DEAD_TICKS:
                self._probe_indirectly(node)

    def _probe_indirectly(self, node: str) -> None:
        shard_leader = self._shard_leaders[self._tick % len(self._shard_leaders)]
        self._router.send_table(shard_leader, is_request=True, forward_to=node)

    def _record_life(self, node: str, tick: int) -> None:
        if not self._has_heard_node:
            self._grace_ticks, self._has_heard_node = self._grace_ticks + _START_SPREAD_FACTOR * self._tick, True
        self._heard_ticks[node] = tick
        self._probe_ticks.pop(node, None)

    def _is_alive(self, node: str) -> bool:
        return self._heard_ticks[node] is not None and self._count_silent_ticks(node) < _RETRY_TICKS

    def _is_home_ready(self, worker: str) -> bool:
        return self._is_alive(worker) and self._home_epochs.get(worker) == get_owner(self._router.owners, worker).epoch

    def _is_dead(self, node: str) -> bool:
        """A node that the map has removed counts as dead."""
        if node not in self._heard_ticks:
            return True
        return self._count_silent_ticks(node) >= _DEAD_TICKS and not self._is_starting(node)

    def _is_starting(self, node: str) -> bool:
        return self._heard_ticks.get(node) is None and self._tick < self._grace_ticks

    def _get_cause(self, worker: str) -> MoveCause:
        """Return why `_is_disconnected` holds."""
        return "peer_unreachable" if worker in self._cuts.required_peers else self._causes[worker][0]

    def _is_disconnected(self, worker: str) -> bool:
        return self._disconnected_ticks[worker] >= _DISCONNECTED_TICKS or worker in self._cuts.required_peers

    def _count_silent_ticks(self, node: str) -> int:
        return self._tick - self._probe_ticks.get(node, self._tick)
