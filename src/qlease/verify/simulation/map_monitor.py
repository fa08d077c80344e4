"""Checks the members of a simulated cluster's groups against its map."""

from collections.abc import Iterator
from typing import Final

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.audit.evidence import Violation
from qlease.verify.simulated_cluster import SimulatedCluster

INTERVAL_NS: Final = 50 * MILLISECOND
SETTLING_TIMEOUT_NS: Final = 30 * SECOND


class MapMonitor:
    """The map must list each voter until its removal has committed, because supervisors stop any other node."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._unlisted_names: set[str] = set()
        self._sample_voters()

    def check_after_changes(self) -> Iterator[Violation]:
        """Wait until each group's committed voters are those of the map."""
        cluster = self._cluster

        def list_differing_groups() -> list[list[str]]:
            return [group for group in cluster.groups if self._get_committed_voters(group) != set(group)]

        cluster.simulator.wait_until(lambda: not list_differing_groups(), SETTLING_TIMEOUT_NS, INTERVAL_NS)
        for group in list_differing_groups():
            voters = sorted(self._get_committed_voters(group))
            yield Violation("liveness", "cluster map", f"the map has {group}, but the voters are {voters}")
        for name in sorted(self._unlisted_names):
            yield Violation("liveness", "cluster map", f"the map has dropped {name} while it was a voter")

    def _sample_voters(self) -> None:
        cluster = self._cluster
        voters = {name for group in cluster.groups for name in self._get_committed_voters(group)}
        self._unlisted_names |= voters.difference(cluster.cluster_map.list_node_names())
        cluster.simulator.schedule(cluster.time_ns + INTERVAL_NS, self._sample_voters)

    def _get_committed_voters(self, group: list[str]) -> set[str]:
        """Return the voters that the leader has committed, if it has the latest map."""
        cluster = self._cluster
        leader = cluster.find_leader(group)
        cached_map = cluster.cached_maps.get(leader or "", cluster.cluster_map)
        if leader is None or cached_map.identity != cluster.cluster_map.identity:
            return set()
        return set(cluster.simulator.get_node(leader).replica.membership.committed_configuration.voters)
