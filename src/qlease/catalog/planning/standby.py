"""A follower's copy of the running programs' load, with which it plans for the leader and takes over from it."""

from collections import deque
from typing import NamedTuple

from qlease.catalog.messages import (
    MAX_HINT_AGE_NS,
    LeaderHints,
    PlanItem,
    PlanRequest,
    PlanResponse,
    StandbyReady,
    send_message,
)
from qlease.catalog.planning.delegation import is_planning_delegated
from qlease.catalog.planning.tasks import advance_task
from qlease.catalog.refusal_log import RefusalLog
from qlease.catalog.state.machine import CatalogEntry, CatalogState
from qlease.model.errors import ProgramRefusedError
from qlease.model.program import Demand
from qlease.model.time_units import SECOND
from qlease.protocol.layout import Layout
from qlease.raft.replica import Replica
from qlease.raft.service import GetReplicaStatus
from qlease.runtime.rpc.requests import encode_request
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import Network
from qlease.scheduler.placement.affinity import ShardHomes
from qlease.scheduler.placement.planner import Plan, Steps, measure_placement, plan_program
from qlease.scheduler.policy import PlacementPolicy
from qlease.scheduler.reservations.dispatch import PROPOSAL_LIFETIME_S

# A follower that has applied this many entries fewer than the leader is not ready.
_MAX_LAG_ENTRY_COUNT = 100
_RECORDS_PER_STEP = 16
# A follower contacts each shard leader once per this many hints, which is well within a connection's idle timeout.
_CONTACT_CYCLE_LENGTH = 30


class _RunningProgram(NamedTuple):
    record: CatalogEntry
    plan: Plan


class _OwnProposal(NamedTuple):
    demand: Demand
    plan: Plan
    expiry_ns: int


class Standby:
    """The load sums the replicated placements, and this follower's own proposals until the log holds them."""

    def __init__(
        self, replica: Replica, state: CatalogState, layout: Layout, network: Network, policy: PlacementPolicy
    ) -> None:
        self.refusal_log = RefusalLog()
        self._replica = replica
        self._environment = replica.environment
        self._state = state
        self._network = network
        self._layout = layout
        self._policy = policy
        self._homes = ShardHomes(network, layout.shard_count)
        self._load = Load(network)
        self._running: dict[str, _RunningProgram] = {}
        self._proposals: dict[str, _OwnProposal] = {}
        self._applied_index = self._hint_count = 0
        self._tasks: deque[Steps[None]] = deque()
        self._hints, self._hints_expiry_ns = LeaderHints(), 0

    def get_hints(self) -> LeaderHints:
        return self._hints if self._environment.read_clock() < self._hints_expiry_ns else LeaderHints()

    def find_plan(self, record: CatalogEntry) -> Plan | None:
        """Return the measured placement of `record`, if this follower has it."""
        known = self._running.get(record.program_id)
        if known is None or (known.record.demand, known.plan.placement) != (record.demand, record.placement):
            return None
        return known.plan

    def handle_hints(self, leader: str, hints: LeaderHints) -> None:
        """Keep `hints`. On a large testbed, also prepare to plan and to take over."""
        self._hints = hints
        self.refusal_log.merge_refusals(hints.recent_refusals)
        self._hints_expiry_ns = self._environment.read_clock() + self._network.testbed.scale_host_duration(
            MAX_HINT_AGE_NS
        )
        if not is_planning_delegated(self._network):
            return
        self._contact_shard_leaders(sorted(hints.shard_leaders))
        if self._replica.applied_index + _MAX_LAG_ENTRY_COUNT >= hints.applied_index:
            self._tasks.append(self._report_ready(leader))

    def handle_request(self, leader: str, request: PlanRequest) -> None:
        self._tasks.append(self._answer_request(leader, request))

    def run_step(self) -> bool:
        """Run one step of the oldest task, if any, and return whether more follow."""
        if self._tasks and not advance_task(self._tasks[0]):
            self._tasks.popleft()
        return bool(self._tasks)

    def _contact_shard_leaders(self, leaders: list[str]) -> None:
        """Keep connections open, so that a takeover does not start with a handshake per shard."""
        self._hint_count += 1
        for name in leaders[self._hint_count % _CONTACT_CYCLE_LENGTH :: _CONTACT_CYCLE_LENGTH]:
            self._environment.send(name, encode_request(0, GetReplicaStatus()))

    def _report_ready(self, leader: str) -> Steps[None]:
        yield from self._update_load()
        send_message(self._environment, leader, StandbyReady())

    def _answer_request(self, leader: str, request: PlanRequest) -> Steps[None]:
        exclusions = (request.excluded_processors, request.excluded_links)
        if exclusions != (self._network.excluded_processors, self._network.excluded_links):
            self._network = Network(self._network.model, *exclusions)
        yield from self._update_load()
        plans: list[Plan | None] = []
        for item in request.items:
            if plans:
                yield
            plans.append((yield from self._propose_plan(item, request.avoided_processors)))
        send_message(self._environment, leader, PlanResponse(request.id, plans))

    def _propose_plan(self, item: PlanItem, avoided_processors: list[int]) -> Steps[Plan | None]:
        network, load = self._network, self._load
        self._drop_proposal(item.program_id)
        free = (network.data_qubits - load.data_qubits).clip(min=0)
        if item.demand.pinned_processors is None:
            free[avoided_processors] = -1
        home = self._homes.get_hop_counts(self._layout.get_shard(item.program_id))
        try:
            plan = yield from plan_program(self._policy, network, item.demand, load, free, home)
        except ProgramRefusedError:
            return None
        if not item.is_tentative:
            expiry_ns = self._environment.read_clock() + network.testbed.scale_host_duration(
                PROPOSAL_LIFETIME_S * SECOND
            )
            self._proposals[item.program_id] = _OwnProposal(item.demand, plan, expiry_ns)
            load.add_footprint(plan.footprint, 1.0)
        return plan

    def _update_load(self) -> Steps[None]:
        records, running, now_ns = self._state.programs, self._running, self._environment.read_clock()
        for program_id in [key for key, proposal in self._proposals.items() if proposal.expiry_ns < now_ns]:
            self._drop_proposal(program_id)
        if self._applied_index == self._replica.applied_index:
            return
        self._applied_index = self._replica.applied_index
        for program_id in [key for key in running if key not in records]:
            self._load.add_footprint(running.pop(program_id).plan.footprint, 1.0, -1)
        changed = [
            record
            for key, record in records.items()
            if (running[key].record is not record if key in running else record.placement is not None)
        ]
        for count, record in enumerate(changed, 1):
            yield from self._update_program(record)
            if count % _RECORDS_PER_STEP == 0:
                yield

    def _update_program(self, record: CatalogEntry) -> Steps[None]:
        program_id, plan = record.program_id, self.find_plan(record)
        if plan is None and program_id in self._running:
            self._load.add_footprint(self._running.pop(program_id).plan.footprint, 1.0, -1)
        if record.placement is None:
            return
        proposal = self._proposals.get(program_id)
        if (
            plan is None
            and proposal
            and (proposal.demand, proposal.plan.placement) == (record.demand, record.placement)
        ):
            plan = self._proposals.pop(program_id).plan
        elif plan is None:
            self._drop_proposal(program_id)
            plan = yield from measure_placement(self._network, record.demand, record.placement)
            self._load.add_footprint(plan.footprint, 1.0)
        self._running[program_id] = _RunningProgram(record, plan)

    def _drop_proposal(self, program_id: str) -> None:
        if (proposal := self._proposals.pop(program_id, None)) is not None:
            self._load.add_footprint(proposal.plan.footprint, 1.0, -1)
