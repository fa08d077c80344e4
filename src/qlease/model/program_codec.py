"""The form in which a compiled program travels to its shard and stays in the log and in snapshots."""

import msgspec
import zstandard

from qlease.model.program import CompiledProgram

_decoder = msgspec.msgpack.Decoder(CompiledProgram)


def encode_program(program: CompiledProgram) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(program), level=1)


def decode_program(data: bytes) -> CompiledProgram:
    return _decoder.decode(zstandard.decompress(data))
