"""Measures one worker's CPU time per herald, without sockets, sleeps or the other nodes' use of its cache.

`record` saves the inputs of one worker during `simulated_goodput.py`, and `replay` feeds them to a new worker. A
recording stays valid until a change alters the worker's messages or its draws of random numbers.

Usage: python benchmarks/worker_replay.py record FILE WORKLOAD [options of simulated_goodput.py]
       python benchmarks/worker_replay.py replay FILE
"""

import gc
import pickle
import sys
import time
from pathlib import Path
from random import Random

import simulated_goodput

from qlease.cluster.node.main import GC_THRESHOLDS
from qlease.devices.worker import Worker

WORKER_NAME = "worker-5"
REPLAY_COUNT = 5


class ReplayEnvironment:
    name = WORKER_NAME

    def __init__(self, random_state, clock_ns):
        self.random, self.clock_ns = Random(), clock_ns
        self.random.setstate(random_state)

    def read_clock(self):
        return self.clock_ns

    def send(self, destination, payload):
        """Drop the payload. The recording has the responses."""


def record_inputs(path, arguments):
    recording, initialize = [], Worker.__init__

    def initialize_and_record(worker, environment, layout, trace=None):
        def wrap_method(method):
            def record_call(*message):
                recording.append((environment.read_clock(), *(message or (None, None))))
                return method(*message)

            return record_call

        if environment.name == WORKER_NAME:
            recording.append((layout, environment.random.getstate(), environment.read_clock()))
            worker.handle_message, worker.advance = wrap_method(worker.handle_message), wrap_method(worker.advance)
        initialize(worker, environment, layout, trace)

    Worker.__init__, sys.argv[1:] = initialize_and_record, arguments
    simulated_goodput.main()
    path.write_bytes(pickle.dumps(recording))


def replay_inputs(path):
    (layout, random_state, start_ns), *inputs = pickle.loads(path.read_bytes())
    gc.set_threshold(*GC_THRESHOLDS)
    costs_us = []
    for _ in range(REPLAY_COUNT):
        worker = Worker(environment := ReplayEnvironment(random_state, start_ns), layout)
        gc.collect()
        start_s = time.process_time()
        for environment.clock_ns, sender, payload in inputs:
            if sender is None:
                worker.advance()
            else:
                worker.handle_message(sender, payload)
        elapsed_s, status = time.process_time() - start_s, worker.get_status()
        costs_us.append(1e6 * elapsed_s / (herald_count := sum(status.link_herald_counts.values())))
    costs = " ".join(f"{cost_us:.1f}" for cost_us in sorted(costs_us))
    print(f"{herald_count:,} heralds, {status.on_time_count:,} corrections, {status.late_count} late; us each: {costs}")


if __name__ == "__main__":
    if sys.argv[1] == "record":
        record_inputs(file := Path(sys.argv[2]), sys.argv[3:])
        replay_inputs(file)
    else:
        replay_inputs(Path(sys.argv[2]))
