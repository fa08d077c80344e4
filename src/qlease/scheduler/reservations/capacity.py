"""How much the testbed and its hosts run at once. Light users' programs bypass both to some extent."""

import numpy as np

from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import FloatArray, IntArray, Network
from qlease.scheduler.performance.queueing import compute_usable_link_share
from qlease.scheduler.reservations.crossing_limit import INITIAL_CROSSING_LIMIT, CrossingLimit
from qlease.scheduler.reservations.program import Blocker
from qlease.scheduler.reservations.reservation import DataQubits
from qlease.scheduler.reservations.table import ProgramTable

# Fewer programs than this could not keep every link busy, so link load never limits the testbed to fewer.
PROGRAMS_PER_LINK = 1.25
MIN_PROGRAM_COUNT = 32
# Beyond this mean link load more programs add no goodput, and fragment the data qubits, which costs hops.
SATURATED_UTILIZATION = 1.25
# This share of the running programs, in the order of their ranks, is light. That many may start beyond saturation.
LIGHT_SHARE = 0.25
# Light programs start until this multiple of the hosts' limit runs. No other starts meanwhile, so the excess is brief.
LIGHT_LIMIT_FACTOR = 1.5
# Behind hubs, the same load on the links' usable capacity needs fewer programs. They fill the data qubits of the best
# connected processors, so it is a limit too once this share of all processors has reached the occupancy.
FULL_PROCESSOR_SHARE = 0.03
FULL_OCCUPANCY = 0.95
# A resource is hot when its load exceeds this floor plus HOT_FACTOR times the mean over the links.
HOT_UTILIZATION = 3.0
HOT_FACTOR = 4.0


class Capacity:
    """`running_limit` is what the hosts sustain, at most `max_running_programs`.

    Only that setting and the data qubits are hard limits. The others protect goodput.
    """

    def __init__(self, network: Network, table: ProgramTable) -> None:
        self._network = network
        self.max_running_count = self.running_limit = self.compute_share(network.model.settings.max_running_programs)
        self.crossing = CrossingLimit(table, self.compute_share(INITIAL_CROSSING_LIMIT))
        self._table = table
        self._saturating_count = max(MIN_PROGRAM_COUNT, PROGRAMS_PER_LINK * len(network.own_links))
        self._usable_link_share = compute_usable_link_share(network)

    def compute_share(self, limit: int) -> int:
        """Return this scheduler's part of a `limit` on the whole testbed, which is at least 1 unless that is 0."""
        return min(max(limit * len(self._network.own_processors) // self._network.processor_count, 1), limit)

    def check_running_count(
        self,
        starting_count: int = 0,
        *,
        ignores_soft_limits: bool = False,
        is_light: bool = False,
        makes_bookings: bool = False,
    ) -> Blocker | None:
        """Return what keeps another program from running, once `starting_count` more have started."""
        count = self._table.running_count + starting_count
        is_limit_hard = ignores_soft_limits or is_light or self.running_limit == self.max_running_count
        if count >= self.max_running_count and is_limit_hard:
            return Blocker("queue", f"{self._table.running_count} programs are running")
        if ignores_soft_limits:
            return None
        if count >= self.running_limit * (LIGHT_LIMIT_FACTOR if is_light else 1):
            message = f"the hosts' CPU time limits the cluster to {self.running_limit} running programs"
            return Blocker("worker CPU", message)
        ignored_count = (is_light and not makes_bookings) * round(LIGHT_SHARE * self._saturating_count)
        if self._is_saturated(count - ignored_count):
            return Blocker("link", f"{count} running programs saturate the links")
        return None

    def count_startable_copies(self, footprint: Footprint, is_pinned: bool) -> int:
        """Return how many programs like `footprint` the running limit and the data qubits let start now."""
        table, needed = self._table, footprint.qubit_counts.clip(min=1)
        free = self._network.data_qubits - table.running_load.data_qubits
        if is_pinned:
            copy_count = (free[footprint.processors] // needed).min()
        else:
            copy_count = (free[self._network.own_processors] // needed.max()).sum() // len(needed)
        return max(min(int(copy_count), self.running_limit - table.running_count), 0)

    def check_hot_resources(self, footprint: Footprint) -> Blocker | None:
        """More programs on a hot link gain no throughput, and would use up the running limit of the whole testbed."""
        utilization = self._table.running_load.utilization
        if (resource := find_hot_resource(footprint, utilization, self._table.get_mean_utilization())) is None:
            return None
        name = self._network.describe_resource(resource)
        return Blocker("link", f"the load on {name} is {utilization[resource]:.1f} times capacity", resource)

    def _is_saturated(self, count: int) -> bool:
        load = self._table.get_mean_utilization() / SATURATED_UTILIZATION
        if count >= self._saturating_count and load >= 1:
            return True
        if count < MIN_PROGRAM_COUNT or load < self._usable_link_share:
            return False
        is_full = self._table.running_load.data_qubits > FULL_OCCUPANCY * self._network.data_qubits
        return bool(np.count_nonzero(is_full) > FULL_PROCESSOR_SHARE * len(self._network.own_processors))


def find_hot_resource(footprint: Footprint, utilization: FloatArray, mean_link_utilization: float) -> int | None:
    if not len(footprint.resources):
        return None
    resource = int(footprint.resources[utilization[footprint.resources].argmax()])
    return resource if utilization[resource] > HOT_UTILIZATION + HOT_FACTOR * mean_link_utilization else None


def check_data_qubits(footprint: Footprint | DataQubits, free_data_qubits: IntArray) -> Blocker | None:
    free = free_data_qubits[footprint.processors]
    if (free >= footprint.qubit_counts).all():
        return None
    part = int((free - footprint.qubit_counts).argmin())
    processor, needed_count = footprint.processors[part], footprint.qubit_counts[part]
    return Blocker("data qubits", f"processor {processor} has {free[part]} free data qubits, {needed_count} are needed")
