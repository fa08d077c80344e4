"""One processor's share of one attempt at a remote operation."""

from qlease.devices.execution import PartExecution
from qlease.devices.host import KEY_BITS, Run
from qlease.devices.messages import Herald
from qlease.devices.slots import Port

Route = tuple[int, ...]


class Attempt:
    """State at `position` of `route`. `ports` lists the hop before the processor and the hop after it, if any.

    `halves` are the heralds whose slots it holds, by link. `birth_ns` is a lower bound on the birth of the oldest pair
    that it knows of.
    """

    __slots__ = (
        "attempt_id",
        "birth_ns",
        "halves",
        "is_measured",
        "key",
        "period",
        "ports",
        "position",
        "priority",
        "route",
        "run",
    )

    def __init__(self, run: Run, key: int, route: Route, position: int, ports: tuple[Port, ...]) -> None:
        self.run = run
        self.key = key
        self.attempt_id = run.number << KEY_BITS | key
        self.route = route
        self.position = position
        self.ports = ports
        self.halves: dict[int, Herald] = {}
        self.birth_ns = 1 << 62
        self.is_measured = False
        self.period: int | None = None
        self.priority: int | None = None

    def get_hop(self, port: Port) -> int:
        return self.position - 1 if self.position and port is self.ports[0] else self.position


class SwapAttempt(Attempt):
    """State at a processor between the ends. `joined_births` holds, by step, the `Joined` messages to pass on."""

    __slots__ = ("forwarded_count", "joined_births")

    def __init__(self, run: Run, key: int, route: Route, position: int, ports: tuple[Port, ...]) -> None:
        super().__init__(run, key, route, position, ports)
        self.joined_births: dict[int, int] = {}
        self.forwarded_count = 0


class EndAttempt(Attempt):
    """State at an end. `sender_mask` has a bit for each position whose measurement bit has arrived.

    Only a multi-hop attempt has `routes`, the routes that it may take.
    """

    __slots__ = (
        "correction",
        "correction_due_ns",
        "execution",
        "index",
        "is_corrected",
        "is_joined",
        "measured_bit",
        "measured_ns",
        "nominal_due_ns",
        "ready_ns",
        "routes",
        "sender_mask",
    )
    routes: list[Route]

    def __init__(
        self,
        execution: PartExecution,
        index: int,
        ready_ns: int,
        key: int,
        route: Route,
        position: int,
        ports: tuple[Port, ...],
    ) -> None:
        Attempt.__init__(self, execution.run, key, route, position, ports)
        self.execution = execution
        self.index = index
        self.ready_ns = ready_ns
        self.is_joined = len(route) == 2
        self.is_corrected = False
        self.measured_bit = self.measured_ns = self.sender_mask = self.correction = 0
        self.correction_due_ns = self.nominal_due_ns = -(1 << 62)
