"""Runs every check on one program. The simulator and the audit of a data directory share it."""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from qlease.devices.trace import RunTrace
from qlease.model.testbed import Testbed
from qlease.verify.audit import pair_checks, purification_checks, result_checks
from qlease.verify.audit.evidence import AuditReport, DeviceEvent, ShardContext, StoredProgram, Violation
from qlease.verify.audit.trace_checks import TraceChecker
from qlease.verify.history import ClientRecord, check_history, find_status_regression, list_final_pairs


class ProgramEvidence(NamedTuple):
    """Everything known about one program. `events` is None without tracing.

    `copies` has each readable replica's copy, or None. Replicas with equal copies share one object.
    `committed_copies` overrides it for the replicas whose log may end in entries that will never commit.
    """

    copies: Mapping[str, StoredProgram | None]
    committed_copies: Mapping[str, StoredProgram | None]
    client_records: Sequence[ClientRecord]
    events: Sequence[DeviceEvent] | None
    run_traces: Sequence[RunTrace] = ()


def audit_program(evidence: ProgramEvidence, context: ShardContext) -> AuditReport:
    report = AuditReport()
    program = evidence.copies[context.newest_replica]
    report.add_count("client_records", len(evidence.client_records))
    checks = [_check_client_records(evidence, context)]
    tracer = None
    if program is not None:
        slowest_testbed, context = context.select_testbed(program, max).testbed, context.select_testbed(program)
        report.add_count("programs")
        report.add_count("operations", len(program.results))
        report.add_count("pairs", len(program.pairs))
        report.add_count("rollbacks", program.status.rollback_count)
        if exempt_count := pair_checks.count_exempt_pairs(program, context.testbed, context.now, context.outages):
            report.add_count("pairs_late_in_outages", exempt_count)
        checks += [
            check_lines(program, context.testbed),
            result_checks.check_fidelities(program, context.testbed),
            result_checks.check_cutoff(program, slowest_testbed),
            pair_checks.check_final_states(program, context),
            _compare_replicas(program, {**evidence.copies, **evidence.committed_copies}, context),
        ]
        if evidence.events is not None:
            report.add_count("device_events", len(evidence.events))
            tracer = TraceChecker(program, context)
            checks.append(tracer.check_events(evidence.events, evidence.run_traces))
    elif evidence.events:
        report.add_count("traced_programs_not_stored")
    for violation in itertools.chain(*checks):
        report.add_violation(violation)
    if tracer is not None:
        report.add_count("unreported_heralds", tracer.unreported_count)
        report.add_count("timed_operations", tracer.timed_count)
        if tracer.untraced_pair_ids:
            report.add_count("pairs_with_lost_traces", len(tracer.untraced_pair_ids))
    return report


def check_lines(program: StoredProgram, testbed: Testbed) -> Iterator[Violation]:
    """Run the checks that need only what a client can read: the program object, its results and its pairs."""
    yield from pair_checks.check_single_use(program)
    yield from pair_checks.check_lifetimes(program, testbed)
    yield from result_checks.check_order(program)
    yield from result_checks.check_operations(program)
    yield from result_checks.check_corrections(program)
    yield from purification_checks.check_quality(program)
    yield from result_checks.check_status(program)


def _check_client_records(evidence: ProgramEvidence, context: ShardContext) -> Iterator[Violation]:
    """Check that the newest replica, and a majority of the replicas, hold everything that clients were told."""
    if not evidence.client_records:
        return
    distinct_copies = {id(copy): copy for copy in evidence.copies.values()}
    violations = {key: list(check_history(copy, evidence.client_records)) for key, copy in distinct_copies.items()}
    if newest_violations := violations[id(evidence.copies[context.newest_replica])]:
        yield from newest_violations
        return
    holders = [name for name, copy in evidence.copies.items() if not violations[id(copy)]]
    if 2 * len(holders) <= context.replica_count:
        subject = f"program {evidence.client_records[0].program_id}"
        yield Violation("P3", subject, f"what clients saw acknowledged is stored only on {', '.join(holders)}")


def _compare_replicas(
    newest: StoredProgram, copies: Mapping[str, StoredProgram | None], context: ShardContext
) -> Iterator[Violation]:
    """Check that every other copy is an earlier state of the newest, or the same state if the logs are equal."""
    for name, copy in copies.items():
        if copy is None or copy is newest:
            continue
        subject = f"program {newest.status.id}"
        if problem := _find_regression(copy, newest):
            yield Violation("P3", subject, f"from {name} to {context.newest_replica}, {problem}")
        elif name in context.current_replicas and (problem := _find_regression(newest, copy)):
            yield Violation("P3", subject, f"from {context.newest_replica} to {name}, at equal log indices, {problem}")


def _find_regression(earlier: StoredProgram, later: StoredProgram) -> str | None:
    readable_pairs = list_final_pairs(earlier.pairs[: earlier.readable_pair_count])
    return (
        _find_difference("result", earlier.results, later.results)
        or _find_difference("final pair", readable_pairs, list_final_pairs(later.pairs))
        or find_status_regression(earlier.status, later.status)
    )


def _find_difference(noun: str, earlier: Sequence[object], later: Sequence[object]) -> str | None:
    for index, line in enumerate(earlier):
        if index >= len(later) or line != later[index]:
            return f"{noun} {index} {'is missing' if index >= len(later) else 'changed'}: {line}"
    return None
