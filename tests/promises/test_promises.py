"""The record of a cluster with faults passes every check, and each check rejects an altered copy of it."""

import copy
import json

import pytest

from tests.promises.checker import check_record
from tests.promises.checks import PROGRAM_CHECKS, History, Limits, is_complete, list_predecessors
from tests.promises.circuits import KINDS, Operation

pytestmark = pytest.mark.cluster


class AlteredRecord:
    """A copy of a record, with methods that alter its first completed program of the kind `conditional`."""

    def __init__(self, events):
        self.events = copy.deepcopy(events)
        self.status_read = next(event for event in list_completed_reads(self.events) if "conditional" in event["job"])
        self.history = History(*self._split_job_events())
        self.remote_result = self.history.remote_results[0]
        self.pair = self.history.pairs_by_id[self.remote_result["pairs"][0]]
        self.end = max(event.get("end", 0) for event in self.events)

    def _split_job_events(self):
        job, *events = (event for event in self.events[1:] if event["job"] == self.status_read["job"])
        return job, events

    def get_last_read(self, kind):
        return next(event for event in reversed(self.history.select_events(kind)) if is_complete(event))

    def append_read(self, source_kind, **fields):
        """Append an altered copy of the last complete response of `source_kind`, later than all others."""
        self.end += 100
        times = {"start": self.end, "end": self.end + 1, "is_final": False, "arrivals": []}
        self.events.append(copy.deepcopy(self.get_last_read(source_kind)) | times | fields)

    def append_status(self, source_kind, **fields):
        self.append_read(source_kind, body=self.status_read["body"] | fields)

    def append_error(self, kind, status, message="reason", **fields):
        self.append_read("status", kind=kind, status=status, body={"error": {"message": message}}, key="key", **fields)

    def update_results(self, result=None, **fields):
        (result or self.remote_result).update(fields)
        self.get_last_read("results")["lines"] = [json.dumps(result) for result in self.history.results]

    def update_pairs(self, **fields):
        self.pair.update(fields)
        self.get_last_read("pairs")["lines"] = [json.dumps(pair) for pair in self.history.pairs]

    def format_pair(self, **fields):
        return json.dumps(self.pair | fields)

    def swap_dependent_results(self):
        """Swap the first conditioned gate with the measurement that it reads. They share no qubit."""
        gate = next(result for result in self.history.results if result.get("condition_clbits"))
        measurement = next(result for result in self.history.results if result["operation"] == gate["operation"] - 1)
        results, first, second = self.history.results, measurement["sequence"], gate["sequence"]
        results[first], results[second] = gate | {"sequence": first}, measurement | {"sequence": second}
        self.update_results()

    def keep_pair_live(self):
        for _ in range(2):
            self.append_read("pairs", lines=[self.format_pair(id="extra", state="live")], error="aborted")

    def finish_before_predecessor(self):
        self.update_results(self.history.results[-1], finished_at=self.history.results[0]["finished_at"] - 1)

    def append_pair_read(self, **fields):
        self.append_read("status", kind="pair", body=self.pair | fields)

    def hide_pair_after_limit(self, *extra_lines):
        """Replace the polled reads with one list that lacks a pair. Its `finalized_at` stays within the limit."""
        last_read = self.get_last_read("pairs")
        self.remove_events("pairs")
        self.remove_events("pair")
        self.append_read("pairs", lines=[self.format_pair(id="other"), *extra_lines])
        start = self.pair["expires_at"] + 5.5
        first_read = {"start": self.pair["finalized_at"], "end": self.pair["finalized_at"]}
        self.events.append(self.events[-1] | first_read)
        self.events[-2].update(start=start, end=start)
        self.events.append(last_read | {"start": self.end, "end": self.end})

    def share_pair(self):
        reads = (
            event for event in self.events if event["kind"] == "pairs" and event.get("is_final") and is_complete(event)
        )
        next(event for event in reads if event["job"] != self.status_read["job"])["lines"].append(self.format_pair())

    def get_listing(self):
        listings = (event for event in self.events if event["kind"] == "list" and is_complete(event))
        return next(event for event in listings if event["user"] == self.status_read["user"])["body"]["programs"]

    def append_token_use(self, kind, status, **fields):
        """Append a use of a token on a gateway other than the one that replaced it 100 s earlier."""
        self.end += 100
        event = {"kind": kind, "job": None, "user": "other", "status": status, "gateway": "first", "start": self.end}
        self.events.append(event | {"changed_on": "second", "changed_at": self.end - 100} | fields)

    def accept_rejected_token(self):
        self.append_token_use("old token", 401)
        self.append_token_use("old token", 200, changed_at=self.end + 100)

    def list_keyless_job_twice(self):
        job = self.history.job | {"job": "keyless"}
        self.events.append(job)
        self.append_read("submit", job="keyless", key=None, status=None, error="timeout")
        self.get_listing().extend({"id": program_id, "name": "keyless"} for program_id in ("first", "second"))

    def remove_events(self, kind):
        self.events = [
            event for event in self.events if (event["kind"], event.get("job")) != (kind, self.status_read["job"])
        ]


def list_completed_reads(events):
    reads = (event for event in events if event["kind"] == "status" and event.get("is_final") and is_complete(event))
    return [event for event in reads if event["body"]["state"] == "completed"]


# For each check: a part of the expected description, and the alteration that must cause it.
ALTERATIONS = {
    "check_submission": {
        "several programs": lambda record: record.append_status("submit", id="other"),
        "another submission": lambda record: record.append_read("submit", kind="conflict"),
        "impossible deadline": lambda record: record.append_read("submit", kind="impossible deadline"),
        "lacks a reason": lambda record: record.append_error("submit", 429, "", retry_after="1"),
        "or Retry-After": lambda record: record.append_error("submit", 429, retry_after=None),
        "accepted key was refused": lambda record: record.append_error("submit", 429, retry_after="1"),
        "neither accepted nor refused": lambda record: record.remove_events("submit"),
        "cannot be read": lambda record: record.remove_events("status"),
    },
    "check_status_codes": {
        "gave user other status 200": lambda record: record.append_read("status", kind="foreign", user="other"),
        "gave user None status 200": lambda record: record.append_read("status", kind="foreign", user=None),
        "lost the accepted program": lambda record: record.append_error("status", 404),
        "gave 500": lambda record: record.append_error("status", 500),
    },
    "check_completion": {
        "were acknowledged": lambda record: record.status_read["body"].update(acknowledged_operation_count=10**6),
        "remote results": lambda record: record.status_read["body"].update(acknowledged_remote_operation_count=0),
        "count the listed": lambda record: record.status_read["body"].update(heralded_pair_count=10**6),
        "is failed": lambda record: record.status_read["body"].update(state="failed"),
        "completed program has": lambda record: record.get_last_read("results")["lines"].pop(),
        "counts are": lambda record: record.status_read["body"].update(counts={"0": 12}),
    },
    "check_result_lines": {
        "have a gap": lambda record: record.update_results(sequence=10**6),
        "lost or changed": lambda record: record.append_read("results", lines=["{}"]),
        "ended normally": lambda record: record.append_read("results", kind="follow", lines=[]),
    },
    "check_monotonic_reads": {
        "returned 1 results": lambda record: record.append_status("status", acknowledged_operation_count=1),
        "returned 0 results": lambda record: record.append_read("results", lines=[]),
        "changed the final state": lambda record: record.append_status("status", state="running"),
    },
    "check_order": {
        "precedes one of its predecessors": AlteredRecord.swap_dependent_results,
        "finished before one of": AlteredRecord.finish_before_predecessor,
        "is a duplicate": lambda record: record.update_results(record.history.results[-1], operation=0),
        "is not operation": lambda record: record.update_results(name="id"),
        "its parts are": lambda record: record.update_results(processors=[0]),
    },
    "check_corrections": {
        "for each half": lambda record: record.update_results(measured_bits=[0, 1, 0]),
        "has corrections": lambda record: record.update_results(measured_bits=[0, 1], corrections=[0, 1]),
    },
    "check_consumption": {
        "is in 2 results": lambda record: record.update_results(
            record.history.remote_results[1], pairs=[record.pair["id"]]
        ),
        "no result names it": lambda record: record.update_results(pairs=[]),
        "has the pairs": lambda record: record.update_pairs(state="expired"),
    },
    "check_purification": {
        "rounds": lambda record: record.history.job["submission"].update(purification_rounds=1),
        "has fidelity": lambda record: record.history.job["submission"].update(min_pair_fidelity=1.1),
    },
    "check_lifetimes": {
        "not one lifetime": lambda record: record.update_pairs(expires_at=record.pair["expires_at"] + 0.001),
        "has pair_age_ms": lambda record: record.update_results(pair_age_ms=200.001),
        "finished at": lambda record: record.update_results(finished_at=record.pair["expires_at"] + 0.0001),
    },
    "check_timestamps": {
        "ready_at, measured_at": lambda record: record.update_results(measured_at=0),
        "before it was executed": lambda record: record.update_results(executed_at=record.end),
        "before its herald": lambda record: record.update_pairs(finalized_at=0),
    },
    "check_finalization": {
        "listed twice": lambda record: record.get_last_read("pairs")["lines"].append(record.format_pair()),
        "no final state": lambda record: record.update_pairs(state="live"),
        "after its expiry": lambda record: record.update_pairs(finalized_at=record.pair["expires_at"] + 5.001),
    },
    "check_pair_reads": {
        "final pair changed": lambda record: record.append_read("pairs", lines=[record.format_pair(state="expired")]),
        "changed from": lambda record: record.append_pair_read(state="discarded"),
        "as live": lambda record: record.append_read("pairs", lines=[record.format_pair(state="live")]),
        "after it was first read": AlteredRecord.keep_pair_live,
        "lacks": lambda record: record.append_read("pairs", lines=[]),
    },
    "check_readable_states": {
        "was not final": lambda record: record.append_pair_read(state="live", finalized_at=None),
        "was not final 5.500 s": AlteredRecord.hide_pair_after_limit,
        "in a revoked lease": lambda record: record.hide_pair_after_limit(json.dumps({"id_prefix": record.pair["id"]})),
    },
    "check_record": {"two programs list pair": AlteredRecord.share_pair},
    "check_listings": {
        "unexpected programs [('extra'": lambda record: record.get_listing().append({"id": "extra", "name": None}),
        "missing programs [(": lambda record: record.get_listing().clear(),
        "unexpected programs [('first', 'keyless')]": AlteredRecord.list_keyless_job_twice,
    },
    "check_tokens": {
        "valid token status 401": lambda record: record.append_token_use("valid token", 401),
        "it had replaced": lambda record: record.append_token_use("old token", 200, changed_on="first"),
        "or rejected": AlteredRecord.accept_rejected_token,
        "after its replacement": lambda record: record.append_token_use("old token", 200),
    },
}


def test_promises_hold_through_process_faults(recorded_events):
    report = check_record(recorded_events)
    assert report.violations == []
    assert {event["job"].rpartition("-")[0] for event in list_completed_reads(recorded_events)} == set(KINDS)
    assert report.counts["remote results"] > 0
    assert report.counts["request old token 401"] > 0
    assert report.counts["request pair 200"] > 0
    assert report.counts["request submit 201"] > report.counts["programs completed"]


@pytest.mark.parametrize(("check", "text"), [(check, text) for check in ALTERATIONS for text in ALTERATIONS[check]])
def test_check_rejects_altered_record(recorded_events, check, text):
    record = AlteredRecord(recorded_events)
    ALTERATIONS[check][text](record)
    violations = check_record(record.events).violations
    assert any(violation.check == check and text in violation.description for violation in violations), violations


def test_pair_that_only_its_revocation_showed_in_time_is_counted(recorded_events):
    def count_late_listings(events):
        return check_record(events).counts["pairs listed after their limit"]

    record = AlteredRecord(recorded_events)
    record.hide_pair_after_limit(json.dumps({"id_prefix": record.pair["id"]}))
    assert count_late_listings(record.events) > count_late_listings(recorded_events)


def test_every_check_has_an_alteration():
    assert {check.__name__ for check in PROGRAM_CHECKS} <= set(ALTERATIONS)


def test_outage_extends_a_deadline_only_by_its_part_after_the_herald():
    limits = Limits(lifetime_s=0.5, finalization_s=1, outages=((10, 20),))
    assert [limits.compute_deadline(expires_at) for expires_at in (8, 9.5, 15, 30)] == [9, 20.5, 21.5, 31]


def test_predecessors_follow_qubits_and_written_bits():
    measurement = Operation("measure", (0,), (0,))
    operations = [measurement, Operation("x", (1,), (), (0,)), Operation("x", (2,), (), (0,)), measurement]
    assert list_predecessors(operations) == [set(), {0}, {0}, {0, 1, 2}]
