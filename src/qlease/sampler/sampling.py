"""Compute a finished program's counts from its circuit and the records of its remote operations."""

import math
from collections import Counter
from collections.abc import Callable

import msgspec
import numpy as np

from qlease.model.errors import QleaseError
from qlease.model.results import SamplingJob
from qlease.sampler.branching import BranchingSampler, State
from qlease.sampler.components import split_components
from qlease.sampler.costs import MAX_STATE_BYTES, Method, choose_model, compute_batch_size, list_cost_models
from qlease.sampler.dense import DenseState
from qlease.sampler.mps import MatrixProductState
from qlease.sampler.noise import ErrorSites, RemoteRecords
from qlease.sampler.operations import Bits, Operations, load_operations
from qlease.sampler.sparse import SparseState
from qlease.sampler.stabilizer import StabilizerSampler
from qlease.sampler.steps import Steps, build_steps

_STATE_TYPES: dict[Method, Callable[[Steps], State]] = {
    "state vector": DenseState,
    "sparse state vector": SparseState,
    "matrix-product state": MatrixProductState,
}


def sample_counts(job: SamplingJob, method: Method | None = None) -> dict[str, int]:
    """Return the counts, keyed as Qiskit's `get_counts()` does. `method` overrides the choice of the cheapest one."""
    if job.shots == 0:
        return {}
    operations = load_operations(job.circuit)
    components = split_components(operations)
    records = RemoteRecords(job)
    batch_size = compute_batch_size(operations, len(records.residuals))
    methods = [method] * len(components) if method else _choose_methods(job, components, batch_size)
    sites = [ErrorSites(component, records) for component in components]
    samplers = list(map(_create_sampler, methods, components, sites))
    generator = np.random.default_rng(None if job.seed is None else job.seed % 2**64)
    counts: Counter[bytes] = Counter()
    for start in range(0, job.shots, batch_size):
        executions = np.arange(start, min(start + batch_size, job.shots)) * job.executions // job.shots
        clbits = np.zeros((job.circuit.clbit_count, len(executions)), dtype=np.uint8)
        for sampler, component_sites in zip(samplers, sites, strict=True):
            sampler.sample(component_sites.draw_errors(executions, generator), clbits, generator)
        counts.update(_format_keys(clbits, job.circuit.registers))
    return {key[:-1].decode(): counts[key] for key in sorted(counts)}


def sample_encoded_job(payload: bytes) -> bytes:
    """The process pool's target: map a MessagePack `SamplingJob` to MessagePack counts."""
    return msgspec.msgpack.encode(sample_counts(msgspec.msgpack.decode(payload, type=SamplingJob)))


def _choose_methods(job: SamplingJob, components: list[Operations], batch_size: int) -> list[Method]:
    noisy_gate_count = 0 if job.ideal else math.ceil(len(job.residuals) / job.executions)
    candidates = list_cost_models(components, noisy_gate_count, job.shots, batch_size)
    models = [choose_model(models, job.shots, batch_size) for models in candidates]
    if any(math.isinf(model.estimate_cost_s(job.shots, batch_size)) for model in models):
        raise QleaseError(f"no exact method samples {job.shots:,} shots within {MAX_STATE_BYTES >> 30} GiB")
    return [model.method for model in models]


def _create_sampler(method: Method, component: Operations, sites: ErrorSites) -> StabilizerSampler | BranchingSampler:
    if method == "stabilizer":
        if not component.is_clifford.all():
            raise ValueError("method 'stabilizer' needs a Clifford circuit")
        return StabilizerSampler(component, sites)
    steps = build_steps(component)
    return BranchingSampler(steps, sites, _STATE_TYPES[method](steps))


def _format_keys(clbits: Bits, registers: tuple[tuple[str, int], ...]) -> list[bytes]:
    """Return each shot's key and a trailing space: the last register first, and each one's highest bit first."""
    sizes = [size for _, size in registers if size]
    digits = clbits[: sum(sizes)] + np.uint8(ord("0"))
    characters = np.insert(digits, np.cumsum([0, *sizes[:-1]]), ord(" "), axis=0)
    keys: list[bytes] = np.ascontiguousarray(characters[::-1].T).view(f"S{len(characters)}").ravel().tolist()
    return keys
