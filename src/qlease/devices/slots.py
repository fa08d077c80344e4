"""A processor's communication qubits, lent to its links as credits.

Each link is entitled to an equal number of *dedicated* slots. The remainder is *shared*, and lent on demand by
priority. A link reuses its dedicated slots for one-hop pairs by itself, because their measurements follow from the
births. A half of a multi-hop attempt can wait several generation times for its swap, which leaves its link short of
credits. Its slot then goes to the link that needs it most, although a link with a one-hop request keeps one slot.
So does a link whose other end lends on demand, because that end's slot waits at the generator for this one.
A slot belongs to a link and never to a waiting operation, so an operation holds nothing before its pair exists.

Every slot carries the declared time from which it is empty, so slots are never exceeded in whatever order events run.
"""

from bisect import bisect_right, insort
from collections.abc import Callable
from itertools import islice

from qlease.devices.channel import Channel
from qlease.devices.host import Sender
from qlease.devices.messages import Credit, Offer, SlotDemand, SlotReturn
from qlease.devices.offers import OfferMatcher
from qlease.model.slots import CREDIT_TARGET, count_dedicated_slots, count_shared_slots
from qlease.model.testbed import Testbed

# A booked request's priority is its start less this, so it goes before every one-hop request.
BOOKED_PRIORITY_OFFSET = 1 << 60


def lends_on_demand(testbed: Testbed, processor: int) -> bool:
    """Return whether the links of `processor` have so few dedicated slots that their generators demand shared ones."""
    return count_dedicated_slots(testbed, processor) < CREDIT_TARGET and count_shared_slots(testbed, processor) > 0


class Port:
    """A processor's end of one link. `lent_count` slots serve the link, of which `held_count` hold a pair's half.

    The last herald took effect at `herald_ns`, and left `backlog` requests at the generator. A decision that reads what
    heralds change takes effect no earlier. This end has `one_hop_count` unserved one-hop requests, and `bookings` has
    the times of the others, by attempt ID. The heralds of `in_flight_count` of those may really be on their way.

    `hosts_generator` is set if this worker does, and None if the neighbor's does not either. If the neighbor's does,
    `matcher` takes its offers. `neighbor_channel` and `generator_channel` are set if those are on another worker.
    While `is_recalled`, the generator gets no credit.
    """

    __slots__ = (
        "backlog",
        "bookings",
        "credit_ns",
        "credit_target",
        "dedicated_count",
        "delay_ns",
        "generator_channel",
        "held_count",
        "herald_ns",
        "hosts_generator",
        "idle_kept_count",
        "in_flight_count",
        "is_recalled",
        "kept_count",
        "lent_count",
        "link",
        "matcher",
        "neighbor_channel",
        "one_hop_count",
        "send_request",
        "send_to_generator",
        "send_to_neighbor",
        "side",
    )
    send_request: Sender
    send_to_generator: Sender
    send_to_neighbor: Sender

    def __init__(self, link: int, side: int, delay_ns: int, hosts_generator: bool | None = True) -> None:
        self.link = link
        self.side = side
        self.delay_ns = delay_ns
        self.hosts_generator = hosts_generator
        self.neighbor_channel: Channel | None = None
        self.generator_channel: Channel | None = None
        self.is_recalled = False
        self.matcher: OfferMatcher | None = None
        self.dedicated_count = self.kept_count = self.idle_kept_count = self.credit_target = self.in_flight_count = 0
        self.lent_count = self.held_count = self.backlog = self.one_hop_count = self.herald_ns = self.credit_ns = 0
        self.bookings: dict[int, int] = {}

    def needs_credit(self) -> bool:
        """Return whether the processor should lend a free slot without waiting for the generator's demand."""
        credit_count = self.lent_count - self.held_count
        if credit_count < len(self.bookings):
            return credit_count < self.credit_target + self.in_flight_count * (self.credit_target == CREDIT_TARGET)
        if credit_count >= self.credit_target:
            return False
        if self.one_hop_count:
            return credit_count < self.backlog or not credit_count
        return self.matcher is not None and len(self.matcher.offers) > 0

    def is_blocked(self) -> bool:
        """Return whether the link has a booking or an open offer, and no credit of this end."""
        if self.lent_count > self.held_count or self.is_recalled:
            return False
        return bool(self.bookings or (self.matcher is not None and self.matcher.offers))

    def count_one_hop_backlog(self) -> int:
        """Return an estimate of the one-hop requests that wait at the generator. It can be negative."""
        return self.backlog - len(self.bookings) if self.one_hop_count else 0

    def send_credit(self, time_ns: int) -> None:
        if time_ns > self.credit_ns:
            self.credit_ns = time_ns
        if self.is_recalled:
            return
        self.send_to_generator(Credit(self.link, self.side, time_ns + self.delay_ns))
        if self.matcher is not None:
            self.matcher.add_credit(time_ns + self.delay_ns)


class SlotPool:
    """The slots of one processor. `ports` is keyed by link, and `free_times_ns` lists the unlent slots in order.

    While a slot is free, no port needs a credit and no generator demands one. Without `lends_ahead`, a link gets more
    than its dedicated slots only on demand, and never fewer.

    A `SlotPreemptor` sets the other attributes. `handle_starvation` gets the time at which a port starves, and while
    `has_starved_port`, that of each freed slot. `preempting_port` gets the next slot of any of its donors.
    """

    def __init__(self, testbed: Testbed, processor: int, ports: dict[int, Port], lends_ahead: bool = True) -> None:
        self._ports = ports
        slot_count = testbed.processors[processor].communication_qubits
        self.max_lent_count = slot_count if len(ports) == 1 else max(slot_count - 1, 1)
        self._lends_ahead = lends_ahead
        self._lends_on_demand = lends_on_demand(testbed, processor)
        self.handle_starvation: Callable[[int], None] = lambda _: None
        self.has_starved_port = False
        self.preempting_port: Port | None = None
        self.free_times_ns = [0] * count_shared_slots(testbed, processor)
        self._demands: dict[int, SlotDemand] = {}
        # By link, the ports that needed a credit when no slot was free, with the time of that need.
        self._waiting_times_ns: dict[int, int] = {}
        for port in ports.values():
            port.lent_count = port.dedicated_count = count_dedicated_slots(testbed, processor)
            port.kept_count = min(1, port.dedicated_count) if lends_ahead else port.dedicated_count
            port.credit_target = min(CREDIT_TARGET, port.dedicated_count) * lends_ahead
            if not lends_ahead or lends_on_demand(testbed, testbed.links[port.link].ends[1 - port.side]):
                port.idle_kept_count = port.kept_count
        # The slots that no link keeps.
        self.pooled_count = slot_count - sum(port.kept_count for port in ports.values())

    def count_occupied(self) -> int:
        return sum(port.held_count for port in self._ports.values())

    def is_starved(self, port: Port) -> bool:
        """Return whether a booking waits for a credit of `port`. A link that must demand one waits only once it has."""
        if not port.bookings or not port.is_blocked():
            return False
        return port.credit_target > 0 or not self._lends_on_demand or port.link in self._demands

    def list_donors(self, port: Port) -> list[Port]:
        """Return the ports whose slots may go to `port`, including itself."""
        return [donor for donor in self._ports.values() if self._is_donor(donor, port)]

    def lend_next_slot(self, port: Port, time_ns: int) -> bool:
        """Lend `port` a free slot and return True, or else have it get the next slot that one of its donors frees."""
        if not self.free_times_ns:
            self.preempting_port = port
            return False
        self._lend_preempted_slot(port, max(time_ns, self.free_times_ns.pop(0)))
        return True

    def reset_links(self, used_times_ns: dict[int, int]) -> None:
        """Restart the accounts of the links whose credits are void, and whose slots are empty by the given times.

        Every account is reset before any slot is lent, because a reset takes all earlier credits of its link for void.
        """
        times_ns = {link: self._reset_account(self._ports[link], time_ns) for link, time_ns in used_times_ns.items()}
        for link, time_ns in times_ns.items():
            self.top_up(self._ports[link], time_ns)
        self._lend_free_slots()

    def _reset_account(self, port: Port, time_ns: int) -> int:
        """Send the credits of the dedicated slots of `port`, free its other slots, and return the time of both."""
        # Another link may have used a slot until the time of its credit.
        time_ns = max(time_ns, port.credit_ns)
        self._demands.pop(port.link, None)
        if port.matcher is not None:
            port.matcher.reset()
        kept_count = max(port.held_count, min(port.lent_count, port.dedicated_count))
        for _ in range(port.lent_count - kept_count):
            insort(self.free_times_ns, time_ns)
        port.lent_count = kept_count
        for _ in range(kept_count - port.held_count):
            port.send_credit(time_ns)
        return time_ns

    def top_up(self, port: Port, time_ns: int) -> None:
        """Lend `port` the credits that it needs at `time_ns`, now or when slots become free."""
        if port.needs_credit():
            self._waiting_times_ns[port.link] = time_ns
        if self.free_times_ns and self._waiting_times_ns:
            self._lend_free_slots()
        if port.lent_count == port.held_count and self.is_starved(port):
            self.handle_starvation(time_ns)

    def release(self, port: Port, time_ns: int, is_booked: bool) -> None:
        """Free a slot that holds a half until `time_ns`."""
        port.held_count -= 1
        is_contended = is_booked or self._waiting_times_ns
        kept_count = port.kept_count if port.one_hop_count else port.idle_kept_count
        self._reclaim(port, time_ns, kept_count if is_contended else port.dedicated_count)

    def handle_demand(self, demand: SlotDemand) -> None:
        # Demands are dated by their requests, so one can overtake a more urgent one that was computed later.
        known = self._demands.get(demand.link)
        if known is None or demand.priority < known.priority:
            self._demands[demand.link] = demand
        self._lend_free_slots()
        if self.is_starved(self._ports[demand.link]):
            self.handle_starvation(demand.time_ns)

    def handle_offer(self, offer: Offer) -> None:
        """An offer gets a credit even if its attempt is over, because it holds a slot of the other end."""
        port = self._ports[offer.link]
        assert port.matcher is not None
        port.matcher.add_offer(offer)
        self.top_up(port, offer.start_ns - port.delay_ns)

    def handle_return(self, message: SlotReturn) -> None:
        port = self._ports[message.link]
        self._reclaim(port, message.time_ns, port.dedicated_count)

    def _is_donor(self, donor: Port, port: Port) -> bool:
        return self._lends_ahead or donor is port or donor.lent_count > donor.dedicated_count

    def _lend_preempted_slot(self, port: Port, time_ns: int) -> None:
        self.preempting_port = None
        self._demands.pop(port.link, None)
        port.lent_count += 1
        port.send_credit(max(time_ns, port.herald_ns))
        # The attempt's other link may be starved too.
        self.handle_starvation(time_ns)

    def _reclaim(self, port: Port, time_ns: int, kept_count: int) -> None:
        if self.has_starved_port:
            recipient = self.preempting_port
            if recipient is not None and recipient.is_blocked() and self._is_donor(port, recipient):
                port.lent_count -= 1
                self._lend_preempted_slot(recipient, time_ns)
                self.top_up(port, time_ns)
                return
            self.handle_starvation(time_ns)
        if port.lent_count <= kept_count:
            if self._demands:
                self._demands.pop(port.link, None)
            port.send_credit(time_ns)
            return
        port.lent_count -= 1
        insort(self.free_times_ns, time_ns)
        if port.needs_credit():
            self._waiting_times_ns.setdefault(port.link, time_ns)
        if self._waiting_times_ns or self._demands:
            self._lend_free_slots()

    def _lend_free_slots(self) -> None:
        """Another link's herald can only raise that link's rank, so a credit need not follow it."""
        ports, waiting, demands, free_times_ns = self._ports, self._waiting_times_ns, self._demands, self.free_times_ns
        while free_times_ns:
            for link in [link for link in waiting if not ports[link].needs_credit()]:
                del waiting[link]
            if not (links := [link for link in (*waiting, *demands) if self._may_borrow(ports[link])]):
                return
            _, _, need_ns, link = min(map(self._rank_borrower, links))
            port = ports[link]
            if port.herald_ns > need_ns:
                need_ns = port.herald_ns
            # Slots that were empty sooner remain for a link whose events are computed later.
            index = bisect_right(free_times_ns, need_ns)
            free_ns = free_times_ns.pop(index and index - 1)
            demands.pop(link, None)
            port.lent_count += 1
            port.send_credit(free_ns if free_ns > need_ns else need_ns)

    def _may_borrow(self, port: Port) -> bool:
        """If a link of a longer route had every slot, its halves would wait for pairs that cannot be generated."""
        if port.is_recalled:
            return False
        return port.lent_count < self.max_lent_count or (self._lends_ahead and not port.bookings)

    def _rank_borrower(self, link: int) -> tuple[int, int, int, int]:
        """Return a link's unused credits, the priority and time of the request that needs the next one, and `link`."""
        port = self._ports[link]
        credit_count = port.lent_count - port.held_count
        if (demand := self._demands.get(link)) is not None:
            priority, need_ns = demand.priority, demand.time_ns
        elif credit_count < len(port.bookings):
            need_ns = next(islice(port.bookings.values(), credit_count, None))
            priority, credit_count = need_ns - BOOKED_PRIORITY_OFFSET, max(credit_count - port.in_flight_count, 0)
        else:
            priority, need_ns = -port.backlog, self._waiting_times_ns[link]
        is_entitled = port.one_hop_count and port.lent_count < port.kept_count
        return -1 if is_entitled else credit_count, priority, need_ns, link
