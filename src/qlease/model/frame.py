"""A program's Pauli frame, compiled to a graph of exclusive-or nodes.

A remote gate leaves a Pauli by-product on each of its qubits, which the measured bits of the other participants
determine. Clifford gates map Paulis to Paulis, so every later component of the frame is a parity of those bits. An
operation that needs a component reads it from an *output* node. Each execution evaluates the graph anew.
"""

from typing import Final, Literal

import msgspec

# When corrections are applied: as late as possible, before they could spread to another processor, or at once.
CorrectionMode = Literal["frame", "local", "wait"]

# The bits of an output's value: the Paulis to apply before its operation, or that a measured bit is to be flipped.
FIRST_X: Final = 1
FIRST_Z: Final = 2
SECOND_X: Final = 4
SECOND_Z: Final = 8
FLIP: Final = 16


class FrameGraph(msgspec.Struct, frozen=True, array_like=True):
    """A node is known once all of its `input_counts[node]` inputs are. Node 0 is unused.

    An operation's bits enter at `source_nodes[operation]`, or nowhere if that is 0. For a remote gate, that node takes
    the Z on the first qubit and the next node the Pauli on the second. For a measurement both take only the time.

    The edges of a node are rows `edge_starts[node]` to `edge_starts[node + 1]`. If the node's value is 1, each edge
    adds its `edge_weights` (uint8) to its target's value, by exclusive or; a weight of 0 only orders the two.

    The last nodes are the outputs, one for each row of the `output_` columns. `trigger_nodes` has, in ascending
    order, at most one source node per output, which that output depends on. Release 0.4.0 stored none. The other
    columns are int32.
    """

    source_count: int
    source_nodes: memoryview
    input_counts: memoryview
    edge_starts: memoryview
    edge_targets: memoryview
    edge_weights: memoryview
    output_operations: memoryview
    output_first_parts: memoryview
    output_second_parts: memoryview
    trigger_nodes: memoryview = memoryview(b"")


def choose_tracking_part(run: int, part_count: int) -> int:
    """Return the part whose worker evaluates the frame of `run`."""
    return run % part_count
