"""A replica that is far behind, when applying an entry takes time."""

from dataclasses import replace

import msgspec

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.raft.messages import TransferChunk
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.records.rows import Row
from qlease.storage.replica_storage import Limits
from tests.raft.harness import SMALL_LIMITS, Group
from tests.raft.test_replica import record_messages


def start_late_member(name, max_replay_ns, size=3):
    """Return a group in which `name` has just started, and lacks entries that take 3 s to apply."""
    group = Group(size, limits=Limits(max_replay_ns=max_replay_ns))
    group.apply_times_ns = dict.fromkeys(group.names, 10 * MILLISECOND)
    group.start().wait_for_convergence()
    group.crash(name)
    group.commit(300)
    return group.start(name)


def test_replica_votes_before_it_has_applied_its_log():
    group = start_late_member("c", 60 * SECOND)
    group.wait_until(lambda: group["c"].replica.is_voter, 200)
    group.crash("b")
    group.commit()
    assert group["c"].replica.is_replaying
    group.check_final_state()


def test_replica_that_is_replaying_lets_another_lead():
    group = start_late_member("b", 60 * SECOND, size=5)
    group.wait_until(lambda: group["b"].replica.is_voter)
    group.crash("a")
    group.wait_until(group.find_leader, 260)
    assert group.find_leader().name == "c"


def test_replica_that_is_replaying_leads_if_it_has_the_best_log():
    group = start_late_member("b", 60 * SECOND)
    group.wait_until(lambda: group["b"].replica.is_voter)
    group.isolate("c")
    group.commit()
    group.crash("a")
    group.cut_links.clear()
    assert group.wait_for_leader().name == "b"
    group.check_final_state()


def test_replay_does_not_delay_the_election_after_every_replica_has_restarted():
    group = start_late_member("c", 60 * SECOND)
    group.check_final_state()
    term = group["a"].replica.term
    group.crash()
    group.start("a").run_for(20)
    group.start("b", "c")
    group.wait_until(lambda: all(group[name].replica.term > term for name in group.names), 150)
    assert all(group[name].replica.is_replaying for name in group.names)
    group.check_final_state()


def test_new_snapshot_replaces_a_long_replay():
    group = start_late_member("c", SECOND)
    group.wait_until(lambda: group["c"].replica.applied_index >= 300, 300)
    assert group["c"].machine.restore_count == 1
    group.check_final_state()


def test_next_leader_resumes_the_transfer_of_records():
    group = Group(5, limits=replace(SMALL_LIMITS, transfer_bytes_per_second=20_000)).start()
    group.wait_for_convergence()

    def write_record(process, index):
        process.storage.records.put(f"archive/{index}", bytes([index % 256]))

    for process in group.processes.values():
        process.machine.on_entry = lambda index, _, process=process: write_record(process, index)
    group.commit(200)
    group.crash("e")
    group.start("e", disk=MemoryDisk())
    group.wait_until(lambda: group["e"].replica.transferred_index > 100)
    group.crash("a")
    chunks = record_messages(group, TransferChunk)
    group.check_final_state()
    first_batch = chunks[: 1 + [chunk.is_last for chunk in chunks].index(True)]
    rows = msgspec.msgpack.decode(b"".join(chunk.content for chunk in first_batch), type=list[Row])
    assert rows[0].version > 100
    snapshot_index = group["e"].storage.snapshot_position.index
    assert all(group["e"].storage.records.get(f"archive/{index}") for index in range(2, min(snapshot_index, 200)))
