"""A mean-value model of the running programs as a closed queueing network, and the prices that follow from it.

A program takes one *step* per remote operation on its longest dependency chain. Queues lengthen its step, which lowers
its rate at every resource. With a fixed number of programs, goodput is highest when their durations have the least sum,
so the price of a resource is the time that one more pair on it adds to the other programs. See journal/placement.md.
"""

import math
from collections import Counter
from typing import NamedTuple

import numpy as np

from qlease.model.program import Demand
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.link_rate import LINK_CAPACITY
from qlease.scheduler.performance.network import FloatArray, IntArray, Network, compute_mean

# The share of a processor's communication qubits that can be used.
SLOT_CAPACITY = 0.9
# A processor's communication qubits serve several pairs at once, so its queue grows with this power of its load.
SLOT_LOAD_EXPONENT = 4.0
# Links serve critical operations first, so a dependency chain sees only this share of the mean wait.
CRITICAL_WAIT_SHARE = 0.6
# The share of its own parallel operations on an edge that a program expects ahead of a critical one.
OWN_QUEUE_SHARE = 0.7
# In steady state a wait grows with (1 + queue length) ** 2. A queue now says little about a program's whole life, so
# prices replace one of the two factors by this constant.
QUEUE_FACTOR = 4.0
# The programs that a new one delays will change during its life. So this share of a used resource's sensitivity is that
# of the mean link.
MEAN_SENSITIVITY_SHARE = 0.7
# A program counts less as its remaining duration falls below this many typical generation times. It will hardly overlap
# a new one, and may have ended already.
HORIZON_GENERATION_COUNT = 75.0
_MIN_WEIGHT = 1e-3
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
        self._mean_sensitivities = np.zeros(network.resource_count)
        self._horizon_s = HORIZON_GENERATION_COUNT * network.typical_generation_s
        self._counts: Counter[Footprint] = Counter()
        self._remaining_s: dict[Footprint, float] = {}

    def set_remaining_fraction(self, footprint: Footprint, fraction: float) -> None:
        self._remaining_s[footprint] = fraction * footprint.duration_s

    def add_footprint(self, footprint: Footprint, sign: int) -> None:
        """Add a program that has remote operations, or remove it if `sign` is -1."""
        self._counts[footprint] += sign
        if not self._counts[footprint]:
            del self._counts[footprint], self._remaining_s[footprint]

    def update_contention(self) -> Contention:
        count, footprints = self._network.resource_count, list(self._counts.elements())
        if not footprints:
            self._queue_lengths = np.zeros(count)
            return Contention(self._service_s, self._queue_lengths, np.zeros(count), self._network.nominal_pair_s)
        resources = np.concatenate([footprint.resources for footprint in footprints])
        visits = np.concatenate([footprint.visits for footprint in footprints])
        entry_counts = np.array([len(footprint.resources) for footprint in footprints])
        idle_steps_s = np.array([footprint.step_s for footprint in footprints])
        parallelisms = np.array([footprint.parallelism for footprint in footprints])
        starts = entry_counts.cumsum() - entry_counts
        entry_steps_s = idle_steps_s.repeat(entry_counts)
        weights = self._compute_weights(footprints)
        for _ in range(_ITERATION_COUNT):
            waits_s = (CRITICAL_WAIT_SHARE * self._queue_lengths * self._service_s)[resources]
            # A step is the root mean square of the operations' latencies, because the slowest edges set the pace.
            squares = idle_steps_s**2 + np.add.reduceat(visits * waits_s * (waits_s + 2 * entry_steps_s), starts)
            steps_s = np.sqrt(squares)
            rates = (weights * parallelisms / steps_s).repeat(entry_counts)
            loads = np.bincount(resources, visits * rates, count) * self._service_s
            self._queue_lengths = np.minimum(loads**self._exponents, _MAX_QUEUE_GROWTH) * (1 + self._queue_lengths)
        entry_slopes = visits * (entry_steps_s + waits_s) * (weights / squares).repeat(entry_counts)
        slopes = np.bincount(resources, entry_slopes, count)
        sensitivities = np.multiply(CRITICAL_WAIT_SHARE, slopes, dtype=np.float64)
        resource_weights = np.bincount(resources, weights.repeat(entry_counts), count).astype(np.float64)
        self._blend_with_mean(sensitivities, resource_weights)
        return Contention(
            self._service_s, self._queue_lengths, sensitivities, float(np.sort(steps_s)[len(steps_s) // 2])
        )

    def adjust_contention(self, contention: Contention, footprint: Footprint, sign: int) -> Contention:
        """Return a solution with one program more or less, by one iteration at that program's resources alone."""
        resources, step_s = footprint.resources, max(footprint.step_s, contention.step_s)
        weight = -sign * math.expm1(-footprint.duration_s / self._horizon_s)
        queue_lengths, sensitivities = contention.queue_lengths.copy(), contention.sensitivities.copy()
        rates, queues = footprint.visits * (weight / step_s), queue_lengths[resources]
        loads = (rates * footprint.parallelism * self._service_s[resources]).clip(-1, 1)
        # One program hardly changes the queue for a processor's communication qubits.
        loads[resources >= self._network.link_count] = 0
        queue_lengths[resources] = np.maximum(queues + loads * (1 + queues), 0)
        floors = max(weight, 0) * MEAN_SENSITIVITY_SHARE * self._mean_sensitivities[resources]
        slopes = (1 - MEAN_SENSITIVITY_SHARE) * CRITICAL_WAIT_SHARE * rates
        sensitivities[resources] = np.maximum(np.maximum(sensitivities[resources], floors) + slopes, 0)
        return contention._replace(queue_lengths=queue_lengths, sensitivities=sensitivities)

    def _blend_with_mean(self, sensitivities: FloatArray, weights: FloatArray) -> None:
        """Move `sensitivities` toward their mean over the links. A slow link serves fewer programs.

        A resource whose programs' `weights` sum to less than 1 is about to be idle, and gets that share of the mean.
        """
        network = self._network
        mean_s = compute_mean((sensitivities[: network.link_count] * network.generation_s)[network.own_links])
        means = mean_s / np.append(network.generation_s, np.full(network.processor_count, network.typical_generation_s))
        self._mean_sensitivities = means
        sensitivities += MEAN_SENSITIVITY_SHARE * (weights.clip(max=1) * means - sensitivities)

    def _compute_weights(self, footprints: list[Footprint]) -> FloatArray:
        """Return how much each program counts. The mean is 1, because others replace the programs that end."""
        remaining_s = [self._remaining_s[footprint] for footprint in footprints]
        weights: FloatArray = _MIN_WEIGHT - np.expm1(-np.array(remaining_s) / self._horizon_s)
        return weights / compute_mean(weights)


def compute_usable_link_share(network: Network) -> float:
    """Return the share of the links' capacity that the communication qubits at their ends can serve."""
    pair_intervals_s = network.service_s[network.link_count :] * network.degrees / SLOT_CAPACITY
    return compute_mean(np.minimum(network.generation_s / pair_intervals_s[network.link_ends].max(axis=1), 1))


class LinkPrices(NamedTuple):
    """By link, for one pair: the time `wait_s` that a dependency chain waits for it, and the times that it adds to the
    other programs through the link and through the communication qubits at both ends.
    """

    wait_s: FloatArray
    link_external_s: FloatArray
    slot_external_s: FloatArray


def compute_link_prices(
    network: Network, contention: Contention, demand: Demand, links: IntArray | None = None
) -> LinkPrices:
    """Return the prices of `links`, or of all, for `demand`, which queues behind its own operations too."""
    # The rows are a link, and the communication qubits at each of its ends.
    resources = network.link_resources if links is None else network.link_resources.take(links, axis=1)
    queue_lengths, service_s = contention.queue_lengths[resources], contention.service_s[resources]
    queue_lengths[0] += OWN_QUEUE_SHARE * demand.parallelism / max(len(demand.edges), 1)
    wait_s = CRITICAL_WAIT_SHARE * queue_lengths * service_s
    external_s = QUEUE_FACTOR * contention.sensitivities[resources] * service_s**2 * (1 + queue_lengths)
    # A queue length is u / (1 - u), where u is the load to the power of its exponent. This is the slope of u.
    slot_slopes = SLOT_LOAD_EXPONENT * (queue_lengths[1:] / (1 + queue_lengths[1:])) ** (1 - 1 / SLOT_LOAD_EXPONENT)
    slot_external_s = slot_slopes * external_s[1:]
    return LinkPrices(wait_s[0] + wait_s[1] + wait_s[2], external_s[0], slot_external_s[0] + slot_external_s[1])
