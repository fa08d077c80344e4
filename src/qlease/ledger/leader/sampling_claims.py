"""Which finished program a sampler gets next. Only a shard's leader keeps this, since a claim is only a hint."""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import get_args

from qlease.ledger.finality import SAMPLER_TAKEOVER_NS
from qlease.ledger.state.program import Program
from qlease.model.fair_share import FairQueue
from qlease.model.time_units import SECOND
from qlease.protocol.sampling_filter import SamplingClass, SamplingFilter, classify_sampling
from qlease.protocol.sampling_urgency import compute_urgency_s

CLAIM_DURATION_NS = 3 * SECOND
# Sampling a short program twice costs less than waiting for a sampler whose host has failed or was removed.
SHORT_CLAIM_DURATION_NS = SECOND


def compute_sampling_time_s(program: Program) -> float:
    """Return the time from the program's last operation to its deadline, or infinity if it has none."""
    record = program.record
    elapsed_s = ((record.operations_finished_us or record.submitted_us) - record.submitted_us) / 1e6
    return (program.compiled.demand.deadline_s or math.inf) - elapsed_s


@dataclass(eq=False)
class SamplingEntry:
    """The program is due `sampling_time_s` after `ready_ns`, and `deadline_s` after its submission."""

    program_id: str
    user: str
    weight: float
    cost_s: float
    sampling_class: SamplingClass
    ready_ns: int
    sampling_time_s: float = math.inf
    deadline_s: float = 0.0
    lapsed_ns: int | None = None

    def compute_urgency_s(self, now_ns: int) -> float:
        return compute_urgency_s(self.cost_s, self.deadline_s, self.sampling_time_s - (now_ns - self.ready_ns) / SECOND)


class SamplingClaims:
    """One fair queue for each class. An entry is either in its queue or claimed.

    A deadline reserves `failover_ns` for a coordinator's failure, so its program changes samplers within that time.
    """

    def __init__(self, failover_ns: int = 0) -> None:
        deadline_ns = failover_ns - SAMPLER_TAKEOVER_NS if failover_ns else CLAIM_DURATION_NS
        self._durations_ns = {"deadline": deadline_ns, "short": SHORT_CLAIM_DURATION_NS, "long": CLAIM_DURATION_NS}
        self._queues = {sampling_class: FairQueue[SamplingEntry]() for sampling_class in get_args(SamplingClass)}
        self._entries: dict[str, SamplingEntry] = {}
        self._expiries_ns: dict[str, int] = {}
        self._applied_index = -1

    def update_entries(self, programs: Mapping[str, Program], applied_index: int, clock_offset_ns: int) -> None:
        """Keep one entry for each of `programs` that waits for sampling. They change only with `applied_index`.

        `clock_offset_ns` is the leader's monotonic clock minus log time.
        """
        if applied_index == self._applied_index:
            return
        self._applied_index = applied_index
        waiting = {program_id: program for program_id, program in programs.items() if program.is_sampling}
        for program_id in [key for key in self._entries if key not in waiting]:
            entry = self._entries.pop(program_id)
            if self._expiries_ns.pop(program_id, None) is None:
                self._queues[entry.sampling_class].remove_item(entry.user, entry)
        for program_id, program in waiting.items():
            if program_id not in self._entries:
                record, demand = program.record, program.compiled.demand
                cost_s = demand.sampling_cost_s
                sampling_class = classify_sampling(cost_s, demand.deadline_s is not None)
                ready_ns = 1000 * (record.operations_finished_us or record.submitted_us) + clock_offset_ns
                times = (ready_ns, compute_sampling_time_s(program), demand.deadline_s or 0.0)
                self.add_entry(SamplingEntry(program_id, record.user, record.weight, cost_s, sampling_class, *times))

    def add_entry(self, entry: SamplingEntry) -> None:
        self._entries[entry.program_id] = entry
        self._queues[entry.sampling_class].push_item(entry.user, entry, entry.cost_s, entry.weight)

    def find_entry(self, accepted: SamplingFilter, now_ns: int) -> SamplingEntry | None:
        """Return the next unclaimed entry that passes `accepted`."""
        for program_id in [key for key, expiry_ns in self._expiries_ns.items() if expiry_ns <= now_ns]:
            self._entries[program_id].lapsed_ns = now_ns
            self.release_claim(program_id)
        for entry in self._iterate_unclaimed(now_ns):
            waited_s = max(now_ns - entry.ready_ns, 0) / SECOND
            if accepted.accepts(entry.user, entry.sampling_class, waited_s, entry.compute_urgency_s(now_ns)):
                return entry
        return None

    def renew_claim(self, program_id: str, now_ns: int) -> bool:
        """Start or extend a claim. Return whether the program still needs sampling."""
        if (entry := self._entries.get(program_id)) is None:
            return False
        if program_id not in self._expiries_ns:
            self._queues[entry.sampling_class].remove_item(entry.user, entry, is_served=True)
        self._expiries_ns[program_id] = now_ns + self._durations_ns[entry.sampling_class]
        return True

    def release_claim(self, program_id: str) -> None:
        if self._expiries_ns.pop(program_id, None) is not None:
            entry = self._entries[program_id]
            self._queues[entry.sampling_class].charge_user(entry.user, -entry.cost_s)
            self.add_entry(entry)

    def _iterate_unclaimed(self, now_ns: int) -> Iterator[SamplingEntry]:
        """Urgent entries come first, by deadline."""
        for name, queue in self._queues.items():
            yield from sorted(queue, key=lambda entry: entry.compute_urgency_s(now_ns)) if name == "deadline" else queue
