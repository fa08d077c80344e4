"""What admins have set: users, tokens, drained devices, the retention period and the archive."""

import math

import msgspec

from qlease.model.errors import (
    AuthenticationError,
    ConflictError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
)
from qlease.protocol.archive import ArchivePolicy
from qlease.protocol.catalog_api import Retention, User

ADMIN_NAME = "admin"


class Administration(msgspec.Struct):
    """Replicated state. A method that raises has changed nothing.

    `token_hashes` is keyed by user and `token_owners` by hash. `own_token_requests` has the `request_id` of each user's
    last change of token, if that user made it.
    """

    users: dict[str, User] = {}
    token_hashes: dict[str, bytes] = {}
    token_owners: dict[bytes, str] = {}
    own_token_requests: dict[str, bytes] = {}
    drained_processors: set[int] = set()
    drained_links: set[tuple[int, int]] = set()
    retention: Retention = Retention()
    archive_policy: ArchivePolicy = ArchivePolicy()

    def get_caller(self, token_hash: bytes) -> str:
        if token_hash not in self.token_owners:
            raise AuthenticationError("the token is unknown or revoked")
        return self.token_owners[token_hash]

    def authorize_caller(self, token_hash: bytes | None, owner: str | None = None) -> None:
        """Raise unless `token_hash` is None, an admin's, or that of the user `owner`."""
        if token_hash is not None and (name := self.get_caller(token_hash)) != owner:
            require_admin(self.users[name])

    def get_user(self, name: str) -> User:
        if name not in self.users:
            raise NotFoundError(f"user {name!r} does not exist")
        return self.users[name]

    def create_user(self, user: User, token_hash: bytes) -> User:
        if user.name in self.users:
            if self.token_hashes.get(user.name) != token_hash:
                raise ConflictError(f"user {user.name!r} already exists")
            return self.users[user.name]
        _validate_user(user)
        self._check_token_unused(user.name, token_hash)
        self.users[user.name] = user
        return self.set_token(user.name, token_hash)

    def update_user(self, values: User, fields: tuple[str, ...]) -> User:
        """Replace `fields` of the user `values.name` with those of `values`."""
        changes = {field: getattr(values, field) for field in fields}
        user = msgspec.structs.replace(self.get_user(values.name), **changes)
        _validate_user(user)
        if user.role != "admin":
            self._check_not_last_admin(user.name)
        self.users[user.name] = user
        return user

    def set_token(self, name: str, token_hash: bytes | None) -> User:
        user = self.get_user(name)
        if token_hash is None:
            self._check_not_last_admin(name)
        else:
            self._check_token_unused(name, token_hash)
        self.remove_token(name)
        if token_hash is not None:
            self.token_hashes[name], self.token_owners[token_hash] = token_hash, name
        return user

    def remove_token(self, name: str) -> None:
        self.own_token_requests.pop(name, None)
        if name in self.token_hashes:
            del self.token_owners[self.token_hashes.pop(name)]

    def set_drained(self, is_drained: bool, processor: int | None, link: tuple[int, int] | None) -> None:
        if processor is not None:
            (self.drained_processors.add if is_drained else self.drained_processors.discard)(processor)
        if link is not None:
            (self.drained_links.add if is_drained else self.drained_links.discard)((min(link), max(link)))

    def _check_token_unused(self, name: str, token_hash: bytes) -> None:
        if self.token_owners.get(token_hash, name) != name:
            raise ConflictError("the token belongs to another user")

    def _check_not_last_admin(self, name: str) -> None:
        if [other for other in self.token_hashes if self.users[other].role == "admin"] == [name]:
            raise ConflictError(f"user {name!r} is the only admin with a token; create another admin first")


def require_admin(user: User) -> None:
    if user.role != "admin":
        raise PermissionDeniedError(f"the request needs the admin role, which user {user.name!r} does not have")


def format_drain_subject(processor: int | None, link: tuple[int, int] | None) -> str:
    """Return the device's subject in a `ChangeOrder`."""
    return f"drain/{sorted(link) if link else processor}"


def _validate_user(user: User) -> None:
    if not (math.isfinite(user.weight) and user.weight > 0):
        raise InvalidInputError(f"weight must be a positive number, got {user.weight}")
    if user.max_active_programs is not None and user.max_active_programs < 0:
        raise InvalidInputError(f"max_active_programs must not be negative, got {user.max_active_programs}")
