"""Groups a shard's violations of P5 by time, with what is needed to find their cause."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise
from typing import Final, NamedTuple

from qlease.model.results import PairRecord
from qlease.verify.audit.evidence import LateInterval, ShardContext, StoredProgram
from qlease.verify.audit.pair_checks import describe_state, list_late_pairs
from qlease.verify.audit.trace_checks import get_program_id

# Log lines this close to an interval are listed with it. They are dated by their own hosts' wall clocks.
EVENT_MARGIN_S: Final = 2.0


class FinalTimes(NamedTuple):
    """One program's late pairs with their ends, and every time at which one of its pairs became final."""

    late_pairs: list[tuple[PairRecord, float]]
    times: set[float]


def collect_final_times(program: StoredProgram, context: ShardContext) -> FinalTimes:
    late_pairs = list_late_pairs(program, context.select_testbed(program).testbed, context.now, context.outages)
    return FinalTimes(late_pairs, {pair.finalized_at for pair in program.pairs if pair.finalized_at is not None})


def build_late_intervals(
    shard: int,
    programs: Sequence[FinalTimes],
    events: Sequence[tuple[float, str]],
    first_start_times: Mapping[str, float],
) -> Iterator[LateInterval]:
    times = sorted({time for program in programs for time in program.times})
    for group in _group_overlapping([item for program in programs for item in program.late_pairs]):
        start, end = group[0][0].heralded_at, max(end for _, end in group)
        gaps = pairwise([start, *(time for time in times if start < time < end), end])
        yield LateInterval(
            shard,
            start,
            end,
            max(end - pair.heralded_at for pair, end in group),
            dict(Counter(describe_state(pair) for pair, _ in group)),
            sorted({get_program_id(pair.id) for pair, _ in group}),
            max(gaps, key=lambda gap: gap[1] - gap[0]),
            [f"{time:.3f} {text}" for time, text in events if start - EVENT_MARGIN_S <= time <= end + EVENT_MARGIN_S],
            [name for name, time in first_start_times.items() if time > start],
        )


def _group_overlapping(late_pairs: list[tuple[PairRecord, float]]) -> list[list[tuple[PairRecord, float]]]:
    groups: list[list[tuple[PairRecord, float]]] = []
    group_end = float("-inf")
    for pair, end in sorted(late_pairs, key=lambda item: item[0].heralded_at):
        if pair.heralded_at > group_end:
            groups.append([])
        groups[-1].append((pair, end))
        group_end = max(group_end, end)
    return groups
