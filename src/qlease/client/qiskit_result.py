"""Converts a program's counts to a Qiskit experiment result."""

from collections import Counter
from typing import Any, NamedTuple

import numpy as np
from qiskit import QuantumCircuit
from qiskit.result.models import ExperimentResult, ExperimentResultData

from qlease.model.program import ProgramStatus, Submission


class Experiment(NamedTuple):
    """What a result needs from its circuit. `key_clbits` is the clbit index of each digit of a counts key."""

    header: dict[str, Any]
    key_clbits: list[int]
    seed: int | None
    has_memory: bool
    shots: int


def describe_circuit(circuit: QuantumCircuit, submission: Submission, has_memory: bool) -> Experiment:
    # The OpenQASM 3 exporter declares bits without a register first, and a key starts with the last declared bit.
    register_bits = [bit for register in circuit.cregs for bit in register]
    loose_bits = [bit for bit in circuit.clbits if not circuit.find_bit(bit).registers]
    header = {
        "name": circuit.name,
        "n_qubits": circuit.num_qubits,
        "memory_slots": circuit.num_clbits,
        "creg_sizes": [[register.name, register.size] for register in circuit.cregs],
        "metadata": dict(circuit.metadata or {}),
    }
    key_clbits = [circuit.find_bit(bit).index for bit in reversed(loose_bits + register_bits)]
    return Experiment(header, key_clbits, submission.seed, has_memory, submission.shots or 0)


def build_experiment_result(experiment: Experiment, status: ProgramStatus) -> ExperimentResult:
    """Return the result of a completed program. Its memory is its counts in a random order."""
    counts: Counter[str] = Counter()
    for key, count in (status.counts or {}).items():
        digits = zip(key.replace(" ", ""), experiment.key_clbits, strict=True)
        counts[hex(sum(1 << clbit for digit, clbit in digits if digit == "1"))] += count
    memory = None
    if experiment.has_memory and counts:
        memory = sorted(counts.elements())
        np.random.default_rng(experiment.seed).shuffle(memory)
    return ExperimentResult(
        shots=status.shots or experiment.shots,
        success=True,
        status="DONE",
        data=ExperimentResultData(counts=dict(counts) or None, memory=memory),
        header=experiment.header,
        seed=experiment.seed,
        program_id=status.id,
    )
