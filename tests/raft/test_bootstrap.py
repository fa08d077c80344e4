"""A new group forms from a majority, and never twice."""

import pytest

from qlease.raft.bootstrap import build_founding_orders, choose_founders
from qlease.raft.messages import Append
from qlease.raft.service import ReplicaStatus
from qlease.storage.memory_storage import MemoryDisk
from tests.raft.harness import Group
from tests.raft.random_faults import FaultRun


class Operator:
    """Does what `qlease cluster init` does. `before_query(name)` runs ahead of each replica's answer."""

    def __init__(self, group, before_query=lambda name: None):
        self.group, self.before_query, self.founders = group, before_query, None

    def initialize(self, reachable_names="abcde"):
        def query_replicas(names):
            return {name: status for name in names if name in reachable_names and (status := self.get_status(name))}

        if self.founders is None:
            self.founders = choose_founders({"group": self.group.names}, query_replicas).get("group")
        orders = build_founding_orders(self.group.names, self.founders or {})
        self.group.send_orders({name: order for name, order in orders.items() if name in reachable_names})

    def get_status(self, name):
        self.before_query(name)
        if name not in self.group.processes:
            return None
        replica = self.group[name].replica
        return ReplicaStatus(None, replica.term, False, replica.is_voter, 0, 0, replica.incarnation)


def erase_member(group, name):
    group.crash(name)
    group.start(name, disk=MemoryDisk())


@pytest.mark.parametrize("names", ["abc", "cde", "bcde"])
def test_majority_forms_a_group_and_the_others_join_later(names):
    group = Group(5, preferred_leader="a").start(*names)
    assert not group.run_until(group.find_leader, 2000)
    Operator(group).initialize()
    group.commit(3)
    group.start(*(name for name in group.names if name not in names)).check_final_state()


def test_minority_gets_no_founders_and_does_not_prevent_a_later_choice():
    group = Group(5).start("a", "b")
    operator = Operator(group)
    operator.initialize()
    assert operator.founders is None
    group.start("c")
    operator.initialize()
    assert group.commit() in group.acknowledged


def leave_only_empty_replicas():
    """Found a group on a, b and c, and return it with only c, erased, and the late members d and e running."""
    group = Group(5).start("a", "b", "c")
    operator = Operator(group)
    operator.initialize()
    group.commit()
    group.crash("a", "b")
    erase_member(group, "c")
    return group.start("d", "e"), operator


def test_second_choice_of_founders_would_start_a_second_history():
    group, _ = leave_only_empty_replicas()
    Operator(group).initialize()
    with pytest.raises(AssertionError, match="different entries"):
        group.commit()


def test_repeated_command_starts_no_second_history():
    group, operator = leave_only_empty_replicas()
    operator.initialize()
    assert not group.run_until(group.find_leader, 3000)
    # Three empty disks of five could also have held the only copies of a later command.
    assert not group.start("a", "b").run_until(group.find_leader, 3000)
    assert group.force_recovery()
    group.check_final_state()


def test_members_that_voted_but_received_no_entry_are_not_founders():
    group = Group(5).start()
    group.drop_filter = lambda _, destination, message: destination in "de" and isinstance(message, Append)
    group.commit()
    erase_member(group, "c")
    operator = Operator(group)
    operator.initialize("cde")
    assert operator.founders == {}


def test_group_that_forms_during_a_slow_query_gets_no_founders():
    group = Group(5).start("a", "b", "c", "d")

    def form_group(name):
        if name == "c" and "e" not in group.processes:
            group.start("e").commit()
            erase_member(group, "c")

    operator = Operator(group, form_group)
    operator.initialize("abc")
    assert operator.founders == {}


class FoundingRun(FaultRun):
    """Starts a bare majority. The operator keeps repeating the command, and reaches random replicas."""

    def start_group(self):
        names = self.group.names
        self.group.start().crash(*self.random.sample(names, len(names) // 2))
        self.operator = Operator(self.group)
        self.repeat_command()

    def repeat_command(self):
        self.operator.initialize([name for name in self.group.names if self.random.random() < 0.8])
        self.group.schedule(self.random.randrange(20_000_000), self.repeat_command)


def test_no_acknowledged_command_is_lost_under_random_faults():
    for seed in range(10):
        assert FoundingRun(seed).run().acknowledged
