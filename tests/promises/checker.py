"""Checks a record against the promises, and prints a JSON report. The exit status is 1 on a violation.

python -m tests.promises.checker RECORD.jsonl.gz [--outage START..END]
"""

import argparse
import collections
import gzip
import itertools
import json
import sys
from typing import NamedTuple

from tests.promises.checks import PROGRAM_CHECKS, History, Limits
from tests.promises.recorder import FINALIZATION_LIMIT_S, RECORD_VERSION

PRINTED_VIOLATION_COUNT = 8
REPORTED_STALL_S = 0.3
REVOCATION_LIMIT_S = 1.0
# The limit on a gateway that the catalog does not answer.
TOKEN_GRACE_S = 30.0


class Violation(NamedTuple):
    promise: str
    check: str
    subject: str
    description: str


class Report(NamedTuple):
    violations: list[Violation]
    counts: collections.Counter
    maximums: dict[str, float]
    late_reads: dict[int, list[float]]


def read_record(path):
    with gzip.open(path, "rt") as file:
        events = [json.loads(line) for line in file]
    if not events or events[0].get("version") != RECORD_VERSION:
        raise ValueError(f"{path} is not a record of version {RECORD_VERSION}")
    return events


def check_record(events, outages=()):
    testbed = events[0]["testbed"]
    time_scale = testbed["time_scale"]
    limits = Limits(
        testbed["pair_lifetime_ms"] / 1000 * time_scale, FINALIZATION_LIMIT_S * max(time_scale, 1), tuple(outages)
    )
    events_by_job = collections.defaultdict(list)
    for event in events[1:]:
        events_by_job[event["job"]].append(event)
    other_events = events_by_job.pop(None, [])
    report = Report([], collections.Counter(), collections.defaultdict(float), collections.defaultdict(list))
    accepted_programs, unknown_names, pair_owners = collections.defaultdict(list), set(), {}
    for name, (job, *job_events) in events_by_job.items():
        history = History(job, job_events)
        for check in PROGRAM_CHECKS:
            report.violations.extend(
                Violation(promise, check.__name__, name, text) for promise, text in check(history, limits)
            )
        if shared_ids := [pair_id for pair_id in history.pairs_by_id if pair_owners.setdefault(pair_id, name) != name]:
            report.violations.append(Violation("P1", "check_record", name, f"two programs list pair {shared_ids[0]}"))
        if history.status:
            accepted_programs[job["user"]].append((history.status["id"], name))
        if history.is_outcome_unknown:
            unknown_names.add(name)
        add_statistics(report, history, limits)
    report.violations.extend(check_listings(events[0]["users"], other_events, accepted_programs, unknown_names))
    report.violations.extend(check_tokens(other_events))
    report.counts.update(f"request {event['kind']} {event['status']}" for event in other_events)
    return report


def check_listings(users, events, accepted_programs, unknown_names):
    """Each user has exactly the accepted programs: no refused one, no duplicate, and none of another user.

    A job in `unknown_names` may be listed once.
    """
    bodies = {event["user"]: event["body"] for event in events if event["kind"] == "list" and event["status"] == 200}
    for user in users:
        listed = collections.Counter(
            (program["id"], program["name"]) for program in bodies.get(user, {}).get("programs", ())
        )
        unknown_programs = {name: (program_id, name) for program_id, name in listed if name in unknown_names}
        expected = collections.Counter([*accepted_programs[user], *unknown_programs.values()])
        if listed != expected:
            text = f"unexpected programs {list(listed - expected)}, missing programs {list(expected - listed)}"
            yield Violation("listing", "check_listings", user, text)


def check_tokens(events):
    """A valid token is never rejected. A replaced one is rejected at once where it was replaced, and then for good."""
    rejections = set()
    for event in sorted(events, key=lambda event: event["start"]):
        user, gateway, text = event["user"], event["gateway"], None
        if event["kind"] == "valid token" and event["status"] not in (None, 200, 503):
            text = f"gave a valid token status {event['status']}"
        elif event["kind"] == "old token" and event["status"] == 401:
            rejections.add((user, gateway))
        elif event["kind"] == "old token" and event["status"] not in (None, 503):
            if gateway == event["changed_on"] or (user, gateway) in rejections:
                text = "accepted a token that it had replaced or rejected"
            elif event["start"] > event["changed_at"] + TOKEN_GRACE_S:
                text = f"accepted a token {event['start'] - event['changed_at']:.3f} s after its replacement"
        if text:
            yield Violation("tokens", "check_tokens", user, f"{gateway} {text} at {event['start']:.3f}")


def find_late_revocations(events):
    """Describe the acceptances of a token after `REVOCATION_LIMIT_S`, which need a gateway without a catalog."""
    last_acceptances = {
        (event["user"], event["gateway"]): event
        for event in events
        if event["kind"] == "old token"
        and event["status"] == 200
        and event["start"] > event["changed_at"] + REVOCATION_LIMIT_S
    }
    return [
        f"{event['gateway']} for {event['start'] - event['changed_at']:.2f} s from {event['changed_at']:.2f}"
        for event in last_acceptances.values()
    ]


def add_statistics(report, history, limits):
    counts, maximums = report.counts, report.maximums
    counts.update(
        f"request {event['kind']} {event['status']}{' aborted' * bool(event['error'])}" for event in history.events
    )
    counts.update(f"pairs {pair['state']} {pair['reason'] or ''}".strip() for pair in history.pairs)
    outcome = history.status["state"] if history.status else "unknown" if history.is_outcome_unknown else "refused"
    counts[f"programs {outcome}"] += 1
    if history.status:
        kind = history.job["job"].rpartition("-")[0]
        counts[f"accepted {kind}"] += 1
        counts[f"rollbacks {kind}"] += history.status["rollback_count"]
    add_read_delays(report, history, limits)
    counts["pairs listed after their limit"] += len(history.list_late_listed_pairs(limits))
    counts["pairs final before their herald"] += sum(
        pair["state"] != "live" and pair["finalized_at"] < pair["heralded_at"] for pair in history.pairs
    )
    counts["pairs heralded before ready_at"] += sum(
        history.pairs_by_id[pair_id]["heralded_at"] < result["ready_at"]
        for result in history.remote_results
        for pair_id in result["pairs"]
        if pair_id in history.pairs_by_id
    )
    counts["results dated from their pair"] += count_redated_results(history)
    counts["multi-hop results"] += sum(len(result["route"]) > 2 for result in history.remote_results)
    counts["purified results"] += sum(len(result["pairs"]) >= len(result["route"]) for result in history.remote_results)
    counts["results"] += len(history.results)
    counts["remote results"] += len(history.remote_results)
    for result in history.remote_results:
        maximums["pair_age_ms"] = max(maximums["pair_age_ms"], result["pair_age_ms"])
    for pair in history.pairs:
        is_extended = limits.is_extended(pair["expires_at"])
        key = "finalization_delay_in_outage_s" if is_extended else "finalization_delay_s"
        maximums[key] = max(maximums[key], (pair["finalized_at"] or 0) - pair["expires_at"])


def count_redated_results(history):
    """Count the results that finished exactly `pair_age_ms` after their first herald, as re-dated ones do."""
    count = 0
    for result in history.remote_results:
        pairs = filter(None, map(history.pairs_by_id.get, result["pairs"]))
        heralded_at = min((pair["heralded_at"] for pair in pairs), default=0)
        count += round(1e6 * (result["finished_at"] - heralded_at)) == round(1e3 * result["pair_age_ms"])
    return count


def add_read_delays(report, history, limits):
    """Bracket the time from each pair's expiry until a client can read its final state.

    The upper bound includes the polling interval and the recorder's own delays, so `late_reads` are no violations.
    """
    maximums = report.maximums
    for times in history.measure_final_states().values():
        deadline = limits.compute_deadline(times.expires_at)
        suffix = "_in_outage_s" if limits.is_extended(times.expires_at) else "_s"
        for name, time in (("open_read_delay", times.last_open_at), ("final_read_delay", times.first_final_at)):
            maximums[name + suffix] = max(maximums[name + suffix], time - times.expires_at)
        if times.first_final_at > deadline:
            report.late_reads[int(times.expires_at)].append(times.first_final_at - times.expires_at)


def find_stalls(events):
    """Return the start and duration of each interval in which no followed stream delivered a result."""
    times = sorted(time for event in events if event["kind"] == "follow" for time, _ in event["arrivals"])
    return [
        (round(start, 2), round(end - start, 2))
        for start, end in itertools.pairwise(times)
        if end - start > REPORTED_STALL_S
    ]


def parse_outage(text):
    start, end = text.split("..")
    return float(start), float(end)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("path")
    parser.add_argument(
        "--outage", type=parse_outage, action="append", default=[], help="Unix seconds without a majority"
    )
    options = parser.parse_args()
    events = read_record(options.path)
    report = check_record(events, options.outage)
    groups = collections.defaultdict(list)
    for violation in report.violations:
        groups[f"{violation.promise} {violation.check}"].append(f"{violation.subject}: {violation.description}")
    violations = {
        name: {"count": len(texts), "examples": texts[:: -(-len(texts) // PRINTED_VIOLATION_COUNT)]}
        for name, texts in groups.items()
    }
    summary = {"counts": dict(sorted(report.counts.items())), "maximums": report.maximums, "violations": violations}
    summary["stalls"] = [f"{duration} s from {start}" for start, duration in find_stalls(events)]
    summary["late_reads"] = [
        f"{len(delays)} pairs that expired at {time}, up to {max(delays):.2f} s"
        for time, delays in sorted(report.late_reads.items())
    ]
    summary["late_revocations"] = find_late_revocations(events)
    print(json.dumps(summary, indent=1))
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
