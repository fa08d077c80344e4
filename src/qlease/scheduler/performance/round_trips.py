"""The real round trips that the workers measure, by the device that they delay."""

from collections.abc import Mapping
from itertools import combinations

import numpy as np

from qlease.model.testbed import Testbed
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import WorkerStatus


class RoundTrips:
    """`links_ns` has the slowest path among the workers of each link, and `relays_ns` each processor's to its relays.

    A path that is within one worker, or not yet measured, has 0.
    """

    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self.links_ns = np.zeros(len(testbed.links), np.int64)
        self.relays_ns = np.zeros(len(testbed.processors), np.int64)

    def update_values(self, layout: Layout, statuses: Mapping[int, WorkerStatus]) -> None:
        hosts = layout.processor_workers
        self.relays_ns[:] = [statuses[worker].relay_round_trip_ns if worker in statuses else 0 for worker in hosts]
        for index, (link, generator) in enumerate(zip(self._testbed.links, layout.link_workers, strict=True)):
            paths = combinations({generator, hosts[link.ends[0]], hosts[link.ends[1]]}, 2)
            self.links_ns[index] = max((_get_round_trip_ns(statuses, *path) for path in paths), default=0)


def _get_round_trip_ns(statuses: Mapping[int, WorkerStatus], first: int, second: int) -> int:
    """Return the lesser of the two workers' measurements, each of which is an upper bound."""
    directions = ((first, second), (second, first))
    values_ns = (statuses[worker].peer_round_trips_ns.get(peer) for worker, peer in directions if worker in statuses)
    return min(filter(None, values_ns), default=0)
