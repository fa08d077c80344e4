"""Which programs a sampler node may claim, given those that it holds.

Every limit is per class, and each has a smaller limit per user. So whatever one user submits, the node still claims
another's program at once, and long programs never fill the room for short ones.
"""

from collections import Counter

from qlease.model.sampling_filter import SamplingClass, SamplingFilter

# The users whose programs of one class a node holds, if each is at their own limit.
_USER_COUNT = 3
# A node whose cores all have long programs leaves another to the other nodes for this long.
_BUSY_DELAY_S = 0.2


class ClaimLimits:
    def __init__(self, core_count: int) -> None:
        self._core_count = core_count
        # One short program more than the cores hides the round trip of a claim.
        self._user_limits: dict[SamplingClass, int] = {
            "deadline": core_count + 1,
            "short": core_count + 1,
            "long": core_count,
        }
        self._counts: Counter[tuple[str, SamplingClass]] = Counter()

    def add_claim(self, user: str, sampling_class: SamplingClass) -> None:
        self._counts[user, sampling_class] += 1

    def remove_claim(self, user: str, sampling_class: SamplingClass) -> None:
        self._counts -= Counter([(user, sampling_class)])

    def build_filter(self) -> SamplingFilter:
        totals: Counter[SamplingClass] = Counter()
        for (_, sampling_class), count in self._counts.items():
            totals[sampling_class] += min(count, self._user_limits[sampling_class])
        return SamplingFilter(
            frozenset(name for name, limit in self._user_limits.items() if totals[name] >= _USER_COUNT * limit),
            frozenset(key for key, count in self._counts.items() if count >= self._user_limits[key[1]]),
            _BUSY_DELAY_S if totals["long"] >= self._core_count else 0.0,
        )
