"""Ages in log time, when wall clocks are wrong."""

from random import Random

import pytest

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.raft.log_clock import MAX_GAP_COUNT, add_gap, subtract_age
from qlease.storage.encoding import TimeGap
from qlease.storage.memory_storage import MemoryDisk
from qlease.storage.replica_storage import Limits
from tests.raft.harness import WALL_CLOCK_START_NS, Group

YEAR_NS = 365 * 86_400 * SECOND


@pytest.mark.parametrize("offset_ns", [YEAR_NS, -YEAR_NS])
@pytest.mark.parametrize("name", "abc")
def test_one_wrong_wall_clock_does_not_move_log_time_at_a_restart(name, offset_ns):
    group = Group().start()
    group.commit()
    group.crash()
    group.run_for(60_000)
    group.wall_offsets_ns[name] = offset_ns
    log_time_ns = group.start().wait_for_leader().replica.read_log_time()
    assert abs(log_time_ns - WALL_CLOCK_START_NS - group.now_ns) < SECOND


def test_step_of_log_time_adds_no_age_on_any_later_leader():
    group = Group().start()
    group.commit()
    stamp_ns, stamped_at_ns = group.find_leader().machine.time_ns, group.now_ns
    group.crash()
    group.wall_offsets_ns = dict.fromkeys(group.names, YEAR_NS)
    group.start().commit(200)
    for _ in range(4):
        leader = group.wait_for_convergence()
        assert leader.replica.read_log_time() > stamp_ns + YEAR_NS
        age_ns = group.now_ns - stamped_at_ns
        assert leader.replica.compute_time_before(age_ns) <= stamp_ns
        assert leader.replica.compute_time_before(age_ns // 4) > stamp_ns
        group.crash(leader.name)
        group.commit()
        group.start(leader.name, disk=MemoryDisk()).run_for(2000)


@pytest.mark.parametrize("seed", range(20))
def test_age_is_never_overestimated_with_any_number_of_gaps(seed):
    random, gaps, log_ns, real_ns, stamps = Random(seed), (), 0, 0, []
    for _ in range(200):
        duration_ns = random.choice([SECOND // 5, random.randrange(YEAR_NS)])
        log_ns += duration_ns
        gaps = add_gap(gaps, TimeGap(log_ns, duration_ns))
        stamps.append((log_ns, real_ns))
        uptime_ns = random.randrange(1000 * SECOND)
        log_ns, real_ns = log_ns + uptime_ns, real_ns + uptime_ns
    assert len(gaps) == MAX_GAP_COUNT
    assert all(subtract_age(log_ns, real_ns - time_ns, gaps) <= stamp_ns for stamp_ns, time_ns in stamps)
    assert subtract_age(log_ns, 2 * real_ns, gaps) < 0 < subtract_age(log_ns, real_ns // 2, gaps)


def test_rebuilt_snapshot_counts_no_downtime_as_age():
    group = Group(limits=Limits()).start()
    group.commit(30)
    stamp_ns, stamped_at_ns = group.find_leader().machine.time_ns, group.now_ns
    group.crash()
    group.run_for(downtime_ms := 600_000)
    group.start().commit(30)
    group.run_for(2000)
    group.crash()
    for disk in group.disks.values():
        disk.files["log-000000000001"][200] ^= 1
    group.unchecked_disks = list(group.disks.values())
    assert group.start().force_recovery()
    leader, uptime_ns = group.wait_for_convergence(), group.now_ns - stamped_at_ns - downtime_ms * MILLISECOND
    assert leader.replica.log.base.index and leader.replica.compute_time_before(uptime_ns) <= stamp_ns
