"""Faults for a simulated cluster. Each stays within the fault model of docs/guarantees.md."""

import contextlib
import itertools
from collections import Counter
from collections.abc import Callable
from random import Random
from types import NoneType
from typing import Final

from msgspec.structs import replace

from qlease.model.errors import UnavailableError
from qlease.model.time_units import CLOCK_DRIFT_DIVISOR, MILLISECOND, SECOND
from qlease.protocol.catalog_api import SetDrained
from qlease.protocol.layout import get_coordinator, get_group_name, get_role
from qlease.protocol.ordering import GetChangeCount
from qlease.protocol.quorum import get_failure_domain, intersects_every_majority
from qlease.storage.memory_storage import MemoryDisk
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.simulator import PARTS_PER_MILLION, NetworkFaults

# Two clocks that drift this much in opposite directions differ by the tolerated rate.
MAX_DRIFT_PPM: Final = PARTS_PER_MILLION // CLOCK_DRIFT_DIVISOR // 2
DISK_DELAYS_MS: Final = (30, 150, 600, 3000)
BUSY_CHECK_INTERVAL_NS: Final = 15 * MILLISECOND

Undo = Callable[[], None]


class FaultInjector:
    """Injects random faults. `log` describes each, and `counts` totals them by kind."""

    def __init__(self, cluster: SimulatedCluster, random: Random) -> None:
        self.log: list[str] = []
        self.counts: Counter[str] = Counter()
        self._cluster = cluster
        self._simulator = cluster.simulator
        self._random = random
        self._crash_counts: Counter[str] = Counter()
        self._old_disks: dict[str, MemoryDisk] = {}
        self._damaged_replicas: set[str] = set()
        self._injectors: dict[str, Callable[[list[str], int], Undo | None]] = {
            "crash": self._crash_nodes,
            "kill": lambda names, _: self._crash_nodes(names, is_killed=True),
            "closed connections": self._close_connections,
            "pause": self._pause_nodes,
            "pause within a turn": self._pause_within_turn,
            "partition": lambda names, _: self._partition_nodes(names, is_one_way=False),
            "one-way partition": lambda names, _: self._partition_nodes(names, is_one_way=True),
            "partition from workers": self._partition_from_workers,
            "lossy network": self._degrade_network,
            "empty disk": lambda names, _: self._damage_disks(names, lambda name: MemoryDisk()),
            "rolled-back disk": lambda names, _: self._damage_disks(names, self._restore_old_disk),
            "corrupt disk": lambda names, _: self._damage_disks(names, self._corrupt_disk),
            "full disk": self._fill_disks,
            "wall-clock jump": self._jump_wall_clocks,
            "cluster restart": self._restart_cluster,
            "stale majority": self._start_stale_majority,
            "drained device": self._drain_device,
        }
        # Existing seeds draw from `kinds`, so it never grows.
        self.kinds = list(self._injectors)
        self._injectors |= {"slow disk": self._slow_disks, "partial partition": self._cut_some_paths}
        self.all_kinds = list(self._injectors)

    def skew_clocks(self) -> None:
        """Restart every node with a wall clock that is up to 10 s wrong and a monotonic clock that drifts."""
        for name, host in self._simulator.hosts.items():
            host.wall_clock_offset_ns = self._random.randint(-10 * SECOND, 10 * SECOND)
            host.drift_ppm = self._random.choice((-MAX_DRIFT_PPM, 0, MAX_DRIFT_PPM))
            self._cluster.crash_node(name)
            self._cluster.start_node(name)

    def inject_fault(self, kind: str, duration_ns: int, names: list[str] | None = None) -> None:
        """Apply a fault to the nodes `names`, by default random ones, and undo it after `duration_ns`."""
        names = names or self._choose_nodes(needs_disk=kind.endswith("disk"))
        self.record_event(kind, f"{duration_ns / SECOND:.4f} s, {names}")
        if undo := self._injectors[kind](names, duration_ns):
            self._simulator.schedule(self._simulator.time_ns + duration_ns, undo)

    def record_event(self, kind: str, details: str) -> None:
        self.counts[kind] += 1
        self.log.append(f"{self._simulator.time_ns / SECOND:.4f} s: {kind}, {details}")

    def lose_host(self, host: str) -> bool:
        """Stop `host` permanently and return True, unless more than a minority of a group would then have lost data."""
        self._forget_repaired_disks()
        names = [name for name in self._cluster.list_nodes_on(host) if name in self._cluster.disks]
        if is_tolerated := all(map(self._may_damage_disk, names)):
            self.record_event("lost host", host)
            self._cluster.lose_host(host)
        return is_tolerated

    def replace_disks(self, names: list[str], disks: dict[str, MemoryDisk]) -> Undo:
        """Crash `names`, and give the replicas those of `disks` that their groups tolerate."""
        start_nodes = self._crash_nodes(names)
        self._damage_disks(list(disks), disks.__getitem__)()
        return start_nodes

    def start_fault(self, kind: str, names: list[str]) -> Undo | None:
        """Apply a fault to the nodes `names`, and return the function that ends it."""
        self.counts[f"lasting {kind}"] += 1
        self.log.append(f"{self._simulator.time_ns / SECOND:.4f} s: {kind}, lasting, {names}")
        return self._injectors[kind](names, 0)

    def inject_fault_when_busy(self, kind: str, duration_ns: int, deadline_ns: int, trace_count: int = -1) -> None:
        """Like `inject_fault`, as soon as the devices write traces, or at `deadline_ns`."""
        count, next_ns = len(self._cluster.traces), self._simulator.time_ns + BUSY_CHECK_INTERVAL_NS
        if 0 <= trace_count < count or next_ns > deadline_ns:
            self.inject_fault(kind, duration_ns)
        else:
            self._simulator.schedule(next_ns, self.inject_fault_when_busy, kind, duration_ns, deadline_ns, count)

    def copy_disks(self) -> None:
        """Keep the present disks for later rolled-back disk faults."""
        self._old_disks = {name: disk.clone() for name, disk in self._cluster.disks.items()}

    def _choose_nodes(self, needs_disk: bool) -> list[str]:
        cluster, random = self._cluster, self._random
        hosts = list(cluster.disks if needs_disk else self._simulator.hosts)
        group = random.choice(cluster.groups + cluster.groups[1:])
        leader = cluster.find_leader(group) or random.choice(group)
        coordinator = get_coordinator(random.choice((leader, random.choice(group))))
        choices = [
            [leader],
            [name for name in hosts if get_coordinator(name) == coordinator],
            [random.choice(hosts)],
            random.sample(group, random.randint(1, len(group))),
        ]
        if not needs_disk:
            workers = cluster.layout.list_workers()
            choices += [[random.choice(workers)], [random.choice(workers)], random.sample(hosts, len(hosts) // 3)]
            choices.append([random.choice(cluster.layout.list_gateways())])
            if schedulers := cluster.layout.list_schedulers():
                choices += [[random.choice(schedulers)], random.sample(schedulers, len(schedulers) // 2)] * 2
        return random.choice(choices)

    def _crash_nodes(self, names: list[str], _duration_ns: int = 0, is_killed: bool = False) -> Undo:
        self._forget_repaired_disks()
        for name in names:
            self._crash_counts[name] += 1
            if is_killed:
                self._cluster.kill_node(name)
            else:
                self._cluster.crash_node(name, tear_writes=self._random.random() < 0.5)

        def start_nodes() -> None:
            for name in names:
                self._crash_counts[name] -= 1
                if not self._crash_counts[name]:
                    self._cluster.start_node(name)

        return start_nodes

    def _close_connections(self, names: list[str], _duration_ns: int) -> None:
        """Both sides of each connection see it close, although neither has ended. It reopens within a round trip."""
        simulator = self._simulator
        heal_partition = simulator.partition_network(names, simulator.hosts.keys() - set(names))
        simulator.schedule(simulator.time_ns + 2 * simulator.latency_ns + MILLISECOND, heal_partition)
        for group in self._cluster.groups:
            for name, peer in itertools.permutations(group, 2):
                if name in names or peer in names:
                    self._cluster.notify_disconnection(name, peer)

    def _restart_cluster(self, names: list[str], _duration_ns: int) -> Undo:
        """Crash every coordinator, and half of the time every worker."""
        spares_workers = self._random.random() < 0.5
        return self._crash_nodes(
            [name for name in self._simulator.hosts if not (spares_workers and get_role(name) == "worker")]
        )

    def _pause_nodes(self, names: list[str], duration_ns: int) -> None:
        for name in names:
            self._simulator.pause_node(name, duration_ns)

    def _pause_within_turn(self, names: list[str], duration_ns: int) -> None:
        for name in names:
            self._simulator.pause_node(name, duration_ns, after_clock_reads=self._random.randint(1, 40))

    def _partition_nodes(self, names: list[str], is_one_way: bool) -> Undo:
        others = [name for name in self._simulator.hosts if name not in names]
        if self._random.random() < 0.3:
            others = self._random.sample(others, len(others) // 2)
        sources, destinations = self._random.choice(((names, others), (others, names)))
        return self._simulator.partition_network(sources, destinations, is_one_way)

    def _partition_from_workers(self, names: list[str], _duration_ns: int) -> Undo:
        """Cut the coordinator nodes among `names`, or else a shard's leader, from the workers but not their peers."""
        cluster, workers = self._cluster, self._cluster.layout.list_workers()
        group = self._random.choice(cluster.groups[1:])
        nodes = [name for name in names if name not in workers] or [cluster.find_leader(group) or group[0]]
        sources, destinations = self._random.choice(((nodes, workers), (workers, nodes)))
        return self._simulator.partition_network(sources, destinations, is_one_way=self._random.random() < 0.5)

    def _cut_some_paths(self, names: list[str], _duration_ns: int) -> Undo:
        """Cut `names` from one other node, from those of one role or coordinator, or from a random half."""
        random, others = self._random, [name for name in self._simulator.hosts if name not in names]
        peer = random.choice(others or names)
        peers = random.choice(
            (
                [peer],
                [name for name in others if get_role(name) == get_role(peer)],
                [name for name in others if get_coordinator(name) == get_coordinator(peer)],
                random.sample(others, len(others) // 2),
            )
        )
        sources, destinations = random.choice(((names, peers), (peers, names)))
        is_one_way = random.random() < 0.3
        self.log[-1] += f", {'both ways' if not is_one_way else 'to' if sources is names else 'from'} {peers}"
        return self._simulator.partition_network(sources, destinations, is_one_way)

    def _degrade_network(self, _names: list[str], _duration_ns: int) -> Undo:
        random = self._random
        faults = self._simulator.network_faults = NetworkFaults(
            loss_probability=random.choice((0, 0.01, 0.05, 0.3)),
            duplicate_probability=random.choice((0, 0.05, 0.5)),
            delay_probability=random.choice((0, 0.05, 0.5)),
            max_delay_ns=random.choice((2, 20, 400)) * MILLISECOND,
        )
        self.log[-1] += f", but on every path: {faults}"

        def restore_network() -> None:
            if self._simulator.network_faults is faults:
                self._simulator.network_faults = None

        return restore_network

    def _damage_disks(self, names: list[str], create_disk: Callable[[str], MemoryDisk]) -> Undo:
        """Crash `names`, and replace their disks while only a minority of each group has lost data."""
        start_nodes = self._crash_nodes(names)
        for name in names:
            if self._may_damage_disk(name):
                self._damaged_replicas.add(name)
                self._cluster.disks[name] = create_disk(name)
        return start_nodes

    def _forget_repaired_disks(self) -> None:
        self._damaged_replicas -= {name for name in self._damaged_replicas if self._cluster.is_voter(name)}

    def _may_damage_disk(self, name: str) -> bool:
        """The disks of a lost host count as damaged, and so do their replacements until those vote."""
        cluster = self._cluster
        groups = [layout.list_members(get_group_name(name)) for layout in cluster.cluster_map.list_layouts()]
        damaged_names = self._damaged_replicas | {name}
        if addresses := cluster.cluster_map.addresses:
            for member in filter(self._simulator.hosts.__contains__, itertools.chain(*groups)):
                is_new = get_failure_domain(member) != member or addresses[member].epoch > 0
                if (is_new and not cluster.is_voter(member)) or addresses[member].host in cluster.dead_hosts:
                    damaged_names.add(member)
        return not any(intersects_every_majority(damaged_names, group) for group in groups)

    def _start_stale_majority(self, _names: list[str], duration_ns: int) -> None:
        """Commit on a bare majority of a shard, crash it, and start a majority that lacks those entries first."""
        simulator, group = self._simulator, self._random.choice(self._cluster.groups[1:])
        leader = self._cluster.find_leader(group) or group[0]
        stale, *others = self._random.sample([name for name in group if name != leader], len(group) - 1)
        absent, holders = others[: len(group) // 2], [leader, *others[len(group) // 2 :]]
        old_disk = self._random.choice((self._cluster.disks[stale].clone(), MemoryDisk()))
        start_absent, end_ns = self._crash_nodes(absent), simulator.time_ns + duration_ns

        def replace_majority() -> None:
            simulator.schedule(end_ns, self._crash_nodes(holders))
            self._damage_disks([stale], lambda _: old_disk)()
            start_absent()

        simulator.schedule(simulator.time_ns + duration_ns // 3, replace_majority)

    def _restore_old_disk(self, name: str) -> MemoryDisk:
        return self._old_disks.get(name, self._cluster.disks[name]).clone()

    def _corrupt_disk(self, name: str) -> MemoryDisk:
        disk = self._cluster.disks[name]
        disk.corrupt_file(self._random, self._random.choice(("log", "log", "snapshot", "vote")))
        return disk

    def _fill_disks(self, names: list[str], _duration_ns: int) -> Undo:
        disks = [self._cluster.disks[name] for name in names]
        for disk in disks:
            disk.is_full = True

        def free_disks() -> None:
            for disk in disks:
                disk.is_full = False

        return free_disks

    def _slow_disks(self, names: list[str], _duration_ns: int) -> Undo:
        delays_ns = dict.fromkeys(names, self._random.choice(DISK_DELAYS_MS) * MILLISECOND)
        self.log[-1] += f", {delays_ns[names[0]] // MILLISECOND} ms for each write"
        self._cluster.disk_delays_ns.update(delays_ns)
        return lambda: self._cluster.disk_delays_ns.subtract(delays_ns)

    def _drain_device(self, _names: list[str], duration_ns: int) -> None:
        cluster, testbed = self._cluster, self._cluster.testbed
        link = self._random.choice(testbed.links).ends
        request = self._random.choice((SetDrained(True, link=link), SetDrained(True, processor=link[0])))
        self.log[-1] += f", {request}"

        async def set_drained(is_drained: bool) -> None:
            """Each attempt reads the change count again, because an earlier one may have superseded it."""
            while True:
                count = await cluster.client.call(cluster.groups[0], GetChangeCount(), int)
                change = replace(request, is_drained=is_drained, seen_change_count=count)
                with contextlib.suppress(UnavailableError):
                    await cluster.client.call_once(cluster.groups[0], change, NoneType)
                    return

        async def drain_and_return() -> None:
            await set_drained(True)
            await cluster.client.sleep(duration_ns)
            await set_drained(False)

        cluster.client.start_task(drain_and_return())

    def _jump_wall_clocks(self, names: list[str], _duration_ns: int) -> None:
        for name in names:
            self._simulator.hosts[name].wall_clock_offset_ns += self._random.randint(-10 * SECOND, 10 * SECOND)
