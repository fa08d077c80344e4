"""The replicated record of an unfinished program."""

import msgspec

from qlease.model.program import Demand, Placement
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import PlaceProgram


class CatalogEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    """An admitted program. `placement` is None while it waits, and `version` is 0 until it first starts.

    `shard` stores it. None is the first owner of its ID. `shot_correlation` is as in `PlaceProgram`.

    The other fields are for regional schedulers. That of `region` owns the record, and `revision` changes whenever
    another has written it. The `holders` are the other regions that keep their devices for `placement` or, until the
    last region has them too, for `reserved_placement`. A deadline `is_provisional` until every region has admitted it.
    `commit_timeout_s` is as in `ScheduledProgram`. A program that `is_adopted` was never checked against its quota.
    """

    program_id: str
    user: str
    demand: Demand
    admitted_at_s: float
    version: int = 0
    placement: Placement | None = None
    delay_allowance_ns: int = 0
    shard: int | None = None
    region: int = 0
    revision: int = 0
    holders: tuple[int, ...] = ()
    reserved_placement: Placement | None = None
    commit_timeout_s: float = 0.0
    is_provisional: bool = False
    is_sampling: bool = False
    is_adopted: bool = False
    shot_correlation: float | msgspec.UnsetType = msgspec.UNSET

    def get_shard(self, layout: Layout) -> int:
        return layout.list_owners(self.program_id)[0] if self.shard is None else self.shard

    def build_request(self) -> PlaceProgram:
        return PlaceProgram(
            self.program_id, self.version, self.placement, self.delay_allowance_ns, self.shot_correlation
        )
