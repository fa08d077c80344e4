"""Measures how the number of stored programs affects a running cluster on this machine.

    python benchmarks/storage.py fill DATA_DIRECTORY --count 1000
    python benchmarks/storage.py measure DATA_DIRECTORY
    python benchmarks/storage.py expire DATA_DIRECTORY

`measure` restarts one ledger replica and empties its directory, and `expire` deletes every finished program, so use a
cluster that holds nothing of value. Each command prints JSON lines.
"""

import argparse
import asyncio
import json
import os
import random
import shutil
import time
from collections import defaultdict
from pathlib import Path

import aiohttp
import numpy as np
import psutil

from qlease.cluster.launcher import ClusterHandle, open_cluster

USER_COUNT = 300
# One program in this many has 20,000 operations. The others have 20.
LARGE_PROGRAM_INTERVAL = 1000
# One program in this many is sampled. The others record timing only, which fills the cluster faster.
SAMPLED_PROGRAM_INTERVAL = 5
QUBIT_COUNT = 8
LATENCY_SAMPLE_COUNT = 500
RESTART_COUNT = 3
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


async def list_all_programs(session: aiohttp.ClientSession, cluster: ClusterHandle) -> list[dict]:
    programs, query = [], "limit=1000"
    while True:
        body = await send_request(session, "GET", f"{cluster.urls[0]}/v1/programs?{query}", cluster.admin_token)
        if not (page := json.loads(body)["programs"]):
            return programs
        programs += page
        query = f"limit=1000&before={page[-1]['submitted_at']}"


async def measure_latencies(session: aiohttp.ClientSession, cluster: ClusterHandle) -> None:
    """Time each kind of read, one request at a time, for programs that are drawn uniformly from all stored."""
    programs, tokens = await list_all_programs(session, cluster), await issue_tokens(session, cluster)
    print_record(stored_count=len(programs), operation_count=sum(program["operation_count"] for program in programs))
    sample = random.choices(programs, k=LATENCY_SAMPLE_COUNT)
    large = random.choices([program for program in programs if program["operation_count"] >= 20_000], k=30)
    admin_token = cluster.admin_token
    requests = {
        "list_all": [(f"?limit=100&before={program['submitted_at']}", admin_token) for program in sample],
        "list_own": [("?limit=100", random.choice(tokens)) for _ in sample],
        "status": [(f"/{program['id']}", admin_token) for program in sample],
        "results": [(f"/{program['id']}/results", admin_token) for program in sample],
        "results_20000": [(f"/{program['id']}/results", admin_token) for program in large],
    }
    for name, targets in requests.items():
        latencies_ms = []
        for path, token in targets:
            started_s = time.monotonic()
            await send_request(session, "GET", f"{random.choice(cluster.urls)}/v1/programs{path}", token)
            latencies_ms.append((time.monotonic() - started_s) * 1e3)
        p50_ms, p99_ms, max_ms = np.percentile(latencies_ms, [50, 99, 100]).round(1).tolist()
        print_record(request=name, p50_ms=p50_ms, p99_ms=p99_ms, max_ms=max_ms)


def measure_memory(cluster: ClusterHandle) -> None:
    """Print the largest resident set of each role."""
    resident_mib = defaultdict(int)
    for node in cluster.list_nodes():
        resident_mib[node.role] = max(resident_mib[node.role], psutil.Process(node.pid).memory_info().rss // MIB)
    print_record(resident_mib=resident_mib)


def measure_disk(cluster: ClusterHandle) -> None:
    """Print the size of each replica's files on coordinator 0."""
    for node in cluster.list_nodes():
        if node.coordinator == 0 and node.is_voter is not None:
            sizes = {path.name: round(path.stat().st_size / MIB, 1) for path in Path(node.data_directory).iterdir()}
            print_record(node=node.name, file_mib=sizes)


def measure_restarts(cluster: ClusterHandle, role: str, is_disk_emptied: bool) -> None:
    """Time a follower from its start until it is a voter and has applied what its leader had applied."""
    nodes = [node for node in cluster.list_nodes() if node.role == role]
    follower = next(node for node in nodes if not node.is_leader)
    group = [node.name for node in nodes if node.name.rpartition("-")[0] == follower.name.rpartition("-")[0]]
    durations_s = []
    for _ in range(RESTART_COUNT):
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
            time.sleep(0.02)
        durations_s.append(round(time.monotonic() - started_s, 2))
    resident_mib = psutil.Process(cluster.get_processes()[follower.name].pid).memory_info().rss // MIB
    print_record(node=follower.name, is_disk_emptied=is_disk_emptied, restart_s=durations_s, resident_mib=resident_mib)


async def expire_programs(session: aiohttp.ClientSession, cluster: ClusterHandle) -> None:
    """Set a retention period of 1 s until no program is stored, then remove it."""
    url, token, started_s = cluster.urls[0], cluster.admin_token, time.monotonic()
    await send_request(session, "PUT", f"{url}/v1/retention", token, json={"retention_s": 1})
    while json.loads(await send_request(session, "GET", f"{url}/v1/programs?limit=1", token))["programs"]:
        await asyncio.sleep(1)
    await send_request(session, "PUT", f"{url}/v1/retention", token, json={"retention_s": None})
    print_record(expiry_s=round(time.monotonic() - started_s))


async def run_command(arguments: argparse.Namespace) -> None:
    cluster = open_cluster(arguments.data_directory)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        if arguments.command == "fill":
            await fill_cluster(session, cluster, arguments.count, arguments.concurrency)
        elif arguments.command == "expire":
            await expire_programs(session, cluster)
        else:
            measure_memory(cluster)
            await measure_latencies(session, cluster)
    measure_disk(cluster)
    if arguments.command == "measure":
        for role in ("ledger", "catalog"):
            for is_disk_emptied in (False, True):
                measure_restarts(cluster, role, is_disk_emptied)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["fill", "measure", "expire"])
    parser.add_argument("data_directory")
    parser.add_argument("--count", type=int, default=1000, help="programs that `fill` adds")
    parser.add_argument("--concurrency", type=int, default=160, help="unfinished programs during `fill`")
    asyncio.run(run_command(parser.parse_args()))


if __name__ == "__main__":
    main()
