"""The sum of many programs' footprints."""

import numpy as np

from qlease.scheduler.footprint import Footprint
from qlease.scheduler.network import Network
from qlease.scheduler.queueing import Contention, QueueingModel


class Load:
    """The sum of some programs' footprints.

    Per resource: `utilization` (above 1, the programs contend), `backlog_s` (their remaining work) and
    `program_counts`. Per processor: `data_qubits`.
    """

    def __init__(self, network: Network) -> None:
        self.utilization = np.zeros(network.resource_count)
        self.backlog_s = np.zeros(network.resource_count)
        self.program_counts = np.zeros(network.resource_count, dtype=np.intp)
        self.data_qubits = np.zeros(network.processor_count, dtype=np.intp)
        self._queueing_model = QueueingModel(network)

    def add_footprint(self, footprint: Footprint, remaining_fraction: float, sign: int = 1) -> None:
        """Add `footprint`, or remove it if `sign` is -1."""
        resources = footprint.resources
        self.program_counts[resources] += sign
        self.utilization[resources] += sign * footprint.utilization
        self.backlog_s[resources] += sign * remaining_fraction * footprint.work_s
        self.data_qubits[footprint.processors] += sign * footprint.qubit_counts
        # An unused resource is reset to exactly 0, so rounding errors do not accumulate.
        unused = resources[self.program_counts[resources] == 0]
        self.utilization[unused] = self.backlog_s[unused] = 0
        if len(resources):
            self._queueing_model.add_footprint(footprint, sign)

    def estimate_contention(self) -> Contention:
        return self._queueing_model.update_contention()
