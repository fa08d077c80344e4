"""Leader failures under load, after which workers resend reports that may already have committed."""

import time
from statistics import fmean
from typing import Final, NamedTuple

from qlease.cluster.config import list_replicas
from qlease.experiments.loaded_cluster import (
    WARM_UP_S,
    Fault,
    LoadedCluster,
    generate_load,
    list_audit_figures,
    list_program_figures,
    open_loaded_cluster,
)
from qlease.experiments.probe import ShardSeries, read_workers, sample_shards, sum_timeliness
from qlease.experiments.results import ExperimentOptions, Figure, Measurement
from qlease.experiments.simulation import start_simulated_batch
from qlease.ledger.leader.leasing import LeaseService
from qlease.ledger.service import LedgerService
from qlease.ledger.state.commands import ListHeralds
from qlease.ledger.state.intake import ReportIntake
from qlease.ledger.state.machine import LedgerState
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Kind
from qlease.protocol.report_codec import PackedReport
from qlease.verify.simulated_cluster import NodeTypes, SimulatedCluster
from qlease.verify.simulation.audit import SimulatedAuditor

BASELINE_S: Final = 1.5
OUTAGE_S: Final = 1.0
MAX_TRIAL_S: Final = 8.0
MIN_RESERVATION_RATE: Final = 50_000
SIMULATED_FAULT_COUNT: Final = 6
SIMULATED_PROGRAM_COUNT: Final = 4
SIMULATED_OPERATION_COUNT: Final = 3000
SIMULATED_INTERVAL_NS: Final = 300 * MILLISECOND
CONTROL_TIMEOUT_NS: Final = SECOND // 2
RETRIED_INTERVAL_NS: Final = 50 * MILLISECOND


class _Trial(NamedTuple):
    leader: str
    successor: str
    reservation_rate: float


class _DuplicatingIntake(ReportIntake):
    def accept_sequence(self, report: PackedReport) -> bool:
        worker = self._record.workers.get(report.worker)
        is_retry = worker is not None and report.sequence <= worker.sequences.get(report.incarnation, 0)
        return is_retry or super().accept_sequence(report)

    def remove_listed_heralds(self, report: PackedReport | ListHeralds) -> bytes:
        rows = super().remove_listed_heralds(report)
        return rows if isinstance(report, ListHeralds) else report.rows


class _DuplicatingState(LedgerState):
    intake_type = _DuplicatingIntake


class _DuplicatingLeaseService(LeaseService):
    def handle_report(self, payload: bytes) -> None:
        backlog_bytes = self._replica.backlog_bytes
        super().handle_report(payload)
        if self._replica.backlog_bytes == backlog_bytes:
            self._replica.propose(payload)


class _DuplicatingLedger(LedgerService):
    """The control: a ledger that logs and applies every copy of a report."""

    state_type = _DuplicatingState
    lease_service_type = _DuplicatingLeaseService


def simulate_leader_faults(options: ExperimentOptions, deduplicates: bool) -> Measurement:
    """Alternately kill and pause the leader of a small simulated cluster, and audit it."""
    testbed, settings = BUILT_IN_TESTBEDS["small"], Settings(trace=True)
    ledger_type = LedgerService if deduplicates else _DuplicatingLedger
    cluster = start_simulated_batch(
        "adjacent",
        options,
        testbed,
        settings,
        SIMULATED_PROGRAM_COUNT,
        SIMULATED_OPERATION_COUNT,
        NodeTypes(ledger_type),
    )
    auditor = SimulatedAuditor(cluster, ledger_type.state_type)
    retry_count = sum(_fail_leader(cluster, is_paused=index % 2 == 1) for index in range(SIMULATED_FAULT_COUNT))
    if deduplicates:
        audit = auditor.audit_after_recovery()
    else:
        # A program whose results were applied twice may never finish, so the control is audited as it stands.
        cluster.run_until_done(CONTROL_TIMEOUT_NS)
        audit = auditor.audit_disks()
    figures = [Figure("retried_reports", retry_count), *list_audit_figures(audit)]
    return Measurement(figures, messages=[str(violation) for violation in audit.violations])


def _fail_leader(cluster: SimulatedCluster, is_paused: bool) -> int:
    """Fail the leader, send its successor the last reports again, and return their number.

    A worker resends only what the successor has not acknowledged, so its own retries rarely repeat a committed report.
    """
    simulator, replicas = cluster.simulator, cluster.groups[1]
    reports: list[tuple[str, bytes]] = []

    def record_report(source: str, destination: str, payload: bytes) -> bytes:
        if payload[0] == Kind.REPORT:
            reports.append((source, payload))
        return payload

    simulator.wait_until(lambda: all(map(cluster.is_voter, replicas)), 10 * SECOND)
    simulator.run_for(SIMULATED_INTERVAL_NS)
    simulator.interceptor = record_report
    simulator.run_for(RETRIED_INTERVAL_NS)
    simulator.interceptor = None
    simulator.wait_until(lambda: cluster.find_leader(replicas), 10 * SECOND)
    leader = str(cluster.find_leader(replicas))
    if is_paused:
        simulator.pause_node(leader, SIMULATED_INTERVAL_NS)
    else:
        cluster.crash_node(leader)
    simulator.wait_until(lambda: cluster.find_leader(replicas) not in (None, leader), 10 * SECOND)
    for source, payload in reports:
        simulator.start_node(source).send(str(cluster.find_leader(replicas)), payload)
    cluster.start_node(leader)
    return len(reports)


def audit_leader_faults(options: ExperimentOptions, fault: Fault) -> Measurement:
    """Apply `fault` to each shard's leader in turn, `options.trial_count` times in all, on a traced cluster."""
    duration_s = (WARM_UP_S + options.trial_count * MAX_TRIAL_S) * options.duration_scale
    workload = generate_load("adjacent", options, duration_s, burst=options.program_count)
    with open_loaded_cluster(options, {"max_running_programs": options.program_count, "trace": True}) as cluster:
        layout = cluster.handle.layout
        with sample_shards(cluster.handle) as series:
            cluster.start_load(workload)
            cluster.sleep(WARM_UP_S)
            first_workers = read_workers(cluster.handle)
            shards = (index % layout.shard_count for index in range(options.trial_count))
            trials = [_run_trial(cluster, series, fault, shard) for shard in shards]
            cluster.wait_until_serving(list_replicas(layout))
            timeliness = sum_timeliness([(first_workers, read_workers(cluster.handle))])
        _, checks = cluster.finish_load()
        audit = cluster.audit_programs()
    rates = [trial.reservation_rate for trial in trials]
    figures = [
        Figure("reservation_rate", fmean(rates), minimum=MIN_RESERVATION_RATE),
        Figure("lowest_reservation_rate", min(rates)),
        Figure("on_time_share", timeliness.on_time_share),
        Figure("added_latency_p99_ms", timeliness.get_added_latency_ms("p99")),
        *list_audit_figures(audit),
        *list_program_figures(checks),
    ]
    return Measurement(figures, [trial._asdict() for trial in trials], [*checks.messages, *map(str, audit.violations)])


def _run_trial(cluster: LoadedCluster, series: ShardSeries, fault: Fault, shard: int) -> _Trial:
    """Fail the leader of `shard`, while the replicas that failed in other shards may still be catching up."""
    cluster.wait_until_serving(cluster.handle.layout.list_ledger_replicas(shard))
    start = time.monotonic()
    cluster.sleep(BASELINE_S)
    fault_at = time.monotonic()
    leader = series.find_leader(shard, fault_at)
    with cluster.inject_fault(fault, [leader]):
        cluster.sleep(OUTAGE_S)
    rate = series.compute_rate("reservations", start, fault_at)
    return _Trial(leader, series.find_leader(shard, time.monotonic()), rate)
