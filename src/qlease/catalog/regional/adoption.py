"""Gives a region to each program that a shard stores and no record names, and reports a rebuilt shard's losses."""

import functools
import logging

from qlease.catalog.controllers.shards import ShardFollower, build_lost_program
from qlease.catalog.state.entry import CatalogEntry
from qlease.catalog.state.machine import CatalogState, encode_command
from qlease.catalog.state.regions import AdoptRecord
from qlease.model.time_units import MICROSECOND, SECOND
from qlease.protocol.catalog_api import ADMISSION_LAPSE_S
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import LostProgram, ProgramDemand, ProgramProgress
from qlease.protocol.scheduler_choice import find_home_region
from qlease.raft.replica import Replica

_logger = logging.getLogger(__name__)


class OrphanMonitor:
    """The `ShardListener` of a leader that does not schedule."""

    def __init__(self, replica: Replica, state: CatalogState, layout: Layout) -> None:
        self._replica = replica
        self._state = state
        self._layout = layout
        self._unknown_ids: list[set[str]] = [set() for _ in range(layout.shard_count)]

    def handle_status(self, shard: ShardFollower) -> None:
        """A scheduler may have seen a program end after this status was built, so only the next proves an orphan.

        The record of an early admission follows its placement, whose version is the log time of that admission.
        """
        time_us = self._replica.read_log_time() // MICROSECOND
        lapse_us = 1e6 * ADMISSION_LAPSE_S * max(self._layout.testbed.time_scale, 1.0)
        unknown_ids = {
            program_id
            for program_id, progress in shard.programs.items()
            if program_id not in self._state.programs and abs(time_us - progress.placement_version) > lapse_us
        }
        for program_id in sorted(unknown_ids & self._unknown_ids[shard.index]):
            shard.fetch_demand(program_id, functools.partial(self._adopt_program, shard))
        self._unknown_ids[shard.index] = unknown_ids

    def list_unfinished_programs(self, shard: int, min_age_s: float) -> list[LostProgram]:
        max_time_s = self._replica.read_log_time() / SECOND - min_age_s
        return [
            build_lost_program(record.program_id, record.user, record.admitted_at_s, record.demand)
            for record in self._state.programs.values()
            if record.get_shard(self._layout) == shard and record.admitted_at_s <= max_time_s
        ]

    def owns_program(self, program_id: str) -> bool:
        return False

    def get_committed_record(self, program_id: str) -> None:
        return None

    def handle_demand(self, progress: ProgramProgress, demand: ProgramDemand) -> None:
        raise AssertionError(f"program {progress.program_id} is reconciled by its region")

    def _adopt_program(self, shard: ShardFollower, program_id: str, demand: ProgramDemand) -> None:
        _logger.info("adopting program %s", program_id)
        progress, time_ns = shard.programs[program_id], self._replica.read_log_time()
        version = progress.placement_version and max(progress.placement_version + 1, time_ns // MICROSECOND)
        record = CatalogEntry(
            program_id,
            demand.user,
            demand.demand,
            time_ns / SECOND - progress.is_sampling * demand.age_s,
            version,
            shard=shard.index,
            region=find_home_region(self._layout, program_id, demand.demand),
            is_sampling=progress.is_sampling,
            is_adopted=not progress.is_sampling,
        )
        self._replica.propose(encode_command(AdoptRecord(record)))
