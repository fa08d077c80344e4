"""Converts a circuit's counts to a Qiskit experiment result."""

from collections import Counter
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from qiskit import QuantumCircuit
from qiskit.result.models import ExperimentResult, ExperimentResultData

from qlease.model.program import ProgramStatus


def list_key_clbits(circuit: QuantumCircuit) -> list[int]:
    """Return the clbit index of each digit of a counts key."""
    # The OpenQASM 3 exporter declares bits without a register first, and a key starts with the last declared bit.
    register_bits = [bit for register in circuit.cregs for bit in register]
    loose_bits = [bit for bit in circuit.clbits if not circuit.find_bit(bit).registers]
    return [circuit.find_bit(bit).index for bit in reversed(loose_bits + register_bits)]


def tabulate_digits(
    point_counts: Sequence[dict[str, int]],
) -> tuple[NDArray[np.uint8], NDArray[np.int64], NDArray[np.int64]]:
    """Return the digits, the count and the point of every outcome of every point."""
    weights = np.array([count for counts in point_counts for count in counts.values()], dtype=np.int64)
    text = "".join(key for counts in point_counts for key in counts).replace(" ", "")
    digits = np.frombuffer(text.encode(), dtype=np.uint8).reshape(len(weights), -1) - np.uint8(ord("0"))
    return digits, weights, np.repeat(np.arange(len(point_counts)), list(map(len, point_counts)))


class ResultFormat:
    """What a result needs from its circuit, as the circuit was when it was submitted."""

    def __init__(self, circuit: QuantumCircuit, shots: int | None, has_memory: bool) -> None:
        self._header = {
            "name": circuit.name,
            "n_qubits": circuit.num_qubits,
            "memory_slots": circuit.num_clbits,
            "creg_sizes": [[register.name, register.size] for register in circuit.cregs],
            "metadata": dict(circuit.metadata or {}),
        }
        self._key_clbits = list_key_clbits(circuit)
        self._shots = shots or 0
        self._has_memory = has_memory

    def build_result(
        self, key_counts: dict[str, int], status: ProgramStatus, seed: int | None, exhausted_shot_count: int | None
    ) -> ExperimentResult:
        """Return the result of one point of a completed program. Its memory is its counts in a random order."""
        counts: Counter[str] = Counter()
        for key, count in key_counts.items():
            digits = zip(key.replace(" ", ""), self._key_clbits, strict=True)
            counts[hex(sum(1 << clbit for digit, clbit in digits if digit == "1"))] += count
        memory = None
        if self._has_memory and counts:
            memory = sorted(counts.elements())
            np.random.default_rng(seed).shuffle(memory)
        return ExperimentResult(
            shots=status.shots or self._shots,
            success=True,
            status="DONE",
            data=ExperimentResultData(counts=dict(counts) or None, memory=memory),
            header=dict(self._header),
            seed=seed,
            program_id=status.id,
            metadata={
                "executions": status.point_executions,
                "sampling_note": status.sampling_note,
                "exhausted_shot_count": exhausted_shot_count,
            },
        )
