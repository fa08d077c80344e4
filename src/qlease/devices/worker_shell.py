"""What a worker does with either engine: it holds leases, keeps time, reports, and talks to relays and neighbors."""

import logging
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Sequence
from statistics import median_low

import msgspec

from qlease.devices.channel import Channel
from qlease.devices.events import EventQueue
from qlease.devices.host import DeviceHost, Run
from qlease.devices.messages import Frame, RelayMessage
from qlease.devices.pacing import Pacing
from qlease.devices.policy import choose_policy
from qlease.devices.relay_client import RelayClient
from qlease.devices.shard_session import ShardSession
from qlease.devices.timeline import Timeline
from qlease.ledger.finality import compute_max_lookahead_ns, compute_min_lookahead_ns, compute_timeouts
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.herald_copies import HeraldCopy, HeraldStore
from qlease.protocol.layout import Layout, get_node_index, get_worker_name
from qlease.protocol.ledger_api import GetWorkerStatus, WorkerStatus
from qlease.protocol.node import Environment, Kind
from qlease.protocol.reports import Grant, Lease, RunPlan
from qlease.runtime.rpc.requests import decode_request

TIMER_INTERVAL_NS = 25 * MILLISECOND
IDLE_TIMER_INTERVAL_NS = 125 * MILLISECOND
UNREACHABLE_TIMEOUT_NS = SECOND
# The last leases of two workers from one leader expire within this time of each other.
LEASE_SPREAD_NS = 500 * MILLISECOND
# A long turn is cut here so that its messages leave and new ones are read.
MAX_TURN_NS = 2 * MILLISECOND
TURNS_PER_LOOKAHEAD = 5
MAX_LAG_SAMPLE_NS = 40 * MILLISECOND
LOAD_WINDOW_NS = 500 * MILLISECOND

_frame_decoder = msgspec.msgpack.Decoder(Frame)
_grant_decoder = msgspec.msgpack.Decoder(Grant)
_request_decoder = msgspec.msgpack.Decoder(GetWorkerStatus)

logger = logging.getLogger(__name__)


def _call_actions(actions: Sequence[Callable[[], None]]) -> None:
    for action in actions:
        action()


class WorkerShell(ABC):
    """Keeps nothing on disk. After a restart it has a new incarnation, and the shards roll back its programs.

    `set_coalescing` is told the longest sleep that arriving messages should not interrupt.
    `discard_traces` removes the given number of the latest records of `trace`, all of the present turn.
    """

    def __init__(
        self,
        environment: Environment,
        layout: Layout,
        trace: Callable[[bytes], None] | None = None,
        set_coalescing: Callable[[int], None] | None = None,
        discard_traces: Callable[[int], None] | None = None,
    ) -> None:
        self._discard_traces = discard_traces
        self._set_coalescing = set_coalescing
        self._environment = environment
        self._layout = layout
        self._trace = trace
        self._index = get_node_index(environment.name)
        # From `begin_shutdown` on, the runs that it has stopped.
        self._shutdown_runs: list[Run] | None = None
        self._start_incarnation()

    def _start_incarnation(self) -> None:
        """Build the devices with no state, as a new process does."""
        environment, layout, trace = self._environment, self._layout, self._trace
        self._incarnation = environment.random.getrandbits(62) + 1
        self._policy = policy = choose_policy(layout.settings)
        testbed = Testbed(layout.testbed)
        self._max_turn_ns = compute_timeouts(testbed, layout.settings).sweep_ns
        self._timeline = timeline = Timeline(environment.read_clock)
        lookahead_ms = compute_min_lookahead_ns(testbed, layout.settings) / MILLISECOND
        self._pacing = pacing = Pacing(
            msgspec.structs.replace(layout.settings, lookahead_ms=lookahead_ms),
            testbed.lifetime_ns,
            layout.worker_count > 1,
            policy.runs_ahead,
            compute_max_lookahead_ns(testbed, layout.settings),
        )
        self._events = events = EventQueue(timeline, pacing.needed_lookahead_ns)
        self._relay = relay = RelayClient(
            environment, timeline, events, pacing, layout, (self._index, self._incarnation)
        )
        clocks = (timeline, events, pacing)
        self._host = DeviceHost(layout, testbed, clocks, environment.random, relay, trace, self._fault_run)
        channels, attached = self._build_devices()
        self._channels_by_worker, self._channels = channels, list(channels.values())
        self._channels_by_name = {get_worker_name(worker): channel for worker, channel in channels.items()}
        # One batch serves all devices here, so it takes the longest of their declared coordinator delays.
        self._coordinator_delay_ns = max(testbed.processors[index].one_way_delay_ns for index in attached)
        self._timer_due_ns = self._window_start_ns = timeline.now_ns
        self._turn_start_ns: int | None = None
        self._stopped_run_sessions: dict[int, ShardSession] = {}
        self._is_idle = True
        self._lag_ns = self._busy_ns = self._turn_interval_ns = 0
        self._busy_fraction = 0.0
        timeline.schedule(timeline.now_ns, self._run_timers, timeline.now_ns)

    def handle_message(self, sender: str, payload: bytes) -> None:
        self._events.read_clock()
        if self._turn_start_ns is None:
            self._turn_start_ns = self._timeline.now_ns
        kind = payload[0]
        if kind == Kind.LINK_FRAME:
            self._channels_by_name[sender].handle_frame(_frame_decoder.decode(payload[1:]))
        elif kind == Kind.RELAY_OUTPUT:
            self._relay.handle_output(sender, payload, self._handle_relay_messages)
        elif kind == Kind.GRANT:
            self._handle_grant(sender, _grant_decoder.decode(payload[1:]))
        elif kind == Kind.HERALD_QUERY:
            store = HeraldStore(self._environment, self._layout.testbed)
            store.add_copies(self._list_herald_copies())
            store.handle_message(sender, payload)
        elif kind == Kind.REQUEST:
            decode_request(self._environment, sender, payload, _request_decoder)[1].send(self.get_status())

    def advance(self) -> int:
        timeline, pacing = self._timeline, self._pacing
        self._events.read_clock()
        start_ns = timeline.now_ns if self._turn_start_ns is None else self._turn_start_ns
        timeline.run_due_timers(MAX_TURN_NS)
        interval_ns = self._turn_interval_ns
        self._run_devices()
        if self._host.copier.pending and not self._send_herald_copies():
            self._abort_turn()
            return self._timeline.now_ns
        now_ns, self._turn_start_ns = timeline.now_ns, None
        self._busy_ns += now_ns - start_ns
        due_ns = min(timer_ns := timeline.get_next_due_ns(), self._get_next_due_ns())
        # Events that have become due during a long turn wait for the next.
        if timer_ns > now_ns and due_ns > now_ns - interval_ns:
            due_ns = max(due_ns, start_ns + max(pacing.tick_ns, interval_ns))
        for channel in self._channels:
            if channel.outbox:
                if (flush_ns := channel.flushed_ns + pacing.frame_interval_ns) <= now_ns + interval_ns:
                    channel.flush()
                elif flush_ns < due_ns:
                    due_ns = flush_ns
        return min(due_ns, self._relay.flush_if_due(interval_ns)) if self._relay.outbox else due_ns

    def get_status(self) -> WorkerStatus:
        host, channels = self._host, self._channels_by_worker
        heard_limit_ns = self._compute_heard_limit_ns()
        senders: tuple[RelayClient | Channel | ShardSession, ...] = (
            self._relay,
            *self._channels,
            *host.sessions.values(),
        )
        unreachable_workers = [peer for peer, channel in channels.items() if channel.heard_ns < heard_limit_ns]
        if self._relay.is_cut_off(heard_limit_ns):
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
            link_herald_counts=self._count_heralds(),
            occupied_slots=self._count_occupied_slots(),
            sent_frame_count=sum(sender.sent_frame_count for sender in senders),
            peer_round_trips_ns={peer: channel.latency.round_trip_ns for peer, channel in channels.items()},
            busy_runs=self._list_busy_runs(),
            relay_loss_count=self._relay.losses.count_losses(),
        )

    def begin_shutdown(self) -> None:
        """Have every run rolled back, and start no other."""
        self._events.read_clock()
        self._shutdown_runs = list(self._host.runs.values())
        for run in self._shutdown_runs:
            self._fault_run(run)

    def is_drained(self) -> bool:
        """Return whether the shards have listed every herald, and revoked the runs that `begin_shutdown` stopped."""
        return all(run.number not in run.session.leased_runs for run in self._shutdown_runs or ()) and all(
            self._host.copier.get_listed_count(shard, self._incarnation) >= session.next_herald_number - 1
            for shard, session in self._host.sessions.items()
        )

    @abstractmethod
    def _build_devices(self) -> tuple[dict[int, Channel], Collection[int]]:
        """Return the channels by worker, and the processors that the devices here are or are attached to."""

    @abstractmethod
    def _run_devices(self) -> None:
        """Do one turn's work."""

    @abstractmethod
    def _get_next_due_ns(self) -> int:
        """Return when, on this worker's clock, the devices have work."""

    @abstractmethod
    def _choose_turn_interval_ns(self, busy_fraction: float) -> int:
        """Return how long the devices may sleep without reading messages."""

    @abstractmethod
    def _check_devices(self) -> None:
        """Run the devices' periodic checks."""

    @abstractmethod
    def _handle_relay_messages(self, messages: Sequence[RelayMessage]) -> None: ...

    @abstractmethod
    def _start_devices(self, run: Run, plan: RunPlan) -> None: ...

    @abstractmethod
    def _stop_devices(self, run: Run) -> None: ...

    @abstractmethod
    def _apply_lease(self, run: Run, is_extended: bool) -> None:
        """Adopt `run.lease`, which covers more ranks than the last if `is_extended`."""

    @abstractmethod
    def _resume_devices(self) -> None:
        """Continue what has waited for the renewal of a lease."""

    @abstractmethod
    def _count_heralds(self) -> dict[int, int]: ...

    @abstractmethod
    def _count_occupied_slots(self) -> dict[int, int]: ...

    @abstractmethod
    def _list_busy_runs(self) -> list[int]: ...

    def _may_herald(self, run: int) -> bool:
        """Return whether a pair may still be heralded for the stopped `run`."""
        return False

    def _list_herald_copies(self) -> list[HeraldCopy]:
        return list(self._host.copier.iterate_copies())

    def _release_heralds(self, shard: int, listed_counts: dict[int, int]) -> None:
        self._host.copier.release_copies(shard, listed_counts)

    def _compute_heard_limit_ns(self) -> int:
        """Return the time since which a reachable peer has been heard."""
        return self._timeline.now_ns - self._host.testbed.scale_host_duration(UNREACHABLE_TIMEOUT_NS)

    def _send_herald_copies(self) -> bool:
        """Send the turn's heralds to the relays, ahead of their effects. Return False if they are too old to list."""
        payload = self._host.copier.encode_pending_copies()
        if is_in_time := self._environment.read_clock() - self._host.copier.oldest_ns <= self._max_turn_ns:
            self._relay.send_herald_copies(payload)
        return is_in_time

    def _abort_turn(self) -> None:
        """Continue as if the process had crashed before the turn's first herald, of which nothing has left it."""
        logger.warning("%s starts again, because it was paused before it sent a herald", self._environment.name)
        if self._discard_traces is not None:
            self._discard_traces(self._host.trace_count)
        self._start_incarnation()

    def _handle_grant(self, sender: str, grant: Grant) -> None:
        shard, timeline = get_node_index(sender), self._timeline
        session = self._host.sessions.get(shard)
        if session is not None and grant.obsolete_incarnation == self._incarnation:
            # The shard will assign the numbers of the lost runs again, so no worker may still send bits of those.
            if timeline.now_ns > session.expires_ns + self._host.testbed.lifetime_ns + LEASE_SPREAD_NS:
                logger.warning("%s starts again, because %s has lost entries", self._environment.name, sender)
                self._start_incarnation()
            return
        if session is None:
            session = self._host.sessions[shard] = self._policy.session_type(
                self._environment,
                timeline,
                self._index,
                self._incarnation,
                self._layout.rank_ledger_replicas(shard),
                self._coordinator_delay_ns,
                round(self._layout.settings.election_timeout_ms * MILLISECOND),
                self.get_status,
            )
        if session.accept_grant(sender, grant):
            self._release_heralds(shard, grant.neighbor_herald_counts)
            timeline.schedule(timeline.now_ns + self._coordinator_delay_ns, self._apply_grant, (session, grant))

    def _apply_grant(self, item: tuple[ShardSession, Grant]) -> None:
        session, grant = item
        host = self._host
        self._events.read_clock()
        plans = session.complete_plans(grant)
        leased_runs = {lease.run for lease in grant.leases}
        for number in sorted(session.leased_runs - leased_runs):
            self._stopped_run_sessions[number] = session
            if number in host.runs:
                self._stop_run(host.runs[number])
        self._report_stopped_runs()
        session.missing_runs = (session.missing_runs & leased_runs) | (leased_runs - session.leased_runs)
        session.leased_runs, session.next_run = leased_runs, grant.next_run
        session.expires_ns = max(session.expires_ns, grant.expires_ns)
        for lease in grant.leases:
            if lease.run in plans and lease.run in session.missing_runs and self._shutdown_runs is None:
                self._start_run(plans[lease.run], lease, session)
            elif (run := host.runs.get(lease.run)) is not None:
                is_extended, run.lease = lease.rank_limit > run.lease.rank_limit, lease
                run.leased_ns = self._events.real_ns
                self._apply_lease(run, is_extended)
        self._resume_devices()
        for number in [number for number in host.deferred if host.is_run_over(number)]:
            del host.deferred[number]
        if self._is_idle and leased_runs:
            self._schedule_timers(is_idle=False)

    def _start_run(self, plan: RunPlan, lease: Lease, session: ShardSession) -> None:
        host = self._host
        session.missing_runs.remove(plan.run)
        run = host.runs[plan.run] = Run(self._layout, plan, lease, session, self._events.real_ns)
        self._start_devices(run, plan)
        self._timeline.run_in_chunks(_call_actions, host.deferred.pop(plan.run, ()))
        self._apply_lease(run, is_extended=True)

    def _fault_run(self, run: Run) -> None:
        if run.is_active:
            self._stop_run(run)
            run.session.report.faulted_runs.append(run.number)
            run.session.seal_report()

    def _stop_run(self, run: Run) -> None:
        run.is_active = False
        del self._host.runs[run.number]
        self._stop_devices(run)

    def _report_stopped_runs(self) -> None:
        """The report lets the shard close the program, so it waits for the run's last heralds."""
        for number in list(self._stopped_run_sessions):
            if not self._may_herald(number):
                self._stopped_run_sessions.pop(number).report.stopped_runs.append(number)

    def _run_timers(self, due_ns: int) -> None:
        if due_ns != self._timer_due_ns:
            return
        self._events.read_clock()
        now_ns = self._timeline.now_ns
        self._update_pacing(now_ns - due_ns)
        if now_ns - self._window_start_ns >= LOAD_WINDOW_NS:
            self._busy_fraction = self._busy_ns / (now_ns - self._window_start_ns)
            self._busy_ns, self._window_start_ns = 0, now_ns
        self._check_devices()
        self._report_stopped_runs()
        for channel in self._channels:
            channel.run_timers()
        self._host.copier.resend_copies(self._host.sessions)
        sessions = [session for session in self._host.sessions.values() if not session.is_idle]
        for session in sessions:
            session.run_timers()
        self._relay.run_timers(is_idle=not sessions)
        self._schedule_timers(is_idle=not sessions)

    def _update_pacing(self, timer_delay_ns: int) -> None:
        """Sample how far the oldest event has fallen back, and follow the network's round trip."""
        events, pacing = self._events, self._pacing
        late_ns, buffer_ns = self._timeline.now_ns - self._get_next_due_ns(), events.lookahead_ns - pacing.min_lead_ns
        self._host.throttle.add_sample(late_ns > buffer_ns)
        self._lag_ns += (min(max(late_ns - buffer_ns, 0), MAX_LAG_SAMPLE_NS) - self._lag_ns) // 8
        pacing.stall_ns = max(pacing.stall_ns, timer_delay_ns)
        latencies = (self._relay.latency, *(channel.latency for channel in self._channels))
        round_trips_ns = [latency.round_trip_ns for latency in latencies if latency.round_trip_ns]
        # A burst counts before its window ends.
        window_ns = max(self._timeline.now_ns - self._window_start_ns, 2 * TIMER_INTERVAL_NS)
        busy_fraction = max(self._busy_fraction, self._busy_ns / window_ns)
        # A path adds its latency to a pair's age twice: in the message, and in the bound on the sender's clock.
        heard_limit_ns = self._compute_heard_limit_ns()
        channels = [channel for channel in self._channels if channel.contact_ns > heard_limit_ns]
        slowest_ns = max((channel.latency.round_trip_ns for channel in channels), default=0)
        pacing.relay_round_trip_ns = self._relay.latency.round_trip_ns
        pacing.peer_relay_round_trip_ns = max((channel.peer_relay_round_trip_ns for channel in channels), default=0)
        pacing.path_ns = slowest_ns + 2 * pacing.relay_round_trip_ns
        peer_path_ns = max((channel.peer_path_ns for channel in channels), default=0)
        clock_error_ns = self._relay.compute_clock_error_ns()
        pacing.update_durations(median_low(round_trips_ns or [0]), clock_error_ns, busy_fraction, peer_path_ns)
        interval_ns = min(self._choose_turn_interval_ns(busy_fraction), buffer_ns // TURNS_PER_LOOKAHEAD)
        self._turn_interval_ns = interval_ns if interval_ns > pacing.min_tick_ns else 0
        if self._set_coalescing is not None:
            self._set_coalescing(max(interval_ns, pacing.min_tick_ns))
        events.shrink_lookahead(
            pacing.needed_lookahead_ns, IDLE_TIMER_INTERVAL_NS if self._is_idle else TIMER_INTERVAL_NS
        )

    def _schedule_timers(self, is_idle: bool) -> None:
        self._is_idle = is_idle
        interval_ns = IDLE_TIMER_INTERVAL_NS if is_idle else TIMER_INTERVAL_NS
        self._timer_due_ns = self._timeline.now_ns + interval_ns
        self._timeline.schedule(self._timer_due_ns, self._run_timers, self._timer_due_ns)
