"""The promises, as checks of one program's events. Each check yields `(promise, description)` for every violation."""

import bisect
import collections
import functools
import itertools
import json
import math
import operator
from typing import NamedTuple

from tests.promises.recorder import FINAL_STATES

ROUNDING_TOLERANCE_S = 1e-5
EXPECTED_ERRORS = {"conflict": 409, "impossible deadline": 422}


class Limits(NamedTuple):
    """`outages` are the `(start, end)` intervals without a majority. Only their duration extends P5's limit."""

    lifetime_s: float
    finalization_s: float
    outages: tuple[tuple[float, float], ...] = ()

    def compute_deadline(self, expires_at):
        time, remaining_s = expires_at - self.lifetime_s, self.lifetime_s + self.finalization_s
        for start, end in sorted(self.outages):
            if start <= time + remaining_s:
                remaining_s -= max(start - time, 0)
                time = max(time, end)
        return time + remaining_s

    def is_extended(self, expires_at):
        return self.compute_deadline(expires_at) > expires_at + self.finalization_s + ROUNDING_TOLERANCE_S


class PairRead(NamedTuple):
    """A response with pairs. `revoked_prefixes` start the IDs of revoked leases. `is_list` means a complete list."""

    event: dict
    pairs: dict[str, dict]
    revoked_prefixes: tuple[str, ...]
    is_list: bool


class FinalStateTimes(NamedTuple):
    """By the recorder's clock: an upper bound on a pair's expiry, the start of the last request that showed no final
    state, and the end of the first request that showed one."""

    expires_at: float
    last_open_at: float
    first_final_at: float


class History:
    """One job, its events, and the program as the last reads returned it. `status` is None unless it was accepted."""

    def __init__(self, job, events):
        self.job = job
        self.events = sorted(events, key=lambda event: event["start"])
        last_reads = {event["kind"]: event for event in self.events if event.get("is_final") and is_complete(event)}
        self.status = last_reads.get("status", {}).get("body")
        self.result_lines = last_reads.get("results", {}).get("lines", [])
        self.results = [json.loads(line) for line in self.result_lines]
        self.pairs = [json.loads(line) for line in last_reads.get("pairs", {}).get("lines", [])]
        self.pairs_by_id = {pair["id"]: pair for pair in self.pairs}
        self.remote_results = [result for result in self.results if len(result["processors"]) == 2]
        # A submission without a key cannot be retried, so it may or may not have been accepted.
        self.is_outcome_unknown = any(
            not event["key"] and event["status"] in (None, 503) for event in self.select_events("submit")[-1:]
        )

    def select_events(self, *kinds):
        return [event for event in self.events if event["kind"] in kinds]

    @functools.cached_property
    def pair_reads(self):
        """The reads of pair lists and single pairs, in the order of their responses."""
        parse_line, reads = functools.cache(json.loads), []
        for event in sorted(self.select_events("pairs", "pair"), key=lambda event: event["end"]):
            is_list = event["kind"] == "pairs"
            lines = list(map(parse_line, event["lines"])) if is_list else [event["body"]] * is_complete(event)
            pairs = {line["id"]: line for line in lines if "id" in line}
            prefixes = tuple(line["id_prefix"] for line in lines if "id" not in line)
            reads.append(PairRead(event, pairs, prefixes, is_list and is_complete(event)))
        return reads

    def measure_final_states(self):
        """Return each pair's `FinalStateTimes`. A pair that a list lacks is final only if its lease is revoked there.

        A response arrives after every commit that it shows, which bounds the offset between the two clocks. Only
        commits after a herald are used for that pair, because the cluster's clock may lose time in a failover.
        """
        offsets = sorted(
            (committed_at, read.event["end"] - committed_at)
            for read in self.pair_reads
            if (committed_at := max((pair["finalized_at"] or 0 for pair in read.pairs.values()), default=0))
        )
        minimum_offsets = list(itertools.accumulate((offset for _, offset in reversed(offsets)), min))[::-1]
        last_open_times, first_final_times = {}, {}
        for read in self.pair_reads:
            for pair_id in self.pairs_by_id if read.is_list else read.pairs:
                pair = read.pairs.get(pair_id)
                if pair["state"] != "live" if pair else pair_id.startswith(read.revoked_prefixes):
                    first_final_times.setdefault(pair_id, read.event["end"])
                else:
                    last_open_times[pair_id] = max(last_open_times.get(pair_id, 0), read.event["start"])
        times = {}
        for pair_id, pair in self.pairs_by_id.items():
            index = min(bisect.bisect_left(offsets, (pair["heralded_at"],)), len(offsets) - 1)
            times[pair_id] = FinalStateTimes(
                pair["expires_at"] + (minimum_offsets[index] if offsets else 0),
                last_open_times.get(pair_id, 0),
                first_final_times.get(pair_id, math.inf),
            )
        return times

    def list_late_listed_pairs(self, limits):
        """Return the IDs of the pairs that a complete list lacked although it was requested after their limit."""
        lists = [read for read in self.pair_reads if read.is_list]
        return [
            pair_id
            for pair_id, times in self.measure_final_states().items()
            if any(
                read.event["start"] > limits.compute_deadline(times.expires_at)
                for read in lists
                if pair_id not in read.pairs
            )
        ]

    def select_statuses(self):
        return [event for event in self.select_events("submit", "status", "cancel") if is_complete(event)]


def is_complete(event):
    return event["status"] in (200, 201) and not event["error"]


def check_submission(history, limits):
    submissions = history.select_events("submit")
    accepted = [event for event in submissions if is_complete(event)]
    identities = {(event["body"]["id"], event["body"]["submitted_at"]) for event in history.select_statuses()}
    if len(identities) > 1:
        yield "idempotency", f"one key gave several programs: {sorted(identities)}"
    for event in history.select_events("conflict"):
        if event["status"] not in (None, 409, 429, 503):
            yield "idempotency", f"the key with another submission gave status {event['status']}"
    for event in history.select_events("impossible deadline"):
        if event["status"] not in (None, 503) and (is_complete(event) or not event["body"]["error"]["message"]):
            yield "P6", f"an impossible deadline was not refused with a reason: {event['status']} {event['body']}"
    for event in submissions:
        if event["status"] == 429:
            if not event["retry_after"] or not event["body"]["error"]["message"]:
                yield "P6", f"a refusal lacks a reason or Retry-After: {event['body']}"
            if any(earlier["end"] < event["start"] for earlier in accepted):
                yield "idempotency", f"an accepted key was refused: {event['body']}"
    if (
        not accepted
        and not history.is_outcome_unknown
        and not any(event["status"] == 429 for event in submissions[-1:])
    ):
        yield "P6", "the submission was neither accepted nor refused"
    if accepted and history.status is None:
        yield "P3", "the accepted program cannot be read"


def check_status_codes(history, limits):
    for event in history.events:
        if event["kind"] == "foreign":
            if event["status"] not in (None, 503, 404 if event["user"] else 401):
                yield "isolation", f"{event['url']} gave user {event['user']} status {event['status']}"
        elif event["status"] == 404:
            yield "P3", f"{event['url']} lost the accepted program at {event['end']:.3f}"
        elif event["status"] not in (None, 200, 201, 429, 503, EXPECTED_ERRORS.get(event["kind"])):
            yield (
                "errors",
                f"{event['kind']} {event['url']} gave {event['status']} {event['body']} at {event['end']:.3f}",
            )


def check_completion(history, limits):
    status, submission = history.status, history.job["submission"]
    if status is None:
        return
    if status["acknowledged_operation_count"] != len(history.results):
        yield (
            "P3",
            f"{status['acknowledged_operation_count']} results were acknowledged and {len(history.results)} exist",
        )
    if status["acknowledged_remote_operation_count"] != len(history.remote_results):
        yield "P3", f"the status does not count the {len(history.remote_results)} remote results: {status}"
    pair_counts = (len(history.pairs), sum(pair["state"] == "consumed" for pair in history.pairs))
    if status["consumed_pair_count"] != pair_counts[1] or status["heralded_pair_count"] > pair_counts[0]:
        yield "P5", f"the status does not count the listed (heralded, consumed) pairs {pair_counts}: {status}"
    if status["state"] == "cancelled" and history.select_events("cancel"):
        return
    if status["state"] != "completed":
        yield "P6", f"the accepted program is {status['state']}: {status['error']}"
        return
    result_count = len(history.job["operations"]) * submission["executions"]
    if not len(history.results) == status["operation_count"] == result_count:
        yield "P6", f"the completed program has {len(history.results)} of {result_count} results"
    counts, expected = status["counts"] or {}, history.job["expected"]
    if sum(counts.values()) != submission["shots"] or expected not in (None, counts):
        yield "answer", f"counts are {counts}; expected {expected or submission['shots']}"


def check_result_lines(history, limits):
    if [result["sequence"] for result in history.results] != list(range(len(history.results))):
        yield "P3", "the sequence numbers have a gap"
    for event in history.select_events("results", "follow"):
        first, end = event["first"], event["first"] + len(event["lines"])
        if event["lines"] != history.result_lines[first:end]:
            yield "P3", f"lines {first} to {end - 1} from {event['url']} were later lost or changed"
        if event["kind"] == "follow" and is_complete(event) and end < len(history.results):
            yield "P3", f"{event['url']} ended normally after {end} of {len(history.results)} results"


def check_monotonic_reads(history, limits):
    """No read returns fewer results than any response that had arrived before the read was sent."""
    reads = [(event, event["body"]["acknowledged_operation_count"]) for event in history.select_statuses()]
    observations = [(event["end"], count) for event, count in reads]
    for event in history.select_events("results", "follow"):
        observations += [(time, event["first"] + count) for time, count in event["arrivals"] if count]
        if is_complete(event):
            reads.append((event, event["first"] + len(event["lines"])))
    observations.sort()
    maximum_counts = [0, *itertools.accumulate((count for _, count in observations), max)]
    for event, count in reads:
        expected_count = maximum_counts[bisect.bisect_left(observations, (event["start"],))]
        if count < expected_count:
            yield (
                "monotonic",
                f"{event['url']} returned {count} results at {event['start']:.3f}, after {expected_count}",
            )
    final_events = [event for event in history.select_statuses() if event["body"]["state"] in FINAL_STATES]
    if final_events:
        first = min(final_events, key=lambda event: event["end"])
        for event in history.select_statuses():
            if event["start"] > first["end"] or event["body"]["state"] in FINAL_STATES:
                for field in ("state", "error", "finished_at", "counts", "acknowledged_operation_count"):
                    if event["body"][field] != first["body"][field]:
                        yield "monotonic", f"{event['url']} changed the final {field} to {event['body'][field]}"


def list_predecessors(operations):
    """Return, for each operation, the earlier ones that share a qubit with it, or a bit that either writes."""
    last_writers, readers, predecessors = {}, collections.defaultdict(set), []
    for index, (_, qubits, clbits, condition_clbits) in enumerate(operations):
        written = [("qubit", qubit) for qubit in qubits] + [("bit", bit) for bit in clbits]
        read = [("bit", bit) for bit in condition_clbits]
        earlier = {last_writers[resource] for resource in written + read if resource in last_writers}
        predecessors.append(earlier.union(*(readers.pop(resource, ()) for resource in written)))
        last_writers |= dict.fromkeys(written, index)
        for resource in read:
            readers[resource].add(index)
    return predecessors


def check_order(history, limits):
    operations, submission = history.job["operations"], history.job["submission"]
    predecessors, finished = list_predecessors(operations), collections.defaultdict(dict)
    for result in history.results:
        index, earlier = result["operation"], finished[result["execution"]]
        if index in earlier or not predecessors[index] <= earlier.keys():
            yield "P4", f"result {result['sequence']} is a duplicate or precedes one of its predecessors"
        if any(result["finished_at"] < earlier.get(predecessor, 0) for predecessor in predecessors[index]):
            yield "P4", f"result {result['sequence']} finished before one of its predecessors"
        earlier[index] = result["finished_at"]
        if [result["name"], result["qubits"], result["clbits"]] != operations[index][:3]:
            yield "answer", f"result {result['sequence']} is not operation {operations[index]}"
        parts = list(dict.fromkeys(submission["partition"][qubit] for qubit in result["qubits"]))
        if len(parts) != len(result["processors"]) or (submission["pinned"] and parts != result["processors"]):
            yield "placement", f"result {result['sequence']} ran on {result['processors']}; its parts are {parts}"


def check_corrections(history, limits):
    """Each end is corrected by the parity of the bits that the other halves of the pairs gave."""
    for result in history.remote_results:
        if len(result["measured_bits"]) != 2 * (len(result["route"]) - 1):
            yield "answer", f"result {result['sequence']} does not have one measured bit for each half"
        parities = [functools.reduce(operator.xor, result["measured_bits"][offset::2]) for offset in (1, 0)]
        if result["corrections"] != parities:
            yield "answer", f"result {result['sequence']} has corrections {result['corrections']}, not {parities}"


def check_consumption(history, limits):
    use_counts = collections.Counter(pair_id for result in history.remote_results for pair_id in result["pairs"])
    for pair_id, use_count in use_counts.items():
        if use_count > 1:
            yield "P1", f"pair {pair_id} is in {use_count} results"
    for pair in history.pairs:
        if pair["state"] == "consumed" and pair["id"] not in use_counts:
            yield "P1", f"pair {pair['id']} is consumed, but no result names it"
    for result in history.remote_results:
        route = result["route"]
        links = [sorted(link) for link in itertools.pairwise(route)]
        # The pairs that purification has sacrificed follow, hop by hop.
        links += [link for link in links for _ in range(len(result["pairs"]) // len(links) - 1)]
        expected = [("consumed", result["execution"], result["operation"], link) for link in links]
        pairs = [history.pairs_by_id[pair_id] for pair_id in result["pairs"] if pair_id in history.pairs_by_id]
        actual = [(pair["state"], pair.get("execution"), pair.get("operation"), sorted(pair["link"])) for pair in pairs]
        if actual != expected or [route[0], route[-1]] != result["processors"]:
            yield "P1", f"result {result['sequence']} on route {route} has the pairs {actual}"


def check_purification(history, limits):
    submission = history.job["submission"]
    min_fidelity = submission.get("min_pair_fidelity", 0)
    round_counts = (0, 1, 2) if min_fidelity else (submission.get("purification_rounds", 0),)
    for result in history.remote_results:
        if len(result["pairs"]) not in [(len(result["route"]) - 1) << count for count in round_counts]:
            yield "purification", f"result {result['sequence']} has pairs for none of {round_counts} rounds"
        if result["fidelity"] < min_fidelity:
            yield "purification", f"result {result['sequence']} has fidelity {result['fidelity']} < {min_fidelity}"


def check_lifetimes(history, limits):
    """The ledger moves a late `finished_at` only by the measured lag of a worker, so that is a second measurement."""
    for pair in history.pairs:
        if abs(pair["expires_at"] - pair["heralded_at"] - limits.lifetime_s) > ROUNDING_TOLERANCE_S:
            yield "P2", f"the expiry is not one lifetime after the herald: {pair}"
    for result in history.remote_results:
        if result["pair_age_ms"] > limits.lifetime_s * 1000:
            yield "P2", f"result {result['sequence']} has pair_age_ms {result['pair_age_ms']}"
        for pair in filter(None, map(history.pairs_by_id.get, result["pairs"])):
            if result["finished_at"] > pair["expires_at"] + ROUNDING_TOLERANCE_S:
                yield "P2", f"result {result['sequence']} finished at {result['finished_at']} with {pair}"


def check_timestamps(history, limits):
    for result in history.results:
        if result["executed_at"] > result["finished_at"]:
            yield "timestamps", f"result {result['sequence']} finished before it was executed"
    for result in history.remote_results:
        times = [result["ready_at"], result["measured_at"], result["finished_at"]]
        if times != sorted(times):
            yield "timestamps", f"result {result['sequence']} has (ready_at, measured_at, finished_at) {times}"
    for pair in history.pairs:
        if pair["state"] == "consumed" and pair["finalized_at"] < pair["heralded_at"]:
            yield "timestamps", f"consumed before its herald: {pair}"


def check_finalization(history, limits):
    """P5 by the cluster's timestamps."""
    if len(history.pairs_by_id) != len(history.pairs):
        yield "P5", "a pair is listed twice"
    for pair in history.pairs:
        if pair["state"] not in ("consumed", "expired", "discarded"):
            yield "P5", f"no final state: {pair}"
        elif pair["finalized_at"] > limits.compute_deadline(pair["expires_at"]):
            yield "P5", f"final {pair['finalized_at'] - pair['expires_at']:.3f} s after its expiry: {pair}"


def check_pair_reads(history, limits):
    """P5 by the recorder's clock: a listed pair stays listed, is not live for too long, and is final only once."""
    first_read_times, first_final_times = {}, {}
    for event, pairs, _, is_list in history.pair_reads:
        for pair in pairs.values():
            first_read_at = first_read_times.setdefault(pair["id"], event["end"])
            last_read = history.pairs_by_id.get(pair["id"])
            if pair["state"] != "live":
                first_final_times.setdefault(pair["id"], event["end"])
                if pair != last_read:
                    yield "P5", f"a final pair changed from {pair} to {last_read}"
            elif event["start"] > first_final_times.get(pair["id"], event["start"]):
                yield "monotonic", f"{event['url']} listed the final pair {pair['id']} as live"
            elif event["start"] > limits.compute_deadline(first_read_at + limits.lifetime_s):
                yield "P5", f"pair {pair['id']} was live {event['start'] - first_read_at:.3f} s after it was first read"
        if is_list:
            missing_ids = {pair_id for pair_id, time in first_read_times.items() if time < event["start"]}
            if missing_ids := missing_ids - pairs.keys():
                yield (
                    "monotonic",
                    f"{event['url']} at {event['start']:.3f} lacks {len(missing_ids)} pairs: {min(missing_ids)}",
                )


def check_readable_states(history, limits):
    """P5 without trusting `finalized_at`: a request sent after the limit shows a final state, listed or revoked."""
    for pair_id, times in history.measure_final_states().items():
        if times.last_open_at > limits.compute_deadline(times.expires_at):
            delay_s = times.last_open_at - times.expires_at
            yield "P5", f"pair {pair_id} was not final {delay_s:.3f} s after its expiry at {times.expires_at:.3f}"
    for read in history.pair_reads:
        for pair in history.pairs if read.is_list and read.revoked_prefixes else ():
            is_revoked = pair["id"] not in read.pairs and pair["id"].startswith(read.revoked_prefixes)
            if is_revoked and pair["state"] != "discarded":
                yield "P5", f"pair {pair['id']} was unlisted in a revoked lease, and is now {pair['state']}"


PROGRAM_CHECKS = (
    check_submission,
    check_status_codes,
    check_completion,
    check_result_lines,
    check_monotonic_reads,
    check_order,
    check_corrections,
    check_consumption,
    check_purification,
    check_lifetimes,
    check_timestamps,
    check_finalization,
    check_pair_reads,
    check_readable_states,
)
