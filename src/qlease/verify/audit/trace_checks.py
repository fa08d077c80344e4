"""Compares one program's ledger entries with what the devices recorded themselves."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import product
from typing import Any, TypeGuard

from qlease.devices.trace import HeraldTrace, LocalTrace, MeasurementTrace, PredictionTrace, RunTrace
from qlease.model.results import OperationResult
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.audit.causality import OperationTimes, check_causality
from qlease.verify.audit.clock_bounds import ClockBounds
from qlease.verify.audit.declared_time import compute_measurement_ns, get_declared_ns, list_timing_problems
from qlease.verify.audit.evidence import DeviceEvent, ShardContext, StoredProgram, TraceGap, Violation
from qlease.verify.audit.generation_checks import list_order_problems, list_round_problems
from qlease.verify.audit.pair_checks import extend_deadline, get_epoch, get_finalization_limit_s
from qlease.verify.audit.purification_checks import list_hop_pairs


class TraceChecker:
    """Once checked, `unreported_count` totals the unlisted heralds that are not due.

    `untraced_pair_ids` lack exempted records.
    `timed_count` totals the results whose start was checked against their qubits and the bits that they need.
    """

    def __init__(self, program: StoredProgram, context: ShardContext) -> None:
        self.unreported_count = self.timed_count = 0
        self.untraced_pair_ids: set[str] = set()
        self._clock_bounds: ClockBounds | None = None
        self._program = program
        self._testbed = context.testbed
        # A running program may have resumed on added links since the ledger was read.
        self._links = (context.testbed, *context.later_testbeds)[-1].links
        self._context = context
        self._pairs = {pair.id: pair for pair in program.pairs}
        # By epoch, the links and the processors that have a record.
        self._traced_devices: defaultdict[int, set[int | tuple[int, int]]] = defaultdict(set)
        self._offered_ids: set[str] = set()
        self._heralds: dict[str, DeviceEvent] = {}
        self._measurements: dict[tuple[str, int], DeviceEvent] = {}
        self._corrections: dict[tuple[str, int], DeviceEvent] = {}

    def check_events(self, events: Sequence[DeviceEvent], run_traces: Sequence[RunTrace]) -> Iterator[Violation]:
        """`events` must list the events of each process in their order."""
        yield from self._index_events(events)
        for record in (event.record for event in events):
            device = self._links[record.link].ends if isinstance(record, HeraldTrace) else record.processor
            self._traced_devices[get_epoch(record.pair_id)].add(device)
        if not self._context.has_shared_clock:
            self._clock_bounds = self._build_clock_bounds()
        predictions = (record for record in run_traces if isinstance(record, PredictionTrace))
        predicted_ids = {pair_id for record in predictions for pair_id in record.pair_ids}
        yield from self._check_heralds(predicted_ids)
        yield from self._check_uses()
        for result, halves in self._list_result_halves():
            yield from self._check_result(result, halves)
        times = self._collect_times(record for record in run_traces if isinstance(record, LocalTrace))
        self.timed_count = len(times)
        yield from check_causality(self._program, self._context, times)

    def _list_result_halves(self) -> Iterator[tuple[OperationResult, list[tuple[str, int]]]]:
        """Yield each remote result with the (pair ID, processor) of its surviving halves, in the order of its route."""
        for result in self._program.iterate_remote_results():
            if (route := result.route) and (hops := list_hop_pairs(result)):
                yield result, [(pairs[0], route[hop + side]) for hop, pairs in enumerate(hops) for side in (0, 1)]

    def _build_clock_bounds(self) -> ClockBounds:
        """An offered pair can be measured before its generator computes the herald. Corrections still follow that."""

        def is_computed_in_order(cause: DeviceEvent, effect: DeviceEvent) -> bool:
            is_offered = isinstance(cause.record, HeraldTrace) and cause.record.pair_id in self._offered_ids
            return not (is_offered and isinstance(effect.record, MeasurementTrace))

        return ClockBounds(self._list_dependencies(), is_computed_in_order)

    def _list_dependencies(self) -> Iterator[tuple[DeviceEvent, DeviceEvent]]:
        """Yield (cause, effect): a use follows its herald, and a correction the whole route's measurements.

        An end measures only after every herald and swap of its route. These messages take link delays and not a
        coordinator trip, so they give the tightest bounds between workers that share no link.
        """
        for (pair_id, _), use in (*self._measurements.items(), *self._corrections.items()):
            if herald := self._heralds.get(pair_id):
                yield herald, use
        for result, halves in self._list_result_halves():
            ends = (halves[0], halves[-1])
            # These include the sacrificed pairs of purification, whose ages `_check_result` also bounds.
            route_events = [self._heralds.get(pair_id) for pair_id in result.pairs or ()]
            route_events += map(self._measurements.get, halves[1:-1])
            end_measurements = [self._measurements.get(end) for end in ends]
            corrections = [self._corrections.get(end) for end in ends]
            dependencies = (
                *product(route_events, end_measurements + corrections),
                *product(end_measurements, corrections),
            )
            yield from ((cause, effect) for cause, effect in dependencies if cause and effect)

    def _compute_age_ns(self, herald: DeviceEvent, use: DeviceEvent) -> int:
        """Return the age of a pair at its use, or a lower bound if the two events are on different clocks."""
        if self._clock_bounds is None:
            return use.time_ns - herald.time_ns
        return self._clock_bounds.compute_min_elapsed_ns(herald, use)

    def _exempt_lost_record(self, pair_id: str, processor: int | None = None) -> bool:
        """Return whether a trace gap covers the pair's use at `processor`, or its herald if that is None."""
        pair, lifetime_s = self._pairs.get(pair_id), self._testbed.lifetime_ns / SECOND
        if pair is None:
            return False
        is_lost = any(
            (pair.link in gap.links if processor is None else processor in gap.processors)
            and gap.start - lifetime_s <= pair.heralded_at <= gap.end
            for gap in self._list_gaps(pair_id)
        )
        if is_lost:
            self.untraced_pair_ids.add(pair_id)
        return is_lost

    def _list_gaps(self, pair_id: str) -> Iterator[TraceGap]:
        """A worker's restart ends the epoch, so a worker with one record of an epoch had a trace for all of it."""
        yield from self._context.trace_gaps
        devices = self._traced_devices[get_epoch(pair_id)]
        for period in self._context.untraced_periods:
            is_untraced = devices.isdisjoint(period.processors) and devices.isdisjoint(period.links)
            if is_untraced and self._program.status.submitted_at <= period.last_submitted_at:
                yield period

    def _is_herald_lost(self, pair_id: str, processor: int, use: DeviceEvent) -> bool:
        """Like `_exempt_lost_record`. For a pair that the ledger never saw, any link of `processor` may be its link."""
        if pair_id in self._pairs:
            return self._exempt_lost_record(pair_id)
        return any(
            gap.start <= use.record.time_ns / SECOND <= gap.end and any(processor in link for link in gap.links)
            for gap in self._list_gaps(pair_id)
        )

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
            if is_offered_use(record):
                self._offered_ids.add(record.pair_id)

    def _check_heralds(self, predicted_ids: set[str]) -> Iterator[Violation]:
        """A controller that fails while it stores a herald leaves a pair that may be listed, and is never used."""
        for pair_id, event in self._heralds.items():
            assert isinstance(event.record, HeraldTrace)
            link = self._links[event.record.link].ends
            if (pair := self._pairs.get(pair_id)) is None:
                yield from self._check_unlisted_herald(event, link)
            elif pair.link != link:
                yield Violation("P1", f"pair {pair_id}", f"link {link} heralded it, but the ledger says {pair.link}")
            elif event.record.is_lost and pair.state == "consumed":
                yield Violation("P1", f"pair {pair_id}", "it was lost in memory, but it is consumed")
        for pair_id in self._pairs:
            if (
                pair_id not in self._heralds
                and pair_id not in self._offered_ids
                and pair_id not in predicted_ids
                and not self._exempt_lost_record(pair_id)
            ):
                yield Violation("P5", f"pair {pair_id}", "the ledger lists it, but no link heralded it")

    def _check_unlisted_herald(self, event: DeviceEvent, device: int | tuple[int, int]) -> Iterator[Violation]:
        """An unlisted herald breaks P5, unless the log ends within its limit and its report may be missing."""
        context, pair_id, heralded_at = self._context, event.record.pair_id, event.record.time_ns / SECOND
        is_due = context.now > extend_deadline(heralded_at, get_finalization_limit_s(self._testbed), context.outages)
        if event.may_be_unreported and not (is_due or context.has_stopped):
            self.unreported_count += 1
            return
        action = f"processor {device} measured" if isinstance(device, int) else f"link {device} heralded"
        yield Violation("P5", f"pair {pair_id}", f"{action} it, but the ledger never listed it")

    def _check_uses(self) -> Iterator[Violation]:
        """Check every use, whether or not it led to a result."""
        program = self._program
        is_finished = len(program.results) == program.status.operation_count
        last_epoch = program.results[-1].epoch if program.results and is_finished else None
        for uses, action in ((self._measurements, "measured"), (self._corrections, "corrected")):
            for (pair_id, processor), event in uses.items():
                subject, herald = f"pair {pair_id}", self._heralds.get(pair_id)
                if herald is None and is_offered_use(event.record):
                    # The generator never received the credit, so this end alone computed the birth.
                    if pair_id not in self._pairs:
                        yield from self._check_unlisted_herald(event._replace(may_be_unreported=True), processor)
                elif herald is None:
                    if not (event.may_be_unreported or self._is_herald_lost(pair_id, processor, event)):
                        yield Violation("P1", subject, f"processor {processor} {action} it, but no link heralded it")
                elif (age_ns := self._compute_age_ns(herald, event)) > self._testbed.lifetime_ns:
                    yield Violation("P2", subject, f"processor {processor} {action} it at age {_format_ms(age_ns)}")
                # Before a rollback, the herald of an overdue offer has its latest possible birth.
                elif (event.record.declared_ns or 0) < (herald.record.declared_ns or 0) and get_epoch(
                    pair_id
                ) == last_epoch:
                    yield Violation("timing", subject, f"processor {processor} {action} it before its birth")
        for pair_id, processor in self._corrections:
            pair = self._pairs.get(pair_id)
            # A rollback voids the uses of an earlier epoch. In the last epoch, each use must have become a result.
            if (pair is None or pair.state != "consumed") and get_epoch(pair_id) == last_epoch:
                message = f"processor {processor} completed an operation with it, but no result lists it"
                yield Violation("P1", f"pair {pair_id}", message)

    def _check_result(self, result: OperationResult, halves: list[tuple[str, int]]) -> Iterator[Violation]:
        pair_ids, ends = result.pairs or (), (halves[0], halves[-1])
        missing: list[tuple[str, int | None]] = [(key, None) for key in pair_ids if key not in self._heralds]
        missing += [half for half in halves if half not in self._measurements]
        missing += [half for half in ends if half not in self._corrections]
        if unexplained := [key for key in missing if not self._exempt_lost_record(*key)]:
            message = f"it has a result, but the devices never used {unexplained[0]}"
            yield Violation("P1", self._name_result(result), message)
        if missing:
            return
        heralds = [self._heralds[pair_id] for pair_id in pair_ids]
        uses = ([self._measurements[half] for half in halves], [self._corrections[half] for half in ends])
        status, testbed = self._program.status, self._testbed
        problems = list(list_timing_problems(testbed, result.route or (), heralds[: len(halves) // 2], *uses))
        if result.purification_storage_ms:
            problems += list_round_problems(testbed, result, self._heralds, list(map(get_declared_ns, uses[0])))
        # For a program that has resumed on other devices, `testbed` has only lower bounds on the delays.
        if len(halves) > 2 and status.resumed_testbed_version is None:
            is_sequential = (status.swapping or self._context.swapping) == "sequential"
            problems += list_order_problems(testbed, result, self._heralds, is_sequential)
        for problem in problems:
            yield Violation("timing", self._name_result(result), problem)
        measurements: list[Any] = [self._measurements[half].record for half in halves]
        corrections: list[Any] = [self._corrections[half] for half in ends]
        traced = (
            tuple(record.measured_bit for record in measurements),
            tuple(event.record.correction for event in corrections),
        )
        if traced != (stored := (result.measured_bits, result.corrections)):
            message = f"the devices recorded (measured_bits, corrections) {traced}, but the result has {stored}"
            yield Violation("answer", self._name_result(result), message)
        age_ns = max(self._compute_age_ns(herald, correction) for herald in heralds for correction in corrections)
        # pair_age_ms is rounded to microseconds.
        if age_ns > min(self._testbed.lifetime_ns, ((result.pair_age_ms or 0) + 0.001) * MILLISECOND):
            message = f"its oldest pair was {_format_ms(age_ns)} old, and pair_age_ms is {result.pair_age_ms}"
            yield Violation("P2", self._name_result(result), message)

    def _collect_times(self, local_traces: Iterable[LocalTrace]) -> dict[int, OperationTimes]:
        """Return the declared times of each result that has all of its records, by sequence."""
        local_times = {
            (record.epoch, number): OperationTimes((end_ns,), (record.known_ns,))
            for record in local_traces
            for number, end_ns in zip(record.numbers, record.ends_ns, strict=True)
        }
        count, times = self._program.circuit.operation_count, {}
        for result in self._program.results:
            if not result.pairs and (key := (result.epoch, result.execution * count + result.operation)) in local_times:
                times[result.sequence] = local_times[key]
        for result, halves in self._list_result_halves():
            measured, ends = (halves[0], *halves[1::2]), (halves[0], halves[-1])
            if all(half in self._measurements for half in measured) and all(end in self._corrections for end in ends):
                times[result.sequence] = OperationTimes(
                    [
                        get_declared_ns(self._measurements[half]) + compute_measurement_ns(self._testbed, half[1])
                        for half in measured
                    ],
                    [get_declared_ns(self._corrections[end]) for end in ends],
                )
        return times

    def _name_result(self, result: OperationResult) -> str:
        return self._program.name_operation(result.execution, result.operation)


def is_offered_use(record: object) -> TypeGuard[MeasurementTrace]:
    return isinstance(record, MeasurementTrace) and record.is_offered


def is_herald_record(record: object) -> TypeGuard[HeraldTrace | MeasurementTrace]:
    """Return whether the process that wrote `record` computed the birth of its pair."""
    return isinstance(record, HeraldTrace) or is_offered_use(record)


def get_program_id(pair_id: str) -> str:
    return pair_id.partition("-")[0]


def _format_ms(duration_ns: int) -> str:
    return f"{duration_ns / MILLISECOND:.3f} ms"
