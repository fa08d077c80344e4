"""A processor's communication qubits, lent to its links as credits.

Each link owns an equal number of *dedicated* slots. The remainder is *shared*, and lent on demand by priority. A slot
belongs to a link and never to a waiting operation, so an operation holds nothing before its pair exists.
"""

from qlease.devices.host import Sender
from qlease.devices.messages import Credit, SlotDemand, SlotReturn
from qlease.model.testbed import Testbed


def count_dedicated_slots(testbed: Testbed, processor: int) -> int:
    return testbed.processors[processor].communication_qubits // max(len(testbed.neighbors[processor]), 1)


def count_shared_slots(testbed: Testbed, processor: int) -> int:
    dedicated_count = count_dedicated_slots(testbed, processor) * len(testbed.neighbors[processor])
    return testbed.processors[processor].communication_qubits - dedicated_count


class Port:
    """A processor's end of one link. `lent_count` slots serve the link, of which `held_count` hold a pair's half."""

    __slots__ = ("delay_ns", "held_count", "lent_count", "link", "send_to_generator", "send_to_neighbor", "side")

    def __init__(self, link: int, side: int, delay_ns: int, to_generator: Sender, to_neighbor: Sender) -> None:
        self.link = link
        self.side = side
        self.delay_ns = delay_ns
        self.send_to_generator = to_generator
        self.send_to_neighbor = to_neighbor
        self.lent_count = self.held_count = 0


class SlotPool:
    """The slots of one processor. `ports` is keyed by link."""

    def __init__(self, testbed: Testbed, processor: int, ports: dict[int, Port]) -> None:
        self._ports = ports
        self._dedicated_count = count_dedicated_slots(testbed, processor)
        self._free_count = count_shared_slots(testbed, processor)
        self._demands: dict[int, int] = {}

    def count_occupied(self) -> int:
        return sum(port.held_count for port in self._ports.values())

    def reset_link(self, link: int) -> None:
        """Lend the dedicated slots to a generator that has just started."""
        port = self._ports[link]
        self._demands.pop(link, None)
        kept_count = max(port.held_count, self._dedicated_count)
        self._free_count += max(port.lent_count, self._dedicated_count) - kept_count
        port.lent_count = kept_count
        for _ in range(kept_count - port.held_count):
            port.send_to_generator(port.delay_ns, Credit(link, port.side))
        self._lend_shared_slots(0)

    def release(self, port: Port, wait_ns: int) -> None:
        """Free a slot that holds a half, once `wait_ns` has passed."""
        port.held_count -= 1
        self._reclaim(port, wait_ns)

    def handle_demand(self, demand: SlotDemand) -> None:
        self._demands[demand.link] = demand.priority
        self._lend_shared_slots(0)

    def handle_return(self, message: SlotReturn) -> None:
        self._reclaim(self._ports[message.link], 0)

    def _reclaim(self, port: Port, wait_ns: int) -> None:
        if port.lent_count > self._dedicated_count:
            port.lent_count -= 1
            self._free_count += 1
            self._lend_shared_slots(wait_ns)
        else:
            if self._demands:
                self._demands.pop(port.link, None)
            port.send_to_generator(wait_ns + port.delay_ns, Credit(port.link, port.side))

    def _lend_shared_slots(self, wait_ns: int) -> None:
        while self._free_count and self._demands:
            port = self._ports[min(self._demands, key=self._demands.__getitem__)]
            del self._demands[port.link]
            self._free_count -= 1
            port.lent_count += 1
            port.send_to_generator(wait_ns + port.delay_ns, Credit(port.link, port.side))
