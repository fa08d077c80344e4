"""The node of a worker. It holds leases, keeps time and reports for its controller, its executor, or both.

A worker has a channel to its parent in `Layout.parent_workers`, to each of its children, and to no other.
"""

import logging
from collections import Counter
from collections.abc import Callable
from functools import partial

import msgspec

from qlease.devices.channel import Channel
from qlease.devices.clock import NetworkClock
from qlease.devices.herald_copier import HeraldCopier
from qlease.devices.host import DeviceHost, FaultCause, Run
from qlease.devices.kernel.compilation import compile_kernels
from qlease.devices.kernel.plan_check import has_known_processors
from qlease.devices.kernel.scheduler import Scheduler
from qlease.devices.kernel.tables import NEVER_NS
from qlease.devices.messages import BackbonePart, ChannelMessage, Frame, LinkShares, RunReady, SchedulePart
from qlease.devices.region.borrowing import BackboneController
from qlease.devices.region.control import Controller
from qlease.devices.region.lending import RegionalController
from qlease.devices.region.processing import StepProcessor
from qlease.devices.relay_client import RelayClient
from qlease.devices.shard_session import HEARTBEAT_INTERVAL_NS, PendingGrant, ShardSession
from qlease.devices.timeline import Timeline
from qlease.ledger.finality import compute_timeouts
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.herald_copies import decode_receipt
from qlease.protocol.layout import Layout, get_node_index, get_worker_name
from qlease.protocol.ledger_api import GetWorkerStatus, WorkerStatus
from qlease.protocol.node import Environment, Kind
from qlease.protocol.pacing import compute_path_ns, count_prompt_reports
from qlease.protocol.reports import Grant, Lease, RunPlan
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.runtime.rpc.requests import decode_request

TIMER_INTERVAL_NS = 25 * MILLISECOND
IDLE_TIMER_INTERVAL_NS = 125 * MILLISECOND
UNREACHABLE_TIMEOUT_NS = SECOND
# The last leases of two workers from one leader expire within this time of each other.
LEASE_SPREAD_NS = 500 * MILLISECOND
# A long turn is cut here so that its messages leave and new ones are read.
MAX_TURN_NS = 2 * MILLISECOND
MAX_LAG_SAMPLE_NS = 40 * MILLISECOND
LOAD_WINDOW_NS = 500 * MILLISECOND

_frame_decoder = msgspec.msgpack.Decoder(Frame)
_grant_decoder = msgspec.msgpack.Decoder(Grant)
_request_decoder = msgspec.msgpack.Decoder(GetWorkerStatus)

logger = logging.getLogger(__name__)


class Worker:
    """Keeps nothing on disk. After a restart it has a new incarnation, and the shards roll back its programs.

    `set_coalescing` is told the longest sleep that arriving messages should not interrupt.
    """

    def __init__(
        self,
        environment: Environment,
        layout: Layout,
        trace: Callable[[bytes], None] | None = None,
        set_coalescing: Callable[[int], None] | None = None,
    ) -> None:
        compile_kernels()
        self._environment = environment
        self._layout = layout
        self._trace = trace
        self._index = get_node_index(environment.name)
        # From `begin_shutdown` on, the runs that it has stopped.
        self._shutdown_runs: list[Run] | None = None
        self._set_coalescing = set_coalescing
        self._start_incarnation()

    def _start_incarnation(self) -> None:
        """Build the devices with no state, as a new process does."""
        environment, layout, trace = self._environment, self._layout, self._trace
        self._incarnation = environment.random.getrandbits(62) + 1
        testbed = Testbed(layout.testbed)
        self._max_deferral_ns = compute_timeouts(testbed, layout.settings).lease_ns
        # By run with deferred messages, since when it has lacked a lease.
        self._deferral_times_ns: dict[int, int] = {}
        self._timeline = timeline = Timeline(environment.read_clock)
        self._clock = clock = NetworkClock(timeline)
        self._relay = relay = RelayClient(environment, timeline, clock, layout, (self._index, self._incarnation))
        self._host = host = DeviceHost(environment, layout, testbed, (timeline, clock), relay, trace, self._fault_run)
        processors = [index for index, worker in enumerate(layout.processor_workers) if worker == self._index]
        self._processor = StepProcessor(host, self._index) if processors else None
        self._controller = self._build_controller()
        self._parent = layout.parent_workers.get(self._index, self._index)
        peers = {self._parent, *(worker for worker, parent in layout.parent_workers.items() if parent == self._index)}
        self._channels = {peer: self._build_channel(peer) for peer in sorted(peers - {self._index})}
        served = range(len(testbed.processors)) if self._controller else processors
        self._processor_delays_ns = {index: testbed.processors[index].one_way_delay_ns for index in served}
        self._timer_due_ns = self._window_start_ns = self._paced_ns = timeline.now_ns
        self._turn_start_ns: int | None = None
        self._computed_ns = timeline.now_ns - 1
        self._fault_counts = Counter[str]()
        self._starting_sessions: dict[ShardSession, None] = {}
        self._is_idle = True
        self._lag_ns = self._window_busy_ns = 0
        self._busy_fraction = 0.0
        self._heartbeat_status: tuple[int, WorkerStatus] | None = None
        # Every replica probes a worker that is late, so the requests of one turn share a response.
        self._encoded_status: msgspec.Raw | None = None
        timeline.schedule(timeline.now_ns, self._run_timers, timeline.now_ns)

    def handle_message(self, sender: str, payload: bytes) -> None:
        self._clock.read_clock()
        if self._turn_start_ns is None:
            self._turn_start_ns = self._timeline.now_ns
        kind = payload[0]
        if kind == Kind.LINK_FRAME:
            if (channel := self._channels.get(get_node_index(sender))) is not None:
                channel.handle_frame(_frame_decoder.decode(payload[1:]))
        elif kind == Kind.RELAY_OUTPUT:
            self._relay.handle_output(sender, payload, self._add_relayed_rows)
        elif kind == Kind.GRANT:
            self._handle_grant(sender, _grant_decoder.decode(payload[1:]))
        elif kind == Kind.HERALD_RECEIPT and self._controller:
            self._controller.copier.handle_receipt(sender, decode_receipt(payload))
        elif kind == Kind.HERALD_QUERY and self._controller:
            self._controller.copier.store.handle_message(sender, payload)
        elif kind == Kind.REQUEST:
            self._encoded_status = self._encoded_status or msgspec.Raw(msgspec.msgpack.encode(self.get_status()))
            decode_request(self._environment, sender, payload, _request_decoder)[1].send(self._encoded_status)

    def advance(self) -> int:
        timeline = self._timeline
        self._clock.read_clock()
        has_input, self._encoded_status = self._turn_start_ns is not None, None
        start_ns = timeline.now_ns if self._turn_start_ns is None else self._turn_start_ns
        timeline.run_due_timers(MAX_TURN_NS)
        self._clock.read_clock()
        # Released steps leave before the next turn is computed.
        has_released = self._controller is not None and self._controller.copier.advance()
        # Reports and heartbeats are timers. Those that fell due during the last computation precede the next one.
        if timeline.get_next_due_ns() > self._computed_ns:
            if not self._is_awaiting_receipts():
                self._start_queued_runs()
            if self._processor and self._processor.loads:
                self._processor.advance()
                self._processor.loads.run_steps()
            if self._controller and not has_released:
                self._controller.advance()
            self._clock.read_clock()
            self._computed_ns = timeline.now_ns
        for channel in self._channels.values():
            if channel.outbox:
                channel.flush()
        if self._processor:
            self._processor.advance()
        self._clock.read_clock()
        self._window_busy_ns, self._turn_start_ns = self._window_busy_ns + timeline.now_ns - start_ns, None
        self._finish_turn(timeline.now_ns - start_ns)
        devices_ns = [part.get_next_due_ns() for part in (self._controller, self._processor) if part]
        is_starting = self._starting_sessions and not self._is_awaiting_receipts()
        due_ns = timeline.now_ns if is_starting else min([NEVER_NS, *devices_ns]) - self._clock.offset_ns
        if due_ns > timeline.now_ns:
            due_ns = max(due_ns, start_ns + self._host.pacing.min_tick_ns)
        resend_ns = self._controller.copier.get_next_due_ns() if self._controller else NEVER_NS
        due_ns = min(due_ns, resend_ns, timeline.get_next_due_ns())
        poll_interval_ns = self._host.pacing.poll_interval_ns
        if not poll_interval_ns or due_ns <= start_ns:
            return due_ns
        # While messages keep arriving, the sleep is short enough that they do not interrupt it.
        due_ns = max(due_ns, start_ns + poll_interval_ns)
        return min(due_ns, timeline.now_ns + poll_interval_ns) if has_input else due_ns

    def get_status(self) -> WorkerStatus:
        host, channels = self._host, self._channels
        scheduler = self._controller and self._controller.scheduler
        heard_limit_ns = self._compute_heard_limit_ns()
        senders: tuple[RelayClient | HeraldCopier | Channel | ShardSession, ...] = (
            *([self._controller.copier] if self._controller else ()),
            self._relay,
            *channels.values(),
            *host.sessions.values(),
        )
        unreachable_workers = [peer for peer, channel in channels.items() if channel.heard_ns < heard_limit_ns]
        if self._relay.is_cut_off(heard_limit_ns, needs_majority=self._controller is not None):
            unreachable_workers.append(self._index)
        return WorkerStatus(
            incarnation=self._incarnation,
            lag_ns=self._lag_ns,
            busy_fraction=self._busy_fraction,
            relay_round_trip_ns=self._relay.latency.round_trip_ns,
            unreachable_workers=unreachable_workers,
            on_time_count=host.on_time_count,
            late_count=host.late_count,
            added_latency_counts=host.added_latency_counts,
            added_latency_sum_ns=host.added_latency_sum_ns,
            link_herald_counts=scheduler.count_heralds() if scheduler else {},
            occupied_slots=scheduler.count_occupied_slots() if scheduler else {},
            sent_frame_count=sum(sender.sent_frame_count for sender in senders),
            peer_round_trips_ns={peer: channel.latency.round_trip_ns for peer, channel in channels.items()},
            busy_runs=[
                *(self._controller.list_busy_runs() if self._controller else ()),
                *(self._processor.loads if self._processor else ()),
                *(run for session in self._starting_sessions for run in session.queued_plans),
            ],
            relay_loss_count=self._relay.losses.count_losses(),
            fault_counts=dict(self._fault_counts),
            paused_ns=scheduler.pause_ns if scheduler else 0,
            load_wait_ns=self._controller.measure_load_wait_ns() if self._controller else 0,
        )

    def begin_shutdown(self) -> None:
        """Have every run rolled back, and start no other."""
        self._clock.read_clock()
        self._shutdown_runs = list(self._host.runs.values())
        self._starting_sessions.clear()
        for run in self._shutdown_runs:
            self._fault_run(run, "shutdown")

    def is_drained(self) -> bool:
        """Return whether the shards have listed every herald, and revoked the runs that `begin_shutdown` stopped."""
        return all(run.number not in run.session.leases for run in self._shutdown_runs or ()) and all(
            session.are_heralds_listed for session in self._host.sessions.values()
        )

    def _is_awaiting_receipts(self) -> bool:
        return self._controller is not None and self._controller.is_awaiting_receipts()

    def _finish_turn(self, busy_ns: int) -> None:
        """Return the credits for the rows that this turn has processed."""
        if self._controller:
            self._controller.record_turn(busy_ns)
            if isinstance(self._controller, RegionalController):
                self._channels[self._parent].window = self._controller.backbone_window
        elif self._processor:
            self._channels[self._parent].window = self._processor.finish_turn(busy_ns)
        for channel in self._channels.values():
            channel.send_acknowledgement()

    def _get_heartbeat_status(self) -> WorkerStatus:
        """Under load the heartbeats to all shards share a status, which has a counter for each link."""
        now_ns, max_age_ns = self._timeline.now_ns, HEARTBEAT_INTERVAL_NS * bool(self._host.pacing.poll_interval_ns)
        if self._heartbeat_status is None or now_ns - self._heartbeat_status[0] >= max_age_ns:
            self._heartbeat_status = now_ns, self.get_status()
        return self._heartbeat_status[1]

    def _build_controller(self) -> Controller[Scheduler] | None:
        layout, arguments = self._layout, (self._host, self._index, self._send_message)
        if self._index != layout.controller:
            return RegionalController(*arguments) if self._index in layout.regional_controllers else None
        return BackboneController(*arguments) if layout.regional_controllers else Controller(*arguments, Scheduler)

    def _build_channel(self, peer: int) -> Channel:
        methods = (self._handle_channel_message, self._handle_peer_start, self._handle_credit)
        handlers = (partial(methods[0], peer), partial(methods[1], peer), partial(methods[2], peer))
        joins_controllers = {peer, self._index} <= {self._layout.controller, *self._layout.regional_controllers}
        name = get_worker_name(peer)
        return Channel(self._environment, self._host, self._incarnation, name, joins_controllers, *handlers)

    def _send_message(self, worker: int, message: ChannelMessage) -> None:
        if worker == self._index:
            self._handle_channel_message(worker, message)
        else:
            self._channels[worker].outbox.append(message)

    def _handle_channel_message(self, sender: int, message: ChannelMessage) -> None:
        if isinstance(message, BackbonePart):
            assert isinstance(self._controller, RegionalController)
            self._controller.add_backbone_part(message)
        elif isinstance(message, LinkShares):
            assert isinstance(self._controller, BackboneController)
            self._controller.set_link_shares(sender, message)
        elif isinstance(message, SchedulePart):
            assert self._processor
            self._processor.add_schedule(message)
        elif message.run not in self._host.runs:
            self._host.defer(message.run, partial(self._handle_channel_message, sender, message))
        elif self._controller:
            self._controller.record_ready(sender, message)

    def _handle_peer_start(self, peer: int) -> None:
        """A shard can start a run with a new controller before this worker hears from that."""
        if self._controller:
            self._controller.handle_restart(peer)
        else:
            for number in self._host.runs:
                if not (self._processor and number in self._processor.loads):
                    self._send_message(peer, RunReady(number))

    def _handle_credit(self, peer: int, parts: list[SchedulePart]) -> None:
        if self._controller and peer != self._parent:
            channel = self._channels[peer]
            self._controller.return_credits(peer, parts, channel.peer_window, channel.latency.round_trip_ns)

    def _add_relayed_rows(self, rows: bytes) -> None:
        if self._processor:
            self._processor.add_messages(rows)

    def _compute_heard_limit_ns(self) -> int:
        """Return the time since which a reachable peer has been heard."""
        return self._timeline.now_ns - self._host.testbed.scale_host_duration(UNREACHABLE_TIMEOUT_NS)

    def _handle_grant(self, sender: str, grant: Grant) -> None:
        shard, timeline = get_node_index(sender), self._timeline
        session = self._host.sessions.get(shard)
        if session is not None and grant.obsolete_incarnation == self._incarnation:
            # The shard will assign the numbers of the lost runs again, so no worker may still send bits of those.
            # On a slow network, the last births follow the lease's expiry by less than the longest lead.
            delay_ns = self._host.pacing.max_lead_ns + self._host.testbed.lifetime_ns + LEASE_SPREAD_NS
            if timeline.now_ns > session.expires_ns + delay_ns:
                logger.warning("%s starts again, because %s has lost entries", self._environment.name, sender)
                self._start_incarnation()
            return
        if session is None:
            session = self._host.sessions[shard] = ShardSession(
                self._environment,
                timeline,
                self._host.executor_rows,
                self._index,
                self._incarnation,
                self._layout.rank_ledger_replicas(shard),
                self._processor_delays_ns,
                round(self._layout.settings.election_timeout_ms * MILLISECOND),
                1 + len(self._layout.regional_controllers),
                self._get_heartbeat_status,
            )
        if session.accept_grant(sender, grant):
            if self._controller:
                self._controller.copier.record_listed_count(shard, grant.listed_herald_count)
            # The controller computes a lead before the clock, so the grant takes effect at its declared arrival.
            session.grant_due_ns = max(session.grant_due_ns, session.grant_arrival_ns - self._host.pacing.lead_ns)
            session.pending_grants.append(PendingGrant(session.grant_due_ns, session.grant_arrival_ns, grant))
            timeline.schedule(session.grant_due_ns, self._apply_grants, session)

    def _apply_grants(self, session: ShardSession) -> None:
        """Stop the revoked runs at once. New ones only join a queue, so that no report waits behind them."""
        host = self._host
        self._clock.read_clock()
        if (revoked_runs := session.apply_due_grants(self._clock.offset_ns)) is None:
            return
        for number in sorted(revoked_runs):
            if number in host.runs:
                self._stop_run(host.runs[number])
            session.add_stopped_run(number)
        for number, lease in session.leases.items():
            if (run := host.runs.get(number)) is not None and lease != run.lease:
                run.lease = lease
                if self._controller:
                    self._controller.apply_lease(run)
        if session.queued_plans and self._shutdown_runs is None:
            self._starting_sessions.setdefault(session)
        if self._controller:
            self._controller.resume_runs()
        if self._is_idle and session.leases:
            self._schedule_timers(is_idle=False)

    def _start_queued_runs(self) -> None:
        """Take the shards in turn, for `MAX_TURN_NS` or as long as a turn of the controller."""
        duration_ns = max(MAX_TURN_NS, self._controller.turn_ns if self._controller else 0)
        sessions, end_ns = self._starting_sessions, self._timeline.now_ns + duration_ns
        while sessions and self._timeline.now_ns < end_ns:
            del sessions[session := next(iter(sessions))]
            if session.queued_plans:
                plan, earliest_ns = session.queued_plans.pop(next(iter(session.queued_plans)))
                self._start_run(plan, session.leases[plan.run], session, earliest_ns)
                self._clock.read_clock()
            if session.queued_plans:
                sessions[session] = None

    def _start_run(self, plan: RunPlan, lease: Lease, session: ShardSession, earliest_ns: int) -> None:
        host = self._host
        session.missing_runs.remove(plan.run)
        if not has_known_processors(host.testbed, plan):
            logger.error("the plan of program %s names a processor that does not exist", plan.program_id)
            self._request_rollback(session, plan.run, "invalid_plan")
            return
        if self._layout.protocol_version < RELEASE_0_8_VERSION:
            # An executor of release 0.7.0 accepts no pair that is older than the devices' lifetime.
            plan.lifetime_ns = min(plan.lifetime_ns or host.testbed.lifetime_ns, host.testbed.lifetime_ns)
        elif report_count := count_prompt_reports(plan.operation_count, plan.executions, plan.has_barriers):
            host.prompt_runs[plan.run] = report_count
        run = host.runs[plan.run] = Run(self._layout, plan, lease, session)
        if self._controller:
            self._controller.add_run(plan)
        if self._processor:
            self._relay.open_paths({self._layout.processor_workers[index] for index in plan.placement.processors})
            send_ready = partial(self._send_message, self._parent, RunReady(run.number, earliest_ns))
            self._processor.start_run(run, plan, send_ready)
        for action in host.deferred.pop(plan.run, ()):
            action()

    def _fault_run(self, run: Run, cause: FaultCause) -> None:
        if run.is_active:
            self._stop_run(run)
            self._request_rollback(run.session, run.number, cause)

    def _request_rollback(self, session: ShardSession, run: int, cause: FaultCause) -> None:
        self._fault_counts[cause] += 1
        session.add_faulted_run(run)

    def _stop_run(self, run: Run) -> None:
        run.is_active = False
        del self._host.runs[run.number]
        self._host.prompt_runs.pop(run.number, None)
        if self._controller:
            self._controller.stop_run(run.number)
        if self._processor:
            self._processor.stop_run(run.number)

    def _run_timers(self, due_ns: int) -> None:
        if due_ns != self._timer_due_ns:
            return
        self._clock.read_clock()
        now_ns = self._timeline.now_ns
        self._update_load()
        self._update_pacing(now_ns - due_ns)
        self._drop_deferred_messages(now_ns)
        if self._processor:
            self._processor.check_timeouts()
        if self._controller:
            self._controller.run_timers()
            self._controller.copier.run_timers()
        for channel in self._channels.values():
            channel.run_timers()
        sessions = [session for session in self._host.sessions.values() if not session.is_idle]
        for session in sessions:
            session.run_timers()
        self._relay.run_timers(is_idle=not sessions)
        self._schedule_timers(is_idle=not sessions)

    def _drop_deferred_messages(self, now_ns: int) -> None:
        """A run whose lease is overdue is rolled back or lost. After a forced recovery, another may get its number."""
        host, times_ns = self._host, self._deferral_times_ns
        leased_runs = {run for session in host.sessions.values() for run in session.missing_runs}
        self._deferral_times_ns = times_ns = {
            run: times_ns.get(run, now_ns) for run in host.deferred.keys() - leased_runs
        }
        for run, time_ns in times_ns.items():
            if host.is_run_over(run) or now_ns - time_ns > self._max_deferral_ns:
                del host.deferred[run]

    def _update_load(self) -> None:
        now_ns = self._timeline.now_ns
        if now_ns - self._window_start_ns >= LOAD_WINDOW_NS:
            self._busy_fraction = self._window_busy_ns / (now_ns - self._window_start_ns)
            self._window_busy_ns, self._window_start_ns = 0, now_ns

    def _update_pacing(self, timer_delay_ns: int) -> None:
        """Follow the stalls, the slowest path and the load, and sample how long the controller has paused."""
        pacing, heard_limit_ns, now_ns = self._host.pacing, self._compute_heard_limit_ns(), self._timeline.now_ns
        pacing.record_wait(timer_delay_ns)
        reachable = [channel for channel in self._channels.values() if channel.contact_ns > heard_limit_ns]
        channels = [channel for channel in reachable if not channel.joins_controllers]
        relays_ns = [channel.peer_relay_round_trip_ns for channel in channels]
        relays_ns.append(self._relay.latency.round_trip_ns if self._processor else 0)
        relay_ns = self._relay.latency.round_trip_ns
        storage_ns = self._controller.copier.estimate_storage_ns(relay_ns) if self._controller else 0
        channel_ns = max((item.latency.round_trip_ns for item in channels), default=0)
        path_ns = compute_path_ns(channel_ns, max(relays_ns), storage_ns)
        herald_count, pause_ns = self._controller.take_load() if self._controller else (0, 0)
        pacing.update_durations(path_ns, herald_count, max(now_ns - self._paced_ns, 1))
        if isinstance(self._controller, BackboneController):
            leads_ns = (
                item.peer_lookahead_ns + item.latency.round_trip_ns for item in reachable if item.joins_controllers
            )
            pacing.precede_regions(max(leads_ns, default=0) + storage_ns)
        if not self._controller:
            pacing.poll_interval_ns = self._channels[self._parent].peer_poll_interval_ns
        if self._set_coalescing is not None:
            self._set_coalescing(max(pacing.min_tick_ns, pacing.poll_interval_ns))
        self._lag_ns += (min(pause_ns, MAX_LAG_SAMPLE_NS) - self._lag_ns) // 8
        self._paced_ns = now_ns

    def _schedule_timers(self, is_idle: bool) -> None:
        self._is_idle = is_idle
        interval_ns = IDLE_TIMER_INTERVAL_NS if is_idle else TIMER_INTERVAL_NS
        self._timer_due_ns = self._timeline.now_ns + interval_ns
        self._timeline.schedule(self._timer_due_ns, self._run_timers, self._timer_due_ns)
