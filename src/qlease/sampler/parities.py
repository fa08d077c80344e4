"""Sample the detectors and observables of a Stim circuit, as `stim.CompiledDetectorSampler` packs them."""

import io
from collections.abc import Iterable

import msgspec
import numpy as np
import stim

from qlease.model.circuit import Circuit, Noise, Parities, view_int32
from qlease.model.results import SamplingJob
from qlease.sampler.circuit.operations import Bits
from qlease.sampler.sampling import iterate_batches

_MAX_STIM_BATCH_BYTES = 1 << 26


def pack_parities(job: SamplingJob, batches: Iterable[Bits]) -> tuple[Bits, Bits]:
    """Return the detectors and the observables of the shots in `batches`, relative to a run without any error."""
    circuit = job.circuit
    noiseless = SamplingJob("", msgspec.structs.replace(circuit, noise=Noise()), 1, 1, True, 0, b"", b"", b"")
    (reference,) = iterate_batches(noiseless)
    kinds = (circuit.detectors, circuit.observables)
    packed = [[_pack_batch(parities, flips) for parities in kinds] for flips in (bits ^ reference for bits in batches)]
    detectors, observables = map(np.concatenate, zip(*packed, strict=True))
    return detectors, observables


def sample_with_stim(source: str, job: SamplingJob) -> tuple[Bits, Bits]:
    """Return what `pack_parities` returns, if `source` is the job's exact noise model. It is several times faster."""
    circuit = stim.Circuit(source)
    sampler = circuit.compile_detector_sampler(seed=None if job.seed is None else job.seed % 2**64)
    # For each shot, Stim holds two bits of every qubit up to the highest, the record, and copies of the results.
    shot_bits = (
        2 * circuit.num_qubits + circuit.num_measurements + 3 * (circuit.num_detectors + circuit.num_observables)
    )
    size = max(1, 8 * _MAX_STIM_BATCH_BYTES // shot_bits)
    batches = [
        sampler.sample(min(size, job.shots - start), separate_observables=True, bit_packed=True)
        for start in range(0, job.shots, size)
    ]
    detectors, observables = map(np.concatenate, zip(*batches, strict=True))
    return detectors, observables


def encode_parities(circuit: Circuit, detectors: Bits, observables: Bits) -> bytes:
    """Return the arrays and their numbers of bits in NumPy's `.npz` format."""
    file = io.BytesIO()
    counts = circuit.detectors.count, circuit.observables.count
    np.savez(file, detectors=detectors, observables=observables, detector_count=counts[0], observable_count=counts[1])
    return file.getvalue()


def _pack_batch(parities: Parities, flips: Bits) -> Bits:
    """Return a row for each shot of `flips[clbit, shot]`, with parity i in bit i % 8 of byte i // 8."""
    values = np.zeros(((parities.count + 7) // 8 * 8, flips.shape[1]), dtype=np.uint8)
    counts, clbits = view_int32(parities.clbit_counts), view_int32(parities.clbits)
    starts = np.cumsum(counts) - counts
    for term in range(counts.max(initial=0)):
        rows = np.flatnonzero(counts > term)
        values[rows] ^= flips[clbits[starts[rows] + term]]
    packed = np.zeros((len(values) // 8, flips.shape[1]), dtype=np.uint8)
    for bit in range(8):
        packed |= values[bit::8] * np.uint8(1 << bit)
    return np.ascontiguousarray(packed.T)
