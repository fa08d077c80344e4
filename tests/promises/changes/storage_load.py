"""Records users who reread, resubmit, list and delete finished programs or exhaust quotas, and checks the record."""

import asyncio
import collections
import itertools
import math

from tests.promises.checker import Violation
from tests.promises.checks import is_complete
from tests.promises.circuits import build_job
from tests.promises.recorder import FINAL_STATES, Recorder

MAX_ACTIVE_PROGRAMS = 2
MAX_STORED_MIB = 1
# A quota can be passed by the error of one program's estimate.
STORED_BYTES_TOLERANCE = 100_000
USER_OPTIONS = {
    "reader": {},
    "batcher": {},
    "active-quota": {"max_active_programs": MAX_ACTIVE_PROGRAMS},
    "stored-quota": {"max_stored_mib": MAX_STORED_MIB},
}
# The last heralds of a failed worker can be listed after the program's end.
UNSTABLE_FIELDS = ("heralded_pair_count", "programs")
BATCH_SOURCE = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; creg c[2]; {gate} cx q[0], q[1]; measure q -> c;'
BATCH_SIZE = 5
BATCH_COUNTS = [{str(index % 2) * 2: 4} for index in range(BATCH_SIZE)]


class StorageRecorder(Recorder):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.finished_jobs, self.job_numbers = collections.defaultdict(list), itertools.count()

    async def run_users(self, admin_token):
        _, self.testbed = await self.set_up(admin_token, 0)
        for user, options in USER_OPTIONS.items():
            event = await self.send_request("setup", "admin", "/v1/users", method="POST", body={"name": user} | options)
            self.tokens[user] = event["body"]["token"]
        steps = [(self.create_program, "reader", 1), (self.fill_storage, "stored-quota", 0.5)]
        steps += [(self.create_batch, "batcher", 2), (self.use_program, "batcher", 0.5)]
        steps += [(self.use_program, "reader", 0.2)] * 3 + [(self.create_program, "active-quota", 0.3)] * 4
        await asyncio.gather(*(self.repeat_step(*step) for step in steps))
        for user, jobs in self.finished_jobs.items():
            await self.retry_request("list", user, "/v1/programs?limit=10000")
            for job in jobs:
                await self.read_program(user, job, self.retry_request)
                await self.resubmit_program(user, job, self.retry_request)
        for user in ("stored-quota", "batcher"):
            for job in self.finished_jobs[user]:
                await self.delete_program(user, job)
            await self.retry_request("final usage", user, "/v1/storage")

    async def repeat_step(self, step, user, interval_s):
        while not self.is_stopping:
            await step(user)
            await asyncio.sleep(interval_s)

    async def create_program(self, user):
        job = build_job(self.generator, "adjacent", self.testbed["links"], 3)
        await self.run_submission(user, job["submission"] | {"executions": 12 if user == "active-quota" else 1})

    async def create_batch(self, user):
        """The circuits alternate between the outcomes 00 and 11."""
        sources = [BATCH_SOURCE.format(gate="x q[0];" * (index % 2)) for index in range(BATCH_SIZE)]
        await self.run_submission(user, {"sources": sources, "partition": [0, 1], "ideal": True, "shots": 4})

    async def run_submission(self, user, submission):
        name, collection = (
            f"stored-{next(self.job_numbers)}",
            "/v1/batches" if "sources" in submission else "/v1/programs",
        )
        submission |= {"name": name}
        if (event := await self.submit_job(name, user, name, submission, collection))["status"] == 201:
            job = {"name": name, "path": f"{collection}/{event['body']['id']}", "submission": submission}
            while (await self.retry_request("status", user, job["path"], job=name))["body"].get("state") in (
                "queued",
                "running",
            ):
                await asyncio.sleep(0.1)
            self.finished_jobs[user].append(job)
        return event

    async def fill_storage(self, user):
        """Store incompressible counts until the quota refuses them, and then delete two programs."""
        qubits = " ".join(map(str, range(30)))
        source = f"H {qubits} #{self.generator.random()}\nM {qubits}"
        event = await self.run_submission(user, {"source": source, "shots": 10_000})
        await self.send_request("usage", user, "/v1/storage")
        for job in [job for job in self.finished_jobs[user] if "is_deleted" not in job][: 2 * (event["status"] == 422)]:
            await self.delete_program(user, job)

    async def use_program(self, user):
        if jobs := self.finished_jobs[user]:
            job, draw = self.generator.choice(jobs), self.generator.random()
            if draw < 0.03:
                await self.delete_program(user, job)
            elif draw < 0.1:
                await self.send_request("list", user, "/v1/programs?limit=10000")
            else:
                await (self.resubmit_program if draw < 0.4 else self.read_program)(user, job, self.send_request)

    async def read_program(self, user, job, send_request):
        reads = (("status", ""), ("results", "/results"), ("pairs", "/pairs"))
        for kind, suffix in reads[:1] if user == "batcher" else reads:
            await send_request(kind, user, job["path"] + suffix, job=job["name"])

    async def resubmit_program(self, user, job, send_request):
        options = {"job": job["name"], "key": job["name"], "method": "POST", "body": job["submission"]}
        await send_request("resubmit", user, job["path"].rpartition("/")[0], **options)

    async def delete_program(self, user, job):
        await self.retry_request("delete", user, job["path"], job=job["name"], method="DELETE")
        job["is_deleted"] = True


def check_storage_record(events):
    events_by_job, lifetimes = collections.defaultdict(list), {}
    for event in sorted(events[1:], key=lambda event: event["end"]):
        events_by_job[event["job"]].append(event)
    other_events = events_by_job.pop(None)
    for name, job_events in events_by_job.items():
        lifetimes[name] = lifetime = measure_lifetime(job_events)
        for promise, text in check_stored_program(job_events, *lifetime[1:]):
            yield Violation(promise, "check_stored_program", name, text)
    for event in filter(is_complete, other_events):
        if event["kind"] == "list":
            yield from check_listing(event, lifetimes)
        elif event["kind"] in ("usage", "final usage"):
            (usage,) = event["body"]["users"]
            limit = (MAX_STORED_MIB << 20) + STORED_BYTES_TOLERANCE if event["kind"] == "usage" else 0
            if not 0 <= usage["stored_bytes"] <= limit:
                yield Violation("quota", "check_usage", event["kind"], f"{usage} at {event['end']:.3f}")
    yield from check_active_quota([events for events in events_by_job.values() if events[0]["user"] == "active-quota"])


def measure_lifetime(events):
    """Return the user, and the times of the acceptance, of the first deletion request and of the first proof of it."""
    accepted_at = min((event["end"] for event in events if event["status"] == 201), default=math.inf)
    deleting_at = min((event["start"] for event in events if event["kind"] == "delete"), default=math.inf)
    deleted_at = min((event["end"] for event in events if event["status"] in (204, 404, 409)), default=math.inf)
    return events[0]["user"], accepted_at, deleting_at, deleted_at


def check_stored_program(events, accepted_at, deleting_at, deleted_at):
    first_reads = {}
    if deleted_at < deleting_at:
        yield "P3", f"the program was missing at {deleted_at:.3f}, before any deletion"
    for event in events:
        kind, status, body = event["kind"], event["status"], event["body"]
        if status not in (None, 200, 201, 204, 404, 409, 422, 429, 503):
            yield "errors", f"{event['url']} gave {status} {body} at {event['end']:.3f}"
        if status in (422, 429) and kind == "resubmit":
            yield "idempotency", f"an accepted key was refused at {event['end']:.3f}: {body}"
        if not is_complete(event):
            continue
        if event["start"] > deleted_at:
            yield "deletion", f"{kind} {event['url']} gave {status} at {event['start']:.3f}, after the deletion"
        if kind == "pairs":
            if missing_lines := first_reads.get(kind, set()).difference(event["lines"]):
                yield "P5", f"{event['url']} lost or changed {min(missing_lines)} at {event['end']:.3f}"
            first_reads.setdefault(kind, {line for line in event["lines"] if '"live"' not in line})
            continue
        if kind == "results":
            values = {kind: event["lines"]}
        else:
            values = {item["id"]: item["submitted_at"] for item in body.get("programs", [body])} | {"id": body["id"]}
            if "programs" in body and body["counts"] not in (None, BATCH_COUNTS):
                yield "answer", f"the batch has the counts {body['counts']}"
            # The deletion of a batch takes one step for each program.
            if (
                body["state"] in FINAL_STATES
                and kind == "status"
                and not ("programs" in body and event["end"] > deleting_at)
            ):
                values |= {key: value for key, value in body.items() if key not in UNSTABLE_FIELDS}
            if body["state"] == "failed":
                yield "P6", f"the accepted program has failed: {body['error']}"
        for key, value in values.items():
            if first_reads.setdefault(key, value) != value:
                yield "P3", f"{event['url']} changed {key} at {event['end']:.3f}: {str(value)[:200]}"


def check_listing(event, lifetimes):
    """A program that was never acknowledged was refused, so it is never listed."""
    counts = collections.Counter(program["name"] for program in event["body"]["programs"])
    for name, (user, accepted_at, deleting_at, deleted_at) in lifetimes.items():
        min_count = user == event["user"] and accepted_at < event["start"] and event["end"] < deleting_at
        max_count = user == event["user"] and accepted_at < math.inf and event["start"] < deleted_at
        size = BATCH_SIZE if user == "batcher" else 1
        if not size * min_count <= counts[name] <= size * max_count:
            text = f"{event['url']} lists it {counts[name]} times from {event['start']:.3f} to {event['end']:.3f}"
            yield Violation("listing", "check_listing", name, text)


def check_active_quota(event_lists):
    """A program certainly ran from the end of its first running read to the start of its last one."""
    changes = []
    for events in event_lists:
        reads = [
            event
            for event in events
            if event["kind"] == "status"
            and is_complete(event)
            and event["body"]["state"] == "running"
            and event["body"]["operations_finished_at"] is None
        ]
        if reads and reads[0]["end"] < reads[-1]["start"]:
            changes += [(reads[0]["end"], 1, reads[0]["job"]), (reads[-1]["start"], -1, reads[0]["job"])]
    running_count = 0
    for time, change, name in sorted(changes):
        if (running_count := running_count + change) > MAX_ACTIVE_PROGRAMS and change > 0:
            yield Violation("quota", "check_active_quota", name, f"{running_count} programs ran at {time:.3f}")
