"""One randomized run of a replica group under faults. `python -m tests.raft.random_faults 0 1000` runs many."""

import itertools
import logging
import re
import sys
import traceback
from dataclasses import replace
from functools import partial

from qlease.model.errors import UnavailableError
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.raft.replica import Replica
from qlease.storage.encoding import StorageError
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.voter_record import VoterRecord
from tests.raft.harness import RECORD_KEY_COUNT, SMALL_LIMITS, Group


class FaultRun:
    """Injects faults, with the disks of at most a minority damaged at a time. A disk is whole again once it votes."""

    group_class = Group
    max_request_interval_ns = 40 * MILLISECOND

    def __init__(self, seed, replica_class=Replica):
        size, preferred_leader = 3 if seed % 2 else 5, "b" if seed % 3 else None
        self.group = self.group_class(size, seed, replica_class=replica_class, preferred_leader=preferred_leader)
        self.random = self.group.random
        self.old_disks = {name: [MemoryDisk()] for name in self.group.names}
        self.damaged, self.corrupt_record_holder = set(), self.random.choice(self.group.names)
        self.is_loaded = True

    def run(self):
        group, random = self.group, self.random
        group.wall_offsets_ns = {name: random.randint(-10 * SECOND, 10 * SECOND) for name in group.names}
        group.loss_probability = random.choice([0, 0, 0.02, 0.15])
        group.duplication_probability = random.choice([0, 0.1])
        group.delay_probability = random.choice([0, 0.01, 0.1])
        group.network_latency_ns = (50_000, random.choice([1, 1, 10]) * MILLISECOND)
        group.disk_latency_ns = (100_000, random.choice([2, 2, 40]) * MILLISECOND)
        self.start_group()
        self.submit_request()
        self.inject_faults()
        self.finish()
        return group

    def inject_faults(self):
        self.inject_random_faults(40)

    def list_faults(self):
        """Return each fault with its weight."""
        faults = [self.crash_member, self.restart_member, self.cut_links, self.heal_faults, self.pause_member]
        faults += [
            self.copy_disk,
            self.break_disk,
            self.corrupt_running_member,
            self.crash_group,
            self.crash_and_restart_member,
        ]
        faults += [self.depose_leader, self.restore_service]
        weights = [self.random.choice([0, 1, 3]) for _ in faults]
        weights[1], weights[3], weights[-2], weights[-1] = 3, 1, 3, 2
        return dict(zip(faults, weights, strict=True))

    def inject_random_faults(self, count):
        group, random, weights = self.group, self.random, self.list_faults()
        for fault in random.choices(list(weights), weights.values(), k=count):
            group.run_for(random.choice([1, 10, 100, 400]) * random.random())
            self.damaged -= {name for name, process in group.processes.items() if self.is_repaired(process)}
            fault(random.choice(group.names))

    def start_group(self):
        self.group.start()

    def slow_down_replay(self):
        self.group.limits = replace(self.group.limits, max_replay_ns=8 * MILLISECOND)
        self.group.apply_times_ns = {name: self.random.choice([1, 1, 10]) * MILLISECOND for name in self.group.names}

    def is_repaired(self, process):
        return process.replica.is_voter and not getattr(process, "has_latent_corruption", False)

    def finish(self):
        group = self.group
        self.heal_faults(None)
        group.loss_probability = group.delay_probability = 0
        for name in group.names:
            if name not in group.processes:
                group.start(name)
        self.check_applied_entries_exist()
        group.run_for(1000)
        count = len(group.acknowledged)
        group.wait_until(lambda: len(group.acknowledged) > count)
        self.is_loaded = False
        group.run_for(100)
        group.wait_for_convergence()
        for _ in range(100):
            if self.read_all_records():
                break
            group.run_for(100)
        group.check_final_state()

    def check_applied_entries_exist(self):
        """Replicas that notice such a loss elect no leader, which would otherwise show only as a timeout."""
        logs = [process.replica.log for process in self.group.processes.values()]
        last_index = max(log.last_index for log in logs)
        runs = sorted((segment.previous[1], segment.end[1]) for log in logs for segment in log.detached._segments)
        for previous_index, end_index in runs:
            last_index = max(last_index, end_index) if previous_index <= last_index else last_index
        assert last_index >= max(self.group.digests, default=0), "an applied entry is lost"

    def read_all_records(self):
        is_readable = True
        for process in self.group.processes.values():
            for index in range(RECORD_KEY_COUNT):
                try:
                    process.storage.records.get(f"item/{index}")
                except UnavailableError:
                    is_readable = False
        return is_readable

    def submit_request(self):
        """Send a command or a read to everyone that believes it leads, including deposed and paused leaders."""
        if not self.is_loaded:
            return
        group = self.group
        for process in [process for process in group.processes.values() if process.replica.is_leader]:
            if self.random.random() < 0.8:
                group.propose(process, self.random.choice([0, 0, 0, 0, 100, 100, 1500]))
            else:
                check = partial(self.check_read, process, max(group.acknowledged.values(), default=0))
                process.run(partial(process.replica.read, check))
        group.schedule(self.random.randrange(self.max_request_interval_ns), self.submit_request)

    def check_read(self, process, min_count):
        assert len(process.machine.commands) >= min_count, "a read missed an acknowledged command"

    def may_damage(self, name):
        if 2 * len(self.damaged | {name}) > len(self.group.names):
            return False
        self.damaged.add(name)
        return True

    def crash_member(self, name):
        leader = self.group.find_leader()
        name = leader.name if leader and self.random.random() < 0.4 else name
        if name in self.group.processes:
            self.group.crash(name, tear=self.random.random() < 0.7)

    def crash_group(self, _):
        if self.random.random() < 0.3:
            self.group.crash(tear=True)

    def restart_member(self, _):
        for name in self.group.names:
            if name not in self.group.processes and self.random.random() < 0.7:
                self.start_member(name)

    def crash_and_restart_member(self, name):
        if name in self.group.processes:
            self.group.crash(name, tear=True)
        self.start_member(name)

    def start_member(self, name):
        group, random = self.group, self.random
        if random.random() < 0.6 and self.may_damage(name):
            if random.random() < 0.7:
                self.replace_disk(name, random.choice(self.old_disks[name]))
            else:
                group.disks[name].corrupt_file(random)
        group.start(name)

    def replace_disk(self, name, disk):
        self.group.disks[name] = disk.clone()

    def copy_disk(self, name):
        self.old_disks[name].append(self.group.disks[name].clone())

    def corrupt_running_member(self, name):
        if name == self.corrupt_record_holder and len(self.group.names) == 5:
            self.group.disks[name].corrupt_record(self.random)
        elif name in self.group.processes and self.may_damage(name):
            self.group.disks[name].corrupt_file(self.random, "snapshot")
            self.group[name].has_latent_corruption = True

    def break_disk(self, name):
        if self.random.random() < 0.5:
            self.group.disks[name].is_full = True
        else:
            self.group.stalled_disks.add(name)

    def pause_member(self, name):
        if process := self.group.processes.get(name):
            process.is_paused = True
            self.group.schedule(self.random.randrange(SECOND), process.resume)

    def cut_links(self, name):
        group, random = self.group, self.random
        if random.random() < 0.5:
            group.isolate(*{name, random.choice(group.names)})
        else:
            group.cut_links |= {(name, other) for other in group.names if random.random() < 0.6}

    def depose_leader(self, name):
        if leader := self.group.find_leader():
            self.group.cut_links.clear()
            self.group.isolate(*{leader.name, self.random.choice([leader.name, name])})
            self.group.run_until(lambda: self.group.find_leader() not in (None, leader), 500)

    def restore_service(self, _):
        self.heal_faults(None)
        for name in self.group.names:
            if name not in self.group.processes:
                self.start_member(name)
        self.group.run_until(self.group.find_leader, 2000)

    def heal_faults(self, _):
        self.group.cut_links.clear()
        self.group.stalled_disks.clear()
        for disk in self.group.disks.values():
            disk.is_full = False


class SlowReplayRun(FaultRun):
    """Applying takes time, and any follower that is a few entries behind receives a snapshot."""

    def start_group(self):
        self.slow_down_replay()
        super().start_group()


class VoterRecordRun(FaultRun):
    """Most restarts keep the host's voter record. Half of the seeds also replace replay by snapshot transfers.

    Disks are copied often, so old disks are often only slightly old, diverged or half-filled.
    """

    def __init__(self, seed, record_class=VoterRecord):
        super().__init__(seed)
        self.group.keep_voter_records(record_class)
        self.uses_transfers = seed % 4 < 2
        self.resumed_count = self.rejected_count = 0

    def start_group(self):
        if self.uses_transfers:
            self.slow_down_replay()
        super().start_group()
        self.copy_random_disk()

    def copy_random_disk(self):
        if self.is_loaded:
            name = self.random.choice(self.group.names)
            self.copy_disk(name)
            del self.old_disks[name][1:-4]
            self.group.schedule(self.random.randrange(150 * MILLISECOND), self.copy_random_disk)

    def start_member(self, name):
        record = self.group.voter_records[name]
        if self.random.random() < 0.15:
            record.clear()
        had_record = record._load_state() is not None
        super().start_member(name)
        self.resumed_count += self.group[name].storage.is_current
        self.rejected_count += had_record and not self.group[name].storage.is_current


class SlowTransferRun(VoterRecordRun):
    """Followers soon need a transfer, which outlasts several faults, so many commits count detached entries."""

    def start_group(self):
        self.uses_transfers = False
        self.group.limits = replace(self.group.limits, snapshot_interval_bytes=1500, transfer_bytes_per_second=10_000)
        super().start_group()

    def restart_member(self, name):
        """Replace the members that are down by as many others."""
        running_names = list(self.group.processes)
        super().restart_member(name)
        restarted_count = len(self.group.processes) - len(running_names)
        for crashed_name in self.random.sample(running_names, min(restarted_count, len(running_names))):
            self.group.crash(crashed_name, tear=True)

    def finish(self):
        self.check_majority_serves()
        self.group.limits = SMALL_LIMITS
        self.group.crash()
        super().finish()

    def check_majority_serves(self):
        """Any majority of voters must commit, wherever the newest entries are."""
        group = self.group
        self.heal_faults(None)
        group.loss_probability = group.delay_probability = 0
        for name in sorted(set(group.names) - set(group.processes)):
            group.start(name)
        voters = [name for name in group.names if group[name].replica.is_voter]
        if 2 * len(voters) > len(group.names):
            group.crash(*sorted(set(group.names) - set(self.random.sample(voters, len(group.names) // 2 + 1))))
            count = len(group.acknowledged)
            group.wait_until(lambda: len(group.acknowledged) > count + 20, 10_000)


def find_safety_violation(runs):
    """Return whether one of `runs` loses or contradicts a commit. A planted defect may also just stop the group."""
    for run in runs:
        try:
            run.run()
        except (AssertionError, StorageError) as error:
            if re.search("different entries|lacks entry|missed|lost|two leaders", str(error)):
                return True
    return False


if __name__ == "__main__":
    logging.disable()
    command_count = term_count = failure_count = 0
    for seed, run_class in itertools.product(
        range(int(sys.argv[1]), int(sys.argv[2])), (FaultRun, SlowReplayRun, VoterRecordRun, SlowTransferRun)
    ):
        try:
            group = run_class(seed).run()
            command_count, term_count = command_count + len(group.acknowledged), term_count + len(group.leaders)
        except Exception:
            failure_count += 1
            print(f"{run_class.__name__}, seed {seed}: {traceback.format_exc(limit=-3)}")
    print(f"{failure_count} failures, {command_count} acknowledged commands, {term_count} leaders")
