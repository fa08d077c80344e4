"""The controller's event loop, and the other entry points of its kernel."""

from qlease.devices.kernel import attempts, booking, dataflow, exclusion, generation, hop_claims, links, pools, routes
from qlease.devices.kernel import tables as kinds
from qlease.devices.kernel.events import find_next_event, remove_event, schedule_event
from qlease.devices.kernel.frames import add_frame_source, follow_frame_edges
from qlease.devices.kernel.heap import free_node, is_obsolete, pop_task, push_task
from qlease.devices.kernel.jit import jit, jit_entry_point
from qlease.devices.kernel.slot_loans import share_unclaimed_slots
from qlease.devices.kernel.space import has_headroom
from qlease.devices.kernel.tables import NEVER_NS, Records, Tables


@jit_entry_point
def run_events(tables: Tables, max_count: int) -> int:
    """Run up to `max_count` tasks and events within the horizon, while there is space. Return the time of the next."""
    counters, nodes = tables.counters[0], tables.nodes
    while True:
        index = counters.tasks or find_next_event(tables)
        next_ns: int = counters.now_ns if counters.tasks else nodes[index].key if index else NEVER_NS
        if next_ns > counters.horizon_ns or max_count == 0 or counters.fault_count or not has_headroom(tables):
            return next_ns
        max_count -= 1
        counters.event_count += 1
        if counters.tasks:
            pop_task(tables)
        else:
            counters.now_ns = next_ns
            remove_event(tables, index)
        free_node(tables, index)
        if not is_obsolete(tables, index):
            _dispatch_node(tables, index)


@jit
def _dispatch_node(tables: Tables, index: int) -> None:
    node = tables.nodes[index]
    kind, owner, argument, value, time_ns = node.kind, node.owner, node.argument, node.value, node.key
    execution = node.execution
    if kind == kinds.START_ROW:
        dataflow.start_row(tables, owner, execution, argument, value, time_ns)
    elif kind == kinds.FINISH_ROW:
        dataflow.finish_row(tables, owner, execution, argument, value, time_ns)
    elif kind == kinds.FOLLOW_EDGES:
        dataflow.follow_edges(tables, owner, execution, argument, value, time_ns)
    elif kind == kinds.FOLLOW_FRAME_EDGES:
        follow_frame_edges(tables, owner, execution, argument, value, time_ns)
    elif kind == kinds.FRAME_OUTPUT:
        dataflow.deliver_frame_output(tables, owner, execution, argument, time_ns)
    elif kind == kinds.BEGIN_OPERATION:
        dataflow.set_first_deadline(tables, owner, argument)
        booking.begin_attempt(tables, owner)
    elif kind == kinds.BEGIN_ATTEMPT:
        booking.begin_attempt(tables, owner)
    elif kind == kinds.BIRTH:
        generation.finish_generation(tables, owner, value)
    elif kind == kinds.HERALD:
        attempts.handle_herald(tables, owner, node.version, argument, value)
    elif kind == kinds.RELEASE_SLOTS:
        links.release_slots(tables, owner, argument, value, execution)
    elif kind == kinds.WAKE_WAITERS:
        booking.retry_waiter(tables, owner)
    elif kind == kinds.BOOK_ROUTE:
        booking.book_next_attempt(tables, owner, argument)
    elif kind == kinds.CLAIM_STOP:
        hop_claims.claim_stop(tables, owner, argument)
    elif kind == kinds.ORDER_PAIRS:
        attempts.order_pairs(tables, owner)
    elif kind == kinds.END_TIME_SLICE:
        attempts.end_time_slice(tables, owner)
    elif kind == kinds.CUTOFF:
        attempts.check_cutoff(tables, owner)
    elif kind == kinds.ABORT:
        attempts.retry_attempt(tables, owner)
    elif kind == kinds.END_ROUND:
        attempts.handle_parity_bits(tables, owner, argument, value)
    elif kind == kinds.BEGIN_EXCLUSION:
        exclusion.begin_exclusion(tables, owner, argument, value)
    elif kind == kinds.END_EXCLUSION:
        exclusion.end_exclusion(tables, owner, argument)
    elif kind == kinds.JOIN_POOL:
        pools.join_pool(tables, owner, argument)
    elif kind == kinds.EMPTY_POOL:
        _drop_stale_spare(tables, owner, argument)
    elif kind == kinds.FILL_POOL:
        pools.fill_pool(tables, owner)
    else:
        attempts.drop_spare(tables, owner)


@jit
def _drop_stale_spare(tables: Tables, run: int, link: int) -> None:
    """Each task drops one, so that it needs little space."""
    index = pools.find_stale_order(tables, run, link) or pools.find_stale_spare(tables, run, link)
    if index:
        attempts.drop_spare(tables, tables.nodes[index].owner)
        push_task(tables, 0, kinds.EMPTY_POOL, run, link)


@jit_entry_point
def add_initial_inputs(tables: Tables, run: int, inputs: Records, time_ns: int) -> int:
    """Count committed operations as done at `time_ns`, while there is space. Return how many of `inputs` that was.

    Each has an execution, and a row that follows the operation or else the complement of its source in the frame.
    """
    for count in range(len(inputs)):
        if not has_headroom(tables):
            return count
        if inputs[count, 1] >= 0:
            dataflow.add_row_input(tables, run, inputs[count, 0], inputs[count, 1], time_ns, 0)
        else:
            add_frame_source(tables, run, inputs[count, 0], ~inputs[count, 1], 0, time_ns)
    return len(inputs)


@jit_entry_point
def change_pools(tables: Tables, run: int, link_indices: Records, change: int, time_ns: int) -> int:
    """Add `run` to the pools of these links at `time_ns`, or with a `change` of -1 remove it. Return for how many.

    With a `change` of 0 it stays, and its stale spares are dropped at `time_ns`.
    """
    for count in range(len(link_indices)):
        if not has_headroom(tables):
            return count
        link = link_indices[count]
        tables.links[link].pool_count += change
        if change >= 0:
            schedule_event(tables, time_ns, kinds.JOIN_POOL if change else kinds.EMPTY_POOL, run, link)
        else:
            push_task(tables, 0, kinds.FILL_POOL, link, 0)
    return len(link_indices)


@jit_entry_point
def set_backbone_slots(tables: Tables, index: int, slot_count: int) -> bool:
    """In a region: let the backbone use up to `slot_count` slots of processor `index`. Return False for lack of space.

    Unfinished claims beyond the remaining slots are aborted, because an older claim could wait for them in a cycle.
    """
    processor = tables.processors[index]
    processor.slot_count += processor.backbone_slot_count * processor.is_divided
    processor.free_count += processor.backbone_slot_count * processor.is_divided
    own_count, processor.backbone_slot_count = processor.slot_count - slot_count, 0
    while processor.claimed_count >= own_count and hop_claims.abort_younger_claim(tables, index, 0):
        if not has_headroom(tables):
            return False
    processor.claim_limit, processor.shared_until_ns = max(own_count - 1, 1), tables.counters[0].now_ns
    processor.is_draining = slot_count > 0
    share_unclaimed_slots(processor)
    task = tables.nodes[push_task(tables, 0, kinds.RELEASE_SLOTS, index, 0)]
    task.value = task.execution = 0
    return True


@jit_entry_point
def convert_input_time(tables: Tables, time_ns: int) -> int:
    """Return the kernel time at which an input takes effect.

    A kernel without tasks moves there at once, or to its next event. The input's tasks would otherwise be due at the
    time of the last event, and the idle time since then would count as a pause of the host.
    """
    counters = tables.counters[0]
    time_ns = int(max(counters.now_ns, time_ns - counters.pause_ns))
    if not counters.tasks:
        index = find_next_event(tables)
        counters.now_ns = max(counters.now_ns, min(time_ns, tables.nodes[index].key)) if index else time_ns
    return time_ns


@jit_entry_point
def extend_lease(tables: Tables, run: int, rank_limit: int, allowance_ns: int, time_ns: int) -> None:
    tables.runs[run].rank_limit, tables.runs[run].allowance_ns = rank_limit, allowance_ns
    dataflow.release_leased_rows(tables, run, time_ns)


@jit_entry_point
def clear_run(tables: Tables, run: int) -> bool:
    """Remove what is left of `run`, while there is space. Return whether that is done."""
    record = tables.runs[run]
    record.version += 1
    index = 0
    while record.attempt_count:
        if not has_headroom(tables):
            return False
        if tables.attempts[index].run == run:
            attempts.withdraw_attempt(tables, index)
            routes.free_attempt(tables, index)
        index += 1
    dataflow.clear_run_queues(tables, run)
    booking.clear_booking_queues(tables, run)
    return True
