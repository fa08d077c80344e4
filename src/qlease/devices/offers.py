"""Lets both workers of a link compute a birth, so that neither waits a round trip for it.

A generator that lacks only the remote end's credit sends an `Offer`: the herald that would result if that credit were
early enough. The credit may be on its way already. Each worker pairs the same offers with the same credits in the same
order, so both arrive at the same birth. See journal/long-routes-on-small-hosts.md.
"""

from collections import deque
from collections.abc import Callable

from qlease.devices.messages import Offer


class OfferMatcher:
    """One worker's view of a link's open `offers`, and of the remote end's credits that they may still use.

    `handle_match` gets each offer with the time by which its birth is postponed, or with None if that exceeds the
    offer's limit and no pair is born. `credit_count` counts the credits since the two workers connected.
    """

    __slots__ = ("_birth_ns", "_handle_match", "credit_count", "credit_times_ns", "offers")

    def __init__(self, slot_count: int, handle_match: Callable[[Offer, int | None], None]) -> None:
        self._handle_match = handle_match
        self.offers: deque[Offer] = deque()
        self.credit_times_ns: deque[int] = deque(maxlen=slot_count)
        self.credit_count = self._birth_ns = 0

    def reset(self) -> None:
        self.offers.clear()
        self.credit_times_ns.clear()
        self.credit_count = self._birth_ns = 0

    def add_credit(self, time_ns: int) -> None:
        self.credit_count += 1
        self.credit_times_ns.append(time_ns)
        if self.offers:
            self._match_offers()

    def add_offer(self, offer: Offer) -> None:
        # The generator had used up the credits that it had received.
        while len(self.credit_times_ns) > self.credit_count - offer.credit_count:
            self.credit_times_ns.popleft()
        self.offers.append(offer)
        self._match_offers()

    def _match_offers(self) -> None:
        while self.offers and self.credit_times_ns:
            offer = self.offers.popleft()
            delay_ns = max(self.credit_times_ns[0], self._birth_ns, offer.start_ns) - offer.start_ns
            is_born = delay_ns <= offer.max_delay_ns
            if is_born:
                self._birth_ns = offer.start_ns + delay_ns + offer.duration_ns
                if not offer.is_lost:
                    self.credit_times_ns.popleft()
            self._handle_match(offer, delay_ns if is_born else None)
