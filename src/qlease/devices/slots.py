"""A processor's communication qubits, lent to its links as credits.

Each link is entitled to an equal number of *dedicated* slots. The remainder is *shared*, and lent on demand by
priority. A half of a multi-hop attempt can wait several generation times for its swap, which leaves its link short of
credits. A freed slot then goes to the link that needs it most, although a link always keeps one of its dedicated slots.
A slot belongs to a link and never to a waiting operation, so an operation holds nothing before its pair exists.
"""

from qlease.devices.host import Sender
from qlease.devices.messages import Credit, SlotDemand, SlotReturn
from qlease.devices.timeline import Timeline
from qlease.model.slots import count_dedicated_slots, count_shared_slots
from qlease.model.testbed import Testbed

# One credit for the next pair, and one that covers the time until a used credit is replaced.
CREDIT_TARGET = 2
# After this many multi-hop pairs in a row, an idle link borrows no credit in advance of a one-hop request.
MAX_BOOKED_STREAK = 8


class Port:
    """A processor's end of one link. `lent_count` slots serve the link, of which `held_count` hold a pair's half.

    The generator had `backlog` requests left at its last herald. `booked_priorities` has the unserved requests of
    multi-hop attempts, by attempt ID. The last `booked_streak` pairs were for such attempts.
    """

    __slots__ = (
        "backlog",
        "booked_priorities",
        "booked_streak",
        "credit",
        "credit_target",
        "dedicated_count",
        "delay_ns",
        "held_count",
        "kept_count",
        "lent_count",
        "link",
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
        self.credit = Credit(link, side)
        self.dedicated_count = self.kept_count = self.credit_target = 0
        self.lent_count = self.held_count = self.backlog = self.booked_streak = 0
        self.booked_priorities: dict[int, int] = {}

    def needs_credit(self) -> bool:
        """Return whether the processor should lend a free slot without waiting for the generator's demand."""
        credit_count = self.lent_count - self.held_count
        if credit_count >= self.credit_target:
            return False
        if credit_count < self.backlog or credit_count < len(self.booked_priorities):
            return True
        return not credit_count and self.booked_streak < MAX_BOOKED_STREAK


class SlotPool:
    """The slots of one processor. `ports` is keyed by link.

    While a slot is free, no port needs a credit and no generator demands one.
    """

    def __init__(self, testbed: Testbed, timeline: Timeline, processor: int, ports: dict[int, Port]) -> None:
        self._timeline = timeline
        self._ports = ports
        self._free_count = count_shared_slots(testbed, processor)
        # When the last measurement in a free slot ends.
        self._available_ns = timeline.now_ns
        self._demands: dict[int, int] = {}
        # By link, the ports that needed a credit when no slot was free.
        self._waiting_ports: dict[int, Port] = {}
        for port in ports.values():
            port.lent_count = port.dedicated_count = count_dedicated_slots(testbed, processor)
            port.kept_count = min(1, port.dedicated_count)
            port.credit_target = min(CREDIT_TARGET, port.dedicated_count)

    def count_occupied(self) -> int:
        return sum(port.held_count for port in self._ports.values())

    def reset_link(self, link: int) -> None:
        """Give a generator that has just started the credits of its link's dedicated slots."""
        port = self._ports[link]
        self._demands.pop(link, None)
        kept_count = max(port.held_count, min(port.lent_count, port.dedicated_count))
        self._free_count += port.lent_count - kept_count
        port.lent_count = kept_count
        for _ in range(kept_count - port.held_count):
            port.send_to_generator(port.delay_ns, port.credit)
        self.top_up(port)
        self._lend_free_slots()

    def top_up(self, port: Port) -> None:
        """Lend `port` the credits that it needs, now or when slots become free."""
        while port.needs_credit():
            if not self._free_count:
                self._waiting_ports[port.link] = port
                return
            self._lend_slot(port)

    def release(self, port: Port, wait_ns: int) -> None:
        """Free a slot that holds a half, once `wait_ns` has passed."""
        port.held_count -= 1
        port.booked_streak = 0
        self._reclaim(port, wait_ns, port.kept_count if self._waiting_ports else port.dedicated_count)

    def release_booked(self, port: Port, wait_ns: int) -> None:
        """Like `release`, for the half of a multi-hop attempt. The slot goes to the link that needs it most."""
        port.held_count -= 1
        port.booked_streak += 1
        self._reclaim(port, wait_ns, port.kept_count)

    def handle_demand(self, demand: SlotDemand) -> None:
        self._demands[demand.link] = demand.priority
        self._lend_free_slots()

    def handle_return(self, message: SlotReturn) -> None:
        port = self._ports[message.link]
        self._reclaim(port, 0, port.dedicated_count)

    def _reclaim(self, port: Port, wait_ns: int, kept_count: int) -> None:
        if port.lent_count <= kept_count:
            if self._demands:
                self._demands.pop(port.link, None)
            port.send_to_generator(wait_ns + port.delay_ns, port.credit)
            return
        port.lent_count -= 1
        self._free_count += 1
        if (available_ns := self._timeline.now_ns + wait_ns) > self._available_ns:
            self._available_ns = available_ns
        if port.needs_credit():
            self._waiting_ports[port.link] = port
        if self._waiting_ports or self._demands:
            self._lend_free_slots()

    def _lend_free_slots(self) -> None:
        while self._free_count and (port := self._choose_borrower()) is not None:
            self._lend_slot(port)

    def _lend_slot(self, port: Port) -> None:
        if self._demands:
            self._demands.pop(port.link, None)
        self._free_count -= 1
        port.lent_count += 1
        if not port.needs_credit():
            self._waiting_ports.pop(port.link, None)
        wait_ns = self._available_ns - self._timeline.now_ns
        port.send_to_generator(port.delay_ns + wait_ns if wait_ns > 0 else port.delay_ns, port.credit)

    def _choose_borrower(self) -> Port | None:
        ports = self._waiting_ports = {link: port for link, port in self._waiting_ports.items() if port.needs_credit()}
        links = [*ports, *self._demands]
        if len(links) > 1:
            return self._ports[min(links, key=self._rank_borrower)]
        return self._ports[links[0]] if links else None

    def _rank_borrower(self, link: int) -> tuple[int, int]:
        """Order links by their credits, and then by their most urgent request or else by their backlog."""
        port = self._ports[link]
        priority = self._demands.get(link)
        if priority is None:
            priority = min(port.booked_priorities.values()) if port.booked_priorities else -port.backlog
        return port.lent_count - port.held_count, priority
