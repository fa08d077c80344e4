"""Per-user bounds on request rate and on resources that requests hold."""

import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from qlease.model.errors import OverloadedError

RETRY_AFTER_S = 1.0

# A user who holds less than this fraction of a quota's total is served even when others have exhausted it.
GUARANTEED_FRACTION = 1 / 1024


class RateLimiter:
    """A token bucket for each user."""

    def __init__(self, requests_per_second: float, burst: int, read_clock: Callable[[], float] = time.monotonic):
        self._rate = requests_per_second
        self._burst = burst
        self._read_clock = read_clock
        self._buckets: dict[str, tuple[float, float]] = {}

    def count_request(self, user: str, count: int = 1) -> None:
        """Charge `count` requests to `user`, or raise `OverloadedError`."""
        now = self._read_clock()
        credit, updated_at = self._buckets.get(user, (self._burst, now))
        credit = min(self._burst, credit + (now - updated_at) * self._rate)
        if credit < count:
            message = f"request rate exceeds the per-user limit of {self._rate:g} per second"
            raise OverloadedError(message, (count - credit) / self._rate, "request rate")
        self._buckets[user] = (credit - count, now)


class Quota:
    """A countable resource with a limit for each user and a limit in total."""

    def __init__(self, resource: str, user_limit: int, total_limit: int) -> None:
        self.resource = resource
        self.total = 0
        self._user_limit = user_limit
        self._total_limit = total_limit
        self._amounts: Counter[str] = Counter()

    @contextmanager
    def hold(self, user: str, amount: int = 1) -> Iterator[None]:
        """Charge `amount` to `user` for the duration of the block, or raise `OverloadedError`."""
        with self.open_account(user) as charge:
            charge(amount)
            yield

    @contextmanager
    def hold_unchecked(self, user: str, amount: int) -> Iterator[None]:
        """Like `hold`, for an amount that cannot be refused. Any excess refuses the later charges."""
        self._add_amount(user, amount)
        try:
            yield
        finally:
            self._add_amount(user, -amount)

    @contextmanager
    def open_account(self, user: str) -> Iterator[Callable[[int], None]]:
        """Yield a function that charges an amount to `user` until the block ends, or raises `OverloadedError`."""
        balance = 0

        def charge(amount: int) -> None:
            nonlocal balance
            self._check_limits(self._amounts[user] + amount, self.total + amount)
            balance += amount
            self._add_amount(user, amount)

        try:
            yield charge
        finally:
            self._add_amount(user, -balance)

    def check_user(self, user: str) -> None:
        """Raise `OverloadedError` if `user` holds more than the limits allow."""
        self._check_limits(self._amounts[user], self.total)

    def _check_limits(self, user_amount: int, total: int) -> None:
        if user_amount > self._user_limit:
            raise OverloadedError(
                f"{self.resource} exceed the per-user limit of {self._user_limit:,}", RETRY_AFTER_S, "gateway"
            )
        if total > self._total_limit and user_amount > self._total_limit * GUARANTEED_FRACTION:
            raise OverloadedError(
                f"{self.resource} exceed the gateway's limit of {self._total_limit:,}", RETRY_AFTER_S, "gateway"
            )

    def _add_amount(self, user: str, amount: int) -> None:
        self._amounts[user] += amount
        self.total += amount
