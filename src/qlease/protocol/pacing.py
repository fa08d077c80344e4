"""How often workers report to a shard, and how far ahead it leases. Both follow the shard's load.

A frame and a log entry cost more CPU time than the rows in them, so a loaded shard batches for longer. Programs take
longer there too, which keeps the batching delay at a few percent of their turnaround. See journal/ledger-cpu.md.
"""

import functools
import math
from statistics import median_low
from typing import Final, NamedTuple

from qlease.model.program import Demand
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND

MIN_REPORT_INTERVAL_NS: Final = 10 * MILLISECOND
MAX_REPORT_INTERVAL_NS: Final = 100 * MILLISECOND
MAX_HOLD_NS: Final = MAX_REPORT_INTERVAL_NS // 2
# A longer interval becomes the longest, at which all workers of a shard send their reports at the same times. The
# leader then joins each *round* of reports at once, and few rows wait for a later join; see journal/ledger-blocks.md.
MAX_UNALIGNED_INTERVAL_NS: Final = 2 * MAX_REPORT_INTERVAL_NS // 3
# The shards' rounds have this many phases. A worker serves all shards of one phase in one turn.
ROUND_PHASE_COUNT: Final = 4
# Each live run adds this much to the report interval.
INTERVAL_PER_RUN_NS: Final = 5 * MILLISECOND // 2
# A small program waits mostly for that batching, so it counts as this share of a run, plus its operations' share.
MIN_RUN_WEIGHT: Final = 0.25
FULL_RUN_OPERATION_COUNT: Final = 1024
# A prompt run reports its last rows at once. A worker may take rows for the last ones too early.
PROMPT_REPORT_COUNT: Final = 3
# A leader gets at most one report in this time, unless that would exceed the longest interval.
INTERVAL_PER_WORKER_NS: Final = MILLISECOND
MIN_ENTRY_INTERVAL_NS: Final = 2 * MILLISECOND
# A small program has three commands and few live runs. So each program of the last window, beyond those of one
# optimizer's loop, lengthens the time between entries up to a limit; see journal/idle-wait.md.
RATE_WINDOW_NS: Final = 500 * MILLISECOND
IDLE_PROGRAM_COUNT: Final = 16
ENTRY_INTERVAL_PER_PROGRAM_NS: Final = 2 * MILLISECOND
MAX_RATE_INTERVAL_NS: Final = 24 * MILLISECOND
REPORTS_PER_RENEWAL: Final = 3
MIN_RENEWAL_INTERVAL_NS: Final = 100 * MILLISECOND
# The live runs of a shard share this many times `lease_window`, and each gets from 1 to `MAX_WINDOW_FACTOR` of them.
SHARED_WINDOW_FACTOR: Final = 192
MAX_WINDOW_FACTOR: Final = 8
# The runs of one user share this many. The reports of leased operations queue ahead of everyone's, so this bounds the
# delay that a user with many local operations causes; see journal/bulk-data.md.
USER_WINDOW_FACTOR: Final = 16
MIN_WINDOW_DIVISOR: Final = 8
# A deadline is admitted only if this multiple of the estimated run time fits it.
DEADLINE_SAFETY_FACTOR: Final = 1.2
# A report, its commit and the next lease's commit.
_SLOWEST_LEASE_CYCLE_NS: Final = MAX_REPORT_INTERVAL_NS + 2 * MAX_HOLD_NS
# From this many heralds per second, a controller's lookahead is at least `LOADED_LOOKAHEAD_NS`. A longer one has fewer
# turns, and tolerates longer stalls. It adds as much to each program's wait, which matters only on an idle testbed.
FULL_LOAD_HERALD_RATE: Final = 10_000
LOADED_LOOKAHEAD_NS: Final = 120 * MILLISECOND
# The backbone's lookahead exceeds its lead by this much. So does any controller's on a slow network.
MIN_BUFFER_NS: Final = 75 * MILLISECOND
# The backbone computes about this much further ahead than the regions' controllers.
BACKBONE_DELAY_NS: Final = 100 * MILLISECOND


class ShardPacing(NamedTuple):
    """The leader holds reports for up to `hold_ns`, and proposes other commands at once.

    `entry_interval_ns` is the shortest time between two log entries, except for batches in `BUSIEST_PACING`, and for
    the entries that a prompt run waits for; see `compute_prompt_interval_ns`.
    """

    report_interval_ns: int
    hold_ns: int
    entry_interval_ns: int


# Other commands wait for a batch of reports or for its sweep, because each entry costs every replica a write.
BUSIEST_PACING: Final = ShardPacing(MAX_REPORT_INTERVAL_NS, MAX_HOLD_NS, MAX_HOLD_NS + MIN_REPORT_INTERVAL_NS)


def compute_run_weight(operation_count: int, commit_latency_ns: int) -> float:
    """Return the share of a run that a program counts as in `choose_pacing`. Slow hosts cannot afford more entries."""
    slowdown = max(commit_latency_ns / INTERVAL_PER_RUN_NS, 1)
    return min((MIN_RUN_WEIGHT + operation_count / FULL_RUN_OPERATION_COUNT) * slowdown, 1)


def choose_pacing(run_count: float, worker_count: int, commit_latency_ns: int, program_count: int = 0) -> ShardPacing:
    """Return the pacing of a shard with these live runs and leased workers, and this measured latency of a batch.

    `program_count` programs were created in the last `RATE_WINDOW_NS`.
    """
    interval_ns = max(
        MIN_REPORT_INTERVAL_NS,
        round(run_count * INTERVAL_PER_RUN_NS),
        worker_count * INTERVAL_PER_WORKER_NS,
        4 * commit_latency_ns,
    )
    if interval_ns > MAX_UNALIGNED_INTERVAL_NS:
        return BUSIEST_PACING
    hold_ns = max(interval_ns // 2, MIN_REPORT_INTERVAL_NS)
    entry_interval_ns = max(hold_ns - MIN_REPORT_INTERVAL_NS, compute_prompt_interval_ns(0, program_count))
    return ShardPacing(interval_ns, hold_ns, entry_interval_ns)


def compute_prompt_interval_ns(commit_latency_ns: int, program_count: int) -> int:
    """Return the shortest time between an entry and a later one that a prompt run waits for.

    A leader, follower or disk that is short of time commits slowly, and so gets fewer entries.
    """
    rate_interval_ns = min((program_count - IDLE_PROGRAM_COUNT) * ENTRY_INTERVAL_PER_PROGRAM_NS, MAX_RATE_INTERVAL_NS)
    return max(commit_latency_ns // 2, rate_interval_ns, MIN_ENTRY_INTERVAL_NS)


def compute_report_delay_ns(report_interval_ns: int, network_time_ns: int, shard: int) -> int:
    """Return the time until a worker sends its next report to `shard`."""
    if report_interval_ns < MAX_REPORT_INTERVAL_NS:
        return report_interval_ns
    phase_ns = shard % ROUND_PHASE_COUNT * report_interval_ns // ROUND_PHASE_COUNT
    return report_interval_ns - (network_time_ns - phase_ns) % report_interval_ns


def count_prompt_reports(operation_count: int, executions: int, has_barriers: bool) -> int:
    """Return how many reports a worker may send for a run outside of the interval. A *prompt* run has some.

    The waits for reports and entries would be much of such a run's time.
    """
    if has_barriers:
        return PROMPT_REPORT_COUNT * executions
    return PROMPT_REPORT_COUNT * (operation_count * executions <= FULL_RUN_OPERATION_COUNT)


def compute_renewal_interval_ns(report_interval_ns: int) -> int:
    """Return the time between the grants, and between the heartbeats, of a worker that sends reports."""
    return max(REPORTS_PER_RENEWAL * report_interval_ns, MIN_RENEWAL_INTERVAL_NS)


def compute_lease_window(settings: Settings, run_count: int, user_run_count: int = 1) -> int:
    """Return how many operations a shard leases beyond a program's committed count.

    The shard has `run_count` live runs, of which `user_run_count` belong to the program's user.
    """
    window = settings.lease_window * min(max(SHARED_WINDOW_FACTOR // max(run_count, 1), 1), MAX_WINDOW_FACTOR)
    user_share = settings.lease_window * USER_WINDOW_FACTOR // user_run_count
    return min(window, max(user_share, settings.lease_window // MIN_WINDOW_DIVISOR, 1))


@functools.lru_cache(8)
def compute_loaded_lookahead_ns(testbed: Testbed) -> int:
    """Return the controller's lookahead while every link generates pairs. A new lease takes effect that much later."""
    herald_rate = sum(SECOND / link.mean_generation_ns for link in testbed.links)
    return round(min(herald_rate / FULL_LOAD_HERALD_RATE, 1) * LOADED_LOOKAHEAD_NS)


def compute_slowest_cycle_ns(testbed: Testbed) -> int:
    """Return the time from an operation until the lease that waited for its commit takes effect, under any load."""
    round_trip_ns = testbed.scale(testbed.spec.coordinator_round_trip_ms[1] * MILLISECOND)
    return _SLOWEST_LEASE_CYCLE_NS + compute_loaded_lookahead_ns(testbed) + round_trip_ns


def compute_deadline_window(settings: Settings, testbed: Testbed, demand: Demand) -> int:
    """Return the lease window that a program keeps however many runs its shard has, or 0 without a deadline.

    It is the least with which waits for leases, at the slowest pacing, fit in the safety margin of the deadline.
    """
    if demand.deadline_s is None:
        return 0
    cycle_s = compute_slowest_cycle_ns(testbed) / SECOND
    cycle_count = demand.deadline_s * (1 - 1 / DEADLINE_SAFETY_FACTOR) / cycle_s
    # An operation holds its lease for one cycle and its own duration.
    lease_count = (demand.operation_count + (demand.total_local_ns or 0) / SECOND / cycle_s) / max(cycle_count, 1)
    return min(math.ceil(lease_count) * (demand.lease_divisor or 1), compute_lease_window(settings, 1))


def estimate_barrier_ns(testbed: Testbed, demand: Demand) -> int:
    """Return the time from the last operation of one execution to the lease of the next, if they may not overlap.

    A deadline must hold under any later load, so it counts the slowest pacing.
    """
    round_trips_ns = [2 * processor.one_way_delay_ns for processor in testbed.processors]
    # The last remote operation commits after its correction.
    correction_count = bool(demand.edges)
    if demand.deadline_s is not None:
        hosts_ns = _SLOWEST_LEASE_CYCLE_NS + compute_loaded_lookahead_ns(testbed)
        return hosts_ns + (1 + correction_count) * max(round_trips_ns)
    pacing = choose_pacing(1, 1, 0)
    hosts_ns = pacing.report_interval_ns // 2 + pacing.hold_ns
    # The lease takes the longest round trip of the program's processors, which only a pinned program has yet.
    pinned_ns = [round_trips_ns[index] for index in demand.pinned_processors or () if index < len(round_trips_ns)]
    return hosts_ns + max(pinned_ns, default=median_low(round_trips_ns)) + correction_count * min(round_trips_ns)


def compute_path_ns(controller_round_trip_ns: int, relay_round_trip_ns: int, storage_ns: int | None = None) -> int:
    """Return the real time in which a step reaches an executor, its bits a tracker, and that one's value a processor.

    The way back to the controller counts too, because it is the error of the bound on a pair's birth. Before all
    that, the relays store the heralds, in `storage_ns` or else one round trip.
    """
    storage_ns = relay_round_trip_ns if storage_ns is None else storage_ns
    return storage_ns + controller_round_trip_ns + 2 * relay_round_trip_ns
