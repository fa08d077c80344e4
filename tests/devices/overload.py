"""Clusters of one-core hosts in which the rows cost one role a chosen multiple of its core. All times are virtual."""

from collections import Counter
from typing import NamedTuple

from qlease.devices.kernel.executor import Executor
from qlease.devices.kernel.scheduler import Scheduler
from qlease.devices.relay import Relay
from qlease.model.time_units import SECOND
from qlease.protocol.node import Kind
from qlease.verify.simulated_cluster import build_layout
from qlease.verify.simulated_goodput import create_cluster
from tests.verify.harness import build_line_testbed, submit_mirror_program

# By topology: the workers, the regions, and the processors of each program. The first program's workers are slowed.
TOPOLOGIES = {
    "single": (3, 1, [(3, 4), (1, 2), (5, 6)]),
    "regional": (7, 2, [(1, 2), (5, 6)]),
    "crossing": (7, 2, [(3, 4)]),
    "both": (7, 2, [(3, 4), (2, 3), (5, 6)]),
}


class Sample(NamedTuple):
    """`goodput` and `unit_rate` are per second. A unit is a step, or a frame on a relay."""

    goodput: float
    unit_rate: float
    paused_share: float
    busy_share: float
    rollback_count: int


class OverloadedCluster:
    """Each unit costs the slowed node `unit_cost_ns`."""

    def __init__(self, monkeypatch, role, topology, attempt_period_us=200, is_clifford=True, seed=1):
        worker_count, region_count, self._pairs = TOPOLOGIES[topology]
        testbed = build_line_testbed(8, success_probability=1.0, attempt_period_us=attempt_period_us)
        layout = build_layout(testbed, worker_count, True, region_count, coordinator_count=1)
        self.cluster = create_cluster(layout, seed, 800, has_one_core_hosts=True)
        self._is_clifford, self.unit_cost_ns, self._unit_count = is_clifford, 0.0, 0
        first = self._pairs[0][0]
        worker = layout.processor_workers[first] if role == "executor" else layout.get_run_controller(self._pairs[0])
        self.name = layout.list_relays()[0] if role == "relay" else f"worker-{worker}"
        node = self.cluster.simulator.get_node(self.name)
        if role == "executor":
            target = node._processor._executor
            self._charge_calls(monkeypatch, Executor, "process_inputs", target, lambda _, steps, *__: len(steps))
        elif role == "controller":
            target = node._controller.scheduler
            self._charge_calls(monkeypatch, Scheduler, "take_schedule", target, lambda schedule: len(schedule.steps))
        else:
            self._charge_calls(monkeypatch, Relay, "handle_message", node, _count_relayed_frames)

    def submit_programs(self):
        for pair in self._pairs:
            submit_mirror_program(self.cluster, pair * 16, gate_count=1000, executions=400, is_clifford=True)
            if not self._is_clifford:
                submit_mirror_program(self.cluster, pair * 3, gate_count=200, executions=100)

    def measure(self, duration_s):
        before = self._read_counters()
        self.cluster.simulator.run_for(round(duration_s * SECOND))
        *increases, rollback_count = (new - old for new, old in zip(self._read_counters(), before, strict=True))
        return Sample(*(increase / duration_s for increase in increases), rollback_count)

    def _read_counters(self):
        simulator = self.cluster.simulator
        counters = Counter(simulator.get_node("ledger-0-c0").state.count_events())
        workers = filter(None, map(simulator.get_node, self.cluster.layout.list_workers()))
        paused_ns = max(worker.get_status().paused_ns for worker in workers)
        busy_s = simulator.hosts[self.name].core.busy_ns / SECOND
        return counters["remote_operations"], self._unit_count, paused_ns / SECOND, busy_s, counters["rollbacks"]

    def _charge_calls(self, monkeypatch, owner, method_name, target, count_units):
        method = getattr(owner, method_name)

        def call_slowly(instance, *arguments):
            result = method(instance, *arguments)
            if instance is target:
                self._unit_count += (count := count_units(result, *arguments))
                self.cluster.simulator.hosts[self.name].process.local_time_ns += round(count * self.unit_cost_ns)
            return result

        monkeypatch.setattr(owner, method_name, call_slowly)


def _count_relayed_frames(result, sender, payload):
    return payload[0] in (Kind.RELAY_INPUT, Kind.HERALD_COPIES)
