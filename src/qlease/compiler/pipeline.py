"""Compiles a submission: parse, lower, partition, rewrite, build the dependency graph and plan the sampling."""

import functools
import gc
import math
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from qlease.compiler import limits
from qlease.compiler.batch import choose_program_count, divide_program
from qlease.compiler.context import DEFAULT_CONTEXT, CompileContext
from qlease.compiler.executions import is_noise_load_dependent, plan_executions
from qlease.compiler.graph import Dependencies, analyze_dependencies, build_graph
from qlease.compiler.limits import check_limit
from qlease.compiler.partition import Partition, choose_partition
from qlease.compiler.payload import CompileRequest, CompileResponse
from qlease.compiler.rewrite.rewriting import Rewriting, rewrite_circuit
from qlease.compiler.source import parse_source
from qlease.compiler.structure import extract_structure, has_small_structure, restore_angles
from qlease.compiler.submission import decode_submission, validate_submission
from qlease.model.batch import MAX_PROGRAMS
from qlease.model.circuit import Circuit, Gate, Points, view_int32
from qlease.model.errors import InvalidInputError, LimitExceededError, ProgramRefusedError, QleaseError, build_error
from qlease.model.program import MAX_TOTAL_OPERATIONS, CompiledProgram, Demand, Submission
from qlease.model.purification import extract_pair_noise
from qlease.model.repetition import extract_repetition
from qlease.model.testbed import Testbed, TestbedSpec, build_program_testbed
from qlease.model.testbed_file import check_coherence_times
from qlease.protocol.program_codec import encode_program
from qlease.protocol.storage_usage import DISK_BYTES_PER_DISCARDED_PAIR
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.sampler.planning.forecast import forecast_job
from qlease.sampler.planning.plan import (
    DEFAULT_SHOTS,
    SamplingPlan,
    compute_output_bytes,
    compute_parity_bytes,
    join_notes,
    plan_sampling,
)

__all__ = ["compile_batch", "compile_payload", "compile_submission", "parse_source"]

# A circuit runs as written if rewriting would divide its default shots by more than this.
_MAX_SHOT_LOSS_FACTOR = 2
_CACHED_STRUCTURE_COUNT = 256


class _Target(NamedTuple):
    """What a circuit is compiled for. `testbed` is `cluster_testbed` with the submission's `noise`."""

    testbed: Testbed
    cluster_testbed: Testbed
    context: CompileContext
    is_batch: bool


def compile_submission(
    submission: Submission, testbed: Testbed, context: CompileContext = DEFAULT_CONTEXT
) -> CompiledProgram:
    """Return the compiled program, or raise `InvalidInputError`, `LimitExceededError` or `ProgramRefusedError`."""
    if not submission.point_count:
        return _compile_point(submission, _select_target(submission, testbed, context))
    return compile_batch(submission, testbed, 1, context)[0]


def compile_batch(
    submission: Submission,
    testbed: Testbed,
    max_program_count: int = MAX_PROGRAMS,
    context: CompileContext = DEFAULT_CONTEXT,
    is_count_exact: bool = False,
    batch_id: str = "",
) -> list[CompiledProgram]:
    """Return the programs that together run every point of `submission`. See `CompileRequest` for the counts.

    If they would change each other's noise, they are as few as possible, and have `batch_id` as their
    `Demand.sequential_batch_id`.
    """
    target = _select_target(submission, testbed, context)
    if submission.sources is not None:
        programs = _compile_sources(submission, target, max_program_count)
    elif submission.bindings is not None:
        programs = [_compile_point(submission, target)]
    else:
        raise InvalidInputError("a batch needs `bindings`, with one value of each input for each point, or `sources`")
    is_serial = submission.executions is None and any(is_noise_load_dependent(p, target.testbed) for p in programs)
    if submission.sources is None:
        program_count = max_program_count if is_count_exact else 1 if is_serial else choose_program_count(programs[0])
        programs = divide_program(programs[0], program_count, max_program_count)
    if not is_serial or len(programs) == 1 or context.protocol_version < RELEASE_0_8_VERSION:
        return programs
    replace = msgspec.structs.replace
    return [replace(item, demand=replace(item.demand, sequential_batch_id=batch_id)) for item in programs]


def _compile_sources(submission: Submission, target: _Target, max_program_count: int) -> list[CompiledProgram]:
    """Return one program for each of `submission.sources`. Together they have the limit on one program's operations."""
    programs: list[CompiledProgram] = []
    if (count := submission.point_count) > max_program_count:
        raise LimitExceededError(
            f"{count} sources need as many programs, and this request may have {max_program_count}; "
            "send them to /v1/batches, within the user's quota and the cluster's queue"
        )
    for index, source in enumerate(submission.sources or ()):
        try:
            program = _compile_point(msgspec.structs.replace(submission, source=source, sources=None), target)
            if compute_parity_bytes(program.circuit, 1):
                raise InvalidInputError("a batch has no detection events; submit this circuit as its own program")
        except QleaseError as error:
            detail = error.to_detail()
            raise build_error(msgspec.structs.replace(detail, message=f"sources[{index}]: {detail.message}")) from None
        circuit = msgspec.structs.replace(program.circuit, points=Points(1, b"", b"", index, count))
        programs.append(msgspec.structs.replace(program, circuit=circuit))
        check_limit(
            sum(item.demand.operation_count for item in programs), MAX_TOTAL_OPERATIONS, "operations in sources"
        )
    return programs


def _select_target(submission: Submission, testbed: Testbed, context: CompileContext) -> _Target:
    """Validate `submission`, and apply its `noise`."""
    validate_submission(submission)
    cluster_testbed = testbed
    if submission.noise is not None:
        testbed = build_program_testbed(testbed, submission.noise)
        check_coherence_times(testbed, "noise, with the testbed's values for its omitted keys")
    return _Target(testbed, cluster_testbed, context, submission.point_count > 0)


def _compile_point(submission: Submission, target: _Target) -> CompiledProgram:
    circuit = parse_source(submission.source, submission.bindings, target.testbed.spec, submission.max_iterations)
    if not circuit.operation_count:
        raise InvalidInputError("the circuit has no operations")
    if not has_small_structure(circuit):
        return _compile_circuit(circuit, submission, target)
    options = msgspec.msgpack.encode(
        msgspec.structs.replace(submission, source="", bindings=None, seed=None, name=None)
    )
    program = _compile_structure(extract_structure(circuit), options, target)
    circuit = restore_angles(program.circuit, program.source_operations, circuit)
    return msgspec.structs.replace(program, circuit=circuit, seed=submission.seed, name=submission.name)


@functools.lru_cache(maxsize=_CACHED_STRUCTURE_COUNT)
def _compile_structure(circuit: Circuit, options: bytes, target: _Target) -> CompiledProgram:
    return _compile_circuit(circuit, msgspec.msgpack.decode(options, type=Submission), target)


def _compile_circuit(circuit: Circuit, submission: Submission, target: _Target) -> CompiledProgram:
    """Compile for the declared testbed, and then record what the cluster needs to run the program with that version."""
    program, context, replace = _choose_program(circuit, submission, target), target.context, msgspec.structs.replace
    fields: dict[str, object] = {}
    if (noise := program.demand.pair_noise) is not None and context.numbered_links is not None:
        fields["pair_noise"] = noise = extract_pair_noise(target.testbed, context.numbered_links)
    if context.protocol_version >= RELEASE_0_8_VERSION:
        fields["pair_lifetime_ms"] = float(target.testbed.spec.pair_lifetime_ms)
        if noise is not None and submission.noise is not None and submission.noise.initial_fidelity is not None:
            fields["pair_noise"] = replace(noise, program_fidelity=float(submission.noise.initial_fidelity))
        if program.demand.deadline_s is not None and program.has_relaxing_waits:
            fields["has_relaxing_waits"] = True
        program = replace(program, changed_settings=context.list_changed_settings())
    source_demand = program.source_demand and replace(program.source_demand, **fields)
    return replace(program, demand=replace(program.demand, **fields), source_demand=source_demand)


def _choose_program(circuit: Circuit, submission: Submission, target: _Target) -> CompiledProgram:
    executions, testbed = submission.executions or 1, target.testbed
    check_limit(circuit.operation_count * executions, MAX_TOTAL_OPERATIONS, f"operations over {executions} executions")
    partition = choose_partition(circuit, submission, testbed)

    def analyze(circuit: Circuit, parts: tuple[int, ...]) -> Dependencies:
        dependencies = analyze_dependencies(
            circuit,
            parts,
            executions=executions,
            testbed=testbed,
            corrections=target.context.settings.correction_mode,
            pinned_processors=partition.pinned_processors,
            deadline_s=submission.deadline_s,
            can_add_bounds=target.context.protocol_version >= RELEASE_0_8_VERSION,
        )
        demand = msgspec.structs.replace(dependencies.demand, options=submission.get_run_options())
        if submission.min_pair_fidelity or submission.purification_rounds:
            demand = msgspec.structs.replace(demand, pair_noise=extract_pair_noise(testbed))
        return dependencies._replace(demand=demand)

    written = analyze(circuit, partition.parts)

    def compile_as_written() -> CompiledProgram:
        return _add_sampling_plan(_build_program(written, partition.parts, submission), written, submission, target)

    rewriting = rewrite_submission(circuit, partition, submission, testbed)
    if not rewriting:
        return compile_as_written()
    dependencies = analyze(rewriting.circuit, rewriting.parts)
    rewritten = _build_program(dependencies, rewriting.parts, submission)
    rewritten = msgspec.structs.replace(
        rewritten,
        demand=msgspec.structs.replace(
            rewritten.demand,
            source_operation_count=written.demand.operation_count,
            source_remote_operation_count=written.demand.remote_operation_count,
        ),
        source_operations=rewriting.source_operations,
        source_demand=written.demand,
    )
    return _choose_sampled_program(rewritten, dependencies, compile_as_written, submission, target)


def _build_program(dependencies: Dependencies, parts: tuple[int, ...], submission: Submission) -> CompiledProgram:
    """Return the program without its sampling plan."""
    return CompiledProgram(
        dependencies.circuit,
        parts,
        build_graph(dependencies),
        dependencies.demand,
        submission.executions or 1,
        0,
        submission.ideal,
        submission.seed,
        name=submission.name,
        is_twirling_allowed=submission.relaxation == "twirled",
    )


def _choose_sampled_program(
    rewritten: CompiledProgram,
    dependencies: Dependencies,
    compile_as_written: Callable[[], CompiledProgram],
    submission: Submission,
    target: _Target,
) -> CompiledProgram:
    """Return `rewritten` with its sampling plan, unless its order of operations loses most of the shots."""
    try:
        rewritten = _add_sampling_plan(rewritten, dependencies, submission, target)
    except ProgramRefusedError:
        return compile_as_written()
    if submission.shots is not None or rewritten.shots * _MAX_SHOT_LOSS_FACTOR >= DEFAULT_SHOTS:
        return rewritten
    written = compile_as_written()
    return written if written.shots > rewritten.shots * _MAX_SHOT_LOSS_FACTOR else rewritten


def _has_record(circuit: Circuit) -> bool:
    """Return whether the source writes a bit or has a detector. Rewriting measures once for each added bit."""
    added_count = circuit.clbit_count - circuit.copies.first_clbit if circuit.copies else 0
    has_herald = (view_int32(circuit.noise.herald_clbits) >= 0).any()
    has_measurement = circuit.gates.count(Gate.MEASURE) > added_count
    return bool(has_measurement or has_herald or circuit.computed_bits or compute_parity_bytes(circuit, 1))


def _estimate_discarded_bytes(demand: Demand, target: _Target) -> int:
    """Return what the ledger stores for the pairs that a cutoff or a minimum fidelity makes `demand` discard."""
    if not demand.edges or not (demand.options.cutoff_ms or demand.options.min_pair_fidelity):
        return 0
    # The planner needs SciPy, which takes a quarter of a second to import.
    from qlease.compiler.idle_planner import get_idle_planner

    routes = get_idle_planner(target.cluster_testbed, target.context).find_routes(extract_repetition(demand))
    pair_counts = routes.list_discarded_pair_counts(len(demand.edges))
    total_count = sum(count * edge[2] for count, edge in zip(pair_counts, demand.edges, strict=True))
    return math.ceil(DISK_BYTES_PER_DISCARDED_PAIR * total_count)


def _add_sampling_plan(
    program: CompiledProgram, dependencies: Dependencies, submission: Submission, target: _Target
) -> CompiledProgram:
    """Return `program` with its shots, and with their executions if `submission` omits those."""
    testbed, cluster_testbed, context, is_batch = target
    shots, has_record = submission.shots, _has_record(program.circuit)
    is_default = has_record and submission.executions is None
    executions = (
        plan_executions(program, dependencies, shots, testbed, cluster_testbed, context) if is_default else None
    )
    repeated = executions.repeat_program(program, executions.max_shots, is_batch) if executions else program
    forecast = forecast_job(repeated, testbed)
    if executions and executions.refusal:
        # The sampler's limits may allow fewer shots than the refusal states, and then this raises their own.
        plan_sampling(forecast, repeated.executions, executions.max_shots)
        raise ProgramRefusedError(executions.refusal)
    if has_record:
        plan = plan_sampling(forecast, repeated.executions, shots)
    else:
        plan = SamplingPlan(0, 0.0, "timing only: the circuit has no measurement; measure its qubits to get counts")
    if executions:
        if plan.shots > executions.max_shots:
            plan = msgspec.structs.replace(
                plan, shots=executions.max_shots, note=join_notes(executions.note, plan.note)
            )
        if plan.shots and executions.version_note:
            plan = msgspec.structs.replace(plan, note=join_notes(executions.version_note, plan.note))
        is_reduced = plan.shots != executions.max_shots
        program = executions.repeat_program(program, plan.shots, is_batch) if is_reduced else repeated
    output_bytes = compute_output_bytes(program.circuit, plan.shots) + _estimate_discarded_bytes(program.demand, target)
    return msgspec.structs.replace(
        program,
        demand=msgspec.structs.replace(program.demand, sampling_cost_s=plan.cost_s, output_bytes=output_bytes),
        shots=plan.shots,
        sampling_note=plan.note,
        sampling_methods=plan.methods,
        sampling_limit_s=plan.limit_s,
        processor_specs=tuple(testbed.processors) if forecast.processor_specs else (),
        is_relaxation_exact=plan.is_relaxation_exact,
        twirled_qubits=plan.twirled_qubits,
    )


def rewrite_submission(
    circuit: Circuit, partition: Partition, submission: Submission, testbed: Testbed
) -> Rewriting | None:
    """Return the rewritten `circuit` if `submission` asks for it, it saves pairs, and it is within the limits."""
    if not submission.is_optimized:
        return None
    rewriting = rewrite_circuit(circuit, partition, submission.partition is not None, testbed)
    max_operation_count = min(limits.MAX_OPERATIONS, MAX_TOTAL_OPERATIONS // (submission.executions or 1))
    if (
        rewriting
        and rewriting.circuit.operation_count <= max_operation_count
        and rewriting.circuit.clbit_count <= limits.MAX_CLBITS
    ):
        return rewriting
    return None


def compile_payload(payload: bytes) -> bytes:
    """The target of the gateway's process pool. It raises what `compile_submission` raises.

    `payload` is `payload.encode_compile_request(body, testbed_spec)`, where `body` is the raw JSON request body.
    `payload.decode_compile_response(result)` gives `.demand` and `.program`, the encoded `CompiledProgram`.
    """
    request = msgspec.msgpack.decode(payload, type=CompileRequest)
    # Compilation allocates many tuples and few cycles; collecting once afterwards saves 6-15% of its time.
    gc.disable()
    try:
        submission, testbed = decode_submission(request.body), _decode_testbed(request.testbed)
        if request.max_program_count is None:
            program = compile_submission(submission, testbed, request.context)
            return msgspec.msgpack.encode(_build_response(program))
        programs = compile_batch(
            submission, testbed, request.max_program_count, request.context, request.is_count_exact, request.batch_id
        )
        first = _build_response(programs[0])
        if submission.sources is None:
            _check_batch_memory(first, len(programs), request.max_memory_bytes)
        return msgspec.msgpack.encode([first, *(_build_response(program) for program in programs[1:])])
    finally:
        gc.enable()


def _check_batch_memory(first: CompileResponse, program_count: int, max_bytes: int | None) -> None:
    """Refuse what admission would, before the response can exhaust the gateway. Only the last program is smaller."""
    if max_bytes is not None and (needed_bytes := (program_count - 1) * first.memory_bytes) > max_bytes:
        raise ProgramRefusedError(
            f"memory: the batch needs over {needed_bytes >> 20:,} MiB on each coordinator, where one user may hold "
            f"{max_bytes >> 20:,} MiB; submit fewer operations, executions or points at a time",
            resource="memory",
        )


def _build_response(program: CompiledProgram) -> CompileResponse:
    return CompileResponse(program.demand, encode_program(program))


@functools.lru_cache(maxsize=4)
def _decode_testbed(encoded_spec: bytes) -> Testbed:
    return Testbed(msgspec.msgpack.decode(encoded_spec, type=TestbedSpec))
