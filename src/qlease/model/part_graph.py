"""The operations of one part of a program, in the form that its processor executes."""

from array import array
from typing import Final

import msgspec

GATE: Final = 0
MEASUREMENT: Final = 1
REMOTE: Final = 2

_VERSION_2: Final = b"\x02"


class Role:
    """The flags of a row. Most rows have none."""

    # It starts only when the frame's value for it has arrived, and applies those Paulis first.
    APPLIES_FRAME: Final = 1
    # It measures at once, and has a result when the frame has told whether to flip the bit.
    FLIPS: Final = 2
    # Its measured bit enters the frame.
    ENTERS_FRAME: Final = 4
    # It is a conditioned remote gate, whose correction cannot enter the frame.
    CORRECTS_AT_ONCE: Final = 8
    # It is a conditioned Pauli that enters the frame, so it follows its measurements without waiting for their bits.
    JOINS_FRAME: Final = 16
    SIGNALS: Final = 32
    DELAYS: Final = 64


class PartGraph(msgspec.Struct, frozen=True, array_like=True):
    """One row for each operation, in source order. Its steps count rows. Decoding copies no column.

    `kinds` holds `GATE`, `MEASUREMENT`, or for a remote operation `REMOTE + 2 * edge + side`, where edge indexes
    `Demand.edges` and side is 0 at the first qubit. Unless `defers_corrections`, successors wait for every correction.

    The `signal_` columns list the successors in other parts, by ascending row, with steps in operation numbers. The
    `delay_` columns list the rows that have their own duration, which are the delays.
    `roles` is uint8, the `_ns` columns are int64, and the others int32.
    """

    defers_corrections: bool
    operations: memoryview
    kinds: memoryview
    roles: memoryview
    ranks: memoryview
    remaining_path_ns: memoryview
    predecessor_counts: memoryview
    successor_starts: memoryview
    successor_steps: memoryview
    signal_rows: memoryview
    signal_parts: memoryview
    signal_steps: memoryview
    delay_rows: memoryview
    delay_durations_ns: memoryview


class _PartGraphVersion1(msgspec.Struct, array_like=True):
    operations: memoryview
    kinds: memoryview
    ranks: memoryview
    remaining_path_ns: memoryview
    predecessor_counts: memoryview
    successor_starts: memoryview
    successor_steps: memoryview
    signals: dict[int, list[tuple[int, int]]]


def encode_part_graph(graph: PartGraph) -> bytes:
    return _VERSION_2 + msgspec.msgpack.encode(graph)


def decode_part_graph(encoded: bytes) -> PartGraph:
    """Return the graph, which releases up to 0.3.0 stored without a version byte."""
    if encoded[:1] == _VERSION_2:
        return msgspec.msgpack.decode(memoryview(encoded)[1:], type=PartGraph)
    operations, kinds, *columns, signals = msgspec.structs.astuple(
        msgspec.msgpack.decode(encoded, type=_PartGraphVersion1)
    )
    roles = bytearray(len(operations) // 4)
    for row in signals:
        roles[row] = Role.SIGNALS
    rows = [(row, *signal) for row in sorted(signals) for signal in signals[row]]
    signal_columns = [memoryview(array("i", [row[index] for row in rows]).tobytes()) for index in range(3)]
    no_delays = [memoryview(b"")] * 2
    return PartGraph(False, operations, kinds, memoryview(roles), *columns, *signal_columns, *no_delays)
