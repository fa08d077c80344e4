"""Prints what open dashboards cost a running cluster, in phases without and with them.

    python benchmarks/dashboards.py DATA_DIR [--dashboards 300] [--concurrency 4] [--gates 1] [--seconds 8]

Each dashboard has its own user, and sends the requests of the real page. A closed loop of Bell circuits runs beside
them, for users that are drawn by Zipf's law. Each has an odd number of remote `--gates`. The CPU time is that of the
cluster's nodes without their process pools.
"""

import argparse
import asyncio
import itertools
import secrets
import time
from collections import Counter
from pathlib import Path
from random import Random

import numpy as np
import psutil
import uvloop

from qlease.benchmark.dashboards import poll_dashboard
from qlease.benchmark.gateways import Endpoint, GatewayGroup, cancel_tasks, open_gateways
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.handle import ClusterHandle
from qlease.model.program import ProgramStatus, Submission

WARM_UP_S = 6


async def run_programs(gateways: GatewayGroup, tokens: list[str], gate_count: int, finished_ids: list[str]) -> None:
    bell = Submission("H 0\n" + "CX 0 1\n" * gate_count + "M 0 1", partition=(0, 1), ideal=True)
    random, weights = Random(), list(itertools.accumulate(1 / rank for rank in range(1, len(tokens) + 1)))
    while True:
        (token,) = random.choices(tokens, cum_weights=weights)
        status = await gateways.call("POST", "/v1/programs", token, ProgramStatus, bell)
        status = await gateways.call("GET", f"/v1/programs/{status.id}?wait_s=60", token, ProgramStatus)
        assert set(status.counts or ()) == {"00", "11"}, status
        finished_ids.append(status.id)


def read_cpu_times(processes: list[tuple[str, psutil.Process]]) -> Counter[str]:
    times: Counter[str] = Counter()
    for role, process in processes:
        times[role] += sum(process.cpu_times()[:2])
    return times


async def measure_phases(cluster: ClusterHandle, arguments: argparse.Namespace) -> None:
    processes = [(node.role, psutil.Process(node.pid)) for node in cluster.list_nodes() if node.pid]
    async with open_gateways(Endpoint(cluster.urls, cluster.admin_token, None)) as gateways:
        bodies = ({"name": secrets.token_hex(8)} for _ in range(arguments.dashboards))
        tokens = [
            (await gateways.call("POST", "/v1/users", cluster.admin_token, dict, body))["token"] for body in bodies
        ]
        finished_ids: list[str] = []
        loops = (run_programs(gateways, tokens, arguments.gates, finished_ids) for _ in range(arguments.concurrency))
        load = list(map(asyncio.create_task, loops))
        for count in (0, arguments.dashboards) * arguments.repeats:
            refreshes_s: list[float] = []
            polls = (poll_dashboard(gateways, tokens[i], i / count, refreshes_s.append) for i in range(count))
            tasks = list(map(asyncio.create_task, polls))
            await asyncio.sleep(min(WARM_UP_S, arguments.seconds))
            finished_ids.clear(), refreshes_s.clear()
            first_times, started_at = read_cpu_times(processes), time.monotonic()
            await asyncio.sleep(arguments.seconds)
            times, span_s = read_cpu_times(processes) - first_times, time.monotonic() - started_at
            p50, p99 = np.percentile(refreshes_s or [0], [50, 99], method="higher")
            cores = ", ".join(f"{role} {times[role] / span_s:.2f}" for role in ("gateway", "ledger", "catalog"))
            print(
                f"{count} dashboards: {len(finished_ids) / span_s:.1f} programs/s; {len(refreshes_s) / span_s:.0f} "
                f"refreshes/s, p50 {p50:.2f} s, p99 {p99:.2f} s; cores: {cores}",
                flush=True,
            )
            await cancel_tasks(tasks)
        await cancel_tasks(load)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    for name, default in (("dashboards", 300), ("concurrency", 4), ("gates", 1), ("seconds", 8), ("repeats", 3)):
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    uvloop.run(measure_phases(ClusterHandle(ClusterDirectory(arguments.data_directory)), arguments))


if __name__ == "__main__":
    main()
