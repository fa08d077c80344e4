"""The blob in which a compiled program travels and is stored. Each reader expands only the section that it needs.

| Section | Reader | Content |
|---|---|---|
| `SOURCE_SECTION` | samplers, audit | The `CompiledProgram` without its graph. Only this section is stored |
| `TABLE_SECTION` | ledger, samplers | A header, and the columns that the ledger reads, which it uses in place |
| `FRAME_SECTION` | one worker, samplers | `graph.frame` |
| `FIRST_PART_SECTION + part` | that part's worker, samplers | `graph.parts[part]` |
"""

import struct
from array import array
from collections.abc import Sequence
from itertools import accumulate, chain
from typing import Any, Final, TypeVar, overload

import msgspec
import zstandard
from msgspec.structs import asdict, replace

from qlease.model.circuit import Circuit, Condition
from qlease.model.graph import ProgramGraph, add_predecessors
from qlease.model.program import CompiledProgram
from qlease.protocol.blobs import Blob, PackedBlob, expand_piece, pack_blob
from qlease.protocol.source_codec import decode_source_section, encode_source_section

SOURCE_SECTION: Final = 0
TABLE_SECTION: Final = 1
FRAME_SECTION: Final = 2
FIRST_PART_SECTION: Final = 3

_CIRCUIT_COLUMNS: Final = ("gates", "first_qubits", "second_qubits", "clbits", "condition_indices")
_HEADER_SIZE: Final = struct.Struct("<Q")
_COLUMN_ALIGNMENT: Final = 8

Struct = TypeVar("Struct", bound=msgspec.Struct)


class _TableHeader(msgspec.Struct):
    """`program` has empty columns. `columns` lists (owner, field, size) in the order in which they follow."""

    program: CompiledProgram
    columns: list[tuple[str, str, int]]


class _ConditionBits(Sequence[Condition]):
    """Stands in for `Circuit.conditions` in the ledger. An item reads the same bits as the original condition."""

    def __init__(self, starts: memoryview, clbits: memoryview) -> None:
        self._starts, self._clbits = starts.cast("i"), clbits.cast("i")

    def __len__(self) -> int:
        return len(self._starts) - 1

    @overload
    def __getitem__(self, index: int) -> Condition: ...

    @overload
    def __getitem__(self, index: slice) -> Sequence[Condition]: ...

    def __getitem__(self, index: Any) -> Any:
        return Condition("equals", tuple(self.view_clbits(index)))

    def view_clbits(self, index: int) -> memoryview:
        return self._clbits[self._starts[index] : self._starts[index + 1]]


_program_decoder = msgspec.msgpack.Decoder(CompiledProgram)
_header_decoder = msgspec.msgpack.Decoder(_TableHeader)
_field_decoder = msgspec.msgpack.Decoder(dict[str, msgspec.Raw])


def encode_program(program: CompiledProgram) -> PackedBlob:
    return _pack_program(program, encode_source_section(replace(program, graph=_reduce_graph(program.graph))))


def migrate_program(encoded: bytes) -> PackedBlob:
    """Convert a program of ledger formats 1 and 2, which is one compressed `CompiledProgram`."""
    fields = _field_decoder.decode(zstandard.decompress(encoded))
    stored_circuit = fields["circuit"]
    # Millions of noise channels would take seconds and gigabytes to decode, and only a sampler reads them.
    circuit_fields = _field_decoder.decode(stored_circuit)
    circuit_fields.pop("noise_channels", None)
    program = _program_decoder.decode(msgspec.msgpack.encode(fields | {"circuit": circuit_fields}))
    # The source keeps the form of release 0.6.0, so that every release replays the entry to the same row.
    graph = replace(_reduce_graph(program.graph), frame=program.graph.frame)
    return _pack_program(program, msgspec.msgpack.encode(replace(program, circuit=stored_circuit, graph=graph)))


def has_frame(blob: Blob) -> bool:
    return blob.section_sizes[FRAME_SECTION] > 0


def decode_source(packed: PackedBlob) -> CompiledProgram:
    """Return the program in `SOURCE_SECTION`. `packed` needs only the pieces of that section."""
    return decode_source_section(packed.unpack_section(SOURCE_SECTION))


def decode_program(packed: PackedBlob) -> CompiledProgram:
    """Return the program with its whole graph, or like `decode_source` if `packed` lacks the later sections."""
    program = decode_source(packed)
    if packed.next_index < packed.blob.piece_count:
        return program
    sections = range(FIRST_PART_SECTION, len(packed.blob.section_sizes))
    parts = tuple(bytes(packed.unpack_section(section)) for section in sections)
    graph = decode_tables(packed.unpack_section(TABLE_SECTION)).graph
    return replace(program, graph=replace(graph, parts=parts, frame=bytes(packed.unpack_section(FRAME_SECTION))))


def decode_summary(packed: PackedBlob) -> CompiledProgram:
    """Return the program with an empty circuit and graph, in a time that does not depend on their size."""
    content = bytearray()
    for piece in packed.select_section(TABLE_SECTION):
        content += expand_piece(piece)
        if len(content) >= _get_header_end(content):
            break
    return _decode_header(memoryview(content)).program


def decode_tables(section: memoryview) -> CompiledProgram:
    """Return the program as the ledger reads it. Its columns are views of `section`, which is `TABLE_SECTION`.

    It lacks the circuit's angles, registers and noise. `graph.frame` and each of `graph.parts` are empty.
    """
    header, offset = _decode_header(section), _get_header_end(section)
    columns: dict[str, dict[str, Any]] = {"program": {}, "circuit": {}, "graph": {}, "conditions": {}}
    for owner, field, size in header.columns:
        offset += -offset % _COLUMN_ALIGNMENT
        columns[owner][field] = section[offset : offset + size]
        offset += size
    program = header.program
    columns["circuit"]["conditions"] = _ConditionBits(**columns["conditions"])
    circuit, graph = replace(program.circuit, **columns["circuit"]), replace(program.graph, **columns["graph"])
    return replace(program, circuit=circuit, graph=graph, **columns["program"])


def view_condition_bits(circuit: Circuit, index: int) -> memoryview:
    """Return the ascending bits that a condition reads, without a copy. `circuit` comes from `decode_tables`."""
    conditions: Sequence[Condition] = circuit.conditions
    assert isinstance(conditions, _ConditionBits)
    return conditions.view_clbits(index)


def _reduce_graph(graph: ProgramGraph) -> ProgramGraph:
    """Return what `SOURCE_SECTION` keeps of `graph`."""
    return replace(_clear_columns(graph), parts=(b"",) * len(graph.parts), leading_delays=graph.leading_delays)


def _pack_program(program: CompiledProgram, source: bytes) -> PackedBlob:
    graph, circuit = _clear_columns(_reduce_graph(program.graph)), program.circuit
    points = circuit.points and _clear_columns(circuit.points)
    empty_circuit = Circuit(circuit.qubit_count, circuit.clbit_count, (), b"", b"", b"", b"", b"", b"", points=points)
    columns = _list_columns(replace(program, graph=replace(add_predecessors(program.graph), frame=b"")))
    header = _TableHeader(
        replace(_clear_columns(program), circuit=empty_circuit, graph=graph),
        [(owner, field, len(column)) for owner, field, column in columns],
    )
    encoded_header = msgspec.msgpack.encode(header)
    tables = bytearray(_HEADER_SIZE.pack(len(encoded_header)) + encoded_header)
    for _, _, column in columns:
        tables += bytes(-len(tables) % _COLUMN_ALIGNMENT)
        tables += column
    return pack_blob(source, tables, program.graph.frame, *program.graph.parts)


def _list_columns(program: CompiledProgram) -> list[tuple[str, str, bytes]]:
    read_clbits = [condition.list_clbits() for condition in program.circuit.conditions]
    owners = {
        "program": _get_columns(program),
        "circuit": {field: getattr(program.circuit, field) for field in _CIRCUIT_COLUMNS},
        "graph": _get_columns(program.graph),
        "conditions": {
            "starts": array("i", accumulate(map(len, read_clbits), initial=0)).tobytes(),
            "clbits": array("i", chain.from_iterable(map(sorted, read_clbits))).tobytes(),
        },
    }
    return [(owner, field, column) for owner, columns in owners.items() for field, column in columns.items()]


def _get_columns(value: msgspec.Struct) -> dict[str, bytes]:
    return {field: column for field, column in asdict(value).items() if isinstance(column, bytes)}


def _clear_columns(value: Struct) -> Struct:
    return replace(value, **dict.fromkeys(_get_columns(value), b""))


def _get_header_end(content: bytearray | memoryview) -> int:
    return int(_HEADER_SIZE.size + _HEADER_SIZE.unpack_from(content)[0])


def _decode_header(content: memoryview) -> _TableHeader:
    return _header_decoder.decode(content[_HEADER_SIZE.size : _get_header_end(content)])
