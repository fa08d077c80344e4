"""Shares a shard's bounded table of refusals between users. Only the leader counts, so nothing here is replicated."""

from collections import Counter, OrderedDict

from qlease.ledger.state.access import MAX_REFUSAL_COUNT
from qlease.model.errors import UnavailableError
from qlease.model.fair_share import exceeds_share
from qlease.model.time_units import SECOND
from qlease.protocol.ledger_api import REFUSAL_LIFETIME_S, RefuseProgram


class RefusalShares:
    def __init__(self) -> None:
        # The user and the monotonic time of each program ID's last refusal, oldest first.
        self._refusals: OrderedDict[str, tuple[str, int]] = OrderedDict()
        self._counts: Counter[str] = Counter()

    def add_refusal(self, request: RefuseProgram, now_ns: int) -> None:
        """Count `request`, or raise `UnavailableError` if its user has their share of the table."""
        refusals, user = self._refusals, request.user
        while refusals and next(iter(refusals.values()))[1] < now_ns - REFUSAL_LIFETIME_S * SECOND:
            self._counts[refusals.popitem(last=False)[1][0]] -= 1
        if refusals.pop(request.program_id, None) is None:
            if exceeds_share(self._counts[user] + 1, len(refusals) + 1, MAX_REFUSAL_COUNT):
                message = f"the shard already holds {self._counts[user]} refusals of user {user}"
                raise UnavailableError(message, retry_after_s=1.0)
            self._counts[user] += 1
        refusals[request.program_id] = (user, now_ns)
