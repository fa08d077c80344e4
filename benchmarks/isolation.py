"""Measures what one heavy user does to another, on a new local cluster for each scenario.

The other user submits ten Bell circuits a second, and one chain of remote gates whose pairs it polls. A scenario passes
if every Bell circuit is accepted, their p99 until the counts is at most 1 s, no replica's term changes, every final
state is readable within 1 s of its pair's expiry, and no program of another user rolls back.

Usage: python benchmarks/isolation.py [--scale 10] [--rate PROGRAMS_PER_S] [SCENARIO ...]
"""

import argparse
import asyncio
import json
import multiprocessing
import shutil
import sys
import tempfile
import time
from asyncio.subprocess import DEVNULL, PIPE
from pathlib import Path

import numpy as np
import uvloop
from heavy_users import FINAL_STATES, QASM_HEADER, SCENARIOS, HttpUser, open_session, run_heavy_user

from qlease.benchmark.generators import raise_open_file_limit
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.model.testbed import BUILT_IN_TESTBEDS

BELL = {"source": f"{QASM_HEADER} qubit[2] q; bit[2] c; h q[0]; cx q[0], q[1]; c = measure q;", "partition": [0, 1]}
CHAIN = {
    "source": f"{QASM_HEADER} qubit[2] q; for int i in [1:100] {{ cx q[0], q[1]; t q; h q; }}",
    "partition": [0, 1],
}
BELL_INTERVAL_S, CHAIN_INTERVAL_S, POLL_INTERVAL_S = 0.1, 1.0, 0.1
MAX_TURNAROUND_S = FINALITY_LIMIT_S = 1.0
PROGRAM_TIMEOUT_S = 60.0
PHASE_ENDS = {"submit": "submitted_at", "queue": "started_at", "run": "operations_finished_at", "sample": "finished_at"}


async def time_bell_circuit(user):
    """Return the time until the counts, which is infinite for a refusal or a timeout, rollbacks and phases."""
    started_at = time.time()
    try:
        program = await asyncio.wait_for(user.run_program(BELL), PROGRAM_TIMEOUT_S)
    except TimeoutError:
        program = None
    if program is None or program["state"] != "completed":
        return float("inf"), 0, {}
    if program["counts"].get("00", 0) + program["counts"].get("11", 0) < 0.5 * program["shots"]:
        raise AssertionError(f"a Bell circuit has the counts {program['counts']}")
    times = [started_at, *(program[field] for field in PHASE_ENDS.values()), time.time()]
    phases_s = dict(zip([*PHASE_ENDS, "response"], np.diff(times).round(2).tolist(), strict=True))
    return times[-1] - started_at, program["rollback_count"], phases_s


async def watch_pairs(user):
    """Return, for each pair of a chain, how long after its expiry a response first had its final state."""
    program, delays_s = await user.submit_program(CHAIN | {"shots": 0}), {}
    if program is None:
        return [], 0
    path, deadline = f"/v1/programs/{program['id']}", time.monotonic() + PROGRAM_TIMEOUT_S
    while program.get("state") not in FINAL_STATES and time.monotonic() < deadline:
        await asyncio.sleep(POLL_INTERVAL_S)
        program = await user.fetch_json("GET", path)
        async with user.send_request("GET", f"{path}/pairs") as response:
            pairs = list(map(json.loads, (await response.read()).splitlines())) if response.ok else []
        for pair in pairs:
            if pair["state"] != "live":
                delays_s.setdefault(pair["id"], time.time() - pair["expires_at"])
    return list(delays_s.values()), program.get("rollback_count", 0)


async def run_periodically(action, interval_s, duration_s):
    tasks, started_at = [], time.monotonic()
    for index in range(round(duration_s / interval_s)):
        await asyncio.sleep(started_at + index * interval_s - time.monotonic())
        tasks.append(asyncio.create_task(action()))
    return await asyncio.gather(*tasks)


async def read_terms(admin):
    replicas = (await admin.fetch_json("GET", "/v1/cluster"))["replicas"]
    terms = {}
    for replica in replicas:
        group = (replica["role"], replica["shard"])
        terms[group] = max(terms.get(group, 0), replica["term"] or 0)
    return terms


async def start_background_load(cluster, admin, options):
    """Start `qlease bench adjacent` at `options.rate`, and return its process once its programs run."""
    arguments = ["--rate", options.rate, "--duration", options.duration + 4, "--warm-up", 3, "--no-drain", "--json"]
    arguments += ["--url", ",".join(cluster.urls), "--check-streams", 0, "--testbed", options.testbed]
    environment = {"QLEASE_TOKEN": cluster.admin_token}
    process = await asyncio.create_subprocess_exec(
        sys.executable,
        "-m",
        "qlease",
        "bench",
        "adjacent",
        *map(str, arguments),
        env=environment,
        stdout=PIPE,
        stderr=DEVNULL,
    )
    while process.returncode is None and (await admin.fetch_json("GET", "/v1/cluster"))["running_count"] < 2:
        await asyncio.sleep(0.2)
    await asyncio.sleep(3)
    return process


async def replace_disks(cluster, delay_s):
    """Restart the last-ranked replica of each shard with an empty directory, so that it catches up under the load."""
    await asyncio.sleep(delay_s)
    names = [cluster.layout.rank_ledger_replicas(shard)[-1] for shard in range(cluster.layout.shard_count)]
    for name in names:
        await asyncio.to_thread(cluster.stop_node, name)
        await asyncio.to_thread(shutil.rmtree, cluster.directory.get_node_directory(name))
        await asyncio.to_thread(cluster.start_node, name)
    await asyncio.to_thread(cluster.wait_until_ready, names)


def run_heavy_process(*arguments):
    raise_open_file_limit()
    uvloop.run(run_heavy_user(*arguments))


async def measure_scenario(cluster, scenario, options):
    async with open_session() as session:
        admin = HttpUser(session, cluster.urls, cluster.admin_token)
        tokens = [(await admin.fetch_json("POST", "/v1/users", {"name": name}))["token"] for name in ("heavy", "light")]
        user, context = HttpUser(session, cluster.urls, tokens[1]), multiprocessing.get_context("spawn")
        connection, child_connection = context.Pipe()
        arguments = (cluster.urls, tokens[0], scenario, options.scale, child_connection)
        heavy_process = context.Process(target=run_heavy_process, args=arguments, daemon=True)
        heavy_process.start()
        child_connection.close()
        # Each gateway's compilers and samplers have started, and leaders have moved to their preferred replicas.
        await asyncio.gather(asyncio.sleep(5), *(user.run_program(BELL) for _ in range(2 * len(cluster.urls))))
        await asyncio.to_thread(connection.recv)
        background = await start_background_load(cluster, admin, options) if options.rate else None
        first_terms, started_at = await read_terms(admin), time.monotonic()
        user.outcomes.clear()
        connection.send("start")
        bells, chains, _ = await asyncio.gather(
            run_periodically(lambda: time_bell_circuit(user), BELL_INTERVAL_S, options.duration),
            run_periodically(lambda: watch_pairs(user), CHAIN_INTERVAL_S, options.duration),
            replace_disks(cluster, 0.6 * options.duration) if options.replace_disks else asyncio.sleep(0),
        )
        last_terms = await read_terms(admin)
        steps = await admin.fetch_json("GET", f"/v1/cluster/steps?window_s={time.monotonic() - started_at - 1}")
        connection.send("stop")
        heavy_outcomes = await asyncio.to_thread(connection.recv)
        report = json.loads((await background.communicate())[0]) if background else {}
    turnarounds_s = [turnaround_s for turnaround_s, _, _ in bells]
    delays_s = [delay_s for delays_s, _ in chains for delay_s in delays_s]
    return {
        "scenario": scenario,
        "scale": options.scale,
        "bell_s": {str(rank): np.percentile(turnarounds_s, rank, method="higher") for rank in (50, 99, 100)},
        "slowest_bell_phases_s": max(bells, key=lambda bell: bell[0])[2],
        "elections": sum(last_terms[group] - term for group, term in first_terms.items()),
        "final_state_count": len(delays_s),
        "late_final_state_count": sum(delay_s > FINALITY_LIMIT_S for delay_s in delays_s),
        "max_final_state_delay_s": max(delays_s, default=float("inf")),
        "rollbacks": sum(item[1] for item in bells + chains) + report.get("rollback_count", 0),
        "longest_steps": steps,
        "light_user": dict(user.outcomes),
        "heavy_user": heavy_outcomes,
        "background": {key: report[key] for key in ("goodput", "state_counts", "is_correct") if key in report},
    }


def has_passed(result):
    fault_count = result["elections"] + result["late_final_state_count"] + result["rollbacks"]
    is_served = result["bell_s"]["99"] <= MAX_TURNAROUND_S and result["bell_s"]["100"] < float("inf")
    return is_served and result["final_state_count"] > 0 and not fault_count


def print_result(result):
    bell_s = " / ".join(f"{value:.2f}" for value in result["bell_s"].values())
    steps = (
        f"{role} {1e3 * step['cpu_s']:.0f}/{1e3 * step['delay_s']:.0f}"
        for role, step in result["longest_steps"].items()
    )
    print(
        f"{'pass' if has_passed(result) else 'FAIL'} {result['scenario']} x{result['scale']}: "
        f"Bell p50 / p99 / max {bell_s} s; {result['elections']} elections; {result['rollbacks']} rollbacks; "
        f"{result['late_final_state_count']} of {result['final_state_count']} final states late, "
        f"at most {result['max_final_state_delay_s']:.2f} s after expiry",
        f"slowest Bell circuit: {result['slowest_bell_phases_s']}",
        f"longest step, CPU/delay in ms: {', '.join(steps)}",
        f"heavy user {result['heavy_user']}; light user {result['light_user']}; background {result['background']}",
        sep="\n     ",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=f"of {', '.join(SCENARIOS)} [all]")
    parser.add_argument("--scale", type=int, default=1, help="multiplies the heavy user's programs or downloads")
    parser.add_argument(
        "--rate", type=float, default=0, help="background programs per second, such as 70%% of the peak"
    )
    parser.add_argument("--duration", type=float, default=20, help="seconds for each scenario")
    parser.add_argument("--replace-disks", action="store_true", help="make a replica of each shard catch up meanwhile")
    parser.add_argument("--testbed", choices=BUILT_IN_TESTBEDS, default="reference")
    parser.add_argument("--data-dir", type=Path, help="keep each scenario's cluster, with its logs, in a subdirectory")
    parser.add_argument("--output", type=Path, help="append each result to this file as a line of JSON")
    options, results = parser.parse_args(), []
    if unknown := set(options.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown))}")
    raise_open_file_limit()
    for scenario in options.scenarios or SCENARIOS:
        with tempfile.TemporaryDirectory(prefix="qlease-isolation-") as directory:
            cluster_options = ClusterOptions(testbed=BUILT_IN_TESTBEDS[options.testbed], is_owned=True)
            with start_cluster(Path(options.data_dir or directory) / scenario, cluster_options) as cluster:
                results.append(uvloop.run(measure_scenario(cluster, scenario, options)))
        print_result(results[-1])
        if options.output is not None:
            with options.output.open("a") as file:
                print(json.dumps(results[-1]), file=file)
    return 0 if all(map(has_passed, results)) else 1


if __name__ == "__main__":
    sys.exit(main())
