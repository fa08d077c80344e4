"""Replays the administrative commands of catalog formats 1 (until 0.3.0) and 2 (until 0.5.0) by their own rules.

Format 1 counts an update of a user as one change, and format 2 counts each field. The releases of format 2 replayed
format 1 with their own count, and so dropped changes. They then accepted tokens and roles that had been withdrawn.
This replay restores the dropped changes, and keeps what those releases acknowledged afterwards.
"""

import hashlib
from typing import Final

import msgspec
from msgspec import UNSET, UnsetType

from qlease.catalog.state.administration import Administration, format_drain_subject, require_admin
from qlease.model.errors import AuthenticationError
from qlease.protocol.catalog_api import User
from qlease.protocol.ordering import ChangeOrder

_USER_FIELDS: Final = ("role", "weight", "max_active_programs")


class Command(msgspec.Struct, frozen=True, kw_only=True):
    """Format 1 has no `caller_token_hash`."""

    seen_change_count: int | None = None
    caller_token_hash: bytes | UnsetType | None = UNSET


class Format2CreateUser(Command, frozen=True, tag="CreateUser"):
    user: User
    token_hash: bytes


class Format2UpdateUser(Command, frozen=True, tag="UpdateUser"):
    user: User
    fields: tuple[str, ...] = _USER_FIELDS


class Format2SetToken(Command, frozen=True, tag="SetToken"):
    name: str
    token_hash: bytes | None


class Format2SetDrained(Command, frozen=True, tag="SetDrained"):
    is_drained: bool
    processor: int | None = None
    link: tuple[int, int] | None = None


AnyCommand = Format2CreateUser | Format2UpdateUser | Format2SetToken | Format2SetDrained


class Replay(msgspec.Struct):
    """The state of a replay, which ends with the first leader of a later format.

    `is_exact` is false after a snapshot of format 2, which may lack changes. `is_miscounted` says that an update of
    format 1 precedes, so a leader of format 2 may have had another count and other credentials. The remaining fields
    then describe the commands of format 2 that were applied.
    """

    order: ChangeOrder = msgspec.field(default_factory=ChangeOrder)
    is_exact: bool = True
    is_miscounted: bool = False
    # These are ordered sets, so that equal replicas write equal snapshots.
    command_digests: dict[bytes, None] = {}
    withdrawn_tokens: dict[bytes, None] = {}
    demoted_users: dict[str, None] = {}

    def apply_command(self, state: Administration, command: Command) -> None:
        """Raise the error with which the command was refused, if any."""
        is_repaired = self.is_miscounted and command.caller_token_hash is not UNSET
        digest = hashlib.sha256(msgspec.msgpack.encode(command)).digest()
        # That leader's count is above this one, which therefore does not reveal a retransmission.
        if is_repaired and digest in self.command_digests:
            return
        if isinstance(command.caller_token_hash, bytes):
            owner = command.name if isinstance(command, Format2SetToken) else None
            self._authorize_caller(state, command.caller_token_hash, owner)
        match command:
            case Format2CreateUser():
                state.create_user(command.user, command.token_hash)
            case Format2UpdateUser():
                self._update_user(state, command)
            case Format2SetToken() if self._is_current(subject := f"token/{command.name}", command):
                old_hash = state.token_hashes.get(command.name)
                state.set_token(command.name, command.token_hash)
                self.order.record_change(subject)
                if is_repaired and old_hash is not None:
                    self.withdrawn_tokens[old_hash] = None
            case Format2SetDrained():
                if self._is_current(subject := format_drain_subject(command.processor, command.link), command):
                    state.set_drained(command.is_drained, command.processor, command.link)
                    self.order.record_change(subject)
        if is_repaired:
            self.command_digests[digest] = None

    def _is_current(self, subject: str, command: Command) -> bool:
        return not self.order.is_superseded(subject, command.seen_change_count)

    def _authorize_caller(self, state: Administration, token_hash: bytes, owner: str | None) -> None:
        if not self.is_miscounted:
            state.authorize_caller(token_hash, owner)
            return
        # A gateway has accepted the token and the role, so only a command of format 2 can have withdrawn them since.
        if token_hash in self.withdrawn_tokens:
            raise AuthenticationError("the token is revoked")
        if (name := state.token_owners.get(token_hash)) != owner and name in self.demoted_users:
            require_admin(state.users[name])

    def _update_user(self, state: Administration, command: Format2UpdateUser) -> None:
        name = command.user.name
        if command.caller_token_hash is UNSET:
            self.is_miscounted = True
            if self._is_current(f"user/{name}", command):
                state.update_user(command.user, _USER_FIELDS)
                self.order.record_change(f"user/{name}")
            return
        fields = tuple(field for field in command.fields if self._is_current(f"user/{name}/{field}", command))
        if state.update_user(command.user, fields).role != "admin" and "role" in fields and self.is_miscounted:
            self.demoted_users[name] = None
        for field in fields:
            self.order.record_change(f"user/{name}/{field}")


def resume_replay(version: int, order: ChangeOrder) -> Replay:
    """Return the state of a replay that starts at a snapshot of `version` 1 or 2."""
    has_format1_update = version == 1 and any(subject.startswith("user/") for subject in order.last_changes)
    return Replay(order, is_exact=version == 1, is_miscounted=has_format1_update)
