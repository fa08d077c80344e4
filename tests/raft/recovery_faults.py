"""Random faults mixed with backups, restores, forced recoveries and damage on every disk.

`python -m tests.raft.recovery_faults 0 5000` runs many seeds.
"""

import contextlib
import logging
import os
import re
import struct
import sys
import traceback
import zlib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import msgspec

from qlease.model.errors import ConflictError
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.records.table_format import ROW_COLUMNS, convert_row
from qlease.storage.replica_storage import load_superblock
from qlease.storage.superblock import Status
from tests.raft.disks import back_up_disks, corrupt_database, interrupt_start, restore_disk
from tests.raft.harness import get_record_write
from tests.raft.random_faults import VoterRecordRun

COMMAND_PATTERN = re.compile(rb"command-\d+\b")


def iterate_payloads(content):
    """Parse an undamaged file without the production reader, and yield each frame's range and payload."""
    offset = 0
    while offset + 12 <= len(content):
        size, checksum = struct.unpack_from("<QI", content, offset)
        payload = bytes(content[offset + 12 : offset + 12 + size])
        if len(payload) < size or zlib.crc32(payload, 2 * size + 1 & 0xFFFFFFFF) != checksum:
            return
        if offset:
            yield slice(offset, offset + 12 + size), payload
        offset += 12 + size


def list_intact_payloads(before, after, prefix):
    """Return the frames of the files of disk `before` that disk `after` still has."""
    return [
        payload
        for name, content in before.files.items()
        if re.fullmatch(prefix + r"[-\d]*(-copy)?", name) and name in after.files
        for span, payload in iterate_payloads(content)
        if after.files[name][span] == content[span] and (prefix == "log" or after.files[name] == content)
    ]


def find_shown_commit_index(before, after):
    """Return the highest index that the undamaged parts of a disk show to be committed."""
    indices = [msgspec.msgpack.decode(payload)[1] for payload in list_intact_payloads(before, after, "log")]
    indices += [msgspec.msgpack.decode(payload)[0] for payload in list_intact_payloads(before, after, "snapshot")[:1]]
    superblocks = map(msgspec.msgpack.decode, list_intact_payloads(before, after, "superblock"))
    return max([0, *indices, *(superblock.get("committed", (0, 0))[1] for superblock in superblocks)])


def list_record_values(disk):
    if not disk.database.execute("SELECT count(*) FROM sqlite_master").fetchone()[0]:
        return []
    rows = map(convert_row, disk.database.execute(f"SELECT {ROW_COLUMNS} FROM records WHERE value IS NOT NULL"))
    return [row.decompress_value() for row in rows if row.is_intact()]


def list_named_commands(*contents):
    return {command for content in contents for command in COMMAND_PATTERN.findall(content)}


class RecoveryRun(VoterRecordRun):
    """Alternates faults inside the fault model with one operation or disaster. `counts` has what happened."""

    def __init__(self, seed):
        super().__init__(seed)
        self.counts, self.backups = Counter(), []
        self.group.marks_data = seed % 3 == 0

    def inject_faults(self):
        operations = [self.back_up, self.back_up, self.restore, self.force_majority, self.damage_every_disk]
        for operation in self.random.choices(operations, k=5):
            self.inject_random_faults(8)
            if operation != self.back_up:
                self.converge()
            operation()

    def start_member(self, name):
        disk = self.group.disks[name]
        if self.random.random() < 0.1 and self.may_damage(name):
            corrupt_database(disk, self.random)
        if self.random.random() < 0.3:
            interrupt_start(disk, self.random)
        super().start_member(name)

    def converge(self):
        """Repair every disk, without any operator unless a majority is empty."""
        group = self.group
        self.heal_faults(None)
        for name in group.names:
            if getattr(group.processes.get(name), "has_latent_corruption", False):
                group.crash(name)
            if name not in group.processes:
                group.start(name)
        rates = group.loss_probability, group.delay_probability
        group.loss_probability = group.delay_probability = 0
        is_repaired = group.run_until(
            lambda: group.find_leader() and all(map(self.is_repaired, group.processes.values())), 30_000
        )
        group.loss_probability, group.delay_probability = rates
        if not is_repaired:
            # A member that has never joined has an empty disk too. With those, a majority can be empty.
            empty_names = [name for name, disk in group.disks.items() if load_superblock(disk).status == Status.EMPTY]
            assert 2 * len(empty_names) > len(group.names), "the group does not repair itself"
            self.counts["empty majorities"] += 1
            acknowledged = set(group.acknowledged)
            self.reboot_group()
            self.damage_disks([])
            self.force_recovery(group.names, {name: disk.clone() for name, disk in group.disks.items()})
            assert acknowledged <= set(group.acknowledged), "a minority's damage lost an acknowledged command"
        self.damaged.clear()

    def reboot_group(self):
        self.group.crash(tear=True)
        self.group.keep_voter_records()
        # Every message in flight is dropped by then.
        self.group.run_for(1100)

    def back_up(self):
        group = self.group
        group.crash(tear=True)
        if (backup := back_up_disks(group.disks)) is None:
            self.counts["refused backups"] += 1
        else:
            self.counts["backups"] += 1
            disk, commands = backup
            for command, count in group.acknowledged.items():
                assert commands[count - 1 : count] == [command], "a backup lost an acknowledged command"
            history = dict(group.acknowledged), self.list_acknowledged_digests(), set(group.lost_record_values)
            self.backups.append((disk, *history))
        self.restart_member(None)

    def list_acknowledged_digests(self):
        last_index = max((self.group.command_indices[command] for command in self.group.acknowledged), default=0)
        return {index: digest for index, digest in self.group.digests.items() if index <= last_index}

    def restore(self):
        """Restore on every member, or on some beside empty ones. One member may keep its disk by mistake."""
        group, random = self.group, self.random
        if not self.backups:
            return
        self.counts["restores"] += 1
        self.reboot_group()
        backup, acknowledged, digests, lost_values = random.choice(self.backups)
        group.lost_record_values = set(lost_values)
        self.begin_history(dict(acknowledged), dict(digests))
        names = random.sample(group.names, random.choice([1, 1, 2, len(group.names)]))
        history_id = random.getrandbits(62) if len(names) == len(group.names) else None
        forgotten_name = random.choice([None, *group.names])
        forgotten_name = None if names == [forgotten_name] else forgotten_name
        abandoned_names = [forgotten_name] if forgotten_name else []
        group.unchecked_disks = [group.disks[name] for name in abandoned_names]
        for name in set(group.names) - {forgotten_name}:
            group.disks[name] = MemoryDisk()
        for name in names:
            if name != forgotten_name:
                group.disks[name] = restore_disk(backup, random.getrandbits(62), history_id)
        group.start()
        self.finish_operation(abandoned_names)

    def force_majority(self):
        group, random = self.group, self.random
        self.reboot_group()
        names = random.sample(group.names, random.randrange(len(group.names) // 2 + 1, len(group.names)))
        before = {name: group.disks[name].clone() for name in names}
        self.damage_disks(random.sample(names, random.randrange(len(names) + 1)))
        self.force_recovery(names, before)

    def damage_every_disk(self):
        """Beyond the fault model. Without an operator, the group must keep each commit that any disk still shows."""
        group, random = self.group, self.random
        self.reboot_group()
        for name in group.names:
            if random.random() < 0.25:
                group.disks[name] = random.choice(self.old_disks[name]).clone()
        before = {name: disk.clone() for name, disk in group.disks.items()}
        self.damage_disks(group.names)
        if (backup := back_up_disks(group.disks)) is not None:
            self.counts["backups of damaged disks"] += 1
        shown_index = max(find_shown_commit_index(before[name], group.disks[name]) for name in group.names)
        self.forget_entries_after(shown_index)
        assert backup is None or set(group.acknowledged) <= set(backup[1]), "a backup lost an acknowledged command"
        rates = group.loss_probability, group.delay_probability
        group.loss_probability = group.delay_probability = 0
        has_leader = group.start().run_until(group.find_leader, 5000)
        group.loss_probability, group.delay_probability = rates
        if has_leader:
            self.counts["disasters without an operator"] += 1
            self.converge()
            self.old_disks = {name: [MemoryDisk()] for name in group.names}
        else:
            self.reboot_group()
            self.force_recovery(group.names, {name: disk.clone() for name, disk in group.disks.items()})

    def damage_disks(self, names):
        random, self.destroyed_keys = self.random, {name: [] for name in self.group.names}
        for name in names:
            disk = self.group.disks[name]
            for kind in random.choices(["log", "snapshot", "vote", "missing log", "database"], [8, 2, 1, 1, 2], k=2):
                if kind == "database":
                    self.destroyed_keys[name] += corrupt_database(disk, random)
                elif kind != "missing log":
                    disk.corrupt_file(random, kind)
                elif segments := [file for file in disk.list_files() if file.startswith("log-")]:
                    disk.remove_file(random.choice(segments))

    def force_recovery(self, names, before):
        """Interrupt and repeat the command. Each intact command must be served afterwards, or be in a kept file."""
        group, random = self.group, self.random
        self.counts["forced recoveries"] += 1
        payloads = (item for name in names for item in list_intact_payloads(before[name], group.disks[name], "log"))
        intact_commands = list_named_commands(*payloads) & list_named_commands(*group.acknowledged)
        absent_names = [name for name in group.names if name not in names]
        intact_values = {value for name in names for value in list_record_values(group.disks[name])}
        self.begin_history({}, {})
        # The replicas replay different states until the new history has a leader.
        group.unchecked_disks = list(group.disks.values())
        self.is_loaded = False
        group.start(*names)
        while not group.run_until(group.find_leader, 3000):
            with contextlib.suppress(ConflictError):
                # Like the command, this leaves a group alone whose leader is still sending its first log.
                if not any(status.has_leader for status in group.query_recovery_statuses().values()):
                    group.force_recovery(random.choice([1, 2, 78, 80, 82, 300, 300]))
            if random.random() < 0.3:
                group.crash(name := random.choice(names), tear=True)
                interrupt_start(group.disks[name], random)
                group.start(name)
            self.counts["commands to force"] += 1
            assert self.counts["commands to force"] < 100, "the forced recovery does not finish"
        leader = group.find_leader()
        history_id = leader.storage.superblock.history_id
        left_names = [name for name in names if group[name].storage.superblock.history_id != history_id]
        kept_contents = [
            content
            for name in names
            for file, content in group.disks[name].files.items()
            if file.startswith("salvaged-") or name in left_names or (name == leader.name and file.startswith("log-"))
        ]
        served = list_named_commands(*leader.machine.commands)
        assert intact_commands <= served | list_named_commands(*kept_contents), "a forced recovery destroyed a command"
        self.counts["forced recoveries that served every intact command"] += intact_commands <= served
        self.begin_history({command: count for count, command in enumerate(leader.machine.commands, 1)}, {})
        # A row that the damage destroyed on every running replica stays lost until a command writes its key again.
        values = dict(map(get_record_write, leader.machine.commands))
        lost_keys = [key for key in self.destroyed_keys[leader.name] if leader.storage.records.get(key) is None]
        assert intact_values.isdisjoint(map(values.get, lost_keys)), "a forced recovery lost a row that a peer had"
        earlier_keys = [key for key, value in values.items() if value in group.lost_record_values]
        lost_keys += [key for key in earlier_keys if leader.storage.records.get(key) is None]
        group.lost_record_values = set(map(values.get, lost_keys)) | group.lost_record_values - set(values.values())
        self.counts["rows lost with their survivor's copy"] += sum(bool(values.get(key)) for key in lost_keys)
        group.command_indices |= dict.fromkeys(leader.machine.commands, leader.replica.applied_index)
        abandoned_names = [
            name for name in (*absent_names, *left_names) if load_superblock(group.disks[name]).status != Status.EMPTY
        ]
        group.unchecked_disks = [group.disks[name] for name in abandoned_names]
        self.is_loaded = True
        self.submit_request()
        self.copy_random_disk()
        for name in absent_names:
            group.start(name)
        self.finish_operation(abandoned_names)

    def finish_operation(self, abandoned_names):
        """Let the replicas of the earlier history run and crash for a while, and then empty them."""
        group, random = self.group, self.random
        for _ in range(3):
            group.run_for(random.choice([1, 10, 1000]) * random.random())
            group.crash(name := random.choice(group.names), tear=True)
            group.start(name)
        for name in abandoned_names:
            group.crash(name)
            group.start(name, disk=MemoryDisk())
        self.converge()
        self.old_disks = {name: [MemoryDisk()] for name in group.names}

    def begin_history(self, acknowledged, digests):
        self.group.acknowledged, self.group.digests, self.group.leaders = acknowledged, digests, {}

    def forget_entries_after(self, index):
        group = self.group
        acknowledged = {
            item: count for item, count in group.acknowledged.items() if group.command_indices[item] <= index
        }
        self.begin_history(acknowledged, {key: digest for key, digest in group.digests.items() if key <= index})


def run_seed(create_run, seed):
    run = create_run(seed)
    try:
        run.run()
    except Exception:
        print(f"seed {seed}: {traceback.format_exc(limit=-3)}", flush=True)
        run.counts["failures"] += 1
    return run.counts


def run_campaign(create_run):
    """Run the seeds that the command line names on every usable core, and print the sums of their counts."""
    logging.disable()
    seeds = range(int(sys.argv[1]), int(sys.argv[2]))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        print(dict(sum(pool.map(partial(run_seed, create_run), seeds, chunksize=5), Counter())))


if __name__ == "__main__":
    run_campaign(RecoveryRun)
