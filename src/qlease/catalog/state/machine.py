"""The catalog's replicated state: users, drains, testbeds and unfinished programs. The leader decides; this records."""

import msgspec

from qlease.catalog.state.administration import ADMIN_NAME, Administration
from qlease.catalog.state.changes import ChangeLog
from qlease.catalog.state.credentials import CredentialIndex
from qlease.catalog.state.entry import CatalogEntry
from qlease.catalog.state.regions import (
    AdoptRecord,
    AssignRegion,
    RegionAssignments,
    RegionBatch,
    RegionCommand,
    RegionTable,
    SetRegions,
)
from qlease.migrations.catalog import format2
from qlease.model.errors import QleaseError
from qlease.model.time_units import MICROSECOND
from qlease.protocol.archive import ArchivePolicy
from qlease.protocol.catalog_api import (
    ChangeRequest,
    CreateUser,
    Credentials,
    ReleaseStorage,
    ReserveStorage,
    Retention,
    SetToken,
    UpdateUser,
    User,
)
from qlease.protocol.cluster_map import CommitMap
from qlease.protocol.layout_history import AddTestbed, AdoptLayout, LayoutHistory
from qlease.protocol.ordering import ChangeOrder
from qlease.protocol.ownership import MoveWorker, Owner, merge_owners
from qlease.protocol.storage_reservations import OtherReservations, StorageReservations
from qlease.storage.encoding import build_newer_format_error

SNAPSHOT_VERSION = 4


class Command(msgspec.Struct, frozen=True, tag=True):
    pass


class BootstrapAdmin(Command, frozen=True):
    """Create the admin user unless it exists, so that a restart never restores a token that was replaced.

    `format_version` is that of the release which creates the cluster. Formats 1 and 2 omit it.
    """

    token_hash: bytes
    format_version: int = 2


class ApplyChange(Command, frozen=True):
    request: ChangeRequest


class AdoptAdministration(Command, frozen=True):
    """End the replay of formats 1 and 2 with the same state on every replica."""

    administration: Administration
    credential_version: int


class AdoptRetention(Command, frozen=True):
    """Replace the retention if its version is still `expected_version`."""

    expected_version: int
    retention: Retention


class AdoptArchivePolicy(Command, frozen=True):
    """Replace the policy if this one, which a shard has, is later."""

    policy: ArchivePolicy


class ConfirmRetention(Command, frozen=True):
    """Every shard has the retention period of `version`."""

    version: int


class RaiseCredentialVersion(Command, frozen=True):
    """A shard requires `version`, from a change that a forced recovery or an earlier backup has taken from this log."""

    version: int


class ChangeReservations(Command, frozen=True):
    """From `RELEASE_0_8_VERSION` on."""

    request: ReserveStorage | ReleaseStorage


class PutProgram(Command, frozen=True):
    record: CatalogEntry


class RemovePrograms(Command, frozen=True):
    program_ids: list[str]


class _CatalogSnapshotHeader(msgspec.Struct):
    version: int


class _SharedSnapshot(_CatalogSnapshotHeader, kw_only=True):
    programs: list[CatalogEntry]
    credential_version: int = 0
    worker_owners: dict[str, Owner] = {}
    layouts: LayoutHistory = msgspec.field(default_factory=LayoutHistory)
    stored_map: CommitMap = CommitMap(0, b"")


class _Snapshot(_SharedSnapshot, kw_only=True):
    administration: Administration
    change_log: ChangeLog
    replay: format2.Replay | None
    regions: RegionAssignments = msgspec.field(default_factory=RegionAssignments)
    reservations: StorageReservations = msgspec.field(default_factory=StorageReservations)


class _Format2Snapshot(_SharedSnapshot, kw_only=True):
    """Also format 1."""

    users: list[User]
    token_hashes: dict[str, bytes]
    drained_processors: set[int]
    drained_links: set[tuple[int, int]]
    changes: ChangeOrder


_command_decoder: msgspec.msgpack.Decoder[object] = msgspec.msgpack.Decoder(
    BootstrapAdmin
    | ApplyChange
    | AdoptAdministration
    | AdoptRetention
    | AdoptArchivePolicy
    | ConfirmRetention
    | RaiseCredentialVersion
    | ChangeReservations
    | PutProgram
    | RemovePrograms
    | MoveWorker
    | AdoptLayout
    | AddTestbed
    | CommitMap
    | RegionCommand
    | format2.AnyCommand
)


def encode_command(
    command: Command | RegionCommand | ChangeRequest | MoveWorker | AdoptLayout | AddTestbed | CommitMap,
) -> bytes:
    return msgspec.msgpack.encode(ApplyChange(command) if isinstance(command, ChangeRequest) else command)


class CatalogState:
    """A `raft.state_machine.StateMachine`. Its size does not depend on the finished programs.

    `replay` is None once a leader of the present format has created the cluster or finished its upgrade.
    """

    def __init__(self) -> None:
        self.administration = Administration()
        self.change_log = ChangeLog()
        self.replay: format2.Replay | None = format2.Replay()
        self.programs: dict[str, CatalogEntry] = {}
        self.regions = RegionTable(self.programs, RegionAssignments())
        self.worker_owners: dict[str, Owner] = {}
        self.layouts = LayoutHistory()
        self.stored_map = CommitMap(0, b"")
        self._reservations = StorageReservations()
        self._credential_index: CredentialIndex | None = None
        self._credential_version = self._time_us = 0

    @property
    def users(self) -> dict[str, User]:
        return self.administration.users

    @property
    def drained_processors(self) -> set[int]:
        return self.administration.drained_processors

    @property
    def drained_links(self) -> set[tuple[int, int]]:
        return self.administration.drained_links

    @property
    def credential_version(self) -> int:
        return self._credential_version

    def get_credentials(self) -> Credentials:
        return self._get_credential_index().build_credentials(self._credential_version)

    def build_credential_update(self, known_digest: bytes) -> Credentials | None:
        """Return the response to `GetCredentials`."""
        return self._get_credential_index().build_update(self._credential_version, known_digest)

    def authorize_caller(self, token_hash: bytes | None, owner: str | None = None) -> None:
        """Raise unless `token_hash` is None, an admin's, or that of the user `owner`."""
        self.administration.authorize_caller(token_hash, owner)

    def apply(self, command: bytes, time_ns: int) -> object:
        self._time_us = time_ns // MICROSECOND
        try:
            return self._apply_command(_command_decoder.decode(command))
        except QleaseError as error:
            return error

    def finish_entry(self, index: int, time_ns: int) -> None:
        """The catalog has no replicated timers."""

    def create_snapshot(self) -> bytes:
        # Sorted sets make the snapshots of equal states equal.
        administration = msgspec.structs.replace(
            self.administration,
            drained_processors=sorted(self.drained_processors),
            drained_links=sorted(self.drained_links),
        )
        snapshot = _Snapshot(
            SNAPSHOT_VERSION,
            programs=list(self.programs.values()),
            credential_version=self._credential_version,
            worker_owners=self.worker_owners,
            layouts=self.layouts,
            stored_map=self.stored_map,
            administration=administration,
            change_log=self.change_log,
            replay=self.replay,
            regions=self.regions.assignments,
            reservations=self._reservations,
        )
        return msgspec.msgpack.encode(snapshot)

    def restore_snapshot(self, data: bytes | memoryview) -> None:
        version = msgspec.msgpack.decode(data, type=_CatalogSnapshotHeader).version
        if version > SNAPSHOT_VERSION:
            raise build_newer_format_error(f"catalog snapshot has version {version}, expected {SNAPSHOT_VERSION}")
        snapshot = _migrate_snapshot(data) if version <= 2 else msgspec.msgpack.decode(data, type=_Snapshot)
        self.administration, self.change_log, self.replay = (
            snapshot.administration,
            snapshot.change_log,
            snapshot.replay,
        )
        self.programs = {record.program_id: record for record in snapshot.programs}
        self.regions = RegionTable(self.programs, snapshot.regions)
        self.worker_owners, self.layouts = snapshot.worker_owners, snapshot.layouts
        self.stored_map, self._reservations = snapshot.stored_map, snapshot.reservations
        self._credential_version = snapshot.credential_version
        self._credential_index = None

    def _get_credential_index(self) -> CredentialIndex:
        if self._credential_index is None:
            self._credential_index = CredentialIndex(self.administration)
        return self._credential_index

    def _apply_command(self, command: object) -> User | OtherReservations | QleaseError | None:
        state = self.administration
        match command:
            case PutProgram(record):
                self.programs[record.program_id] = record
            case RemovePrograms(program_ids):
                for program_id in program_ids:
                    self.programs.pop(program_id, None)
            case RegionBatch() | AssignRegion() | SetRegions() | AdoptRecord():
                self.regions.apply_command(command, state, self._time_us)
            case ChangeReservations(ReserveStorage(name, reservation_id, byte_count)):
                return self._reservations.reserve_bytes(name, reservation_id, byte_count, self._time_us / 1e6)
            case ChangeReservations(ReleaseStorage(name, reservation_id, stored_bytes)):
                self._reservations.release_bytes(name, reservation_id, stored_bytes, self._time_us / 1e6)
            case MoveWorker(worker, owner):
                self.worker_owners = merge_owners(self.worker_owners, {worker: owner})
            case AdoptLayout() | AddTestbed():
                return self.layouts.apply_command(command)
            case CommitMap(version) if version > self.stored_map.version:
                self.stored_map = command
            case BootstrapAdmin(token_hash, format_version) if ADMIN_NAME not in self.users:
                state.create_user(User(ADMIN_NAME, "admin"), token_hash)
                self.replay = self.replay if format_version <= 2 else None
                self._invalidate_credentials()
            case ApplyChange(request):
                user = self.change_log.apply_request(state, request, self._time_us)
                if isinstance(request, CreateUser | UpdateUser | SetToken):
                    self._invalidate_credentials(request.name if isinstance(request, SetToken) else request.user.name)
                return user
            case AdoptRetention(expected_version, retention) if expected_version == state.retention.version:
                state.retention = retention
            case AdoptArchivePolicy(policy) if policy.version > state.archive_policy.version:
                state.archive_policy = policy
            case ConfirmRetention(version) if version == state.retention.version:
                state.retention = Retention(state.retention.period_s, state.retention.period_s, version, version)
            case RaiseCredentialVersion(version) if version > self._credential_version:
                self._credential_version = version
                self._invalidate_credentials()
            case AdoptAdministration() if self.replay is not None:
                self.administration, self.replay = command.administration, None
                self._credential_version = command.credential_version
                self._invalidate_credentials()
            case format2.Command() if self.replay is not None:
                self._invalidate_credentials()
                self.replay.apply_command(state, command)
        return None

    def _invalidate_credentials(self, name: str | None = None) -> None:
        """None is every user. The version follows log time, so it also exceeds those of a log that was lost."""
        if name is None:
            self._credential_index = None
        elif self._credential_index is not None:
            self._credential_index.record_change(name)
        self._credential_version = max(self._credential_version + 1, self._time_us)


def _migrate_snapshot(data: bytes | memoryview) -> _Snapshot:
    old = msgspec.msgpack.decode(data, type=_Format2Snapshot)
    administration = Administration(
        {user.name: user for user in old.users},
        old.token_hashes,
        {token_hash: name for name, token_hash in old.token_hashes.items()},
        drained_processors=old.drained_processors,
        drained_links=old.drained_links,
    )
    return _Snapshot(
        SNAPSHOT_VERSION,
        programs=old.programs,
        credential_version=old.credential_version,
        worker_owners=old.worker_owners,
        administration=administration,
        change_log=ChangeLog(),
        replay=format2.resume_replay(old.version, old.changes),
    )
