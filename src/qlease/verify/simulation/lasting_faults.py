"""Faults of one coordinator that last until the programs have finished: the rest of the cluster must serve them."""

from collections.abc import Iterator
from random import Random
from typing import Final

from qlease.model.time_units import SECOND
from qlease.protocol.layout import get_coordinator
from qlease.verify.audit.evidence import Violation
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.faults import FaultInjector, Undo
from qlease.verify.simulation.outage_monitor import has_majority

LASTING_KINDS: Final = ("slow disk", "partial partition")
# How long the programs may take after every other fault has ended.
PROGRESS_TIMEOUT_NS: Final = 40 * SECOND


class LastingFault:
    """Starts at `start_ns`, on the coordinator of a leader."""

    def __init__(self, cluster: SimulatedCluster, injector: FaultInjector, random: Random, start_ns: int) -> None:
        self._cluster = cluster
        self._injector = injector
        self._random = random
        self._undo: Undo | None = None
        cluster.simulator.schedule(start_ns, self._start_fault)

    def check_progress(self) -> Iterator[Violation]:
        """Wait for the programs, and then end the fault. They must finish unless it leaves a group no majority."""
        cluster = self._cluster
        if all(has_majority(cluster, group) for group in cluster.groups):
            cluster.run_until_done(PROGRESS_TIMEOUT_NS)
            for job in (job for job in cluster.jobs if not job.is_done):
                message = f"it did not finish beside a lasting fault of one coordinator: {job.status}"
                yield Violation("liveness", f"program {job.id}", message)
        assert self._undo is not None
        self._undo()

    def _start_fault(self) -> None:
        cluster, random = self._cluster, self._random
        group = random.choice(cluster.groups + cluster.groups[1:])
        leader = cluster.find_leader(group) or random.choice(group)
        neighbors = [name for name in cluster.simulator.hosts if get_coordinator(name) == get_coordinator(leader)]
        self._undo = self._injector.start_fault(random.choice(LASTING_KINDS), random.choice(([leader], neighbors)))
