"""What devices record about themselves when `Settings.trace` is on. The ledger never reads these records.

`clock_ns` is the instant of the event on the worker's monotonic clock, and `time_ns` its estimate of the shard's log
time then. A worker may write a record before that instant, and a use that it computes after its declared time is dated
when it is computed. `declared_ns` is the declared time, in network time, and `computed_ns` the monotonic clock when
the record was written. Releases up to 0.3.0 recorded neither.
"""

import msgspec


class TraceRecord(msgspec.Struct, array_like=True, tag=True):
    clock_ns: int
    time_ns: int


class HeraldTrace(TraceRecord):
    """A link made a pair, for a request that took effect at network time `requested_ns`.

    Both times include `pause_ns`, for which its controller had paused by then. Releases up to 0.6.0 did not record it.
    """

    pair_id: str
    link: int
    is_lost: bool
    declared_ns: int | None = None
    requested_ns: int | None = None
    computed_ns: int | None = None
    pause_ns: int | None = None


class MeasurementTrace(TraceRecord):
    """A processor began to measure its half of a pair, at an end or in a swap.

    With `is_offered`, it computed the birth itself.
    """

    pair_id: str
    processor: int
    measured_bit: int
    declared_ns: int | None = None
    computed_ns: int | None = None
    is_offered: bool = False


class CorrectionTrace(TraceRecord):
    """An end had its correction. `pair_id` is the pair of its own hop, and `age_ns` the bound that it checked."""

    pair_id: str
    processor: int
    correction: int
    age_ns: int
    declared_ns: int | None = None
    computed_ns: int | None = None


class SlotTrace(msgspec.Struct, array_like=True, tag=True):
    """A slot of `processor` generated and then held a half, between two network times."""

    processor: int
    start_ns: int
    end_ns: int


class DecisionTrace(msgspec.Struct, array_like=True, tag=True):
    """A processor decided on a `probe`, `booking`, `claim`, `release` or `credit` at network time `time_ns`.

    `heralds` has, for each link of the decision, the network time of the last herald that the processor had handled.
    Releases up to 0.4.0 wrote no such record.
    """

    processor: int
    kind: str
    time_ns: int
    heralds: list[tuple[int, int]]


class LocalTrace(msgspec.Struct, array_like=True, tag=True):
    """A processor reported local operations, as known at network time `known_ns`. `ends_ns` has when each ended."""

    program_id: str
    epoch: int
    numbers: list[int]
    ends_ns: list[int]
    known_ns: int


class PredictionTrace(msgspec.Struct, array_like=True, tag=True):
    """A controller sent these heralds to its relays. A `HeraldTrace` follows for each once a majority has stored it."""

    program_id: str
    pair_ids: list[str]


PairTrace = HeraldTrace | MeasurementTrace | CorrectionTrace
RunTrace = LocalTrace | PredictionTrace
ProgramTrace = PairTrace | RunTrace
ProcessorTrace = SlotTrace | DecisionTrace
AnyTrace = ProgramTrace | ProcessorTrace
