"""Runs programs through the production scheduler, ledger and devices on a virtual clock, without any process."""

import functools
import importlib.metadata
import random
from collections.abc import Sequence
from typing import Unpack

import msgspec

from qlease.client.handles import BatchHandle, ProgramHandle, Runner
from qlease.client.records.record import Configuration, ProgramRecord, build_record
from qlease.client.sources import CircuitInput
from qlease.client.submissions import BatchInput, Bindings, SubmissionOptions, build_batch_submission, build_submission
from qlease.client.testbed_choice import TestbedChoice, TestbedInput, choose_testbed
from qlease.cluster.options import ClusterOptions, build_default_settings
from qlease.compiler.context import build_compile_context
from qlease.compiler.pipeline import compile_batch
from qlease.devices.worker import Worker
from qlease.model.batch import MAX_PROGRAMS, BatchStatus, build_batch_status
from qlease.model.program import FINAL_STATES, CompiledProgram, ProgramStatus, Submission, derive_program_id
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import AdmitBatch, BatchMember
from qlease.protocol.layout import Layout
from qlease.protocol.versions import MAX_PROTOCOL_VERSION
from qlease.verify.simulated_cluster import READ_TIMEOUT_NS, NodeTypes, SimulatedCluster
from qlease.verify.simulation.job import SimulatedJob

# Elections and the workers' first contact are over by then, as on a cluster that is already running.
WARM_UP_NS = SECOND
_USER_NAME = "researcher"


class VirtualJob(ProgramHandle):
    """A program whose simulation has ended."""

    def __init__(
        self,
        cluster: SimulatedCluster,
        job: SimulatedJob,
        submission: Submission | None,
        batch_submission: Submission | None = None,
    ) -> None:
        super().__init__(cluster.get_status(job), submission)
        self._cluster = cluster
        self._job = job
        self._batch_submission = batch_submission

    def get_status(self, wait_s: float = 0.0) -> ProgramStatus:
        return self.last_status

    def cancel(self) -> ProgramStatus:
        return self.last_status

    def fetch_record(self, *, wait: bool = True) -> ProgramRecord:
        cluster, layout = self._cluster, self._cluster.layout
        results = cluster.read_results(self._job)[: self.last_status.acknowledged_operation_count]
        pairs, stim_outputs = cluster.read_pairs(self._job), self._read_stim_outputs(self.last_status)
        record = build_record(self.last_status, layout.testbed, results, pairs, stim_outputs)
        version, settings = importlib.metadata.version("qlease"), msgspec.to_builtins(layout.settings)
        configuration = Configuration(version, layout.testbed, settings)
        return record.with_provenance("simulator", configuration, self.submission, self._batch_submission)

    def _read_output(self, name: str) -> bytes:
        return self._cluster.read_output(self._job, name)


class VirtualBatch(BatchHandle):
    """A batch whose simulation has ended."""

    def __init__(self, cluster: SimulatedCluster, submission: Submission) -> None:
        super().__init__(build_batch_status(list(map(cluster.get_status, cluster.jobs))), submission)
        self._cluster = cluster

    @functools.cached_property
    def jobs(self) -> Sequence[VirtualJob]:
        members = zip(self._cluster.jobs, self.last_status.programs, strict=True)
        return [
            VirtualJob(self._cluster, job, self._slice_submission(status), self.submission) for job, status in members
        ]

    def get_status(self, wait_s: float = 0.0) -> BatchStatus:
        return self.last_status

    def cancel(self) -> BatchStatus:
        return self.last_status


class VirtualCluster(Runner):
    """Takes submissions like a `Client`, and runs each one to its end on an idle testbed before it returns.

    A submission's `seed` determines its whole run, timing included. One without a seed gets the next of a sequence
    that `seed` determines. A program that is unfinished after `timeout_s` of virtual time raises `TimeoutError`.
    Without `testbed`, it has the testbed and the settings of the cluster at `QLEASE_URL`, or else `reference`.
    """

    def __init__(
        self,
        testbed: TestbedInput | TestbedChoice | None = None,
        *,
        settings: Settings | None = None,
        seed: int | None = None,
        timeout_s: float = 3600.0,
    ) -> None:
        choice = choose_testbed(testbed)
        self._testbed, self._settings = choice.spec, settings or choice.settings
        # Forked processes would inherit the state of a generator, and all draw the same seeds.
        self._seeds = random.SystemRandom() if seed is None else random.Random(seed)
        self._timeout_s = timeout_s

    def close(self) -> None:
        """Do nothing: no process or connection exists."""

    def get_testbed(self) -> TestbedSpec:
        """Return the simulated testbed."""
        return self._testbed

    def submit(
        self,
        circuit: "CircuitInput | Submission",
        *,
        admission_timeout_s: float = 0.0,
        **options: Unpack[SubmissionOptions],
    ) -> VirtualJob:
        """Like `Client.submit`, but return only when the program has finished."""
        submission, cluster = self._prepare_run(build_submission(circuit, **options))
        job = cluster.submit(submission)
        self._finish_run(cluster)
        return VirtualJob(cluster, job, submission)

    def submit_batch(
        self,
        circuit: "BatchInput",
        bindings: Bindings | None = None,
        *,
        admission_timeout_s: float = 0.0,
        **options: Unpack[SubmissionOptions],
    ) -> VirtualBatch:
        """Like `Client.submit_batch`, but return only when the batch has finished."""
        submission, cluster = self._prepare_run(build_batch_submission(circuit, bindings, **options))
        settings = cluster.layout.settings
        max_count = max(1, min(MAX_PROGRAMS, settings.max_running_programs + settings.max_queued_programs // 2))
        context, batch_id = build_compile_context(cluster.layout), derive_program_id(_USER_NAME, "0")
        programs = compile_batch(submission, cluster.testbed, max_count, context, batch_id=batch_id)
        timeout_ns = max(READ_TIMEOUT_NS, cluster.testbed.scale(READ_TIMEOUT_NS))
        cluster.client.run_task(_submit_programs(cluster, programs), timeout_ns)
        self._finish_run(cluster)
        return VirtualBatch(cluster, submission)

    def _prepare_run(self, submission: Submission) -> tuple[Submission, SimulatedCluster]:
        seed = self._seeds.getrandbits(48) if submission.seed is None else submission.seed
        cluster = start_simulation(self._testbed, self._settings, seed, submission.deadline_s is not None)
        return msgspec.structs.replace(submission, seed=seed), cluster

    def _finish_run(self, cluster: SimulatedCluster) -> None:
        cluster.run_until_done(round(self._timeout_s * SECOND))
        for job in cluster.jobs:
            if job.refusal is not None:
                raise job.refusal
            if job.status is None or job.status.state not in FINAL_STATES:
                raise TimeoutError(f"the program is unfinished after timeout_s={self._timeout_s:g} of virtual time")


async def _submit_programs(cluster: SimulatedCluster, programs: list[CompiledProgram]) -> None:
    """Admit all of `programs` or none, under the IDs that `cluster` gives its first jobs, and then submit them."""
    demands = list(dict.fromkeys(program.demand for program in programs))
    members = [
        BatchMember(derive_program_id(_USER_NAME, str(index)), demands.index(program.demand), memory_bytes=0)
        for index, program in enumerate(programs)
    ]
    await cluster.client.call(cluster.groups[0], AdmitBatch(members, _USER_NAME, demands), list)
    for program in programs:
        cluster.submit(program, _USER_NAME)


def simulate_program(
    circuit: CircuitInput,
    testbed: TestbedInput | None = None,
    *,
    settings: Settings | None = None,
    timeout_s: float = 3600.0,
    **options: Unpack[SubmissionOptions],
) -> ProgramRecord:
    """Run one circuit on the virtual clock, without a cluster. The option `seed` determines the whole run."""
    return (
        VirtualCluster(testbed, settings=settings, seed=0, timeout_s=timeout_s)
        .submit(circuit, **options)
        .fetch_record()
    )


class _VirtualWorker(Worker):
    """Short ticks only guard against stalls, of which a virtual clock has none."""

    def _update_pacing(self, timer_delay_ns: int) -> None:
        super()._update_pacing(timer_delay_ns)
        # The age of a spare pair depends on how far the controller has computed when a lease arrives.
        if not self._layout.settings.is_pooling:
            self._host.pacing.lengthen_tick()


def start_simulation(
    testbed: TestbedSpec, settings: Settings | None, seed: int, has_deadlines: bool = False
) -> SimulatedCluster:
    """One worker and a network without latency add nothing to the declared durations, however short those are.

    No coordinator fails, so one suffices. Only a deadline needs several, because its admission reserves a failover.
    """
    layout = Layout(
        testbed,
        (0,) * testbed.processor_count,
        (0,) * len(testbed.links),
        coordinator_count=3 if has_deadlines else 1,
        settings=ClusterOptions(testbed=testbed, settings=settings).resolve_settings(build_default_settings(testbed)),
        protocol_version=MAX_PROTOCOL_VERSION,
    )
    cluster = SimulatedCluster(layout, seed, latency_ns=0, node_types=NodeTypes(worker=_VirtualWorker))
    cluster.run_until(cluster.testbed.scale(WARM_UP_NS))
    return cluster
