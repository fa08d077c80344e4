"""A program as it is submitted, compiled, placed and reported."""

import hashlib
from collections.abc import Sequence
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
from msgspec import UNSET, Meta, UnsetType

from qlease.model.circuit import Circuit
from qlease.model.default_executions import DefaultExecutions
from qlease.model.execution_repeats import ExecutionRepeat, list_sampled_executions
from qlease.model.graph import ProgramGraph
from qlease.model.purification import MAX_ROUND_COUNT, PairNoise
from qlease.model.testbed import ProcessorSpec, ProgramNoise

ProgramState = Literal["queued", "running", "completed", "failed", "cancelled"]
FINAL_STATES = frozenset({"completed", "failed", "cancelled"})

# "twirled" allows the Pauli approximation of relaxation where the exact channel exceeds the sampling budget.
Relaxation = Literal["exact", "twirled"]

# With this header, a submission declares that no earlier request with its idempotency key can have been accepted.
FIRST_ATTEMPT_HEADER = "Qlease-First-Attempt"
# Every response has this header, whose value changes with the URLs of the cluster's gateways.
GATEWAYS_HEADER = "Qlease-Gateways"

# The shots of each bitstring. A program with bindings has one such table for each point.
Counts = dict[str, int] | list[dict[str, int]]

# The outputs of a Stim circuit with detectors or observables.
PARITIES_OUTPUT = "detection_events.npz"
STIM_OUTPUT = "noisy_circuit.stim"
# A JSON array with each point's share of `exhausted_shot_count`, if that is positive and there are several points.
EXHAUSTION_OUTPUT = "exhausted_shot_counts.json"

# Operations over all executions of one program.
MAX_TOTAL_OPERATIONS = 2_000_000


class RunOptions(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The submission fields that stay with a program. Their annotations validate them.

    `Demand.options` takes them to the scheduler, the forecast and the ledger, and `RunPlan.options` to the devices.
    The program object reports them.
    """

    # Testbed keys that are replaced for this program on every device, such as `{"t1_ms": 50}`.
    noise: ProgramNoise | None = None
    # Whether a route's hops generate at once or one after another. The default is the cluster's setting.
    swapping: Literal["parallel", "sequential"] | None = None
    # The longest time from the first herald of a multi-hop attempt to its last.
    cutoff_ms: Annotated[float, Meta(gt=0, le=1e12)] | None = None
    # No remote operation has a lower `fidelity`. The program is refused if no route can reach it.
    min_pair_fidelity: Annotated[float, Meta(gt=0, le=1)] | None = None
    # The rounds of DEJMPS on each link. The default is 0, or for each route what `min_pair_fidelity` needs.
    purification_rounds: Annotated[int, Meta(ge=0, le=MAX_ROUND_COUNT)] | None = None

    @property
    def may_purify(self) -> bool:
        return bool(self.min_pair_fidelity if self.purification_rounds is None else self.purification_rounds)

    def get_run_options(self) -> "RunOptions":
        """Return these fields without those of a subclass."""
        return RunOptions(**{field: getattr(self, field) for field in RunOptions.__struct_fields__})


class Submission(RunOptions, frozen=True, forbid_unknown_fields=True):
    """The body of `POST /v1/programs`, `/v1/batches` and `/v1/estimates`."""

    # OpenQASM 2, OpenQASM 3 or Stim text. It is required unless a batch has `sources`.
    source: str = ""
    # Each qubit's part, in declaration order. The default is an automatic partition.
    partition: tuple[int, ...] | None = None
    # The number of parts of an automatic partition. The default is the fewest that fit, and at least 2.
    processor_count: int | None = None
    # Whether `partition` holds the indices of physical processors.
    pinned: bool = False
    # The runs on the testbed for each point. The default is as many as give the counts their binomial error.
    executions: int | None = None
    # The bitstrings for each point, over all executions. The default is up to 1,024, and 0 records timing only.
    shots: int | None = None
    # Whether to sample without the hardware's noise.
    ideal: bool = False
    # The program is refused unless it can finish in this time.
    deadline_s: float | None = None
    # The sampler's seed. By default, the user's name and the idempotency key determine it.
    seed: int | None = None
    # A label.
    name: str | None = None
    # Whether to rewrite the circuit to use fewer pairs. The default is true unless `partition` is given.
    optimize: bool | None = None
    # The value of each OpenQASM 3 `input` at each point, such as `{"theta": [0.1, 0.2]}`.
    bindings: dict[str, tuple[float, ...]] | None = None
    # `twirled` allows approximate counts where exact relaxation is too costly to sample.
    relaxation: Relaxation = "exact"
    # The bound of each loop on measured bits.
    max_iterations: int | None = None
    # The circuits of a batch, one for each point, in place of `source` and `bindings`.
    sources: tuple[str, ...] | None = None

    @property
    def point_count(self) -> int:
        """The points of a batch, or 0 for a single circuit."""
        return len(self.sources or next(iter((self.bindings or {}).values()), ()))

    @property
    def is_optimized(self) -> bool:
        """Whether the compiler may rewrite the circuit to use fewer pairs: by default, unless `partition` is given."""
        return self.partition is None if self.optimize is None else self.optimize


class PathLength(NamedTuple):
    """The fields of `Demand` that describe a dependency chain."""

    remote_depth: int
    local_path_ns: int
    correction_depth: float
    gate_depth: int
    measurement_depth: int


class Demand(msgspec.Struct, frozen=True):
    """What admission and placement need to know. Counts and durations cover every execution.

    A part is a virtual processor. `edges` lists (part, higher part, remote operations between them).
    On the longest dependency chain, `remote_depth` counts the remote operations, and `correction_depth` the trips of
    the coordinator path that are waited for. `local_path_ns` is the duration of the other operations, which include
    `gate_depth` gates and `measurement_depth` measurements at the testbed's default durations. If processors override
    those, `part_depths` has the same two counts for the longest chain within each part.
    `signal_edges` lists (part, higher part, measured bits that one sends to the other).
    `overlap` is the part of the chain that only one execution adds, because a measured bit travels one way.
    The `source_` counts are those of the circuit as written, if it was rewritten.
    `output_bytes` bounds what sampling stores, plus an estimate of the discarded pairs.
    `phase_factor` lengthens the estimate of a program with a deadline whose load on the links varies over time.
    Unless `barrier_ns` is 0, an execution is leased only once the previous one has committed. That takes about so long,
    and `local_path_ns` includes it.
    With `repetition_count`, the program has that many default executions, and is placed and routed like one of them.
    The programs with one `sequential_batch_id` run one at a time. `pair_lifetime_ms` is that of the program's version
    of the testbed, which an update does not change.
    A program with a deadline has four more fields. `lease_divisor` is that of `compute_lease_divisor`, and
    `total_local_ns` sums the durations of all local operations. `max_remote_depth` and `max_correction_depth` are those
    of the chain that is longest without its local operations.
    A program with remote operations and omitted `executions` has `default_executions`.
    `has_relaxing_waits` is set only with a deadline, if the `CompiledProgram` has them.
    These nine fields need `RELEASE_0_8_VERSION`.
    """

    qubit_counts: tuple[int, ...]
    pinned_processors: tuple[int, ...] | None
    edges: tuple[tuple[int, int, int], ...]
    operation_count: int
    remote_operation_count: int
    remote_depth: int
    local_path_ns: int
    sampling_cost_s: float = 0.0
    deadline_s: float | None = None
    correction_depth: float | None = None
    gate_depth: int = 0
    measurement_depth: int = 0
    source_operation_count: int | None = None
    source_remote_operation_count: int | None = None
    part_depths: tuple[tuple[int, int], ...] = ()
    signal_edges: tuple[tuple[int, int, int], ...] = ()
    overlap: PathLength | None = None
    output_bytes: int = 0
    phase_factor: float = 1.0
    barrier_ns: int = 0
    options: RunOptions = RunOptions()
    # Only with `min_pair_fidelity` or purification, whose scheduling depends on it.
    pair_noise: PairNoise | None = None
    repetition_count: int | UnsetType = UNSET
    sequential_batch_id: str | UnsetType = UNSET
    pair_lifetime_ms: float | UnsetType = UNSET
    lease_divisor: int | UnsetType = UNSET
    total_local_ns: int | UnsetType = UNSET
    max_remote_depth: int | UnsetType = UNSET
    max_correction_depth: float | UnsetType = UNSET
    default_executions: DefaultExecutions | UnsetType = UNSET
    has_relaxing_waits: bool | UnsetType = UNSET

    @property
    def correction_wait_count(self) -> float:
        """The coordinator trips on the longest dependency chain. The last bits always take one.

        Releases up to 0.3.0 waited for every correction.
        """
        if self.correction_depth is None:
            return self.remote_depth
        return min(self.correction_depth + 1, max(self.correction_depth, self.remote_depth))

    @property
    def parallelism(self) -> float:
        """The remote operations for each one on the longest dependency chain."""
        return self.remote_operation_count / max(self.remote_depth, 1)


class CompiledProgram(msgspec.Struct, frozen=True):
    """The compiler's output. `parts[qubit]` numbers the virtual processors from 0 without gaps.

    If `circuit` was rewritten, `source_operations` (int32) has each operation's index in the circuit as written,
    and `source_demand` is what that circuit would need.
    """

    circuit: Circuit
    parts: tuple[int, ...]
    graph: ProgramGraph
    demand: Demand
    executions: int
    shots: int
    ideal: bool
    seed: int | None
    sampling_note: str | None = None
    name: str | None = None
    source_operations: bytes | None = None
    source_demand: Demand | None = None
    # `SamplingPlan.methods` and `.limit_s`, and the testbed's processors if their data qubits' noise is sampled.
    sampling_methods: tuple[str, ...] = ()
    sampling_limit_s: float | None = None
    processor_specs: tuple[ProcessorSpec, ...] = ()
    # `SamplingPlan.is_relaxation_exact` and `.twirled_qubits`.
    is_relaxation_exact: bool = False
    twirled_qubits: tuple[int, ...] = ()
    # Whether the submission's `relaxation` is "twirled". The default is that of programs stored up to release 0.6.0.
    is_twirling_allowed: bool = True
    # As in `ProgramStatus`.
    changed_settings: dict[str, Any] | UnsetType = UNSET

    @property
    def has_relaxation(self) -> bool:
        """Whether sampling needs the declared times of the operations, because data qubits decay while they wait."""
        return any(spec.noise.decoherence_rate for spec in self.processor_specs)

    @property
    def has_relaxing_waits(self) -> bool:
        """Whether its waits for pairs add noise to its data qubits, so that a rollback repeats executions."""
        return bool(self.demand.edges and self.shots) and self.has_relaxation


class Placement(msgspec.Struct, frozen=True, omit_defaults=True):
    """Where a program runs.

    `routes[i]` lists routes for `Demand.edges[i]`, each a sequence of processors from the lower part's processor to
    the higher part's. Operations take them in turn, so a repeated route gets a larger share.
    `purification_rounds` has the rounds of each of those routes, or is empty if the program cannot purify.
    """

    processors: tuple[int, ...]
    routes: tuple[tuple[tuple[int, ...], ...], ...]
    purification_rounds: tuple[tuple[int, ...], ...] = ()

    def collect_processors(self) -> set[int]:
        """Return the processors of the parts, and those that a route passes."""
        return set(self.processors).union(*(route for routes in self.routes for route in routes))


class PointRange(msgspec.Struct, frozen=True):
    """A program runs `count` consecutive points from index `first`, of the `total` in its batch."""

    first: int
    count: int
    total: int


class ProgramStatus(RunOptions, frozen=True, kw_only=True, omit_defaults=False):
    """The public program object. Times are Unix seconds. docs/reference/http.md lists the fields."""

    # Derived from the user's name and the idempotency key.
    id: str
    # The owner's name.
    user: str
    # The submission's label.
    name: str | None
    # Every state but `queued` and `running` is final.
    state: ProgramState
    # Why a program has failed.
    error: str | None
    # When the program committed.
    submitted_at: float
    # When its placement committed.
    started_at: float | None
    # When its last result committed.
    operations_finished_at: float | None
    # When its final state committed, with the counts.
    finished_at: float | None
    # The submission's deadline.
    deadline_s: float | None
    # The executions of all points together.
    executions: int
    # The operations of all executions, after rewriting.
    operation_count: int
    # The operations that need pairs.
    remote_operation_count: int
    # The operations whose results have committed.
    acknowledged_operation_count: int
    # The remote operations whose results have committed.
    acknowledged_remote_operation_count: int
    # How often it has resumed from its committed results.
    rollback_count: int
    # The pairs that were generated for it.
    heralded_pair_count: int
    # The pairs that its results have used, with those that purification sacrificed.
    consumed_pair_count: int
    # Each part's processor.
    processors: tuple[int, ...] | None
    # The probability that an execution has no pair error, judged by the acknowledged operations. Once shots are
    # sampled, it omits the remote gates that they skipped.
    estimated_fidelity: float
    # The shots of each point.
    shots: int
    # Why the counts are approximate, fewer or absent.
    sampling_note: str | None
    # The shots of each bitstring, with Qiskit's keys. A program with bindings has `point_counts` instead.
    counts: dict[str, int] | None
    # `operation_count` of the circuit as written, if it was rewritten.
    source_operation_count: int | None = None
    # `remote_operation_count` of the circuit as written, if it was rewritten.
    source_remote_operation_count: int | None = None
    # From the first operation's start to the last one's end, with the hosts' pauses and without commits. Its resolution
    # is 2 us.
    physical_time_s: float | None = None
    # Whether it is running but has no placement.
    is_suspended: bool = False
    # With bindings: it runs `count` points from the index `first`, of the `total` in its batch.
    points: PointRange | None = None
    # With bindings: each point's counts.
    point_counts: list[dict[str, int]] | None = None
    # The size of each stored output by name. Large counts are one, which a gateway puts in their field.
    outputs: dict[str, int] | None = None
    # The version of the testbed that gives its noise and pair lifetime.
    testbed_version: int = 1
    # The shots of all points in which `max_iterations` stopped a loop. It is null without that field or without counts,
    # and for Stim.
    exhausted_shot_count: int | None = None
    # The later version on whose devices it has continued.
    resumed_testbed_version: int | None = None
    # The settings that differed from the configuration's `original_settings` at its submission. It is absent if the
    # cluster had not activated protocol version 10 by then.
    changed_settings: dict[str, Any] | UnsetType = UNSET
    # How many of `executions` were added after the submission. It is absent if none was.
    added_executions: int | UnsetType = UNSET
    # Each entry has `count` executions from the index `interrupted`, which get no shots because a rollback changed
    # their waits, and the first index of their `replacement`. It is absent if there are none.
    repeated_executions: tuple[ExecutionRepeat, ...] | UnsetType = UNSET

    @property
    def point_executions(self) -> int:
        """The executions on which `counts`, or each table of `point_counts`, rests."""
        repeated_count = sum(repeat.count for repeat in self.repeated_executions or ())
        return (self.executions - repeated_count) // (self.points.count if self.points else 1)

    def list_point_executions(self, index: int = 0) -> Sequence[int]:
        """Return the executions on which `counts`, or table `index` of `point_counts`, rests."""
        repeats, count = self.repeated_executions, self.point_executions
        executions = list_sampled_executions(self.executions, repeats) if repeats else range(self.executions)
        return executions[index * count : (index + 1) * count]

    def with_counts(self, counts: Counts | None) -> "ProgramStatus":
        if isinstance(counts, list):
            return msgspec.structs.replace(self, point_counts=counts)
        return msgspec.structs.replace(self, counts=counts)


def derive_program_id(user: str, idempotency_key: str) -> str:
    """Return the ID that every retry of one submission shares."""
    return hashlib.blake2b(msgspec.msgpack.encode((user, idempotency_key)), digest_size=12).hexdigest()
