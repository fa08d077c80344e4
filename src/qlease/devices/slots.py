"""A processor's communication qubits, lent to its links as credits.

Each link is entitled to an equal number of *dedicated* slots. The remainder is *shared*, and lent on demand by
priority. A half of a multi-hop attempt can wait several generation times for its swap, so the slot that it frees joins
the shared ones, and a link with booked requests borrows from them. A link always keeps one of its dedicated slots.
A slot belongs to a link and never to a waiting operation, so an operation holds nothing before its pair exists.
"""

from qlease.devices.host import Sender
from qlease.devices.messages import Credit, SlotDemand, SlotReturn
from qlease.devices.timeline import Timeline
from qlease.model.testbed import Testbed

# One credit for the next pair, and one that covers the time until a used credit is replaced.
CREDIT_TARGET = 2


def count_dedicated_slots(testbed: Testbed, processor: int) -> int:
    return testbed.processors[processor].communication_qubits // max(len(testbed.neighbors[processor]), 1)


def count_shared_slots(testbed: Testbed, processor: int) -> int:
    dedicated_count = count_dedicated_slots(testbed, processor) * len(testbed.neighbors[processor])
    return testbed.processors[processor].communication_qubits - dedicated_count


class Port:
    """A processor's end of one link. `lent_count` slots serve the link, of which `held_count` hold a pair's half.

    `request_count` requests are unserved. `booked_priorities` has those of multi-hop attempts, by attempt ID.
    """

    __slots__ = (
        "booked_priorities",
        "delay_ns",
        "held_count",
        "lent_count",
        "link",
        "request_count",
        "send_to_generator",
        "send_to_neighbor",
        "side",
    )

    def __init__(self, link: int, side: int, delay_ns: int, to_generator: Sender, to_neighbor: Sender) -> None:
        self.link = link
        self.side = side
        self.delay_ns = delay_ns
        self.send_to_generator = to_generator
        self.send_to_neighbor = to_neighbor
        self.lent_count = self.held_count = self.request_count = 0
        self.booked_priorities: dict[int, int] = {}


class SlotPool:
    """The slots of one processor. `ports` is keyed by link."""

    def __init__(self, testbed: Testbed, timeline: Timeline, processor: int, ports: dict[int, Port]) -> None:
        self._timeline = timeline
        self._ports = ports
        self.dedicated_count = count_dedicated_slots(testbed, processor)
        self._credit_target = min(CREDIT_TARGET, self.dedicated_count)
        self._kept_count = min(1, self.dedicated_count)
        self._free_count = count_shared_slots(testbed, processor)
        # When the last measurement in a free slot ends.
        self._available_ns = timeline.now_ns
        self._demands: dict[int, int] = {}
        for port in ports.values():
            port.lent_count = self.dedicated_count

    def count_occupied(self) -> int:
        return sum(port.held_count for port in self._ports.values())

    def reset_link(self, link: int) -> None:
        """Give a generator that has just started the credits of its link's dedicated slots."""
        port = self._ports[link]
        self._demands.pop(link, None)
        kept_count = max(port.held_count, min(port.lent_count, self.dedicated_count))
        self._free_count += port.lent_count - kept_count
        port.lent_count = kept_count
        for _ in range(kept_count - port.held_count):
            port.send_to_generator(port.delay_ns, Credit(link, port.side))
        self.lend_free_slots()

    def release(self, port: Port, wait_ns: int) -> None:
        """Free a slot that holds a half, once `wait_ns` has passed."""
        port.held_count -= 1
        self._reclaim(port, wait_ns, self.dedicated_count)

    def release_booked(self, port: Port, wait_ns: int) -> None:
        """Like `release`, for the half of a multi-hop attempt. The slot goes to the link that needs it most."""
        port.held_count -= 1
        self._reclaim(port, wait_ns, self._kept_count)

    def handle_demand(self, demand: SlotDemand) -> None:
        self._demands[demand.link] = demand.priority
        self.lend_free_slots()

    def handle_return(self, message: SlotReturn) -> None:
        self._reclaim(self._ports[message.link], 0, self.dedicated_count)

    def lend_free_slots(self) -> None:
        while self._free_count and (port := self._choose_borrower()) is not None:
            self._demands.pop(port.link, None)
            self._free_count -= 1
            port.lent_count += 1
            wait_ns = max(self._available_ns - self._timeline.now_ns, 0)
            port.send_to_generator(wait_ns + port.delay_ns, Credit(port.link, port.side))

    def _reclaim(self, port: Port, wait_ns: int, kept_count: int) -> None:
        if port.lent_count > kept_count:
            port.lent_count -= 1
            self._free_count += 1
            self._available_ns = max(self._available_ns, self._timeline.now_ns + wait_ns)
            self.lend_free_slots()
        else:
            if self._demands:
                self._demands.pop(port.link, None)
            port.send_to_generator(wait_ns + port.delay_ns, Credit(port.link, port.side))

    def _choose_borrower(self) -> Port | None:
        """Return the port with the fewest credits and then the most urgent booking, or else the most urgent demand."""
        best = None
        for port in self._ports.values() if self._credit_target else ():
            credit_count = port.lent_count - port.held_count
            is_short = credit_count < port.request_count and credit_count < self._credit_target
            if is_short and (port.booked_priorities or port.lent_count < self.dedicated_count):
                rank = (credit_count, min(port.booked_priorities.values(), default=0), port.link)
                if best is None or rank < best:
                    best = rank
        if best is not None:
            return self._ports[best[2]]
        return self._ports[min(self._demands, key=self._demands.__getitem__)] if self._demands else None
