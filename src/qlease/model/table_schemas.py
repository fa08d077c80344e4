"""The Arrow schemas of result and pair lines. A field that a line omits is null."""

from collections.abc import Sequence

import pyarrow as pa

_INDICES = pa.list_(pa.int32())

RESULT_SCHEMA = pa.schema(
    {
        "sequence": pa.int64(),
        "execution": pa.int64(),
        "operation": pa.int64(),
        "name": pa.string(),
        "qubits": _INDICES,
        "clbits": _INDICES,
        "processors": _INDICES,
        "finished_at": pa.float64(),
        "epoch": pa.int64(),
        "condition_clbits": _INDICES,
        "pairs": pa.list_(pa.string()),
        "route": _INDICES,
        "pair_age_ms": pa.float64(),
        "storage_ms": pa.float64(),
        "fidelity": pa.float64(),
        "measured_bits": _INDICES,
        "corrections": _INDICES,
        "ready_at": pa.float64(),
        "measured_at": pa.float64(),
        "executed_at": pa.float64(),
        "frame": pa.int32(),
        "source_operation": pa.int64(),
        "purification_storage_ms": pa.list_(pa.float64()),
        "pair_errors": pa.list_(pa.float64()),
    }
)
PAIR_SCHEMA = pa.schema(
    {
        "id": pa.string(),
        "link": _INDICES,
        "heralded_at": pa.float64(),
        "expires_at": pa.float64(),
        "state": pa.string(),
        "reason": pa.string(),
        "finalized_at": pa.float64(),
        "execution": pa.int64(),
        "operation": pa.int64(),
    }
)


def build_result_schema(columns: Sequence[str]) -> pa.Schema:
    return pa.schema([RESULT_SCHEMA.field(name) for name in columns])
