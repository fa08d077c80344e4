"""Brings every shard to the retention period that the catalog has committed."""

import logging
from collections.abc import Sequence

from qlease.catalog.controllers.shards import ShardFollower
from qlease.catalog.state.machine import AdoptRetention, CatalogState, ConfirmRetention, encode_command
from qlease.protocol.catalog_api import Retention, find_shortest_period
from qlease.protocol.ledger_api import SetRetention
from qlease.raft.replica import Replica

_logger = logging.getLogger(__name__)


def reconcile_retention(replica: Replica, state: CatalogState, shards: Sequence[ShardFollower]) -> None:
    """Take the next step. Whatever fails is repeated by the next call."""
    retention = state.administration.retention
    statuses = [shard.status for shard in shards if shard.status is not None]
    last_version = max((status.retention_version for status in statuses), default=0)
    periods_s = {status.retention_s for status in statuses}
    if last_version > retention.version or (not retention.version and periods_s - {None}):
        # The shards have periods that this log lacks: from an earlier release, or from a later backup.
        if len(statuses) == len(shards):
            if len(periods_s) > 1:
                _logger.warning("the shards have the retention periods %s s; the longest applies", periods_s)
            longest_s = None if None in periods_s else max(period_s or 0.0 for period_s in periods_s)
            adopted = Retention(longest_s, find_shortest_period(periods_s), last_version + 1)
            replica.propose(encode_command(AdoptRetention(retention.version, adopted)))
        return
    for shard in shards:
        if shard.status is not None and shard.status.retention_version < retention.version:
            shard.send_unless_pending(SetRetention(retention.period_s, retention.version))
    current_count = sum(status.retention_version == retention.version for status in statuses)
    if current_count == len(shards) and retention.confirmed_version < retention.version:
        replica.propose(encode_command(ConfirmRetention(retention.version)))


def compute_applied_period(retention: Retention, shards: Sequence[ShardFollower]) -> float | None:
    """Return the shortest period that a shard may be applying, in seconds."""
    statuses = [shard.status for shard in shards if shard.status is not None]
    periods_s = [status.retention_s for status in statuses if status.retention_version >= retention.confirmed_version]
    return find_shortest_period([retention.shortest_s, *periods_s])
