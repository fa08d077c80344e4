"""The periods for which a worker's trace may be missing, because a power loss drops its unsynced tail."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from qlease.model.layout import Layout
from qlease.model.node import SECOND
from qlease.model.testbed import Testbed
from qlease.verify.evidence import TraceGap


class TraceExtent(NamedTuple):
    """One process's trace. `times_ns` has, by shard, the log times of its earliest and its latest record."""

    worker: int
    is_complete: bool
    times_ns: dict[int, tuple[int, int]]


def list_trace_gaps(extents: Sequence[TraceExtent], shard: int, layout: Layout, testbed: Testbed) -> Iterator[TraceGap]:
    """Yield a gap from each incomplete trace to its worker's next record. `extents` is in order of creation."""
    for index, extent in enumerate(extents):
        if extent.is_complete:
            continue
        worker = extent.worker
        earlier, later = (
            [other.times_ns[shard] for other in others if other.worker == worker and shard in other.times_ns]
            for others in (extents[: index + 1], extents[index + 1 :])
        )
        # The margins cover the events of one operation, and the difference between two estimates of log time.
        yield TraceGap(
            (earlier[-1][1] - testbed.lifetime_ns) / SECOND if earlier else -math.inf,
            (later[0][0] + testbed.lifetime_ns) / SECOND if later else math.inf,
            frozenset(processor for processor, host in enumerate(layout.processor_workers) if host == worker),
            frozenset(
                link.ends for link, host in zip(testbed.links, layout.link_workers, strict=True) if host == worker
            ),
        )
