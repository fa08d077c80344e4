"""Runs a fixed list of faults or changes under recorded load, checks the record, and prints how long clients waited.

    python -m tests.promises.changes.release_check peak|changes NEW_DIRECTORY [--seed 1] [--step NAME]

`peak` fails the hosts and leaders of five coordinators while `qlease bench adjacent` makes over 50,000 reservations/s,
which needs about 8 cores. It ends with an overload, and with 200 programs on crossing routes. `changes` makes each
change of a cluster once, without a fault. Run both under `.ci/with_s3_server.py`, so that they have an archive.
The exit status is 1 on a violation. Waits are only reported.
"""

import argparse
import contextlib
import itertools
import json
import os
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import NamedTuple

from qlease.model.errors import QleaseError
from qlease.model.testbed import BUILT_IN_TESTBEDS
from tests.cluster.harness import QLEASE_COMMAND
from tests.promises.changes.campaign import CHANGES, REPAIR_AFTER_S, Campaign, LivenessError, print_report
from tests.promises.changes.pause_probe import list_longest_waits_s, measure_waits
from tests.promises.checker import Violation

FAULT_DURATION_S = 3
SETTLING_S = 3
RATE_WINDOW_S = 2
# Waits that begin later after a fault belong to the return of the failed node.
ONSET_S = 1.0
MIN_ON_TIME_SHARE = 0.999
MIN_CONSUMED_SHARE = 0.95
PEAK_STEP_S = 12
WORKER_CORE_COUNT = 2


class Interval(NamedTuple):
    name: str
    start: float
    end: float


class ReleaseCheck(Campaign):
    """Each of `STEPS` is a change of the campaign, or names a method `run_NAME`."""

    STEPS = ("settings", "testbed", "shards", "workers", "coordinators", "repair", "upgrade", "coordinators")
    PROBE_COUNT = 4

    def __init__(self, options):
        super().__init__(options)
        self.step_names = options.step or self.STEPS
        self.intervals, self.waits, self.reservation_counts = [], [], []

    @contextlib.contextmanager
    def measure_interval(self, name):
        self.log(name)
        started_at = time.time()
        yield
        self.wait_until_settled()
        time.sleep(SETTLING_S)
        self.intervals.append(Interval(name, started_at, time.time()))

    def sample_reservations(self, stop_event):
        with self.connect() as client:
            while not stop_event.wait(0.25):
                with contextlib.suppress(QleaseError):
                    count = client.get_cluster_status()["counters"].get("reservations", 0)
                    self.reservation_counts.append((time.time(), count))

    def compute_reservation_rate(self, end):
        samples = [sample for sample in self.reservation_counts if end - RATE_WINDOW_S <= sample[0] <= end]
        return (samples[-1][1] - samples[0][1]) / (samples[-1][0] - samples[0][0]) if len(samples) > 1 else 0

    def run_turns(self, executor, load):
        cluster, links, stop_event = self.deployment.open_plan(), self.testbed.links, threading.Event()
        executor.submit(self.sample_reservations, stop_event)
        probed_links = links[:: len(links) // self.PROBE_COUNT][: self.PROBE_COUNT]
        try:
            with measure_waits(cluster.urls, cluster.admin_token, probed_links) as self.waits:
                self.run_steps()
        finally:
            stop_event.set()

    def run_steps(self):
        time.sleep(SETTLING_S)
        with self.measure_interval("nothing"):
            pass
        for name in self.step_names:
            self.run_step(name)

    def run_step(self, name):
        """A change's preparation adds the hosts that it needs, and for a repair waits until that has begun."""
        if name not in CHANGES:
            getattr(self, f"run_{name}")()
            return
        with self.measure_interval(name):
            getattr(self, f"prepare_{name}")()()
        self.deployment.stop_hosts(self.dead_hosts.intersection(self.deployment.supervisors))

    def print_intervals(self):
        """A stream's first gap includes its client's timeout of 3 s if its gateway has failed silently."""
        print("| Step | Reservations/s | Duration, s | First gaps of the streams | Longest gap | Bell circuit |")
        for name, start, end in self.intervals:
            waits = [wait for wait in self.waits if start < wait.end <= end]
            columns = (
                list_longest_waits_s(wait for wait in waits if wait.link and wait.start < start + ONSET_S),
                list_longest_waits_s(wait for wait in waits if wait.link)[-1:],
                list_longest_waits_s(wait for wait in waits if not wait.link),
            )
            text = " | ".join(" ".join(f"{wait_s:.2f}" for wait_s in column) for column in columns)
            print(f"| {name} | {self.compute_reservation_rate(start):,.0f} | {end - start - SETTLING_S:.0f} | {text} |")


class PeakCheck(ReleaseCheck):
    STEPS = ("kill_leader", "pause_leader", "kill_coordinator", "cut_off_coordinator", "kill_leader")
    STEPS += ("kill_executor", "kill_controller", "pause_executor", "cut_off_controller", "kill_two_coordinators")
    STEPS += ("overload", "crossing_programs")
    PROBE_COUNT = 8

    def __init__(self, options):
        super().__init__(options)
        self.testbed, self.shards = BUILT_IN_TESTBEDS["reference"], itertools.cycle(range(2))

    def write_inventory(self, path):
        """Each coordinator has one host, and so has each worker and the spare.

        With enough cores the workers have their own, where their real-time priority preempts no replica.
        """
        hosts = list(itertools.islice(self.deployment.unused_hosts, 9))
        if len(cores := sorted(os.sched_getaffinity(0))) >= 5 * WORKER_CORE_COUNT:
            host_cores = [cores[WORKER_CORE_COUNT:]] * 5 + [cores[:WORKER_CORE_COUNT]] * 4
            self.deployment.cores_by_host = dict(zip(hosts, host_cores, strict=True))
        tables = [f'hosts = ["{host}"]\ncores = 4\ncoordinator = {index}' for index, host in enumerate(hosts[:5])]
        tables.append(f"hosts = {json.dumps(hosts[5:])}\ncores = 1")
        path.write_text("".join(f"[[groups]]\n{table}\nmemory_gib = 8\n" for table in tables))
        return hosts

    def list_plan_options(self):
        sizes = {"coordinators": 5, "shards": 2, "workers": 3, "spares": 1, "gateways": 1, "relays": 1, "samplers": 1}
        return [f"--set=repair_after_s={REPAIR_AFTER_S}", *(f"--{name}={count}" for name, count in sizes.items())]

    @contextlib.contextmanager
    def run_benchmark(self, workload, *options):
        """Yield once the load has begun. The dictionary has the benchmark's report after the block."""
        cluster, path, report = self.deployment.open_plan(), self.deployment.root / f"{workload}.json", {}
        environment = self.deployment.build_environment(None) | {"QLEASE_TOKEN": cluster.admin_token}
        arguments = ["bench", workload, "--url", ",".join(cluster.urls), "--seed", self.options.seed, *options]
        command = [*QLEASE_COMMAND, *map(str, arguments), "--check-streams", "0.01", "--json"]
        with path.open("w") as file, subprocess.Popen(command, env=environment, stdout=file) as process:
            try:
                self.wait_until(lambda: self.compute_reservation_rate(time.time()) < 5000 and "no load has begun")
                yield report
                process.wait()
            finally:
                process.kill()
        if not path.read_text():
            raise LivenessError(f"`bench {workload}` has exited with status {process.returncode} and no report")
        report |= json.loads(path.read_text())
        fields = ("goodput", "state_counts", "refusal_counts", "on_time_share", "consumed_share", "rollback_count")
        self.log(f"{workload}: { {field: report[field] for field in (*fields, 'checks')} }")
        if process.returncode:
            self.violations.append(Violation("P6", "bench", workload, str(report["checks"])))

    def run_steps(self):
        has_crossing_programs = "crossing_programs" in self.step_names
        self.step_names = [name for name in self.step_names if name != "crossing_programs"]
        duration_s = self.options.duration or PEAK_STEP_S * (len(self.step_names) + 1)
        with self.run_benchmark("adjacent", "--rate", self.options.peak_rate, "--duration", duration_s) as report:
            super().run_steps()
        if report["on_time_share"] < MIN_ON_TIME_SHARE:
            self.violations.append(Violation("F3", "bench", "adjacent", f"on_time_share is {report['on_time_share']}"))
        if has_crossing_programs:
            self.run_crossing_programs()

    def run_crossing_programs(self):
        time.sleep(RATE_WINDOW_S)
        options = ("--burst", 200, "--duration", 0, "--max-operations", 2000)
        with self.measure_interval("200 crossing programs"), self.run_benchmark("pinned", *options) as report:
            pass
        if report["consumed_share"] < MIN_CONSUMED_SHARE or report["state_counts"] != {"completed": 200}:
            text = f"{report['state_counts']}, and consumed_share is {report['consumed_share']}"
            self.violations.append(Violation("F1", "bench", "pinned", text))

    def run_step(self, name):
        """Wait for a burst, because busy cores may not sustain `--min-reservations`."""
        deadline = time.time() + PEAK_STEP_S / 2
        while self.compute_reservation_rate(now := time.time()) < self.options.min_reservations and now < deadline:
            time.sleep(0.1)
        super().run_step(name)

    def wait_until_settled(self):
        """Also wait until each worker has moved back, so that the next fault reaches it."""
        super().wait_until_settled()
        self.wait_until(lambda: [node.name for node in self.deployment.open_plan().list_nodes() if node.moved_to])

    def find_shard_leader(self):
        """Return the name and the host of the next shard's leader."""
        cluster = self.deployment.open_plan()
        statuses = cluster.query_replicas(cluster.layout.list_ledger_replicas(next(self.shards)))
        name = next(name for name, status in statuses.items() if status.is_leader)
        return name, cluster.config.addresses[name].host

    def get_host(self, node_name):
        return self.deployment.open_plan().config.addresses[node_name].host

    def restart_hosts(self, name, hosts):
        """The hosts fall silent first, as in a power failure."""
        self.deployment.signal_hosts(hosts, signal.SIGSTOP)
        with self.measure_interval(name):
            self.deployment.kill_hosts(hosts)
            time.sleep(FAULT_DURATION_S)
            self.deployment.start_hosts(hosts)

    def pause_node(self, name, node_name, host):
        process = self.deployment.find_node_process(node_name, host)
        with self.measure_interval(name):
            process.send_signal(signal.SIGSTOP)
            time.sleep(FAULT_DURATION_S)
            process.send_signal(signal.SIGCONT)

    def cut_off_host(self, name, host):
        others = [other for other in self.deployment.supervisors if other != host]
        with self.measure_interval(name):
            self.deployment.block_messages([pair for other in others for pair in ((host, other), (other, host))])
            time.sleep(FAULT_DURATION_S)
            self.deployment.block_messages([])

    def run_kill_leader(self):
        process = self.deployment.find_node_process(*self.find_shard_leader())
        with self.measure_interval("a shard's leader is killed"):
            process.kill()
            time.sleep(FAULT_DURATION_S)

    def run_pause_leader(self):
        self.pause_node("a shard's leader is paused", *self.find_shard_leader())

    def run_kill_coordinator(self):
        self.restart_hosts("a leader's host is killed", [self.find_shard_leader()[1]])

    def run_kill_two_coordinators(self):
        host = self.find_shard_leader()[1]
        other = self.random.choice([other for other in self.list_coordinator_hosts() if other != host])
        self.restart_hosts("a leader's host and another coordinator's are killed", [host, other])

    def run_cut_off_coordinator(self):
        self.cut_off_host("a leader's host is cut off", self.find_shard_leader()[1])

    def run_kill_executor(self):
        self.restart_hosts("an executor's host is killed", [self.get_host("worker-1")])

    def run_kill_controller(self):
        self.restart_hosts("the controller's host is killed", [self.get_host("worker-0")])

    def run_pause_executor(self):
        self.pause_node("an executor is paused", "worker-2", self.get_host("worker-2"))

    def run_cut_off_controller(self):
        self.cut_off_host("the controller's host is cut off", self.get_host("worker-0"))

    def run_overload(self):
        """Lower the limits, so that the same arrivals are several times the capacity."""
        settings = self.deployment.open_plan().layout.settings
        names = ("max_running_programs", "max_queued_programs")
        with self.measure_interval("overload"):
            self.run_command("set", *(f"{name}=12" for name in names))
            time.sleep(2 * FAULT_DURATION_S)
            self.run_command("set", *(f"{name}={getattr(settings, name)}" for name in names))


def main():
    checks = {"peak": PeakCheck, "changes": ReleaseCheck}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("check", choices=checks)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=float, default=1, help="recorded programs per second")
    parser.add_argument("--peak-rate", type=float, default=42, help="programs of `adjacent` per second")
    parser.add_argument("--min-reservations", type=float, default=50_000, help="per second, awaited before a fault")
    parser.add_argument("--duration", type=float, help=f"of `adjacent`; by default {PEAK_STEP_S} s for each step")
    parser.add_argument("--subnet", default="127.0.77", help="the first three bytes of the hosts' loopback addresses")
    parser.add_argument("--step", action="append", help="run only this fault or change; repeatable")
    parser.set_defaults(time_scale=1, regions=False, stored_mib=0)
    options = parser.parse_args()
    options.directory.mkdir()
    violations = (check := checks[options.check](options)).run()
    check.print_intervals()
    print_report(check, violations)


if __name__ == "__main__":
    main()
