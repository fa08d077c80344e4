"""Compiled code checks no index, so a kernel stops before any step for which an array might be too short."""

from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.tables import EDGES_PER_TASK, Tables


def compute_headroom(max_hop_count: int, max_port_count: int, max_credit_count: int) -> int:
    """Return a bound on the entries that one task or event takes from any array.

    The largest step withdraws an attempt. At each processor of the route, every link may then start to generate.
    """
    return 8 * EDGES_PER_TASK + (max_hop_count + 1) * (24 + 4 * max_credit_count + 2 * max_port_count)


@jit
def has_headroom(tables: Tables) -> bool:
    counters = tables.counters[0]
    headroom = counters.headroom
    return bool(
        counters.free_node_count >= headroom
        and counters.free_attempt_count > 0
        and counters.free_step_count > 0
        and 2 * (counters.join_count + headroom) <= len(tables.joins)
        and counters.random_index + headroom <= len(tables.randoms)
        and counters.herald_count + headroom <= len(tables.heralds)
        and counters.step_count + headroom <= len(tables.steps)
        and counters.local_count + headroom <= len(tables.locals)
        and counters.slot_count + headroom <= len(tables.slots)
        and counters.period_count + headroom <= len(tables.periods)
        and counters.message_count + headroom <= len(tables.messages)
    )
