"""Records when no majority of a simulated shard could write. That time does not count toward P5's limit."""

import itertools
import math
from typing import Final

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.quorum import is_majority
from qlease.verify.audit.evidence import Outage
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.isolation_monitor import FaultSample

INTERVAL_NS: Final = 10 * MILLISECOND
# The estimates of log time of two leaders differ by less than this, unless one comes from a wall clock.
MIN_STEP_NS: Final = 500 * MILLISECOND


class OutageMonitor:
    """Decides from the injected faults alone, and never from whether the shard made progress.

    The leader is consulted only to convert simulator time to log time, which can jump during an outage.
    """

    def __init__(self, cluster: SimulatedCluster, shard: int) -> None:
        self._cluster = cluster
        self._simulator = cluster.simulator
        self._shard = shard
        self._outages: list[Outage] = []
        self.samples: list[FaultSample] = []
        self._log_offset_ns, self._has_log_offset = 0, False
        self._open_start: float | None = None
        self._last_unavailable_ns = 0
        self._sample_availability()

    @property
    def _replicas(self) -> list[str]:
        return self._cluster.groups[1 + self._shard]

    def list_outages(self) -> list[Outage]:
        return self._outages if self._open_start is None else [*self._outages, Outage(self._open_start, math.inf)]

    def _sample_availability(self) -> None:
        now_ns = self._simulator.time_ns
        if not has_majority(self._cluster, self._replicas):
            self._last_unavailable_ns = now_ns
            if self._open_start is None:
                self._open_start = (now_ns - INTERVAL_NS + self._log_offset_ns) / SECOND
        elif self._update_log_offset() and self._open_start is not None:
            end = (self._last_unavailable_ns + INTERVAL_NS + self._log_offset_ns) / SECOND
            self._outages.append(Outage(self._open_start, max(end, self._open_start)))
            self._open_start = None
        self._sample_faults()
        self._simulator.schedule(now_ns + INTERVAL_NS, self._sample_availability)

    def _sample_faults(self) -> None:
        simulator, now_ns = self._simulator, self._simulator.time_ns
        running = {
            host.process for name, host in simulator.hosts.items() if host.process and simulator.is_running(name)
        }
        if self.samples and running == self.samples[-1].running_processes:
            running = self.samples[-1].running_processes
        paths, leader = simulator.find_faulty_paths(now_ns - INTERVAL_NS), self._cluster.find_leader(self._replicas)
        self.samples.append(FaultSample(now_ns, (now_ns + self._log_offset_ns) / SECOND, running, paths, leader))

    def _update_log_offset(self) -> bool:
        leader = self._cluster.find_leader(self._replicas)
        if leader is None or (process := self._simulator.hosts[leader].process) is None:
            return False
        offset_ns = self._simulator.get_node(leader).replica.clock.read_time() - process.local_time_ns
        if self._open_start is None and self._has_log_offset and offset_ns - self._log_offset_ns > MIN_STEP_NS:
            # Every replica has restarted between two samples, and log time has stepped to their wall clocks.
            start_ns = self._simulator.time_ns - INTERVAL_NS + self._log_offset_ns
            self._outages.append(Outage(start_ns / SECOND, (start_ns + offset_ns - self._log_offset_ns) / SECOND))
        self._log_offset_ns, self._has_log_offset = offset_ns, True
        return True


def has_majority(cluster: SimulatedCluster, group: list[str]) -> bool:
    """Return whether a majority of voters could elect one of them, or all replicas could hold a unanimous election.

    While the members change to `group`, a replica that it no longer has counts until its removal is in the logs.
    """
    is_reachable, get_node = cluster.simulator.is_reachable, cluster.simulator.get_node
    voters = (voter for name in group if (node := get_node(name)) for voter in node.replica.voters)
    members = list(dict.fromkeys([*group, *filter(cluster.simulator.hosts.__contains__, voters)]))
    healthy = list(filter(cluster.can_write, members))
    if healthy == members and all(itertools.starmap(is_reachable, itertools.permutations(members, 2))):
        return True
    replicas = {name: get_node(name).replica for name in healthy if cluster.is_voter(name)}
    for name, replica in replicas.items():
        peers = [peer for peer in replicas if peer == name or (is_reachable(name, peer) and is_reachable(peer, name))]
        if is_majority([peer for peer in peers if replicas[peer].log.end <= replica.log.end], replica.voters):
            return True
    return False
