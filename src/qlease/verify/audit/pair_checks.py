"""Checks of one program's pair lines: single use (P1), lifetime (P2) and final states (P5)."""

import itertools
from collections.abc import Iterator, Sequence
from typing import Final

from qlease.model.results import OperationResult, PairRecord
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.audit.evidence import Outage, ShardContext, StoredProgram, Violation
from qlease.verify.audit.purification_checks import list_hop_pairs

# Lines give times in whole microseconds, as floating-point Unix seconds.
ROUNDING_S: Final = 2e-6
ISOLATION_CAUSE: Final = "an injected fault kept every record of its herald from the shard"


def get_finalization_limit_s(testbed: Testbed) -> float:
    """Return how long after its herald a pair must be final. `time_scale` stretches the second, never shortens it."""
    return (testbed.lifetime_ns + max(testbed.scale(SECOND), SECOND)) / SECOND


def check_single_use(program: StoredProgram) -> Iterator[Violation]:
    """Check that results and consumed pairs match one to one, with the same number of pairs on each hop."""
    pairs: dict[str, PairRecord] = {}
    for pair in program.pairs:
        if pair.id in pairs:
            yield Violation("P5", f"pair {pair.id}", f"it is listed as {pairs[pair.id].state} and as {pair.state}")
        pairs[pair.id] = pair
    consumers: dict[str, OperationResult] = {}
    for result in program.iterate_remote_results():
        links = [(a, b) if a < b else (b, a) for a, b in itertools.pairwise(result.route or ())]
        if len(links) != len(result.pairs or ()):
            links += [link for link, pair_ids in zip(links, list_hop_pairs(result), strict=False) for _ in pair_ids[1:]]
        if len(links) != len(result.pairs or ()):
            message = f"route {result.route} does not match pairs {result.pairs}"
            yield Violation("P1", program.name_operation(result.execution, result.operation), message)
        for pair_id, link in zip(result.pairs or (), links, strict=False):
            if problem := _find_use_problem(pairs.get(pair_id), link, result, consumers.get(pair_id)):
                yield Violation("P1", f"pair {pair_id}", f"result {result.sequence} uses it, but {problem}")
            consumers[pair_id] = result
    for pair in program.pairs:
        if pair.state == "consumed" and pair.id not in consumers:
            yield Violation("P1", f"pair {pair.id}", "it is consumed, but no result lists it")


def _find_use_problem(
    pair: PairRecord | None, link: tuple[int, int], result: OperationResult, earlier: OperationResult | None
) -> str | None:
    if earlier is not None:
        return f"so does result {earlier.sequence}"
    if pair is None:
        return "it was never heralded"
    if pair.state != "consumed":
        return f"it is {pair.state}"
    if pair.operation != result.operation or pair.execution != result.execution:
        return f"operation {pair.operation} of execution {pair.execution} consumed it"
    if pair.link != link:
        return f"it is on link {pair.link}, not {link}"
    return None


def check_lifetimes(program: StoredProgram, testbed: Testbed) -> Iterator[Violation]:
    """Check the age that each result reports, and that no expiry was extended."""
    lifetime_ms, lifetime_s = testbed.lifetime_ns / MILLISECOND, testbed.lifetime_ns / SECOND
    for result in program.iterate_remote_results():
        if result.pair_age_ms is None or not 0 <= result.pair_age_ms <= lifetime_ms:
            message = f"pairs {result.pairs} were used at age {result.pair_age_ms} ms; the lifetime is {lifetime_ms} ms"
            yield Violation("P2", program.name_operation(result.execution, result.operation), message)
    for pair in program.pairs:
        if abs(pair.expires_at - pair.heralded_at - lifetime_s) > ROUNDING_S:
            message = f"it expires {pair.expires_at - pair.heralded_at:.6f} s after its herald, not {lifetime_s} s"
            yield Violation("P2", f"pair {pair.id}", message)


def check_final_states(program: StoredProgram, context: ShardContext) -> Iterator[Violation]:
    """Check that each pair was final in time, as of the end of the log. Time within an outage does not count."""
    limit_s = get_finalization_limit_s(context.testbed)
    for pair in program.pairs:
        if (pair.state == "live") != (pair.finalized_at is None):
            yield Violation("P5", f"pair {pair.id}", f"it is {pair.state} with finalized_at={pair.finalized_at}")
        elif pair.state in ("expired", "discarded") and not pair.reason:
            yield Violation("P5", f"pair {pair.id}", f"it is {pair.state} without a reason")
    for pair, end in list_late_pairs(program, context.testbed, context.now, context.outages):
        period = f"{end - pair.heralded_at:.3f} s from {pair.heralded_at:.3f}"
        message = f"it was live for {period} and is {describe_state(pair)}; the limit is {limit_s} s"
        is_revoked = pair.reason == "lease_revoked"
        cause = find_listing_fault(program, pair.id, pair.heralded_at, end, context) if is_revoked else None
        yield Violation("P5", f"pair {pair.id}", message, cause)


def list_late_pairs(
    program: StoredProgram, testbed: Testbed, now: float, outages: Sequence[Outage]
) -> list[tuple[PairRecord, float]]:
    """Return each pair that was not final in time, with the time of its final state or `now`."""
    limit_s = get_finalization_limit_s(testbed)
    ends = ((pair, now if pair.finalized_at is None else pair.finalized_at) for pair in program.pairs)
    return [
        (pair, end)
        for pair, end in ends
        if end > pair.heralded_at + limit_s and end > extend_deadline(pair.heralded_at, limit_s, outages)
    ]


def count_exempt_pairs(program: StoredProgram, testbed: Testbed, now: float, outages: Sequence[Outage]) -> int:
    """Return the number of pairs that are in time only because of `outages`."""
    if not outages:
        return 0
    return len(list_late_pairs(program, testbed, now, ())) - len(list_late_pairs(program, testbed, now, outages))


def find_listing_fault(
    program: StoredProgram, pair_id: str, heralded_at: float, listed_at: float, context: ShardContext
) -> str | None:
    """Return `ISOLATION_CAUSE` if a read of `pair_id` showed a final state in time, and only isolations made it late.

    See journal/bugs/final-state-listed-late.md.
    """
    limit_s, revoked_at = get_finalization_limit_s(context.testbed), program.epoch_end_times.get(get_epoch(pair_id))
    if revoked_at is None or revoked_at > extend_deadline(heralded_at, limit_s, context.outages):
        return None
    if context.list_isolations is None or not (isolations := context.list_isolations(pair_id)):
        return None
    is_in_time = listed_at <= extend_deadline(heralded_at, limit_s, [*context.outages, *isolations])
    return ISOLATION_CAUSE if is_in_time else None


def get_epoch(pair_id: str) -> int:
    return int(pair_id.split("-", 2)[1])


def describe_state(pair: PairRecord) -> str:
    return f"{pair.state} ({pair.reason})" if pair.reason else pair.state


def extend_deadline(start: float, limit_s: float, outages: Sequence[Outage]) -> float:
    """Return the time at which `limit_s` have passed since `start` outside of `outages`, which may overlap."""
    deadline, exempt_until = start + limit_s, start
    for outage in sorted(outages):
        if outage.start <= deadline and outage.end > exempt_until:
            deadline += outage.end - max(outage.start, exempt_until)
            exempt_until = outage.end
    return deadline
