"""Messages between workers. Those of a channel never carry a measurement bit; those through a relay do."""

import math

import msgspec

from qlease.protocol.row_blocks import RowBlock


class RunReady(msgspec.Struct, array_like=True, gc=False, tag=0):
    """To a worker's parent: it can take the steps of `run` from network time `time_ns` on."""

    run: int
    time_ns: int = 0


class SchedulePart(msgspec.Struct, array_like=True, gc=False, tag=1):
    """To an executor: its `STEP` and `LOCAL_ROW` records.

    Network time `time_ns` was `clock_ns` on the sender's clock. The channel turns that into a lower bound on the
    receiver's.
    """

    time_ns: int
    clock_ns: int
    steps: RowBlock
    locals: RowBlock


class BackbonePart(SchedulePart, tag=2):
    """To a region: the rows of its executors, and its `SLOT_ROW` and `PERIOD_ROW` records.

    The backbone has `runs` there, and has announced every period that starts before network time `announced_ns`.
    `slot_use` is compressed. It has a row of int16 for each of the region's processors, with its peak in the buckets
    from `first_bucket`.
    """

    slots: RowBlock
    periods: RowBlock
    announced_ns: int
    runs: list[int]
    first_bucket: int
    slot_use: bytes


class LinkShares(msgspec.Struct, array_like=True, gc=False, tag=3):
    """To the backbone: the fraction of time for which it may use each link that the region's own runs also need."""

    shares: dict[int, float]


ChannelMessage = RunReady | SchedulePart | BackbonePart | LinkShares


class Window(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """To a worker's parent: at most `row_count` rows should be outstanding.

    Of those that the frame acknowledges, `queued_row_count` are not processed yet. A turn with rows takes `turn_ns`.
    """

    row_count: float = math.inf
    queued_row_count: float = 0.0
    turn_ns: int = 0


class Frame(msgspec.Struct, array_like=True, gc=False):
    """Messages from one worker to another. A `sequence` of 0 carries none.

    `echo_ns` is a lower bound on the receiver's clock at `sent_ns`, which is on the sender's clock. `stall_ns`,
    `relay_round_trip_ns`, `lookahead_ns` and `poll_interval_ns` are the sender's.
    It has not heard the receiver for `silence_ns`. With `has_gap`, it holds frames beyond the one that it awaits.
    Release 0.7.0 sends no `window`, and reads `row_cost_ns`, which is now always 0.
    """

    incarnation: int
    receiver_incarnation: int
    sent_ns: int
    echo_ns: int
    network_time_ns: int = 0
    acknowledged_sequence: int = 0
    sequence: int = 0
    messages: list[ChannelMessage] = []
    stall_ns: int = 0
    relay_round_trip_ns: int = 0
    silence_ns: int = 0
    lookahead_ns: int = 0
    row_cost_ns: float = 0.0
    poll_interval_ns: int = 0
    has_gap: bool = False
    window: Window = Window()


class RelayBatch(msgspec.Struct, array_like=True, gc=False):
    """What one worker sends another through each of its relays. A `sequence` of 0 carries no message.

    `rows` are `MESSAGE` records. `PathMonitor` explains the last four fields.
    """

    incarnation: int
    sequence: int
    sent_ns: int
    rows: bytes
    sender: int
    is_detour: bool
    needs_detour: bool
    needs_keepalives: bool
