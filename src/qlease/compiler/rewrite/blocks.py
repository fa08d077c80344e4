"""Groups gates into blocks that can run on copies of their qubits.

A copy of a qubit along a Pauli axis can replace the qubit in any gate sequence that maps that axis to a Pauli axis.
CX and CZ do so by themselves. The target of `cp`, `rzz` or `ccx` loses its Z axis at the first CX and regains it at
the last, so such a sequence is one block. A *run* is a maximal sequence of one wire's blocks through which one axis is
mapped, and so one copy can serve all of them. The analysis asks only whether an angle is a multiple of pi/2, and no
angle is changed, so the result holds for every value of the other angles.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from qlease.compiler.rewrite.swaps import WireOperands
from qlease.model.circuit import Circuit, Gate, view_int32
from qlease.sampler.circuit.operations import load_operations
from qlease.sampler.circuit.pauli_axes import GATE_AXES, NO_AXIS, X_AXIS, Y_AXIS, Z_AXIS, AxisMap, list_axis_maps

# A block runs on one processor, so a wider one would force more qubits together than a copy of its target saves.
MAX_BLOCK_WIDTH = 3
_MAX_BLOCK_GATE_COUNT = 8


@dataclass(slots=True)
class Pin:
    """One wire of a block. `lead` lists the one-qubit gates since the wire's previous block.

    Runs are numbered per wire. If `entry_run` and `exit_run` differ, the block maps no axis and needs the qubit itself.
    """

    wire: int
    lead: list[int]
    entry_run: int
    exit_run: int
    entry_axis: int
    exit_axis: int
    starts_run: bool

    @property
    def needs_home(self) -> bool:
        return self.entry_run != self.exit_run


@dataclass(slots=True)
class Block:
    """Operations that run together. If `is_fixed`, they run wherever the qubits are, and end every run.

    A fixed block is a measurement, a reset, a delay, a conditioned one-qubit gate, or the site `noise_site`.
    `gate_count` counts the two-qubit gates.
    """

    pins: list[Pin]
    operations: list[int]
    gate_count: int = 0
    is_fixed: bool = False
    is_classical: bool = False
    noise_site: int = -1


@dataclass(slots=True)
class _Event:
    """A two-qubit gate or a fixed block on one wire. `axis` is the one that a groupable gate commutes with."""

    operation: int
    lead: list[int]
    axis: int = NO_AXIS
    partner: int = -1
    partner_index: int = -1


def build_blocks(circuit: Circuit, wiring: WireOperands) -> tuple[list[Block], list[list[int]]]:
    """Return the blocks in a valid order, and the one-qubit gates that follow each wire's last block."""
    operations = load_operations(circuit)
    finder = _BlockFinder(circuit, wiring, list_axis_maps(operations))
    blocks = finder.find_blocks()
    # A move after a wire's terminal measurement would make the sampler branch on its outcome.
    is_terminal = operations.is_terminal_measurement.tolist()
    last_blocks = {pin.wire: block for block in blocks for pin in block.pins}
    inner_blocks, terminal_blocks = list[Block](), list[Block]()
    for block in blocks:
        is_last = block.operations and is_terminal[block.operations[0]] and last_blocks[block.pins[0].wire] is block
        (terminal_blocks if is_last else inner_blocks).append(block)
    return _sort_by_depth(inner_blocks, circuit.qubit_count) + terminal_blocks, finder.leads


def _sort_by_depth(blocks: list[Block], wire_count: int) -> list[Block]:
    """Return `blocks` layer by layer. Those that use classical bits or apply noise keep their order."""
    depths, keys = [0] * (wire_count + 1), []
    for block in blocks:
        wires = [pin.wire for pin in block.pins] + [wire_count] * block.is_classical
        keys.append(max(map(depths.__getitem__, wires)) + 1)
        for wire in wires:
            depths[wire] = keys[-1]
    return [blocks[index] for index in sorted(range(len(blocks)), key=keys.__getitem__)]


class _BlockFinder:
    def __init__(self, circuit: Circuit, wiring: WireOperands, axis_maps: list[AxisMap]) -> None:
        self._circuit, self._wiring, self._axis_maps = circuit, wiring, axis_maps
        self._conditions: list[int] = view_int32(circuit.condition_indices).tolist()
        wires = range(circuit.qubit_count)
        self.leads: list[list[int]] = [[] for _ in wires]
        self._events: list[list[_Event]] = [[] for _ in wires]
        self._next_indices = [0 for _ in wires]
        self._runs = [0 for _ in wires]
        self._axes = [NO_AXIS for _ in wires]
        self._last_blocks: list[Block | None] = [None for _ in wires]

    def find_blocks(self) -> list[Block]:
        positioned = []
        for operation, noise_site, wires, index in list(self._list_events()):
            if noise_site >= 0 or len(wires) == 1:
                positioned.append((operation, self._build_fixed_block(operation, noise_site, wires)))
            elif index == self._next_indices[wires[0]]:
                position, block = self._build_gate_block(operation, wires)
                if not self._extend_last_block(block):
                    positioned.append((position, block))
        return [block for _, block in sorted(positioned, key=lambda entry: entry[0])]

    def _list_events(self) -> Iterator[tuple[int, int, list[int], int]]:
        """Fill `_events`, and yield (operation, noise site or -1, wires, index among the first wire's events)."""
        events, leads, wiring = self._events, self.leads, self._wiring
        positions = [*view_int32(self._circuit.noise.positions).tolist(), -1]
        site = 0
        rows = zip(
            [*self._circuit.gates, 0],
            [*wiring.first_wires, -1],
            [*wiring.second_wires, -1],
            [*self._conditions, -1],
            strict=True,
        )
        last_unitary = int(Gate.U)
        for operation, (gate, first, second, condition) in enumerate(rows):
            while positions[site] == operation:
                for wire in dict.fromkeys(wiring.noise_wires[site]):
                    events[wire].append(_Event(operation - 1, leads[wire]))
                    leads[wire] = []
                yield operation - 1, site, list(dict.fromkeys(wiring.noise_wires[site])), 0
                site += 1
            if first < 0:
                continue
            if gate <= last_unitary and condition < 0:
                leads[first].append(operation)
                continue
            index = len(events[first])
            if second < 0:
                events[first].append(_Event(operation, leads[first]))
            else:
                first_axis, second_axis = GATE_AXES[gate]
                events[first].append(_Event(operation, leads[first], first_axis, second, len(events[second])))
                events[second].append(_Event(operation, leads[second], second_axis, first, index))
                leads[second] = []
            leads[first] = []
            yield operation, -1, [first] if second < 0 else [first, second], index

    def _map_axis(self, axis: int, gates: list[int]) -> int:
        for operation in gates:
            axis = self._axis_maps[operation][axis]
        return axis

    def _build_fixed_block(self, operation: int, noise_site: int, wires: list[int]) -> Block:
        pins = []
        for wire in wires:
            self._runs[wire] += 1
            pins.append(
                Pin(
                    wire,
                    self._events[wire][self._next_indices[wire]].lead,
                    self._runs[wire],
                    self._runs[wire],
                    Z_AXIS,
                    Z_AXIS,
                    True,
                )
            )
            self._next_indices[wire] += 1
            self._axes[wire], self._last_blocks[wire] = NO_AXIS, None
        if noise_site >= 0:
            return Block(pins, [], is_fixed=True, is_classical=True, noise_site=noise_site)
        is_classical = self._conditions[operation] >= 0 or self._circuit.gates[operation] == Gate.MEASURE
        return Block(pins, [operation], is_fixed=True, is_classical=is_classical)

    def _build_gate_block(self, operation: int, wires: list[int]) -> tuple[int, Block]:
        """Return the position and the block that starts with the two-qubit gate `operation`."""
        events = [self._events[wire][self._next_indices[wire]] for wire in wires]
        for wire, event in zip(wires[::-1], events[::-1], strict=True):
            if self._is_groupable(wire) and (found := self._find_restoring_block(wire, event)):
                return found
        pins = [self._add_pin(wire, 1, event.axis, event.axis) for wire, event in zip(wires, events, strict=True)]
        is_conditioned = self._conditions[operation] >= 0
        # The error of a conditioned gate occurs only in some shots, which the sampler cannot follow through a copy.
        for pin in pins if is_conditioned else ():
            self._runs[pin.wire] += 1
            pin.exit_run, pin.starts_run = self._runs[pin.wire], True
        return operation, Block(pins, [operation], 1, is_classical=is_conditioned)

    def _is_groupable(self, wire: int) -> bool:
        """Return whether the partner of the wire's next gate soon returns, which every longer block needs."""
        start = self._next_indices[wire]
        event, events = self._events[wire][start], self._events[wire]
        following = self._events[event.partner][event.partner_index + 1 : event.partner_index + 2]
        return bool(following) and following[0].partner == wire and start + 1 < len(events)

    def _add_pin(self, wire: int, event_count: int, entry_axis: int, exit_axis: int) -> Pin:
        """Consume `event_count` events, which map the positive `entry_axis` to `exit_axis`."""
        lead = self._events[wire][self._next_indices[wire]].lead
        self._next_indices[wire] += event_count
        incoming = self._map_axis(self._axes[wire], lead)
        starts_run = incoming & ~1 != entry_axis
        if not starts_run:
            entry_axis, exit_axis = incoming, exit_axis ^ incoming & 1
        self._runs[wire] += starts_run
        self._axes[wire] = exit_axis
        return Pin(wire, lead, self._runs[wire], self._runs[wire], entry_axis, exit_axis, starts_run)

    def _find_restoring_block(self, target: int, event: _Event) -> tuple[int, Block] | None:
        """Return a block that maps an axis of `target` with which its first gate does not commute."""
        incoming = self._map_axis(self._axes[target], event.lead) & ~1
        for axis in sorted({Z_AXIS, Y_AXIS, X_AXIS} - {event.axis}, key=lambda axis: (axis != incoming, -axis)):
            if found := self._trace_axis(target, axis, axis == incoming):
                return found
        return None

    def _trace_axis(self, target: int, entry_axis: int, continues_run: bool) -> tuple[int, Block] | None:
        """Conjugate `entry_axis` by the target's next gates, until it acts on the target alone again."""
        start = self._next_indices[target]
        events = self._events[target]
        axis, own_axis, position = entry_axis, events[start].axis, -1
        operations: list[int] = []
        # For each other wire: its events in the block, and the image of the axis of the first one.
        counts: dict[int, int] = {}
        images: dict[int, int] = {}
        # The sign of the image at the time when it became a factor of the conjugated operator.
        factor_signs: dict[int, int] = {}
        for count, event in enumerate(events[start : start + _MAX_BLOCK_GATE_COUNT], 1):
            wire = event.partner
            if wire < 0 or self._conditions[event.operation] >= 0:
                return None
            if event.partner_index != self._next_indices[wire] + counts.get(wire, 0):
                return None
            partner_event = self._events[wire][event.partner_index]
            if count > 1:
                axis, own_axis = self._map_axis(axis, event.lead), self._map_axis(own_axis, event.lead)
                own_axis = own_axis if own_axis & ~1 == event.axis else NO_AXIS
                operations += event.lead
            if wire in counts:
                images[wire] = self._map_axis(images[wire], partner_event.lead)
                operations += partner_event.lead
            else:
                images[wire], position = partner_event.axis, event.operation
            counts[wire] = counts.get(wire, 0) + 1
            if axis == NO_AXIS or images[wire] & ~1 != partner_event.axis or len(counts) >= MAX_BLOCK_WIDTH:
                return None
            operations.append(event.operation)
            if axis & ~1 != event.axis:
                if wire in factor_signs:
                    axis ^= factor_signs.pop(wire) ^ images[wire] & 1
                else:
                    factor_signs[wire] = images[wire] & 1
            if not factor_signs:
                if (own_axis != NO_AXIS and not continues_run) or not self._is_convex(counts, position):
                    return None
                pins = [
                    self._add_pin(wire, counts[wire], self._events[wire][self._next_indices[wire]].axis, image)
                    for wire, image in images.items()
                ]
                return position, Block([*pins, self._add_pin(target, count, entry_axis, axis)], operations, count)
        return None

    def _is_convex(self, counts: dict[int, int], position: int) -> bool:
        """Return whether each wire's first event after its `counts[wire]` next ones follows `position`."""
        for wire, count in counts.items():
            index = self._next_indices[wire] + count
            if index < len(self._events[wire]) and self._events[wire][index].operation < position:
                return False
        return True

    def _extend_last_block(self, block: Block) -> bool:
        """Append `block` to the previous block of its wires, if they all have the same one, and return whether so."""
        last = self._last_blocks[block.pins[0].wire]
        if block.is_classical or last is None or any(self._last_blocks[pin.wire] is not last for pin in block.pins):
            for pin in block.pins:
                self._last_blocks[pin.wire] = None if block.is_classical else block
            return False
        last_pins = {pin.wire: pin for pin in last.pins}
        for pin in block.pins:
            last.operations += pin.lead
            last_pins[pin.wire].exit_run, last_pins[pin.wire].exit_axis = pin.exit_run, pin.exit_axis
            last_pins[pin.wire].starts_run |= pin.starts_run
        last.operations += block.operations
        last.gate_count += block.gate_count
        return True
