"""The recovery time of synthetic counter series."""

import pytest

from qlease.experiments.failover import find_recovery_s
from qlease.experiments.probe import ShardSample, ShardSeries

FAULT_AT, END = 2.0, 6.0


def build_shard(count_operations, election_s=0.0):
    """Return a sample every 10 ms, except during the election. After one, the shard has a new leader."""
    samples = []
    for index in range(601):
        at = index / 100
        if not FAULT_AT < at < FAULT_AT + election_s:
            counters = dict.fromkeys(("operations", "remote_operations"), round(count_operations(at)))
            samples.append(ShardSample("old" if election_s and at <= FAULT_AT else "other", counters, at))
    return samples


def measure_recovery_s(failed_shard):
    series = ShardSeries([failed_shard, build_shard(lambda at: 1000 * at)])
    resumed_at = series.find_resumption(["old"], FAULT_AT)
    return resumed_at and find_recovery_s(series, 2000, FAULT_AT, resumed_at, END)


def test_backlog_that_commits_after_the_election_ends_the_failover():
    assert measure_recovery_s(build_shard(lambda at: 1000 * at, election_s=0.3)) == pytest.approx(0.3, abs=0.02)


def test_burst_before_a_low_rate_is_no_recovery():
    shard = build_shard(lambda at: 1000 * min(at, 2.3) + 100 * max(at - 2.3, 0), election_s=0.3)
    assert measure_recovery_s(shard) is None


def test_shard_without_a_new_leader_never_resumes():
    assert measure_recovery_s(build_shard(lambda at: 1000 * at, election_s=10)) is None


def test_longest_gap_is_that_of_the_slowest_shard():
    series = ShardSeries([build_shard(lambda at: at, election_s=0.3), build_shard(lambda at: at)])
    assert series.find_longest_gap_s(1, 3) == pytest.approx(0.3, abs=0.02)
