"""A simulated group whose members follow a versioned target, as those of a cluster follow its map."""

from qlease.protocol.quorum import get_failure_domain
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.voter_record import RECORD_BYTES, VoterRecord
from tests.raft.harness import Group


class ChangingGroup(Group):
    """`names` has every replica that may run. `versions` has the index into `targets` that each one's host knows."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.targets, self.versions, self.lost_names = [tuple(self.names)], {}, set()
        # Each configuration that any log has held, and the committed one at each index of the present history.
        self.configurations, self.committed_configurations = set(), {}

    def create_node(self, process):
        target = self.targets[self.versions.setdefault(process.name, len(self.targets) - 1)]
        replica = self.replica_class(process, target, process.storage, process.machine)
        self.apply_target(replica)
        return replica

    def apply_target(self, replica):
        version = self.versions[replica.name]
        target, preferred = self.targets[version], self.replica_options.get("preferred_leader")
        preferred = next((name for name in target if get_failure_domain(name) == preferred), None)
        replica.membership.set_target(target, version, preferred)

    def create_name(self, domain):
        generation = len({name for target in self.targets for name in target if get_failure_domain(name) == domain})
        return f"{domain}r{generation}" if generation else domain

    def build_target(self, size=None, replaced=()):
        """Return the target with `size` failure domains, and with new members in place of the `replaced` ones."""
        kept = {get_failure_domain(name): name for name in self.targets[-1] if name not in replaced}
        domains = "abcdefg"[:size] if size else map(get_failure_domain, self.targets[-1])
        return tuple(kept.get(domain) or self.create_name(domain) for domain in domains)

    def add_target(self, target):
        """Return the new members, which have empty disks and do not run yet."""
        new_names = [name for name in target if name not in self.targets[-1]]
        self.targets.append(tuple(target))
        for name in new_names:
            self.names.append(name)
            self.disks[name] = MemoryDisk()
            if self.voter_records:
                self.voter_records[name] = VoterRecord(bytearray(RECORD_BYTES))
        return new_names

    def publish_target(self, *names):
        for name in names or self.names:
            self.versions[name] = len(self.targets) - 1
            if process := self.processes.get(name):
                process.run(lambda process=process: self.apply_target(process.replica))

    def change_members(self, size=None, replaced=()):
        for name in self.add_target(self.build_target(size, replaced)):
            self.start(name)
        self.publish_target()

    def declare_lost(self, *names):
        self.lost_names.update(names)
        for process in list(self.processes.values()):
            process.run(lambda process=process: process.replica.membership.lost_names.update(self.lost_names))

    def list_expected_voters(self):
        return [name for name in self.targets[-1] if name not in self.lost_names]

    def is_settled(self):
        status = (leader := self.find_leader()) and leader.replica.describe_membership()
        return bool(status) and status.is_settled and set(status.voters) == set(self.list_expected_voters())

    def retire_members(self, *names):
        """End the replicas `names` for good, by default the removed ones."""
        for name in names or [name for name in self.names if name not in self.list_expected_voters()]:
            if name in self.processes:
                self.crash(name)
            self.names.remove(name)
            del self.disks[name]

    def check_leader(self, process):
        super().check_leader(process)
        membership = process.replica.membership
        self.configurations.add(membership.configuration)
        if (committed := membership.committed_configuration).index:
            key = committed.history_id, committed.index
            assert self.committed_configurations.setdefault(key, committed) == committed, "different entries committed"
