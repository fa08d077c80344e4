"""Divides the second within which a pair must be final between the shard's timeouts and a change of leader.

journal/finality.md has the budget of every path.
"""

from typing import Final

from qlease.model.node import MILLISECOND, SECOND
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed

# The state machine's own limits. Logs replay with them, so they never change.
# How long after its expiry a pair may wait for reports.
FINALIZATION_TIMEOUT_NS: Final = 600 * MILLISECOND
# A run is revoked when a worker's reports are this far behind, so that even its unreported heralds are final in time.
REPORT_TIMEOUT_NS: Final = 600 * MILLISECOND

# The longest silence that a leader may announce for a snapshot, unless the election timeout is longer.
MAX_SNAPSHOT_SILENCE_MS: Final = 375
# In election timeouts, what an election takes after the silence: two steps of rank, and the votes.
ELECTION_DURATION_FACTOR: Final = 0.6
# A leased worker without news still reports this often.
MIN_REPORT_INTERVAL_MS: Final = 100
# How much later than planned a report may be before its worker's runs are revoked.
REPORT_MARGIN_MS: Final = 160


def compute_max_snapshot_grace_ns(testbed: Testbed, settings: Settings) -> int:
    return testbed.scale(max(MAX_SNAPSHOT_SILENCE_MS - settings.election_timeout_ms, 0) * MILLISECOND)


def compute_early_timeout_ns(testbed: Testbed, settings: Settings) -> int | None:
    """Return the age at which a serving leader finalizes a pair, or None if the fixed limits leave enough time."""
    batch_ms = max(settings.log_batch_ms, settings.busy_log_batch_ms)
    silence_ms = max(settings.election_timeout_ms, MAX_SNAPSHOT_SILENCE_MS)
    failover_ms = batch_ms + silence_ms + ELECTION_DURATION_FACTOR * settings.election_timeout_ms
    report_ms = max(settings.report_interval_ms, MIN_REPORT_INTERVAL_MS) + batch_ms + REPORT_MARGIN_MS
    delay_ns = max(processor.one_way_delay_ns for processor in testbed.processors)
    timeout_ns = testbed.lifetime_ns + max(
        testbed.scale(SECOND - failover_ms * MILLISECOND), testbed.scale(report_ms * MILLISECOND) + delay_ns
    )
    return timeout_ns if timeout_ns < testbed.scale(REPORT_TIMEOUT_NS) else None
