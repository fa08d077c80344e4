"""Membership changes mixed with the faults of `random_faults` and of `recovery_faults`.

`python -m tests.raft.membership_faults 0 10000` runs many seeds.
"""

from collections import Counter
from dataclasses import replace

from qlease.model.time_units import MILLISECOND
from qlease.protocol.quorum import get_failure_domain
from qlease.storage.memory_storage import MemoryDisk
from tests.raft.changing_group import ChangingGroup
from tests.raft.harness import SMALL_LIMITS
from tests.raft.random_faults import VoterRecordRun
from tests.raft.recovery_faults import RecoveryRun, run_campaign

FIRST_LEARNER_PARTITION_SEED = 1_000_000


def count_domains(names):
    return len(set(map(get_failure_domain, names)))


class MembershipRun(VoterRecordRun):
    """Resizes the group, replaces live and dead members, and declares members lost. Removed members keep running.

    If hosts `keep_targets`, each starts with the latest target, and a minority of the present voters may be damaged.
    Otherwise an old disk also has an old target, and the limit applies to every configuration that the group has had.
    """

    group_class = ChangingGroup
    max_request_interval_ns = 120 * MILLISECOND

    def __init__(self, seed):
        super().__init__(seed)
        self.counts, self.keeps_targets = Counter(), seed % 8 < 4
        self.has_slow_transfers, self.has_changed = seed % 5 == 0, False
        # The members that never run again, and the version of the target that each copy of a disk has.
        self.destroyed_names, self.disk_versions = set(), {}

    def start_group(self):
        if self.has_slow_transfers:
            self.uses_transfers = False
            self.group.limits = replace(SMALL_LIMITS, snapshot_interval_bytes=1500, transfer_bytes_per_second=1_000_000)
        super().start_group()
        self.group.wait_for_convergence()
        self.spread_target()

    def spread_target(self):
        """Hosts learn of a target, and of lost members, at different times."""
        group = self.group
        group.publish_target(name := self.random.choice(group.names))
        if process := group.processes.get(name):
            process.replica.membership.lost_names.update(group.lost_names)
        group.schedule(self.random.randrange(60 * MILLISECOND), self.spread_target)

    def inject_faults(self):
        self.inject_random_faults(25)

    def list_faults(self):
        changes = [self.resize_group, self.replace_members, self.destroy_member, self.declare_member_lost]
        return super().list_faults() | dict(zip(changes, [3, 2, 1, 1], strict=True)) | {self.wait_for_step: 4}

    def list_voter_sets(self):
        """Return the sets of voters of which only a minority may be damaged."""
        group = self.group
        configurations, targets = group.configurations, group.targets
        if self.keeps_targets:
            committed = [*group.committed_configurations.values()][-1:]
            index = max((item.index for item in committed), default=0)
            configurations = [item for item in configurations if item.index >= index]
            targets = targets[max((item.target_version for item in committed), default=0) :]
        return [*(item.voters for item in configurations), *targets]

    def is_tolerated(self, damaged_names, voter_sets):
        damaged_names = damaged_names | self.damaged | self.destroyed_names | self.group.lost_names
        return all(2 * count_domains(damaged_names.intersection(item)) < count_domains(item) for item in voter_sets)

    def may_damage(self, name):
        if is_tolerated := self.is_tolerated({name}, self.list_voter_sets()):
            self.damaged.add(name)
        return is_tolerated

    def set_target(self, target):
        if self.is_tolerated(set(), [target]):
            self.counts["targets"] += 1
            self.has_changed = True
            for name in self.group.add_target(target):
                self.old_disks[name] = [MemoryDisk()]
                if self.random.random() < 0.8:
                    self.group.start(name)
            if self.keeps_targets:
                self.group.publish_target()

    def resize_group(self, _):
        self.set_target(self.group.build_target(self.random.choice([3, 3, 5, 5, 7]), self.list_unusable_names()))

    def replace_members(self, _):
        names = self.random.sample(self.group.targets[-1], self.random.choice([1, 1, 2, 3]))
        self.set_target(self.group.build_target(None, {*names, *self.list_unusable_names()}))

    def list_unusable_names(self):
        return self.destroyed_names | self.group.lost_names

    def destroy_member(self, name):
        if self.random.random() < 0.5 and self.may_damage(name):
            self.counts["destroyed members"] += 1
            self.destroyed_names.add(name)
            self.group.retire_members(name)

    def declare_member_lost(self, name):
        """Sometimes the operator is wrong, and the member runs."""
        self.group.lost_names |= self.destroyed_names
        if self.random.random() < 0.3 and self.may_damage(name):
            self.counts["live members declared lost"] += 1
            self.group.lost_names.add(name)

    def wait_for_step(self, _):
        """Let the next fault come directly after a leader has appended a configuration."""
        group, count = self.group, len(self.group.configurations)
        self.restore_service(None)
        if group.run_until(lambda: len(group.configurations) > count, 500):
            self.random.choice([self.crash_member, self.crash_group, self.depose_leader])(group.names[-1])

    def copy_disk(self, name):
        super().copy_disk(name)
        self.disk_versions[self.old_disks[name][-1]] = self.group.versions.get(name, len(self.group.targets) - 1)

    def replace_disk(self, name, disk):
        super().replace_disk(name, disk)
        if not self.keeps_targets and disk in self.disk_versions:
            self.group.versions[name] = self.disk_versions[disk]

    def settle_members(self):
        """Without any operator but the one who declares the destroyed members lost, the target must be reached."""
        group = self.group
        self.heal_faults(None)
        rates = group.loss_probability, group.delay_probability
        group.loss_probability = group.delay_probability = 0
        for name in group.names:
            if name not in group.processes:
                group.start(name)
        group.declare_lost(*self.destroyed_names)
        group.wait_until(group.is_settled, 60_000)
        group.loss_probability, group.delay_probability = rates
        group.retire_members()

    def finish(self):
        self.settle_members()
        super().finish()
        self.counts["committed configurations"] += len(self.group.committed_configurations)


class LearnerPartitionRun(MembershipRun):
    """Also cuts a leader and its learners off from the other voters. `cut_links` almost never draws that partition."""

    def list_faults(self):
        return super().list_faults() | {self.isolate_leader_with_learners: 6}

    def isolate_leader_with_learners(self, name):
        group = self.group
        self.restore_service(None)
        self.resize_group(name)
        if group.run_until(self.list_leader_and_learners, 500):
            leader_name, *learners = self.list_leader_and_learners()
            group.isolate(leader_name, *learners)
            group.run_until(lambda: group.find_leader() and group.find_leader().name != leader_name, 500)

    def list_leader_and_learners(self):
        """Return no names unless the leader has learners."""
        leader = self.group.find_leader()
        learners = leader.replica.membership.configuration.learners if leader else ()
        return learners and (leader.name, *learners)


class MembershipRecoveryRun(MembershipRun, RecoveryRun):
    """Backups are taken during changes, and restored to whichever members the group has by then."""

    def __init__(self, seed):
        super().__init__(seed)
        self.keeps_targets = True

    inject_faults = RecoveryRun.inject_faults

    def converge(self):
        group = self.group
        if self.has_changed or self.list_unusable_names().intersection(group.targets[-1]):
            self.settle_members()
            self.damaged.clear()
            self.set_target(group.build_target(None, self.list_unusable_names()))
            self.settle_members()
            self.has_changed = False
        super().converge()

    def begin_history(self, acknowledged, digests):
        super().begin_history(acknowledged, digests)
        self.group.configurations.clear()
        self.counts["committed configurations"] += len(self.group.committed_configurations)
        self.group.committed_configurations.clear()


def create_run(seed):
    if seed >= FIRST_LEARNER_PARTITION_SEED:
        return LearnerPartitionRun(seed)
    return (MembershipRecoveryRun if seed % 7 == 0 else MembershipRun)(seed)


if __name__ == "__main__":
    run_campaign(create_run)
