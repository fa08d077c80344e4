"""Estimates the time that replaying a part of the log takes."""


class ApplyCost:
    """The mean time per byte of applying roughly the last `window_bytes` of entries."""

    def __init__(self, window_bytes: int) -> None:
        self._window_bytes = window_bytes
        self._duration_ns = self._byte_count = 0

    def add_entry(self, byte_count: int, duration_ns: int) -> None:
        if self._byte_count > self._window_bytes:
            self._duration_ns, self._byte_count = self._duration_ns // 2, self._byte_count // 2
        self._duration_ns += duration_ns
        self._byte_count += byte_count

    def estimate_ns(self, byte_count: int) -> int:
        return byte_count * self._duration_ns // max(self._byte_count, 1)
