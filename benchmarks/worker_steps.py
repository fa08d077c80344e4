"""Measures the longest step of any worker while an extreme program starts, rolls back and runs, in the simulator.

Usage: python benchmarks/worker_steps.py [PROGRAM ...]
"""

import gc
import itertools
import sys
import time

from qlease.devices.worker import Worker
from qlease.model.program import Submission
from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulated_cluster import NodeTypes, SimulatedCluster, build_layout
from qlease.verify.simulation.simulator import Core

HEADER = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n'
PAIRS = list(itertools.combinations(range(96), 2))


def build_submission(part_count, part_size, statements):
    source = f"{HEADER}qreg q[{part_count * part_size}];\ncreg m[1];\ncreg c[{part_count * part_size}];\n"
    partition = tuple(qubit // part_size for qubit in range(part_count * part_size))
    return Submission(source + "\n".join(statements), partition=partition, shots=0, optimize=False)


def list_gates(pairs):
    return [f"cx q[{first}],q[{second}];" for first, second in pairs]


PROGRAMS = {
    "many-routes": lambda: build_submission(96, 1, list_gates(PAIRS)),
    "parallel-routes": lambda: build_submission(96, 96, list_gates((96 * a + b, 96 * b + a) for a, b in PAIRS)),
    "wide": lambda: build_submission(
        96, 200, list_gates((q, q + 200) for q in range(96 * 200) if q % 400 < 200) * 3 + ["measure q -> c;"]
    ),
    "long": lambda: build_submission(
        2, 2, [*list_gates([(0, 2), (2, 1), (3, 0), (1, 3)] + [(0, 1), (1, 0)] * 200_000), "t q[0];", "measure q -> c;"]
    ),
    "fan-out": lambda: build_submission(
        2, 200, ["measure q[0] -> m[0];", *(f"if(m==1) h q[{index % 400}];" for index in range(200_000))]
    ),
}


class TimedWorker(Worker):
    """Its CPU time passes on its simulated clock, by which it ends its turns."""

    steps_ns = []  # noqa: RUF012

    def __init__(self, environment, *arguments, **callbacks):
        super().__init__(environment, *arguments, **callbacks)
        self.process, self._timeline.read_clock = environment.read_clock.__self__, self.read_clock

    def read_clock(self):
        previous_ns, self.cpu_ns = self.cpu_ns, time.thread_time_ns()
        self.process.local_time_ns += self.cpu_ns - previous_ns
        return self.process.read_clock()

    def handle_message(self, sender, payload):
        self.time_call(super().handle_message, sender, payload)

    def advance(self):
        return self.time_call(super().advance)

    def time_call(self, method, *arguments):
        start_ns = self.cpu_ns = time.thread_time_ns()
        result = method(*arguments)
        self.steps_ns.append(time.thread_time_ns() - start_ns)
        return result


def measure_program(name):
    layout = build_layout(TestbedSpec(), 16, coordinator_count=1)
    cluster = SimulatedCluster(layout, node_types=NodeTypes(worker=TimedWorker))
    simulator = cluster.simulator
    for worker in layout.list_workers():
        simulator.hosts[worker].core = Core()
    job = cluster.submit(PROGRAMS[name](), at_ns=SECOND)
    TimedWorker.steps_ns.clear()
    cluster.run_until(1600 * MILLISECOND)
    for worker in layout.list_workers():
        simulator.pause_node(worker, 600 * MILLISECOND)
    cluster.run_until(4 * SECOND)
    longest = " ".join(f"{step_ns / MILLISECOND:.1f}" for step_ns in sorted(TimedWorker.steps_ns)[:-6:-1])
    print(f"{name}: longest steps {longest} ms, {job.status.state if job.status else 'running'}", flush=True)


if __name__ == "__main__":
    # A collection would cover the objects of every node.
    gc.disable()
    for program in sys.argv[1:] or PROGRAMS:
        measure_program(program)
        gc.collect()
