"""The real round trips that the workers measure, by the device that they delay."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from qlease.model.testbed import Testbed
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import WorkerStatus


class RoundTrips:
    """By processor, the round trips of its worker to its controller and its relays, and of its region to the backbone.

    The controller's relays count if they are slower, because they store its heralds. One that is not measured is 0.
    """

    def __init__(self, testbed: Testbed) -> None:
        self.values_ns = np.zeros((3, len(testbed.processors)), np.int64)
        self.controller_ns, self.relays_ns, self.backbone_ns = self.values_ns
        self.revision = 0

    def set_values(self, values_ns: NDArray[np.int64]) -> None:
        self.values_ns[:] = values_ns.reshape(self.values_ns.shape)
        self.revision += 1

    def update_values(self, layout: Layout, statuses: Mapping[int, WorkerStatus]) -> None:
        hosts = layout.processor_workers
        self.revision += 1
        relays_ns = [statuses[w].relay_round_trip_ns if w in statuses else 0 for w in range(layout.worker_count)]
        self.relays_ns[:] = np.take(relays_ns, [hosts, layout.processor_controllers]).max(axis=0)
        pairs = list(zip(hosts, layout.processor_controllers, strict=True))
        pairs_ns = {pair: _get_round_trip_ns(statuses, *pair) for pair in set(pairs)}
        self.controller_ns[:] = [pairs_ns[pair] for pair in pairs]
        regions_ns = {
            worker: _get_round_trip_ns(statuses, worker, layout.controller) for worker in layout.regional_controllers
        }
        self.backbone_ns[:] = [regions_ns.get(worker, 0) for worker in layout.processor_controllers]


def _get_round_trip_ns(statuses: Mapping[int, WorkerStatus], first: int, second: int) -> int:
    """Return the lesser of the two workers' measurements, each of which is an upper bound."""
    directions = ((first, second), (second, first))
    values_ns = (statuses[worker].peer_round_trips_ns.get(peer) for worker, peer in directions if worker in statuses)
    return min(filter(None, values_ns), default=0)
