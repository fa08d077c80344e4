"""How long each admitted deadline can still wait, and which other programs would make it late.

A booking that has begun is never overtaken, so every bound here assumes that the other programs go first. A program
*yields* to a deadline if it has none, or could stay suspended until that one is due.
See journal/bugs/missed-deadlines.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from qlease.protocol.pacing import DEADLINE_SAFETY_FACTOR
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import FloatArray, IntArray, Network
from qlease.scheduler.reservations.program import ScheduledProgram
from qlease.scheduler.reservations.reservation import Reservation

# The time from a delay of a program until its competitors have stopped: a report, a status, a review and two commits.
REACTION_S = 0.5
# A competitor that spans regions is suspended through its own scheduler, which takes two more commits.
_REVOCATION_S = 0.25
# Programs that yield may use up this much of the safety margin before they count as a conflict.
_CONFLICT_FACTOR = 1.1
# A deadline's one-hop requests overtake a queue of other one-hop requests that is no longer than this.
_MAX_OVERTAKEN_QUEUE_S = 0.06
# Work of this many typical generation times is no conflict, so that a Bell circuit always starts.
_NEGLIGIBLE_PAIR_COUNT = 5
# A smaller delay is a rounding error.
TOLERANCE_S = 1e-3


class Conflict(NamedTuple):
    """`program` would be late because of the load on `resource`."""

    program: ScheduledProgram
    resource: int


class DeadlineSchedule:
    """An immutable analysis of `reservations`. An *entry* is one resource of one reservation.

    `needed_s` is a program's remaining time beside those that do not yield to it. To meet its deadline with the safety
    margin, it must have only those beside it from the log time `latest_starts_s`. `utilization` is by resource.
    A deadline that several schedulers have admitted `is_fixed`: none of them could guarantee its next start.
    With `Demand.has_relaxing_waits`, a suspension adds up to the whole program to its work, which needs `repeats_s`.
    """

    def __init__(self, network: Network, reservations: Sequence[Reservation]) -> None:
        self.reservations = reservations
        self.indexes = {item.program: index for index, item in enumerate(reservations)}
        is_regional = network.model.own_region is not None
        self.reaction_s = (REACTION_S + is_regional * _REVOCATION_S) * max(network.testbed.spec.time_scale, 1.0)
        self._network = network
        entry_counts = np.array([len(item.loads.resources) for item in reservations], np.intp)
        # By entry, the index of its reservation and its resource.
        self._rows = rows = np.arange(len(reservations)).repeat(entry_counts)
        self._resources: IntArray = np.concatenate([np.zeros(0, np.intp), *(r.loads.resources for r in reservations)])
        values = np.concatenate([np.zeros((6, 0)), *(item.loads.values for item in reservations)], axis=1)
        own, first_loads, self._own_queues_s = values[:2], values[2:4], values[4]
        self._factors = values[5] * network.contention_factors[self._resources]
        can_overtake = [all(key.is_ordered_by_deadline for key in item.program_counts) for item in reservations]
        self._can_overtake = np.array(can_overtake, np.bool_)[rows]
        self._due_s = np.array([item.program.due_at_s - item.reserve_s - item.sampling_wait_s for item in reservations])

        self.utilization = np.bincount(self._resources, own[1], network.resource_count)
        alone_s = np.array([item.alone_s for item in reservations])
        totals = np.stack([np.bincount(self._resources, values)[self._resources] for values in own])
        everyone_s = self._bound_times_s(alone_s, totals - own)
        self._yields_until_s = self._due_s - DEADLINE_SAFETY_FACTOR * everyone_s - self.reaction_s
        self.is_fixed = np.array([is_regional and item.footprint.spans_regions for item in reservations], np.bool_)
        footprints = [item.footprint for item in reservations]
        durations_s = np.array([item.duration_s * bool(item.demand.has_relaxing_waits) for item in footprints])
        self.repeats_s = DEADLINE_SAFETY_FACTOR * np.where(durations_s, durations_s + everyone_s - alone_s, 0)
        self._yields_until_s -= self.repeats_s
        self._yields_until_s[self.is_fixed] = -np.inf
        self.needed_s = self._bound_times_s(alone_s, self._sum_unyielding(own) - own)
        self.latest_starts_s = self._due_s - DEADLINE_SAFETY_FACTOR * self.needed_s
        is_running = np.array([item.program.is_running for item in reservations], np.bool_)[rows]
        self._running_unyielding = self._sum_unyielding(first_loads * is_running)

    def is_yielding(self, program: ScheduledProgram, index: int) -> bool:
        """Return whether `program` may be suspended until the deadline of reservation `index`."""
        own_index = self.indexes.get(program)
        return own_index is None or bool(self._yields_until_s[own_index] > self._due_s[index])

    def list_urgent(self, time_s: float) -> IntArray:
        """Return the reservations whose competitors must be stopped by a decision at `time_s`."""
        return np.flatnonzero(self.latest_starts_s < time_s + self.reaction_s)

    def find_conflict(
        self, indexes: IntArray, load: Load, now_s: float, added: Footprint | None = None, has_lead: bool = False
    ) -> Conflict | None:
        """Return one of the reservations `indexes` that the yielding programs of `load` could make late.

        With `added`, which is about to start, only its resources count. `has_lead` says that it has a deadline too.
        """
        indexes = indexes[np.array([self.reservations[index].needs_links for index in indexes], np.bool_)]
        if not len(indexes):
            return None
        totals, is_examined = np.stack([load.backlog_s, load.utilization, load.queue_s]), np.isin(self._rows, indexes)
        if added is not None:
            totals[:, added.resources] += (added.work_s, added.utilization, added.work_s if has_lead else added.queue_s)
            is_examined &= np.isin(self._resources, added.resources)
        totals = totals[:, self._resources]
        delays_s = self._bound_delays_s(self.needed_s, totals[:2] - self._running_unyielding)
        spare_s = ((self._due_s - now_s) / _CONFLICT_FACTOR - self.needed_s)[self._rows]
        max_queue_s = _MAX_OVERTAKEN_QUEUE_S * self._network.testbed.spec.time_scale
        overtakes = self._can_overtake & (spare_s > 0) & (totals[2] - self._own_queues_s <= max_queue_s)
        tolerated_s = np.maximum(spare_s, _NEGLIGIBLE_PAIR_COUNT * self._network.typical_generation_s)
        excess_s = (delays_s - tolerated_s) * (is_examined & ~overtakes)
        if excess_s.max(initial=0) <= 0:
            return None
        entry = excess_s.argmax()
        return Conflict(self.reservations[self._rows[entry]].program, int(self._resources[entry]))

    def _sum_unyielding(self, loads: FloatArray) -> FloatArray:
        """Return, by entry, the sum of `loads` over its resource's entries that do not yield to it, itself too."""
        sorted_s = np.sort(self._yields_until_s)
        first_keys = self._resources * len(sorted_s)
        keys = first_keys + sorted_s.searchsorted(self._yields_until_s)[self._rows]
        end_keys = first_keys + sorted_s.searchsorted(self._due_s, side="right")[self._rows]
        order = keys.argsort()
        sums = np.pad(loads[:, order].cumsum(axis=1), ((0, 0), (1, 0)))
        starts, ends = keys[order].searchsorted([first_keys, end_keys])
        differences: FloatArray = sums[:, ends] - sums[:, starts]
        return differences

    def _bound_times_s(self, alone_s: FloatArray, others: FloatArray) -> FloatArray:
        """Return each reservation's time with its longest delay at one resource."""
        delays_s = np.zeros(len(alone_s))
        np.maximum.at(delays_s, self._rows, self._bound_delays_s(alone_s, others))
        return alone_s + delays_s

    def _bound_delays_s(self, durations_s: FloatArray, others: FloatArray) -> FloatArray:
        """Return each entry's delay by `others`, which are a backlog and a utilization.

        Programs that go first take their share of the time for as long as the delayed one runs, or until they end.
        """
        backlog_s, utilization = others.clip(min=0) * self._factors
        shared_s = durations_s[self._rows] * utilization / np.maximum(1 - utilization, 1e-12)
        delays_s: FloatArray = np.minimum(backlog_s, shared_s)
        return delays_s
