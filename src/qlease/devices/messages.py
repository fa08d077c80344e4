"""Messages between devices. Link-layer messages never carry a measurement bit; relay messages do.

Each `time_ns` is the declared time at which a message takes effect, in network time.
"""

import msgspec


class LinkMessage(msgspec.Struct, array_like=True, gc=False):
    """Travels along `link`. `side` names the processor that receives it, or that sends it to the generator."""

    link: int
    side: int
    time_ns: int


class Request(LinkMessage, tag=0):
    """To the generator: this end needs a pair. Requests are served in ascending `priority`.

    A one-hop request waits for that of the other end. Any other speaks for both ends.
    """

    run: int
    key: int
    hop: int
    priority: int
    is_one_hop: bool = False


class Cancel(LinkMessage, tag=1):
    """To the generator: withdraw a request."""

    run: int
    key: int


class CutoffQuery(LinkMessage, tag=13):
    """To the generator: answer with a `CutoffNotice` once the attempt's pair cannot be born by `time_ns`."""

    run: int
    key: int


class CutoffNotice(LinkMessage, tag=14):
    """To a processor: no herald of the attempt arrives by `time_ns`."""

    run: int
    key: int


class Credit(LinkMessage, tag=2):
    """To the generator: one slot of this end is empty and set aside for the link."""


class Herald(LinkMessage, tag=3):
    """To a processor: a slot that has served the link since `start_ns` now holds half of a pair.

    `birth_ns` is on the receiver's own clock, and across workers a lower bound. `herald_number` is as in
    `herald_copies`, or 0 in an offer. `backlog` requests still wait at the generator.
    With `is_slot_kept`, the link reuses the slot after the measurement, and expects no credit. With `is_delayed`, the
    real clock has postponed the birth by so much that the other pairs of its route would visibly decay.
    If data qubits relax, `pause_ns` is the part of the time from the request to the birth that the real clock caused.
    """

    run: int
    key: int
    sequence: int
    birth_ns: int
    start_ns: int
    hop: int = 0
    herald_number: int = 0
    backlog: int = 0
    is_slot_kept: bool = False
    is_delayed: bool = False
    pause_ns: int = 0


class Offer(Herald, tag=11):
    """To a processor on another worker: this herald holds, postponed until a credit after the first `credit_count`.

    The generation lasts `duration_ns`. It does not take place if it would be postponed by more than `max_delay_ns`.
    With `is_lost`, the pair is lost in memory and uses no credit. The generator's `incarnation` has reserved the herald
    number `reserved_number` for it.
    """

    duration_ns: int = 0
    max_delay_ns: int = 0
    credit_count: int = 0
    is_lost: bool = False
    incarnation: int = 0
    reserved_number: int = 0


class OfferReceipt(Herald, tag=12):
    """To the worker that got an offer, for its `HeraldWitness` only: the generator has computed that birth too."""


class OfferedHerald(Herald, tag=17):
    """To the end on the generator's worker: the other end was sent its `Offer` at `offered_ns` on this clock."""

    offered_ns: int = 0


class SlotDemand(LinkMessage, tag=4):
    """To a processor: the generator has work and needs a shared slot. It replaces the link's earlier demand."""

    priority: int


class SlotReturn(LinkMessage, tag=5):
    """To a processor: the generator gives back an unused credit."""


class CreditRevocation(LinkMessage, tag=18):
    """To the generator: give back one slot of this end, even a dedicated one, by a `SlotReturn` or the next herald."""


class SlotRecall(LinkMessage, tag=15):
    """To the generator: every earlier credit of this end is void."""


class RecallReceipt(LinkMessage, tag=16):
    """To a processor: the generator has forgotten the credits that preceded the `SlotRecall`."""


class RouteMessage(LinkMessage):
    """Passed from processor to processor. `position` is the receiver's index in `route`, and `step` is 1 or -1."""

    run: int
    key: int
    route: tuple[int, ...]
    position: int
    step: int


class PlanningMessage(RouteMessage):
    """`transit_ns` is the real time that the route's hops between workers add to a message, as far as it is known.

    `margin_ns` is the most that a bound on another worker's clock adds to a pair's real age so far, and `lead_ns` the
    most real time before its start at which a generator so far needs a request to be sent.
    """

    transit_ns: int
    margin_ns: int
    lead_ns: int


class Probe(PlanningMessage, tag=6):
    """The sending end is ready. Bit i of `busy_mask` is set if a link so far is booked at `first_period + i`.

    `has_backlog` is set if one-hop requests wait at one of those links.
    """

    first_period: int = 0
    busy_mask: bytes = b""
    has_backlog: bool = False


class Booking(PlanningMessage, tag=7):
    """Every link is to generate from `start_ns`. `crossed_ns` is the part of `transit_ns` that lies behind."""

    period: int
    start_ns: int
    is_refusable: bool
    has_full_lead: bool = False
    crossed_ns: int = 0


class Joined(LinkMessage, tag=8):
    """Every pair and swap behind the sender is done, back to the *origin* end.

    Of those: `oldest_ns` is the earliest birth, `return_ns` the time at which they can have reached the origin, and
    `bits_ns` the time at which the last bit of a swap reaches a coordinator. If data qubits relax, the origin requested
    its pairs at `requested_ns`, and `pause_ns` is the most by which hosts have postponed a processor since.
    """

    run: int
    key: int
    step: int
    oldest_ns: int
    return_ns: int
    bits_ns: int
    requested_ns: int = 0
    pause_ns: int = 0


class Abort(RouteMessage, tag=9):
    """The attempt cannot succeed. The ends start the next."""

    outcome: int


class AbortRequest(RouteMessage, tag=19):
    """An older attempt needs the slot of a half. An end that holds one cannot abort, so a swapping processor does."""


class Claim(Probe, tag=10):
    """The attempt has claimed its slots at the sender and behind it. Claims are granted in ascending `priority`."""

    priority: int = 0


class PairDemand(RouteMessage, tag=20):
    """Under `reserve-after-herald`: the route was claimed at `claimed_ns`, so each link refills this run's pool."""

    priority: int
    claimed_ns: int


class RoundRequest(Request, tag=23):
    """To a pool's generator: generate only in the first `active_ns` of every `period_ns` from `start_ns`."""

    start_ns: int = 0
    active_ns: int = 0
    period_ns: int = 0


class Assignment(PlanningMessage, tag=21):
    """Under `reserve-after-herald`: the shard has reserved the pool pairs `sequences`, one per hop."""

    sequences: list[int]


class Withdrawal(Cancel, tag=22):
    """To the generator: an assignment has taken pair `sequence` from the pool, which ends the attempt's request."""

    sequence: int


class Eviction(LinkMessage, tag=24):
    """To a processor: drop the half of the spare pair `sequence`, because another run needs its slot."""

    run: int
    sequence: int


class RunReady(LinkMessage, tag=25):
    """To the controller of `engine=kernel`: this executor has started `run`."""

    run: int


class SchedulePart(LinkMessage, tag=26):
    """To an executor: its `STEP` and `LOCAL_ROW` records. Network time `time_ns` is `birth_ns` as in a `Herald`."""

    birth_ns: int
    steps: bytes
    locals: bytes


_SlotMessage = Request | Cancel | Credit | Herald | Offer | OfferReceipt | SlotDemand | SlotReturn
_RecallMessage = SlotRecall | RecallReceipt | CreditRevocation
_CutoffMessage = CutoffQuery | CutoffNotice
_RouteMessage = Probe | Booking | Joined | Abort | AbortRequest | Claim
_PoolMessage = PairDemand | RoundRequest | Assignment | Withdrawal | Eviction
_KernelMessage = RunReady | SchedulePart


class Frame(msgspec.Struct, array_like=True, gc=False):
    """Messages from one worker to another. A `sequence` of 0 carries none.

    `echo_ns` is a lower bound on the receiver's clock at `sent_ns`, which is on the sender's clock. `stall_ns`,
    `lookahead_ns`, `min_lead_ns`, `path_ns` and `relay_round_trip_ns` are the sender's. It has not heard the
    receiver for `silence_ns`.
    """

    incarnation: int
    receiver_incarnation: int
    sent_ns: int
    echo_ns: int
    network_time_ns: int
    acknowledged_sequence: int
    sequence: int
    messages: list[_SlotMessage | _RecallMessage | _CutoffMessage | _RouteMessage | _PoolMessage | _KernelMessage]
    stall_ns: int = 0
    lookahead_ns: int = 0
    min_lead_ns: int = 0
    path_ns: int = 0
    relay_round_trip_ns: int = 0
    silence_ns: int = 0


class Bits(msgspec.Struct, array_like=True, gc=False, tag=0):
    """What `position` of a route from processor `first` to `last` measured. It reaches a coordinator at `time_ns`.

    Bit 0 of `value` is a term of the first end's correction, and bit 1 of the last end's. On a route of several hops,
    `birth_ns` is a lower bound on the birth of the pairs that the sender answers for, on the sender's own clock.
    """

    run: int
    key: int
    first: int
    last: int
    position: int
    hop_count: int
    value: int
    time_ns: int
    birth_ns: int | None


class Signal(msgspec.Struct, array_like=True, gc=False, tag=1):
    """An operation was done at `done_ns`, and operation `target` depends on it through a classical bit."""

    processor: int
    run: int
    target: int
    done_ns: int
    time_ns: int


class MeasuredNotice(msgspec.Struct, array_like=True, gc=False, tag=2):
    """To the frame tracker: the bit of measurement `number` reaches a coordinator at `time_ns`."""

    run: int
    number: int
    time_ns: int


class FrameValue(msgspec.Struct, array_like=True, gc=False, tag=3):
    """From the frame tracker: the value for operation `number`, or with a `number` of -1 that the frame is rebuilt."""

    processor: int
    run: int
    number: int
    value: int
    time_ns: int


class MessageRows(msgspec.Struct, array_like=True, gc=False, tag=4):
    """Between executors of `engine=kernel`: `MESSAGE` records, the earliest of which has `time_ns`."""

    time_ns: int
    rows: bytes


RelayMessage = Bits | Signal | MeasuredNotice | FrameValue | MessageRows


class RelayBatch(msgspec.Struct, array_like=True, gc=False):
    """What one worker sends another through each of its relays. A `sequence` of 0 carries no message.

    `relay_offsets_ns` has, by a relay's incarnation, a lower bound on its clock minus the sender's at `sent_ns`. It
    is None if no message has a birth time. `PathMonitor` explains the last four fields.
    """

    incarnation: int
    sequence: int
    sent_ns: int
    relay_offsets_ns: dict[int, int] | None
    messages: list[RelayMessage]
    sender: int
    is_detour: bool
    needs_detour: bool
    needs_keepalives: bool
