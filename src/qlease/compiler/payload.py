"""The messages between a gateway and its compiler processes, both in MessagePack."""

import msgspec

from qlease.compiler.context import DEFAULT_CONTEXT, CompileContext
from qlease.ledger.memory import estimate_program_bytes
from qlease.model.program import Demand
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec
from qlease.protocol.blobs import PackedBlob
from qlease.protocol.estimates import AdmissionEstimate

COMPILE_TARGET = "qlease.compiler.tasks:run_task"
# No MessagePack value starts with this byte.
FORECAST_PREFIX = b"\xc1"


class CompileRequest(msgspec.Struct, frozen=True, array_like=True):
    """`body` is a `Submission` in JSON, as the client sent it. `testbed` is an encoded `TestbedSpec`.

    With `max_program_count` the submission is a batch, and the response is a list with one element per program.
    They may take `max_memory_bytes` in the replicas of all shards together. With `is_count_exact`, an earlier
    compilation has chosen that many.
    """

    body: bytes
    testbed: bytes
    max_program_count: int | None = None
    context: CompileContext = DEFAULT_CONTEXT
    max_memory_bytes: int | None = None
    is_count_exact: bool = False
    batch_id: str = ""


class CompileResponse(msgspec.Struct, frozen=True, array_like=True):
    """`program` is an encoded `CompiledProgram`, which a gateway forwards without decoding it."""

    demand: Demand
    program: PackedBlob

    @property
    def memory_bytes(self) -> int:
        return estimate_program_bytes(self.program, self.demand.operation_count)


class ForecastRequest(msgspec.Struct, frozen=True, array_like=True):
    """The response is a `RunForecast`. Its program is `program` or, without one, the submission `body` as written."""

    program: PackedBlob | None
    body: bytes
    demand: Demand
    estimate: AdmissionEstimate
    testbed: TestbedSpec
    settings: Settings
    spans_regions: bool = False


def encode_forecast_request(request: ForecastRequest) -> bytes:
    return FORECAST_PREFIX + msgspec.msgpack.encode(request)


def encode_compile_request(
    body: bytes,
    testbed: TestbedSpec,
    max_program_count: int | None = None,
    context: CompileContext = DEFAULT_CONTEXT,
    max_memory_bytes: int | None = None,
    is_count_exact: bool = False,
    batch_id: str = "",
) -> bytes:
    """Return the input of `compile_payload`. The copy of a large `body` releases the interpreter lock."""
    request = CompileRequest(
        b"", msgspec.msgpack.encode(testbed), max_program_count, context, max_memory_bytes, is_count_exact, batch_id
    )
    # An array header of one byte is followed by the empty body of two, which becomes a "bin 32".
    encoded = msgspec.msgpack.encode(request)
    return b"".join((encoded[:1], b"\xc6", len(body).to_bytes(4), body, encoded[3:]))


def decode_compile_response(payload: bytes) -> CompileResponse:
    """Decode the output of `compile_payload`."""
    return msgspec.msgpack.decode(payload, type=CompileResponse)
