"""Records when faults could keep every copy of a simulated worker's heralds from a shard."""

from collections import defaultdict
from typing import Final

from qlease.consensus.job_queue import NEVER
from qlease.model.herald_copies import count_herald_relays
from qlease.model.layout import get_worker_name
from qlease.model.node import SECOND
from qlease.model.ownership import get_owner
from qlease.model.relay_choice import list_candidates
from qlease.verify.simulated_cluster import SimulatedCluster

# Faults of two relays this far apart can affect one herald.
WINDOW_NS: Final = SECOND


class IsolationMonitor:
    """Decides from the injected faults alone.

    A running worker repeats its copies to every relay, so all must be affected. If it stops, a majority suffices.
    """

    def __init__(self, cluster: SimulatedCluster, replicas: list[str]) -> None:
        self._simulator = cluster.simulator
        self._replicas = replicas
        self._relays = {worker: list_candidates(cluster.layout, worker) for worker in set(cluster.layout.link_workers)}
        self._all_relays = {relay for relays in self._relays.values() for relay in relays}
        self._window_ns = cluster.testbed.scale_host_duration(WINDOW_NS)
        # By worker and relay, the last time of a fault.
        self._faulted_ns: defaultdict[int, dict[str, int]] = defaultdict(dict)
        self._stopped_ns: dict[int, int] = {}
        self._isolated_ns: dict[int, int] = {}

    def list_isolated_workers(self, since_ns: int) -> list[int]:
        """Return the workers that are isolated now, or lost a message that isolated them after `since_ns`."""
        simulator = self._simulator
        stopped_relays = {relay for relay in self._all_relays if not simulator.is_running(relay)}
        for worker, relays in self._relays.items():
            if not simulator.is_running(get_worker_name(worker)) or not all(
                simulator.is_running(self._find_node(worker, relay)) for relay in relays
            ):
                self._stopped_ns[worker] = simulator.time_ns
                # A worker that was paused since its isolation still has the only record of its last heralds.
                is_paused = simulator.is_paused(get_worker_name(worker))
                if is_paused and simulator.time_ns - self._isolated_ns.get(worker, -NEVER) <= self._window_ns:
                    self._isolated_ns[worker] = simulator.time_ns
        paths = simulator.find_faulty_paths(since_ns)
        cut_relays = {name for path in paths for name, peer in (path, path[::-1]) if peer in self._replicas}
        for worker, relays in self._relays.items():
            for relay in relays:
                if relay in stopped_relays or relay in cut_relays or (self._find_node(worker, relay), relay) in paths:
                    self._faulted_ns[worker][relay] = simulator.time_ns
            ages_ns = [simulator.time_ns - time_ns for time_ns in self._faulted_ns[worker].values()]
            fault_count = sum(age_ns <= self._window_ns for age_ns in ages_ns)
            has_stopped = simulator.time_ns - self._stopped_ns.get(worker, -NEVER) <= self._window_ns
            if 0 in ages_ns and fault_count >= (count_herald_relays(len(relays)) if has_stopped else len(relays)):
                self._isolated_ns[worker] = simulator.time_ns
        return [worker for worker, time_ns in self._isolated_ns.items() if time_ns == simulator.time_ns]

    def _find_node(self, worker: int, relay: str) -> str:
        """Return the node that runs `worker`, as far as the running `relay` knows."""
        process = self._simulator.hosts[relay].process
        return get_owner(getattr(process and process.node, "owners", {}), get_worker_name(worker)).node
