"""Damages one file of one replica on a real directory. `python -m tests.storage.damage_sweep 0 2000` runs many.

The network and the clock are simulated. A replica that reports corruption is restarted, as its supervisor would.
"""

import contextlib
import errno
import itertools
import logging
import os
import shutil
import sys
import tempfile
import traceback
from collections import Counter
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from qlease.model.errors import UnavailableError
from qlease.raft.inspection import verify_replica
from qlease.storage import disk_storage
from qlease.storage.disk_storage import DiskStorage
from qlease.storage.encoding import CorruptionError
from qlease.storage.file_system import DiskFileSystem
from qlease.storage.records import database, scrubber
from qlease.storage.records.database import RECORDS_FILE
from tests.raft.harness import SMALL_LIMITS, Group, ListMachine, Process

SECTOR_BYTES = 512
SCRUBBER_BATCH_NS = 5_000_000
OWNERS = ("alice", "bob")
DAMAGE_KINDS = ("bit", "zero_sector", "random_sector", "old_page", "truncation", "missing", "old_file", "read_error")


def list_writes(number):
    """Return the (key, value, owner) that the command at position `number` writes. A value of None deletes."""
    writes = [(f"program/{number * 7919 % 10007:05}", b"%d" % number * (number % 5 * 3 + 1), OWNERS[number % 2])]
    writes += [(f"results/{number}/{index}", os.fsencode(hex(7**number * index)) * 9, "") for index in range(2)]
    return writes + [(f"program/{(number - 9) * 7919 % 10007:05}", None, "")] * (number % 4 == 0)


class ArchiveMachine(ListMachine):
    """Writes new records for each command and deletes some, so that no later write hides damage."""

    def apply(self, command, time_ns):
        self.commands.append(command)
        for key, value, owner in list_writes(number := len(self.commands)):
            if value is None:
                self.records.delete(key)
            else:
                self.records.put(key, value, owner, number if owner else 0)
        return number


class DiskProcess(Process):
    machine_class = ArchiveMachine

    def open_storage(self, disk):
        process = self

        class SimulatedThread:
            def __init__(self, *_):
                pass

            def submit(self, job, on_done):
                process.schedule_disk_job(lambda: (job(), on_done()))

            def stop(self):
                pass

        group = self.group
        with (
            mock.patch.object(disk_storage, "WriterThread", SimulatedThread),
            mock.patch.object(database.secrets, "token_bytes", group.random.randbytes),
        ):
            return DiskStorage(
                group.root / self.name,
                None,
                limits=group.limits,
                rebuild_state=self.machine_class.rebuild_state,
                voter_record=group.voter_records.get(self.name),
            )

    def run(self, callback=None):
        try:
            super().run(callback)
        except CorruptionError:
            self.group.restart_after_corruption(self)


class DiskGroup(Group, contextlib.AbstractContextManager):
    def __init__(self, root, size=3, seed=0):
        super().__init__(size, seed, replace(SMALL_LIMITS, snapshot_interval_bytes=9000), preferred_leader="a")
        self.root, self.corruption_count = Path(root), 0
        self.keep_voter_records()
        # The scrubber's pauses follow its real duration, so a seed's schedule would depend on the machine's load.
        clock = SimpleNamespace(monotonic_ns=itertools.count(0, SCRUBBER_BATCH_NS).__next__)
        self._clock_patch = mock.patch.object(scrubber, "time", clock)

    def __enter__(self):
        self._clock_patch.start()
        return self

    def __exit__(self, *_):
        self.crash()
        self._clock_patch.stop()

    def start(self, *names):
        for name in names or self.names:
            self.processes[name] = DiskProcess(self, name, None)
            self[name].run()
        return self

    def crash(self, *names):
        """Close the databases, but keep their files as a killed process leaves them."""
        for name in names or list(self.processes):
            process, directory = self.processes.pop(name), self.root / name
            contents = {path: path.read_bytes() for path in directory.glob(f"{RECORDS_FILE}*")}
            process.is_running = False
            process.storage.close()
            for path, content in contents.items():
                path.write_bytes(content)

    def reboot(self):
        self.crash()
        self.keep_voter_records()

    def restart_after_corruption(self, process):
        if process.is_running:
            self.corruption_count += 1
            self.crash(process.name)
            self.start(process.name)

    def commit(self, count=1, size=0):
        """Unlike a client, this does not wait for a command whose leader has failed."""
        for _ in range(count):
            command = self.propose(self.wait_for_leader(), size)
            self.run_until(lambda command=command: command in self.acknowledged, 100)

    def checkpoint(self, name):
        self[name].storage.records.writer.connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    def read_records(self, name):
        """Assert that each answer of a replica is right. Return whether it gave all of them."""
        process = self[name]
        records, count = process.storage.records, len(process.machine.commands)
        if process.replica.applied_index < process.storage.known_commit_index:
            return False
        rows = {key: (value, owner, n) for n in range(1, count + 1) for key, value, owner in list_writes(n)}
        try:
            for key, (value, _, _) in [*rows.items(), ("program/none", (None, "", 0))]:
                assert records.get(key) == value, f"{name} gave a wrong answer for {key}"
            for owner, oldest_first in ((None, True), *((owner, False) for owner in OWNERS)):
                listed = [(k, n, v) for k, (v, user, n) in rows.items() if user and owner in (None, user)]
                listed.sort(key=lambda row: row[1], reverse=not oldest_first)
                for limit in (10, 1000):
                    assert records.scan("program/", owner, None, limit, oldest_first) == listed[:limit]
        except UnavailableError:
            return False
        except CorruptionError:
            self.restart_after_corruption(process)
            return False
        return True

    def check_final_state(self, names=None):
        def is_settled(name):
            self.wait_for_convergence()
            storage = self[name].storage
            return storage.scrubber.pass_count and not storage.records.corrupt_versions and self.read_records(name)

        for _ in range(100):
            self.run_for(100)
            if all(map(is_settled, names or self.names)):
                break
        else:
            raise AssertionError("a replica is not repaired")
        for process in self.processes.values():
            for command, count in self.acknowledged.items():
                assert process.machine.commands[count - 1] == command, f"{process.name} lost an acknowledged command"


def damage_file(path, kind, old_content, random):
    """Change the file in place, so that a running replica sees the damage."""
    size = path.stat().st_size
    offset = random.randrange(max(size, 1))
    if kind == "missing":
        path.unlink()
        return
    with path.open("r+b") as file:
        if kind == "bit":
            # Most bytes of a page are unused, and a flip in those shows nothing.
            content = file.read()
            offset = random.choice([index for index, byte in enumerate(content) if byte] or [0])
            file.seek(offset)
            file.write(bytes([(content[offset] if content else 0) ^ 1 << random.randrange(8)]))
        elif kind in ("zero_sector", "random_sector"):
            file.seek(offset - offset % SECTOR_BYTES)
            file.write(bytes(SECTOR_BYTES) if kind == "zero_sector" else random.randbytes(SECTOR_BYTES))
        elif kind == "old_page":
            start = random.randrange(max(len(old_content), 1)) // 4096 * 4096
            file.seek(start)
            file.write(old_content[start : start + 4096])
        elif kind == "truncation":
            file.truncate(offset)
        elif kind == "old_file":
            file.write(old_content)
            file.truncate()


@contextlib.contextmanager
def fail_reads(path):
    """Make the disk report an error for the present content of the file."""
    read_file, content = DiskFileSystem.read_file, path.read_bytes()

    def read_or_fail(files, name):
        if (result := read_file(files, name)) == content and files._directory / name == path:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return result

    with mock.patch.object(DiskFileSystem, "read_file", read_or_fail):
        yield


def run_damage(root, seed):
    """Return the kind of damage, the file, and whether a replica had to be rebuilt."""
    with DiskGroup(root, seed=seed) as group, contextlib.ExitStack() as cleanup:
        cleanup.enter_context(mock.patch.object(scrubber, "_PAUSE_FACTOR", 0))
        random, victim = group.random, "ab"[seed % 2]
        group.start().commit(random.randrange(20, 50))
        if random.random() < 0.5:
            group.checkpoint(victim)
        group.commit(random.randrange(1, 10))
        old_contents = {path.name: path.read_bytes() for path in (group.root / victim).iterdir()}
        group.commit(random.randrange(1, 50))
        group.checkpoint(victim)
        group.commit(random.choice([0, 2, 10]))
        group.run_for(20)

        moment = random.choice(["running", "stopped", "rebooted"])
        if moment == "stopped":
            group.crash(victim)
        elif moment == "rebooted":
            group.reboot()
        paths = sorted((group.root / victim).iterdir())
        # Truncating the mapped file would kill this process, as it would kill a replica.
        paths = [path for path in paths if moment != "running" or not path.name.endswith("-shm")]
        weights = {RECORDS_FILE: 8, f"{RECORDS_FILE}-wal": 2}
        (path,) = random.choices(paths, [weights.get(path.name, 1) for path in paths])
        kind = random.choices(DAMAGE_KINDS, [6, 2, 2, 2, 1, 1, 1, not path.name.startswith(RECORDS_FILE)])[0]
        if kind == "read_error":
            cleanup.enter_context(fail_reads(path))
        else:
            damage_file(path, kind, old_contents.get(path.name, b""), random)

        for name in sorted({*group.names} - {*group.processes}):
            group.start(name)
        if random.random() < 0.3 and moment != "rebooted":
            # The third replica may be filled from the damaged one.
            group.wait_for_convergence()
            group.crash("c")
            group.commit(80)
            group.start("c")
        for _ in range(5):
            if group[victim].replica.is_leader:
                group.read_records(victim)
            group.commit(2)
        group.check_final_state()
        # A start finds the damage in the files that a running replica does not read.
        group.crash(victim)
        group.start(victim).check_final_state()
        group.run_for(50)
        group.crash()
        for name in group.names:
            verify_replica(group.root / name)
        return kind, path.name.rstrip("-0123456789"), group.corruption_count > 0


if __name__ == "__main__":
    logging.disable()
    outcomes, failure_count = Counter(), 0
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        root = tempfile.mkdtemp()
        try:
            outcomes.update(run_damage(root, seed))
            shutil.rmtree(root)
        except Exception:
            failure_count += 1
            print(f"seed {seed}, in {root}: {traceback.format_exc(limit=-2, chain=False)}")
    print(f"{failure_count} failures; {dict(outcomes)}")
