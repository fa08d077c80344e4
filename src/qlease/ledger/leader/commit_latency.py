"""A shard leader's moving average of the duration of its read barriers, which admission takes for a commit's."""

from qlease.protocol.node import Environment

SAMPLE_COUNT = 16


class CommitLatency:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._sample_count = 0
        self.mean_ns = self.last_ns = 0

    def add_sample(self, started_ns: int) -> None:
        """Count a barrier that started at `started_ns` and has just completed."""
        self.last_ns = self._environment.read_clock() - started_ns
        self._sample_count = min(self._sample_count + 1, SAMPLE_COUNT)
        self.mean_ns += (self.last_ns - self.mean_ns) // self._sample_count
