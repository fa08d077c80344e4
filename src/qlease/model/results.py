"""The public result and pair lines, and the sampler's input."""

from collections.abc import Sequence
from typing import Literal

import msgspec

from qlease.model.circuit import Circuit
from qlease.model.errors import InvalidInputError
from qlease.model.testbed import ProcessorSpec


class OperationResult(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """One acknowledged operation. It never changes. docs/reference/http.md lists the fields."""

    # 0, 1, 2, ... in dependency order.
    sequence: int
    # The index of its execution.
    execution: int
    # Its index in the circuit that ran.
    operation: int
    # The name of the gate or instruction.
    name: str
    # Its operands.
    qubits: tuple[int, ...]
    # The bits that it writes.
    clbits: tuple[int, ...]
    # Where it ran.
    processors: tuple[int, ...]
    # When it and its predecessors had their corrections.
    finished_at: float
    # The epoch in which it ran. Each rollback begins another.
    epoch: int
    # The bits that it reads.
    condition_clbits: tuple[int, ...] | None = None
    # Remote only: one pair ID for each hop of `route`. With purification, the sacrificed pairs follow, hop by hop.
    pairs: tuple[str, ...] | None = None
    # Remote only: the processors from the first qubit's to the second's.
    route: tuple[int, ...] | None = None
    # Remote only: an upper bound on the oldest pair's age at the last correction.
    pair_age_ms: float | None = None
    # Remote only: the time from herald to measurement, summed over all pair halves.
    storage_ms: float | None = None
    # Remote only: the fidelity of the pair that the gate used.
    fidelity: float | None = None
    # Remote only: the first end's Z-basis bit, the X-basis and Z-basis bits of each swap, and the second end's X-basis
    # bit.
    measured_bits: tuple[int, ...] | None = None
    # Remote only: Z on the first qubit, and X (for CX) or Z (for CZ) on the second.
    corrections: tuple[int, int] | None = None
    # Remote only: when both ends were ready.
    ready_at: float | None = None
    # Remote only: when the later end measured.
    measured_at: float | None = None
    # When it acted on its qubits.
    executed_at: float | None = None
    # The Paulis that the devices applied from their Pauli frames.
    frame: int = 0
    # Its index in the circuit as written, if that was rewritten.
    source_operation: int | None = None
    # Purified only: the part of `storage_ms` that preceded each input's round, hop by hop. A hop has 2 inputs with one
    # round. With two it has 6: its four pairs, and then the outputs of their rounds.
    purification_storage_ms: tuple[float, ...] | None = None
    # Purified only: the probabilities that the pair left only the first qubit's Pauli of `corrections`, only the
    # second's, and both. They sum to 1 - `fidelity`.
    pair_errors: tuple[float, float, float] | None = None


def resolve_result_columns(columns: Sequence[str] | None) -> tuple[str, ...]:
    """Return `columns`, which must be distinct fields of `OperationResult`, or every field for None."""
    known_names = OperationResult.__struct_fields__
    if columns is None:
        return known_names
    if isinstance(columns, str) or not len(columns):
        raise InvalidInputError(f"columns must be a list of one or more column names, not {columns!r}")
    names = tuple(columns)
    for index, name in enumerate(names):
        if name not in known_names:
            raise InvalidInputError(f"columns has the unknown name {name!r:.64}; choose from {', '.join(known_names)}")
        if name in names[:index]:
            raise InvalidInputError(f"columns has {name!r} more than once")
    return names


class PairRecord(msgspec.Struct, frozen=True, gc=False):
    """One heralded pair."""

    # `program-epoch-execution-operation-attempt-hop-sequence`.
    id: str
    # The processors at its ends.
    link: tuple[int, int]
    # When it was generated.
    heralded_at: float
    # When its lifetime ends.
    expires_at: float
    # Every state but `live` is final.
    state: Literal["live", "consumed", "expired", "discarded"]
    # Why it was not consumed.
    reason: str | None
    # When the line with the final state committed. Every later read lists it.
    finalized_at: float | None
    # The execution that consumed it.
    execution: int | None
    # The operation that consumed it.
    operation: int | None


class UnreportedPair(msgspec.Struct, frozen=True, kw_only=True):
    """The pair line of a reserved ID whose herald, if there was one, has not reached the ledger."""

    id: str
    link: None = None
    heralded_at: None = None
    expires_at: None = None
    state: Literal["live", "discarded"]
    reason: str | None
    finalized_at: None = None
    execution: None = None
    operation: None = None


class Revocation(msgspec.Struct, frozen=True, tag="revocation"):
    """The end of an epoch's leases. Every pair ID with `id_prefix` that was not final by then is discarded."""

    id_prefix: str
    epoch: int
    finalized_at: float


class SamplingJob(msgspec.Struct, frozen=True):
    """A finished program's circuit and what happened at its remote operations.

    The three columns have one row per remote operation of every execution, in ascending `operation_numbers`
    (int32, execution * operation_count + operation). `residuals` (uint8) is the Pauli error that the corrections left
    after the gate: bit 0 is Z on the first qubit, bit 1 is X (CX) or Z (CZ) on the second. `fidelities` is float64.
    `corrections` (uint8) has what the devices reported, with the bits of `residuals`.

    `has_frame` is whether `ProgramGraph.frame` is set. `frame_numbers` (int32, ascending) and `frame_values` (uint8)
    list the nonzero values of `OperationResult.frame`. `executed_times_ns` (int64) has every operation's executed
    time, by number. If data qubits relax, all times are those of `sampler.noise.schedule`.
    """

    program_id: str
    circuit: Circuit
    executions: int
    shots: int
    ideal: bool
    seed: int | None
    operation_numbers: bytes
    residuals: bytes
    fidelities: bytes
    has_frame: bool = False
    corrections: bytes = b""
    frame_numbers: bytes = b""
    frame_values: bytes = b""
    executed_times_ns: bytes = b""
    # Three fields of `CompiledProgram`. With `processor_specs`, `processors` (int32) has the processor of the first
    # and of the second qubit of every operation, by number.
    methods: tuple[str, ...] = ()
    limit_s: float | None = None
    processor_specs: tuple[ProcessorSpec, ...] = ()
    processors: bytes = b""
    # `CompiledProgram.is_relaxation_exact`, `.twirled_qubits` and `.sampling_note`.
    is_relaxation_exact: bool = False
    twirled_qubits: tuple[int, ...] = ()
    note: str | None = None
    # An operation and its start (int64) for each remote operation and each leading delay of the first execution.
    # If `has_barriers`, every execution starts like the first, and the column has the operation numbers of all.
    start_times_ns: bytes = b""
    # How long before its executed time each operation acts on its first and on its second qubit (int64, by number).
    # Only the earlier end of a remote operation has a lead. The column is empty if none is known.
    end_leads_ns: bytes = b""
    # In the job of a later point of a program: the two columns for the execution before the job's first.
    previous_times_ns: bytes = b""
    previous_leads_ns: bytes = b""
    # `CompiledProgram.is_twirling_allowed`.
    is_twirling_allowed: bool = True
    # Whether `Demand.barrier_ns` is set.
    has_barriers: bool = False
    # The three `OperationResult.pair_errors` (float64) of each remote operation, if the program may purify.
    pair_errors: bytes = b""
    # Whether the program has further executions, which get no shots because they were repeated.
    has_repeats: bool = False
