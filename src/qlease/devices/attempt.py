"""One processor's share of one attempt at a remote operation."""

from collections.abc import Sequence

from qlease.devices.execution import PartExecution
from qlease.devices.host import KEY_BITS, Run
from qlease.devices.messages import Herald
from qlease.devices.route_stop import RouteStop

# The `ready_ns` of an attempt that has started before its operation is ready.
NOT_READY_NS = -(1 << 62)
NO_BIRTH_NS = 1 << 62
_NOT_DUE_NS = -(1 << 62)


class Attempt:
    """State at one `stop` of a route.

    `halves` are the heralds whose slots it holds, by link. `birth_ns` is a lower bound on the birth of the oldest pair
    that it knows of. A booked attempt starts at network time `start_ns`, in calendar `period`; its booking travelled
    in the direction `booking_step`. It has a `priority` once it has started. `transit_ns` and `relay_ns` are
    those of the route's `MeasuringMessage`.
    """

    __slots__ = (
        "attempt_id",
        "birth_ns",
        "booking_step",
        "halves",
        "is_measured",
        "is_open",
        "key",
        "period",
        "priority",
        "relay_ns",
        "run",
        "start_ns",
        "stop",
        "transit_ns",
    )
    booking_step: int
    relay_ns: int
    start_ns: int
    transit_ns: int

    def __init__(self, run: Run, key: int, stop: RouteStop) -> None:
        self.run = run
        self.key = key
        self.attempt_id = run.number << KEY_BITS | key
        self.stop = stop
        self.halves: dict[int, Herald] = {}
        self.birth_ns = NO_BIRTH_NS
        self.is_measured = False
        self.is_open = True
        self.period: int | None = None
        self.priority: int | None = None


class SwapAttempt(Attempt):
    """State at a processor between the ends. `joined_births` holds, by step, the `Joined` messages to pass on."""

    __slots__ = ("forwarded_count", "joined_births")

    def __init__(self, run: Run, key: int, stop: RouteStop) -> None:
        Attempt.__init__(self, run, key, stop)
        self.joined_births: dict[int, int] = {}
        self.forwarded_count = 0


class EndAttempt(Attempt):
    """State at an end. `sender_mask` has a bit for each position whose measurement bit has arrived.

    `alternatives` are the multi-hop routes that it may take.
    """

    __slots__ = (
        "alternatives",
        "correction",
        "correction_due_ns",
        "execution",
        "index",
        "is_joined",
        "measured_bit",
        "measured_ns",
        "nominal_due_ns",
        "ready_ns",
        "sender_mask",
    )

    def __init__(
        self,
        execution: PartExecution,
        index: int,
        ready_ns: int,
        key: int,
        stop: RouteStop,
        alternatives: Sequence[RouteStop],
    ) -> None:
        Attempt.__init__(self, execution.run, key, stop)
        self.execution = execution
        self.index = index
        self.ready_ns = ready_ns
        self.alternatives = alternatives
        self.is_joined = stop.is_one_hop
        self.measured_bit = self.measured_ns = self.sender_mask = self.correction = 0
        self.correction_due_ns = self.nominal_due_ns = _NOT_DUE_NS
