"""What a sampler guarantees to a job with a deadline, and admission therefore relies on.

A job is *urgent* from its horizon until its deadline. A sampler gives its earliest urgent job `URGENT_SHARE` of a core.
"""

import math

URGENT_SHARE = 0.75
# The longest wait for that share: a sampler's poll interval, `DUE_TOLERANCE_S` and two time slices.
URGENT_LATENCY_S = 0.2
# A sampler takes deadlines that are this close as equal, because it learns each with the latency of a message.
DUE_TOLERANCE_S = 0.05
_HORIZON_COST_FACTOR = 3
_HORIZON_MARGIN_S = 60.0
_HORIZON_DEADLINE_SHARE = 0.5


def compute_horizon_s(cost_s: float, deadline_s: float) -> float:
    """Return for how long before its deadline a job is urgent. `deadline_s` counts from the submission."""
    return max(_HORIZON_COST_FACTOR * cost_s + _HORIZON_MARGIN_S, _HORIZON_DEADLINE_SHARE * deadline_s)


def compute_urgency_s(cost_s: float, deadline_s: float, remaining_s: float) -> float:
    """Return `remaining_s` for an urgent job, and infinity for any other, such as one that has missed its deadline."""
    return remaining_s if 0 <= remaining_s <= compute_horizon_s(cost_s, deadline_s) else math.inf
