"""A mean-value model of the running programs as a closed queueing network, and the prices that follow from it.

A program takes one *step* per remote operation on its longest dependency chain. Queues lengthen its step, which lowers
its rate at every resource. With a fixed number of programs, goodput is highest when their durations have the least sum,
so the price of a resource is the time that one more pair on it adds to the other programs. See journal/placement.md.
"""

from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from qlease.model.program import Demand
from qlease.scheduler.footprint import Footprint, compute_parallelism
from qlease.scheduler.network import FloatArray, Network

# The shares of a link's time and of a processor's communication qubits that can be used.
LINK_CAPACITY = 0.96
SLOT_CAPACITY = 0.8
# A processor's communication qubits serve several pairs at once, so its queue grows with this power of its load.
SLOT_LOAD_EXPONENT = 3.0
# Links serve critical operations first, so a dependency chain sees only this share of the mean wait.
CRITICAL_WAIT_SHARE = 0.6
# The share of its own parallel operations on an edge that a program expects ahead of a critical one.
OWN_QUEUE_SHARE = 0.7
# In steady state a wait grows with (1 + queue length) ** 2. A queue now says little about a program's whole life, so
# prices replace one of the two factors by these constants.
LINK_QUEUE_FACTOR = 4.0
SLOT_QUEUE_FACTOR = 6.0
_ITERATION_COUNT = 2
_MAX_QUEUE_GROWTH = 1.5


class Contention(NamedTuple):
    """By resource: `service_s` per pair, the mean `queue_lengths`, and `sensitivities`, which is the time that all
    running programs lose per second, for each second that the resource's wait grows. `step_s` is their median step.
    """

    service_s: FloatArray
    queue_lengths: FloatArray
    sensitivities: FloatArray
    step_s: float


class QueueingModel:
    """Keeps its solution between calls. Few programs change between two, so a few iterations follow them."""

    def __init__(self, network: Network) -> None:
        self._network = network
        is_link = np.arange(network.resource_count) < network.link_count
        self._exponents = np.where(is_link, 1.0, SLOT_LOAD_EXPONENT)
        self._service_s = network.service_s / np.where(is_link, LINK_CAPACITY, SLOT_CAPACITY)
        self._queue_lengths = np.zeros(network.resource_count)

    def update_contention(self, footprints: Collection[Footprint]) -> Contention:
        """Return the contention among the programs of `footprints`, which all have remote operations."""
        count = self._network.resource_count
        if not footprints:
            self._queue_lengths = np.zeros(count)
            return Contention(self._service_s, self._queue_lengths, np.zeros(count), self._network.nominal_step_s)
        # An entry is one resource of one program.
        resources = np.concatenate([footprint.resources for footprint in footprints])
        visits = np.concatenate([footprint.visits for footprint in footprints])
        programs = np.arange(len(footprints)).repeat([len(footprint.resources) for footprint in footprints])
        idle_steps_s = np.array([footprint.step_s for footprint in footprints])
        parallelisms = np.array([footprint.parallelism for footprint in footprints])
        entry_steps_s = idle_steps_s[programs]
        for _ in range(_ITERATION_COUNT):
            waits_s = (CRITICAL_WAIT_SHARE * self._queue_lengths * self._service_s)[resources]
            # A step is the root mean square of the operations' latencies, because the slowest edges set the pace.
            squares = idle_steps_s**2 + np.bincount(programs, visits * waits_s * (waits_s + 2 * entry_steps_s))
            steps_s = np.sqrt(squares)
            loads = np.bincount(resources, visits * (parallelisms / steps_s)[programs], count) * self._service_s
            self._queue_lengths = np.minimum(loads**self._exponents, _MAX_QUEUE_GROWTH) * (1 + self._queue_lengths)
        slopes = np.bincount(resources, visits * (entry_steps_s + waits_s) / squares[programs], count)
        sensitivities = np.multiply(CRITICAL_WAIT_SHARE, slopes, dtype=np.float64)
        return Contention(self._service_s, self._queue_lengths, sensitivities, float(np.median(steps_s)))


class LinkPrices(NamedTuple):
    """By link, for one pair: the time `wait_s` that a dependency chain waits for it, and the times that it adds to the
    other programs through the link and through the communication qubits at both ends.
    """

    wait_s: FloatArray
    link_external_s: FloatArray
    slot_external_s: FloatArray


def compute_link_prices(network: Network, contention: Contention, demand: Demand) -> LinkPrices:
    """Return the prices for `demand`, which queues behind its own operations too."""
    link_count, service_s = network.link_count, contention.service_s
    queue_lengths = contention.queue_lengths.copy()
    queue_lengths[:link_count] += OWN_QUEUE_SHARE * compute_parallelism(demand) / max(len(demand.edges), 1)
    wait_s = CRITICAL_WAIT_SHARE * queue_lengths * service_s
    # A queue length is u / (1 - u), where u is the load to the power of its exponent. This is the slope of u.
    slot_queues = queue_lengths[link_count:]
    slot_slopes = SLOT_LOAD_EXPONENT * (slot_queues / (1 + slot_queues)) ** (1 - 1 / SLOT_LOAD_EXPONENT)
    external_s = contention.sensitivities * service_s**2 * (1 + queue_lengths)
    slot_external_s = SLOT_QUEUE_FACTOR * slot_slopes * external_s[link_count:]
    firsts, seconds = network.link_ends.T
    return LinkPrices(
        wait_s[:link_count] + wait_s[link_count + firsts] + wait_s[link_count + seconds],
        LINK_QUEUE_FACTOR * external_s[:link_count],
        slot_external_s[firsts] + slot_external_s[seconds],
    )
