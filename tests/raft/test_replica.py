"""Elections, batching, log time and catch-up, on the virtual clock."""

import pytest

from qlease.model.errors import UnavailableError
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.raft.messages import Append, TransferChunk
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.replica_storage import Limits
from tests.raft.harness import Group


def record_messages(group, message_type):
    messages = []
    group.drop_filter = lambda _, __, message: isinstance(message, message_type) and messages.append(message)
    return messages


@pytest.mark.parametrize("name", "abcde")
def test_preferred_leader_wins_the_first_election_even_if_it_starts_last(name):
    group = Group(5, preferred_leader=name)
    group.start(*[other for other in group.names if other != name]).run_for(700)
    group.start(name).wait_until(group.find_leader, 30)
    assert group.find_leader().name == name


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("seed", range(10))
def test_failed_leader_is_replaced_in_one_term(size, seed):
    group = Group(size, seed).start()
    leader = group.wait_for_convergence()
    group.cut_links = {(leader.name, name) for name in group.names[1 : 1 + seed % (size // 2 + 1)]}
    group.commit()
    leader.is_paused = True
    group.wait_until(group.find_leader, 260)
    assert group.find_leader().replica.term == 2


@pytest.mark.parametrize(("names", "milliseconds"), [("a", 100), ("b", 1000), ("abc", 1000)])
def test_pause_causes_no_election(names, milliseconds):
    group = Group().start()
    group.wait_for_convergence()
    for _ in range(10):
        for name in names:
            group[name].is_paused = True
        group.run_for(milliseconds)
        for name in reversed(names):
            group[name].resume()
        group.run_for(107)
    assert group.find_leader().replica.term == 1


def pause_leader_at_snapshot():
    group = Group().start()
    leader = group.wait_for_convergence()
    appends = record_messages(group, Append)
    while not any(append.grace_ns for append in appends):
        group.propose(leader)
        group.run_for(1)
    leader.is_paused = True
    return group, leader


def test_leader_that_fails_during_a_snapshot_is_replaced_within_400_ms():
    group, _ = pause_leader_at_snapshot()
    group.wait_until(group.find_leader, 400)


def test_announced_snapshot_stall_causes_no_election():
    group, leader = pause_leader_at_snapshot()
    group.run_for(350)
    leader.resume()
    assert group.wait_for_convergence().replica.term == 1


def test_stall_in_applying_a_long_command_causes_no_election():
    group = Group().start()
    leader = group.wait_for_convergence()
    group.propose(leader, 40 * group.limits.message_bytes)
    group.wait_until(lambda: leader.replica.applier.fragment_count >= 35)
    leader.is_paused = True
    group.run_for(600)
    leader.resume()
    assert group.wait_for_convergence().replica.term == 1


def test_stall_of_the_followers_after_a_long_command_causes_no_election():
    group = Group().start()
    leader = group.wait_for_convergence()
    command = group.propose(leader, 12 * group.limits.message_bytes)
    group.wait_until(lambda: command in group.acknowledged)
    followers = [group[name] for name in leader.replica.peers]
    for follower in followers:
        follower.is_paused = True
    group.run_for(600)
    for follower in followers:
        follower.resume()
    assert group.wait_for_convergence().replica.term == 1


def test_isolated_follower_does_not_disrupt_the_leader():
    group = Group().start()
    group.wait_for_convergence()
    group.cut_links = {("a", "c")}
    group.run_for(3000)
    group.cut_links.clear()
    assert group.wait_for_convergence().replica.term == 1


def test_leader_that_receives_nothing_is_replaced():
    group = Group().start()
    leader = group.wait_for_convergence()
    group.cut_links = {("b", "a"), ("c", "a")}
    group.wait_until(lambda: group.find_leader() not in (None, leader), 600)


def test_slow_disks_and_links_still_elect_a_leader():
    group = Group(5)
    group.disk_latency_ns, group.network_latency_ns = (400 * MILLISECOND, 500 * MILLISECOND), (40 * MILLISECOND,) * 2
    group.start().commit()
    group.check_final_state()


def test_leadership_returns_to_the_preferred_leader_with_a_short_gap():
    group = Group(5, preferred_leader="c").start()
    group.wait_for_convergence()
    group.crash("c")
    interim_leader = group.wait_for_leader()
    group.start("c")
    while interim_leader.replica.is_leader and group.now_ns < 10 * SECOND:
        group.propose(interim_leader)
        group.run_for(2)
    assert 3 * SECOND < group.now_ns < 5 * SECOND
    group.wait_until(lambda: group["c"].replica.is_leader, 15)
    group.check_final_state()


def test_leadership_is_transferred_on_request():
    group = Group().start()
    leader = group.wait_for_convergence()
    assert not group["b"].replica.transfer_leadership()
    leader.run(leader.replica.transfer_leadership)
    group.wait_until(lambda: group.find_leader() not in (None, leader), 15)


def test_idle_group_writes_nothing():
    group = Group().start()
    group.commit()
    group.run_for(200)
    write_counts = [disk.write_count for disk in group.disks.values()]
    group.run_for(5000)
    assert [disk.write_count for disk in group.disks.values()] == write_counts


def test_first_proposal_goes_at_once_and_later_ones_are_batched():
    group = Group(limits=Limits()).start()
    leader = group.wait_for_convergence()
    group.run_for(100)
    first_index = leader.replica.log.last_index + 1
    group.propose(leader)
    assert leader.replica.log.last_index == first_index and leader.replica.backlog_bytes > 0
    for _ in range(400):
        group.propose(leader)
        group.run_for(0.1)
    group.run_for(20)
    assert leader.replica.log.last_index - first_index == 10
    assert len(group.acknowledged) == 401 and leader.replica.backlog_bytes == 0


def test_long_command_is_split_into_bounded_appends():
    group = Group().start()
    appends = record_messages(group, Append)
    command = group.commit(size=50_000)
    group.check_final_state()
    assert group["c"].machine.commands == [command]
    sizes = [sum(len(part) for entry in append.entries for part in entry.commands) for append in appends]
    assert max(sizes) <= group.limits.message_bytes


def test_partly_replicated_command_is_dropped_with_its_leader():
    group = Group().start()
    group.propose(group.wait_for_convergence(), 50_000)
    group.run_for(40)
    group.crash("a")
    command = group.commit()
    group.start("a").check_final_state()
    assert group["a"].machine.commands == [command]


def test_unacknowledged_bytes_per_follower_are_bounded():
    group = Group().start()
    group.wait_for_convergence()
    group["c"].is_paused, entries = True, []
    group.drop_filter = lambda _, name, message: name == "c" and entries.extend(getattr(message, "entries", ()))
    group.commit(60, 300)
    assert sum(entry.estimate_size() for entry in entries) <= group.limits.window_bytes + group.limits.message_bytes


def test_log_time_is_continuous_when_wall_clocks_differ():
    group = Group()
    group.wall_offsets_ns = {"b": 10 * SECOND, "c": -10 * SECOND}
    group.start()
    for _ in range(6):
        leader = group.wait_for_convergence()
        assert abs(leader.replica.read_log_time() - group["a"].read_wall_clock()) < 5 * MILLISECOND
        group.crash(leader.name)
        group.commit()
        group.start(leader.name)


def test_log_time_slews_toward_the_wall_clock():
    group = Group().start()
    leader = group.wait_for_convergence()
    group.wall_offsets_ns["a"] = 10 * SECOND
    group.run_for(20_000)
    assert 10 * SECOND - (leader.read_wall_clock() - leader.replica.read_log_time()) == pytest.approx(1e6, rel=0.05)


@pytest.mark.parametrize(("wall_step_s", "expected_step_s"), [(3600, 3600), (-3600, 0)])
def test_log_time_steps_only_forward_after_a_whole_group_restart(wall_step_s, expected_step_s):
    group = Group().start()
    group.commit()
    time_ns = group.find_leader().machine.time_ns
    group.crash()
    group.wall_offsets_ns = dict.fromkeys(group.names, wall_step_s * SECOND)
    step_ns = group.start().wait_for_leader().replica.read_log_time() - time_ns
    assert 0 <= step_ns - expected_step_s * SECOND < SECOND


def test_replicas_snapshot_at_different_indexes_and_compact_their_logs():
    group = Group().start()
    group.commit(200)
    assert len({process.storage.snapshot_position.index for process in group.processes.values()}) == 3
    for process in group.processes.values():
        assert process.replica.log.base.index > 150
        assert "log-000000000001" not in process.storage.disk.files


def test_empty_disk_receives_all_records_and_an_old_disk_only_newer_ones():
    group = Group().start()
    group.wait_for_convergence().storage.records.put("archive/1", b"old")
    group.commit(50)
    group.wait_for_convergence()
    for disk, expects_old_record in [(group.disks["c"], False), (MemoryDisk(), True)]:
        group.crash("c")
        group.commit(80)
        chunks = record_messages(group, TransferChunk)
        group.start("c", disk=disk).check_final_state()
        assert chunks
        assert any(b"archive/1" in chunk.content for chunk in chunks) == expects_old_record


def test_corrupt_record_is_refused_and_then_repaired():
    group = Group().start()
    group.commit(10)
    group.run_for(100)
    key = group.disks["a"].corrupt_record(group.random)
    with pytest.raises(UnavailableError, match="checksum"):
        group["a"].storage.records.get(key)
    group.run_for(100)
    assert group["a"].storage.records.get(key) == group["b"].storage.records.get(key)


def test_leader_repairs_its_corrupt_snapshot_and_record_during_a_transfer():
    group = Group(5).start()
    group.commit(60)
    group.run_for(100)
    group.disks["a"].corrupt_record(group.random)
    group.disks["a"].corrupt_file(group.random, "snapshot")
    group.crash("e")
    group.start("e", disk=MemoryDisk()).check_final_state()


def test_corrupt_snapshot_is_replaced_in_the_middle_of_a_long_command():
    group = Group().start()
    leader = group.wait_for_convergence()
    group.isolate("c")
    group.commit(60)
    command = group.propose(leader, 30_000)
    group.wait_until(lambda: leader.replica.applier.fragment_count == 10)
    group.crash("b")
    group.cut_links.clear()
    group.disks["a"].corrupt_file(group.random, "snapshot")
    group.wait_until(lambda: command in group.acknowledged)
    group.crash()
    group.start().check_final_state()


@pytest.mark.parametrize("name", "ab")
def test_full_disk_stalls_one_replica_until_space_returns(name):
    group = Group().start()
    group.propose(group.wait_for_convergence())
    group.disks[name].is_full = True
    group.run_for(500)
    applied_index = group[name].replica.applied_index
    group.commit(50)
    assert group[name].replica.applied_index == applied_index
    group.disks[name].is_full = False
    group.check_final_state()


def test_slow_entries_cause_a_snapshot_before_the_log_has_grown():
    group = Group(limits=Limits(snapshot_interval_ns=30 * MILLISECOND)).start()
    group.wait_for_convergence()
    slow = group["c"]

    def consume_time(*_):
        slow.clock_origin_ns += MILLISECOND

    slow.machine.on_entry = consume_time
    group.commit(200)
    group.check_final_state()
    assert slow.replica.applied_index - slow.storage.snapshot_position.index <= 40
    assert group["b"].storage.snapshot_position.index == 0
