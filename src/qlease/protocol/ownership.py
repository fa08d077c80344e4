"""Which node runs each worker. A worker's own node is its *home*; another worker's node or a spare can stand in."""

from collections.abc import Mapping
from typing import Literal

import msgspec

MoveCause = Literal["silent", "dead", "lossy", "relays_unreachable", "shard_unreachable", "peer_unreachable", "return"]


class Owner(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The catalog raises `epoch` at each move. A worker without an `Owner` is at home, in epoch 0."""

    node: str
    epoch: int


class MoveWorker(msgspec.Struct, frozen=True, tag=True):
    """The catalog's command that commits a move. It has no effect unless it raises the epoch."""

    worker: str
    owner: Owner


class OwnerTable(msgspec.Struct, frozen=True, array_like=True):
    """The committed moves that the sender knows. The receiver of a request answers with its own table.

    An indirect probe and its answer pass through a third node, which sends them on to `forward_to` and sets `origin`.
    """

    owners: dict[str, Owner]
    is_request: bool = False
    forward_to: str | None = None
    origin: str | None = None


def get_owner(owners: Mapping[str, Owner], worker: str) -> Owner:
    return owners.get(worker) or Owner(worker, 0)


def merge_owners(known: dict[str, Owner], received: Mapping[str, Owner]) -> dict[str, Owner]:
    """Return each worker's owner of the highest epoch. If `received` has no news, the result is `known` itself."""
    news = {worker: owner for worker, owner in received.items() if owner.epoch > get_owner(known, worker).epoch}
    return known | news if news else known
