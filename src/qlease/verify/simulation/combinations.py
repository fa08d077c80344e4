"""The scenario of the seeds whose submissions combine all fields, and include batches."""

from random import Random
from typing import Final

import msgspec

from qlease.model.testbed import LinkOverride, ProcessorOverride
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.protocol.catalog_api import CreateUser, User
from qlease.protocol.layout import Layout
from qlease.protocol.tokens import hash_token
from qlease.verify.audit.evidence import AuditReport
from qlease.verify.random_submissions import draw_submission
from qlease.verify.simulated_cluster import SimulatedCluster
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.batches import BatchGateway, SimulatedSubmission
from qlease.verify.simulation.faults import FaultInjector
from qlease.verify.simulation.scenario import (
    FAULT_PERIOD_NS,
    PROGRAM_DURATION_NS,
    SeedResult,
    build_seed_result,
    draw_layout,
    draw_regions,
    report_exceptions,
    schedule_faults,
)
from qlease.verify.simulation.scheduling_monitor import SchedulingMonitor

FIRST_COMBINATION_SEED: Final = 10_000_000_000
# Batches with default executions and purification take longer than the programs of other seeds.
_COMPLETION_TIMEOUT_NS: Final = 300 * SECOND
# Several retries after the longest `Retry-After`, and the lapse of an admission whose answer was lost.
_ANSWER_TIMEOUT_NS: Final = 30 * SECOND
# The first is refused, and becomes the least that is admitted.
_DEADLINES_S: Final = (0.01, 0.01, 0.01, 600.0, None, None)


def run_combination_seed(seed: int) -> SeedResult:
    """Odd seeds have faults. The others must meet their deadlines."""
    random, has_faults = Random(seed), seed % 2 == 1
    layout = _draw_devices(random)
    cluster = SimulatedCluster(
        layout,
        seed,
        latency_ns=random.choice((20, 100, 400)) * MICROSECOND,
        sync_ns=(200 * MICROSECOND, random.choice((1, 5)) * MILLISECOND),
        create_gateway=BatchGateway,
    )
    injector, auditor = FaultInjector(cluster, random), SimulatedAuditor(cluster)
    scheduling = SchedulingMonitor(cluster)
    users = [User("user-0"), User("user-1"), User("limited", max_active_programs=random.choice((2, 8)))]
    times_ns = [SECOND // 2 + random.randrange(random.choice((MILLISECOND, FAULT_PERIOD_NS))) for _ in range(4)]
    times_ns = times_ns[: random.randint(1, len(times_ns))]
    submissions = [
        _schedule_submission(cluster, random, random.choice(users), str(index), time_ns)
        for index, time_ns in enumerate(times_ns)
    ]
    end_ns = schedule_faults(cluster, injector, random, times_ns, injector.all_kinds) if has_faults else 0
    report = AuditReport()
    with report_exceptions(cluster, auditor, report):
        cluster.run_until(end_ns)
        _run_submissions(cluster, submissions)
        for submission in submissions:
            report.add_count("accepted_submissions" if submission.jobs else "refused_submissions")
            for violation in submission.check_outcome(has_faults):
                report.add_violation(violation)
        report.merge(auditor.audit_after_recovery())
        for violation in scheduling.check_after_programs():
            report.add_violation(violation)
    return build_seed_result(cluster, injector, auditor, report)


def _run_submissions(cluster: SimulatedCluster, submissions: list[SimulatedSubmission]) -> None:
    """Run until all are answered and final, a program does not finish, or the idle cluster answers no further one."""

    def count_unanswered() -> int:
        return sum(not submission.is_answered for submission in submissions)

    while cluster.run_until_done(_COMPLETION_TIMEOUT_NS) and (count := count_unanswered()):
        if not cluster.simulator.wait_until(lambda: count_unanswered() < count, _ANSWER_TIMEOUT_NS, 10 * MILLISECOND):
            return


def _draw_devices(random: Random) -> Layout:
    """Return a layout whose devices may differ, which may have regions and a scheduler for each."""
    layout, replace = draw_layout(random), msgspec.structs.replace
    if random.random() < 0.5:
        layout = replace(draw_regions(layout, random), has_regional_schedulers=random.random() < 0.7)
    testbed = replace(
        layout.testbed, data_qubits=random.choice((3, 6, 256)), pair_lifetime_ms=random.choice((40, 90, 90))
    )
    if random.random() < 0.4:
        link = LinkOverride(random.choice(testbed.links), initial_fidelity=0.9, success_probability=0.02)
        processor = ProcessorOverride(random.randrange(testbed.processor_count), data_qubits=random.choice((1, 8)))
        testbed = replace(testbed, link_overrides=(link,), processor_overrides=(processor,))
    return replace(layout, testbed=testbed)


def _schedule_submission(
    cluster: SimulatedCluster, random: Random, user: User, key: str, time_ns: int
) -> SimulatedSubmission:
    drawn = draw_submission(random, range(cluster.layout.testbed.processor_count))
    drawn = drawn._replace(submission=msgspec.structs.replace(drawn.submission, deadline_s=random.choice(_DEADLINES_S)))
    submission, client = SimulatedSubmission(cluster, drawn, user.name, key), cluster.client
    cancellation = (random.randrange(8), random.randrange(PROGRAM_DURATION_NS)) if random.random() < 0.2 else None

    async def run_submission() -> None:
        await client.call(cluster.groups[0], CreateUser(user, hash_token(user.name)), User)
        await client.sleep(time_ns - cluster.time_ns)
        await submission.run(cancellation)

    client.start_task(run_submission())
    return submission
