"""The last refusal of each user for each resource."""

from collections import OrderedDict
from collections.abc import Iterable
from typing import Final

from qlease.catalog.status import Refusal

MAX_RECENT_REFUSAL_COUNT: Final = 256


class RefusalLog:
    """Every replica keeps one in memory across terms, and followers copy the leader's from its hints.

    A refusal is not worth a log entry, because overload would then add writes.
    """

    def __init__(self) -> None:
        self._refusals: OrderedDict[tuple[str, str], Refusal] = OrderedDict()

    def list_refusals(self) -> list[Refusal]:
        """Return the refusals, newest first."""
        return list(reversed(self._refusals.values()))

    def list_missing_refusals(self, known: Iterable[Refusal]) -> list[Refusal]:
        """Return the refusals for whose user and resource `known` has none."""
        keys = {(refusal.user, refusal.resource) for refusal in known}
        return [refusal for key, refusal in self._refusals.items() if key not in keys]

    def add_refusal(self, user: str, resource: str, refused_at: float, message: str) -> None:
        previous = self._refusals.pop((user, resource), None)
        count = previous.count + 1 if previous else 1
        self._refusals[user, resource] = Refusal(
            user=user, resource=resource, count=count, refused_at=refused_at, message=message
        )
        if len(self._refusals) > MAX_RECENT_REFUSAL_COUNT:
            self._refusals.popitem(last=False)

    def merge_refusals(self, refusals: Iterable[Refusal]) -> None:
        """Keep the newer of two refusals of one user and resource. Hints can arrive in any order."""
        oldest_first = sorted([*self._refusals.values(), *refusals], key=lambda refusal: refusal.refused_at)
        latest = {(refusal.user, refusal.resource): refusal for refusal in oldest_first}
        items = sorted(latest.items(), key=lambda item: item[1].refused_at)
        self._refusals = OrderedDict(items[-MAX_RECENT_REFUSAL_COUNT:])
