"""A simulated cluster on several hosts, which are lost, repaired, removed and upgraded while the faults go on."""

import contextlib
import itertools
from functools import partial
from random import Random
from types import NoneType
from typing import Final

from msgspec.structs import replace

from qlease.cluster.deployment.placement import add_spare_hosts, place_new_nodes, vacate_host
from qlease.model.errors import ConflictError, UnavailableError
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol import versions
from qlease.protocol.cluster_map import Address, ClusterMap
from qlease.protocol.layout import get_coordinator
from qlease.raft.service import DeclareLost
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.faults import FaultInjector
from qlease.verify.simulation.map_changes import POLL_INTERVAL_NS, SimulatedOperator

REPAIR_AFTER_S: Final = 1.0
# The operator declares a host lost once its replicas have stayed members for one of these times.
DECLARATION_DELAYS_NS: Final = (0, 6 * SECOND, 6 * SECOND, 6 * SECOND)
# A removed replica that returns runs for at most this long, until its supervisor has the map.
MAX_RETURN_NS: Final = SECOND
RESTART_INTERVAL_NS: Final = 150 * MILLISECOND


class SimulatedDeployment(SimulatedOperator):
    """Puts each coordinator and each worker on a host of its own, and acts as the operator of those hosts."""

    def __init__(self, cluster: SimulatedCluster, injector: FaultInjector, random: Random) -> None:
        super().__init__(cluster)
        self._injector = injector
        self._random = random
        # A restored map may have some of these.
        names = (f"added-{index}" for index in itertools.count())
        self._host_names = (name for name in names if name not in cluster.cluster_map.hosts)
        self._has_host_task = False
        addresses = {
            name: Address(f"host-{name if get_coordinator(name) is None else get_coordinator(name)}", port)
            for port, name in enumerate(cluster.layout.list_node_names(), 1)
        }
        layout = replace(cluster.layout, settings=replace(cluster.layout.settings, repair_after_s=REPAIR_AFTER_S))
        cluster.restart_with_map(ClusterMap(1, layout, addresses))

    def start_host_change(self, is_lost: bool) -> None:
        """Add a spare host and remove another, which with `is_lost` is destroyed first."""
        self.start_task(self._change_host(is_lost))

    def start_upgrade(self) -> None:
        """Restart one host after another, and activate the last protocol version of this build."""
        self.start_task(self._upgrade_hosts())

    def place_nodes(self, current: ClusterMap, desired: ClusterMap) -> ClusterMap | None:
        """Add a host for each failure domain that lacks one. As the commands do, refuse to wait for a dead host."""
        domains = {domain for host, domain in current.list_hosts().items() if host not in self._cluster.dead_hosts}
        for coordinator in set(range(desired.layout.coordinator_count)) - domains:
            return add_spare_hosts(current, [next(self._host_names)], coordinator)
        desired = place_new_nodes(current, desired)
        return None if self.needs_dead_host(current, desired) else desired

    def needs_dead_host(self, current: ClusterMap, desired: ClusterMap) -> bool:
        names = set(desired.target_layout.list_node_names())
        if desired.target_layout.protocol_version == current.layout.protocol_version:
            names -= set(current.layout.list_node_names())
        return any(desired.addresses[name].host in self._cluster.dead_hosts for name in names)

    async def _upgrade_hosts(self) -> None:
        cluster, version = self._cluster, versions.MAX_PROTOCOL_VERSION
        self._injector.record_event("rolling restart", f"to protocol version {version}")
        for host in cluster.cluster_map.list_hosts():
            if names := cluster.list_nodes_on(host):
                self._injector.inject_fault("kill", 20 * MILLISECOND, names)
            await cluster.client.sleep(RESTART_INTERVAL_NS)
        self._injector.counts["upgrade"] += version > cluster.layout.protocol_version
        self.start_change(lambda layout: {"protocol_version": version})

    async def _change_host(self, is_lost: bool) -> None:
        cluster, random = self._cluster, self._random
        while self._has_host_task:
            await cluster.client.sleep(POLL_INTERVAL_NS)
        self._has_host_task = True
        name = random.choice(cluster.layout.list_catalog_replicas() * 3 + cluster.layout.list_workers()[1:])
        host, coordinator = cluster.cluster_map.addresses[name].host, get_coordinator(name)
        await self.add_host(random.choice((coordinator, coordinator, None)))
        await cluster.client.sleep(random.randrange(SECOND))
        if is_lost and self._injector.lose_host(host):
            is_declared = await self.wait_for_repair(host, random.choice(DECLARATION_DELAYS_NS))
            if coordinator is not None:
                self._injector.record_event("host declared lost" if is_declared else "automatic repair", host)
            if random.random() < 0.5:
                self._injector.record_event("returned host", host)
                cluster.return_host(host, delay_ns := random.randrange(MAX_RETURN_NS))
                await cluster.client.sleep(delay_ns)
        self._injector.record_event("remove-host", host)
        while host in cluster.cluster_map.list_hosts():
            try:
                await self.apply_edit(f"remove-host {host}", partial(vacate_host, host=host))
            except ConflictError:
                await self.add_host(coordinator)
        self._has_host_task = False

    async def add_host(self, coordinator: int | None) -> None:
        host = next(self._host_names)
        self._injector.record_event("add-host", f"{host} for coordinator {coordinator}")
        await self.apply_edit(f"add-host {host}", lambda current: add_spare_hosts(current, [host], coordinator))

    async def wait_for_repair(self, host: str, declaration_delay_ns: int) -> bool:
        """Wait until no group has a member on `host`. Return whether that took `--lost`, as after a power failure."""
        cluster = self._cluster
        deadline_ns, is_declared = cluster.time_ns + declaration_delay_ns, False
        while lost_names := self._list_members_on(host):
            if cluster.time_ns >= deadline_ns:
                is_declared = True
                for name in filter(cluster.simulator.is_running, cluster.disks):
                    cluster.client.start_task(self._declare_lost(name, lost_names))
            await cluster.client.sleep(2 * POLL_INTERVAL_NS)
        return is_declared

    async def _declare_lost(self, name: str, lost_names: list[str]) -> None:
        with contextlib.suppress(UnavailableError):
            await self._cluster.client.call_once([name], DeclareLost(lost_names), NoneType)

    def _list_members_on(self, host: str) -> list[str]:
        """Return the replicas of `host` in each group that has no leader, or whose leader still has them."""
        cluster = self._cluster
        names = [name for name in cluster.list_nodes_on(host) if name in cluster.disks]
        leaders = [cluster.find_leader(group) for group in cluster.groups]
        memberships = [cluster.simulator.get_node(name).replica.membership for name in leaders if name]
        members = {name for item in memberships for name in item.list_electorate()}
        return names if None in leaders or not members.isdisjoint(names) else []
