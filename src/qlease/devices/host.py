"""What a worker provides to its controller and its executor."""

from collections.abc import Callable
from typing import Literal

import msgspec

from qlease.devices.clock import NetworkClock
from qlease.devices.open_report import OpenReport
from qlease.devices.pacing import Pacing
from qlease.devices.pending_rows import ExecutorRows
from qlease.devices.relay_client import RelayClient
from qlease.devices.shard_session import ShardSession
from qlease.devices.timeline import Timeline
from qlease.devices.trace import AnyTrace, PairTrace
from qlease.model.frame import choose_tracking_part
from qlease.model.testbed import Testbed
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import LATENCY_BUCKETS_MS
from qlease.protocol.node import Environment
from qlease.protocol.reports import Lease, RunPlan, format_pair_id

FaultCause = Literal[
    "late_step",
    "lease_expired",
    "peer_restart",
    "backbone_silent",
    "relays_silent",
    "attempt_limit",
    "invalid_plan",
    "shutdown",
]


class Run:
    """One epoch of one program, as leased to this worker. `tracking_worker` evaluates its frame, if it has one."""

    __slots__ = (
        "epoch",
        "has_relaxation",
        "is_active",
        "lease",
        "number",
        "operation_count",
        "program_id",
        "session",
        "tracking_worker",
    )

    def __init__(self, layout: Layout, plan: RunPlan, lease: Lease, session: ShardSession) -> None:
        self.number = plan.run
        self.program_id = plan.program_id
        self.epoch = plan.epoch
        self.operation_count = plan.operation_count
        processors = plan.placement.processors
        tracking_processor = processors[choose_tracking_part(plan.run, len(processors))]
        self.tracking_worker = layout.processor_workers[tracking_processor] if plan.has_frame else None
        self.lease = lease
        self.session = session
        self.is_active = True
        self.has_relaxation = plan.has_relaxation

    def format_pair_id(self, key: int, hop: int, sequence: int) -> str:
        return format_pair_id(self.program_id, self.epoch, self.operation_count, key, hop, sequence)


class DeviceHost:
    """Clocks, leases, relay access and measurements. `fault_run` stops a run here and asks for its rollback."""

    def __init__(
        self,
        environment: Environment,
        layout: Layout,
        testbed: Testbed,
        clocks: tuple[Timeline, NetworkClock],
        relay: RelayClient,
        trace: Callable[[bytes], None] | None,
        fault_run: Callable[[Run, FaultCause], None],
    ) -> None:
        self.layout = layout
        self.testbed = testbed
        self.timeline, self.events = clocks
        self.pacing = Pacing(testbed, layout.settings)
        self.environment = environment
        self.random = environment.random
        self.relay = relay
        self.is_tracing = trace is not None
        self._trace = trace
        self.fault_run = fault_run
        self.runs: dict[int, Run] = {}
        self.sessions: dict[int, ShardSession] = {}
        # The prompt ones of `runs`, each with its `count_prompt_reports`.
        self.prompt_runs: dict[int, int] = {}
        self.executor_rows = ExecutorRows(layout.shard_count, self._find_leased_report)
        self.deferred: dict[int, list[Callable[[], None]]] = {}
        self.on_time_count = self.late_count = self.added_latency_sum_ns = 0
        self.added_latency_counts = [0] * len(LATENCY_BUCKETS_MS)

    def is_run_over(self, run: int) -> bool:
        session = self.sessions.get(run % self.layout.shard_count)
        is_known = session is not None and run < session.next_run and run not in session.missing_runs
        return is_known and run not in self.runs

    def defer(self, run: int, action: Callable[[], None]) -> None:
        """Call `action` when the lease of `run` arrives. Another worker may have received its own lease earlier."""
        if not self.is_run_over(run):
            self.deferred.setdefault(run, []).append(action)

    def date_trace(self, run: Run, time_ns: int) -> tuple[int, int]:
        """Return the first two fields of a `TraceRecord` for declared time `time_ns`."""
        clock_ns = time_ns - self.events.offset_ns
        return clock_ns, clock_ns + run.session.log_offset_ns

    def write_trace(self, record: AnyTrace) -> None:
        if self._trace is not None:
            if isinstance(record, PairTrace):
                record.computed_ns = self.timeline.now_ns
            self._trace(msgspec.msgpack.encode(record))

    def _find_leased_report(self, shard: int) -> OpenReport | None:
        return session.report if (session := self.sessions[shard]).leases else None
