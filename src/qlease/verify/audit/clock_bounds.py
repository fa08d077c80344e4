"""Lower bounds on the time between trace events of processes that share no clock.

If a cause at time `a` on one clock precedes its effect at time `b` on another, the second clock is at most `b - a`
ahead of the first. The tightest such bound, widened by the tolerated drift, holds for the other events too.

Only the times at which two events were computed are causal. Their own instants follow from declared time, in which an
effect can really precede its cause by the error of network time.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import pairwise

from qlease.model.time_units import CLOCK_DRIFT_DIVISOR
from qlease.verify.audit.evidence import DeviceEvent

_UNBOUNDED_NS = 1 << 80


class ClockBounds:
    """`dependencies` lists (cause, effect). Each event's `time_ns` is on the monotonic clock of its own process.

    A dependency bounds the clocks only if `is_computed_in_order`. The others use the bounds of those that do.
    """

    def __init__(
        self,
        dependencies: Iterable[tuple[DeviceEvent, DeviceEvent]],
        is_computed_in_order: Callable[[DeviceEvent, DeviceEvent], bool] = lambda cause, effect: True,
    ) -> None:
        # By the two processes, and then by the time of the cause.
        self._max_offsets_ns: defaultdict[tuple[int, int], dict[int, int]] = defaultdict(dict)
        for cause, effect in dependencies:
            if cause.process != effect.process:
                offsets_ns = self._max_offsets_ns[cause.process, effect.process]
                cause_ns = _get_computed_ns(cause)
                offset_ns = (
                    _get_computed_ns(effect) - cause_ns if is_computed_in_order(cause, effect) else _UNBOUNDED_NS
                )
                offsets_ns[cause_ns] = min(offsets_ns.get(cause_ns, offset_ns), offset_ns)
        for offsets_ns in self._max_offsets_ns.values():
            times_ns = sorted(offsets_ns)
            for source_ns, target_ns in (*pairwise(times_ns), *pairwise(reversed(times_ns))):
                widened_ns = offsets_ns[source_ns] + _compute_drift_ns(abs(target_ns - source_ns))
                offsets_ns[target_ns] = min(offsets_ns[target_ns], widened_ns)

    def compute_min_elapsed_ns(self, cause: DeviceEvent, effect: DeviceEvent) -> int:
        """Return a lower bound on the time between the two events of one of the `dependencies`."""
        elapsed_ns = effect.time_ns - cause.time_ns
        if cause.process == effect.process:
            return elapsed_ns
        cause_ns = _get_computed_ns(cause)
        elapsed_ns -= self._max_offsets_ns[cause.process, effect.process][cause_ns]
        return elapsed_ns - _compute_drift_ns(abs(elapsed_ns) + abs(cause.time_ns - cause_ns))


def _get_computed_ns(event: DeviceEvent) -> int:
    return event.time_ns if event.record.computed_ns is None else event.record.computed_ns


def _compute_drift_ns(duration_ns: int) -> int:
    return -(-duration_ns // CLOCK_DRIFT_DIVISOR)
