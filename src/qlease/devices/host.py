"""What a worker provides to the devices that it hosts."""

from collections.abc import Callable
from random import Random
from typing import Final

import msgspec

from qlease.devices.latency import RoundTripEstimator
from qlease.devices.messages import LinkMessage
from qlease.devices.relay_client import RelayClient
from qlease.devices.shard_session import ShardSession
from qlease.devices.throttle import Throttle
from qlease.devices.timeline import Timeline
from qlease.devices.trace import TraceRecord
from qlease.model.layout import Layout
from qlease.model.ledger_api import LATENCY_BUCKETS_MS
from qlease.model.node import MICROSECOND
from qlease.model.reports import Lease, RunPlan, format_pair_id
from qlease.model.testbed import Testbed
from qlease.model.timing import compute_runtime_delays

# An attempt's ID within a worker is `run << KEY_BITS | key`.
KEY_BITS: Final = 40

# A worker closes calendar periods until its timers run late at this share of the samples.
LATE_SAMPLE_SHARE = 1 / 12
LAG_THROTTLE_STEP = 0.33

# Sends a message to one device, to arrive after the given nanoseconds.
Sender = Callable[[int, LinkMessage], None]


class Run:
    """One epoch of one program, as leased to this worker. `lease` arrived at `leased_ns`."""

    __slots__ = (
        "epoch",
        "is_active",
        "lease",
        "leased_ns",
        "number",
        "operation_count",
        "processors",
        "program_id",
        "session",
    )

    def __init__(self, plan: RunPlan, lease: Lease, session: ShardSession, leased_ns: int) -> None:
        self.number = plan.run
        self.program_id = plan.program_id
        self.epoch = plan.epoch
        self.operation_count = plan.operation_count
        self.processors = plan.placement.processors
        self.lease = lease
        self.leased_ns = leased_ns
        self.session = session
        self.is_active = True

    def format_pair_id(self, key: int, hop: int, sequence: int) -> str:
        return format_pair_id(self.program_id, self.epoch, self.operation_count, key, hop, sequence)


class DeviceHost:
    """Clock, leases, relay access and measurements."""

    def __init__(
        self,
        layout: Layout,
        timeline: Timeline,
        random: Random,
        relay: RelayClient,
        trace: Callable[[bytes], None] | None,
        fault_run: Callable[[Run], None],
    ) -> None:
        self.layout = layout
        self.testbed = Testbed(layout.testbed)
        self.timeline = timeline
        self.random = random
        self.relay = relay
        self.delays = compute_runtime_delays(self.testbed, layout.settings)
        self.margin_ns = self.delays.margin_ns
        # By link, for the links whose other end is on another worker.
        self.link_latencies: dict[int, RoundTripEstimator] = {}
        # An idle worker's events are up to one tick late.
        max_lag_ns = self.testbed.scale(layout.settings.worker_tick_us * MICROSECOND) + self.margin_ns // 8
        self.throttle = Throttle(max_lag_ns, LAG_THROTTLE_STEP, LATE_SAMPLE_SHARE)
        self.is_tracing = trace is not None
        self._trace = trace
        # Stops a run here and asks its shard for a rollback.
        self.fault_run = fault_run
        self.runs: dict[int, Run] = {}
        self.sessions: dict[int, ShardSession] = {}
        self.deferred: dict[int, list[Callable[[], None]]] = {}
        self.on_time_count = self.late_count = 0
        self.added_latency_counts = [0] * len(LATENCY_BUCKETS_MS)

    def get_transit_ns(self, link: int) -> int:
        """Return the measured time that the network adds to a message from one end of `link` to the other."""
        latency = self.link_latencies.get(link)
        return latency.round_trip_ns >> 1 if latency else 0

    def is_run_over(self, run: int) -> bool:
        session = self.sessions.get(run % self.layout.shard_count)
        is_known = session is not None and run < session.next_run and run not in session.missing_runs
        return is_known and run not in self.runs

    def defer(self, run: int, action: Callable[[], None]) -> None:
        """Call `action` when the lease of `run` arrives. Another worker may have received its own lease earlier."""
        if not self.is_run_over(run):
            self.deferred.setdefault(run, []).append(action)

    def write_trace(self, record: TraceRecord) -> None:
        if self._trace is not None:
            self._trace(msgspec.msgpack.encode(record))
