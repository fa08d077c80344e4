"""Measures the shards under `service` in the simulator, with a one-core host for each node.

It prints the parts of a small program's wait that the shards cause, the leaders' messages and entries, and the CPU
time of the simulating machine for each role. With `--fail-leader` it also cuts the power of the shards' leaders.
"""

import argparse
import gc
import pickle
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from qlease.cluster.options import build_default_settings
from qlease.compiler.context import build_compile_context
from qlease.compiler.pipeline import compile_submission
from qlease.model.testbed import Testbed
from qlease.model.testbed_file import load_testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.layout import get_role
from qlease.protocol.node import Kind
from qlease.protocol.report_codec import decode_report
from qlease.verify.simulated_cluster import build_layout
from qlease.verify.simulated_goodput import create_cluster
from qlease.verify.simulation.simulator import Process
from qlease.workloads.service import ServiceStream

KIND_NAMES = {value: name.lower() for name, value in vars(Kind).items() if name.isupper()}
LOOP_STEP_S = 0.4
SAMPLE_INTERVAL_NS = 2 * MILLISECOND


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--testbed", default="large")
    parser.add_argument("--scale", type=float, default=0.23)
    parser.add_argument("--workers", type=int, default=21)
    parser.add_argument("--regions", type=int, default=4)
    parser.add_argument("--shards", type=int, default=13)
    parser.add_argument("--warm-up", type=float, default=4)
    parser.add_argument("--duration", type=float, default=2)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--slowdown", type=float, default=1.5, help="of the ledger's hosts, against this machine")
    parser.add_argument("--fail-leader", action="store_true")
    parser.add_argument("--cache", type=Path, help="a file for the compiled programs of these arguments")
    return parser.parse_args()


def compile_programs(arguments, layout):
    """Return each program's arrival time, user, whether it is small, and compilation. Loops are open."""
    if arguments.cache and arguments.cache.exists():
        return pickle.loads(arguments.cache.read_bytes())
    duration_s = arguments.warm_up + arguments.duration + 2 * arguments.fail_leader
    stream = ServiceStream(testbed=layout.testbed, scale=arguments.scale, seed=arguments.seed, duration_s=duration_s)
    testbed, context = Testbed(layout.testbed), build_compile_context(layout)
    programs = [
        (at_s, job.user, job.submission.name.startswith("small"), compile_submission(job.submission, testbed, context))
        for chain in stream.iterate_chains()
        for step, job in enumerate(chain)
        if (at_s := job.at_s + step * LOOP_STEP_S) < duration_s
    ]
    if arguments.cache:
        arguments.cache.write_bytes(pickle.dumps(programs))
    return programs


def measure_turns(cpu_ns, turn_counts, slowdown):
    """Count each node's turns and CPU time. A ledger replica's clock also advances by `slowdown` times that time."""
    run_turn, read_clock, charged_ns = Process._run_turn, Process.read_clock, 0

    def run_measured_turn(process):
        nonlocal charged_ns
        charged_ns = start_ns = time.thread_time_ns()
        local_ns = process.local_time_ns
        run_turn(process)
        charged_ns = 0
        cpu_ns[process.name] += time.thread_time_ns() - start_ns
        turn_counts[process.name] += process.local_time_ns != local_ns

    def read_charged_clock(process):
        nonlocal charged_ns
        if charged_ns and process.host.costs.report_byte_ns:
            previous_ns, charged_ns = charged_ns, time.thread_time_ns()
            process.local_time_ns += round(slowdown * (charged_ns - previous_ns))
        return read_clock(process)

    Process._run_turn, Process.read_clock = run_measured_turn, read_charged_clock


def count_messages(leaders, counts, byte_counts):
    def count_message(source, destination, payload):
        if source in leaders or destination in leaders:
            name = KIND_NAMES[payload[0]] + (" out" if source in leaders else " in")
            if payload[0] == Kind.REPORT and not ((report := decode_report(payload)).rows or report.local_groups):
                name = "empty " + name
            elif payload[0] in (Kind.REQUEST, Kind.RESPONSE):
                name += " (" + get_role(destination if source in leaders else source) + ")"
            counts[name] += 1
            byte_counts[name] += len(payload)
        return payload

    return count_message


def format_quantiles(values_ms):
    return " / ".join(f"{value:.0f}" for value in np.percentile(values_ms or [0], (50, 90, 99))) + " ms"


def print_waits(cluster, arrivals_ns, start_ns, end_ns):
    """Log time is the simulator's wall clock, to within the latency."""
    origin_s, parts = cluster.simulator.hosts["worker-0"].process.read_wall_clock() / SECOND, defaultdict(list)
    origin_s -= cluster.simulator.hosts["worker-0"].process.local_time_ns / SECOND
    jobs = [job for job, at_ns in arrivals_ns.items() if start_ns <= at_ns < end_ns and job.is_done and job.status]
    tasks = {job: [] for job in jobs}

    async def read_results(job):
        tasks[job] += await job.fetch_results()

    for job in jobs:
        cluster.client.start_task(read_results(job))
    cluster.simulator.wait_until(lambda: all(tasks.values()), SECOND, 10 * MILLISECOND)
    for job, results in tasks.items():
        status, times_s = job.status, [result.finished_at for result in results]
        commit_s = status.operations_finished_at
        times_s = (origin_s + arrivals_ns[job] / SECOND, status.submitted_at, min(times_s), max(times_s), commit_s)
        names = ("arrival to creation", "to the first result", "to the last", "to its entry", "to the counts' entry")
        for name, duration_s in zip(names, np.diff([*times_s, status.finished_at]), strict=True):
            parts[name].append(1000 * duration_s)
        parts["in all"].append(1000 * (status.finished_at - times_s[0]))
    print(f"{len(jobs)} small programs, median / 90% / 99%:")
    for name, values_ms in parts.items():
        print(f"  {name}: {format_quantiles(values_ms)}")


def measure_failover(cluster):
    """Cut the power of every shard's leader, and print for how long the runs that had results commit no more."""
    simulator, start_ns, first_records = cluster.simulator, cluster.time_ns, {}
    for leader in list(map(cluster.find_leader, cluster.groups[1:])):
        state = simulator.get_node(leader).state
        for record in (program.record for program in state.live_runs.values()):
            if record.progress_us > max(state.record.time_us - 200_000, record.runs[record.run].started_us):
                first_records[record.program_id] = record.rollback_count
        cluster.crash_node(leader)
    elections_ms, gaps_ms, rollback_counts, term_starts_us = {}, {}, {}, {}
    while cluster.time_ns < start_ns + 3 * SECOND // 2:
        simulator.run_for(SAMPLE_INTERVAL_NS)
        elapsed_ms = (cluster.time_ns - start_ns) / MILLISECOND
        for leader in filter(None, map(cluster.find_leader, cluster.groups[1:])):
            elections_ms.setdefault(leader, elapsed_ms)
            shard_record = simulator.get_node(leader).state.record
            term_start_us = term_starts_us.setdefault(leader, shard_record.time_us)
            for program_id in first_records.keys() & shard_record.programs.keys():
                record = shard_record.programs[program_id]
                rollback_counts[program_id] = record.rollback_count - first_records[program_id]
                if record.progress_us > term_start_us and not rollback_counts[program_id]:
                    gaps_ms.setdefault(program_id, elapsed_ms)
    print(f"failover: {len(elections_ms)} leaders after {format_quantiles(list(elections_ms.values()))}")
    print(f"  {len(gaps_ms)} of {len(first_records)} runs resumed after {format_quantiles(list(gaps_ms.values()))}")
    print(f"  {sum(rollback_counts.values())} of them rolled back")


def main():
    arguments = parse_arguments()
    gc.disable()
    settings = build_default_settings(spec := load_testbed(arguments.testbed))
    fields = {"shard_count": arguments.shards, "relay_count": 4, "has_regional_schedulers": True, "settings": settings}
    layout = build_layout(spec, arguments.workers, True, arguments.regions, **fields)
    programs, cpu_ns, turn_counts = compile_programs(arguments, layout), Counter(), Counter()
    measure_turns(cpu_ns, turn_counts, arguments.slowdown)
    cluster = create_cluster(layout, arguments.seed, 1000, has_one_core_hosts=True)
    origin_ns, hosts, arrivals_ns = cluster.time_ns, cluster.simulator.hosts, {}
    for at_s, user, is_small, program in programs:
        job = cluster.submit(program, user, at_ns=(at_ns := origin_ns + round(at_s * SECOND)))
        if is_small:
            arrivals_ns[job] = at_ns
    cluster.run_until(start_ns := origin_ns + round(arguments.warm_up * SECOND))
    leaders = {name: cluster.simulator.get_node(name) for name in map(cluster.find_leader, cluster.groups[1:])}

    def read_counters():
        counters = sum((Counter(node.state.count_events()) for node in leaders.values()), Counter())
        counters["entries"] = sum(node.replica.applied_index for node in leaders.values())
        counters.update({(name, "busy"): hosts[name].core.busy_ns for name in leaders})
        counters.update({name: host.sent_frame_count for name, host in hosts.items()})
        return counters

    first, counts, byte_counts = read_counters(), Counter(), Counter()
    cluster.simulator.interceptor = count_messages(leaders, counts, byte_counts)
    cpu_ns.clear(), turn_counts.clear()
    cluster.run_until(end_ns := start_ns + round(arguments.duration * SECOND))
    cluster.simulator.interceptor, counters, duration_s = None, read_counters() - first, arguments.duration
    print(f"{counters['remote_operations'] / duration_s:,.0f} operations/s, {counters['rollbacks']} rollbacks")
    run_count, divisor = sum(len(node.state.live_runs) for node in leaders.values()), duration_s * len(leaders)
    print(f"for each leader: {run_count / len(leaders):.0f} runs, {counters['entries'] / divisor:.0f} entries/s")
    print(f"  {sum(counters[name, 'busy'] for name in leaders) / divisor / SECOND:.0%} busy")
    for name, count in counts.most_common():
        print(f"  {name}: {count / divisor:.0f}/s, {byte_counts[name] / divisor / 1000:.0f} kB/s")
    roles = {
        "leader": list(leaders),
        "follower": [name for name in hosts if get_role(name) == "ledger" and name not in leaders],
        "backbone": ["worker-0"],
        "controller": [f"worker-{index}" for index in layout.regional_controllers],
        "executor": [f"worker-{index}" for index in set(layout.processor_workers)],
    }
    for role, names in roles.items():
        if not names:
            continue
        cores, turns, frames = (
            sum(item[name] for name in names) / len(names) for item in (cpu_ns, turn_counts, counters)
        )
        print(f"{role}: {cores / duration_s / SECOND:.3f} cores, {turns / duration_s:.0f} turns/s, ", end="")
        print(f"{frames / duration_s:.0f} frames/s sent")
    if arguments.fail_leader:
        measure_failover(cluster)
    print_waits(cluster, arrivals_ns, start_ns - SECOND // 2, end_ns - SECOND * 3 // 4)


if __name__ == "__main__":
    main()
