"""Finds the shard that owns a program ID, once added shards have given the ID several owners in succession.

A shard that has sealed an ID, and has no record of it, answers `ProgramMovedError` from then on. Only that answer lets
a later owner create the program, so at most one shard does. No declaration of a client can replace it.
"""

from collections import OrderedDict
from collections.abc import Awaitable, Callable
from typing import Final

from qlease.model.errors import ConflictError, NotFoundError, ProgramMovedError
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import GetProgram

MAX_KNOWN_OWNER_COUNT: Final = 1 << 16
# No submission has this digest, so a stored program is a conflict, as a tombstone is, and its counts are not sent.
_PROBE_DIGEST: Final = b"probe"


class OwnerLocator:
    """`call_shard` sends a request to the shard with the given index."""

    def __init__(self, layout: Layout, call_shard: Callable[[int, GetProgram], Awaitable[object]]) -> None:
        self._layout = layout
        self._call_shard = call_shard
        # By program ID, a shard that stores it, or the last owner once all former ones have disowned it.
        self._known_owners: OrderedDict[str, int] = OrderedDict()
        # The last shard count for which every former owner is known to have committed its seal.
        self._sealed_shard_count = 0

    def apply_map(self, cluster_map: ClusterMap) -> None:
        self._layout = cluster_map.layout
        if cluster_map.change is None:
            self._sealed_shard_count = self._layout.shard_count

    def add_unpublished_id(self, program_id: str) -> None:
        """Skip the sealed owners of an ID whose key this gateway has generated, and has not sent to anyone yet."""
        if self._layout.former_shard_counts and self._layout.shard_count == self._sealed_shard_count:
            self._remember_owner(program_id, self._layout.get_shard(program_id))

    def forget_owner(self, program_id: str) -> None:
        self._known_owners.pop(program_id, None)

    async def find_owner(self, program_id: str, user: str | None) -> int:
        """Return the first owner that stores `user`'s program or its tombstone, or else the first that may create it.

        Gateways of release 0.7.0 created programs in a later owner although a former one had kept the ID for a refusal.
        So the search continues after an owner that only may create it.
        """
        if (known := self._known_owners.get(program_id)) is not None:
            return known
        owners, creator = self._layout.list_owners(program_id), None
        if len(owners) == 1:
            return owners[0]
        for shard in owners:
            try:
                if (shard == owners[-1] and creator is None) or await self._is_stored(shard, program_id, user):
                    self._remember_owner(program_id, shard)
                    return shard
            except ProgramMovedError:
                continue
            creator = shard if creator is None else creator
        assert creator is not None
        return creator

    async def _is_stored(self, shard: int, program_id: str, user: str | None) -> bool:
        try:
            await self._call_shard(shard, GetProgram(program_id, user, digest=_PROBE_DIGEST))
        except NotFoundError:
            return False
        except ConflictError:
            pass
        return True

    def _remember_owner(self, program_id: str, shard: int) -> None:
        self._known_owners[program_id] = shard
        if len(self._known_owners) > MAX_KNOWN_OWNER_COUNT:
            self._known_owners.popitem(last=False)
