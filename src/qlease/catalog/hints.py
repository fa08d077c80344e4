"""What a leader has learned that the log does not hold, and that its successor would need seconds to learn again."""

import msgspec

from qlease.model.node import SECOND

HINT_INTERVAL_NS = SECOND
# A follower that has been cut off for longer ignores its hints.
MAX_HINT_AGE_NS = 10 * SECOND


class LeaderHints(msgspec.Struct, frozen=True):
    """Sent to the followers without a commit. A new leader verifies each hint, so a wrong one costs only time."""

    down_workers: frozenset[int] = frozenset()
    shard_leaders: frozenset[str] = frozenset()


_decoder = msgspec.msgpack.Decoder(LeaderHints)


def decode_hints(payload: bytes) -> LeaderHints:
    return _decoder.decode(memoryview(payload)[1:])
