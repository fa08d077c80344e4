"""The part of a program that a shard stores for as long as the program exists; see journal/stored-programs.md."""

from typing import TYPE_CHECKING, Final

import msgspec
from msgspec.structs import replace

from qlease.model.circuit import Circuit, view_int32
from qlease.model.program import CompiledProgram

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

# Releases up to 0.6.0 stored the `CompiledProgram` itself, whose first byte is that of a MessagePack map.
_VERSION_2: Final = b"\x02"
_OPERAND_COLUMNS: Final = ("first_qubits", "second_qubits", "clbits", "condition_indices")


class _Integers(msgspec.Struct, array_like=True):
    """`planes` has the lowest byte of each value minus `minimum`, then the next, and as many as any value needs."""

    minimum: int
    planes: list[bytes]


class _Operands(msgspec.Struct, array_like=True):
    """`values` has the entries of the operations whose gate is in `gates`. The other entries are -1."""

    gates: bytes
    values: _Integers


class _Source(msgspec.Struct, array_like=True):
    """`program` lacks the `_OPERAND_COLUMNS`, and `source_operations`, of which `source_steps` has the differences."""

    program: CompiledProgram
    operands: list[_Operands]
    source_steps: _Integers | None


def encode_source_section(program: CompiledProgram) -> bytes:
    # Every node imports this module through `program_codec`, and NumPy takes 14 MB in each.
    import numpy as np

    circuit, operands, source_steps = program.circuit, [], None
    for field in _OPERAND_COLUMNS:
        column = view_int32(getattr(circuit, field))
        gates = (
            np.bincount(np.frombuffer(circuit.gates, np.uint8)[column != -1]).nonzero()[0].astype(np.uint8).tobytes()
        )
        operands.append(_Operands(gates, _pack_integers(column[_mark_operations(circuit, gates)])))
    if program.source_operations is not None:
        source_steps = _pack_integers(np.diff(view_int32(program.source_operations), prepend=0))
    circuit = replace(circuit, **dict.fromkeys(_OPERAND_COLUMNS, b""))
    source = _Source(replace(program, circuit=circuit, source_operations=None), operands, source_steps)
    return _VERSION_2 + msgspec.msgpack.encode(source)


def decode_source_section(section: memoryview) -> CompiledProgram:
    if bytes(section[:1]) != _VERSION_2:
        return msgspec.msgpack.decode(section, type=CompiledProgram)
    import numpy as np

    source, columns = msgspec.msgpack.decode(section[1:], type=_Source), {}
    circuit, steps = source.program.circuit, source.source_steps
    for field, operands in zip(_OPERAND_COLUMNS, source.operands, strict=True):
        column = np.full(circuit.operation_count, -1, np.int32)
        column[_mark_operations(circuit, operands.gates)] = _unpack_integers(operands.values)
        columns[field] = column.tobytes()
    source_operations = None if steps is None else _unpack_integers(steps).cumsum().astype(np.int32).tobytes()
    return replace(source.program, circuit=replace(circuit, **columns), source_operations=source_operations)


def _mark_operations(circuit: Circuit, gates: bytes) -> "NDArray[np.bool_]":
    import numpy as np

    is_marked = bytearray(256)
    for gate in gates:
        is_marked[gate] = True
    return np.frombuffer(circuit.gates.translate(is_marked), np.bool_)


def _pack_integers(values: "NDArray[np.integer]") -> _Integers:
    minimum = int(values.min(initial=0))
    offsets = values.astype("int64") - minimum
    shifts = range(0, int(offsets.max(initial=1)).bit_length(), 8)
    return _Integers(minimum, [(offsets >> shift).astype("uint8").tobytes() for shift in shifts])


def _unpack_integers(packed: _Integers) -> "NDArray[np.int64]":
    import numpy as np

    values = np.full(len(packed.planes[0]), packed.minimum, np.int64)
    for index, plane in enumerate(packed.planes):
        values += np.frombuffer(plane, np.uint8).astype(np.int64) << 8 * index
    return values
