"""Answers admissions and estimates, and keeps a dispatcher's inputs current."""

import functools
from collections import Counter, deque
from collections.abc import Callable, Sequence
from typing import Any

import msgspec
import numpy as np

from qlease.catalog.controllers.programs import ProgramReconciler
from qlease.catalog.planning.decisions import DecisionQueue
from qlease.catalog.planning.reports import Backlog, ClusterConditions, DeviceLoads, DeviceState, ProgramCounts
from qlease.catalog.refusal_log import RefusalLog
from qlease.model.errors import ProgramRefusedError, QleaseError
from qlease.model.program import Demand
from qlease.model.steps import Steps, run_steps
from qlease.model.time_units import MICROSECOND, SECOND
from qlease.protocol.catalog_api import (
    AdmitBatch,
    AdmitProgram,
    BatchMember,
    CatalogRequest,
    CheckAdmission,
    EstimateProgram,
)
from qlease.protocol.layout import Layout
from qlease.protocol.node import Environment
from qlease.protocol.storage_usage import estimate_disk_bytes
from qlease.raft.service import fail_on_error
from qlease.runtime.rpc.requests import Reply
from qlease.scheduler.admission.conditions import estimate_circuit_bytes
from qlease.scheduler.admission.decision import Admission
from qlease.scheduler.performance.footprint import Footprint
from qlease.scheduler.performance.network import Network
from qlease.scheduler.reservations.program import ScheduledProgram

# Goodput is taken as the capacity once the cluster has been saturated for this many ticks.
_SATURATED_TICK_COUNT = 8
# The cluster is saturated when the running programs could keep this share of the link time busy, or fill this share of
# the running limit while others wait.
_SATURATED_SHARE = 0.8
# A larger submission waits for the first status of its shards, which tells how much memory they have left.
_MAX_UNMEASURED_BYTES = 8 << 20
# The demands of a batch are decoded at once up to this size, which takes about a millisecond.
_MAX_INLINE_DEMAND_BYTES = 64 << 10


class ReceivedBatch(CatalogRequest, frozen=True, tag="AdmitBatch"):
    """An `AdmitBatch` whose `demands` are still encoded, because they may have a million edges in all."""

    members: list[BatchMember]
    user: str
    demands: list[msgspec.Raw]
    caller_token_hash: bytes | None = None

    def decode_demands(self) -> Steps[AdmitBatch]:
        demands = []
        for encoded in self.demands:
            demands.append(msgspec.msgpack.decode(encoded, type=Demand))
            yield
        return AdmitBatch(self.members, self.user, demands, self.caller_token_hash)


ReceivedRequest = CheckAdmission | AdmitProgram | ReceivedBatch | EstimateProgram
_AdmissionRequest = CheckAdmission | AdmitProgram | AdmitBatch


class Scheduler:
    """Schedules the whole testbed, or one region. It learns of the end of a program within `status_delay_ns`.

    `is_awaiting_measurement` tells whether a program's admission lacks an input that its host has yet to measure.
    `other_backlog` is that of the other regions.
    """

    def __init__(
        self,
        environment: Environment,
        layout: Layout,
        reconciler: ProgramReconciler,
        refusal_log: RefusalLog,
        status_delay_ns: int,
        is_awaiting_measurement: Callable[[ScheduledProgram], bool],
    ) -> None:
        self.reconciler = reconciler
        self.admission = Admission(reconciler.dispatcher, layout.shard_count, reconciler.memory)
        self.decisions = DecisionQueue(environment, reconciler, self.admission, refusal_log)
        self.other_backlog = Backlog()
        self._environment = environment
        self._layout = layout
        self._status_delay_ns = status_delay_ns
        self._is_awaiting_measurement = is_awaiting_measurement
        self._devices = DeviceState()
        self._saturated_tick_count = 0
        # The sender and the request ID of each admission or estimate that waits for its task.
        self._queued_calls: set[tuple[str, int]] = set()
        # A user at their quota may have seen a program finish before the scheduler has, so the decision waits until the
        # given monotonic time.
        self._held_admissions: deque[tuple[int, _AdmissionRequest, Reply]] = deque()

    def handle_request(self, request: ReceivedRequest, reply: Reply) -> None:
        if isinstance(request, EstimateProgram):
            add_task = functools.partial(self.decisions.estimate_program, request.user, request.demand)
            self._queue_call(reply, add_task, reply.send)
        elif not isinstance(request, ReceivedBatch):
            self._accept_admission(request, reply)
        elif sum(map(len, request.demands)) <= _MAX_INLINE_DEMAND_BYTES:
            self._accept_admission(run_steps(request.decode_demands()), reply)
        else:
            add_task = functools.partial(self.decisions.run_slowly, request.user, request.decode_demands())
            self._queue_call(reply, add_task, functools.partial(self._accept_admission, reply=reply))

    def advance(self) -> int:
        """Run some steps of the tasks. Return the monotonic time of the next work."""
        read_clock, held = self._environment.read_clock, self._held_admissions
        while held and held[0][0] <= read_clock():
            _, request, reply = held.popleft()
            with fail_on_error(reply):
                self._handle_admission(request, reply, was_held=True)
        self.decisions.run_tasks()
        if self.decisions.has_work:
            return read_clock() + MICROSECOND
        return held[0][0] if held else read_clock() + SECOND

    def apply_conditions(self, cluster: ClusterConditions, elapsed_s: float) -> None:
        """Run one tick. Timeouts of programs advance by `elapsed_s`."""
        reconciler, dispatcher, conditions = self.reconciler, self.reconciler.dispatcher, self.admission.conditions
        dispatcher.network.model.first_link_fidelities.update(cluster.first_link_fidelities or {})
        capacity = dispatcher.capacity
        capacity.running_limit = capacity.compute_share(cluster.running_limit)
        if cluster.is_backbone_overloaded is not None:
            capacity.crossing.update_limit(cluster.is_backbone_overloaded)
        if cluster.should_shed:
            dispatcher.shed_programs(reconciler.read_time_s())
        dispatcher.priority_offsets.update_offsets()
        backlog, sampler_count = self.measure_backlog(), max(len(self._layout.list_samplers()), 1)
        backlog.add_backlog(self.other_backlog)
        conditions.free_disk_bytes, conditions.disk_copy_count = cluster.free_disk_bytes, cluster.disk_copy_count
        conditions.reserved_disk_bytes = backlog.disk_bytes
        conditions.sampler_backlogs_s = {user: cost / sampler_count for user, cost in backlog.sampling_costs_s.items()}
        conditions.sampling_counts = Counter(backlog.sampling_counts)
        conditions.commit_latency_ns = cluster.commit_latency_ns
        conditions.capacity = self._measure_capacity(cluster)
        if not cluster.is_isolated:
            reconciler.timeouts.fail_overdue_programs(elapsed_s)
        dispatcher.avoided_processors = cluster.avoided_processors
        reconciler.needs_dispatch = True

    def set_devices(self, devices: DeviceState) -> None:
        if devices == self._devices:
            return
        previous, self._devices, reconciler = self._devices, devices, self.reconciler

        def can_continue(program_id: str, footprint: Footprint) -> bool:
            if not devices.shard_exclusions:
                return False
            processors, links = devices.shard_exclusions[reconciler.get_shard_index(program_id)]
            return processors.isdisjoint(footprint.processors.tolist()) and links.isdisjoint(
                footprint.resources.tolist()
            )

        network = reconciler.dispatcher.network
        if devices.excluded != previous.excluded:
            network = Network(network.model, *devices.excluded)
        reconciler.dispatcher.set_network(network, reconciler.read_time_s(), can_continue)
        reconciler.needs_dispatch = True

    def measure_backlog(self) -> Backlog:
        sampling = self.reconciler.sampling
        programs = [program for program in self.reconciler.table.programs.values() if not program.is_foreign]
        disk_bytes = estimate_disk_bytes([program.demand for program in programs] + sampling.list_demands())
        return Backlog(disk_bytes + estimate_circuit_bytes(programs), sampling.sum_costs_s(), dict(sampling.counts))

    def count_programs(self) -> ProgramCounts:
        table = self.reconciler.table
        foreign_counts = Counter(program.user for program in table.list_running() if program.is_foreign)
        return ProgramCounts(
            table.active_counts - foreign_counts,
            table.running_counts - foreign_counts,
            sum(
                program.blocker is not None and program.blocker.resource == "devices"
                for program in table.list_waiting()
            ),
            self.decisions.refusal_counts,
        )

    def measure_loads(self) -> DeviceLoads:
        """A link between two regions counts for that of its first end."""
        table, network = self.reconciler.table, self.reconciler.dispatcher.network
        load, processors = table.running_load, network.own_processors
        links = np.flatnonzero(np.isin(network.link_ends[:, 0], processors))
        counts = Counter(
            index for item in table.list_running() if item.plan for index in item.plan.placement.processors
        )
        return DeviceLoads(
            links.tolist(),
            load.utilization[links].clip(min=0).tolist(),
            load.backlog_s[links].clip(min=0).tolist(),
            processors.tolist(),
            load.data_qubits[processors].tolist(),
            [counts[index] for index in processors.tolist()],
        )

    def _measure_capacity(self, cluster: ClusterConditions) -> float | None:
        """Return the smoothed goodput of this scheduler's programs while links or workers are saturated."""
        if cluster.goodput is None:
            return None
        capacity, table = self.reconciler.dispatcher.capacity, self.reconciler.table
        loads = table.running_load.utilization[self.reconciler.dispatcher.network.own_links]
        # Between a program's end and its successor's start, the dispatcher is not full.
        is_at_limit = table.waiting_count > 0 and table.running_count >= _SATURATED_SHARE * capacity.running_limit
        is_full = capacity.check_running_count() is not None
        is_saturated = float(loads.clip(max=1).sum()) > _SATURATED_SHARE * len(loads) or is_full or is_at_limit
        self._saturated_tick_count = self._saturated_tick_count + 1 if is_saturated else 0
        if self._saturated_tick_count < _SATURATED_TICK_COUNT:
            return None
        goodput = cluster.goodput * min(table.running_count / max(cluster.running_count, 1), 1)
        return 0.8 * (self.admission.conditions.capacity or goodput) + 0.2 * goodput

    def _accept_admission(self, request: _AdmissionRequest, reply: Reply) -> None:
        if self.admission.exceeds_quota(request.user, len(request.members) if isinstance(request, AdmitBatch) else 1):
            self._hold_admission(request, reply)
        else:
            with fail_on_error(reply):
                self._handle_admission(request, reply, was_held=False)

    def _hold_admission(self, request: _AdmissionRequest, reply: Reply) -> None:
        self._held_admissions.append((self._environment.read_clock() + self._status_delay_ns, request, reply))

    def _handle_admission(self, request: _AdmissionRequest, reply: Reply, *, was_held: bool) -> None:
        if isinstance(request, CheckAdmission):
            self.decisions.check_admission(request.user, request.may_be_short)
            reply.send(None)
            return
        reconciler, programs = self.reconciler, _list_programs(request)

        def send_placements() -> None:
            placements = list(filter(None, map(reconciler.find_first_placement, programs)))
            reply.send(next(iter(placements), None) if isinstance(request, AdmitProgram) else placements)

        def handle_error(error: QleaseError | None) -> None:
            if error is None:
                reply.redirect(None)
            elif error.resource == "quota" and not was_held:
                self._hold_admission(request, reply)
            else:
                self.decisions.record_refusal(request.user, error)
                reply.fail(error)

        def commit_programs(_: object) -> None:
            version = request.credential_version if isinstance(request, AdmitProgram) else None
            if version is not None and reconciler.admit_early(programs[0], version):
                send_placements()
                return
            # The later programs of a batch are placed while its admission commits, so they are in the next entry.
            read_again = functools.partial(reconciler.read_records, send_placements, lambda: reply.redirect(None))
            on_commit = read_again if len(programs) > 1 else send_placements
            reconciler.commit_admission(programs, request.caller_token_hash, on_commit, handle_error)

        if self._is_awaiting_measurement(programs[0]) or self._is_memory_unknown(programs):
            reply.redirect(None)
        else:
            reconciler.authorize_caller(request.caller_token_hash, request.user)
            self._queue_call(reply, functools.partial(self.decisions.admit_program, programs), commit_programs)

    def _is_memory_unknown(self, programs: Sequence[ScheduledProgram]) -> bool:
        is_large = sum(program.memory_bytes for program in programs) > _MAX_UNMEASURED_BYTES
        return is_large and not all(self.reconciler.memory.is_measured(self._layout.get_shard(p.id)) for p in programs)

    def _queue_call(
        self, reply: Reply, add_task: Callable[[Callable[[Any], None]], None], send_result: Callable[[Any], None]
    ) -> None:
        """Ignore the retransmission of a queued request, so that a backlog does not multiply itself."""

        def finish_call(result: object) -> None:
            self._queued_calls.discard(call)
            if isinstance(result, ProgramRefusedError):
                reply.fail(result)
            else:
                send_result(result)

        if (call := (reply.sender, reply.request_id)) not in self._queued_calls:
            add_task(finish_call)
            self._queued_calls.add(call)


def _list_programs(request: AdmitProgram | AdmitBatch) -> list[ScheduledProgram]:
    if isinstance(request, AdmitProgram):
        rows = [(request.program_id, request.demand, request.memory_bytes)]
    else:
        rows = [(item.program_id, request.demands[item.demand_index], item.memory_bytes) for item in request.members]
    return [ScheduledProgram(key, request.user, demand, 0.0, memory_bytes=size) for key, demand, size in rows]
