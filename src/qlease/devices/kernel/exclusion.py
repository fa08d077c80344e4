"""Gives an attempt an idle route. Admission accepts a route by its chance of success while nothing else uses it.

Waits for slots, and for other bookings' pairs, spread a route's heralds, and can take that chance to 0. So a few
timeouts with such waits are followed by an *exclusive* try. That claims all slots of its processors, and recalls the
credits of their links. It waits for every earlier one-hop request there, so those do not starve in turn.
"""

from typing import Final

from qlease.devices.kernel.generation import recall_credits
from qlease.devices.kernel.heap import push_task
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.links import lend_slots
from qlease.devices.kernel.tables import BEGIN_EXCLUSION, GREEDY, Record, Tables

# Under any load, an operation then needs at most this many more tries for each that it needs on an idle route.
MAX_CONTENDED_TIMEOUT_COUNT: Final = 4


@jit
def choose_exclusion(tables: Tables, attempt: Record) -> None:
    """Decide whether the try after the failed `attempt` is exclusive. `greedy` has no claims for that."""
    has_claims = tables.counters[0].protocol != GREEDY
    attempt.is_exclusive = has_claims and attempt.contended_timeout_count >= MAX_CONTENDED_TIMEOUT_COUNT
    if attempt.is_exclusive:
        attempt.contended_timeout_count = 0


@jit
def begin_exclusion(tables: Tables, index: int, position: int, port_offset: int) -> None:
    """Each task recalls the credits of one link, so that it needs little space."""
    processor = tables.processors[tables.hops[index, position].processor]
    processor.exclusive_attempt = index
    recall_credits(tables, tables.ports[processor.first_port + port_offset])
    if port_offset + 1 < processor.port_count:
        tables.nodes[push_task(tables, 0, BEGIN_EXCLUSION, index, position)].value = port_offset + 1


@jit
def end_exclusion(tables: Tables, index: int, position: int) -> None:
    """Handle the timeout of an exclusion, which bounds the wait of one-hop requests beside a slow route."""
    processor = tables.hops[index, position].processor
    if tables.processors[processor].exclusive_attempt == index:
        tables.processors[processor].exclusive_attempt = 0
        lend_slots(tables, processor)
