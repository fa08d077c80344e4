"""Decoders of the public NDJSON lines and of trace records."""

from collections.abc import Callable

import msgspec

from qlease.devices.trace import AnyTrace
from qlease.model.results import OperationResult, PairRecord

decode_results = msgspec.json.Decoder(OperationResult).decode_lines
decode_pairs = msgspec.json.Decoder(PairRecord).decode_lines
decode_trace: Callable[[bytes], AnyTrace] = msgspec.msgpack.Decoder(AnyTrace).decode
