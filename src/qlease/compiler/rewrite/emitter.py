"""Writes the circuit that carries out a plan.

A remote CX from a wire's home into a free data qubit makes a copy. Measuring a copy in the X basis releases it, and
leaves a Pauli correction on the remaining holders, which commutes with the rest of the run and is applied at its end.
A move makes a copy and releases the home. Every source operation is emitted once and unchanged, on a holder that
`CONVERSIONS` have given the axis that the wire has at that point.
"""

import heapq
from collections.abc import Sequence
from dataclasses import dataclass, field

from qlease.compiler.rewrite.blocks import Block, Pin
from qlease.compiler.rewrite.output import Output
from qlease.compiler.rewrite.plan import AS_WRITTEN, RewritePlan
from qlease.compiler.rewrite.swaps import WireOperands
from qlease.model.circuit import Gate
from qlease.sampler.circuit.pauli_axes import CONVERSIONS, PAULI_GATES, X_AXIS, Z_AXIS

_RESET = int(Gate.RESET)


@dataclass(slots=True)
class _Wire:
    """`home` and the values of `copies` are qubits. `corrections` lists (classical bit, source operation)."""

    home: int
    axis: int = Z_AXIS
    copies: dict[int, int] = field(default_factory=dict)
    corrections: list[tuple[int, int]] = field(default_factory=list)


def emit_plan(
    blocks: Sequence[Block], tails: list[list[int]], wiring: WireOperands, plan: RewritePlan, data_qubits: list[int]
) -> Output:
    """Return the operations of `plan`. A wire that finds no free data qubit takes part through remote gates."""
    emitter = _Emitter(blocks, wiring, plan, data_qubits)
    for index, block in enumerate(blocks):
        emitter.emit_block(index, block)
    return emitter.finish(tails)


class _Emitter:
    def __init__(
        self, blocks: Sequence[Block], wiring: WireOperands, plan: RewritePlan, data_qubits: list[int]
    ) -> None:
        self._wiring, self._plan, self._data_qubits = wiring, plan, data_qubits
        self._output = Output(plan.start_parts)
        self._wires = [_Wire(qubit) for qubit in range(len(plan.start_parts))]
        self._axes = dict.fromkeys(range(len(self._wires)), Z_AXIS)
        self._sizes = [0] * len(data_qubits)
        for part in plan.start_parts:
            self._sizes[part] += 1
        # Further data qubits only shorten the critical path, and other programs may need them.
        self._ample_sizes = [
            min(limit, 2 * size + len(self._wires)) for limit, size in zip(data_qubits, self._sizes, strict=True)
        ]
        # For each part: a heap of (depth, qubit) of the released qubits, and the next block of each wire's copy.
        self._released: list[list[tuple[int, int]]] = [[] for _ in data_qubits]
        self._copy_uses: list[dict[int, int]] = [{} for _ in data_qubits]
        self._next_uses = _find_next_uses(blocks, plan)

    def emit_block(self, index: int, block: Block) -> None:
        output, wiring = self._output, self._wiring
        if block.noise_site >= 0:
            for pin in block.pins:
                self._start_run(pin)
            output.add_noise([self._wires[wire].home for wire in wiring.noise_wires[block.noise_site]])
            return
        source = block.operations[0]
        for wire, part in self._plan.moves.get(index, ()):
            self._move_wire(wire, part, source)
        location = self._plan.locations[index] if index < len(self._plan.locations) else AS_WRITTEN
        qubits = {-1: -1}
        for pin in block.pins:
            state = self._wires[pin.wire]
            lead = pin.lead
            if pin.starts_run:
                self._start_run(pin)
                lead = []
            qubit = state.home
            if location not in (AS_WRITTEN, output.parts[qubit]) and not pin.needs_home:
                is_worthwhile = block.gate_count > 1 or (index, pin.wire) in self._next_uses
                if location not in state.copies and is_worthwhile and self._ensure_free_qubit(location, index):
                    self._copy_wire(pin.wire, location, source)
                if location in state.copies:
                    qubit = state.copies[location]
                    self._copy_uses[location][pin.wire] = index
            self._convert_axis(qubit, state.axis, source)
            output.add_gates(lead, qubit)
            qubits[pin.wire] = qubit
        output.add_operations(block.operations, qubits, wiring)
        for pin in block.pins:
            state = self._wires[pin.wire]
            state.axis = self._axes[qubits[pin.wire]] = pin.exit_axis
            if qubits[pin.wire] != state.home:
                if (index, pin.wire) in self._next_uses:
                    self._copy_uses[location][pin.wire] = self._next_uses[index, pin.wire]
                else:
                    self._release_copy(pin.wire, location, block.operations[-1])

    def finish(self, tails: list[list[int]]) -> Output:
        for wire, tail in enumerate(tails):
            self._start_run(Pin(wire, tail, -1, -1, Z_AXIS, Z_AXIS, True))
        self._output.final_qubits = [self._wires[wire].home for wire in self._wiring.final_wires]
        return self._output

    def _start_run(self, pin: Pin) -> None:
        """Leave the wire in its home alone, as the source circuit has it before the pin's block."""
        state, output = self._wires[pin.wire], self._output
        for part in list(state.copies):
            self._release_copy(pin.wire, part, output.sources[-1])
        if state.corrections:
            self._convert_axis(state.home, state.axis, state.corrections[-1][1])
            for clbit, source in state.corrections:
                output.add_correction(PAULI_GATES[state.axis >> 1], state.home, clbit, source)
            state.corrections.clear()
        elif self._axes[state.home] != state.axis:
            self._convert_axis(state.home, state.axis, output.sources[-1])
        output.add_gates(pin.lead, state.home)
        state.axis = self._axes[state.home] = pin.entry_axis

    def _convert_axis(self, qubit: int, axis: int, source: int) -> None:
        for gate in CONVERSIONS[self._axes[qubit]][axis]:
            self._output.add_gate(gate, qubit, source)
        self._axes[qubit] = axis

    def _ensure_free_qubit(self, part: int, index: int) -> bool:
        """Return whether `part` has a free qubit. If it has none, release the copy whose next block is the latest."""
        if self._released[part] or self._sizes[part] < self._data_qubits[part]:
            return True
        uses = self._copy_uses[part]
        wire = max(uses, key=uses.__getitem__, default=None)
        if wire is None or uses[wire] <= index:
            return False
        self._release_copy(wire, part, self._output.sources[-1])
        return True

    def _copy_wire(self, wire: int, part: int, source: int) -> None:
        state, output, released = self._wires[wire], self._output, self._released[part]
        if self._axes[state.home] & ~1 != Z_AXIS:
            self._convert_axis(state.home, Z_AXIS | self._axes[state.home] & 1, source)
        if released and (released[0][0] <= output.depths[state.home] or self._sizes[part] >= self._ample_sizes[part]):
            _, qubit = heapq.heappop(released)
            output.add_gate(_RESET, qubit, source)
        else:
            qubit = output.add_qubit(part)
            self._sizes[part] += 1
        output.add_copy(state.home, qubit, source)
        self._axes[qubit] = self._axes[state.home]
        state.copies[part] = qubit

    def _release_copy(self, wire: int, part: int, source: int) -> None:
        self._copy_uses[part].pop(wire, None)
        self._release_qubit(wire, self._wires[wire].copies.pop(part), source)

    def _release_qubit(self, wire: int, qubit: int, source: int) -> None:
        output = self._output
        self._convert_axis(qubit, X_AXIS | self._axes[qubit] & 1, source)
        self._wires[wire].corrections.append((output.add_measurement(qubit, source), source))
        heapq.heappush(self._released[output.parts[qubit]], (output.depths[qubit], qubit))

    def _move_wire(self, wire: int, part: int, source: int) -> None:
        state = self._wires[wire]
        if part not in state.copies:
            # A plan keeps the wires of a part within its data qubits, so a copy can always give way.
            self._ensure_free_qubit(part, -1)
            self._copy_wire(wire, part, source)
        self._copy_uses[part].pop(wire, None)
        old_home, state.home = state.home, state.copies.pop(part)
        self._release_qubit(wire, old_home, source)


def _find_next_uses(blocks: Sequence[Block], plan: RewritePlan) -> dict[tuple[int, int], int]:
    """Map (block, wire) to the next block that uses the wire's holder at that location, or moves the wire to it."""
    next_uses = {}
    uses: list[dict[int, int]] = [{} for _ in plan.start_parts]
    for index in reversed(range(len(plan.locations))):
        location = plan.locations[index]
        for pin in blocks[index].pins:
            if location in uses[pin.wire]:
                next_uses[index, pin.wire] = uses[pin.wire][location]
            uses[pin.wire] = {} if pin.starts_run else uses[pin.wire] | {location: index}
        for wire, part in plan.moves.get(index, ()):
            uses[wire][part] = index
    return next_uses
