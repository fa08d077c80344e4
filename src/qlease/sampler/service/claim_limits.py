"""Which programs a sampler node may claim, given those that it holds.

Every limit is per class, and each has a smaller limit per user. So whatever one user submits, the node still claims
another's program at once, and long programs never fill the capacity for short ones. Beyond the limits, it claims
an urgent program that would be among its earliest, so no program waits in a shard for one with a later deadline.
"""

import math
from collections import Counter
from typing import NamedTuple

from qlease.protocol.ledger_api import SamplingClaim
from qlease.protocol.sampling_filter import SamplingClass, SamplingFilter
from qlease.protocol.sampling_urgency import DUE_TOLERANCE_S, compute_urgency_s

# The users whose programs of one class a node holds, if each is at their own limit.
_USER_COUNT = 3
# A node whose cores all have long programs leaves another to the other nodes for this long.
_BUSY_DELAY_S = 0.2
# The time from the claim of a short program to its counts: the first guess, and the weight of each measurement.
_INITIAL_TURNAROUND_S = 0.01
_TURNAROUND_SMOOTHING = 0.25


class HeldClaim(NamedTuple):
    """`claimed_s` and the deadline `due_s` are on the event loop's clock. `deadline_s` counts from the submission."""

    user: str
    sampling_class: SamplingClass
    cost_s: float
    deadline_s: float
    due_s: float
    claimed_s: float = 0.0

    def compute_urgency_s(self, now_s: float) -> float:
        return compute_urgency_s(self.cost_s, self.deadline_s, self.due_s - now_s)


def build_held_claim(claim: SamplingClaim, now_s: float) -> HeldClaim:
    due_s = math.inf if claim.remaining_s is None else now_s + claim.remaining_s
    return HeldClaim(claim.user, claim.sampling_class, claim.cost_s, claim.deadline_s, due_s, now_s)


class ClaimLimits:
    def __init__(self, core_count: int) -> None:
        self._core_count = core_count
        # One short program more than the cores hides the round trip of a claim.
        self._user_limits: dict[SamplingClass, int] = {
            "deadline": core_count + 1,
            "short": core_count + 1,
            "long": core_count,
        }
        self._claims: list[HeldClaim] = []
        self._turnaround_s = _INITIAL_TURNAROUND_S

    def add_claim(self, claim: HeldClaim) -> None:
        self._claims.append(claim)

    def remove_claim(self, claim: HeldClaim, now_s: float) -> None:
        self._claims.remove(claim)
        if claim.sampling_class == "short":
            self._turnaround_s += _TURNAROUND_SMOOTHING * (now_s - claim.claimed_s - self._turnaround_s)

    def estimate_wait_s(self, now_s: float) -> float:
        """Return how long another short program would take here. That is long on a host that other roles saturate."""
        ages_s = [now_s - claim.claimed_s for claim in self._claims if claim.sampling_class == "short"]
        return max([self._turnaround_s, *ages_s]) * (1 + len(self._claims) / self._core_count)

    def build_filter(self, now_s: float) -> SamplingFilter:
        counts = Counter((claim.user, claim.sampling_class) for claim in self._claims)
        totals: Counter[SamplingClass] = Counter()
        for (_, sampling_class), count in counts.items():
            totals[sampling_class] += min(count, self._user_limits[sampling_class])
        classes = frozenset(name for name, limit in self._user_limits.items() if totals[name] >= _USER_COUNT * limit)
        users = frozenset(key for key, count in counts.items() if count >= self._user_limits[key[1]])
        return SamplingFilter(
            classes,
            users,
            _BUSY_DELAY_S if totals["long"] >= self._core_count else 0.0,
            self._compute_urgent_within_s(now_s) if classes or users else math.inf,
        )

    def _compute_urgent_within_s(self, now_s: float) -> float:
        urgencies_s = sorted(claim.compute_urgency_s(now_s) for claim in self._claims)
        limit = self._user_limits["deadline"]
        return urgencies_s[limit - 1] - DUE_TOLERANCE_S if len(urgencies_s) >= limit else math.inf
