"""A one-member group on a real directory, driven without an event loop."""

import contextlib
import time
from queue import Empty, SimpleQueue
from random import Random

from qlease.raft.replica import Replica
from qlease.storage.disk_storage import DiskStorage
from tests.raft.harness import SMALL_LIMITS, ListMachine


class DiskReplica(contextlib.AbstractContextManager):
    name = "a"
    random = Random(0)
    read_clock = staticmethod(time.monotonic_ns)
    read_wall_clock = staticmethod(time.time_ns)

    def __init__(self, directory):
        self.callbacks = SimpleQueue()
        self.storage = DiskStorage(directory, self.callbacks.put, limits=SMALL_LIMITS)
        self.machine = ListMachine(self.storage.records)
        self.replica = Replica(self, ["a"], self.storage, self.machine, batch_interval_ns=0)
        self.wait_until(lambda: self.replica.is_leader)

    def __exit__(self, *_):
        self.storage.close()

    def wait_until(self, condition):
        deadline = time.monotonic() + 120
        while self.replica.advance() and not condition():
            assert time.monotonic() < deadline
            with contextlib.suppress(Empty):
                self.callbacks.get(timeout=0.002)()

    def commit(self, commands):
        for command in commands:
            results = []
            self.wait_until(lambda: self.replica.is_leader)
            self.replica.propose(command, results.append)
            self.wait_until(lambda results=results: results)

    def wait_for_writes(self):
        self.wait_until(lambda: self.storage.bulk_jobs.is_idle and self.storage.log.jobs.is_idle)
