"""Pairing heaps and a stack over one pool of nodes, so that no queue has a capacity of its own.

A heap is the index of its root, which has the lowest `key`, or 0 if it is empty. Of equal keys the earliest
node comes first, so that no order depends on a heap's shape, and thus on a run's start time.
"""

from qlease.devices.kernel.jit import jit
from qlease.devices.kernel.tables import FIRST_ATTEMPT_KIND, FIRST_DEVICE_KIND, Records, Tables


@jit
def create_node(tables: Tables, key: int, kind: int, owner: int, argument: int) -> int:
    """Return a node with the present version of `owner`, if that is a run or an attempt."""
    counters = tables.counters[0]
    index: int = counters.free_node
    node = tables.nodes[index]
    counters.free_node = node.sibling
    counters.free_node_count -= 1
    node.key, node.kind, node.owner, node.argument = key, kind, owner, argument
    node.order = counters.node_order = counters.node_order + 1
    node.child = node.sibling = node.execution = node.value = 0
    if kind < FIRST_ATTEMPT_KIND:
        node.version = tables.runs[owner].version
    elif kind < FIRST_DEVICE_KIND:
        node.version = tables.attempts[owner].version
    return index


@jit
def free_node(tables: Tables, index: int) -> None:
    """Only `sibling` changes, so the node can be read until the next one is created."""
    counters = tables.counters[0]
    tables.nodes[index].sibling = counters.free_node
    counters.free_node = index
    counters.free_node_count += 1


@jit
def is_obsolete(tables: Tables, index: int) -> bool:
    node = tables.nodes[index]
    if node.kind < FIRST_ATTEMPT_KIND:
        return bool(node.version != tables.runs[node.owner].version)
    return bool(node.kind < FIRST_DEVICE_KIND and node.version != tables.attempts[node.owner].version)


@jit
def merge_heaps(nodes: Records, first: int, second: int) -> int:
    if first == 0 or second == 0:
        return first + second
    if (nodes[second].key, nodes[second].order) < (nodes[first].key, nodes[first].order):
        first, second = second, first
    nodes[second].sibling = nodes[first].child
    nodes[first].child = second
    return first


@jit
def insert_node(tables: Tables, heap: int, key: int, kind: int, owner: int, argument: int) -> int:
    """Return `heap` with a new node."""
    return merge_heaps(tables.nodes, heap, create_node(tables, key, kind, owner, argument))


@jit
def remove_root(nodes: Records, root: int) -> int:
    """Return the heap of the other nodes, and leave `root` as a heap of its own."""
    first = nodes[root].child
    nodes[root].child = pairs = 0
    while first:
        second = nodes[first].sibling
        following = nodes[second].sibling if second else 0
        pair = merge_heaps(nodes, first, second)
        nodes[pair].sibling = pairs
        pairs, first = pair, following
    heap = 0
    while pairs:
        following = nodes[pairs].sibling
        heap, pairs = merge_heaps(nodes, heap, pairs), following
    return heap


@jit
def delete_root(tables: Tables, root: int) -> int:
    heap = remove_root(tables.nodes, root)
    free_node(tables, root)
    return heap


@jit
def delete_obsolete_roots(tables: Tables, heap: int) -> int:
    while heap and is_obsolete(tables, heap):
        heap = delete_root(tables, heap)
    return heap


@jit
def delete_obsolete_nodes(tables: Tables, heap: int) -> tuple[int, int]:
    """Return the heap of the nodes that are not obsolete, and their number."""
    nodes, kept, kept_count = tables.nodes, 0, 0
    # The nodes that remain to be visited are a list through `sibling`.
    if heap:
        nodes[heap].sibling = 0
    while heap:
        index, child = heap, nodes[heap].child
        heap = nodes[index].sibling
        while child:
            following = nodes[child].sibling
            nodes[child].sibling, heap, child = heap, child, following
        nodes[index].child = 0
        if is_obsolete(tables, index):
            free_node(tables, index)
        else:
            kept, kept_count = merge_heaps(nodes, kept, index), kept_count + 1
    return kept, kept_count


@jit
def push_task(tables: Tables, time_ns: int, kind: int, owner: int, argument: int) -> int:
    """Return the node of a task, which runs before the next event whatever `time_ns` is."""
    counters = tables.counters[0]
    index = create_node(tables, time_ns, kind, owner, argument)
    tables.nodes[index].sibling = counters.tasks
    counters.tasks = index
    return index


@jit
def pop_task(tables: Tables) -> int:
    counters = tables.counters[0]
    index: int = counters.tasks
    counters.tasks = tables.nodes[index].sibling
    return index
