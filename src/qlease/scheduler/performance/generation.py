"""The result that the closed forms and the sample of an attempt share."""

from typing import NamedTuple


class Generation(NamedTuple):
    """All hops herald within their windows, the narrowest of which is `window_ns`, with `probability`.

    The times count from the orders: `heralds_ns` by hop, `swaps_ns` until each processor between the ends has both
    halves, and `end_ns` until the last herald or the cutoff. Each link generates for `busy_ns`.
    """

    window_ns: int
    probability: float
    heralds_ns: list[float]
    swaps_ns: list[float]
    end_ns: float
    busy_ns: list[float]
