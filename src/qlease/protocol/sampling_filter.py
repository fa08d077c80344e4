"""The classes of programs that wait for sampling, and how a sampler says which it can take."""

import math
from typing import Literal

import msgspec

# In order of priority.
SamplingClass = Literal["deadline", "short", "long"]

MAX_SHORT_COST_S = 0.25


def classify_sampling(cost_s: float, has_deadline: bool) -> SamplingClass:
    if has_deadline:
        return "deadline"
    return "short" if cost_s <= MAX_SHORT_COST_S else "long"


class SamplingFilter(msgspec.Struct, frozen=True, omit_defaults=True):
    """The default accepts every program. A long program must have waited for `min_wait_s`.

    No exclusion applies to an urgent program that is due in less than `urgent_within_s`.
    """

    excluded_classes: frozenset[SamplingClass] = frozenset()
    excluded_users: frozenset[tuple[str, SamplingClass]] = frozenset()
    min_wait_s: float = 0.0
    urgent_within_s: float = math.inf

    def accepts(self, user: str, sampling_class: SamplingClass, waited_s: float, urgency_s: float) -> bool:
        """`urgency_s` is that of `compute_urgency_s`."""
        if urgency_s < self.urgent_within_s:
            return True
        if sampling_class in self.excluded_classes or (user, sampling_class) in self.excluded_users:
            return False
        return sampling_class != "long" or waited_s >= self.min_wait_s
