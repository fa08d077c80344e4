"""Puts load on a cluster through its HTTP API and records every request and response.

    QLEASE_TOKEN=ADMIN_TOKEN python -m tests.promises.recorder URL RECORD.jsonl.gz --duration 60

The record is gzipped JSON lines: a `header`, a `job` for each submission, and one event for each request, whose `start`
and `end` are Unix seconds advanced by this process's monotonic clock. SIGTERM ends the arrivals early. The last reads
need a serving cluster.
"""

import argparse
import asyncio
import contextlib
import gzip
import itertools
import json
import math
import os
import random
import re
import signal
import ssl
import time
import uuid

import aiohttp

from tests.promises.circuits import KINDS, build_job

RECORD_VERSION = 2
FINAL_STATES = ("completed", "failed", "cancelled")
POLL_INTERVAL_S = 0.25
PAIR_POLL_INTERVAL_S = 0.1
FINALIZATION_LIMIT_S = 1.0
READ_TIMEOUT_S = 12
# Short timeouts abandon submissions in flight, so that a retry races with its original.
SUBMIT_TIMEOUTS_S = (0.02, 0.1, 2, 2, 2)
CANCEL_PROBABILITY = 0.05
KEYLESS_PROBABILITY = 0.1
IMPOSSIBLE_DEADLINE_PROBABILITY = 0.1
IMPOSSIBLE_DEADLINE_S = 0.001
FIRST_ATTEMPT_PROBABILITY = 0.7
TOKEN_CHANGE_INTERVAL_S = 2
# Beyond this many open requests, polls slow down in proportion.
MAX_UNTHROTTLED_REQUEST_COUNT = 150


class Recorder:
    def __init__(self, session, file, url, seed):
        self.session = session
        self.file = file
        self.urls = [url]
        self.generator = random.Random(seed)
        self.tokens = {}
        self.program_ids = {}
        self.clock_offset = time.time() - time.monotonic()
        self.is_stopping = False
        self.open_request_count = 0
        self.time_scale = 1.0
        self.final_state_limit_s = FINALIZATION_LIMIT_S

    def read_time(self):
        return time.monotonic() + self.clock_offset

    def write_event(self, **event):
        self.file.write(json.dumps(event, separators=(",", ":")) + "\n")

    def stop_arrivals(self):
        self.is_stopping = True

    async def send_request(
        self, kind, user, path, *, job=None, url=None, method="GET", body=None, timeout_s=READ_TIMEOUT_S, **fields
    ):
        """Send one request to `url` or a random gateway, and return its event. An incomplete response sets `error`."""
        url = url or self.generator.choice(self.urls)
        event = {"kind": kind, "user": user, "job": job, "url": url + path, "start": self.read_time(), **fields}
        event |= {"gateway": url, "status": None, "error": None, "body": None, "lines": [], "arrivals": []}
        headers = {"Authorization": f"Bearer {self.tokens[user]}"} if user else {}
        if fields.get("key"):
            headers["Idempotency-Key"] = fields["key"]
        if fields.get("is_first_attempt"):
            headers["Qlease-First-Attempt"] = "true"
        timeout = aiohttp.ClientTimeout(connect=timeout_s, sock_read=timeout_s)
        self.open_request_count += 1
        try:
            async with self.session.request(
                method, url + path, headers=headers, json=body, timeout=timeout
            ) as response:
                if "ndjson" in response.content_type:
                    event["status"] = response.status
                    await self.read_lines(response, event)
                else:
                    body = None if response.status == 204 else await response.json()
                    event |= {
                        "status": response.status,
                        "body": body,
                        "retry_after": response.headers.get("Retry-After"),
                    }
        except (aiohttp.ClientError, OSError) as error:
            event["error"] = f"{type(error).__name__}: {error}"
        self.open_request_count -= 1
        event["end"] = self.read_time()
        if kind != "setup":  # Those responses contain tokens.
            self.write_event(**event)
        return event

    async def read_lines(self, response, event):
        """Append complete lines to `lines`, and the time and line count after each chunk to `arrivals`."""
        remainder = b""
        async for chunk in response.content.iter_any():
            *lines, remainder = (remainder + chunk).split(b"\n")
            event["lines"] += (line.decode() for line in lines)
            event["arrivals"].append((self.read_time(), len(event["lines"])))

    async def wait_for_next_poll(self, interval_s):
        await asyncio.sleep(interval_s * max(1, self.open_request_count / MAX_UNTHROTTLED_REQUEST_COUNT))

    async def retry_request(self, *arguments, **options):
        """Repeat a request until its response is complete and neither 429 nor 503."""
        while True:
            event = await self.send_request(*arguments, **options)
            if not event["error"] and event["status"] not in (429, 503):
                return event
            await asyncio.sleep(POLL_INTERVAL_S)

    async def set_up(self, admin_token, user_count):
        """Create the users, write the header, and return the users' names and the testbed."""
        self.tokens["admin"] = admin_token
        users = [f"promises-{uuid.uuid4().hex[:12]}" for _ in range(user_count)]
        for user in users:
            event = await self.send_request("setup", "admin", "/v1/users", method="POST", body={"name": user})
            if event["status"] != 201:
                raise RuntimeError(f"POST /v1/users failed: {event['error'] or event['body']}")
            self.tokens[user] = event["body"]["token"]
        testbed = (await self.retry_request("setup", "admin", "/v1/testbed"))["body"]
        self.urls = (await self.retry_request("setup", "admin", "/v1/cluster"))["body"]["urls"]
        self.time_scale = testbed["time_scale"]
        lifetime_s = testbed["pair_lifetime_ms"] / 1000 * self.time_scale
        self.final_state_limit_s = lifetime_s + FINALIZATION_LIMIT_S * max(self.time_scale, 1)
        self.write_event(kind="header", version=RECORD_VERSION, testbed=testbed, urls=self.urls, users=users)
        return users, testbed

    async def submit_job(self, name, user, key, submission, path="/v1/programs"):
        """Retry until the outcome is known, and return the last event. Without `key`, only a 503 provides one."""
        is_outcome_unknown = False
        is_first_attempt = bool(key) and self.generator.random() < FIRST_ATTEMPT_PROBABILITY
        while True:
            timeout_s = self.generator.choice(SUBMIT_TIMEOUTS_S) if key else READ_TIMEOUT_S
            options = {"key": key, "is_first_attempt": is_first_attempt, "timeout_s": timeout_s}
            event = await self.send_request("submit", user, path, job=name, method="POST", body=submission, **options)
            is_first_attempt = False
            is_outcome_unknown |= event["status"] in (None, 503)
            if not key and event["status"] == 503:
                match = re.search(r"Idempotency-Key (\S+)$", event["body"]["error"]["message"])
                key = match and match[1]
            if event["status"] not in (None, 429, 503) or not is_outcome_unknown or not key:
                return event
            if event["status"] is not None or event["end"] - event["start"] < min(SUBMIT_TIMEOUTS_S):
                await asyncio.sleep(float(event.get("retry_after") or POLL_INTERVAL_S))

    async def run_job(self, name, user, other_user, key, submission):
        event = await self.submit_job(name, user, key, submission)
        if event["status"] != 201:
            return
        program_id, key = event["body"]["id"], event["key"]
        self.program_ids[name] = user, program_id
        path = f"/v1/programs/{program_id}"
        cursor = {"sequence": 0}
        async with asyncio.TaskGroup() as tasks:
            completion = tasks.create_task(self.follow_program(name, user, path, cursor))
            if key:
                tasks.create_task(self.repeat_submission(name, user, key, submission))
            tasks.create_task(self.probe_access(name, other_user, path))
            tasks.create_task(self.poll_pairs(name, user, path, completion))
            if self.generator.random() < IMPOSSIBLE_DEADLINE_PROBABILITY:
                body = submission | {"deadline_s": IMPOSSIBLE_DEADLINE_S}
                tasks.create_task(
                    self.send_request("impossible deadline", user, "/v1/programs", job=name, method="POST", body=body)
                )
            if self.generator.random() < CANCEL_PROBABILITY:
                tasks.create_task(self.cancel_program(name, user, path))
            # Reads overlap, so that a gateway that does not answer delays no other read.
            while not completion.done():
                tasks.create_task(self.poll_program(name, user, path, cursor))
                await self.wait_for_next_poll(POLL_INTERVAL_S)

    async def follow_program(self, name, user, path, cursor):
        """Follow the result stream to its end, resuming on other gateways, and wait for a final state."""
        while True:
            first = cursor["sequence"]
            query = f"{path}/results?start={first}&follow=true"
            event = await self.send_request("follow", user, query, job=name, first=first, timeout_s=3)
            cursor["sequence"] += len(event["lines"])
            if not event["error"] and event["status"] not in (429, 503):
                break
            await asyncio.sleep(POLL_INTERVAL_S)
        while True:
            event = await self.retry_request("status", user, f"{path}?wait_s=2", job=name, timeout_s=3)
            if event["status"] != 200 or event["body"]["state"] in FINAL_STATES:
                return

    async def poll_program(self, name, user, path, cursor):
        kind = self.generator.choice(("status", "status", "results"))
        if kind == "results":
            first = max(0, cursor.get("acknowledged", 0) - 10)
            await self.send_request(kind, user, f"{path}/results?start={first}", job=name, first=first)
        elif (event := await self.send_request(kind, user, path, job=name))["status"] == 200:
            cursor["acknowledged"] = event["body"]["acknowledged_operation_count"]

    async def poll_pairs(self, name, user, path, completion):
        """Read the pair list and one pair, in overlapping requests, until P5's limit after the program's end."""
        watched, end = {"id": None}, math.inf
        async with asyncio.TaskGroup() as tasks:
            while self.read_time() < end:
                if completion.done():
                    end = min(end, self.read_time() + self.final_state_limit_s)
                tasks.create_task(self.read_pair_list(name, user, path, watched))
                if watched["id"]:
                    tasks.create_task(self.read_pair(name, user, path, watched))
                await self.wait_for_next_poll(PAIR_POLL_INTERVAL_S * self.time_scale)

    async def read_pair_list(self, name, user, path, watched):
        """Without a watched pair, choose a live one, or else the last one."""
        event = await self.send_request("pairs", user, f"{path}/pairs?revocations=true", job=name)
        if not watched["id"] and (pairs := [line for line in map(json.loads, event["lines"]) if "id" in line]):
            watched["id"] = next((pair for pair in pairs if pair["state"] == "live"), pairs[-1])["id"]

    async def read_pair(self, name, user, path, watched):
        pair_id = watched["id"]
        if pair_id:
            event = await self.send_request("pair", user, f"{path}/pairs/{pair_id}", job=name)
            if event["status"] == 200 and event["body"]["state"] != "live" and watched["id"] == pair_id:
                watched["id"] = None

    async def repeat_submission(self, name, user, key, submission):
        options = {"job": name, "method": "POST", "key": key}
        await self.send_request("submit", user, "/v1/programs", body=submission, **options)
        await self.send_request("conflict", user, "/v1/programs", body=submission | {"shots": 1000}, **options)

    async def probe_access(self, name, other_user, path):
        suffix = self.generator.choice(("", "/results", "/pairs", "/cancel"))
        user = self.generator.choice((other_user, other_user, None))
        await self.send_request(
            "foreign", user, path + suffix, job=name, method="POST" if suffix == "/cancel" else "GET"
        )

    async def cancel_program(self, name, user, path):
        await asyncio.sleep(self.generator.random())
        await self.retry_request("cancel", user, f"{path}/cancel", job=name, method="POST")

    async def change_tokens(self):
        async with asyncio.TaskGroup() as tasks:
            for method in itertools.cycle(("DELETE", "POST")):
                if self.is_stopping:
                    return
                tasks.create_task(self.change_token(method))
                await asyncio.sleep(TOKEN_CHANGE_INTERVAL_S)

    async def change_token(self, method):
        """Use a new user's token on every gateway, revoke (DELETE) or rotate (POST) it, and use it again."""
        user = f"promises-{uuid.uuid4().hex[:12]}"
        event = await self.send_request("setup", "admin", "/v1/users", method="POST", body={"name": user})
        if event["status"] != 201:
            return
        self.tokens[user] = event["body"]["token"]
        await asyncio.gather(
            *(self.send_request("valid token", user, "/v1/me", url=url, timeout_s=1) for url in self.urls)
        )
        event = await self.send_request("setup", "admin", f"/v1/users/{user}/token", method=method)
        if event["status"] in (200, 204):
            change = {"changed_at": event["end"], "changed_on": event["gateway"]}
            await asyncio.gather(*(self.probe_old_token(user, url, change) for url in self.urls))
        if event["status"] == 200:
            self.tokens[user] = event["body"]["token"]
            await self.send_request("valid token", user, "/v1/me")

    async def probe_old_token(self, user, url, change):
        """Use a replaced token on the gateway at `url` until it has been rejected twice, or the gateway is removed."""
        rejection_count = 0
        while rejection_count < 2 and url in self.urls:
            event = await self.send_request("old token", user, "/v1/me", url=url, timeout_s=3, **change)
            rejection_count += event["status"] == 401
            await asyncio.sleep(POLL_INTERVAL_S)

    async def generate_load(self, users, testbed, duration_s, rate, layer_count, drain_timeout_s):
        """Start `rate` jobs a second. Every user has the same sequence of idempotency keys."""
        tasks, started_at = [], self.read_time()
        token_changes = asyncio.create_task(self.change_tokens())
        while not self.is_stopping and len(tasks) < duration_s * rate:
            key_index, user_index = divmod(len(tasks), len(users))
            kind = KINDS[(key_index + user_index) % len(KINDS)]
            name, user = f"{kind}-{len(tasks)}", users[user_index]
            job = build_job(self.generator, kind, testbed["links"], layer_count)
            job["submission"]["name"] = name
            self.write_event(kind="job", job=name, user=user, **job)
            key = None if self.generator.random() < KEYLESS_PROBABILITY else f"key-{key_index}"
            coroutine = self.run_job(name, user, users[user_index - 1], key, job["submission"])
            tasks.append(asyncio.create_task(coroutine))
            await asyncio.sleep(started_at + len(tasks) / rate - self.read_time())
        self.stop_arrivals()
        with contextlib.suppress(TimeoutError):  # The checker reports unfinished programs.
            await asyncio.wait_for(asyncio.gather(*tasks, token_changes), drain_timeout_s)

    async def read_final_state(self, users):
        """Read every program again, after the limit for final pair states has passed."""
        await asyncio.sleep(self.final_state_limit_s)
        programs = iter(self.program_ids.items())

        async def read_programs():
            for name, (user, program_id) in programs:
                for kind, suffix in (("status", ""), ("results", "/results"), ("pairs", "/pairs")):
                    await self.retry_request(
                        kind, user, f"/v1/programs/{program_id}{suffix}", job=name, first=0, is_final=True
                    )

        await asyncio.gather(*(read_programs() for _ in range(16)))
        for user in users:
            await self.retry_request("list", user, "/v1/programs?limit=10000")


async def record_load(
    url,
    admin_token,
    path,
    *,
    duration_s,
    rate,
    layer_count,
    user_count=5,
    seed=1,
    ca_file=None,
    drain_timeout_s=180,
    on_start=None,
):
    """Write a record to `path`. `on_start` receives the `Recorder` when the arrivals begin."""
    connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=ca_file))
    async with aiohttp.ClientSession(connector=connector) as session:
        with gzip.open(path, "wt", compresslevel=1) as file:
            recorder = Recorder(session, file, url, seed)
            users, testbed = await recorder.set_up(admin_token, user_count)
            if on_start:
                on_start(recorder)
            await recorder.generate_load(users, testbed, duration_s, rate, layer_count, drain_timeout_s)
            await recorder.read_final_state(users)


def install_signal_handler(recorder):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, recorder.stop_arrivals)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("path")
    parser.add_argument("--duration", dest="duration_s", type=float, default=60)
    parser.add_argument("--rate", type=float, default=5, help="programs per second")
    parser.add_argument("--layers", dest="layer_count", type=int, default=30)
    parser.add_argument("--users", dest="user_count", type=int, default=5, help="at least 2")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--ca-file", default=os.environ.get("QLEASE_CA_FILE"))
    options = vars(parser.parse_args())
    asyncio.run(record_load(admin_token=os.environ["QLEASE_TOKEN"], on_start=install_signal_handler, **options))


if __name__ == "__main__":
    main()
