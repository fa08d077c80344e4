"""Weighted fair queueing, by which users share every contended resource.

Each user has a *virtual time*: the cost of the service that they have received, divided by their weight. A queue serves
the request that would leave its user with the lowest virtual time, so a small request passes large ones, and users with
a backlog receive service in proportion to their weights. A user who begins to wait starts at the queue's virtual time
or later, so idle time earns no credit. Cost has any unit that is the same within one queue, such as seconds or bytes.

A queue only orders requests. To bound a light user's wait, its owner must also serve in slices of bounded cost, or
preempt.
"""

import heapq
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Generic, TypeVar

Item = TypeVar("Item")

# One user alone can therefore hold 7/8 of a bounded resource.
MAX_HELD_PER_FREE_UNIT = 7


def exceeds_share(user_amount: float, total_amount: float, limit: float) -> bool:
    """Return whether a user's part of `total_amount` leaves too little of `limit` for users who hold less."""
    return user_amount > MAX_HELD_PER_FREE_UNIT * (limit - total_amount)


@dataclass
class _Account(Generic[Item]):
    virtual_time: float
    weight: float = 1.0
    waiting_cost: float = 0.0
    requests: deque[tuple[Item, float]] = field(default_factory=deque)

    @property
    def next_finish_time(self) -> float:
        return self.virtual_time + self.requests[0][1] / self.weight


def _merge_requests(heap: list[tuple[float, int, int, float, tuple[tuple[Item, float], ...]]]) -> Iterator[Item]:
    """An entry has a user's next finish time, a tie-breaker, that request's index, the weight and all requests."""
    while heap:
        finish_time, rank, index, weight, requests = heapq.heappop(heap)
        yield requests[index][0]
        if index + 1 < len(requests):
            heapq.heappush(heap, (finish_time + requests[index + 1][1] / weight, rank, index + 1, weight, requests))


class FairQueue(Generic[Item]):
    """Serves each user's items in arrival order. `pop_item` takes time linear in the number of waiting users."""

    def __init__(self) -> None:
        self._virtual_time = 0.0
        self._item_count = 0
        self._waiting: dict[str, _Account[Item]] = {}
        # Users without a waiting item. One is forgotten once the queue's virtual time has reached theirs.
        self._idle: dict[str, _Account[Item]] = {}

    def __len__(self) -> int:
        return self._item_count

    def __iter__(self) -> Iterator[Item]:
        """Iterate over a copy of the waiting items, in the order of service if nothing else is pushed or charged."""
        heap = [
            (account.next_finish_time, rank, 0, account.weight, tuple(account.requests))
            for rank, account in enumerate(self._waiting.values())
        ]
        heapq.heapify(heap)
        return _merge_requests(heap)

    def count_users(self) -> int:
        return len(self._waiting)

    def count_items(self, user: str) -> int:
        return len(self._waiting[user].requests) if user in self._waiting else 0

    def push_item(self, user: str, item: Item, cost: float, weight: float = 1.0, *, is_next: bool = False) -> None:
        """Queue `item` with its estimated `cost`, if it `is_next` before the user's others.

        `weight` replaces the user's earlier weight.
        """
        if user not in self._waiting:
            self._waiting[user] = self._take_idle_account(user)
        account = self._waiting[user]
        account.weight = weight
        account.waiting_cost += cost
        account.requests.insert(0 if is_next else len(account.requests), (item, cost))
        self._item_count += 1

    def pop_item(self, is_eligible: Callable[[str], bool] = lambda user: True) -> Item | None:
        """Remove the next item among the eligible users and charge its cost. Return None if there is none."""
        waiting = self._waiting
        user = min(filter(is_eligible, waiting), key=lambda name: waiting[name].next_finish_time, default=None)
        if user is None:
            return None
        item = waiting[user].requests[0][0]
        self.remove_item(user, item, is_served=True)
        return item

    def remove_item(self, user: str, item: Item, *, is_served: bool = False) -> None:
        """Remove a waiting `item`, which is compared by identity, and charge its cost if it `is_served`."""
        account = self._waiting[user]
        index, cost = next((index, cost) for index, (other, cost) in enumerate(account.requests) if other is item)
        if is_served:
            self._advance_virtual_time(account.virtual_time)
            # A user who could not be served for a while goes first once, and keeps no further credit.
            account.virtual_time = max(account.virtual_time + cost / account.weight, self._virtual_time)
        del account.requests[index]
        account.waiting_cost = account.waiting_cost - cost if account.requests else 0.0
        self._item_count -= 1
        if not account.requests:
            self._idle[user] = self._waiting.pop(user)
        elif is_served:
            # Users with equal virtual times take turns, because `min` returns the first.
            self._waiting[user] = self._waiting.pop(user)

    def charge_user(self, user: str, cost: float) -> None:
        """Add `cost` to the service that `user` has received, such as an item's measured cost minus its estimate."""
        if user not in self._waiting:
            self._idle[user] = self._take_idle_account(user)
        account = self._waiting.get(user) or self._idle[user]
        account.virtual_time += cost / account.weight

    def get_lead(self, user: str) -> float:
        """Return how far the virtual time of `user` is ahead of the queue's. It is 0 for a new user."""
        account = self._waiting.get(user) or self._idle.get(user)
        return max(account.virtual_time - self._virtual_time, 0.0) if account else 0.0

    def estimate_cost_ahead(self, user: str, cost: float, weight: float = 1.0) -> float:
        """Return the waiting cost that would be served before a new item of `user`.

        Refusing an item when this exceeds a limit refuses the users with the largest backlogs first.
        """
        own_cost = self._waiting[user].waiting_cost if user in self._waiting else 0.0
        finish_time = self._virtual_time + self.get_lead(user) + (own_cost + cost) / weight
        total = own_cost
        for name, account in self._waiting.items():
            if name != user and account.next_finish_time <= finish_time:
                total += min(account.waiting_cost, (finish_time - account.virtual_time) * account.weight)
        return total

    def _take_idle_account(self, user: str) -> _Account[Item]:
        account = self._idle.pop(user, None) or _Account(self._virtual_time)
        account.virtual_time = max(account.virtual_time, self._virtual_time)
        return account

    def _advance_virtual_time(self, start_time: float) -> None:
        """The queue's virtual time is the latest at which a served item started."""
        if start_time > self._virtual_time:
            self._virtual_time = start_time
            self._idle = {user: account for user, account in self._idle.items() if account.virtual_time > start_time}
