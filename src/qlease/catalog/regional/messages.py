"""The one call between a region's node and the catalog's leader."""

import zlib

import msgspec

from qlease.catalog.planning.reports import Backlog, ClusterConditions, DeviceLoads, DeviceState, ProgramCounts
from qlease.catalog.state.entry import CatalogEntry
from qlease.catalog.state.regions import AdmissionOutcome
from qlease.model.time_units import MILLISECOND
from qlease.protocol.catalog_api import CatalogRequest, User
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import PlaceProgram

# A scheduler calls at least this often. The leader replaces it after this many of its own ticks without a call.
SYNC_INTERVAL_NS = 100 * MILLISECOND
MAX_SILENT_TICK_COUNT = 3
# From the failure of a scheduler until its successor decides: those ticks, and the restoration of its table.
TAKEOVER_NS = 1000 * MILLISECOND

# By user, the usage of the account for long programs, and of that for short ones.
Usage = tuple[dict[str, float], dict[str, float]]


class RegionReport(msgspec.Struct, frozen=True):
    """The last two fields are large, and are in only some of the reports."""

    backlog: Backlog
    counts: ProgramCounts
    loads: DeviceLoads | None = None
    usage_s: Usage | None = None


class SyncRegion(CatalogRequest, frozen=True, kw_only=True):
    """-> RegionUpdate if `session` schedules the sender's region, and otherwise the node that does, or None.

    An `epoch` of 0 offers to take the region over. `batch` is an encoded `RegionBatch`.
    The `known_` fields are from the last update.
    """

    session: int
    layout_digest: int
    epoch: int = 0
    batch: bytes | None = None
    report: RegionReport | None = None
    known_revision: int = -1
    known_user_version: int = -1
    known_tick: int = 0
    known_device_version: int = -1


class RegionUpdate(msgspec.Struct, frozen=True, kw_only=True):
    """The state after the batch `sequence`, at log time `time_ns`. A field that is None has not changed.

    `records` are the region's own with a later revision, or at first all that it owns or holds. `holds` has the present
    placement of each that it holds. `other_counts` has the other regions' unfinished programs of users with a quota.
    `other_backlog` and `other_usage_s` are the sums of the others' reports, and answer a report with that part.
    So do the `idle_regions`, in which no program waits.
    """

    epoch: int
    sequence: int
    outcomes: list[AdmissionOutcome]
    time_ns: int
    revision: int
    records: list[CatalogEntry]
    holds: list[PlaceProgram]
    renewed_ids: list[str]
    other_counts: dict[str, int]
    user_version: int
    users: list[User] | None
    device_version: int
    devices: DeviceState | None
    tick: int
    conditions: ClusterConditions | None
    other_backlog: Backlog | None
    other_usage_s: Usage | None
    idle_regions: list[int]


def compute_layout_digest(layout: Layout) -> int:
    """Return a digest of what a scheduler and the leader must agree on."""
    return zlib.crc32(msgspec.msgpack.encode((layout.processor_regions, layout.shard_count, layout.testbed_version)))
