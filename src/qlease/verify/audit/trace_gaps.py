"""The periods for which a worker's trace may be missing, because a power loss drops its unsynced tail, or
because a process had none.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from qlease.ledger.finality import compute_max_report_wait_ns
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.protocol.layout import Layout
from qlease.verify.audit.evidence import TraceGap


class TraceExtent(NamedTuple):
    """One process's trace. `times_ns` has, by shard, the log times of its earliest and its latest record.

    `exited_at` is infinite unless the trace has the time of a clean exit.
    """

    worker: int
    created_at: float
    is_complete: bool
    times_ns: dict[int, tuple[int, int]]
    exited_at: float = math.inf


def list_trace_gaps(extents: Sequence[TraceExtent], shard: int, layout: Layout, testbed: Testbed) -> Iterator[TraceGap]:
    """Yield a gap from each incomplete trace to its worker's next record. `extents` is in order of creation."""
    for index, extent in enumerate(extents):
        if not extent.is_complete:
            earlier, later = (
                _list_times(part, extent.worker, shard) for part in (extents[: index + 1], extents[index + 1 :])
            )
            # The margins cover the events of one operation, and the difference between two estimates of log time.
            start = (earlier[-1][1] - testbed.lifetime_ns) / SECOND if earlier else -math.inf
            end = (later[0][0] + testbed.lifetime_ns) / SECOND if later else math.inf
            yield _build_gap(start, end, extent.worker, layout, testbed)


def list_untraced_periods(
    extents: Sequence[TraceExtent], shard: int, layout: Layout, testbed: Testbed
) -> Iterator[TraceGap]:
    """Yield the periods between a worker's traces, in which a process without a trace may have run.

    Its `trace` setting was off, or its disk accepted no new file.
    """
    # A process computes heralds ahead, so its last ones are dated after its successor's start.
    # Only a network with tens of milliseconds of latency makes that longer, and the audit does not exempt it.
    lookahead_s = compute_max_report_wait_ns(testbed, layout.settings) / SECOND
    for worker in range(layout.worker_count):
        start = exited_at = -math.inf
        for extent in (extent for extent in extents if extent.worker == worker):
            gap = _build_gap(start, extent.created_at + lookahead_s, worker, layout, testbed)
            yield gap._replace(last_submitted_at=extent.created_at)
            last_at = extent.times_ns[shard][1] / SECOND if shard in extent.times_ns else extent.created_at
            start = exited_at if math.isfinite(exited_at := extent.exited_at) else last_at
        if exited_at < math.inf or not layout.settings.trace:
            yield _build_gap(start, math.inf, worker, layout, testbed)


def _list_times(extents: Sequence[TraceExtent], worker: int, shard: int) -> list[tuple[int, int]]:
    return [extent.times_ns[shard] for extent in extents if extent.worker == worker and shard in extent.times_ns]


def _build_gap(start: float, end: float, worker: int, layout: Layout, testbed: Testbed) -> TraceGap:
    links = zip(testbed.links, layout.link_workers, strict=True)
    return TraceGap(
        start,
        end,
        frozenset(processor for processor, host in enumerate(layout.processor_workers) if host == worker),
        frozenset(link.ends for link, host in links if worker in (host, layout.controller)),
    )
