"""What the catalog's replicas exchange outside the log. A message that is lost, late or wrong costs only time."""

import msgspec

from qlease.catalog.state.administration import Administration
from qlease.catalog.status import Refusal
from qlease.model.time_units import SECOND
from qlease.protocol.node import Environment, Kind, encode_payload

HINT_INTERVAL_NS = SECOND
# A follower that has been cut off for longer ignores its hints.
MAX_HINT_AGE_NS = 10 * SECOND


class _Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class LeaderHints(_Message, frozen=True):
    """What the leader has learned, and its successor would need seconds to learn again."""

    down_workers: frozenset[int] = frozenset()
    shard_leaders: frozenset[str] = frozenset()
    # For how long the catalog has had leaders without a long interruption.
    uptime_ns: int = 0
    # By node that a disconnected worker has left, the failover ticks for which it remains the last choice.
    avoided_node_ticks: dict[str, int] = {}
    recent_refusals: list[Refusal] = []


class MissingRefusals(_Message, frozen=True):
    """The refusals that a follower has and its leader's hints lack, because that leader was restarted."""

    refusals: list[Refusal]


class ReplayRequest(_Message, frozen=True):
    """Asks a follower for the result of replaying an earlier release's log, which ends before `applied_index`."""

    applied_index: int


class ReplayResponse(_Message, frozen=True):
    """`is_exact` is as in `format2.Replay`."""

    administration: Administration
    is_exact: bool


Message = LeaderHints | MissingRefusals | ReplayRequest | ReplayResponse

_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)


def send_message(environment: Environment, destination: str, message: Message) -> None:
    environment.send(destination, encode_payload(Kind.CATALOG, message))


def decode_message(payload: bytes) -> Message:
    return _decoder.decode(memoryview(payload)[1:])
