"""The bytes of the submissions that the shards' `StorageUsage` does not show yet."""

from typing import Final

import msgspec

# A sample of the shards' usage, with these reservations, covers every submission while it is at most this old.
RECENT_WINDOW_S: Final = 3.0
# For a gateway that has failed, and for a creation with an unknown outcome. The catalog has fenced that by then.
_MAX_PENDING_S: Final = 60.0


class OtherReservations(msgspec.Struct, frozen=True):
    """A user's earlier submissions that are under way, and those that were stored within `RECENT_WINDOW_S`.

    `recent_bytes` is None if the catalog's leader is younger than that, because an election can step the log time.
    """

    pending_bytes: int
    recent_bytes: int | None


class _Reservation(msgspec.Struct, array_like=True):
    byte_count: int
    expires_s: float
    is_pending: bool = True


class StorageReservations(msgspec.Struct):
    """Replicated state of the catalog. A repeated or reordered request for one `reservation_id` counts once."""

    # By user and ID, in the order of their arrival.
    by_user: dict[str, dict[bytes, _Reservation]] = {}

    def reserve_bytes(self, user: str, reservation_id: bytes, byte_count: int, now_s: float) -> OtherReservations:
        earlier = self.by_user.get(user, {})
        reservations = self.by_user[user] = {key: item for key, item in earlier.items() if item.expires_s > now_s}
        reservations.setdefault(reservation_id, _Reservation(byte_count, now_s + _MAX_PENDING_S))
        pending_bytes, recent_bytes, is_earlier = 0, 0, True
        for key, item in reservations.items():
            is_earlier &= key != reservation_id
            pending_bytes += item.byte_count * (item.is_pending and is_earlier)
            recent_bytes += item.byte_count * (not item.is_pending)
        return OtherReservations(pending_bytes, recent_bytes)

    def release_bytes(self, user: str, reservation_id: bytes, stored_bytes: int, now_s: float) -> None:
        reservation = _Reservation(stored_bytes, now_s + RECENT_WINDOW_S, is_pending=False)
        self.by_user.setdefault(user, {})[reservation_id] = reservation
