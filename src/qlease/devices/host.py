"""What a worker provides to the devices that it hosts."""

from collections.abc import Callable
from random import Random
from typing import Any, Final

import msgspec

from qlease.devices.backpressure import Backpressure
from qlease.devices.events import EventQueue
from qlease.devices.herald_copier import HeraldCopier
from qlease.devices.messages import Offer
from qlease.devices.pacing import MAX_STALL_NS, Pacing
from qlease.devices.relay_client import RelayClient
from qlease.devices.shard_session import ShardSession
from qlease.devices.throttle import Throttle
from qlease.devices.timeline import Timeline
from qlease.devices.trace import AnyTrace, PairTrace
from qlease.devices.turns import INITIAL_WAIT_NS
from qlease.ledger.finality import compute_timeouts
from qlease.model.frame import choose_tracking_part
from qlease.model.testbed import Testbed
from qlease.protocol.herald_copies import compute_retention_ns
from qlease.protocol.layout import Layout
from qlease.protocol.ledger_api import LATENCY_BUCKETS_MS
from qlease.protocol.report_codec import pack_heralds
from qlease.protocol.reports import HeraldReport, Lease, RunPlan, format_pair_id

# An attempt's ID within a worker is `run << KEY_BITS | key`.
KEY_BITS: Final = 40

# A worker spaces its bookings until it has fallen behind the real clock at this share of the samples.
LATE_SAMPLE_SHARE = 1 / 12
LAG_THROTTLE_STEP = 0.04

# Sends a `LinkMessage` to one device.
Sender = Callable[[Any], None]


class Run:
    """One epoch of one program, as leased to this worker. `lease` arrived at network time `leased_ns`.

    `tracking_worker` evaluates its frame, if it has one. With `is_urgent`, its operations wait for bits.
    `mean_wait_ns` is a moving average of their waits for a pair. A pair whose slot returns by a message counts as 0,
    because any delay of that message idles its link. A local operation is in progress until `busy_until_ns`.
    """

    __slots__ = (
        "backpressure",
        "busy_until_ns",
        "epoch",
        "has_relaxation",
        "is_active",
        "is_urgent",
        "lease",
        "leased_ns",
        "mean_wait_ns",
        "number",
        "operation_count",
        "processors",
        "program_id",
        "session",
        "tracking_worker",
    )

    def __init__(self, layout: Layout, plan: RunPlan, lease: Lease, session: ShardSession, leased_ns: int) -> None:
        self.number = plan.run
        self.program_id = plan.program_id
        self.epoch = plan.epoch
        self.operation_count = plan.operation_count
        self.processors = processors = plan.placement.processors
        tracking_processor = processors[choose_tracking_part(plan.run, len(processors))]
        self.tracking_worker = layout.processor_workers[tracking_processor] if plan.has_frame else None
        self.lease = lease
        self.leased_ns = leased_ns
        self.session = session
        self.mean_wait_ns = INITIAL_WAIT_NS
        self.busy_until_ns = 0
        self.backpressure = Backpressure()
        self.is_active = True
        self.is_urgent = plan.is_urgent
        self.has_relaxation = plan.has_relaxation

    def format_pair_id(self, key: int, hop: int, sequence: int) -> str:
        return format_pair_id(self.program_id, self.epoch, self.operation_count, key, hop, sequence)


class DeviceHost:
    """Clocks, leases, relay access and measurements. `fault_run` stops a run here and asks for its rollback.

    `trace_count` records have followed the first herald of the present turn.
    """

    def __init__(
        self,
        layout: Layout,
        testbed: Testbed,
        clocks: tuple[Timeline, EventQueue, Pacing],
        random: Random,
        relay: RelayClient,
        trace: Callable[[bytes], None] | None,
        fault_run: Callable[[Run], None],
    ) -> None:
        self.layout = layout
        self.testbed = testbed
        self.timeline, self.events, self.pacing = clocks
        self.random = random
        self.relay = relay
        self.throttle = Throttle(LAG_THROTTLE_STEP, LATE_SAMPLE_SHARE)
        self.is_tracing = trace is not None
        self._trace = trace
        self.fault_run = fault_run
        self.events.handle_jump = self._fault_relaxing_runs
        self.runs: dict[int, Run] = {}
        self.sessions: dict[int, ShardSession] = {}
        self.deferred: dict[int, list[Callable[[], None]]] = {}
        sweep_ns = compute_timeouts(testbed, layout.settings).sweep_ns
        self.copier = HeraldCopier(self.timeline, relay, sweep_ns, compute_retention_ns(layout.testbed))
        self.trace_count = 0
        self.on_time_count = self.late_count = self.added_latency_sum_ns = 0
        self.added_latency_counts = [0] * len(LATENCY_BUCKETS_MS)

    def _fault_relaxing_runs(self) -> None:
        """End the runs before a jump of network time, which their qubits would otherwise spend idle."""
        for run in [run for run in self.runs.values() if run.has_relaxation]:
            self.fault_run(run)

    def record_late_correction(self) -> None:
        """Allow for the longest stall, so the next epoch gets more real time even if the cause is unmeasured."""
        self.late_count += 1
        self.pacing.stall_ns = MAX_STALL_NS

    def copy_herald(
        self, run: Run, row: bytes, birth_us: int, number: int, origin: tuple[int, int] | None = None
    ) -> None:
        """Have this turn send the report row of a herald to the relays.

        `origin` is the worker and the incarnation that assigned `number`, by default the present ones.
        """
        if not self.copier.pending:
            self.trace_count = 0
        shard = run.number % self.layout.shard_count
        self.copier.add_herald(run.session, shard, origin or run.session.identity, number, row, birth_us)

    def copy_offered_herald(self, run: Run, offer: Offer) -> None:
        """Copy the herald of a pair that this worker is about to use. Its generator may never learn of the birth."""
        birth_us, origin = offer.birth_ns // 1000, (self.layout.link_workers[offer.link], offer.incarnation)
        (row,) = pack_heralds(
            [HeraldReport(run.number, offer.key, offer.hop, offer.sequence, offer.link, birth_us, False)]
        )
        self.copy_herald(run, row, birth_us, offer.reserved_number, origin)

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
            self.trace_count += 1
            self._trace(msgspec.msgpack.encode(record))
