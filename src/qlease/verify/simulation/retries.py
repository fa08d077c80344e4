"""A user whose submissions are repeated, delayed and refused while an operator adds shards."""

from functools import partial
from random import Random
from typing import Any, Final

import msgspec

from qlease.model.errors import NotFoundError, ProgramRefusedError
from qlease.model.program import Submission
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.catalog_api import CreateUser, UpdateUser, User
from qlease.protocol.tokens import hash_token
from qlease.verify.audit.evidence import Violation
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.job import SimulatedJob
from qlease.verify.simulation.map_changes import SimulatedOperator

USER_NAME: Final = "retrying"
# From this time until the shards are added, the user's quota is one active program, which `_BLOCKING_SOURCE` takes.
_LIMIT_NS: Final = 3 * SECOND // 2
_DURATION_NS: Final = 8 * SECOND
_BLOCKING_SOURCE: Final = 'OPENQASM 3.0; include "stdgates.inc"; qubit[2] q; cx q[0], q[1]; delay[9s] q; x q[0];'
_READ_TIMEOUT_NS: Final = SECOND


class RetrySchedule:
    """Sends copies of jobs' submissions to any gateway, and reads the accepted programs from every gateway.

    A copy may declare itself the first attempt, as one does that a client sends after a refusal, or a proxy repeats.
    The cluster must have `SimulatedGateway` nodes. The schedule ends at `end_ns`, or with the task of `operator`.
    """

    def __init__(self, cluster: SimulatedCluster, operator: SimulatedOperator, random: Random) -> None:
        self.violations: list[Violation] = []
        self._cluster, self._random = cluster, random
        self._bodies: dict[SimulatedJob, bytes] = {}
        schedule, start_ns = cluster.simulator.schedule, cluster.time_ns
        self.end_ns = start_ns + _DURATION_NS
        # These jobs are accepted and closed while a paused gateway holds a copy of each.
        pause_ns = start_ns + random.randrange(SECOND // 2, SECOND)
        schedule(pause_ns, self._delay_copies, [self._submit_job(pause_ns + 50 * MILLISECOND) for _ in range(3)])
        for _ in range(3):
            self._submit_job(start_ns + _LIMIT_NS + random.randrange(SECOND // 5, SECOND))
        operator.start_task(self._add_shards_under_quota(operator, start_ns + _LIMIT_NS))
        for job in self._bodies:
            for _ in range(random.randint(1, 4)):
                schedule(random.randrange(pause_ns + SECOND, self.end_ns), self._send_copy, job)
                schedule(random.randrange(pause_ns, self.end_ns), self._read_program, job)

    def check_gateways(self) -> list[Violation]:
        """Read every program once more, and return all violations."""
        for job in self._bodies:
            self._read_program(job)
        self._cluster.simulator.run_for(_READ_TIMEOUT_NS)
        return self.violations

    async def _add_shards_under_quota(self, operator: SimulatedOperator, limit_ns: int) -> None:
        cluster, client, random = self._cluster, self._cluster.client, self._random
        await client.call(cluster.groups[0], CreateUser(User(USER_NAME), hash_token(USER_NAME)), User)
        await client.sleep(limit_ns - cluster.time_ns)
        blocker = cluster.submit(Submission(_BLOCKING_SOURCE, (0, 1), shots=0), USER_NAME, retry_overload=True)
        await client.call(cluster.groups[0], UpdateUser(User(USER_NAME, max_active_programs=1)), User)
        await client.sleep(random.randrange(SECOND, 2 * SECOND))
        for _ in range(random.choice((1, 1, 2))):
            await operator.run_change(lambda layout: {"shard_count": layout.shard_count + 2})
        await client.sleep(random.randrange(4 * SECOND))
        await client.call(cluster.groups[0], UpdateUser(User(USER_NAME)), User)
        cluster.cancel(blocker, cluster.time_ns)
        for job in self._bodies:
            self._send_copy(job)

    def _submit_job(self, at_ns: int) -> SimulatedJob:
        program = generate_mirror_program(self._random, partition=(0, 1), gate_count=5)
        job = self._cluster.submit(
            program.submission, USER_NAME, at_ns=at_ns, expected=program.expected, retry_overload=True
        )
        self._bodies[job] = msgspec.json.encode(program.submission)
        return job

    def _delay_copies(self, jobs: list[SimulatedJob]) -> None:
        simulator, gateway = self._cluster.simulator, self._random.choice(self._cluster.client.gateways)
        for job in jobs:
            self._send_copy(job, gateway)
        duration_ns = self._random.randrange(4 * SECOND, 6 * SECOND)
        delay_ns = self._random.randrange(20 * MILLISECOND)
        simulator.schedule(simulator.time_ns + delay_ns, simulator.pause_node, gateway, duration_ns)

    def _send_copy(self, job: SimulatedJob, gateway: str | None = None) -> None:
        is_first, was_accepted = self._random.random() < 0.4, job.status is not None

        def check_response(response: object) -> None:
            if was_accepted and not is_first and isinstance(response, ProgramRefusedError):
                self._add_violation(job, f"a retry was refused: {response.message}")

        arguments = (USER_NAME, self._bodies[job], str(self._cluster.jobs.index(job)), is_first, check_response)
        self._call_gateway(gateway or self._random.choice(self._cluster.client.gateways), "submit_program", arguments)

    def _read_program(self, job: SimulatedJob) -> None:
        def check_response(gateway: str, response: object) -> None:
            if isinstance(response, NotFoundError):
                self._add_violation(job, f"{gateway} does not find it")

        for gateway in self._cluster.client.gateways if job.status is not None else ():
            self._call_gateway(gateway, "fetch_status", (job.id, USER_NAME, partial(check_response, gateway)))

    def _call_gateway(self, name: str, method_name: str, arguments: tuple[Any, ...]) -> None:
        if (process := self._cluster.simulator.hosts[name].process) is not None:
            process.call_later(0, lambda: getattr(process.node, method_name)(*arguments))

    def _add_violation(self, job: SimulatedJob, message: str) -> None:
        self.violations.append(Violation("P3", f"program {job.id}", f"it was accepted, but {message}"))
