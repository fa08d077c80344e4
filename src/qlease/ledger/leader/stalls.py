"""Keeps the stall timeout from rolling back a run that only waits for slow physics.

The state machine takes a run without new results for one that has lost a message. The leader postpones that while a
worker has a local operation of the run in progress, or the silence is no longer than the run's slowest step can take,
counted from the last sign that its links work.
"""

from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass
from typing import Final

from qlease.ledger.state.program import Program
from qlease.model.testbed import Testbed

# A generation time exceeds this multiple of its mean with a probability of 1e-11.
STEP_FACTOR: Final = 25
# Heralds for other programs explain a run's wait until each of its links has made this many on average.
MAX_QUEUED_HERALD_COUNT: Final = 1000


@dataclass
class _Silence:
    """The period since a run's last result. `active_us` is the log time of the last herald that counts."""

    committed_count: int
    links: list[int]
    step_us: int
    active_us: int
    final_pair_count: int
    first_herald_count: int
    herald_count: int


class StallGuard:
    """`count_heralds` returns a link's herald count, as its worker last reported it."""

    def __init__(self, testbed: Testbed, count_heralds: Callable[[int], int]) -> None:
        self._testbed = testbed
        self._count_heralds = count_heralds
        self._silences: dict[int, _Silence] = {}

    def list_waiting_runs(
        self, programs: Iterable[Program], busy_runs: Container[int], now_us: int, timeout_us: int
    ) -> list[int]:
        """Return the runs that have used half of the stall timeout `timeout_us`, and may still make progress."""
        silences, waiting_runs = {}, []
        for program in programs:
            record, run = program.record, program.record.run
            if run is None:
                continue
            silence = self._silences.get(run)
            if silence is not None and silence.committed_count == record.progress.committed_count:
                silences[run] = silence
            if now_us - record.progress_us > timeout_us // 2:
                if run not in silences:
                    silences[run] = self._start_silence(program)
                if run in busy_runs:
                    silences[run].active_us = now_us
                if run in busy_runs or self._is_waiting(program, silences[run], now_us):
                    waiting_runs.append(run)
        self._silences = silences
        return waiting_runs

    def _start_silence(self, program: Program) -> _Silence:
        record, testbed = program.record, self._testbed
        assert record.placement is not None
        routes = {route for routes in record.placement.routes for route in routes}
        links = sorted({link for route in routes for link in testbed.list_route_links(route)})
        processors = [testbed.processors[index] for index in record.placement.processors]
        step_ns = max(
            spec.gate_duration_ns + spec.measurement_duration_ns + spec.one_way_delay_ns for spec in processors
        )
        step_ns += round(max((testbed.links[link].mean_generation_ns for link in links), default=0))
        herald_count = sum(map(self._count_heralds, links))
        return _Silence(
            record.progress.committed_count,
            links,
            step_ns // 1000,
            record.progress_us,
            sum(record.outcome_counts),
            herald_count,
            herald_count,
        )

    def _is_waiting(self, program: Program, silence: _Silence, now_us: int) -> bool:
        final_pair_count, herald_count = (
            sum(program.record.outcome_counts),
            sum(map(self._count_heralds, silence.links)),
        )
        max_herald_count = silence.first_herald_count + MAX_QUEUED_HERALD_COUNT * len(silence.links)
        if final_pair_count > silence.final_pair_count or silence.herald_count < herald_count < max_herald_count:
            silence.active_us = now_us
        silence.final_pair_count, silence.herald_count = final_pair_count, herald_count
        return now_us - silence.active_us < STEP_FACTOR * silence.step_us
