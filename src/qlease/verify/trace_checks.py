"""Compares one program's ledger entries with what the devices recorded themselves."""

from collections.abc import Iterable, Iterator
from typing import Any

from qlease.devices.trace import HeraldTrace, MeasurementTrace
from qlease.model.node import MILLISECOND, SECOND
from qlease.model.results import OperationResult
from qlease.verify.evidence import DeviceEvent, ShardContext, StoredProgram, Violation
from qlease.verify.pair_checks import extend_deadline, get_finalization_limit_s


class TraceChecker:
    """`unreported_count` totals the excused heralds once checked."""

    def __init__(self, program: StoredProgram, context: ShardContext) -> None:
        self.unreported_count = 0
        self._program = program
        self._testbed = context.testbed
        self._context = context
        self._pairs = {pair.id: pair for pair in program.pairs}
        self._heralds: dict[str, DeviceEvent] = {}
        self._measurements: dict[tuple[str, int], DeviceEvent] = {}
        self._corrections: dict[tuple[str, int], DeviceEvent] = {}

    def check_events(self, events: Iterable[DeviceEvent]) -> Iterator[Violation]:
        """`events` must list the events of each process in their order."""
        yield from self._index_events(events)
        yield from self._check_heralds()
        yield from self._check_uses()
        for result in self._program.iterate_remote_results():
            if result.route and result.pairs and len(result.route) == len(result.pairs) + 1:
                yield from self._check_result(result, result.route, result.pairs)
        yield from self._check_physical_order()

    def _index_events(self, events: Iterable[DeviceEvent]) -> Iterator[Violation]:
        for event in events:
            record = event.record
            index: dict[Any, DeviceEvent]
            key: Any
            if isinstance(record, HeraldTrace):
                index, key, action = self._heralds, record.pair_id, "heralded"
            elif isinstance(record, MeasurementTrace):
                index, key, action = self._measurements, (record.pair_id, record.processor), "measured at one end"
            else:
                index, key, action = self._corrections, (record.pair_id, record.processor), "corrected at one end"
            if key in index:
                yield Violation("P1", f"pair {record.pair_id}", f"it was {action} twice")
            index[key] = event

    def _check_heralds(self) -> Iterator[Violation]:
        # A process reports in order, so a herald that the ledger saw proves that the earlier ones were reported.
        reporting_processes = set()
        for pair_id, event in reversed(self._heralds.items()):
            assert isinstance(event.record, HeraldTrace)
            link = self._testbed.links[event.record.link].ends
            # Pool pairs are reported after the delay of their own link, so they are in order only within a link.
            reporter = (event.process, link if "-pool-" in pair_id else None)
            if (pair := self._pairs.get(pair_id)) is None:
                is_excusable = event.may_be_unreported and reporter not in reporting_processes
                if problem := self._find_revocation_problem(event) if is_excusable else "the ledger never saw it":
                    yield Violation("P5", f"pair {pair_id}", f"link {link} heralded it, but {problem}")
                continue
            reporting_processes.add(reporter)
            if pair.link != link:
                yield Violation("P1", f"pair {pair_id}", f"link {link} heralded it, but the ledger says {pair.link}")
            elif event.record.is_lost and pair.state == "consumed":
                yield Violation("P1", f"pair {pair_id}", "it was lost in memory, but it is consumed")
        for pair_id in self._pairs:
            if pair_id not in self._heralds:
                yield Violation("P5", f"pair {pair_id}", "the ledger lists it, but no link heralded it")

    def _find_revocation_problem(self, event: DeviceEvent) -> str | None:
        """A herald that was never reported is final if its lease, and so its reserved entry, was revoked in time."""
        heralded_at = event.record.time_ns / SECOND
        revoked_at = self._program.epoch_end_times.get(_get_epoch(event.record.pair_id), self._context.now)
        if revoked_at > extend_deadline(heralded_at, get_finalization_limit_s(self._testbed), self._context.outages):
            return f"the ledger never saw it, and its lease still held {revoked_at - heralded_at:.3f} s later"
        self.unreported_count += 1
        return None

    def _check_uses(self) -> Iterator[Violation]:
        """Check every use, whether or not it led to a result."""
        program = self._program
        is_finished = len(program.results) == program.status.operation_count
        last_epoch = program.results[-1].epoch if program.results and is_finished else None
        for uses, action in ((self._measurements, "measured"), (self._corrections, "corrected")):
            for (pair_id, processor), event in uses.items():
                subject, herald = f"pair {pair_id}", self._heralds.get(pair_id)
                if herald is None:
                    if not event.may_be_unreported:
                        yield Violation("P1", subject, f"processor {processor} {action} it, but no link heralded it")
                elif (
                    age_ns := event.time_ns - herald.time_ns - self._context.clock_error_ns
                ) > self._testbed.lifetime_ns:
                    yield Violation("P2", subject, f"processor {processor} {action} it at age {_format_ms(age_ns)}")
        for pair_id, processor in self._corrections:
            pair = self._pairs.get(pair_id)
            # A rollback voids the uses of an earlier epoch. In the last epoch, each use must have become a result.
            if (pair is None or pair.state != "consumed") and _get_epoch(pair_id) == last_epoch:
                message = f"processor {processor} completed an operation with it, but no result lists it"
                yield Violation("P1", f"pair {pair_id}", message)

    def _check_result(
        self, result: OperationResult, route: tuple[int, ...], pairs: tuple[str, ...]
    ) -> Iterator[Violation]:
        halves = [(pair_id, route[hop + side]) for hop, pair_id in enumerate(pairs) for side in (0, 1)]
        try:
            heralds = [self._heralds[pair_id] for pair_id in pairs]
            measurements: list[Any] = [self._measurements[half].record for half in halves]
            corrections: list[Any] = [self._corrections[halves[0]], self._corrections[halves[-1]]]
        except KeyError as error:
            yield Violation("P1", self._name_result(result), f"it has a result, but the devices never used {error}")
            return
        traced = (
            tuple(record.measured_bit for record in measurements),
            tuple(event.record.correction for event in corrections),
        )
        if traced != (stored := (result.measured_bits, result.corrections)):
            message = f"the devices recorded (measured_bits, corrections) {traced}, but the result has {stored}"
            yield Violation("answer", self._name_result(result), message)
        age_ns = max(event.time_ns for event in corrections) - min(event.time_ns for event in heralds)
        age_ns -= self._context.clock_error_ns
        # pair_age_ms is rounded to microseconds.
        if age_ns > min(self._testbed.lifetime_ns, ((result.pair_age_ms or 0) + 0.001) * MILLISECOND):
            message = f"its oldest pair was {_format_ms(age_ns)} old, and pair_age_ms is {result.pair_age_ms}"
            yield Violation("P2", self._name_result(result), message)

    def _check_physical_order(self) -> Iterator[Violation]:
        """Check that no remote operation touched a qubit before the one before it was corrected there."""
        last_corrections: dict[int, tuple[int, OperationResult]] = {}
        for result in self._program.iterate_remote_results():
            for end, qubit in zip((0, -1), result.qubits, strict=False):
                half = ((result.pairs or ("",))[end], (result.route or (-1,))[end])
                if half not in self._measurements or half not in self._corrections:
                    continue
                previous = last_corrections.get(qubit)
                if previous and previous[1].epoch == result.epoch and self._measurements[half].time_ns < previous[0]:
                    message = f"it used qubit {qubit} before the correction of operation {previous[1].operation}"
                    yield Violation("P4", self._name_result(result), message)
                last_corrections[qubit] = (self._corrections[half].time_ns, result)

    def _name_result(self, result: OperationResult) -> str:
        return self._program.name_operation(result.execution, result.operation)


def get_program_id(pair_id: str) -> str:
    return pair_id.partition("-")[0]


def _get_epoch(pair_id: str) -> int:
    return int(pair_id.split("-", 2)[1])


def _format_ms(duration_ns: int) -> str:
    return f"{duration_ns / MILLISECOND:.3f} ms"
