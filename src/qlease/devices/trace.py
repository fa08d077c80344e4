"""What devices record about themselves when `Settings.trace` is on. The ledger never reads these records.

`clock_ns` is the worker's monotonic clock at the event, and `time_ns` its estimate of the shard's log time then.
"""

import msgspec


class TraceRecord(msgspec.Struct, array_like=True, tag=True):
    clock_ns: int
    time_ns: int


class HeraldTrace(TraceRecord):
    """A link made a pair."""

    pair_id: str
    link: int
    is_lost: bool


class MeasurementTrace(TraceRecord):
    """A processor began to measure its half of a pair, at an end or in a swap."""

    pair_id: str
    processor: int
    measured_bit: int


class CorrectionTrace(TraceRecord):
    """An end applied its correction. `pair_id` is the pair of its own hop, and `age_ns` the bound that it checked."""

    pair_id: str
    processor: int
    correction: int
    age_ns: int


AnyTrace = HeraldTrace | MeasurementTrace | CorrectionTrace
