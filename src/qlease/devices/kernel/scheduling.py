"""The controller's event loop, and the other entry points of its kernel."""

from qlease.devices.kernel import attempts, booking, dataflow, links
from qlease.devices.kernel import tables as kinds
from qlease.devices.kernel.frames import add_frame_source, follow_frame_edges
from qlease.devices.kernel.heap import delete_obsolete_roots, free_node, is_obsolete, pop_task, remove_root
from qlease.devices.kernel.jit import jit, jit_entry_point
from qlease.devices.kernel.space import has_headroom
from qlease.devices.kernel.tables import NEVER_NS, Records, Tables


@jit_entry_point
def run_events(tables: Tables, max_count: int) -> int:
    """Run up to `max_count` tasks and events within the horizon, while there is space. Return the time of the next."""
    counters, nodes = tables.counters[0], tables.nodes
    while True:
        counters.events = delete_obsolete_roots(tables, counters.events)
        next_ns: int = (
            counters.now_ns if counters.tasks else nodes[counters.events].key if counters.events else NEVER_NS
        )
        if next_ns > counters.horizon_ns or max_count == 0 or counters.fault_count or not has_headroom(tables):
            return next_ns
        max_count -= 1
        if counters.tasks:
            index = pop_task(tables)
        else:
            index, counters.now_ns = counters.events, next_ns
            counters.events = remove_root(nodes, index)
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
    elif kind == kinds.BEGIN_ATTEMPT:
        booking.begin_attempt(tables, owner)
    elif kind == kinds.BOOK_ROUTE:
        booking.book_next_attempt(tables, owner, argument)
    elif kind == kinds.ORDER_PAIR:
        links.order_pair(tables, owner, argument)
    elif kind == kinds.REQUEST:
        links.accept_request(tables, owner, argument)
    elif kind == kinds.CUTOFF:
        attempts.check_cutoff(tables, owner)
    elif kind == kinds.ABORT:
        attempts.retry_attempt(tables, owner)
    elif kind == kinds.CREDIT:
        links.accept_credit(tables, owner)
    elif kind == kinds.BIRTH:
        links.finish_generation(tables, owner, value)
    elif kind == kinds.HERALD:
        attempts.handle_herald(tables, owner, node.version, argument, value)
    elif kind == kinds.RELEASE_SLOTS:
        attempts.release_slots(tables, owner, argument, value)
    else:
        booking.retry_waiter(tables, owner)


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
def extend_lease(tables: Tables, run: int, time_ns: int) -> None:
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
            attempts.free_attempt(tables, index)
        index += 1
    dataflow.clear_run_queues(tables, run)
    booking.clear_booking_queues(tables, run)
    return True
