"""Messages between workers. Those of a channel never carry a measurement bit; those through a relay do."""

import msgspec


class RunReady(msgspec.Struct, array_like=True, gc=False, tag=0):
    """To the controller: this executor has started `run`."""

    run: int


class SchedulePart(msgspec.Struct, array_like=True, gc=False, tag=1):
    """To an executor: its `STEP` and `LOCAL_ROW` records, which are compressed between two workers.

    Network time `time_ns` was `clock_ns` on the sender's clock. The channel turns that into a lower bound on the
    receiver's.
    """

    time_ns: int
    clock_ns: int
    steps: bytes
    locals: bytes


ChannelMessage = RunReady | SchedulePart


class Frame(msgspec.Struct, array_like=True, gc=False):
    """Messages from one worker to another. A `sequence` of 0 carries none.

    `echo_ns` is a lower bound on the receiver's clock at `sent_ns`, which is on the sender's clock. `stall_ns` and
    `relay_round_trip_ns` are the sender's. It has not heard the receiver for `silence_ns`.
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
