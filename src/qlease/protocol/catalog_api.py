"""Requests that the catalog answers. Each docstring names the response. Every request is idempotent.

A change is authorized when it commits, against the user who then holds `caller_token_hash`. None is the system itself.
"""

from collections.abc import Iterable
from typing import Literal

import msgspec

from qlease.model.program import Demand

# An admission whose program has not appeared in its shard this long after its last renewal is released. If it appears
# later, it is adopted.
ADMISSION_LAPSE_S = 3.0
# A region's scheduler may admit a short program *early*, which is before its record commits, for this long after
# it has sent a batch that has since committed. No successor is assigned that soon after a call.
SCHEDULER_LEASE_S = 0.4


class User(msgspec.Struct, frozen=True):
    """`weight` is the user's fair share. `max_active_programs` limits queued plus running programs.

    `max_stored_mib` limits what their programs store.
    """

    name: str
    role: Literal["admin", "user"] = "user"
    weight: float = 1.0
    max_active_programs: int | None = None
    max_stored_mib: int | None = None


class CatalogRequest(msgspec.Struct, frozen=True, tag=True):
    pass


class _Change(CatalogRequest, frozen=True, kw_only=True):
    """Every copy with one `request_id` gets the outcome of the first. See also `protocol.ordering`."""

    request_id: bytes = b""


class CreateUser(_Change, frozen=True):
    """-> User. A name that is taken with another `token_hash` is a conflict."""

    user: User
    token_hash: bytes
    caller_token_hash: bytes | None = None
    seen_change_count: int | None = None


class UpdateUser(_Change, frozen=True):
    """Replace `fields` of a user with those of `user` -> User."""

    user: User
    seen_change_count: int | None = None
    caller_token_hash: bytes | None = None
    fields: tuple[str, ...] = ("role", "weight", "max_active_programs")


class SetToken(_Change, frozen=True):
    """Replace a user's token, or revoke it if `token_hash` is None -> User."""

    name: str
    token_hash: bytes | None
    seen_change_count: int | None = None
    caller_token_hash: bytes | None = None


class GetCredentials(CatalogRequest, frozen=True):
    """-> Credentials, which may have only the changes since `known_digest`, or None if their digest is still that."""

    known_digest: bytes = b""


class Credentials(msgspec.Struct, frozen=True):
    """The user of every valid token, by the token's hash. `version` increases with each change of a user or token.

    `own_token_requests` has the users who last changed their token themselves, by the `request_id` of that change.
    With `changed_names`, both dictionaries have only those users, and the other users are unchanged.
    """

    digest: bytes
    users: dict[bytes, User]
    version: int = 0
    own_token_requests: dict[bytes, User] = {}
    changed_names: frozenset[str] | None = None

    def apply_update(self, update: "Credentials | None") -> "Credentials":
        """Return all credentials, given the response to a `GetCredentials` with this `digest`."""
        if update is None or (names := update.changed_names) is None:
            return update or self
        users, requests = (
            {key: user for key, user in known.items() if user.name not in names} | changed
            for known, changed in ((self.users, update.users), (self.own_token_requests, update.own_token_requests))
        )
        return Credentials(update.digest, users, update.version, requests)


class ListUsers(CatalogRequest, frozen=True):
    """-> list[User]."""


class ListUnreachableShards(CatalogRequest, frozen=True):
    """-> list[int], the shards that have not answered the catalog for 3 s, unless that is all of them.

    `include_congested` adds those that have deferred a program's run for a second.
    """

    include_congested: bool = False


class GetExcludedDevices(CatalogRequest, frozen=True):
    """-> ExcludedDevices. It needs `RELEASE_0_8_VERSION`."""


class ExcludedDevices(msgspec.Struct, frozen=True):
    """The processors, and the ends of the links, that are down or drained."""

    processors: frozenset[int] = frozenset()
    links: frozenset[tuple[int, int]] = frozenset()


class CheckAdmission(CatalogRequest, frozen=True):
    """Refuse before compilation if no program of `user` would be admitted now -> None.

    `may_be_short` says that the body is small enough to be compiled on the chance of a short program.
    """

    user: str
    may_be_short: bool = False


class GetMemoryLimit(CatalogRequest, frozen=True):
    """-> int | None, the bytes that one user's programs may take in all shards together, if that is known."""


class ReserveStorage(CatalogRequest, frozen=True):
    """-> `storage_reservations.OtherReservations`. The log has it too. From `RELEASE_0_8_VERSION` on."""

    user: str
    reservation_id: bytes
    byte_count: int


class ReleaseStorage(CatalogRequest, frozen=True):
    """-> None. Ends a `ReserveStorage` whose programs the shards may now count with `stored_bytes`."""

    user: str
    reservation_id: bytes
    stored_bytes: int


class ListUnrecordedPrograms(CatalogRequest, frozen=True):
    """-> Those of `program_ids` that no quota counts, because they have no record. From `RELEASE_0_8_VERSION` on."""

    program_ids: list[str]


class CallScheduler(CatalogRequest, frozen=True):
    """-> The response of the scheduler of `region` to the encoded `request`. From `RELEASE_0_8_VERSION` on."""

    region: int
    request: msgspec.Raw


class AdmitProgram(CatalogRequest, frozen=True):
    """Admit a program, or refuse -> `ledger_api.PlaceProgram` if it can start now, and otherwise None.

    The admission lapses unless the program then appears in its shard, or `RenewAdmissions` names it.
    `memory_bytes` is what the program takes in each replica of that shard.
    A `credential_version` permits an early admission. The caller has verified the token at that `Credentials.version`,
    knows of no earlier request for `program_id`, and has the shard check the token again.
    """

    program_id: str
    user: str
    demand: Demand
    caller_token_hash: bytes | None = None
    memory_bytes: int = 0
    credential_version: int | None = None


class BatchMember(msgspec.Struct, frozen=True, array_like=True):
    """One program of an `AdmitBatch`. `demand_index` selects from its `demands`."""

    program_id: str
    demand_index: int
    memory_bytes: int


class AdmitBatch(CatalogRequest, frozen=True):
    """Admit all of `members` as `AdmitProgram` does, or refuse and admit none. The first is the largest.

    -> list[PlaceProgram] | None, with the placements of those that may start at once.
    """

    members: list[BatchMember]
    user: str
    demands: list[Demand]
    caller_token_hash: bytes | None = None


class RenewAdmissions(CatalogRequest, frozen=True):
    """Keep the admissions of programs that are still being stored from lapsing -> None."""

    program_ids: list[str]


class EstimateProgram(CatalogRequest, frozen=True):
    """Place a program under the present load without admitting it -> AdmissionEstimate."""

    demand: Demand
    user: str = ""


# The catalog's leader answers these, or a region's scheduler; see `scheduler_choice`.
SchedulerRequest = CheckAdmission | AdmitProgram | AdmitBatch | EstimateProgram


class SetDrained(_Change, frozen=True):
    """Take a processor or a link out of service, or return it -> None."""

    is_drained: bool
    processor: int | None = None
    link: tuple[int, int] | None = None
    seen_change_count: int | None = None
    caller_token_hash: bytes | None = None


class SetRetentionPeriod(_Change, frozen=True):
    """Have the shards delete finished programs `retention_s` after their submission; None keeps them -> None."""

    retention_s: float | None
    seen_change_count: int | None = None
    caller_token_hash: bytes | None = None


class SetArchivePolicy(_Change, frozen=True):
    """Replace the `ArchivePolicy` -> None. An `after_s` of None keeps the present one."""

    url: str | None
    after_s: float | None = None
    seen_change_count: int | None = None
    caller_token_hash: bytes | None = None


class GetArchivePolicy(CatalogRequest, frozen=True):
    """-> ArchivePolicy."""


ChangeRequest = CreateUser | UpdateUser | SetToken | SetDrained | SetRetentionPeriod | SetArchivePolicy


class GetTestbed(CatalogRequest, frozen=True):
    """-> TestbedVersion. A `version` of None is the last."""

    version: int | None = None


class GetMap(CatalogRequest, frozen=True):
    """-> bytes, the encoded `ClusterMap`, or none if it has `known_identity`. Release 0.7.0 ignores that field."""

    known_identity: tuple[int, int] | None = None


class ChangeMap(CatalogRequest, frozen=True):
    """Begin the change to the layout, addresses and hosts of `encoded_map` -> None.

    It fails with `SupersededError` unless the version of `encoded_map` is the present one.
    """

    description: str
    encoded_map: bytes
    caller_token_hash: bytes | None = None


class GetMapProgress(CatalogRequest, frozen=True):
    """-> MapProgress."""


class MapProgress(msgspec.Struct, frozen=True):
    """`change` describes the change in progress, and `blockers` what its `phase` still waits for."""

    version: int = 0
    change: str | None = None
    phase: str | None = None
    blockers: list[str] = []


class GetRetention(CatalogRequest, frozen=True):
    """-> Retention."""


class Retention(msgspec.Struct, frozen=True):
    """`period_s` is the last period that was set, and has `version`. None keeps programs.

    Every shard has `confirmed_version` or a later one. `shortest_s` is the shortest period of those versions.
    """

    period_s: float | None = None
    shortest_s: float | None = None
    version: int = 0
    confirmed_version: int = 0

    def replace_period(self, period_s: float | None, time_us: int) -> "Retention":
        """The version follows log time, so it also exceeds those of a log that was lost."""
        shortest_s = find_shortest_period([self.shortest_s, period_s])
        return Retention(period_s, shortest_s, max(self.version + 1, time_us), self.confirmed_version)


def find_shortest_period(periods_s: Iterable[float | None]) -> float | None:
    return min((period_s for period_s in periods_s if period_s is not None), default=None)


class GetClusterStatus(CatalogRequest, frozen=True):
    """-> `catalog.status.ClusterStatus`, without `links` and `processors` if it has `known_devices_version`."""

    known_devices_version: str | None = None
