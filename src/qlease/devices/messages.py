"""Messages between devices. Link-layer messages never carry a measurement bit; relay messages do."""

import msgspec


class LinkMessage(msgspec.Struct, array_like=True, gc=False):
    """Travels along `link`. `side` names the processor that receives it, or that sends it to the generator."""

    link: int
    side: int


class Request(LinkMessage, tag=0):
    """To the generator: this end needs a pair. Requests are served in ascending `priority`.

    A one-hop request waits for that of the other end. Any other speaks for both ends. One that `is_early` comes before
    its operation is ready, and the generator withholds the heralds until that end's `Ready`.
    """

    run: int
    key: int
    hop: int
    priority: int
    is_one_hop: bool = False
    is_early: bool = False


class Ready(LinkMessage, tag=11):
    """To the generator: the operation of this end's early request is ready."""

    run: int
    key: int


class Cancel(LinkMessage, tag=1):
    """To the generator: withdraw a request."""

    run: int
    key: int


class Credit(LinkMessage, tag=2):
    """To the generator: one slot of this end is empty and set aside for the link."""


class Herald(LinkMessage, tag=3):
    """To a processor: a slot now holds half of a pair. Across workers, `birth_ns` becomes a lower bound.

    `report_sequence` names the generator's report that lists the pair, or is 0 if that is not known yet.
    `backlog` requests still wait at the generator.
    """

    run: int
    key: int
    sequence: int
    birth_ns: int
    hop: int = 0
    report_sequence: int = 0
    backlog: int = 0


class SlotDemand(LinkMessage, tag=4):
    """To a processor: the generator has work and needs a shared slot. It replaces the link's earlier demand."""

    priority: int


class SlotReturn(LinkMessage, tag=5):
    """To a processor: the generator gives back an unused credit."""


class RouteMessage(LinkMessage):
    """Passed from processor to processor. `position` is the receiver's index in `route`, and `step` is 1 or -1."""

    run: int
    key: int
    route: tuple[int, ...]
    position: int
    step: int


class MeasuringMessage(RouteMessage):
    """Carries the network's measured latency, for the part of the route that is known so far.

    `transit_ns` is the sum over the hops, one way. `relay_ns` is the longest round trip from a worker to its relays.
    """

    transit_ns: int
    relay_ns: int


class Probe(MeasuringMessage, tag=6):
    """The sending end is ready. Bit i of `busy_mask` is set if a link so far is booked at `first_period + i`.

    `throttle_level` is the highest of the processors and workers so far.
    """

    first_period: int = 0
    busy_mask: bytes = b""
    throttle_level: int = 0


class Booking(MeasuringMessage, tag=7):
    """Every link is to generate from `start_ns`, in the receiver's network time."""

    period: int
    start_ns: int
    is_refusable: bool


class Joined(RouteMessage, tag=8):
    """Every pair and swap behind the sender is done. `birth_ns` is that of the oldest such pair.

    It leaves out the pair of `link`, because the receiver's own herald gives a tighter bound.
    """

    birth_ns: int


class Abort(RouteMessage, tag=9):
    """The attempt cannot succeed. The ends start the next."""

    outcome: int


class Claim(MeasuringMessage, tag=10):
    """The attempt holds every link behind the sender. Its operation has been ready since network time `ready_ns`."""

    ready_ns: int


class PairDemand(RouteMessage, tag=20):
    """Under `reserve-after-herald`: the sending end is ready, so each link should refill this run's pool."""

    priority: int


class Assignment(MeasuringMessage, tag=21):
    """Under `reserve-after-herald`: the shard has reserved the pool pairs `sequences`, one per hop."""

    sequences: list[int]


class Withdrawal(Cancel, tag=22):
    """To the generator: an assignment has taken pair `sequence` from the pool, which ends the attempt's request."""

    sequence: int


_FramedMessage = (
    Request | Ready | Cancel | Credit | Herald | SlotDemand | SlotReturn | Probe | Booking | Joined | Abort | Claim
)
_PoolMessage = PairDemand | Assignment | Withdrawal


class Frame(msgspec.Struct, array_like=True):
    """Messages from one worker to another, as (delay, message, time of sending). A `sequence` of 0 carries none.

    `echo_ns` is a lower bound on the receiver's clock at `sent_ns`, which is on the sender's clock.
    """

    incarnation: int
    receiver_incarnation: int
    sent_ns: int
    echo_ns: int
    network_time_ns: int
    acknowledged_sequence: int
    sequence: int
    messages: list[tuple[int, _FramedMessage | _PoolMessage, int]]


class Correction(msgspec.Struct, array_like=True, gc=False, tag=0):
    """A measurement bit from `position` of a route. `due_ns` is its network time of arrival without added latency."""

    processor: int
    run: int
    key: int
    position: int
    bit: int
    delay_ns: int
    due_ns: int


class Signal(msgspec.Struct, array_like=True, gc=False, tag=1):
    """Operation `source` is done, and operation `target` depends on it through a classical bit."""

    processor: int
    run: int
    source: int
    target: int
    delay_ns: int


class Ping(msgspec.Struct, array_like=True, gc=False, tag=2):
    """Sent by a worker to itself to test a relay, or with a `relay` of -1 to open a relay's connection."""

    relay: int
    sent_ns: int


class FaultNotice(msgspec.Struct, array_like=True, gc=False, tag=3):
    """The sender has stopped `run`, and is about to ask for its rollback."""

    run: int
    delay_ns: int


RelayMessage = Correction | Signal | Ping | FaultNotice
