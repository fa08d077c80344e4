"""Everything that a sampler stores for a program: its counts, and for a Stim circuit its detectors and noise model."""

import contextlib

import msgspec

from qlease.ledger.stored.pages import ResultPage, build_sampling_job, join_summaries, summarize_results
from qlease.model.errors import InvalidInputError, LimitExceededError
from qlease.model.program import EXHAUSTION_OUTPUT, PARITIES_OUTPUT, STIM_OUTPUT, Counts
from qlease.model.results import SamplingJob
from qlease.protocol.program_codec import decode_program, has_frame
from qlease.sampler.circuit.exhaustion import ExhaustionCounter
from qlease.sampler.circuit.trace_bits import FidelityMean, compute_execution_mean
from qlease.sampler.counting import KeyCounter
from qlease.sampler.executions import select_executions
from qlease.sampler.noise.run_noise import NoiseModel
from qlease.sampler.noise.timing import add_schedule
from qlease.sampler.parities import encode_parities, pack_parities, sample_with_stim
from qlease.sampler.planning.plan import (
    APPROXIMATION_NOTE,
    MAX_COUNTS_BYTES,
    MAX_EXPORTED_SIZE,
    TWIRLING_ADVICE,
    compute_counts_bytes,
    compute_parity_bytes,
    join_notes,
)
from qlease.sampler.points import reorder_executions
from qlease.sampler.sampling import iterate_batches, sample_counts, sample_points
from qlease.sampler.service.job_source import FetchedJob, encode_outputs
from qlease.sampler.stim_export import format_stim_circuit


def sample_encoded_job(payload: bytes) -> bytes:
    """The process pool's target: map the result of `fetch_job` to the input of `commit_outputs`."""
    return sample_outputs(decode_job(payload))


def decode_job(payload: bytes) -> SamplingJob:
    fetched = msgspec.msgpack.decode(payload, type=FetchedJob)
    summaries, epoch_processors = [], {}
    for encoded_page in fetched.pages:
        page = msgspec.msgpack.decode(encoded_page, type=ResultPage)
        summaries.append(summarize_results(page))
        epoch_processors[page.epoch] = page.qubit_processors
    program, summary = decode_program(fetched.source), join_summaries(summaries)
    if program.processor_specs and fetched.added_processors:
        program = msgspec.structs.replace(program, processor_specs=program.processor_specs + fetched.added_processors)
    order = None
    if fetched.executions is not None:
        program, summary, order = select_executions(program, summary, fetched.executions)
    job = build_sampling_job(fetched.program_id, program, summary, has_frame(fetched.source.blob))
    job = msgspec.structs.replace(job, has_repeats=bool(fetched.executions and fetched.executions.repeats))
    job = add_schedule(job, program, summary, epoch_processors)
    return job if order is None else reorder_executions(job, order)


def sample_outputs(job: SamplingJob) -> bytes:
    """Return the input of `commit_outputs`."""
    try:
        return _sample_job(job)
    except LimitExceededError as error:
        note = f"too large to sample: {error.message}"
    twirled_job = msgspec.structs.replace(job, is_relaxation_exact=False, methods=())
    if job.is_relaxation_exact and NoiseModel(twirled_job).is_twirled:
        if job.is_twirling_allowed:
            return sample_outputs(twirled_job)
        note = join_notes(note, TWIRLING_ADVICE)
    return encode_outputs(None, reduction=(0, note))


def _sample_job(job: SamplingJob) -> bytes:
    counts: Counts | None
    shots, note, outputs, fidelity = job.shots, job.note, None, FidelityMean()
    exhaustion = ExhaustionCounter()
    if job.circuit.points is not None:
        counts = sample_points(job, fidelity, exhaustion)
        if exhaustion.shot_count and len(counts) > 1:
            point_counts = [exhaustion.point_counts[point] for point in range(len(counts))]
            outputs = {EXHAUSTION_OUTPUT: msgspec.json.encode(point_counts)}
    elif compute_parity_bytes(job.circuit, job.shots):
        counts, outputs = _sample_stim_outputs(msgspec.structs.replace(job, limit_s=None))
    else:
        counts = sample_counts(job, fidelity=fidelity, exhaustion=exhaustion)
        if (shots := sum(counts.values())) < job.shots:
            note = (
                f"shots reduced to {shots:,}: errors entangled the state more than in the trial run, and sampling "
                f"reached its limit of {job.limit_s:.3g} s"
            )
    can_be_twirled = job.processor_specs and (job.twirled_qubits or not job.is_relaxation_exact)
    if can_be_twirled and APPROXIMATION_NOTE not in (note or "") and NoiseModel(job).is_twirled:
        note = join_notes(note, APPROXIMATION_NOTE)
    return encode_outputs(
        counts,
        outputs,
        (shots, note) if note and note != job.note else None,
        fidelity.compute_mean() or compute_execution_mean(job),
        exhaustion.shot_count,
    )


def _sample_stim_outputs(job: SamplingJob) -> tuple[dict[str, int] | None, dict[str, bytes]]:
    """Return the counts, unless nothing is measured or they could exceed their limit, and the other outputs."""
    circuit, noise, source, counts = job.circuit, NoiseModel(job, is_pauli=True), None, None
    if circuit.operation_count + circuit.noise.site_count <= MAX_EXPORTED_SIZE:
        # Only a rewritten circuit can have a condition that Stim lacks.
        with contextlib.suppress(InvalidInputError):
            source = format_stim_circuit(circuit, noise)
    if circuit.registers and compute_counts_bytes(circuit, job.shots) <= MAX_COUNTS_BYTES:
        counter = KeyCounter(circuit.registers)
        parities = pack_parities(job, map(counter.add_batch, iterate_batches(job)))
        counts = counter.get_counts()
    elif source is not None and _is_stim_suitable(job, noise):
        parities = sample_with_stim(source, job)
    else:
        parities = pack_parities(job, iterate_batches(job))
    outputs = {PARITIES_OUTPUT: encode_parities(circuit, *parities)}
    return counts, outputs if source is None else outputs | {STIM_OUTPUT: source.encode()}


def _is_stim_suitable(job: SamplingJob, noise: NoiseModel) -> bool:
    """Return whether the exported `noise` is the job's own, and Stim's time for unused qubits is within the plan."""
    has_decay = noise.data_qubits is not None and noise.data_qubits.has_decay
    is_exported = job.executions == 1 and not has_decay and not (job.is_relaxation_exact and noise.is_twirled)
    return is_exported and job.circuit.qubit_count <= job.circuit.operation_count
