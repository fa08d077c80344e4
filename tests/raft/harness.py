"""A seeded simulation of one replica group, with safety checks that run on every event."""

import itertools
import zlib
from random import Random

import msgspec

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.raft.forced_recovery import ForcedRecovery
from qlease.raft.messages import decode_message
from qlease.raft.replica import DEFAULT_ELECTION_TIMEOUT_NS, Replica
from qlease.storage.encoding import RestartRequiredError
from qlease.storage.memory_storage import MemoryStorage
from qlease.storage.replica_storage import Limits
from qlease.storage.voter_record import RECORD_BYTES, VoterRecord
from qlease.verify.simulation.simulator import Simulator

SMALL_LIMITS = Limits(message_bytes=600, window_bytes=4000, segment_bytes=700, snapshot_interval_bytes=5000)
WALL_CLOCK_START_NS = 1_800_000_000 * SECOND
RECORD_KEY_COUNT = 23


def get_record_write(command):
    """Return the key that `command` writes and its value, which is None for a deletion."""
    checksum = zlib.crc32(command)
    return f"item/{checksum % RECORD_KEY_COUNT}", None if checksum % 5 == 0 else command


class ListMachine:
    """Keeps every command and a hash chain of the entries, and writes one record per command."""

    def __init__(self, records, on_entry=None):
        self.records, self.on_entry = records, on_entry
        self.commands, self.digest, self.time_ns = [], 0, 0
        self.restore_count = 0

    def apply(self, command, time_ns):
        self.commands.append(command)
        self.digest = zlib.crc32(command, self.digest)
        key, value = get_record_write(command)
        if value is None:
            self.records.delete(key)
        else:
            self.records.put(key, value, order=len(self.commands))
        return len(self.commands)

    def finish_entry(self, index, time_ns):
        assert time_ns >= self.time_ns, "log time decreased"
        self.time_ns = time_ns
        self.digest = zlib.crc32(b"%d %d" % (index, time_ns), self.digest)
        if self.on_entry:
            self.on_entry(index, self.digest)

    def create_snapshot(self):
        return msgspec.msgpack.encode((self.commands, self.digest, self.time_ns))

    def restore_snapshot(self, data):
        self.commands, self.digest, self.time_ns = msgspec.msgpack.decode(data)
        self.restore_count += 1

    @staticmethod
    def rebuild_state(table):
        """Keep the commands that the records still hold, in their order."""
        rows = sorted((row for row in table.iterate_rows() if row.compressed_value), key=lambda row: row.order)
        return msgspec.msgpack.encode(([row.decompress_value() for row in rows], 0, 0)), 0


class Process:
    """One incarnation of a member, and its `Environment`."""

    machine_class = ListMachine

    def __init__(self, group, name, disk):
        self.group, self.name = group, name
        self.random = Random(group.random.getrandbits(64))
        self.clock_origin_ns = group.random.randrange(1000 * SECOND)
        self.is_running, self.is_paused, self.inbox, self.timer_ns = True, False, [], None
        self.storage = self.open_storage(disk)
        self.busy_until_ns = 0
        self.machine = self.machine_class(self.storage.records, self.finish_entry)
        self.node = group.create_node(self)
        self.replica = getattr(self.node, "replica", self.node)
        self.replica.recovery.has_had_data = group.marks_data and bool(group.acknowledged)

    def open_storage(self, disk):
        return MemoryStorage(
            self.schedule_disk_job,
            disk,
            limits=self.group.limits,
            rebuild_state=self.machine_class.rebuild_state,
            voter_record=self.group.voter_records.get(self.name),
        )

    def finish_entry(self, index, digest):
        if getattr(self.storage, "disk", None) not in self.group.unchecked_disks:
            self.group.check_entry(index, digest)
        self.busy_until_ns = max(self.busy_until_ns, self.group.now_ns) + self.group.apply_times_ns.get(self.name, 0)

    def read_clock(self):
        return self.clock_origin_ns + max(self.group.now_ns, self.busy_until_ns)

    def read_wall_clock(self):
        return WALL_CLOCK_START_NS + self.group.now_ns + self.group.wall_offsets_ns.get(self.name, 0)

    def send(self, destination, payload):
        self.group.send(self.name, destination, payload)

    def schedule_disk_job(self, callback):
        def complete():
            if self.name in self.group.stalled_disks and self.is_running:
                self.group.schedule(5 * MILLISECOND, complete)
            else:
                self.run(callback)

        latency_ns = self.group.random.randint(*self.group.disk_latency_ns)
        self.group.schedule(latency_ns + self.group.disk_delays_ns.get(self.name, 0), complete)

    def run(self, callback=None):
        if self.is_running and self.is_paused:
            self.inbox.append(callback)
        elif self.is_running:
            if callback:
                callback()
            is_busy = self.busy_until_ns > self.group.now_ns
            try:
                due_ns = self.busy_until_ns if is_busy else self.node.advance() - self.clock_origin_ns
            except RestartRequiredError:
                self.group.crash(self.name)
                self.group.start(self.name)
                return
            self.set_timer(max(due_ns, self.group.now_ns + 1000))
            self.group.check_leader(self)

    def set_timer(self, due_ns):
        def fire():
            if self.timer_ns == due_ns:
                self.timer_ns = None
                self.run()

        if self.timer_ns is None or due_ns < self.timer_ns:
            self.timer_ns = due_ns
            self.group.schedule(due_ns - self.group.now_ns, fire)

    def resume(self):
        """Continue after a pause. The timer fires before the inbox is read, which is the harder order."""
        self.is_paused, inbox, self.inbox = False, self.inbox, []
        for callback in [None, *inbox]:
            self.run(callback)


class Group:
    """Members are named a, b, c and so on. `drop_filter(sender, destination, message)` drops selected messages."""

    def __init__(self, size=3, seed=0, limits=SMALL_LIMITS, replica_class=Replica, **replica_options):
        self.random, self.limits = Random(seed), limits
        self.replica_class, self.replica_options = replica_class, replica_options
        self.names = list("abcde"[:size])
        self.simulator = Simulator(seed)
        self.processes, self.disks, self.wall_offsets_ns, self.apply_times_ns = {}, {}, {}, {}
        self.network_latency_ns, self.disk_latency_ns = (100_000, 300_000), (500_000, 2 * MILLISECOND)
        self.loss_probability = self.duplication_probability = self.delay_probability = 0.0
        self.cut_links, self.stalled_disks, self.drop_filter = set(), set(), None
        self.digests, self.leaders, self.acknowledged, self.client_inbox = {}, {}, {}, []
        # The disks of an abandoned history, and the index at which each acknowledged command was applied.
        self.unchecked_disks, self.command_indices, self.lost_record_values = [], {}, set()
        self.command_ids, self.disk_delays_ns = itertools.count(), {}
        self.link_delays_ns, self.link_bytes_per_second, self.link_idle_ns = {}, {}, {}
        # Empty by default, as if every restart were a reboot.
        self.voter_records = {}
        # Whether the hosts know that the group has had data, as in a deployment.
        self.marks_data = False

    def __getitem__(self, name):
        return self.processes[name]

    @property
    def now_ns(self):
        return self.simulator.time_ns

    def keep_voter_records(self, record_class=VoterRecord):
        self.voter_records = {name: record_class(bytearray(RECORD_BYTES)) for name in self.names}
        return self

    def create_node(self, process):
        return self.replica_class(process, self.names, process.storage, process.machine, **self.replica_options)

    def start(self, *names, disk=None):
        for name in names or self.names:
            process = self.processes[name] = Process(self, name, disk or self.disks.get(name))
            self.disks[name] = process.storage.disk
            process.run()
        return self

    def crash(self, *names, tear=False):
        for name in names or list(self.processes):
            process = self.processes.pop(name)
            process.is_running = False
            process.storage.crash(self.random if tear else None)

    def query_recovery_statuses(self):
        return {
            name: item.replica.recovery.build_status(item.replica.is_elected, item.storage.can_write())
            for name, item in self.processes.items()
            if not item.is_paused
        }

    def send_orders(self, orders):
        for name, order in orders.items():
            if (process := self.processes.get(name)) and self.random.random() >= self.loss_probability:
                process.run(lambda process=process, order=order: process.replica.recovery.execute_order(order))

    def force_recovery(self, max_round_count=300, **options):
        """Do what `qlease cluster force-recovery` does. Return whether it has finished."""
        statuses, history_id = self.query_recovery_statuses(), 2 + self.random.getrandbits(62)
        recovery = ForcedRecovery(self.names, statuses, history_id, DEFAULT_ELECTION_TIMEOUT_NS, **options)
        for _ in range(max_round_count):
            self.send_orders(recovery.advance(self.query_recovery_statuses(), self.now_ns))
            if recovery.is_finished:
                break
            self.run_for(20)
        return recovery.is_finished

    def isolate(self, *names):
        """Cut every link between `names` and the other members."""
        for inside, outside in itertools.product(names, set(self.names) - set(names)):
            self.cut_links |= {(inside, outside), (outside, inside)}

    def schedule(self, delay_ns, callback):
        self.simulator.schedule(self.now_ns + delay_ns, callback)

    def send(self, sender, destination, payload):
        if destination not in self.names:
            self.client_inbox.append(payload)
            return
        if (sender, destination) in self.cut_links or self.random.random() < self.loss_probability:
            return
        if self.drop_filter and self.drop_filter(sender, destination, decode_message(payload)):
            return
        for _ in range(1 + (self.random.random() < self.duplication_probability)):
            is_delayed = self.random.random() < self.delay_probability
            delay_ns = self.random.randrange(SECOND) if is_delayed else self.random.randint(*self.network_latency_ns)
            delay_ns += self.compute_link_delay(sender, destination, len(payload))
            self.schedule(delay_ns, lambda: self.deliver(sender, destination, payload))

    def compute_link_delay(self, sender, destination, byte_count):
        delay_ns = max(self.link_delays_ns.get(name, 0) for name in (sender, destination))
        if rate := self.link_bytes_per_second.get(sender):
            self.link_idle_ns[sender] = max(self.link_idle_ns.get(sender, 0), self.now_ns) + byte_count * SECOND // rate
            delay_ns += self.link_idle_ns[sender] - self.now_ns
        return delay_ns

    def deliver(self, sender, destination, payload):
        if process := self.processes.get(destination):
            process.run(lambda: process.node.handle_message(sender, payload))

    def run_for(self, milliseconds):
        self.run_until(lambda: False, milliseconds)

    def run_until(self, condition, milliseconds):
        end_ns = self.now_ns + int(milliseconds * MILLISECOND)
        while not condition():
            if not self.simulator.run_next_event(end_ns):
                return False
        return True

    def wait_until(self, condition, milliseconds=30_000):
        assert self.run_until(condition, milliseconds), f"the condition is still false after {milliseconds} ms"

    def find_leader(self):
        leaders = [item for item in self.processes.values() if item.replica.is_leader and not item.is_paused]
        return max(leaders, key=lambda process: process.replica.term, default=None)

    def wait_for_leader(self):
        self.wait_until(self.find_leader)
        return self.find_leader()

    def wait_for_convergence(self):
        """Wait until every running member votes and has applied the leader's whole log. Return the leader."""

        def has_converged():
            leader = self.find_leader()
            return leader and all(
                item.replica.is_voter and item.replica.applied_index == leader.replica.log.last_index
                for item in self.processes.values()
            )

        self.wait_until(has_converged)
        return self.find_leader()

    def propose(self, process, size=0):
        """Propose a unique command and return it. `acknowledged` gets its position when it is applied."""
        command = (b"command-%d" % next(self.command_ids)).ljust(size, b".")

        def acknowledge(count):
            self.acknowledged[command], self.command_indices[command] = count, process.replica.applied_index

        process.run(lambda: process.replica.propose(command, acknowledge))
        return command

    def commit(self, count=1, size=0):
        """Commit `count` commands in separate entries and return the last."""
        for _ in range(count):
            command = self.propose(self.wait_for_leader(), size)
            self.wait_until(lambda command=command: command in self.acknowledged)
        return command

    def check_entry(self, index, digest):
        assert self.digests.setdefault(index, digest) == digest, f"replicas applied different entries at {index}"

    def check_leader(self, process):
        if process.replica.is_leader:
            assert self.leaders.setdefault(process.replica.term, process) is process, "two leaders in one term"

    def check_final_state(self):
        """Assert that every member holds every acknowledged command once, and the records that they imply."""
        self.wait_for_convergence()
        for process in self.processes.values():
            commands = process.machine.commands
            assert len(set(commands)) == len(commands)
            for command, count in self.acknowledged.items():
                assert commands[count - 1 : count] == [command], f"{process.name} lost an acknowledged command"
            expected = {key: value for key, value in dict(map(get_record_write, commands)).items() if value}
            rows = process.storage.records.scan("item/", None, None, RECORD_KEY_COUNT)
            expected = {key: value for key, value in expected.items() if value not in self.lost_record_values}
            assert {key: value for key, _, value in rows} == expected
