"""How a processor divides its communication qubits among its links."""

from qlease.model.testbed import Testbed

# Many links are seldom busy at once, so with fewer slots than this for each, a processor shares all of its slots.
MIN_HUB_LINK_COUNT = 6
MIN_HUB_SLOTS_PER_LINK = 1.5


def count_dedicated_slots(testbed: Testbed, processor: int) -> int:
    link_count = len(testbed.neighbors[processor])
    slots_per_link = testbed.processors[processor].communication_qubits / max(link_count, 1)
    return 0 if link_count >= MIN_HUB_LINK_COUNT and slots_per_link < MIN_HUB_SLOTS_PER_LINK else int(slots_per_link)


def count_shared_slots(testbed: Testbed, processor: int) -> int:
    dedicated_count = count_dedicated_slots(testbed, processor) * len(testbed.neighbors[processor])
    return testbed.processors[processor].communication_qubits - dedicated_count
