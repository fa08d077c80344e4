"""A shard leader's moving average of the duration of its read barriers, which admission takes for a commit's."""

from functools import partial

from qlease.protocol.node import Environment
from qlease.raft.replica import Replica

SAMPLE_COUNT = 16


class CommitLatency:
    def __init__(self, environment: Environment, replica: Replica) -> None:
        self._environment = environment
        self._replica = replica
        self._sample_count = 0
        self.mean_ns = self.last_ns = 0

    def start_measurement(self) -> None:
        """Run barriers one after another until the average is complete. Admission needs it under pooling."""
        self._sample_count = 0
        self._run_barrier()

    def add_sample(self, started_ns: int) -> None:
        """Count a barrier that started at `started_ns` and has just completed."""
        self.last_ns = self._environment.read_clock() - started_ns
        self._sample_count = min(self._sample_count + 1, SAMPLE_COUNT)
        self.mean_ns += (self.last_ns - self.mean_ns) // self._sample_count

    def _run_barrier(self) -> None:
        self._replica.read(partial(self._finish_barrier, self._environment.read_clock()))

    def _finish_barrier(self, started_ns: int) -> None:
        self.add_sample(started_ns)
        if self._sample_count < SAMPLE_COUNT:
            self._run_barrier()
