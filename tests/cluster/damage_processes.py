"""Damages replicas of one real cluster in turn. `python -m tests.cluster.damage_processes 0 50` runs 50 seeds."""

import contextlib
import dataclasses
import os
import signal
import sqlite3
import sys
import tempfile
from pathlib import Path
from random import Random

from qlease.cluster.launcher import start_cluster
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.raft.inspection import verify_replica
from qlease.storage.encoding import CorruptionError
from qlease.storage.records.database import RECORDS_FILE
from tests.cluster.harness import CIRCUIT, OPTIONS, connect, wait_until
from tests.storage.damage_sweep import damage_file

QUBITS = " ".join(map(str, range(64)))
# Its detection events are incompressible, so a few of these programs cause a snapshot.
LARGE_OUTPUT_SOURCE = f"CX 0 63\nX_ERROR(0.5) {QUBITS}\nM {QUBITS}\n" + "".join(
    f"DETECTOR rec[-{index + 1}]\n" for index in range(64)
)
KINDS = ("bit", "bit", "zero_sector", "random_sector", "old_page", "truncation", "missing", "old_file")


class DamagedCluster:
    def __init__(self, cluster, client):
        self.cluster, self.client, self.expected = cluster, client, {}
        self.replicas = cluster.layout.rank_ledger_replicas(0)
        self.directories = {name: cluster.directory.get_node_directory(name) for name in self.replicas}
        self.add_programs(20)
        while not all((directory / "snapshot").exists() for directory in self.directories.values()):
            job = client.submit(LARGE_OUTPUT_SOURCE, shots=500_000)
            job.result()
            job.delete()

    def read_program(self, key):
        """Repeat the submission, which must neither run again nor change anything."""
        job = self.client.submit(CIRCUIT, shots=50, idempotency_key=key)
        return job.result(), list(job.stream_results())

    def add_programs(self, count):
        keys = [f"key-{len(self.expected) + index}" for index in range(count)]
        for key in keys:
            self.client.submit(CIRCUIT, shots=50, idempotency_key=key)
        self.expected |= {key: self.read_program(key) for key in keys}

    def check_programs(self):
        listed_ids = [status.id for status in self.client.list_programs(limit=1000)]
        assert sorted(listed_ids) == sorted(status.id for status, _ in self.expected.values())
        assert {key: self.read_program(key) for key in self.expected} == self.expected

    def wait_for_preferred_leader(self):
        self.cluster.wait_until_ready(self.replicas)
        name = self.replicas[0]
        wait_until(lambda: getattr(self.cluster.query_replicas([name]).get(name), "is_leader", False))

    def is_intact(self, name):
        try:
            verify_replica(self.directories[name])
        except CorruptionError:
            return False
        return True

    def run_damage(self, seed):
        """An even seed damages the leader while it runs, and an odd one a stopped replica."""
        random = Random(seed)
        name = random.choice(self.replicas) if seed % 2 else self.replicas[0]
        self.wait_for_preferred_leader()
        old_contents = {
            path.name: path.read_bytes() for path in self.directories[name].iterdir() if path.suffix != ".tmp"
        }
        self.add_programs(1)
        if random.random() < 0.6:
            with contextlib.closing(sqlite3.connect(self.directories[name] / RECORDS_FILE)) as connection:
                connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        if seed % 2:
            self.cluster.stop_node(name)
        paths = sorted(path for path in self.directories[name].iterdir() if path.name in old_contents)
        paths = [path for path in paths if path.stat().st_size]
        (path,) = random.choices(paths, [4 if path.name.endswith(("sqlite", "-wal")) else 1 for path in paths])
        damage_file(path, kind := random.choice(KINDS), old_contents[path.name], random)
        self.cluster.start_node(name)
        self.check_programs()
        # A start finds the damage in the files that a running replica does not read.
        if pid := self.cluster.get_processes()[name].pid:
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: self.cluster.get_processes()[name].pid != pid)
        wait_until(lambda: self.is_intact(name))
        self.wait_for_preferred_leader()
        self.check_programs()
        return f"seed {seed}: {kind} in {name}/{path.name}"


def run_damages(directory, seeds, testbed=OPTIONS.testbed):
    options = dataclasses.replace(OPTIONS, testbed=testbed, shard_count=1, worker_count=1)
    with start_cluster(directory, options) as cluster, connect(cluster) as client:
        damaged = DamagedCluster(cluster, client)
        for seed in seeds:
            print(damaged.run_damage(seed), flush=True)


if __name__ == "__main__":
    run_damages(
        Path(tempfile.mkdtemp()) / "data", range(int(sys.argv[1]), int(sys.argv[2])), BUILT_IN_TESTBEDS["small"]
    )
