"""Decoders of the public NDJSON lines."""

import msgspec

from qlease.model.results import OperationResult, PairRecord

decode_results = msgspec.json.Decoder(OperationResult).decode_lines
decode_pairs = msgspec.json.Decoder(PairRecord).decode_lines
