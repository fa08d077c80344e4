"""Bounds the connections of one listener, without letting one user take all of them."""

from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, TypeVar

T = TypeVar("T", bound=Hashable)

# A full table evicts only from an owner of more than this fraction of it.
PROTECTED_FRACTION = 1 / 8


class ConnectionTable(Generic[T]):
    """A connection's owner is the user of its latest authenticated request, or None before the first."""

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._owners: dict[T, str | None] = {}
        # Each owner's connections, least recently used first.
        self._connections: dict[str | None, OrderedDict[T, None]] = {}

    def add_connection(self, connection: T) -> T | None:
        """Return the connection that must be closed if the table is full, which may be `connection` itself."""
        evicted = None
        if len(self._owners) >= self._max_count:
            largest = max(self._connections.values(), key=len)
            if len(largest) <= max(1, PROTECTED_FRACTION * self._max_count):
                return connection
            self.remove_connection(evicted := next(iter(largest)))
        self._insert_connection(connection, None)
        return evicted

    def record_request(self, connection: T, user: str) -> None:
        if connection in self._owners:
            self.remove_connection(connection)
            self._insert_connection(connection, user)

    def remove_connection(self, connection: T) -> None:
        if connection in self._owners:
            owner = self._owners.pop(connection)
            del self._connections[owner][connection]
            if not self._connections[owner]:
                del self._connections[owner]

    def _insert_connection(self, connection: T, owner: str | None) -> None:
        self._owners[connection] = owner
        self._connections.setdefault(owner, OrderedDict())[connection] = None
