"""What the catalog's replicas exchange outside the log. A message that is lost, late or wrong costs only time."""

import msgspec
import numpy as np

from qlease.catalog.state.administration import Administration
from qlease.catalog.status import Refusal
from qlease.model.program import Demand
from qlease.model.time_units import SECOND
from qlease.protocol.node import Environment, Kind
from qlease.scheduler.placement.planner import Plan

HINT_INTERVAL_NS = SECOND
# A follower that has been cut off for longer ignores its hints.
MAX_HINT_AGE_NS = 10 * SECOND


class _Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class LeaderHints(_Message, frozen=True):
    """What the leader has learned, and its successor would need seconds to learn again."""

    applied_index: int = 0
    down_workers: frozenset[int] = frozenset()
    shard_leaders: frozenset[str] = frozenset()
    # For how long the catalog has had leaders without a long interruption.
    uptime_ns: int = 0
    # By node that a disconnected worker has left, the failover ticks for which it remains the last choice.
    avoided_node_ticks: dict[str, int] = {}
    recent_refusals: list[Refusal] = []


class StandbyReady(_Message, frozen=True):
    """Answers `LeaderHints` if the follower knows the present load well enough to plan."""


class PlanItem(msgspec.Struct, frozen=True, array_like=True):
    """A program that `is_tentative` will be queued, so its plan adds no load."""

    program_id: str
    demand: Demand
    is_tentative: bool


class PlanRequest(_Message, frozen=True):
    """Asks a follower to plan `items` one after another."""

    id: int
    items: list[PlanItem]
    excluded_processors: frozenset[int]
    excluded_links: frozenset[int]
    avoided_processors: list[int]


class PlanResponse(_Message, frozen=True):
    """The plan of each item of request `id`, or None where the follower found none."""

    id: int
    plans: list[Plan | None]


class ReplayRequest(_Message, frozen=True):
    """Asks a follower for the result of replaying an earlier release's log, which ends before `applied_index`."""

    applied_index: int


class ReplayResponse(_Message, frozen=True):
    """`is_exact` is as in `format2.Replay`."""

    administration: Administration
    is_exact: bool


Message = LeaderHints | StandbyReady | PlanRequest | PlanResponse | ReplayRequest | ReplayResponse


def _encode_array(value: object) -> object:
    if isinstance(value, np.ndarray) and value.ndim == 1:
        return value.dtype.str, value.tobytes()
    if isinstance(value, np.generic):
        return value.item()
    raise NotImplementedError(f"cannot encode {type(value).__name__}")


def _decode_array(_: type, value: tuple[str, bytes]) -> object:
    return np.frombuffer(value[1], value[0])


_encoder = msgspec.msgpack.Encoder(enc_hook=_encode_array)
_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message, dec_hook=_decode_array)


def send_message(environment: Environment, destination: str, message: Message) -> None:
    environment.send(destination, bytes([Kind.CATALOG]) + _encoder.encode(message))


def decode_message(payload: bytes) -> Message:
    return _decoder.decode(memoryview(payload)[1:])
