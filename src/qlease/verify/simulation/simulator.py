"""A deterministic event simulator for sans-I/O nodes: virtual clocks, a faulty network, crashes and pauses.

Only nodes with a `Core` take time to compute. Every random choice derives from the seed, so a seed replays exactly.
"""

import heapq
import itertools
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from random import Random
from typing import Any, Final, NamedTuple

from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.protocol.node import Kind, Node

START_UNIX_NS: Final = 1_800_000_000 * SECOND
PARTS_PER_MILLION: Final = 1_000_000
# A node that asks to run again immediately waits this long, so that virtual time always advances.
MIN_SLEEP_NS: Final = MICROSECOND
NEVER: Final = 1 << 100

NodeFactory = Callable[["Process"], Node]
# Receives (source, destination, payload) and returns the payload to deliver, or None to drop it.
Interceptor = Callable[[str, str, bytes], bytes | None]


@dataclass(frozen=True)
class NetworkFaults:
    """Per-message fault probabilities. A delayed message takes up to `max_delay_ns` longer, so others overtake it."""

    loss_probability: float = 0.0
    duplicate_probability: float = 0.0
    delay_probability: float = 0.0
    max_delay_ns: int = 20 * MILLISECOND

    def draw_delays(self, random: Random) -> list[int]:
        """Return the extra delay of each copy of one message."""
        if random.random() < self.loss_probability:
            return []
        delays = [random.randint(0, self.max_delay_ns) if random.random() < self.delay_probability else 0]
        if random.random() < self.duplicate_probability:
            delays.append(random.randint(0, self.max_delay_ns))
        return delays


class NodeCosts(NamedTuple):
    """CPU times. As in `SocketRunner`, a frame is one write with all payloads of a turn for one peer.

    The network stack takes `packet_ns` at each end of a frame. The process takes `socket_call_ns` to write it, and to
    read everything that one peer has sent since the last turn. Each further payload of such a call takes `payload_ns`.
    `wakeup_ns` precedes a turn on an idle core.
    """

    packet_ns: int = 0
    socket_call_ns: int = 0
    payload_ns: int = 0
    wakeup_ns: int = 0
    clock_read_ns: int = 0
    report_byte_ns: int = 0


@dataclass
class Core:
    """A CPU that runs one turn at a time, the next at `free_ns` or later."""

    free_ns: int = 0
    busy_ns: int = 0
    stall_count: int = 0


class SimulatedHost:
    """What outlives a node's process: its clocks, its factory and its message statistics.

    A change of `drift_ppm` takes effect at the next start, so that a process's monotonic clock never jumps.
    """

    def __init__(self, name: str, create_node: NodeFactory) -> None:
        self.name = name
        self.create_node = create_node
        self.process: Process | None = None
        self.start_count = 0
        self.wall_clock_offset_ns = 0
        self.drift_ppm = 0
        self.core: Core | None = None
        self.costs = NodeCosts()
        self.sent_counts: Counter[str] = Counter()
        self.sent_bytes = 0
        # Counted only on a host with a `core`.
        self.sent_frame_count = 0


class Process:
    """One incarnation of a node. It is that node's `Environment`."""

    node: Node

    def __init__(self, simulator: "Simulator", host: SimulatedHost) -> None:
        self.name = host.name
        self.random = Random(f"{simulator.seed}/{host.name}/{host.start_count}")
        self.host = host
        self.is_alive = True
        # The simulator's time as this process experiences it. It is in the future while the process is paused.
        self.local_time_ns = simulator.time_ns
        self.resume_time_ns = 0
        self._simulator = simulator
        self._clock_origin_ns = self.random.randrange(SECOND, 1_000_000 * SECOND)
        self._clock_rate = PARTS_PER_MILLION + host.drift_ppm
        self._inbox: list[tuple[str | None, Any]] = []
        self._unsent: list[tuple[str, bytes]] = []
        self._turn_time_ns = NEVER
        self._scheduled_times: set[int] = set()
        self._reads_until_pause = 0
        self._pause_duration_ns = 0
        self._written_peers: set[str] = set()
        self._unread_frame_count = 0
        self._coalescing_ns = self._blocked_until_ns = 0

    def read_clock(self) -> int:
        if self._reads_until_pause:
            self._reads_until_pause -= 1
            if not self._reads_until_pause:
                self.local_time_ns = self.resume_time_ns = self.local_time_ns + self._pause_duration_ns
        self.local_time_ns += self.host.costs.clock_read_ns
        return self._clock_origin_ns + self.local_time_ns * self._clock_rate // PARTS_PER_MILLION

    def read_wall_clock(self) -> int:
        return START_UNIX_NS + self.local_time_ns + self.host.wall_clock_offset_ns

    def send(self, destination: str, payload: bytes) -> None:
        if self.host.core is not None:
            self._charge_write(destination)
        if self._unsent or self.local_time_ns > self._simulator.time_ns:
            # The process is busy or paused within its turn. The payload leaves afterwards, unless it crashes first.
            if not self._unsent:
                self._simulator.schedule(self.local_time_ns, self._send_unsent)
            self._unsent.append((destination, payload))
        else:
            self._simulator.transmit(self, destination, payload)

    def set_coalescing(self, duration_ns: int) -> None:
        """On a host with a `core`, let no message interrupt a sleep of up to `duration_ns`, as in `SocketRunner`."""
        self._coalescing_ns = duration_ns

    def call_later(self, delay_ns: int, callback: Callable[[], None]) -> None:
        """Run `callback` in a turn of this process after `delay_ns`, unless the process crashes first."""
        time_ns = max(self.local_time_ns, self._simulator.time_ns) + delay_ns
        self._simulator.schedule(time_ns, self.enqueue, None, callback)

    def convert_to_simulator_time(self, clock_ns: int) -> int:
        """Return the first simulator time at which this process's monotonic clock reads at least `clock_ns`."""
        return -((self._clock_origin_ns - clock_ns) * PARTS_PER_MILLION // self._clock_rate)

    def pause(self, duration_ns: int, after_clock_reads: int = 0) -> None:
        """Stop for `duration_ns`: now, or within a turn, just before clock read number `after_clock_reads`."""
        if after_clock_reads:
            self._reads_until_pause, self._pause_duration_ns = after_clock_reads, duration_ns
        else:
            self.resume_time_ns = max(self.resume_time_ns, self._simulator.time_ns + duration_ns)
            self.local_time_ns = max(self.local_time_ns, self.resume_time_ns)

    def enqueue(self, sender: str | None, item: Any) -> None:
        """Add a payload from `sender`, or a callback if `sender` is None, to the next turn."""
        self._inbox.append((sender, item))
        self.request_turn(max(self._simulator.time_ns, self._blocked_until_ns))

    def request_turn(self, time_ns: int) -> None:
        if time_ns < self._turn_time_ns:
            self._turn_time_ns = time_ns
            if time_ns not in self._scheduled_times:
                self._scheduled_times.add(time_ns)
                self._simulator.schedule(time_ns, self._run_turn)

    def _run_turn(self) -> None:
        time_ns = self._simulator.time_ns
        self._scheduled_times.remove(time_ns)
        if time_ns != self._turn_time_ns or not self.is_alive:
            return
        self._turn_time_ns = NEVER
        core, costs = self.host.core, self.host.costs
        if self._unsent and self.local_time_ns <= time_ns:
            self._send_unsent()
        if core is not None:
            self.local_time_ns = max(self.local_time_ns, core.free_ns)
        if self.local_time_ns > time_ns:
            self.request_turn(self.local_time_ns)
            return
        self.local_time_ns = time_ns + (costs.wakeup_ns if core is not None and core.free_ns < time_ns else 0)
        if self._inbox:
            inbox, self._inbox = self._inbox, []
            read_peers = set()
            self.local_time_ns += costs.packet_ns * self._unread_frame_count
            self._unread_frame_count = 0
            for sender, item in inbox:
                if sender is None:
                    item()
                else:
                    self.local_time_ns += costs.payload_ns if sender in read_peers else costs.socket_call_ns
                    read_peers.add(sender)
                    if costs.report_byte_ns and item[0] == Kind.REPORT:
                        self.local_time_ns += costs.report_byte_ns * len(item)
                    self.node.handle_message(sender, item)
        wake_time_ns = self.convert_to_simulator_time(self.node.advance())
        if core is not None:
            core.free_ns, core.busy_ns = self.local_time_ns, core.busy_ns + self.local_time_ns - time_ns
            self._blocked_until_ns = wake_time_ns if wake_time_ns - self.local_time_ns <= self._coalescing_ns else 0
            self._written_peers.clear()
        self.request_turn(wake_time_ns if wake_time_ns > self.local_time_ns else self.local_time_ns + MIN_SLEEP_NS)

    def _send_unsent(self) -> None:
        if self._unsent and self.local_time_ns > self._simulator.time_ns:
            self._simulator.schedule(self.local_time_ns, self._send_unsent)
        elif self.is_alive:
            unsent, self._unsent = self._unsent, []
            for destination, payload in unsent:
                self._simulator.transmit(self, destination, payload)

    def _charge_write(self, destination: str) -> None:
        costs = self.host.costs
        if destination in self._written_peers:
            self.local_time_ns += costs.payload_ns
            return
        self._written_peers.add(destination)
        self.local_time_ns += costs.socket_call_ns + costs.packet_ns
        self.host.sent_frame_count += 1
        if (receiver := self._simulator.hosts.get(destination)) is not None and receiver.process is not None:
            receiver.process._unread_frame_count += 1


class Simulator:
    """Runs nodes on a virtual clock. `time_ns` starts at 0, which is `START_UNIX_NS` on a correct wall clock.

    A message takes `latency_ns` plus an exponential time with mean `jitter_ns`, and stays in order on its path.
    """

    def __init__(self, seed: int = 0, latency_ns: int = 100 * MICROSECOND, jitter_ns: int = 0) -> None:
        self.seed = seed
        self.latency_ns = latency_ns
        self.jitter_ns = jitter_ns
        self.time_ns = 0
        self.event_count = 0
        self.hosts: dict[str, SimulatedHost] = {}
        self.network_faults: NetworkFaults | None = None
        self.interceptor: Interceptor | None = None
        # Each is called with the receiving process and the payload.
        self.delivery_observers: list[Callable[[Process, bytes], None]] = []
        self._random = Random(f"{seed}/network")
        self._events: list[tuple[int, int, Callable[..., None], tuple[Any, ...]]] = []
        self._sequence = itertools.count()
        self._last_arrivals_ns: dict[tuple[str, str], int] = {}
        self._blocked_paths: Counter[tuple[str, str]] = Counter()
        # By path, when a fault last dropped a message, or when one that it delayed arrives.
        self._disturbed_ns: dict[tuple[str, str], int] = {}

    def schedule(self, time_ns: int, callback: Callable[..., None], *arguments: Any) -> None:
        """Call `callback(*arguments)` at `time_ns`, which must not be past. Equal times run in scheduling order."""
        heapq.heappush(self._events, (time_ns, next(self._sequence), callback, arguments))

    def run_until(self, time_ns: int) -> None:
        """Run every event up to and including `time_ns`."""
        events, pop_event = self._events, heapq.heappop
        event_count = 0
        while events and events[0][0] <= time_ns:
            self.time_ns, _, callback, arguments = pop_event(events)
            callback(*arguments)
            event_count += 1
        self.event_count += event_count
        self.time_ns = max(self.time_ns, time_ns)

    def run_next_event(self, end_ns: int) -> bool:
        """Run one event. If none is due by `end_ns`, advance to that time and return False."""
        if not self._events or self._events[0][0] > end_ns:
            self.time_ns = end_ns
            return False
        self.time_ns, _, callback, arguments = heapq.heappop(self._events)
        self.event_count += 1
        callback(*arguments)
        return True

    def run_for(self, duration_ns: int) -> None:
        self.run_until(self.time_ns + duration_ns)

    def wait_until(self, condition: Callable[[], object], timeout_ns: int, interval_ns: int = MILLISECOND) -> bool:
        """Run until `condition()` is true, testing it every `interval_ns`. Return False after `timeout_ns`."""
        deadline_ns = self.time_ns + timeout_ns
        while not condition():
            if self.time_ns >= deadline_ns:
                return False
            self.run_for(interval_ns)
        return True

    def add_node(self, name: str, create_node: NodeFactory) -> Process:
        """Register and start a node. `create_node` is called again at every restart."""
        self.hosts[name] = SimulatedHost(name, create_node)
        return self.start_node(name)

    def start_node(self, name: str) -> Process:
        """Start the node, unless it is running, and return its process."""
        host = self.hosts[name]
        if host.process is None:
            host.start_count += 1
            process = Process(self, host)
            process.node = host.create_node(process)
            host.process = process
            process.request_turn(self.time_ns)
        return host.process

    def crash_node(self, name: str) -> None:
        """End the node's process, with its unread messages and pending callbacks."""
        host = self.hosts[name]
        if host.process is not None:
            host.process.is_alive = False
            host.process = None

    def pause_node(self, name: str, duration_ns: int, after_clock_reads: int = 0) -> None:
        """Pause a running node as `Process.pause` does. Its messages are queued meanwhile."""
        if process := self.hosts[name].process:
            process.pause(duration_ns, after_clock_reads)

    def get_node(self, name: str) -> Any:
        """Return the running node object, without its router, or None if the node is down or its worker has moved."""
        process = self.hosts[name].process
        return process and getattr(process.node, "node", process.node)

    def is_paused(self, name: str) -> bool:
        process = self.hosts[name].process
        return process is not None and process.local_time_ns > self.time_ns

    def is_running(self, name: str) -> bool:
        """Return whether the node has a process that no injected pause stops. A busy process is running."""
        process = self.hosts[name].process
        return process is not None and process.resume_time_ns <= self.time_ns

    def is_reachable(self, source: str, destination: str) -> bool:
        """Return whether no partition blocks messages from `source` to `destination`."""
        return (source, destination) not in self._blocked_paths

    def find_faulty_paths(self, since_ns: int) -> set[tuple[str, str]]:
        """Return the paths that are blocked, or on which a fault has dropped or delayed a message since `since_ns`."""
        return {path for path, time_ns in self._disturbed_ns.items() if time_ns >= since_ns}.union(self._blocked_paths)

    def partition_network(
        self, sources: Iterable[str], destinations: Iterable[str], is_one_way: bool = False
    ) -> Callable[[], None]:
        """Drop messages from `sources` to `destinations`, and back unless `is_one_way`. Return the healing function."""
        paths = Counter(itertools.product(sources, destinations))
        if not is_one_way:
            paths.update([(destination, source) for source, destination in paths])
        self._blocked_paths += paths

        def heal_partition() -> None:
            self._blocked_paths -= paths

        return heal_partition

    def transmit(self, process: Process, destination: str, payload: bytes) -> None:
        """Send `payload` over the network, applying its faults."""
        source = process.name
        process.host.sent_counts[destination] += 1
        process.host.sent_bytes += len(payload)
        if self._blocked_paths and (source, destination) in self._blocked_paths:
            self._disturbed_ns[source, destination] = self.time_ns
            return
        if self.interceptor is not None:
            if (replacement := self.interceptor(source, destination, payload)) is None:
                return
            payload = replacement
        arrival_ns = self.time_ns + self.latency_ns
        if self.jitter_ns:
            arrival_ns += round(self._random.expovariate(1 / self.jitter_ns))
            arrival_ns = max(arrival_ns, self._last_arrivals_ns.get((source, destination), 0))
            self._last_arrivals_ns[source, destination] = arrival_ns
        if self.network_faults is None:
            self.schedule(arrival_ns, self._deliver, source, destination, payload)
            return
        if 0 not in (delays_ns := self.network_faults.draw_delays(self._random)):
            self._disturbed_ns[source, destination] = self.time_ns + min(delays_ns, default=0)
        for delay_ns in delays_ns:
            self.schedule(arrival_ns + delay_ns, self._deliver, source, destination, payload)

    def _deliver(self, source: str, destination: str, payload: bytes) -> None:
        host = self.hosts.get(destination)
        if host is not None and host.process is not None:
            for observer in self.delivery_observers:
                observer(host.process, payload)
            host.process.enqueue(source, payload)
