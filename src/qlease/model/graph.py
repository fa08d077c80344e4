"""The dependency graph of a program, in the form that the ledger and the processors execute.

Executions follow one another on the same qubits, so the graph wraps around: an operation's *number* is
`execution * operation_count + operation`, and an edge is stored as the difference between two numbers.
"""

import msgspec


class PartGraph(msgspec.Struct, frozen=True, array_like=True):
    """The operations of one part, in source order. Every column is int32, with one row per operation of the part.

    `kinds` holds `GATE`, `MEASUREMENT`, or for a remote operation `REMOTE + 2 * edge + side`, where side is 0 at the
    first qubit. Rows `successor_starts[i]` to `successor_starts[i + 1]` of `successor_steps` lead to successors in
    this part. `signals` maps a row to (part, step in operation numbers) of successors in other parts, and
    `signal_sources` lists (step back in operation numbers, row) for the edges that arrive from other parts.
    """

    operations: bytes
    kinds: bytes
    ranks: bytes
    remaining_path_us: bytes
    successor_starts: bytes
    successor_steps: bytes
    signals: dict[int, list[tuple[int, int]]]
    signal_sources: list[tuple[int, int]]


GATE = 0
MEASUREMENT = 1
REMOTE = 2


class ProgramGraph(msgspec.Struct, frozen=True):
    """The whole graph. Columns are int32, and `parts` holds one encoded `PartGraph` per part.

    Leases are granted by rank: the longest remaining path, and so the earliest deadline, comes first.
    `rank_path_us[rank]` is that remaining path within one execution.
    """

    successor_starts: bytes
    successor_steps: bytes
    ranks: bytes
    rank_path_us: bytes
    parts: tuple[bytes, ...]
