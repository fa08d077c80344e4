"""The programs of a catalog leader that schedules the whole testbed, and writes their records to its own log."""

import math
from collections.abc import Callable, Sequence

from qlease.catalog.controllers.programs import ProgramReconciler
from qlease.catalog.controllers.shards import ShardFollower, build_lost_program
from qlease.catalog.state.entry import CatalogEntry
from qlease.catalog.state.machine import CatalogState, PutProgram, RemovePrograms, encode_command
from qlease.model.errors import QleaseError
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import LostProgram
from qlease.raft.replica import Replica
from qlease.runtime.rpc.client import RequestClient
from qlease.scheduler.performance.network import IntArray, Network
from qlease.scheduler.placement.affinity import ShardAffinity
from qlease.scheduler.policy import PlacementPolicy
from qlease.scheduler.reservations.program import ScheduledProgram

# The records of released programs are removed with the next admission, or after this long, which saves a log entry.
_REMOVAL_DELAY_S = 0.2


class LeaderReconciler(ProgramReconciler):
    """A program has no record while it is sampled, so a new leader learns of those from the shards."""

    def __init__(
        self,
        layout: Layout,
        replica: Replica,
        state: CatalogState,
        client: RequestClient,
        network: Network,
        policy: PlacementPolicy,
    ) -> None:
        super().__init__(replica.environment, layout, state.users, client, network, policy, set())
        self._replica = replica
        self._state = state
        self._affinity = ShardAffinity(network, layout.shard_count)
        self._released_ids: list[str] = []
        self._removal_due_s = math.inf

    @property
    def is_fetching_sampling_programs(self) -> bool:
        """Whether a reachable shard has reported a sampling program that `sampling` does not count yet."""
        return any(
            progress.is_sampling and program_id not in self.sampling
            for shard in self.shards
            if shard.is_reachable
            for program_id, progress in shard.programs.items()
        )

    def owns_program(self, program_id: str) -> bool:
        return True

    def list_unfinished_programs(self, shard: int, min_age_s: float) -> list[LostProgram]:
        programs = {
            program_id: (program.user, self.read_time_s() - program.age_s, program.demand)
            for program_id, program in self.sampling.list_programs()
            if program_id in self.shards[shard].programs
        }
        for program_id in sorted(self._shard_ids[shard]):
            if (admitted := self.table.programs[program_id]).admitted_at_s <= self.read_time_s() - min_age_s:
                programs[program_id] = admitted.user, admitted.admitted_at_s, admitted.demand
        return [build_lost_program(program_id, *values) for program_id, values in programs.items()]

    def authorize_caller(self, token_hash: bytes | None, user: str) -> None:
        self._state.authorize_caller(token_hash, user)

    def read_records(self, on_ready: Callable[[], None], on_abort: Callable[[], None]) -> None:
        self._replica.read(on_ready, on_abort)

    def commit_admission(
        self,
        programs: Sequence[ScheduledProgram],
        token_hash: bytes | None,
        on_commit: Callable[[], None],
        on_error: Callable[[QleaseError | None], None],
    ) -> None:
        for program in programs:
            if program.id not in self._versions:
                self._write_record(program, self._build_first_record(program))
        self._replica.read(on_commit, lambda: on_error(None))

    def handle_status(self, shard: ShardFollower) -> None:
        super().handle_status(shard)
        for program_id in shard.departed_ids:
            self._remove_sampling_program(program_id)
        for program_id, progress in shard.programs.items():
            if progress.is_sampling and program_id not in self.sampling:
                shard.fetch_demand(program_id, self._add_sampling_program)
        if self.read_time_s() >= self._removal_due_s:
            self._commit_removals()

    def _read_log_time(self) -> int:
        return self._replica.read_log_time()

    def _get_record(self, program_id: str) -> CatalogEntry | None:
        return self._state.programs.get(program_id)

    def _get_affinity(self, program_id: str) -> IntArray | None:
        return self._affinity.get_hop_counts(self._layout.get_shard(program_id)) if program_id else None

    def _write_record(self, program: ScheduledProgram, record: CatalogEntry) -> None:
        self._commit_removals()
        shard = self._get_shard(program.id)
        self._replica.propose(encode_command(PutProgram(record)), lambda _: shard.reconcile_program(record.program_id))

    def _release_programs(self, programs: list[ScheduledProgram], shard: ShardFollower) -> None:
        for program in programs:
            self._forget_program(program)
        self._released_ids += (program.id for program in programs)
        self._removal_due_s = min(self._removal_due_s, self.read_time_s() + _REMOVAL_DELAY_S)

    def _commit_removals(self) -> None:
        if self._released_ids:
            self._replica.propose(encode_command(RemovePrograms(self._released_ids)))
        self._released_ids, self._removal_due_s = [], math.inf
