"""Tracks which users' credentials have changed, so that a gateway fetches only those. Nothing here is replicated."""

import hashlib
from collections.abc import Collection
from typing import Final

import msgspec

from qlease.catalog.state.administration import Administration
from qlease.protocol.catalog_api import Credentials

# A gateway whose digest is older than this many others gets all credentials.
MAX_HISTORY_LENGTH: Final = 256


class CredentialIndex:
    """Every replica computes the same digest for one version: that of the version and the XOR of the users' hashes."""

    def __init__(self, administration: Administration) -> None:
        self._administration = administration
        self._changed_names = set(administration.users)
        self._user_hashes: dict[str, int] = {}
        self._checksum = 0
        self._version: int | None = None
        self._digest = b""
        # By earlier digest, oldest first, the users that changed between it and the next.
        self._history: dict[bytes, set[str]] = {}

    def record_change(self, name: str) -> None:
        """The credential version must increase too."""
        if name in self._administration.users:
            self._changed_names.add(name)

    def build_update(self, version: int, known_digest: bytes) -> Credentials | None:
        """Return what has changed between `known_digest` and the present `version`, or None if nothing has."""
        self._update_digest(version)
        if known_digest == self._digest:
            return None
        if known_digest not in self._history:
            return self.build_credentials(version)
        names: set[str] = set()
        for digest, changed_names in reversed(self._history.items()):
            names |= changed_names
            if digest == known_digest:
                break
        return self._select_users(version, names, is_partial=True)

    def build_credentials(self, version: int) -> Credentials:
        self._update_digest(version)
        return self._select_users(version, self._administration.users, is_partial=False)

    def _select_users(self, version: int, names: Collection[str], *, is_partial: bool) -> Credentials:
        state, names = self._administration, sorted(names)
        users = {state.token_hashes[name]: state.users[name] for name in names if name in state.token_hashes}
        requests = {
            state.own_token_requests[name]: state.users[name] for name in names if name in state.own_token_requests
        }
        return Credentials(self._digest, users, version, requests, frozenset(names) if is_partial else None)

    def _update_digest(self, version: int) -> None:
        if version == self._version:
            return
        state = self._administration
        for name in self._changed_names:
            fields = (state.users[name], state.token_hashes.get(name), state.own_token_requests.get(name))
            user_hash = int.from_bytes(hashlib.sha256(msgspec.msgpack.encode(fields)).digest())
            self._checksum ^= self._user_hashes.get(name, 0) ^ user_hash
            self._user_hashes[name] = user_hash
        if self._digest:
            self._history[self._digest] = self._changed_names
        if len(self._history) > MAX_HISTORY_LENGTH:
            del self._history[next(iter(self._history))]
        self._changed_names, self._version = set(), version
        self._digest = hashlib.sha256(b"%d %x" % (version, self._checksum)).digest()
