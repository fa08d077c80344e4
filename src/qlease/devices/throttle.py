"""Lowers the rate of multi-hop bookings through a worker that is short of CPU.

Its attempts time out, and their retries add load, so without this limit goodput collapses.
"""

MAX_STRETCH = 6.0


class Throttle:
    """Bookings are to be `stretch` times as far apart as usual.

    It grows by the fraction `step` with each sample of overload, and is steady while `overload_share` of them are.
    """

    def __init__(self, step: float, overload_share: float) -> None:
        self._increase = 1 + step
        self._decrease: float = self._increase ** (-overload_share / (1 - overload_share))
        self.stretch = 1.0

    def add_sample(self, is_overloaded: bool) -> None:
        if is_overloaded:
            self.stretch = min(self.stretch * self._increase, MAX_STRETCH)
        elif self.stretch > 1:
            self.stretch = max(self.stretch * self._decrease, 1)
