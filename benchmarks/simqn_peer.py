"""Time remote CX gates in SimQN on the links of the `reference` testbed. docs/peers.md has the results.

It runs in an environment of its own, with `pip install qns==0.2.3`, and does not import qlease.
Each pair serves one independent gate teleportation. With `--model state`, that runs on density matrices and its
outcome is checked; `--omit-corrections` is the control of that check. `--model werner` has the same events without a
quantum state, like qlease's devices.
"""

import argparse
import random
import time
from collections import Counter

import numpy as np
from qns.entity.memory.memory import QuantumMemory
from qns.models.epr import WernerStateEntanglement
from qns.models.qubit.gate import CNOT, H, X, Z
from qns.models.qubit.qubit import Qubit
from qns.simulator.event import Event
from qns.simulator.simulator import Simulator
from qns.utils.rnd import set_seed

ROW_COUNT, COLUMN_COUNT = 8, 12
ATTEMPT_PERIOD_S, SUCCESS_PROBABILITY = 100e-6, 0.05
LINK_DELAY_S = 250e-6


class StateGate:
    """A teleported CX on a random eigenstate of the Z or the X basis."""

    def __init__(self):
        self.halves = Qubit(), Qubit()
        H(self.halves[0])
        CNOT(*self.halves)
        self.input_bits = random.getrandbits(1), random.getrandbits(1)
        self.is_x_basis = random.random() < 0.5
        self.qubits = Qubit(), Qubit()
        for qubit, bit in zip(self.qubits, self.input_bits, strict=True):
            if bit:
                X(qubit)
            if self.is_x_basis:
                H(qubit)

    def measure_halves(self):
        """Return the corrections of the control and of the target."""
        CNOT(self.qubits[0], self.halves[0])
        target_correction = self.halves[0].measure()
        CNOT(self.halves[1], self.qubits[1])
        return self.halves[1].measureX(), target_correction

    def check_outcome(self, corrections):
        for pauli, qubit, bit in zip((Z, X), self.qubits, corrections, strict=True):
            if bit:
                pauli(qubit)
        control, target = self.input_bits
        expected = [control ^ target, target] if self.is_x_basis else [control, control ^ target]
        return [qubit.measureX() if self.is_x_basis else qubit.measure() for qubit in self.qubits] == expected


class WernerGate:
    def __init__(self):
        self.halves = (WernerStateEntanglement(fidelity=0.99),) * 2

    def measure_halves(self):
        return random.getrandbits(1), random.getrandbits(1)

    def check_outcome(self, corrections):
        return None


class CallbackEvent(Event):
    """SimQN's own `func_to_event` defines a class in every call, which would take most of the time."""

    def __init__(self, event_time, callback):
        super().__init__(t=event_time)
        self.callback = callback

    def invoke(self):
        self.callback()


class Grid:
    def __init__(self, options):
        self.options = options
        self.simulator = Simulator(0, options.duration_s, accuracy=10**9)
        self.generator = np.random.default_rng(options.seed)
        self.outcomes = Counter()
        node_count = ROW_COUNT * COLUMN_COUNT
        self.round_trips_s = self.generator.permutation(np.linspace(0.005, 0.025, node_count)).tolist()
        self.memories = [QuantumMemory(capacity=8, decoherence_rate=1 / 0.8) for _ in range(node_count)]
        for node, memory in enumerate(self.memories):
            memory.install(self.simulator)
            self.schedule_herald((node, node - node % COLUMN_COUNT + (node + 1) % COLUMN_COUNT))
            if node + COLUMN_COUNT < node_count:
                self.schedule_herald((node, node + COLUMN_COUNT))

    def schedule_call(self, delay_s, callback):
        self.simulator.add_event(CallbackEvent(self.simulator.tc + self.simulator.time(sec=delay_s), callback))

    def schedule_herald(self, link):
        attempt_count = int(self.generator.geometric(SUCCESS_PROBABILITY))
        self.schedule_call(attempt_count * ATTEMPT_PERIOD_S, lambda: self.store_pair(link))

    def store_pair(self, link):
        self.schedule_herald(link)
        if any(self.memories[node].is_full() for node in link):
            return
        gate = StateGate() if self.options.model == "state" else WernerGate()
        for node, half in zip(link, gate.halves, strict=True):
            self.memories[node].write(half)
        self.schedule_call(LINK_DELAY_S, lambda: self.consume_pair(link, gate))

    def consume_pair(self, link, gate):
        for node, half in zip(link, gate.halves, strict=True):
            self.memories[node].read(half)
        corrections = gate.measure_halves()
        if self.options.omit_corrections:
            corrections = 0, 0
        delay_s = sum(self.round_trips_s[node] for node in link) / 2
        self.schedule_call(delay_s, lambda: self.outcomes.update([gate.check_outcome(corrections)]))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", choices=("state", "werner"), default="state")
    parser.add_argument("--omit-corrections", action="store_true")
    parser.add_argument("--duration-s", type=float, default=0.2, help="simulated seconds")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    set_seed(options.seed)
    random.seed(options.seed)
    grid = Grid(options)
    started_at_s = time.process_time()
    grid.simulator.run()
    cpu_s = time.process_time() - started_at_s
    gate_count = grid.outcomes.total()
    print(f"{gate_count} gates, {grid.outcomes[False]} wrong, {cpu_s:.1f} s of CPU time, {gate_count / cpu_s:.0f}/s")


if __name__ == "__main__":
    main()
