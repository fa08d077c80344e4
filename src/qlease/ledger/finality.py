"""Divides the second within which a pair must be final between the shard's timeouts and a change of leader.

Every timeout here allows for the testbed's declared delays, so slow physics never looks like a fault.
journal/slow-leaders.md has the budget of every path.
"""

from typing import Final, NamedTuple

from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.layout import Layout
from qlease.protocol.pacing import MAX_HOLD_NS, MAX_REPORT_INTERVAL_NS, MIN_RENEWAL_INTERVAL_NS

# The state machine's own limit on the lag of a worker's reports, and on a pair's wait after its expiry. It applies to
# entries without a `Sweep`. Logs without a `StartTerm` replay with it, so it never changes.
REPORT_TIMEOUT_NS: Final = 600 * MILLISECOND

# The log holds unapplied reports that take at most this long to apply.
MAX_UNAPPLIED_NS: Final = 80 * MILLISECOND
# The allowance for an entry that revokes leases: for the entries before it, its replication, and applying it.
COMMIT_NS: Final = 175 * MILLISECOND
# The longest silence that a loaded leader may announce, unless the election timeout is longer.
MAX_SILENCE_NS: Final = 325 * MILLISECOND
# In election timeouts, what an election takes after the silence: two steps of rank, and the votes.
ELECTION_DURATION_FACTOR: Final = 0.6
# The shortest claim of a sampler, which is three of its renewal intervals.
MIN_CLAIM_DURATION_NS: Final = 300 * MILLISECOND
# After a claim lapses, the leader takes this long to notice it and to hand the program to another sampler.
SAMPLER_TAKEOVER_NS: Final = 100 * MILLISECOND
# How much later than planned a report may be before its worker's runs are revoked.
REPORT_MARGIN_NS: Final = 150 * MILLISECOND
# A leader that was stalled takes this long to read the reports that have waited for it.
CATCH_UP_NS: Final = 100 * MILLISECOND
# `compute_timeouts` allows for the lookahead, so a longer one than this would use up a pair's time limit.
MAX_CONFIGURED_LOOKAHEAD_NS: Final = 200 * MILLISECOND
# After long stalls, the lookahead may take all but this much of the shards' timeout for reports.
MIN_REPORT_MARGIN_NS: Final = 50 * MILLISECOND


class ShardTimeouts(NamedTuple):
    """A serving leader finalizes a pair, and revokes the runs of a worker whose reports lag, after `sweep_ns`.

    One that was stalled, or has a backlog, waits for `catch_up_ns`, which still leaves the time for an election. The
    grace that it asks of its followers, up to `max_grace_ns`, shortens that wait, down to `min_catch_up_ns`.
    A new leader's election is already over, so it waits for `report_ns`, which also replaces `REPORT_TIMEOUT_NS`.
    `worker_ns` is the silence after which a worker is lost.
    """

    election_ns: int
    max_grace_ns: int
    sweep_ns: int
    catch_up_ns: int
    min_catch_up_ns: int
    report_ns: int
    worker_ns: int
    lease_ns: int


def compute_failover_ns(testbed: Testbed, layout: Layout) -> int:
    """Return the longest time for which the failure of a coordinator stops a program, or 0 without a second replica.

    That is a change of samplers, or the leader's silence, the election, and one renewal of the leases by its successor.
    """
    if layout.coordinator_count == 1:
        return 0
    timeouts = compute_timeouts(testbed, layout.settings)
    election_ns = timeouts.max_grace_ns + round((1 + ELECTION_DURATION_FACTOR) * timeouts.election_ns)
    renewal_ns = testbed.scale_host_duration(MIN_RENEWAL_INTERVAL_NS)
    return max(election_ns + renewal_ns, MIN_CLAIM_DURATION_NS + SAMPLER_TAKEOVER_NS)


def compute_min_lookahead_ns(testbed: Testbed, settings: Settings) -> int:
    """Return as much of `lookahead_ms` as lets every pair be final in time."""
    return min(round(settings.lookahead_ms * MILLISECOND), testbed.scale_host_duration(MAX_CONFIGURED_LOOKAHEAD_NS))


def compute_timeouts(testbed: Testbed, settings: Settings) -> ShardTimeouts:
    scale_duration = testbed.scale_host_duration
    election_ns = scale_duration(settings.election_timeout_ms * MILLISECOND)
    limit_ns, commit_ns = testbed.lifetime_ns + scale_duration(SECOND), scale_duration(COMMIT_NS)
    failover_ns = MAX_HOLD_NS + round((1 + ELECTION_DURATION_FACTOR) * election_ns) + commit_ns
    # A run's first report follows the way of its grant out, and its own way back.
    round_trip_ns = 2 * max(processor.one_way_delay_ns for processor in testbed.processors)
    report_lag_ns = scale_duration(MAX_REPORT_INTERVAL_NS + MAX_HOLD_NS + REPORT_MARGIN_NS) + round_trip_ns
    # An end follows its herald by up to a lifetime. A worker of release 0.7.0 also holds a report for the lookahead.
    report_lag_ns += max(testbed.lifetime_ns, compute_min_lookahead_ns(testbed, settings))
    catch_up_ns = max(limit_ns - failover_ns, report_lag_ns + CATCH_UP_NS)
    return ShardTimeouts(
        election_ns,
        max(scale_duration(MAX_SILENCE_NS) - election_ns, 0),
        max(limit_ns - failover_ns - CATCH_UP_NS // 2, report_lag_ns),
        catch_up_ns,
        report_lag_ns + CATCH_UP_NS,
        max(limit_ns - 2 * commit_ns, catch_up_ns),
        scale_duration(settings.worker_timeout_ms * MILLISECOND),
        scale_duration(settings.lease_duration_ms * MILLISECOND) + round_trip_ns,
    )


def compute_max_lookahead_ns(testbed: Testbed, settings: Settings) -> int:
    """Return the lookahead on the slowest usable network. It is shorter than a lease."""
    return 2 * compute_timeouts(testbed, settings).lease_ns // 3


def compute_max_report_wait_ns(testbed: Testbed, settings: Settings) -> int:
    """Return how long a report can wait for the times in its rows, before its shard revokes the worker's runs."""
    round_trip_ns = 2 * max(processor.one_way_delay_ns for processor in testbed.processors)
    lag_ns = testbed.scale_host_duration(MAX_REPORT_INTERVAL_NS + MAX_HOLD_NS + MIN_REPORT_MARGIN_NS) + round_trip_ns
    return max(compute_timeouts(testbed, settings).sweep_ns - lag_ns, compute_min_lookahead_ns(testbed, settings))


def compute_max_round_trip_ns(testbed: Testbed, settings: Settings) -> int:
    """Return the longest real round trip to a shard, and within it, with which a run's first report is in time.

    That report is late by two of them: one commits the lease, and one carries the grant and the report.
    """
    return (compute_max_report_wait_ns(testbed, settings) + testbed.scale_host_duration(MIN_REPORT_MARGIN_NS)) // 2
