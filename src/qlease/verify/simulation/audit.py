"""The end of a simulation: recovery, convergence of the replicas, and the audit."""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import partial
from typing import Final

from qlease.devices.trace import CorrectionTrace, HeraldTrace, PairTrace, RunTrace
from qlease.ledger.state.machine import LedgerState
from qlease.model.results import OperationResult
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.raft.replica import Replica
from qlease.verify.audit.declared_time import ProcessorChecker
from qlease.verify.audit.evidence import AuditReport, DeviceEvent, ShardContext, Violation
from qlease.verify.audit.lines import decode_trace
from qlease.verify.audit.link_checks import LinkAttempt, check_link_attempts, list_link_attempts
from qlease.verify.audit.program_audit import ProgramEvidence, audit_program
from qlease.verify.audit.replica_checks import check_program_presence
from qlease.verify.audit.replica_reader import decode_program, export_simulated_replica
from qlease.verify.audit.trace_checks import get_program_id
from qlease.verify.simulated_cluster import SimulatedCluster, TracedRecord
from qlease.verify.simulation.isolation_monitor import IsolationMonitor
from qlease.verify.simulation.job import SimulatedJob
from qlease.verify.simulation.outage_monitor import OutageMonitor

RECOVERY_TIMEOUT_NS: Final = 60 * SECOND
# Long enough for the last reports to be resent, and for the last pairs to pass the limit of P5.
SETTLING_NS: Final = 1500 * MILLISECOND


class SimulatedAuditor:
    """Create it before the first fault, so that it sees every outage. `state_type` replays the disks."""

    def __init__(self, cluster: SimulatedCluster, state_type: type[LedgerState] = LedgerState) -> None:
        self._state_type = state_type
        self._cluster = cluster
        self._monitors = [OutageMonitor(cluster, shard) for shard in range(cluster.layout.shard_count)]
        cluster.handle_new_shard = lambda shard: self._monitors.append(OutageMonitor(cluster, shard))
        self._isolations = IsolationMonitor(cluster)

    def audit_after_recovery(self) -> AuditReport:
        """With no fault left, wait until every program has finished and the replicas agree, and audit."""
        cluster, report = self._cluster, AuditReport()
        cluster.run_until_done(RECOVERY_TIMEOUT_NS)
        cluster.simulator.run_for(SETTLING_NS)
        for violation in (*self._check_jobs(), *self._check_convergence()):
            report.add_violation(violation)
        report.merge(self.audit_disks())
        return report

    def audit_disks(self) -> AuditReport:
        """Audit what the ledger replicas have on their disks, against the devices' and the clients' records."""
        layout, report, events = self._cluster.layout, AuditReport(), group_events(self._cluster.traces)
        run_traces = group_run_traces(self._cluster.traces)
        for violation in check_processors(self._cluster.traces):
            report.add_violation(violation)
        homes: dict[str, int] = {}
        attempts: list[LinkAttempt] = []
        for shard, monitor in enumerate(self._monitors):
            replicas = {
                name: export_simulated_replica(
                    self._cluster.disks[name],
                    layout,
                    shard,
                    self._state_type,
                    self._cluster.object_store.open_without_faults,
                )
                for name in layout.list_ledger_replicas(shard)
            }
            newest = max(replicas, key=lambda name: replicas[name].position)
            outages = monitor.list_outages()
            context = ShardContext(
                Testbed((layout.origin or layout).testbed), len(replicas), newest, replicas[newest].now, outages
            )
            context = context._replace(
                defers_corrections=layout.settings.correction_mode != "wait", swapping=layout.settings.swapping
            )
            list_isolations = partial(self._isolations.list_isolations, monitor.samples, list(replicas))
            context = context._replace(
                list_isolations=list_isolations, later_testbeds=replicas[newest].build_later_testbeds()
            )
            position = replicas[newest].position
            prefixes = {name: replica for name, replica in replicas.items() if replica.position[0] == position[0]}
            context = context._replace(
                current_replicas=[name for name in prefixes if prefixes[name].position == position]
            )
            for violation in check_program_presence(prefixes):
                report.add_violation(violation)
            for job in self._cluster.jobs:
                is_stored = job.id in replicas[newest].programs and shard in layout.list_owners(job.id)
                if is_stored and (other := homes.setdefault(job.id, shard)) != shard:
                    report.add_violation(
                        Violation("P3", f"program {job.id}", f"shards {other} and {shard} both have it")
                    )
                if is_stored or (job.id not in homes and layout.get_shard(job.id) == shard):
                    encoded = {name: replica.programs.get(job.id) for name, replica in replicas.items()}
                    decoded = {copy: decode_program(copy) if copy else None for copy in set(encoded.values())}
                    copies = {name: decoded[copy] for name, copy in encoded.items()}
                    traced = events[job.id] if layout.settings.trace else None
                    evidence = ProgramEvidence(copies, {}, job.records, traced, run_traces[job.id])
                    report.merge(audit_program(evidence, context))
                    if program := copies[newest]:
                        attempts += list_link_attempts(program, events[job.id], context.select_testbed(program).testbed)
        for violation in check_link_attempts(attempts):
            report.add_violation(violation)
        return report

    def compute_fingerprint(self) -> str:
        """Return a digest of the event count and of every replica's files."""
        digest = hashlib.blake2b(str(self._cluster.simulator.event_count).encode(), digest_size=8)
        for disk in self._cluster.disks.values():
            for name in disk.list_files():
                digest.update(disk.files[name])
        return digest.hexdigest()

    def _check_jobs(self) -> Iterator[Violation]:
        events = group_events(self._cluster.traces)
        for job in self._cluster.jobs:
            subject, status = f"program {job.id}", job.status
            if not job.is_done:
                yield Violation("liveness", subject, f"it did not finish after the faults stopped: {status}")
            elif status is not None:
                is_cancelled = status.state == "cancelled" and job.is_cancel_requested
                if status.state != "completed" and not is_cancelled:
                    yield Violation("P6", subject, f"it was accepted, but it is {status.state}: {status.error}")
                yield from _check_read_times(job, self._cluster.read_results(job), events[job.id])
                if live_pairs := [pair for pair in self._cluster.read_pairs(job) if pair.state == "live"]:
                    yield Violation("P5", f"pair {live_pairs[0].id}", "it is still live after its program finished")

    def _check_convergence(self) -> Iterator[Violation]:
        for group in self._cluster.groups:
            yield from self._check_group_convergence(group)

    def _check_group_convergence(self, group: list[str]) -> Iterator[Violation]:
        """Compare the replicas at one index beyond all of their present entries.

        They need not be there at the same time, because a leader that keeps appending is always ahead.
        """
        simulator = self._cluster.simulator
        replicas = [simulator.get_node(name).replica for name in group]
        first_index = max(replica.log.last_index for replica in replicas)
        states_by_index: defaultdict[int, dict[str, object]] = defaultdict(dict)

        def find_common_states() -> dict[str, object] | None:
            for replica in replicas:
                if replica.is_voter and replica.applied_index >= first_index:
                    states = states_by_index[replica.applied_index]
                    if replica.name not in states:
                        states[replica.name] = _read_state(replica)
            return next((states for states in states_by_index.values() if len(states) == len(group)), None)

        simulator.wait_until(find_common_states, RECOVERY_TIMEOUT_NS)
        if (states := find_common_states()) is None:
            indices = {item.name: (item.is_voter, item.applied_index, item.log.last_index) for item in replicas}
            yield Violation("liveness", group[0], f"(is_voter, applied_index, last_index) stay at {indices}")
            return
        for name in group:
            if states[name] != states[group[0]]:
                yield Violation("P3", name, f"at equal log indices, its state differs from that of {group[0]}")


def group_events(traces: Iterable[TracedRecord]) -> defaultdict[str, list[DeviceEvent]]:
    """Return the events of each program, on the simulator's clock."""
    events: defaultdict[str, list[DeviceEvent]] = defaultdict(list)
    for encoded, process, time_ns in traces:
        record = decode_trace(encoded)
        if not isinstance(record, PairTrace):
            continue
        # A pair is born at its drawn time, however late its worker notices. A use happens no sooner than it is traced.
        dated_ns = process.convert_to_simulator_time(record.clock_ns)
        time_ns = dated_ns if isinstance(record, HeraldTrace) else max(time_ns, dated_ns)
        events[get_program_id(record.pair_id)].append(DeviceEvent(record, time_ns, id(process), not process.is_alive))
    return events


def _check_read_times(
    job: SimulatedJob, results: Iterable[OperationResult], events: Iterable[DeviceEvent]
) -> Iterator[Violation]:
    """Check that no client read a remote result before its corrections took effect, however early it was computed."""
    times_ns: defaultdict[str, int] = defaultdict(int)
    for event in events:
        if isinstance(event.record, CorrectionTrace):
            times_ns[event.record.pair_id] = max(times_ns[event.record.pair_id], event.time_ns)
    for result, read_ns in zip(results, job.read_times_ns, strict=False):
        if result.pairs and (early_ns := max(times_ns[pair_id] for pair_id in result.pairs) - read_ns) > 0:
            message = f"result {result.sequence} was read {early_ns} ns before its correction"
            yield Violation("timing", f"program {job.id}", message)


def group_run_traces(traces: Iterable[TracedRecord]) -> defaultdict[str, list[RunTrace]]:
    records: defaultdict[str, list[RunTrace]] = defaultdict(list)
    for encoded, _, _ in traces:
        if isinstance(record := decode_trace(encoded), RunTrace):
            records[record.program_id].append(record)
    return records


def check_processors(traces: Iterable[TracedRecord]) -> Iterator[Violation]:
    checkers: dict[object, ProcessorChecker] = {}
    for encoded, process, _ in traces:
        if process not in checkers:
            checkers[process] = ProcessorChecker(Testbed(process.layout.testbed))
        checkers[process].add_records([decode_trace(encoded)])
    return (violation for checker in checkers.values() for violation in checker.list_violations())


def _read_state(replica: Replica) -> tuple[object, ...]:
    machine = replica.applier.state_machine
    snapshot, programs = machine.create_snapshot(), machine.programs if isinstance(machine, LedgerState) else {}
    # A snapshot has the commits in their order, and the join reads them by number.
    states = [program.progress.states.tobytes() for program in programs.values() if program.is_executing]
    return snapshot, states, replica.storage.records.scan("", None, None, 1 << 30)
