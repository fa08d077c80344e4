"""Links, each of which makes one pair at a time while it has a communication qubit at each end."""

import math
import random
from abc import ABC, abstractmethod
from collections import Counter

from qlease.forecast.events import EventQueue
from qlease.model.slots import count_dedicated_slots
from qlease.model.testbed import Testbed

# The lowest goes first.
Priority = tuple[float, ...]


class SlotTable:
    """The communication qubits of one processor. Each link keeps `kept_counts[link]`, and they share the others.

    No link of a longer route has them all, or its halves would wait for pairs that cannot be generated.
    """

    def __init__(self, slot_count: int, dedicated_count: int, kept_counts: dict[int, int]) -> None:
        self.used_counts = Counter[int]()
        self.shared_count = slot_count - sum(kept_counts.values())
        self.dedicated_count = dedicated_count
        self.kept_counts = kept_counts
        self.max_link_slot_count = slot_count if len(kept_counts) == 1 else max(slot_count - 1, 1)

    def count_borrowed_slots(self, link: int) -> int:
        """Return how many shared slots the next slot of `link` takes, which is 0 or 1."""
        return self.used_counts[link] >= self.kept_counts[link]

    def take_slot(self, link: int) -> None:
        self.shared_count -= self.count_borrowed_slots(link)
        self.used_counts[link] += 1

    def release_slot(self, link: int) -> None:
        self.used_counts[link] -= 1
        self.shared_count += self.count_borrowed_slots(link)


class Link(ABC):
    """A subclass decides when a pair is needed, and whose it is. `pair_count` includes the lost pairs."""

    def __init__(self, network: "LinkNetwork", index: int) -> None:
        self.index = index
        self.spec = spec = network.testbed.links[index]
        self.pair_count = 0.0
        self._network = network
        self._events = network.events
        self._tables = [network.slots[end] for end in spec.ends]
        probability = spec.attempt_period_ns / spec.mean_generation_ns
        self._log_failure = math.log1p(-probability) if probability < 1 else -math.inf
        # A generator asks each end that dedicates no slot to it, one after the other.
        self._demand_ns = 2 * spec.delay_ns * sum(not count_dedicated_slots(network.testbed, end) for end in spec.ends)
        self._is_generating = False

    @abstractmethod
    def get_priority(self) -> Priority | None:
        """Return the priority of the next pair, or None if none is needed."""

    @abstractmethod
    def _may_take_slot(self, table: SlotTable) -> bool:
        """Return whether the policy lets the next pair have another slot of `table`."""

    @abstractmethod
    def _assign_pair(self) -> None:
        """Give the pair that is born now an owner, who calls `release_slot` for each end."""

    def start_generation(self, is_continued: bool = False) -> None:
        """Start a pair if one is needed and each end has a slot. A busy link has asked for its next slots already."""
        if self._is_generating or (priority := self.get_priority()) is None:
            return
        for table in self._tables:
            if not (self._may_take_slot(table) and self._has_free_slot(table, priority)):
                return
        for table in self._tables:
            table.take_slot(self.index)
        self._is_generating = True
        attempt_count = int(math.log(1 - self._network.random.random()) / self._log_failure) + 1
        duration_ns = attempt_count * self.spec.attempt_period_ns + (0 if is_continued else self._demand_ns)
        self._events.schedule(self._events.now_ns + duration_ns, self._finish_generation)

    def release_slot(self, processor: int, time_ns: float) -> None:
        """Free a slot at `time_ns`. The generator learns of that one link delay later."""
        self._events.schedule(time_ns + self.spec.delay_ns, self._network.lend_slot, (processor, self.index))

    def _has_free_slot(self, table: SlotTable, priority: Priority) -> bool:
        """A shared slot is left for each link with a more urgent request, even while that one cannot use it yet."""
        if not table.count_borrowed_slots(self.index):
            return True
        links = self._network.links
        others = (links[index] for index in table.kept_counts if index in links and table.count_borrowed_slots(index))
        urgent = (link for link in others if (link.get_priority() or priority) < priority)
        return table.shared_count > sum(link._may_take_slot(table) for link in urgent)

    def _finish_generation(self, _: None) -> None:
        self._is_generating = False
        if self.get_priority() is None:
            for end in self.spec.ends:
                self._network.lend_slot((end, self.index))
            return
        self.pair_count += 1 / (1 - self.spec.memory_loss_probability)
        self._assign_pair()
        self.start_generation(is_continued=True)


class LinkNetwork:
    """The links that one program uses, by index, and the slots of their ends, by processor.

    The links in `lending_links` keep only one of their dedicated slots.
    """

    def __init__(
        self, testbed: Testbed, generator: random.Random, processors: set[int], lending_links: set[int]
    ) -> None:
        self.testbed = testbed
        self.random = generator
        self.events = EventQueue()
        self.links: dict[int, Link] = {}
        self.slots = {processor: build_slot_table(testbed, processor, lending_links) for processor in processors}

    def lend_slot(self, slot: tuple[int, int]) -> None:
        """Offer the free `slot`, which is (processor, link), to the processor's links."""
        processor, index = slot
        self.slots[processor].release_slot(index)
        self.start_links(processor)

    def start_links(self, processor: int) -> None:
        for index in self.slots[processor].kept_counts:
            if index in self.links:
                self.links[index].start_generation()


def build_slot_table(testbed: Testbed, processor: int, lending_links: set[int]) -> SlotTable:
    count = count_dedicated_slots(testbed, processor)
    links = testbed.neighbors[processor].values()
    kept_counts = {link: min(count, 1) if link in lending_links else count for link in links}
    return SlotTable(testbed.processors[processor].communication_qubits, count, kept_counts)
