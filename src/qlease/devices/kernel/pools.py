"""The spare pairs of `reserve-after-herald`. An idle link generates them for the runs that use it, in turn.

A spare takes only a slot that is its link's share of both ends, and never the last one of a link that runs share.
"""

from typing import Final

from qlease.devices.kernel.events import schedule_event
from qlease.devices.kernel.generation import append_herald
from qlease.devices.kernel.heap import delete_obsolete_roots, insert_node, merge_heaps, remove_root
from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.links import order_pair
from qlease.devices.kernel.routes import create_attempt, free_attempt, reset_attempt, reset_hop
from qlease.devices.kernel.tables import BORN, DROP_SPARE, JOIN_POOL, NEVER_NS, RESERVATION_ROW, Tables
from qlease.protocol.reports import SPARE_KEY

_SPARE_PRIORITY: Final = NEVER_NS - 1


@jit
def join_pool(tables: Tables, run: int, index: int) -> None:
    link = tables.links[index]
    link.pools = insert_node(tables, link.pools, tables.counters[0].now_ns, JOIN_POOL, run, index)
    fill_pool(tables, index)


@jit
def fill_pool(tables: Tables, index: int) -> None:
    """Order a spare for the run that has gone longest without one, if the link has no other order."""
    link, nodes = tables.links[index], tables.nodes
    _evict_spare(tables, link.first_end)
    _evict_spare(tables, link.second_end)
    link.pools = pool = delete_obsolete_roots(tables, link.pools)
    if pool == 0 or link.demand_count or link.spare_count >= link.spare_limit - (link.pool_count > 1):
        return
    others = remove_root(nodes, pool)
    nodes[pool].key = tables.counters[0].now_ns + 1
    link.pools = merge_heaps(nodes, others, pool)
    link.spare_count += 1
    spare = create_attempt(tables, nodes[pool].owner, SPARE_KEY)
    reset_attempt(tables.attempts[spare], 1)
    reset_hop(tables.hops[spare, 0], link.first_end, index, 0)
    reset_hop(tables.hops[spare, 1], link.second_end, 0, link.delay_ns)
    tables.attempts[spare].priority, tables.attempts[spare].start_ns = _SPARE_PRIORITY, tables.counters[0].now_ns
    order_pair(tables, spare, 0)


@jit
def store_spare(tables: Tables, spare: int, usable_until_ns: int) -> None:
    hop = tables.hops[spare, 0]
    link = tables.links[hop.link]
    link.spares = insert_node(tables, delete_obsolete_roots(tables, link.spares), hop.birth_ns, DROP_SPARE, spare, 0)
    schedule_event(tables, usable_until_ns, DROP_SPARE, spare, 0)


@jit
def take_spare(tables: Tables, index: int, position: int, earliest_ns: int) -> bool:
    """Give the hop its run's oldest spare that was born after `earliest_ns`. Return whether there is one."""
    attempt, hop, nodes = tables.attempts[index], tables.hops[index, position], tables.nodes
    link, skipped = tables.links[hop.link], 0
    heap = delete_obsolete_roots(tables, link.spares)
    while heap and (nodes[heap].key <= earliest_ns or tables.attempts[nodes[heap].owner].run != attempt.run):
        root, heap = heap, delete_obsolete_roots(tables, remove_root(nodes, heap))
        skipped = merge_heaps(nodes, skipped, root)
    link.spares = merge_heaps(nodes, skipped, heap)
    if heap:
        pair = tables.hops[nodes[heap].owner, 0]
        hop.start_ns, hop.birth_ns, hop.pause_ns, hop.sequence = (
            pair.start_ns,
            pair.birth_ns,
            pair.pause_ns,
            pair.sequence,
        )
        link.spare_count -= 1
        free_attempt(tables, nodes[heap].owner)
    return heap != 0


@jit
def find_stale_spare(tables: Tables, run: int, index: int) -> int:
    """Return the node of a spare of `run` on the link that was born before the run's last barrier, or 0."""
    link, nodes, skipped = tables.links[index], tables.nodes, 0
    heap = delete_obsolete_roots(tables, link.spares)
    while heap and tables.attempts[nodes[heap].owner].run != run:
        root, heap = heap, delete_obsolete_roots(tables, remove_root(nodes, heap))
        skipped = merge_heaps(nodes, skipped, root)
    link.spares = merge_heaps(nodes, skipped, heap)
    return heap if heap and nodes[heap].key <= tables.runs[run].pool_start_ns else 0


@jit
def find_stale_order(tables: Tables, run: int, index: int) -> int:
    """Return the node of the link's order for a spare of `run` from before the run's last barrier, or 0."""
    link = tables.links[index]
    request: int = link.one_hop_requests
    if request == 0 or tables.nodes[request].key != _SPARE_PRIORITY:
        return 0
    spare = tables.attempts[tables.nodes[request].owner]
    return request if spare.run == run and spare.start_ns < tables.runs[run].pool_start_ns else 0


@jit
def report_reservations(tables: Tables, index: int) -> None:
    """Tell the ledger which pool pairs an attempt has, when it ends."""
    attempt = tables.attempts[index]
    for position in range(attempt.hop_count if tables.counters[0].commit_ns >= 0 else 0):
        hop = tables.hops[index, position]
        if hop.state >= BORN:
            append_herald(tables, attempt, RESERVATION_ROW, 2 * position + 1).sequence = hop.sequence


@jit
def _evict_spare(tables: Tables, index: int) -> None:
    """Drop a spare of a processor without a free slot if an operation needs one."""
    processor, is_needed, spare = tables.processors[index], False, 0
    for port in range(processor.first_port, processor.first_port + processor.port_count * (processor.free_count <= 0)):
        link = tables.links[tables.ports[port]]
        request = link.booked_requests or link.one_hop_requests
        is_needed |= link.lent_count == 0 and request != 0 and tables.nodes[request].key != _SPARE_PRIORITY
        link.spares = delete_obsolete_roots(tables, link.spares)
        spare = link.spares or spare
    if is_needed and spare:
        schedule_event(tables, 0, DROP_SPARE, tables.nodes[spare].owner, 0)
