"""Turns Stim circuit text into a `Circuit`."""

import functools
import re
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.diagnostics import locate_error, quote_text
from qlease.compiler.limits import check_nesting
from qlease.compiler.stim_text.instructions import InstructionCompiler
from qlease.compiler.stim_text.noise import Action
from qlease.model.circuit import Circuit
from qlease.model.errors import InvalidInputError

# The classical register that holds the measurement record.
RECORD_REGISTER = "m"
# Name, tag, arguments, targets, and the rest of the line.
_INSTRUCTION = re.compile(r"(\w++)(?:\[[^\]]*+\])?(?:\(([^)]*+)\))?(?![^\s#{])([^#{]*+)(.*)")
_WINDOW = 2**18
# Expansion steps of parsing an instruction, of running one of its actions, and of entering a block.
_PARSE_STEPS = 10
_ACTION_STEPS = 4
_BLOCK_STEPS = 40


class _Block(NamedTuple):
    """An open REPEAT block. `body` lists (line index, actions)."""

    line_index: int
    repetition_count: int
    body: list[tuple[int, list[Action]]]


class _Sizes(NamedTuple):
    """What has been emitted. A block that leaves `entries`, `terms` and `conditions` unchanged can be copied."""

    rows: int
    sites: int
    site_qubits: int
    entries: int
    terms: int
    conditions: int


def parse_stim(source: str) -> Circuit:
    """Return the lowered form of `source`, whose lines end with LF."""
    loader = _Loader()
    try:
        return loader.load(source)
    except InvalidInputError as error:
        line_start = re.match(rf"(?:[^\n]*+\n){{{loader.line_index}}}+[ \t]*+", source)
        raise locate_error(error, source, line_start.end() if line_start else 0) from None


def _split_lines(source: str, builder: CircuitBuilder) -> Iterator[str]:
    start = 0
    while start < len(source):
        end = source.find("\n", start + _WINDOW)
        end = len(source) if end < 0 else end
        lines = source[start:end].split("\n")
        builder.count_bounded_steps(2 * len(lines))
        builder.reserve(0)
        yield from lines
        start = end + 1


class _Loader:
    def __init__(self) -> None:
        self.line_index = 0
        self._builder = CircuitBuilder()
        self._compiler = InstructionCompiler(self._builder)
        self._blocks: list[_Block] = []
        self._actions_by_line: dict[str, list[Action]] = {}

    def load(self, source: str) -> Circuit:
        builder, blocks, get_actions = self._builder, self._blocks, self._actions_by_line.get
        rows_by_line: dict[str, list[int] | None] = {}
        for self.line_index, line in enumerate(_split_lines(source, builder)):
            if not blocks:
                if line not in rows_by_line:
                    rows_by_line[line] = self._compiler.pack_single_gate(line)
                if rows := rows_by_line[line]:
                    builder.rows += rows
                    continue
            actions = get_actions(line)
            if actions is None:
                actions = self._parse_line(line)
            if blocks:
                blocks[-1].body.append((self.line_index, actions))
            else:
                self._run_actions(actions)
        if blocks:
            self.line_index = blocks[-1].line_index
            raise InvalidInputError("the REPEAT block has no closing '}'")
        self._compiler.noise.end_chain()
        record = self._compiler.record
        if record.length:
            builder.add_register(RECORD_REGISTER, record.length)
        builder.add_scratch_bits(len(record.scratch_ranks))
        builder.computed_bits = {clbit: record.build_condition(clbit) for clbit in record.inverted_clbits}
        return msgspec.structs.replace(
            builder.build(), detectors=record.build_detectors(), observables=record.build_observables()
        )

    def _parse_line(self, line: str) -> list[Action]:
        """Open and close the blocks of `line`, and return the actions of its instruction."""
        text = line.strip()
        is_structural = False
        actions: list[Action] = []
        while text and text[0] != "#":
            self._builder.count_bounded_steps(_PARSE_STEPS + len(text) // 16)
            if text[0] == "}":
                self._close_block()
                text, is_structural = text[1:].lstrip(), True
                continue
            match = _INSTRUCTION.match(text)
            if match is None:
                raise InvalidInputError(f"expected a Stim instruction or an OPENQASM line, found {quote_text(text)}")
            name, arguments, targets, text = match[1].upper(), match[2], match[3].split(), match[4]
            if (name == "REPEAT") != text.startswith("{"):
                raise InvalidInputError("a block must have the form 'REPEAT count {'")
            if name == "REPEAT":
                self._open_block(targets)
                text, is_structural = text[1:].lstrip(), True
            else:
                actions = self._compiler.compile_instruction(name, _parse_arguments(arguments), targets)
        if not is_structural:
            self._actions_by_line[line] = actions
        return actions

    def _open_block(self, targets: list[str]) -> None:
        if len(targets) != 1 or not re.fullmatch("0*+[1-9][0-9]*+", targets[0]):
            raise InvalidInputError("REPEAT needs one repetition count of at least 1")
        self._blocks.append(_Block(self.line_index, int(targets[0].lstrip("0")[:20]), []))
        check_nesting(len(self._blocks), "blocks")

    def _close_block(self) -> None:
        if not self._blocks:
            raise InvalidInputError("'}' has no matching REPEAT")
        block = self._blocks.pop()
        action = functools.partial(self._run_block, block)
        if self._blocks:
            self._blocks[-1].body.append((block.line_index, [action]))
        else:
            line_index = self.line_index
            action()
            self.line_index = line_index

    def _run_actions(self, actions: list[Action]) -> None:
        for action in actions:
            action()
        self._builder.reserve(0)

    def _run_block(self, block: _Block) -> None:
        """Run the body once, check what all repetitions need against the limits, and then copy it or run it again."""
        builder, copy_count = self._builder, block.repetition_count - 1
        self.line_index = block.line_index
        builder.count_iterations(block.repetition_count)
        builder.count_bounded_steps(_BLOCK_STEPS)
        self._compiler.noise.end_chain()
        start, start_work = self._get_sizes(), builder.get_work()
        self._run_body(block)
        self.line_index = block.line_index
        added = _Sizes(*(end - begin for begin, end in zip(start, self._get_sizes(), strict=True)))
        builder.reserve(added.rows * copy_count)
        builder.noise.reserve(added.sites * copy_count, added.site_qubits * copy_count)
        self._compiler.record.reserve(added.entries * copy_count, added.terms * copy_count)
        if added.entries or added.terms or added.conditions:
            builder.check_work(
                *((end - begin) * copy_count for begin, end in zip(start_work, builder.get_work(), strict=True))
            )
            for _ in range(copy_count):
                self._run_body(block)
        else:
            builder.rows += builder.rows[start.rows :] * copy_count
            builder.noise.repeat_sites(start.sites, start.site_qubits, copy_count, added.rows)

    def _run_body(self, block: _Block) -> None:
        for self.line_index, actions in block.body:
            self._builder.count_bounded_steps(_ACTION_STEPS * (1 + len(actions)))
            self._run_actions(actions)
        self._compiler.noise.end_chain()

    def _get_sizes(self) -> _Sizes:
        builder, record = self._builder, self._compiler.record
        noise_sizes = len(builder.noise.positions), len(builder.noise.qubits)
        return _Sizes(len(builder.rows), *noise_sizes, record.length, record.term_count, builder.condition_read_count)


def _parse_arguments(text: str | None) -> list[float]:
    try:
        return [float(argument) for argument in text.split(",")] if text and not text.isspace() else []
    except ValueError:
        raise InvalidInputError(f"expected numbers as arguments, found {quote_text(text or '')}") from None
