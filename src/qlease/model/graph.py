"""The dependency graph of a program, in the form that the ledger and the processors execute.

Executions follow one another on the same qubits, so the graph wraps around: an operation's *number* is
`execution * operation_count + operation`, and an edge is stored as the step from one number to another. The edges of
operation i are rows `successor_starts[i]` to `successor_starts[i + 1]` of the `successor_*` columns.
"""

from typing import TYPE_CHECKING, Final

import msgspec

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

# The `successor_parts` value of an edge through a classical bit, which every part of the successor waits for.
EVERY_PART: Final = -1
# A program whose operations have more edges than this on average gets a smaller lease window.
_EDGES_PER_LEASE = 4


class ProgramGraph(msgspec.Struct, frozen=True):
    """The whole graph. `parts` holds one encoded `PartGraph` per part.

    Leases are granted by rank: the longest remaining path, and so the earliest deadline, comes first. Within one
    execution, `rank_path_ns[rank]` (int64) is that path and `rank_remote_counts[rank]` counts the remote operations of
    lower rank. The other columns are int32. The `predecessor_*` columns list the same edges by target, and are empty
    until `add_predecessors` fills them. Only the devices and the sampler interpret `frame`. With `is_urgent`, some
    operations wait for the bits of remote ones. `leading_delays` (int64) has an operation and its duration in
    nanoseconds for each delay that has no predecessor in its execution. `rank_operations` has the operation of each
    rank. It is empty without a deadline, and up to ledger format 4.
    """

    successor_starts: bytes
    successor_steps: bytes
    successor_parts: bytes
    rank_path_ns: bytes
    rank_remote_counts: bytes
    parts: tuple[bytes, ...]
    frame: bytes = b""
    predecessor_starts: bytes = b""
    predecessor_steps: bytes = b""
    is_urgent: bool = True
    leading_delays: bytes = b""
    rank_operations: bytes = b""


def argsort_indices(indices: "NDArray[np.integer]", limit: int) -> "NDArray[np.intp]":
    """Return the stable order of `indices`, which are below `limit`. NumPy sorts 16-bit keys in linear time."""
    return (indices.astype("uint16") if limit <= 1 << 16 else indices).argsort(kind="stable")


def add_predecessors(graph: ProgramGraph) -> ProgramGraph:
    """Return `graph` with its `predecessor_*` columns. Filling them takes time in proportion to the edge count."""
    if len(graph.predecessor_starts):
        return graph
    # Every node and client imports this module for its types, and NumPy takes 14 MB in each.
    import numpy as np

    starts, steps = np.frombuffer(graph.successor_starts, np.int32), np.frombuffer(graph.successor_steps, np.int32)
    operation_count = len(starts) - 1
    targets = (np.arange(operation_count, dtype=np.int32).repeat(np.diff(starts)) + steps) % max(operation_count, 1)
    predecessor_starts = np.zeros(operation_count + 1, np.int32)
    predecessor_starts[1:] = np.bincount(targets, minlength=operation_count).cumsum()
    predecessor_steps = steps[argsort_indices(targets, operation_count)]
    return msgspec.structs.replace(
        graph, predecessor_starts=predecessor_starts.tobytes(), predecessor_steps=predecessor_steps.tobytes()
    )


def compute_lease_divisor(edge_count: int, operation_count: int) -> int:
    """Return the divisor of a program's lease window.

    The time of a shard's join follows the edges of its operations, and conditions can give each of them thousands.
    """
    return max(edge_count // (_EDGES_PER_LEASE * max(operation_count, 1)), 1)
