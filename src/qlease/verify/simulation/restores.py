"""A simulated deployment is restored from a backup, and hosts return with what the abandoned history has left there."""

from functools import partial
from random import Random
from typing import Any, Final

from msgspec.structs import replace

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import Layout
from qlease.raft.backup import list_restored_fields
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.replica_storage import load_superblock
from qlease.storage.superblock import NO_HISTORY, write_superblock
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.deployment import SimulatedDeployment
from qlease.verify.simulation.faults import FaultInjector
from qlease.verify.simulation.map_changes import POLL_INTERVAL_NS, draw_change

CHANGE_TIMEOUT_NS: Final = 60 * SECOND
# Every replica has stored the last map after this time.
SETTLING_NS: Final = 300 * MILLISECOND
MAX_OPERATOR_DELAY_NS: Final = 2 * SECOND
# An operator empties the directories of returned replicas for this long, because a fault may bring back their copies.
CHECK_PERIOD_NS: Final = 8 * SECOND


class AbandonedHistory:
    """A deployment of its own, without programs and faults, which is changed before and after its backup."""

    def __init__(self, layout: Layout, random: Random) -> None:
        self.cluster = cluster = SimulatedCluster(layout, random.getrandbits(32))
        self.operator = SimulatedDeployment(cluster, FaultInjector(cluster, random), random)
        self.backup_map = cluster.cluster_map
        self.backup_disks: dict[str, MemoryDisk] = {}
        self._random = random

    def finish_changes(self) -> None:
        is_finished = self.cluster.simulator.wait_until(lambda: not self.operator.pending_count, CHANGE_TIMEOUT_NS)
        assert is_finished and self.cluster.wait_until_ready(), "a change without faults has not finished"
        self.cluster.simulator.run_for(SETTLING_NS)

    def create_backup(self) -> None:
        """Copy the replicas of coordinator 0."""
        self.finish_changes()
        self.backup_map = self.cluster.cluster_map
        self.backup_disks = {group[0]: self.cluster.disks[group[0]].clone() for group in self.cluster.groups}

    def make_random_changes(self) -> None:
        """The backup has the first testbed, to whose processors the programs are pinned."""
        if self._random.random() < 0.5:
            self.operator.start_change(partial(self._draw_fields, may_update_testbed=False))
        self.create_backup()
        for _ in range(self._random.randint(1, 4)):
            self.operator.start_change(partial(self._draw_fields, may_update_testbed=True))
        if self._random.random() < 0.3:
            self.operator.start_host_change(is_lost=False)
        self.finish_changes()

    def _draw_fields(self, layout: Layout, may_update_testbed: bool) -> dict[str, Any]:
        fields = draw_change(self._random, layout)
        fields.pop("spare_count", None)
        return fields if may_update_testbed or "testbed_version" not in fields else {}


class SimulatedRestore:
    """Restores the backup of `history` on `cluster`, which must not have run yet."""

    def __init__(
        self, cluster: SimulatedCluster, injector: FaultInjector, history: AbandonedHistory, random: Random
    ) -> None:
        self._cluster = cluster
        self._injector = injector
        self._history = history
        self._random = random
        injector.record_event("restore", f"version {history.backup_map.version} of {self._abandoned_map.version}")
        superblocks = map(load_superblock, history.cluster.disks.values())
        cluster.abandoned_history_ids = {superblock.history_id for superblock in superblocks} - {NO_HISTORY}
        cluster.restart_with_map(replace(history.backup_map, history_id=random.getrandbits(62)))
        for name, backup in history.backup_disks.items():
            cluster.crash_node(name)
            superblock, cluster.disks[name] = load_superblock(backup), backup.clone()
            fields = list_restored_fields(superblock, random.getrandbits(62), None)
            write_superblock(cluster.disks[name], replace(superblock, sequence=superblock.sequence + 1, **fields))
            cluster.start_node(name)

    @property
    def _abandoned_map(self) -> ClusterMap:
        return self._history.cluster.cluster_map

    def return_host(self, host: str, keeps_disks: bool) -> None:
        """Restart the nodes of `host` with the abandoned map, and its replicas with their abandoned or empty disks."""
        cluster, abandoned_disks = self._cluster, self._history.cluster.disks
        names = [name for name in cluster.list_nodes_on(host) if name in self._abandoned_map.list_node_names()]
        self._injector.record_event("host of the abandoned history", f"{host}, keeps_disks={keeps_disks}, {names}")
        replicas = filter(cluster.disks.__contains__, names)
        disks = {name: abandoned_disks[name].clone() if keeps_disks else MemoryDisk() for name in replicas}
        start_nodes = self._injector.replace_disks(names, disks)
        # A replica that has kept the disk of the present history also keeps that history's map.
        stale_names = [name for name in names if name not in disks or cluster.disks[name] is disks[name]]
        cluster.cached_maps |= dict.fromkeys(stale_names, self._abandoned_map)
        start_nodes()

    async def return_random_hosts(self) -> None:
        """A restore itself waits until every coordinator is empty or restored."""
        cluster, random, backup_map = self._cluster, self._random, self._history.backup_map
        while not all(map(cluster.find_leader, cluster.groups)):
            await cluster.client.sleep(POLL_INTERVAL_NS)
        for _ in range(random.randint(1, 2)):
            await cluster.client.sleep(random.randrange(MAX_OPERATOR_DELAY_NS))
            name = random.choice(backup_map.layout.list_catalog_replicas() + backup_map.layout.list_workers())
            self.return_host(backup_map.addresses[name].host, keeps_disks=random.random() < 0.6)
        last_check_ns = cluster.time_ns + CHECK_PERIOD_NS
        while cluster.time_ns < last_check_ns:
            await cluster.client.sleep(random.randrange(MAX_OPERATOR_DELAY_NS))
            self._empty_abandoned_disks()

    def _empty_abandoned_disks(self) -> None:
        """Do what the wait reason of such a replica asks for."""
        cluster = self._cluster
        history_ids = cluster.abandoned_history_ids
        for name in [name for name, disk in cluster.disks.items() if load_superblock(disk).history_id in history_ids]:
            start_node = self._injector.replace_disks([name], {})
            cluster.disks[name] = MemoryDisk()
            start_node()
