"""Changes a deployment of real processes under recorded load, fails hosts during each change, and checks the record.

    python -m tests.promises.changes.campaign NEW_DIRECTORY [--seed 1] [--duration 300] [--change NAME] [--fault NAME]

Under `.ci/with_s3_server.py`, finished programs also move to an archive. The exit status is 1 on a violation.
"""

import argparse
import asyncio
import collections
import gzip
import hashlib
import itertools
import json
import os
import signal
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import aiohttp
from msgspec.structs import replace

from qlease.client.client import Client
from qlease.cluster.changes import fetch_map, fetch_progress
from qlease.model.errors import QleaseError
from qlease.model.testbed import BUILT_IN_TESTBEDS, TestbedSpec, build_grid_links
from qlease.model.testbed_file import write_testbed
from tests.promises.changes.hosts import LoopbackDeployment, pause_object_store
from tests.promises.changes.storage_load import StorageRecorder, check_storage_record
from tests.promises.checker import Violation, check_record, find_late_revocations, find_stalls, read_record
from tests.promises.recorder import Recorder

RECOVERY_TIMEOUT_S = 120
REPAIR_AFTER_S = 15
MAX_SHARD_COUNT = 4
# This has two regions from seven workers on.
REGIONAL_TESTBED = TestbedSpec(processor_count=130, links=build_grid_links(10, 13))
CHANGES = ("coordinators", "shards", "workers", "services", "settings", "testbed", "upgrade", "abort")
CHANGES += ("remove_host", "remove_worker_host", "repair", "lost_host")
HOST_FAULTS = ("kill", "reboot", "pause", "partition", "one-way partition", "partial partition", "stutter")
HOST_FAULTS += ("empty disk", "old disk")
FAULTS = (*HOST_FAULTS, "kill leader", "cluster kill", "power failure", "store pause")


class LivenessError(Exception):
    pass


class Campaign:
    def __init__(self, options):
        self.options, self.random = options, Random(options.seed)
        self.deployment = LoopbackDeployment(options.directory.absolute(), options.subnet)
        testbed = REGIONAL_TESTBED if options.regions else BUILT_IN_TESTBEDS["small"]
        self.testbed = replace(testbed, time_scale=options.time_scale)
        self.worker_counts = (7, 8, 2) if options.regions else (3, 1, 2, 4)
        self.outages, self.counts, self.recorders, self.dead_hosts = [], collections.Counter(), [], set()
        self.update_times, self.output_digests, self.coordinator_hosts = {}, {}, []
        self.newest_host, self.violations = None, []

    def log(self, text):
        print(f"{time.time():.2f} {text}", flush=True)

    def write_inventory(self, path):
        """Return the hosts."""
        hosts = list(itertools.islice(self.deployment.unused_hosts, 5))
        path.write_text(f"hosts = {json.dumps(hosts)}\ncores = 2\nmemory_gib = 8\n")
        return hosts

    def list_plan_options(self):
        return [
            *("--coordinators", 3, "--shards", 1, "--workers", self.worker_counts[0], "--spares", 0),
            "--regional-schedulers" if self.options.regions else "--no-regional-schedulers",
            *("--set", f"repair_after_s={REPAIR_AFTER_S}"),
        ]

    def start_deployment(self):
        deployment, root = self.deployment, self.deployment.root
        hosts = self.write_inventory(root / "hosts.toml")
        write_testbed(self.testbed, root / "testbed.toml")
        status, output = deployment.run_command(
            *("cluster", "plan", "--inventory", root / "hosts.toml", "--output", deployment.plan_directory),
            *("--testbed", root / "testbed.toml", "--no-tls", "--base-port", 13700, "--compilers", 1),
            *self.list_plan_options(),
        )
        assert status == 0, output
        if server := json.loads(os.environ.get("QLEASE_TEST_S3", "null")):
            names = {"AWS_ENDPOINT_URL": "endpoint", "AWS_ACCESS_KEY_ID": "accessKey"}
            names["AWS_SECRET_ACCESS_KEY"] = "secretKey"
            deployment.archive_variables = {name: server[key] for name, key in names.items()}
            os.environ.update(deployment.archive_variables)
        deployment.deploy_files(hosts)
        deployment.start_hosts(hosts)
        self.wait_until_settled()
        if self.options.stored_mib:
            self.store_outputs()
        elif server:
            with self.connect() as client:
                client.set_archive(f"s3://{server['bucket']}/{uuid.uuid4().hex}", after_s=5)

    def store_outputs(self):
        """Fill the disks with incompressible detection events, so that a transfer to a new replica takes seconds."""
        source = "REPEAT 800 {\nX_ERROR(0.5) 0\nMR 0\nDETECTOR rec[-1]\n}"
        with self.connect() as client:
            jobs = [
                client.submit(source, shots=100_000, admission_timeout_s=600)
                for _ in range(self.options.stored_mib // 10)
            ]
            self.output_digests = {job.id: hash_outputs(job) for job in jobs}

    def check_outputs(self):
        with self.connect() as client:
            for program_id, digest in self.output_digests.items():
                if hash_outputs(client.get_job(program_id)) != digest:
                    yield Violation("P3", "check_outputs", program_id, "its outputs have changed")

    def connect(self):
        cluster = self.deployment.open_plan()
        return Client(cluster.urls, token=cluster.admin_token)

    def wait_until(self, find_blocker):
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while True:
            try:
                if not (blocker := find_blocker()):
                    return
            except QleaseError as error:
                blocker = error.message
            if time.monotonic() > deadline:
                raise LivenessError(f"after {RECOVERY_TIMEOUT_S} s: {blocker}")
            time.sleep(0.5)

    def wait_until_settled(self):
        """Wait until no change is in progress, and every node of a live host serves and votes."""

        def find_blocker():
            cluster = self.deployment.open_plan()
            if fetch_map(cluster).change or (progress := fetch_progress(cluster)).change:
                return fetch_progress(cluster)
            hosts = cluster.config.group_nodes_by_host()
            names = [name for host in hosts.keys() - self.dead_hosts for name in hosts[host]]
            return cluster.find_unready_nodes(names) or progress.blockers

        self.wait_until(find_blocker)

    def run_command(self, *arguments, host=None):
        """Repeat a command until it succeeds, as an admin does whose command meets a fault."""

        def find_blocker():
            directory = self.deployment.root / host if host else self.deployment.plan_directory
            status, output = self.deployment.run_command("cluster", *arguments, "--data-dir", directory, host=host)
            self.log(f"  {' '.join(map(str, arguments))} {host or ''}: status {status}: {output[-300:]!r}")
            if "Traceback" in output:
                raise LivenessError(output)
            return status and output

        self.wait_until(find_blocker)

    def list_coordinator_hosts(self):
        config = self.deployment.open_plan().config
        return [config.addresses[name].host for name in config.layout.list_catalog_replicas()]

    def add_host(self, coordinator):
        deployment, host = self.deployment, next(self.deployment.unused_hosts)
        self.newest_host = host
        self.run_command("add-host", host, *(() if coordinator is None else ("--coordinator", coordinator)))
        if None in deployment.later_hosts:
            deployment.later_hosts.add(host)
        deployment.deploy_files([host, *deployment.supervisors])
        deployment.start_hosts([host])
        self.wait_until_settled()

    def remove_host(self, host):
        self.run_command("remove-host", host, "--timeout", RECOVERY_TIMEOUT_S)
        self.dead_hosts.add(host)

    def resize_cluster(self, *arguments):
        self.run_command("resize", *arguments, "--timeout", RECOVERY_TIMEOUT_S)

    # Each `prepare_*` method returns the change that the fault interrupts.

    def prepare_coordinators(self):
        cluster = self.deployment.open_plan()
        count = 8 - cluster.layout.coordinator_count
        for coordinator in set(range(count)) - set(cluster.config.cluster_map.list_hosts().values()):
            self.add_host(coordinator)
        return lambda: self.resize_cluster("--coordinators", count)

    def prepare_shards(self):
        count = self.deployment.open_plan().layout.shard_count + 1
        return self.prepare_workers() if count > MAX_SHARD_COUNT else lambda: self.resize_cluster("--shards", count)

    def prepare_workers(self):
        count = self.random.choice(sorted({*self.worker_counts} - {self.deployment.open_plan().layout.worker_count}))
        return lambda: self.resize_cluster("--workers", count)

    def prepare_services(self):
        layout = self.deployment.open_plan().layout
        choices = [("--relays", 3 - layout.relay_count), ("--gateways", 3 - layout.gateway_count)]
        choices += [("--no-regional-schedulers" if layout.has_regional_schedulers else "--regional-schedulers",)]
        return lambda: self.resize_cluster(*self.random.choice(choices))

    def prepare_settings(self):
        key, low, high = self.random.choice(
            [("lookahead_ms", 20, 60), ("election_timeout_ms", 200, 400), ("max_running_programs", 20, 200)]
        )
        return lambda: self.run_command("set", f"{key}={self.random.randint(low, high)}")

    def prepare_testbed(self):
        count, links = self.testbed.processor_count, self.testbed.links
        fields = self.random.choice(
            [{}, {"success_probability": 0.08}, {"processor_count": count + 1, "links": (*links, (0, count))}]
        )
        testbed = replace(self.testbed, initial_fidelity=round(self.random.uniform(0.9, 0.99), 4), **fields)

        def update_testbed():
            with self.connect() as client:
                version = client.update_testbed(testbed).version
                self.log(f"  testbed version {version}: {fields}")
                self.update_times[version] = time.time()
                return client.get_testbed_version(version).testbed.initial_fidelity != testbed.initial_fidelity

        return lambda: self.wait_until(update_testbed)

    def prepare_remove_host(self):
        host = self.random.choice(hosts := self.list_coordinator_hosts())
        self.add_host(hosts.index(host))
        return lambda: self.remove_host(host)

    def prepare_remove_worker_host(self):
        config = self.deployment.open_plan().config
        host = config.addresses[self.random.choice(config.layout.list_workers())].host
        self.add_host(None)
        return self.prepare_workers() if host in self.list_coordinator_hosts() else lambda: self.remove_host(host)

    def prepare_abort(self):
        """The abort is refused if it comes too late. The change then finishes."""
        layout, plan = self.deployment.open_plan().layout, ("--data-dir", self.deployment.plan_directory)
        counts = ("--shards", min(layout.shard_count + 1, MAX_SHARD_COUNT), "--relays", 3 - layout.relay_count)

        def abort_change():
            self.deployment.run_command("cluster", "resize", *counts, "--timeout", 0, *plan)
            self.log(f"  abort: {self.deployment.run_command('cluster', 'resize', '--abort', *plan)}")

        return abort_change

    def prepare_lost_host(self):
        """After a power failure, one coordinator's host does not return."""
        deployment, host = self.deployment, self.random.choice(hosts := self.list_coordinator_hosts())
        self.add_host(hosts.index(host))
        self.log(f"  power failure, after which {host} is lost")
        live_hosts, started_at = sorted(deployment.supervisors.keys() - {host}), time.time()
        deployment.kill_hosts(list(deployment.supervisors))
        deployment.remove_voter_records()
        deployment.start_hosts(live_hosts)
        self.dead_hosts.add(host)

        def remove_lost_host():
            self.run_command("remove-host", host, "--lost", "--timeout", RECOVERY_TIMEOUT_S)
            self.outages.append((started_at, time.time()))

        return remove_lost_host

    def prepare_repair(self):
        """The fault may be a second failure. The replaced host then returns with its disk."""
        host = self.random.choice(hosts := self.list_coordinator_hosts())
        self.add_host(hosts.index(host))
        self.log(f"  {host} dies")
        self.deployment.kill_hosts([host])
        self.dead_hosts.add(host)
        self.wait_until(lambda: host in self.list_coordinator_hosts() and f"{host} is not replaced")

        def finish_repair():
            self.wait_until_settled()
            self.deployment.start_hosts([host])
            time.sleep(5)
            self.remove_host(host)

        return finish_repair

    def prepare_upgrade(self):
        deployment = self.deployment

        def restart_hosts():
            for host in deployment.open_plan().config.group_nodes_by_host():
                deployment.later_hosts.add(host)
                self.run_command("restart", "--timeout", 60, host=host)
            deployment.later_hosts.add(None)
            self.run_command("upgrade", "--timeout", RECOVERY_TIMEOUT_S)

        return restart_hosts

    def find_leader(self):
        cluster = self.deployment.open_plan()
        statuses = cluster.query_replicas(cluster.layout.list_replicas() + cluster.layout.list_schedulers())
        names = sorted(name for name, status in statuses.items() if status.is_leader) or cluster.layout.list_replicas()
        return (name := self.random.choice(names)), cluster.config.addresses[name].host

    def inject_fault(self, fault):
        """Only one host is damaged between two states in which every replica votes."""
        deployment, duration_s = self.deployment, self.random.uniform(0.5, 6)
        live_hosts = sorted(deployment.supervisors.keys() - self.dead_hosts)
        leader, leader_host = self.find_leader()
        host = self.random.choice([leader_host, self.random.choice(live_hosts), self.newest_host or leader_host])
        hosts, started_at = live_hosts if fault in ("cluster kill", "power failure") else [host], time.time()
        has_lost_host = not self.dead_hosts.isdisjoint(self.coordinator_hosts)
        if host not in live_hosts or (has_lost_host and fault in ("reboot", "empty disk", "old disk", "power failure")):
            return
        self.log(f"  fault: {fault} of {leader if fault == 'kill leader' else hosts} for {duration_s:.1f} s")
        self.counts[f"fault {fault}"] += 1
        if fault == "kill leader":
            if process := deployment.find_node_process(leader, leader_host):
                process.kill()
        elif fault == "store pause":
            with pause_object_store():
                time.sleep(2 * duration_s)
        elif fault == "pause":
            deployment.signal_hosts(hosts, signal.SIGSTOP)
            time.sleep(duration_s)
            deployment.signal_hosts(hosts, signal.SIGCONT)
        elif fault == "stutter":
            while time.time() < started_at + 2 * duration_s:
                for signal_number, max_delay_s in ((signal.SIGSTOP, 0.5), (signal.SIGCONT, 0.05)):
                    deployment.signal_hosts(hosts, signal_number)
                    time.sleep(max_delay_s * self.random.random())
        elif fault.endswith("partition"):
            peers = self.random.sample(live_hosts, len(live_hosts) // (2 if fault == "partial partition" else 1))
            directions = [[(host, other) for other in peers], [(other, host) for other in peers]]
            pairs = itertools.chain(*self.random.sample(directions, 1 if fault == "one-way partition" else 2))
            deployment.block_messages([pair for pair in pairs if pair != (host, host)])
            time.sleep(duration_s)
            deployment.block_messages([])
        else:
            deployment.kill_hosts(hosts)
            if fault in ("reboot", "power failure") or (fault.endswith("disk") and self.random.random() < 0.5):
                deployment.remove_voter_records(hosts)
            if fault.endswith("disk"):
                deployment.replace_disk(host, is_empty=fault == "empty disk")
            time.sleep(duration_s)
            deployment.start_hosts(hosts)
        if len(hosts) > 1 or has_lost_host:
            self.wait_until(self.find_leaderless_groups)
            self.outages.append((started_at, time.time()))

    def find_leaderless_groups(self):
        cluster = self.deployment.open_plan()
        statuses = cluster.query_replicas(cluster.layout.list_replicas())
        is_short = sum(status.is_leader for status in statuses.values()) <= cluster.layout.shard_count
        return is_short and "a group has no leader"

    def run_turn(self, executor):
        deployment, random = self.deployment, self.random
        change, fault = random.choice(self.options.change or CHANGES), random.choice(self.options.fault or FAULTS)
        self.log(f"turn: {change}, {fault}")
        self.counts[f"change {change}"] += 1
        for host in deployment.supervisors:
            if random.random() < 0.3 or not (deployment.root / f"old-disk-{host}-copy").exists():
                deployment.copy_disk(host)
        self.coordinator_hosts = self.list_coordinator_hosts()
        run_change = getattr(self, f"prepare_{change}")()
        version, result = deployment.open_plan().config.cluster_map.version, executor.submit(run_change)
        while change not in ("repair", "upgrade") and not result.done():
            if deployment.open_plan().config.cluster_map.version > version:
                break
            time.sleep(0.05)
        time.sleep(random.random() ** 2 * {"upgrade": 30, "settings": 0.3, "testbed": 1}.get(change, 4))
        self.inject_fault(fault)
        result.result()
        self.wait_until_settled()
        deployment.stop_hosts(self.dead_hosts.intersection(deployment.supervisors))

    def run_turns(self, executor, load):
        end = time.monotonic() + self.options.duration
        time.sleep(8)
        while time.monotonic() < end and not load.done():
            self.run_turn(executor)

    async def record_load(self):
        cluster, root = self.deployment.open_plan(), self.deployment.root

        async def refresh_urls():
            while True:
                event = await recorder.send_request("setup", "admin", "/v1/cluster", timeout_s=2)
                recorder.urls = storage.urls = event["body"]["urls"] if event["status"] == 200 else recorder.urls
                await asyncio.sleep(1)

        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            with gzip.open(root / "programs.gz", "wt", 1) as file, gzip.open(root / "storage.gz", "wt", 1) as other:
                recorder = Recorder(session, file, cluster.urls[0], self.options.seed)
                storage = StorageRecorder(session, other, cluster.urls[0], self.options.seed)
                users, testbed = await recorder.set_up(cluster.admin_token, 3)
                self.recorders += [recorder, storage]
                self.load_task = asyncio.current_task()
                tasks = [asyncio.create_task(task) for task in (refresh_urls(), storage.run_users(cluster.admin_token))]
                await recorder.generate_load(users, testbed, 10**6, self.options.rate, 8, RECOVERY_TIMEOUT_S)
                await recorder.read_final_state(users)
                await tasks[1]

    def run(self):
        """Return the violations."""
        deployment, violations = self.deployment, self.violations
        with ThreadPoolExecutor() as executor:
            try:
                self.start_deployment()
                load = executor.submit(asyncio.run, self.record_load())
                self.run_turns(executor, load)
                for recorder in self.recorders:
                    recorder.stop_arrivals()
                load.result(3 * RECOVERY_TIMEOUT_S)
                violations += self.check_outputs()
                with self.connect() as client:
                    self.log(f"archive: {client.get_archive()}")
            except BaseException:
                self.log(deployment.run_command("cluster", "status", "--data-dir", deployment.plan_directory)[1])
                if self.recorders and not load.done():
                    self.load_task.get_loop().call_soon_threadsafe(self.load_task.cancel)
                raise
            finally:
                deployment.kill_hosts(list(deployment.supervisors))
                deployment.remove_voter_records()
        report = check_record(events := read_record(deployment.root / "programs.gz"), self.outages)
        self.log(f"stalls: {[stall for stall in find_stalls(events) if stall[1] > 2 * self.options.time_scale]}")
        self.log(f"maximums: {dict(report.maximums)}, late revocations: {find_late_revocations(events[1:])}")
        violations += check_testbed_versions(events, self.update_times)
        storage_events = read_record(deployment.root / "storage.gz")
        self.counts.update(report.counts)
        self.counts.update(f"storage {event['kind']} {event['status']}" for event in storage_events[1:])
        deployment.collect_data()
        outages = [f"--outage={start}..{end}" for start, end in self.outages]
        status, output = deployment.run_command("audit", "--data-dir", deployment.plan_directory, *outages)
        self.log(f"audit: {' '.join(output.split())[:1000]}")
        violations += [Violation("audit", "audit", "plan", output)] * bool(status)
        return [*violations, *report.violations, *check_storage_record(storage_events)]


def hash_outputs(job):
    job.result()
    return hashlib.sha256(job.fetch_detection_events(bit_packed=True)[0].tobytes()).digest()


def check_testbed_versions(events, update_times):
    """A program that is first sent after an update has returned has that version, or a later one."""
    first_times = {}
    for event in sorted((event for event in events if event["kind"] == "submit"), key=lambda event: event["start"]):
        sent_at = first_times.setdefault(event["job"], event["start"])
        min_version = max((version for version, time in update_times.items() if time < sent_at), default=1)
        if event["status"] == 201 and event["body"]["testbed_version"] < min_version:
            text = f"{event['gateway']} used a version before {min_version} at {event['start']:.3f}"
            yield Violation("testbed", "check_testbed_versions", event["job"], text)


def print_report(campaign, violations):
    """Exit with status 1 if there are `violations`."""
    groups = collections.defaultdict(list)
    for violation in violations:
        groups[f"{violation.promise} {violation.check}"].append(f"{violation.subject}: {violation.description}")
    print(json.dumps(dict(sorted(campaign.counts.items()))), f"outages: {campaign.outages}", sep="\n")
    for name, texts in groups.items():
        print(f"{name}: {len(texts)} violations", *texts[:: len(texts) // 5 + 1], sep="\n  ")
    sys.exit(bool(groups))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=300)
    parser.add_argument("--rate", type=float, default=1, help="programs per second")
    parser.add_argument("--time-scale", type=float, default=2)
    parser.add_argument("--subnet", default="127.0.77", help="the first three bytes of the hosts' loopback addresses")
    parser.add_argument("--regions", action="store_true", help="begin with two regions, each with a scheduler")
    parser.add_argument("--stored-mib", type=int, default=0, help="store this much first, and use no archive")
    parser.add_argument("--change", action="append", choices=CHANGES)
    parser.add_argument("--fault", action="append", choices=FAULTS)
    options = parser.parse_args()
    options.directory.mkdir()
    print_report(campaign := Campaign(options), campaign.run())


if __name__ == "__main__":
    main()
