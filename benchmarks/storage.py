"""Measures how the number of stored programs affects a running cluster on this machine.

    python benchmarks/storage.py fill DATA_DIRECTORY --count 1000
    python benchmarks/storage.py multiply DATA_DIRECTORY --count 1000000
    python benchmarks/storage.py measure DATA_DIRECTORY
    python benchmarks/storage.py repair DATA_DIRECTORY --rate 5 --learner-core 3
    python benchmarks/storage.py archive DATA_DIRECTORY --url file:///PATH
    python benchmarks/storage.py expire DATA_DIRECTORY

`multiply` writes copies of the stored programs into the files of a stopped cluster with one shard. `measure` restarts
one ledger replica and empties its directory, `repair` replaces one, and `expire` deletes every finished program, so use
a cluster that holds nothing of value. Each command prints JSON lines.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import shutil
import sqlite3
import subprocess
import sys
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
from msgspec.structs import replace

from qlease.cluster.changes import ChangeWait, fetch_map, request_change
from qlease.cluster.launcher import ClusterHandle, open_cluster
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.stored.programs import ClosedProgram
from qlease.model.errors import QleaseError
from qlease.raft.inspection import load_replica
from qlease.storage.encoding import Position, Snapshot, encode_snapshot
from qlease.storage.records.database import RECORDS_FILE
from qlease.storage.records.rows import Row, build_row
from qlease.storage.records.table import RecordTable

USER_COUNT = 300
# One program in this many has 20,000 operations. The others have 20.
LARGE_PROGRAM_INTERVAL = 1000
# One program in this many is sampled. The others record timing only, which fills the cluster faster.
SAMPLED_PROGRAM_INTERVAL = 5
QUBIT_COUNT = 8
LATENCY_SAMPLE_COUNT = 500
PROGRAMS_PER_TRANSACTION = 5000
# The rate at which the copies seem to have been submitted, before the first real program.
COPIES_PER_SECOND = 40
MIB = 1 << 20


def print_record(**fields: object) -> None:
    print(json.dumps(fields | {"load_average": round(os.getloadavg()[0], 1)}), flush=True)


def build_submission(generator: random.Random, operation_count: int, shots: int, link: tuple[int, int]) -> dict:
    """Return a random X and CX circuit, pinned to the ends of `link`, in which about 30% of the gates are remote."""
    half = QUBIT_COUNT // 2
    lines = [f'OPENQASM 2.0; include "qelib1.inc"; qreg q[{QUBIT_COUNT}]; creg c[{QUBIT_COUNT}];']
    for _ in range(operation_count - QUBIT_COUNT):
        if generator.random() < 0.3:
            lines.append(f"cx q[{generator.randrange(half)}], q[{half + generator.randrange(half)}];")
        else:
            lines.append(f"x q[{generator.randrange(QUBIT_COUNT)}];")
    lines.append("measure q -> c;")
    partition = [processor for processor in link for _ in range(half)]
    return {"source": "\n".join(lines), "partition": partition, "pinned": True, "shots": shots}


async def send_request(session: aiohttp.ClientSession, method: str, url: str, token: str, **options) -> bytes:
    """Return the response body, retrying after status 429 or 503."""
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": os.urandom(12).hex()}
    while True:
        async with session.request(method, url, headers=headers, **options) as response:
            body = await response.read()
        if response.status < 300:
            return body
        if response.status not in (429, 503):
            raise RuntimeError(f"{method} {url} returned status {response.status}: {body!r}")
        await asyncio.sleep(0.5)


async def issue_tokens(session: aiohttp.ClientSession, cluster: ClusterHandle) -> list[str]:
    """Return a new token for each of `USER_COUNT` users, creating those that do not exist."""
    url, admin_token = f"{cluster.urls[0]}/v1/users", cluster.admin_token
    existing = {user["name"] for user in json.loads(await send_request(session, "GET", url, admin_token))["users"]}
    tokens = []
    for name in (f"storage-{index}" for index in range(USER_COUNT)):
        if name in existing:
            body = await send_request(session, "POST", f"{url}/{name}/token", admin_token)
        else:
            body = await send_request(session, "POST", url, admin_token, json={"name": name})
        tokens.append(json.loads(body)["token"])
    return tokens


async def fill_cluster(session: aiohttp.ClientSession, cluster: ClusterHandle, count: int, concurrency: int) -> None:
    """Run `count` more programs to completion, `concurrency` at a time."""
    tokens, indices, generator = await issue_tokens(session, cluster), iter(range(count)), random.Random()
    links, started_s = cluster.layout.testbed.links, time.monotonic()

    async def run_programs(url: str) -> None:
        for index in indices:
            operation_count = 20 if index % LARGE_PROGRAM_INTERVAL else 20_000
            shots = 0 if index % SAMPLED_PROGRAM_INTERVAL else 16
            submission = build_submission(generator, operation_count, shots, generator.choice(links))
            token = tokens[index % USER_COUNT]
            status = json.loads(await send_request(session, "POST", url, token, json=submission))
            while status["finished_at"] is None:
                status = json.loads(await send_request(session, "GET", f"{url}/{status['id']}?wait_s=30", token))
            if status["state"] != "completed":
                raise RuntimeError(f"program {status['id']} is {status['state']}: {status['error']}")
            if (index + 1) % 2000 == 0:
                print_record(program_count=index + 1, elapsed_s=round(time.monotonic() - started_s))

    urls = [f"{url}/v1/programs" for url in cluster.urls]
    await asyncio.gather(*(run_programs(urls[index % len(urls)]) for index in range(concurrency)))
    print_record(program_count=count, elapsed_s=round(time.monotonic() - started_s))


def copy_program(program: ClosedProgram, rows: dict[str, bytes], index: int, time_us: int, version: int) -> list[Row]:
    """Return the rows of a copy of `program`, whose other rows are `rows`, under a new ID."""
    old_id, new_id, user = program.status.id, os.urandom(12).hex(), f"storage-{random.randrange(USER_COUNT)}"
    numbers = {stored.number: 10**9 + 10 * index + offset for offset, stored in enumerate(program.blobs.values())}
    blobs = {name: replace(stored, number=numbers[stored.number]) for name, stored in program.blobs.items()}
    copy = replace(
        program, status=replace(program.status, id=new_id, user=user, submitted_at=time_us / 1e6), blobs=blobs
    )
    copied_rows = [build_row(f"program/{new_id}", user, time_us, version, msgspec.msgpack.encode(copy))]
    for key, value in rows.items():
        kind, name, *suffix = key.split("/")
        new_key = "/".join([kind, str(numbers[int(name)]) if kind == "blob" else new_id, *suffix])
        copied_rows.append(build_row(new_key, "", 0, version, value.replace(old_id.encode(), new_id.encode())))
    return copied_rows


def multiply_programs(cluster: ClusterHandle, count: int) -> None:
    """Give every replica `count` more programs, and a snapshot that follows one log entry for each."""
    source, *others = map(cluster.directory.get_node_directory, cluster.layout.list_ledger_replicas(0))
    with contextlib.closing(load_replica(source, partial(LedgerState, cluster.layout, 0))) as replica:
        state, stored_rows = replica.state_machine, replica.records.scan("", None, None, 1 << 40)
        values_by_name = defaultdict(dict)
        for key, _, value in stored_rows:
            if not key.startswith("program/"):
                values_by_name[key.split("/")[1]][key] = value
        templates = [
            (program, {k: v for name in names for k, v in values_by_name[name].items()})
            for program in state.program_store.list_programs(None, None, 1 << 40)
            for names in [[program.status.id, *(str(stored.number) for stored in program.blobs.values())]]
        ]
        first_us = round(1e6 * (templates[-1][0].status.submitted_at - count / COPIES_PER_SECOND))
        position = Position(replica.last_index + count, replica.last_term, 1000 * state.record.time_us)
        snapshot = b"".join(encode_snapshot(Snapshot(position, state.create_snapshot())))
    with contextlib.closing(sqlite3.connect(source / RECORDS_FILE)) as connection:
        connection.executescript("PRAGMA synchronous = OFF; PRAGMA cache_size = -2000000")
        for start in range(0, count, PROGRAMS_PER_TRANSACTION):
            rows = []
            for index in range(start, min(start + PROGRAMS_PER_TRANSACTION, count)):
                time_us, version = first_us + index * 10**6 // COPIES_PER_SECOND, position.index - count + index + 1
                rows += copy_program(*templates[index % len(templates)], index, time_us, version)
            RecordTable(connection).write_rows(rows, rows[-1].version)
    for directory in (source, *others):
        for path in [*directory.glob("log-*"), *directory.glob(f"{RECORDS_FILE}-*")]:
            path.unlink()
        (directory / "snapshot").write_bytes(snapshot)
        if directory != source:
            shutil.copyfile(source / RECORDS_FILE, directory / RECORDS_FILE)
    print_record(added_count=count, database_mib=(source / RECORDS_FILE).stat().st_size // MIB)


async def sample_programs(session: aiohttp.ClientSession, cluster: ClusterHandle) -> list[dict]:
    """Return programs of random submission times."""

    async def find_program(before: float) -> dict | None:
        url = f"{cluster.urls[0]}/v1/programs?limit=1&before={before}"
        return next(iter(json.loads(await send_request(session, "GET", url, cluster.admin_token))["programs"]), None)

    last_time, span_s = (await find_program(time.time()))["submitted_at"], 1.0
    while await find_program(last_time - span_s):
        span_s *= 1.2
    programs = [await find_program(last_time + 1 - random.random() * span_s) for _ in range(LATENCY_SAMPLE_COUNT)]
    return list(filter(None, programs))


async def measure_latencies(session: aiohttp.ClientSession, cluster: ClusterHandle) -> None:
    """Time each kind of read, one request at a time, for programs that are drawn uniformly from all stored."""
    sample, tokens = await sample_programs(session, cluster), await issue_tokens(session, cluster)
    admin_token = cluster.admin_token
    requests = {
        "list_all": [(f"?limit=100&before={program['submitted_at']}", admin_token) for program in sample],
        "list_own": [("?limit=100", random.choice(tokens)) for _ in sample],
        "status": [(f"/{program['id']}", admin_token) for program in sample],
        "results": [(f"/{program['id']}/results", admin_token) for program in sample],
    }
    for name, targets in requests.items():
        latencies_ms = []
        for path, token in targets:
            started_s = time.monotonic()
            await send_request(session, "GET", f"{random.choice(cluster.urls)}/v1/programs{path}", token)
            latencies_ms.append((time.monotonic() - started_s) * 1e3)
        p50_ms, p99_ms, max_ms = np.percentile(latencies_ms, [50, 99, 100]).round(1).tolist()
        print_record(request=name, p50_ms=p50_ms, p99_ms=p99_ms, max_ms=max_ms)


def read_peak_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) // 1024


def measure_memory(cluster: ClusterHandle) -> None:
    """Print the largest resident set that a process of each role has had."""
    resident_mib = defaultdict(int)
    for node in cluster.list_nodes():
        resident_mib[node.role] = max(resident_mib[node.role], read_peak_mib(node.pid))
    print_record(peak_resident_mib=resident_mib)


def measure_disk(cluster: ClusterHandle) -> None:
    """Print the size of each replica's files on coordinator 0."""
    for node in cluster.list_nodes():
        if node.coordinator == 0 and node.is_voter is not None:
            sizes = {path.name: round(path.stat().st_size / MIB, 1) for path in Path(node.data_directory).iterdir()}
            print_record(node=node.name, file_mib=sizes)


def measure_restarts(cluster: ClusterHandle, role: str, is_disk_emptied: bool, count: int) -> None:
    """Time a follower from its start until it is a voter and has applied what its leader had applied."""
    nodes = [node for node in cluster.list_nodes() if node.role == role]
    follower = next(node for node in nodes if not node.is_leader)
    group = [node.name for node in nodes if node.name.rpartition("-")[0] == follower.name.rpartition("-")[0]]
    durations_s = []
    for _ in range(count):
        cluster.stop_node(follower.name)
        if is_disk_emptied:
            shutil.rmtree(follower.data_directory)
        target_index = max(status.applied_index for status in cluster.query_replicas(group).values())
        started_s = time.monotonic()
        cluster.start_node(follower.name)
        while True:
            status = cluster.query_replicas([follower.name]).get(follower.name)
            if status is not None and status.is_voter and status.applied_index >= target_index:
                break
            time.sleep(0.02 + (time.monotonic() - started_s) / 100)
        durations_s.append(round(time.monotonic() - started_s, 2))
    peak_mib = read_peak_mib(cluster.get_processes()[follower.name].pid)
    print_record(node=follower.name, is_disk_emptied=is_disk_emptied, restart_s=durations_s, peak_mib=peak_mib)


def measure_repair(cluster: ClusterHandle, rate: float, learner_core: int | None, round_count: int) -> None:
    """Replace a replica as a repair does. Compare the waits under load while its successor is stopped and runs."""
    old_name = cluster.layout.list_ledger_replicas(0)[-1]
    cluster.stop_node(old_name)
    shutil.rmtree(cluster.directory.get_node_directory(old_name))
    layout = fetch_map(cluster).layout.replace_replicas([old_name])
    learner = layout.list_ledger_replicas(0)[-1]
    with contextlib.suppress(QleaseError):
        request_change(cluster, "repair", lambda current: replace(current, layout=layout), ChangeWait(timeout_s=5))
    records_file, started_s = cluster.directory.get_node_directory(learner) / RECORDS_FILE, time.monotonic()
    command = [sys.executable, "-m", "qlease", "bench", "adjacent", "--json", "--url", ",".join(cluster.urls)]
    command += ["--rate", str(rate), "--duration", "40", "--warm-up", "4", "--max-operations", "4000"]
    for index in range(2 * round_count):
        if is_transferring := index % 2 == 1:
            cluster.start_node(learner)
            if learner_core is not None:
                os.sched_setaffinity(cluster.get_processes()[learner].pid, {learner_core})
        else:
            cluster.stop_node(learner)
        size, environment = records_file.stat().st_size, os.environ | {"QLEASE_TOKEN": cluster.admin_token}
        report = json.loads(subprocess.check_output([*command, "--seed", str(index // 2)], env=environment))
        received_mib = (records_file.stat().st_size - size) // MIB
        print_record(is_transferring=is_transferring, received_mib=received_mib, **report["waits"]["all"])
    while fetch_map(cluster).change is not None:
        time.sleep(1)
    print_record(elapsed_s=round(time.monotonic() - started_s))


async def expire_programs(session: aiohttp.ClientSession, cluster: ClusterHandle) -> None:
    """Set a retention period of 1 s until no program is stored, then remove it."""
    url, token, started_s = cluster.urls[0], cluster.admin_token, time.monotonic()
    await send_request(session, "PUT", f"{url}/v1/retention", token, json={"retention_s": 1})
    while json.loads(await send_request(session, "GET", f"{url}/v1/programs?limit=1", token))["programs"]:
        await asyncio.sleep(1)
    await send_request(session, "PUT", f"{url}/v1/retention", token, json={"retention_s": None})
    print_record(expiry_s=round(time.monotonic() - started_s))


async def archive_programs(session: aiohttp.ClientSession, cluster: ClusterHandle, archive_url: str) -> None:
    """Archive every program, and wait until the archive has not grown for a minute."""
    url, token, started_s = f"{cluster.urls[0]}/v1/archive", cluster.admin_token, time.monotonic()
    await send_request(session, "PUT", url, token, json={"url": archive_url, "after_s": 0})
    report, changed_s = None, started_s
    while time.monotonic() - changed_s < 60:
        await asyncio.sleep(5)
        if report != (report := json.loads(await send_request(session, "GET", url, token))):
            changed_s = time.monotonic()
            print_record(elapsed_s=round(changed_s - started_s), **report)


async def run_command(arguments: argparse.Namespace) -> None:
    cluster = open_cluster(arguments.data_directory)
    if arguments.command == "multiply":
        multiply_programs(cluster, arguments.count)
        return
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        if arguments.command == "fill":
            await fill_cluster(session, cluster, arguments.count, arguments.concurrency)
        elif arguments.command == "expire":
            await expire_programs(session, cluster)
        elif arguments.command == "repair":
            measure_repair(cluster, arguments.rate, arguments.learner_core, arguments.restarts)
        elif arguments.command == "archive":
            await archive_programs(session, cluster, arguments.url)
        else:
            await measure_latencies(session, cluster)
    measure_disk(cluster)
    if arguments.command == "measure":
        for role in ("ledger", "catalog"):
            for is_disk_emptied in (False, True):
                measure_restarts(cluster, role, is_disk_emptied, arguments.restarts)
    measure_memory(cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["fill", "multiply", "measure", "repair", "archive", "expire"])
    parser.add_argument("data_directory")
    parser.add_argument("--count", type=int, default=1000, help="programs that `fill` or `multiply` adds")
    parser.add_argument("--restarts", type=int, default=3, help="of each kind in `measure`, or rounds of `repair`")
    parser.add_argument("--rate", type=float, default=10, help="programs per second during `repair`")
    parser.add_argument("--learner-core", type=int, help="stands in for the spare host in `repair`")
    parser.add_argument("--url", help="the archive, for `archive`")
    parser.add_argument("--concurrency", type=int, default=160, help="unfinished programs during `fill`")
    asyncio.run(run_command(parser.parse_args()))


if __name__ == "__main__":
    main()
