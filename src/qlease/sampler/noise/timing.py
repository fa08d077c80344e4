"""Gives a finished program's job the times at which its data qubits relax, from its results' waits for pairs."""

import msgspec
import numpy as np

from qlease.ledger.stored.pages import ResultSummary
from qlease.model.program import CompiledProgram
from qlease.model.results import SamplingJob
from qlease.sampler.noise.placements import add_placements
from qlease.sampler.noise.schedule import PairWaits, compute_schedule


def add_schedule(
    job: SamplingJob, program: CompiledProgram, summary: ResultSummary, epoch_processors: dict[int, list[int]]
) -> SamplingJob:
    """Return `job` with the times of hosts that never pause. `epoch_processors[epoch][qubit]` is the placement."""
    # The graph is fetched only if the results have declared times. Otherwise no qubit relaxes, or they predate 0.6.0.
    if not (job.processor_specs and program.graph.successor_starts):
        return job
    waits = PairWaits(summary.remote_numbers, summary.end_waits_ns, summary.swap_waits_ns)
    processors = np.frombuffer(job.processors, np.int32).reshape(-1, 2)
    starts_ns, ends_ns = compute_schedule(program, processors, waits)
    executed_ns, count = ends_ns.max(axis=1), program.circuit.operation_count
    start_count = program.executions if program.demand.barrier_ns else 1
    delays = np.frombuffer(program.graph.leading_delays, np.int64)[::2] + count * np.arange(start_count)[:, None]
    numbers = np.append(waits.numbers[waits.numbers < start_count * count], delays)
    leads_ns = executed_ns[:, None] - ends_ns
    job = msgspec.structs.replace(
        job,
        executed_times_ns=executed_ns.tobytes(),
        start_times_ns=np.column_stack((numbers, starts_ns[numbers])).tobytes(),
        end_leads_ns=leads_ns.tobytes() if leads_ns.any() else b"",
    )
    return add_placements(job, summary.epochs, executed_ns[summary.numbers], epoch_processors)
