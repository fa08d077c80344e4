"""Brings every shard to the archive policy that the catalog has committed."""

from collections.abc import Sequence
from operator import attrgetter

from qlease.catalog.controllers.shards import ShardFollower
from qlease.catalog.state.machine import AdoptArchivePolicy, CatalogState, encode_command
from qlease.protocol.ledger_api import StoreArchivePolicy
from qlease.raft.replica import Replica


def reconcile_archive_policy(replica: Replica, state: CatalogState, shards: Sequence[ShardFollower]) -> None:
    """Take the next step. A shard has a later policy if the catalog was restored from an earlier backup."""
    policy = state.administration.archive_policy
    policies = {shard: shard.status.archive_policy for shard in shards if shard.status is not None}
    if (latest := max([policy, *policies.values()], key=attrgetter("version"))) is not policy:
        replica.propose(encode_command(AdoptArchivePolicy(latest)))
    for shard, shard_policy in policies.items():
        if shard_policy.version < policy.version:
            shard.send_unless_pending(StoreArchivePolicy(policy))
