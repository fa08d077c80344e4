"""The sum of many programs' footprints."""

import numpy as np

from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import Network
from qlease.scheduler.performance.queueing import Contention, QueueingModel
from qlease.scheduler.placement.region import MAX_FULL_SEARCH_SIZE

# Solving the queueing model takes time in proportion to the running programs. A large testbed therefore keeps a
# solution until this share of their work on links has started or ended. On `reference` that would cost 0.8% of
# the peak goodput.
MAX_CHANGED_SHARE = 0.03


class Load:
    """The sum of some programs' footprints.

    Per resource: `utilization` (above 1, the programs contend), `backlog_s` (their remaining work),
    `queue_s` (see `Footprint.queue_share`) and `program_counts`. Per processor: `data_qubits`.
    """

    def __init__(self, network: Network) -> None:
        self._sums = np.zeros((3, network.resource_count))
        self.utilization, self.backlog_s, self.queue_s = self._sums
        self.program_counts = np.zeros(network.resource_count, dtype=np.intp)
        self.data_qubits = np.zeros(network.processor_count, dtype=np.intp)
        self._queueing_model = QueueingModel(network)
        self._keeps_contention = network.processor_count > MAX_FULL_SEARCH_SIZE
        self._contention: Contention | None = None
        self._work_s = self._changed_work_s = 0.0

    def add_footprint(self, footprint: Footprint, remaining_fraction: float, sign: int = 1) -> None:
        """Add `footprint`, or remove it if `sign` is -1."""
        resources = footprint.resources
        self.data_qubits[footprint.processors] += sign * footprint.qubit_counts
        if not len(resources):
            return
        counts = self.program_counts[resources] = self.program_counts[resources] + sign
        factors = np.array([sign / footprint.duration_s, sign * remaining_fraction, sign * footprint.queue_share])
        # An unused resource is reset to exactly 0, so rounding errors do not accumulate.
        self._sums[:, resources] = (self._sums[:, resources] + factors[:, None] * footprint.work_s) * (counts > 0)
        self._work_s += sign * footprint.link_work_s
        self._queueing_model.set_remaining_fraction(footprint, remaining_fraction)
        self._queueing_model.add_footprint(footprint, sign)
        if self._contention is not None:
            self._adjust_contention(self._contention, footprint, sign)

    def update_remaining_fraction(self, footprint: Footprint, old_fraction: float, new_fraction: float) -> None:
        self.backlog_s[footprint.resources] += (new_fraction - old_fraction) * footprint.work_s
        if len(footprint.resources):
            self._queueing_model.set_remaining_fraction(footprint, new_fraction)

    def estimate_contention(self) -> Contention:
        if self._contention is None:
            self._contention = self._queueing_model.update_contention()
            self._changed_work_s = 0.0
        contention = self._contention
        if not self._keeps_contention:
            self._contention = None
        return contention

    def _adjust_contention(self, contention: Contention, footprint: Footprint, sign: int) -> None:
        """Apply one change to the queues of a kept solution, so that the next programs do not choose the same links."""
        self._changed_work_s += footprint.link_work_s
        if self._changed_work_s > MAX_CHANGED_SHARE * self._work_s:
            self._contention = None
            return
        self._contention = self._queueing_model.adjust_contention(contention, footprint, sign)
