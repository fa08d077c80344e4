"""A cluster's objects under `clusters/ID/`, which identify the store and say who may erase which bundles.

An *instance* is one history of a shard in one data directory. A restore, a forced recovery and a copy of the directory
each begin another. A bundle's prefix names the instance that is its *creator*, which owns it until another one stores
a *claim*. The bundles of releases up to 0.7.0 have the shard's name as their creator, and so need a claim.

An exact clone has the instance of its original. So each instance stores *heartbeats*, each after its log has committed
it. Of two logs with one instance, the one that lacks a stored heartbeat is the copy.

The objects are empty, so one listing shows all of them together. The functions with a `store` block.
"""

import hashlib
from collections import defaultdict
from typing import Final, NamedTuple

from qlease.storage.object_store import ObjectStore, StoreUnavailableError, build_unavailable_error

_IDENTITY_NAME: Final = "identity"
_CLAIM_SUFFIX: Final = ".claim"
_HEARTBEAT_SUFFIX: Final = ".heartbeat"


class Instance(NamedTuple):
    """`cluster_id` is equal in all copies of a cluster. If `is_restored`, its history began from another's data.

    `directory_time_us` is the Unix time since which its data directory has certainly existed.
    `copy_time_us` is as in `Lineage`. If `has_own_directory_time`, the other replicas have another `directory_time_us`.
    """

    cluster_id: str
    group: str
    id: str
    is_restored: bool
    directory_time_us: int
    copy_time_us: int = 0
    has_own_directory_time: bool = False


class Claim(NamedTuple):
    number: int
    instance_id: str


class Heartbeat(NamedTuple):
    """`nonce` differs between two logs that have both reached `number`."""

    number: int = 0
    nonce: str = ""


class Registry(NamedTuple):
    """`claims` is keyed by creator, and `heartbeats` by `build_heartbeat_key`."""

    has_identity: bool
    claims: dict[str, list[Claim]]
    heartbeats: dict[str, list[Heartbeat]]

    def get_owner(self, creator: str) -> str:
        return max(self.claims[creator]).instance_id if creator in self.claims else creator

    def list_owners(self, creator: str) -> set[str]:
        """Return the present owner and all earlier ones."""
        return {creator, *(claim.instance_id for claim in self.claims.get(creator, ()))}

    def has_unknown_heartbeat(self, key: str, last: Heartbeat) -> bool:
        """Return whether `key` has a heartbeat that a log with the heartbeat `last` has not committed."""
        return any(item != last and item.number >= last.number for item in self.heartbeats.get(key, ()))


def derive_instance_id(group: str, history_id: int, cluster_id: str, directory_id: str) -> str:
    return hashlib.sha256(repr((group, history_id, cluster_id, directory_id)).encode()).hexdigest()[:16]


def build_heartbeat_key(instance_id: str, url: str) -> str:
    """Each URL has its own heartbeats, because two URLs may name one store, or a store and its copy."""
    return f"{instance_id}-{hashlib.sha256(url.encode()).hexdigest()[:16]}"


def build_prefix(group: str, instance_id: str, random_name: str) -> str:
    return f"{group}/{random_name[:2]}/{instance_id}-{random_name[2:]}"


def get_creator(prefix: str) -> str:
    group, _, name = prefix.split("/")
    return name.partition("-")[0] if "-" in name else group


def read_registry(store: ObjectStore, cluster_id: str) -> Registry:
    names, claims, heartbeats = store.list_objects(_get_directory(cluster_id)), defaultdict(list), defaultdict(list)
    for name in names:
        if name.endswith(_CLAIM_SUFFIX):
            creator, number, instance_id = name.removesuffix(_CLAIM_SUFFIX).split(".")
            claims[creator].append(Claim(int(number), instance_id))
        elif name.endswith(_HEARTBEAT_SUFFIX):
            key, number, nonce = name.removesuffix(_HEARTBEAT_SUFFIX).split(".")
            heartbeats[key].append(Heartbeat(int(number), nonce))
    return Registry(_IDENTITY_NAME in names, dict(claims), dict(heartbeats))


def read_identified_registry(store: ObjectStore, url: str, cluster_id: str) -> Registry:
    """Raise `StoreUnavailableError` unless `store`, which is at `url`, is the one that `archive set` accepted."""
    if not (registry := read_registry(store, cluster_id)).has_identity:
        raise build_identity_error(url, cluster_id)
    return registry


def put_identity(store: ObjectStore, cluster_id: str) -> None:
    store.put_object(f"{_get_directory(cluster_id)}/{_IDENTITY_NAME}", b"")


def put_claim(store: ObjectStore, cluster_id: str, creator: str, claim: Claim) -> None:
    store.put_object(f"{_get_directory(cluster_id)}/{creator}.{claim.number}.{claim.instance_id}{_CLAIM_SUFFIX}", b"")


def replace_heartbeats(store: ObjectStore, cluster_id: str, key: str, old: list[Heartbeat], new: Heartbeat) -> None:
    def build_name(item: Heartbeat) -> str:
        return f"{_get_directory(cluster_id)}/{key}.{item.number}.{item.nonce}{_HEARTBEAT_SUFFIX}"

    store.put_object(build_name(new), b"")
    for item in old:
        store.delete_object(build_name(item))


def put_deletion(store: ObjectStore, cluster_id: str, instance_id: str, program_id: str, submitted_us: int) -> None:
    """Record a user's deletion of an archived program for ever, where a backup without its bundle can find it."""
    store.put_object(f"{_get_deletion_directory(cluster_id, instance_id)}/{program_id}.{submitted_us}", b"")


def list_deletions(store: ObjectStore, cluster_id: str, instance_id: str) -> dict[str, int]:
    """Return the submission times by program ID. A restored cluster may have another program with the same ID."""
    names = (name.partition(".") for name in store.list_objects(_get_deletion_directory(cluster_id, instance_id)))
    return {program_id: int(time) for program_id, _, time in names if time.isascii() and time.isdecimal()}


def build_identity_error(url: str, cluster_id: str) -> StoreUnavailableError:
    return build_unavailable_error(
        url,
        f"it lacks the object {_get_directory(cluster_id)}/{_IDENTITY_NAME}, so it may not be the store that "
        "`qlease archive set` accepted; check its mount or AWS_ENDPOINT_URL",
    )


def _get_directory(cluster_id: str) -> str:
    return f"clusters/{cluster_id}"


def _get_deletion_directory(cluster_id: str, instance_id: str) -> str:
    """It is outside the cluster's directory, because an S3 listing is recursive."""
    return f"{_get_directory(cluster_id)}-deletions/{instance_id}"
