"""A beam search over the blocks, which decides where each runs and when a wire moves.

A state has two masks of parts for each wire: its home, and its holders, which are the home and its copies. A block
that continues a run pays one pair for each wire that has no holder at its location. When a run ends, the wire may move
to any holder for free, because measuring the original instead of the copy completes a teleportation. A move to a full
part first evicts another wire. States are ranked by their pairs plus an estimate for the next blocks: each block whose
wires share no holder adds a weight that decays with the number of runs that start before it.
"""

from array import array
from collections.abc import Callable, Sequence
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from qlease.compiler.rewrite.blocks import MAX_BLOCK_WIDTH, Block
from qlease.compiler.rewrite.plan import AS_WRITTEN, RewritePlan

MAX_PART_COUNT = 64

# The estimate covers this many blocks. Each counts `_BLOCK_PAIRS`, times `_RUN_DECAY` for each run before it.
# The pairs change by at most 4% over a wide range of each of these constants (journal/circuit-rewriting.md).
_WINDOW_BLOCK_COUNT = 256
_BLOCK_PAIRS = 0.5
_RUN_DECAY = 0.6
_DECAYS = (_RUN_DECAY ** np.arange(64)).astype(np.float32)
# One copy serves a whole run, so a block's weight also falls with the length of its longest run.
_RUN_LENGTH_EXPONENT = -0.7
# A block this many runs ahead may still profit from a present copy, because the wire can move to it.
_COPY_RUN_COUNT = 2
# To choose an eviction: the votes of a wire's next blocks for their other wires' parts, and the votes worth one pair.
_PARTNER_VOTES = (4, 3, 2, 1, 1)
_PAIR_VOTES = 8

# (previous link, block, location, moves), for the blocks that did not run at the common home of their wires.
_History = tuple[Any, int, int, tuple[tuple[int, int], ...]] | None
# (pairs, homes followed by holders, wires per part, history). Each state in the beam owns its array.
_State = tuple[int, "array[int]", dict[int, int], _History]


class Step(NamedTuple):
    """A block as the search sees it. Each pin is (wire, whether it starts a run, whether the block needs the home)."""

    pins: tuple[tuple[int, bool, bool], ...]
    is_fixed: bool
    gate_count: int


class Problem:
    """The blocks in one direction of time."""

    def __init__(self, blocks: Sequence[Block], wire_count: int, is_reversed: bool = False) -> None:
        self.wire_count = wire_count
        self.steps: list[Step] = []
        self.partners: list[list[tuple[int, ...]]] = [[] for _ in range(wire_count)]
        last_runs = [-1] * wire_count
        run_counts = [0] * wire_count
        rows, row_steps = [], []
        for block in reversed(blocks) if is_reversed else blocks:
            pins = []
            for pin in block.pins:
                entry_run, exit_run = (pin.exit_run, pin.entry_run) if is_reversed else (pin.entry_run, pin.exit_run)
                starts_run = entry_run != exit_run or entry_run != last_runs[pin.wire]
                pins.append((pin.wire, starts_run, entry_run != exit_run))
                last_runs[pin.wire] = exit_run
                run_counts[pin.wire] += starts_run
            if not block.is_fixed:
                wires = [pin.wire for pin in block.pins]
                for wire in wires:
                    self.partners[wire].append(tuple(other for other in wires if other != wire))
                wires += wires[: MAX_BLOCK_WIDTH - len(wires)]
                rows.append([*wires, *(run_counts[wire] for wire in wires)])
                row_steps.append(len(self.steps))
            self.steps.append(Step(tuple(pins), block.is_fixed, block.gate_count))
        del self.steps[row_steps[-1] + 1 if row_steps else 0 :]
        table = np.array(rows, dtype=np.int64).reshape(-1, 2 * MAX_BLOCK_WIDTH).T
        self.wires, self.runs = table[:MAX_BLOCK_WIDTH].copy(), table[MAX_BLOCK_WIDTH:].copy()
        _, run_indices, run_lengths = np.unique(
            self.runs * wire_count + self.wires, return_inverse=True, return_counts=True
        )
        lengths = run_lengths[run_indices].reshape(self.wires.shape).max(axis=0).astype(np.float32)
        self.weights = _BLOCK_PAIRS * lengths**_RUN_LENGTH_EXPONENT
        self.static_weights = 1 / lengths


def rank_partitions(problem: Problem, partitions: NDArray[np.uint8], is_static: bool) -> NDArray[np.uint8]:
    """Return the columns of `partitions[wire, partition]` as rows, by ascending estimate of their pairs.

    The estimate is that of the search before its first block. If `is_static`, it assumes that no wire moves.
    """
    first, second, third = partitions[problem.wires]
    if is_static:
        weights = problem.static_weights
    else:
        weights = problem.weights * _DECAYS.take(problem.runs.max(axis=0), mode="clip")
    scores = np.einsum("b,bp->p", weights, ((first != second) | (first != third)).astype(np.float32))
    return np.asarray(partitions.T[scores.argsort(kind="stable")])


def search_plan(
    problem: Problem, starts: Sequence[Sequence[int]], max_sizes: list[int], width: int
) -> tuple[RewritePlan, list[int]]:
    """Return the best plan from any of the partitions `starts`, and each wire's part at its end."""
    return _Search(problem, max_sizes, width).run(starts)


class _Search:
    def __init__(self, problem: Problem, max_sizes: list[int], width: int) -> None:
        self._problem, self._width = problem, width
        self._wire_count = count = problem.wire_count
        self._max_sizes = {1 << part: size for part, size in enumerate(max_sizes)}
        self._typecode = next(code for code in "BHIQ" if 8 * array(code).itemsize >= len(max_sizes))
        self._runs = np.zeros(count, dtype=np.int64)
        self._block_counts = [0] * count
        self._partner_getters: list[Callable[[Any], tuple[int, ...]] | None] = [None] * count

    def run(self, starts: Sequence[Sequence[int]]) -> tuple[RewritePlan, list[int]]:
        beam: list[_State] = []
        for index, parts in enumerate(starts):
            homes = [1 << part for part in parts]
            sizes = {part: homes.count(part) for part in self._max_sizes}
            beam.append((0, array(self._typecode, homes * 2), sizes, (None, -1, index, ())))
        row = 0
        for index, step in enumerate(self._problem.steps):
            beam = self._advance_beam(beam, index, step)
            for wire, starts_run, _ in step.pins:
                self._runs[wire] += starts_run
                self._block_counts[wire] += not step.is_fixed
                self._partner_getters[wire] = None
            row += not step.is_fixed
            if len(beam) > 2 * self._width:
                beam = self._prune_beam(beam, row)
        return self._build_plan(min(beam, key=itemgetter(0)), starts)

    def _advance_beam(self, beam: list[_State], index: int, step: Step) -> list[_State]:
        count, pins = self._wire_count, step.pins
        started = [wire for wire, starts_run, _ in pins if starts_run]
        successors: list[_State] = []
        first, second, third = (pins[0][0], pins[-1][0], pins[len(pins) // 2][0]) if pins else (0, 0, 0)
        for state in beam:
            masks = state[1]
            if step.is_fixed or masks[first] == masks[second] == masks[third]:
                for wire in started:
                    masks[count + wire] = masks[wire]
                successors.append(state)
                continue
            first_holders, second_holders, third_holders = (
                masks[count + first],
                masks[count + second],
                masks[count + third],
            )
            common = first_holders & second_holders & third_holders
            if common and not started:
                successors.append((state[0], masks, state[2], (state[3], index, common & -common, ())))
                continue
            length = len(successors)
            locations = common or first_holders | second_holders | third_holders
            while locations:
                location = locations & -locations
                locations ^= location
                self._place_block(state, index, step, location, successors)
            if len(successors) == length:
                for wire in started:
                    masks[count + wire] = masks[wire]
                successors.append((state[0] + step.gate_count, masks, state[2], (state[3], index, 0, ())))
        return successors

    def _place_block(
        self, state: _State, index: int, step: Step, location: int, successors: list[_State], evicts: bool = False
    ) -> None:
        """Append the states in which the block runs on the part with the mask `location`."""
        count = self._wire_count
        pair_count, masks, sizes, history = state
        masks = masks[:]
        moves: tuple[tuple[int, int], ...] = ()
        could_evict = False
        for wire, starts_run, needs_home in step.pins:
            home, holders = masks[wire], masks[count + wire]
            if not starts_run:
                if not holders & location:
                    pair_count += 1
                    masks[count + wire] = holders | location
                continue
            if home != location and (needs_home or holders & location):
                is_full = sizes[location] >= self._max_sizes[location]
                must_evict = sizes[home] > 1 and is_full and (needs_home or evicts)
                if must_evict and (eviction := self._choose_eviction(masks, sizes, location, step)):
                    victim, destination = eviction
                    pair_count += not masks[count + victim] & destination
                    masks[victim] = destination
                    masks[count + victim] = masks[count + victim] & ~location | destination
                    sizes = {**sizes, location: sizes[location] - 1, destination: sizes[destination] + 1}
                    moves += (eviction,)
                    is_full = False
                if sizes[home] > 1 and not is_full:
                    pair_count += not holders & location
                    sizes = {**sizes, home: sizes[home] - 1, location: sizes[location] + 1}
                    moves += ((wire, location),)
                    masks[wire] = home = location
                elif needs_home:
                    return
                else:
                    could_evict = is_full
            pair_count += home != location
            masks[count + wire] = home | location
        successors.append((pair_count, masks, sizes, (history, index, location, moves)))
        if could_evict and not evicts:
            self._place_block(state, index, step, location, successors, True)

    def _choose_eviction(
        self, masks: "array[int]", sizes: dict[int, int], source: int, step: Step
    ) -> tuple[int, int] | None:
        """Return the wire of `source` that gains most from leaving, and its destination."""
        count, getters = self._wire_count, self._partner_getters
        destinations = [part for part, size in sizes.items() if size < self._max_sizes[part]]
        busy = [pin[0] for pin in step.pins]
        best, best_gain, wire = None, -1e9, -1
        for _ in range(sizes[source]):
            wire = masks.index(source, wire + 1)
            if wire in busy:
                continue
            homes = (getters[wire] or self._build_partner_getter(wire))(masks)
            loss, holders = homes.count(source), masks[count + wire]
            for destination in destinations:
                gain = homes.count(destination) - loss + (_PAIR_VOTES if holders & destination else 0)
                if gain > best_gain:
                    best, best_gain = (wire, destination), gain
        return best

    def _build_partner_getter(self, wire: int) -> Callable[[Any], tuple[int, ...]]:
        """Return a function from a state to the homes of the wire's next partners, the sooner the more often."""
        start = self._block_counts[wire]
        groups = zip(self._problem.partners[wire][start : start + len(_PARTNER_VOTES)], _PARTNER_VOTES, strict=False)
        partners = [partner for group, repeat_count in groups for partner in group * repeat_count]
        getter = self._partner_getters[wire] = itemgetter(*partners) if partners else lambda _: ()
        return getter

    def _prune_beam(self, beam: list[_State], row: int) -> list[_State]:
        """Return the best distinct states, given that `row` blocks that are not fixed have run."""
        beam.sort(key=itemgetter(0), reverse=True)
        states = {state[1].tobytes(): state for state in beam}
        beam = list(states.values())
        if len(beam) <= self._width:
            return beam
        problem, window = self._problem, slice(row, row + _WINDOW_BLOCK_COUNT)
        wires = problem.wires[:, window]
        distances = problem.runs[:, window] - self._runs[wires]
        weights = problem.weights[window] * _DECAYS.take(distances.max(axis=0), mode="clip")
        masks = np.frombuffer(b"".join(states), dtype=self._typecode).reshape(len(beam), -1).T.copy()
        first, second, third = masks.take(wires + self._wire_count * (distances <= _COPY_RUN_COUNT), axis=0)
        # A matrix product would start BLAS threads, and its rounding would depend on the processor.
        scores = np.einsum("b,bs->s", weights, (first & second & third == 0).astype(np.float32)) + [
            state[0] for state in beam
        ]
        return [beam[index] for index in scores.argsort(kind="stable")[: self._width].tolist()]

    def _build_plan(self, state: _State, starts: Sequence[Sequence[int]]) -> tuple[RewritePlan, list[int]]:
        pair_count, _, _, history = state
        decisions = {}
        while history is not None:
            history, index, location, moves = history
            decisions[index] = location, [(wire, part.bit_length() - 1) for wire, part in moves]
        start_parts = list(starts[decisions.pop(-1)[0]])
        parts, locations = start_parts[:], []
        for index, step in enumerate(self._problem.steps):
            if index in decisions:
                for wire, part in decisions[index][1]:
                    parts[wire] = part
                locations.append(decisions[index][0].bit_length() - 1)
            else:
                locations.append(AS_WRITTEN if step.is_fixed else parts[step.pins[0][0]])
        return RewritePlan(
            pair_count, start_parts, locations, {index: moves for index, (_, moves) in decisions.items() if moves}
        ), parts
