"""One processor's share of one attempt at a remote operation, as a state machine.

REQUESTED   The attempt waits for its pair source. It holds nothing.
BOOKED      A start time is fixed for every link of the route.
GENERATING  The links are generating, and this processor provides slots for them.
HOLDING     A half is here. An end has told the route so, and from now on only the route can abort the attempt.
MEASURED    An end has touched its data qubit and waits for its correction, or a swap waits to pass on `Joined`.
DONE        Nothing is left to do here.
ABORTED     Its halves are discarded. An end retries with the next key, unless it had measured.
"""

from collections.abc import Sequence
from typing import Final

from qlease.devices.events import NEVER_NS
from qlease.devices.execution import PartExecution
from qlease.devices.host import KEY_BITS, Run
from qlease.devices.messages import Herald, Joined, PlanningMessage
from qlease.devices.route_stop import RouteStop

# States are bits, so that a set of them is a mask. An enum's members are too slow to read on this path.
REQUESTED: Final = 1
BOOKED: Final = 2
GENERATING: Final = 4
HOLDING: Final = 8
MEASURED: Final = 16
DONE: Final = 32
ABORTED: Final = 64

# One in this many attempts has the full lead, so a wrong estimate cannot fail all. Booking conflicts do not count.
FULL_LEAD_INTERVAL: Final = 8

# A one-hop end measures at its herald, and a pool assigns halves that exist. A neighbor may be the first to start.
TRANSITIONS: Final = {
    REQUESTED: BOOKED | HOLDING | MEASURED | ABORTED,
    BOOKED: GENERATING | HOLDING | ABORTED,
    GENERATING: HOLDING | ABORTED,
    HOLDING: MEASURED | ABORTED,
    MEASURED: DONE | ABORTED,
    DONE: 0,
    ABORTED: 0,
}


class Attempt:
    """State at one `stop` of a route. `halves` are the heralds that it has had, by link.

    A booked attempt starts at `start_ns`; its booking travelled in the direction `booking_step`. From `assigned_ns`
    on, it waits only for the generators and the route.
    It has a `priority` once it has started. `is_refusable` and the latencies are those of its `Booking`.
    `reach_transit_ns` is the real time of a message from here to the end that takes longer.
    With `has_full_lead`, it starts beyond the whole lookahead, and no estimate of real time aborts it.
    """

    __slots__ = (
        "assigned_ns",
        "attempt_id",
        "booking_step",
        "halves",
        "has_full_lead",
        "is_refusable",
        "key",
        "lead_ns",
        "margin_ns",
        "priority",
        "reach_transit_ns",
        "run",
        "start_ns",
        "state",
        "stop",
        "transit_ns",
    )
    booking_step: int
    is_refusable: bool
    lead_ns: int
    margin_ns: int
    reach_transit_ns: int
    start_ns: int
    transit_ns: int

    def __init__(self, run: Run, key: int, stop: RouteStop) -> None:
        self.run = run
        self.key = key
        self.attempt_id = run.number << KEY_BITS | key
        self.stop = stop
        self.state = REQUESTED
        self.halves: dict[int, Herald] = {}
        self.priority: int | None = None
        self.has_full_lead = False
        self.assigned_ns = 0

    def enter_state(self, state: int) -> None:
        assert TRANSITIONS[self.state] & state, (
            f"attempt {self.attempt_id} cannot go from state {self.state} to {state}"
        )
        self.state = state

    def adopt_latencies(self, message: PlanningMessage) -> None:
        self.transit_ns, self.margin_ns, self.lead_ns = message.transit_ns, message.margin_ns, message.lead_ns

    def bound_birth_ns(self) -> int | None:
        """Return a lower bound, on this worker's clock, for the halves whose births this processor answers for."""
        births_ns = [self.halves[port.link].birth_ns for port in self.stop.ports if port.hosts_generator is not False]
        return min(births_ns) if births_ns else None


class SwapAttempt(Attempt):
    """State between the ends. `oldest_ns` is the earliest birth that it knows of, and `cutoff_ns` follows from that.

    `joined` has the messages that wait for the swap, which ends at `swapped_ns`. The heralds that this worker has sent
    to the neighbors have arrived by `delivered_ns` on its clock.
    """

    __slots__ = ("cutoff_ns", "delivered_ns", "forwarded_count", "joined", "oldest_ns", "swapped_ns")

    def __init__(self, run: Run, key: int, stop: RouteStop) -> None:
        Attempt.__init__(self, run, key, stop)
        self.joined: list[Joined] = []
        self.oldest_ns = self.cutoff_ns = NEVER_NS
        self.forwarded_count = self.swapped_ns = self.delivered_ns = 0


class EndAttempt(Attempt):
    """State at an end, whose operation has been ready since `ready_ns`. `alternatives` are its multi-hop routes.

    It can measure from `holding_ns` on, once it has `joined`. `sender_mask` has a bit for each position whose bit has
    arrived, and `birth_ns` is a lower bound, on this worker's clock, on the births that those have reported. The
    correction is declared for `due_ns`, and the oldest pair was born at `oldest_ns`. With `is_deferred`, successors do
    not wait for it. `last_outcome` is that of the attempt before. Measuring clears `halves`, and keeps
    the half's `sequence` and `storage_ns`. `claim_priority` is kept by the retry after a booking conflict, and
    `failure_count` counts the operation's other aborts.

    It requests its pairs at `requested_ns`. The earlier attempts took `waited_ns` without the hosts' pauses. If data
    qubits relax, the measurement sets `wait_start_ns`, which is `ready_ns` postponed by all of those pauses.
    """

    __slots__ = (
        "alternatives",
        "birth_ns",
        "claim_priority",
        "correction",
        "due_ns",
        "execution",
        "failure_count",
        "holding_ns",
        "index",
        "is_deferred",
        "joined",
        "last_outcome",
        "measured_bit",
        "measured_ns",
        "oldest_ns",
        "ready_ns",
        "requested_ns",
        "sender_mask",
        "sequence",
        "storage_ns",
        "wait_start_ns",
        "waited_ns",
    )
    due_ns: int
    holding_ns: int
    is_deferred: bool
    last_outcome: int
    measured_bit: int
    measured_ns: int
    oldest_ns: int
    sequence: int
    storage_ns: int
    wait_start_ns: int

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
        self.ready_ns = self.requested_ns = ready_ns
        self.alternatives = alternatives
        self.joined: Joined | None = None
        self.claim_priority: int | None = None
        self.sender_mask = self.correction = self.failure_count = self.waited_ns = 0
        self.birth_ns = NEVER_NS

    def create_retry(self, is_conflict: bool) -> "EndAttempt":
        retry = EndAttempt(self.execution, self.index, self.ready_ns, self.key + 1, self.stop, self.alternatives)
        retry.claim_priority = self.claim_priority if is_conflict else None
        retry.failure_count = self.failure_count + (not is_conflict)
        retry.has_full_lead = (retry.failure_count + 1) % FULL_LEAD_INTERVAL == 0
        return retry
