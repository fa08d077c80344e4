"""Changes a cluster of real processes under recorded load, and prints the longest pause during each change.

Clients submit Bell circuits in a closed loop, and one follows the results of long programs. A pause is the longest time
that any of them has waited for a program or a result. The script fails if a program fails or has a wrong outcome, if an
earlier result or idempotency key changes, or if the audit finds a violation.

Under `.ci/with_s3_server.py`, `members` also archives its programs.

Usage: python benchmarks/online_changes.py local|deployment|upgrade|members [--testbed small] [--set KEY=VALUE]
"""

import argparse
import contextlib
import itertools
import json
import math
import os
import secrets
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import msgspec

from qlease.client.client import Client
from qlease.cluster.config import list_replica_groups
from qlease.cluster.launcher import open_cluster
from qlease.cluster.supervisor.control import NotRunningError
from qlease.cluster.voter_records import get_record_path
from qlease.verify.circuits import generate_mirror_program

BELL = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; creg c[2]; x q[0]; cx q[0], q[1]; measure q -> c;'
CLIENT_COUNT = 3
SETTLING_S = 1.5
MAX_PAUSE_S = 2
HOSTS = [f"127.0.0.{number}" for number in range(21, 28)]


class Session:
    """`build_directory` is first on the import path of every process, so its `sitecustomize` selects the release."""

    def __init__(self, root, data_directory):
        self.root, self.data_directory, self.build_directory = root, data_directory, root / "build"
        self.build_directory.mkdir()
        self.environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(self.build_directory), *sys.path[1:]])}
        self.waits, self.keys, self.is_stopped = [], [], threading.Event()
        self.longest_pause_s = 0.0

    def start_command(self, *arguments, **options):
        return subprocess.Popen([sys.executable, "-m", "qlease", *map(str, arguments)], env=self.environment, **options)

    def run_command(self, *arguments, expected_status=0):
        process = self.start_command(*arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        output = process.communicate()[0]
        assert process.returncode == expected_status, output
        return output

    def connect(self):
        cluster = open_cluster(self.data_directory)
        return Client(cluster.urls, token=cluster.admin_token, ca_file=cluster.ca_file)

    def submit_bell_circuits(self):
        with self.connect() as client:
            while not self.is_stopped.is_set():
                started_at, key = time.monotonic(), secrets.token_hex(8) if len(self.waits) % 2 else None
                status = client.submit(BELL, shots=10, ideal=True, partition=[0, 1], idempotency_key=key).result()
                assert status.counts == {"11": 10}, status
                self.waits.append((started_at, time.monotonic()))
                self.keys += [(key, status.id)] if key else []

    def follow_long_programs(self):
        with self.connect() as client:
            for seed in itertools.takewhile(lambda _: not self.is_stopped.is_set(), itertools.count()):
                program = generate_mirror_program(Random(seed), [0, 1, 2], 100, executions=20)
                job, last_at = client.submit(program.submission), time.monotonic()
                for _ in job.stream_results():
                    if (now := time.monotonic()) > last_at + 0.01:
                        self.waits.append((last_at, now))
                    last_at = now
                assert list(job.result().counts) == [program.expected]

    def read_results(self, keys):
        """Resubmit `keys`, and return the bytes of their programs, results and pairs."""
        cluster, bodies = open_cluster(self.data_directory), []
        context = ssl.create_default_context(cafile=cluster.ca_file)
        with self.connect() as client:
            for key, program_id in keys:
                assert client.submit(BELL, shots=10, ideal=True, partition=[0, 1], idempotency_key=key).id == program_id
                for path in ("", "/results", "/pairs"):
                    headers = {"Authorization": f"Bearer {cluster.admin_token}"}
                    request = urllib.request.Request(f"{cluster.urls[0]}/v1/programs/{program_id}{path}", None, headers)
                    with urllib.request.urlopen(request, context=context) as response:
                        bodies.append(response.read())
        return bodies

    @contextlib.contextmanager
    def measure_step(self, name):
        started_at = time.monotonic()
        yield
        duration_s = time.monotonic() - started_at
        time.sleep(SETTLING_S)
        waits = [(end - start, start - started_at) for start, end in self.waits if end > started_at]
        pause_s, offset_s = max(waits, default=(math.inf, 0))
        self.longest_pause_s = max(self.longest_pause_s, pause_s)
        print(f"| {name} | {duration_s:.1f} | {pause_s:.2f} | {offset_s:.1f} |", flush=True)

    def change(self, *arguments, expected_status=0):
        with self.measure_step(" ".join(map(str, arguments)) + " (refused)" * bool(expected_status)):
            return self.run_command(
                "cluster", *arguments, "--data-dir", self.data_directory, expected_status=expected_status
            )

    def find_host(self, coordinator):
        (cluster := open_cluster(self.data_directory)).check_connection()
        return cluster.config.addresses[cluster.layout.list_catalog_replicas()[coordinator]].host

    def install_later_release(self):
        return Path(shutil.copy(Path(__file__).with_name("next_release.py"), self.build_directory / "sitecustomize.py"))

    @contextlib.contextmanager
    def run_load(self):
        print("| Change | Duration (s) | Longest pause (s) | Its start (s) |\n|---|---|---|---|")
        with ThreadPoolExecutor(CLIENT_COUNT + 1) as executor:
            tasks = [executor.submit(self.submit_bell_circuits) for _ in range(CLIENT_COUNT)]
            tasks.append(executor.submit(self.follow_long_programs))
            try:
                while len(self.keys) < 20 and not any(task.done() for task in tasks):
                    time.sleep(0.1)
                with self.measure_step("none"):
                    # The last pairs of a program are final within 2 s.
                    keys = self.keys[:20]
                    time.sleep(3)
                expected_bodies = self.read_results(keys)
                yield
            finally:
                self.is_stopped.set()
        for task in tasks:
            task.result()
        assert self.read_results(keys) == expected_bodies
        self.read_results(self.keys[:: len(self.keys) // 100 + 1])
        print(f"No program failed, and {len(keys)} earlier programs are byte-identical.")
        print(f"The longest pause was {self.longest_pause_s:.2f} s, and the limit is {MAX_PAUSE_S} s.")


@contextlib.contextmanager
def run_local_cluster(root, options):
    session = Session(root, root / "data")
    session.run_command(
        "cluster", "up", "--data-dir", session.data_directory, "--shards", 1, "--set", "trace=true", *options
    )
    try:
        with session.run_load():
            yield session
    finally:
        session.run_command("cluster", "down", "--data-dir", session.data_directory)
    print(session.run_command("audit", "--data-dir", session.data_directory).splitlines()[-1])


def change_local_cluster(root, options):
    with run_local_cluster(root, options) as session:
        session.change("set", "max_running_programs=100", "min_free_disk_mib=100")
        session.change("set", "lookahead_ms=50", "election_timeout_ms=300")
        with session.connect() as client:
            first = client.get_testbed()
            for name, values in (
                ("fidelity and readout error", {"initial_fidelity": 0.97, "readout_error": 0.01}),
                ("success probability", {"success_probability": 0.08}),
                (
                    "one more processor",
                    {"processor_count": first.processor_count + 1, "links": (*first.links, (0, first.processor_count))},
                ),
                ("without it and one link", {"links": first.links[1:]}),
            ):
                with session.measure_step(f"testbed update: {name}"):
                    client.update_testbed(msgspec.structs.replace(first, **values))
        for option, counts in (
            ("--shards", (2, 4)),
            ("--workers", (4, 2)),
            ("--relays", (2, 1)),
            ("--gateways", (2, 1)),
            ("--coordinators", (5, 3, 7, 3)),
        ):
            for count in counts:
                session.change("resize", option, count)


def upgrade_local_cluster(root, options):
    with run_local_cluster(root, options) as session, session.connect() as client:
        for is_later in (True, False, True):
            if is_later:
                later_release = session.install_later_release()
                assert "lack protocol version" in session.change("upgrade", expected_status=1)
            else:
                later_release.unlink()
            session.change("restart")
            assert "gated_creations" not in client.get_cluster_status()["counters"]
        session.change("upgrade")
        assert client.get_cluster_status()["counters"]["gated_creations"] > 0
        later_release.rename(hidden_release := root / "next_release.py")
        assert "protocol version" in session.change("restart", expected_status=1)
        hidden_release.rename(later_release)


class Deployment(Session):
    """Runs a supervisor for each of `hosts`, which are loopback addresses."""

    def __init__(self, root, hosts, options):
        super().__init__(root, root / "plan")
        self.supervisors = {}
        (root / "hosts.toml").write_text(f"hosts = {json.dumps(hosts)}\ncores = 2\nmemory_gib = 8\n")
        options += ["--inventory", root / "hosts.toml", "--output", self.data_directory, "--base-port", 16200]
        self.run_command("cluster", "plan", "--no-tls", "--shards", 1, "--spares", 0, "--compilers", 1, *options)

    def start_hosts(self, hosts=None, waits=True):
        for host in hosts or open_cluster(self.data_directory).config.group_nodes_by_host():
            arguments = ["--config-dir", self.data_directory, "--data-dir", self.root / host, "--host", host]
            with (self.root / f"{host}.log").open("a") as log:
                self.supervisors[host] = self.start_command("node", *arguments, stderr=log)
        if waits:
            open_cluster(self.data_directory).wait_until_ready()

    def add_hosts(self, coordinators, waits=True):
        for host, index in coordinators.items():
            self.run_command("cluster", "add-host", host, "--coordinator", index, "--data-dir", self.data_directory)
        self.start_hosts(coordinators, waits)

    def stop_hosts(self, hosts=None, signal_number=signal.SIGTERM):
        """The kernel kills the nodes of a killed supervisor."""
        processes = [self.supervisors.pop(host) for host in list(hosts or self.supervisors)]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def close(self):
        """Stop every host, and do to the voter records what a reboot does."""
        self.stop_hosts()
        cluster = open_cluster(self.data_directory)
        for name in cluster.config.addresses:
            get_record_path(cluster.directory, cluster.config, name).unlink(missing_ok=True)

    def wait_for_replicas_to_stop(self, host):
        """A supervisor exits if its plan has no node left for it."""
        while self.supervisors[host].poll() is None:
            time.sleep(0.5)
            with contextlib.suppress(NotRunningError):
                if not any(name.startswith("catalog") for name in open_cluster(self.root / host).get_processes()):
                    return

    def wait_for_gateway(self):
        cluster = open_cluster(self.data_directory)
        cluster.wait_until_ready(cluster.layout.list_gateways()[:1])

    def wait_for_repair(self, coordinator, dead_host):
        while self.find_host(coordinator) == dead_host:
            time.sleep(0.5)
        cluster = open_cluster(self.data_directory)
        cluster.wait_until_ready(cluster.layout.list_replicas())

    def set_archive(self, server):
        variables = {"ENDPOINT_URL": "endpoint", "ACCESS_KEY_ID": "accessKey", "SECRET_ACCESS_KEY": "secretKey"}
        lines = [f"AWS_{name}={server[key]}\n" for name, key in variables.items()]
        open_cluster(self.data_directory).directory.archive_credentials_file.write_text("".join(lines))
        with self.connect() as client:
            client.set_archive(f"s3://{server['bucket']}/changes", after_s=0)

    def restart_hosts(self):
        for host in self.supervisors:
            self.run_command("cluster", "restart", "--data-dir", self.root / host)

    def audit_hosts(self):
        """Check every promise on the stopped hosts' data and the devices' traces, as after `collect.yml`."""
        for path in self.root.glob("127.*/nodes/*"):
            shutil.copytree(path, self.data_directory / "nodes" / path.name, dirs_exist_ok=True)
        print(self.run_command("audit", "--data-dir", self.data_directory), end="")


def change_members(root, options):
    hosts = [f"127.0.0.{number}" for number in range(31, 42)]
    with contextlib.closing(session := Deployment(root, hosts[:5], [*options, "--set", "trace=true"])):
        session.start_hosts()
        with session.run_load():
            if server := os.environ.get("QLEASE_TEST_S3"):
                session.set_archive(json.loads(server))
            session.add_hosts(dict(zip(hosts[5:7], (3, 4), strict=True)))
            session.change("resize", "--coordinators", 5, "--shards", 4)
            session.change("set", "repair_after_s=5")
            session.add_hosts(dict(zip(hosts[7:10], (4, 1, 2), strict=True)))
            for coordinator in (4, 1):
                with session.measure_step(f"kill the host of coordinator {coordinator}, until it is replaced"):
                    session.stop_hosts([host := session.find_host(coordinator)], signal.SIGKILL)
                    session.wait_for_repair(coordinator, host)
                with session.measure_step("that host returns with its old disk"):
                    session.start_hosts([host], waits=False)
                    session.wait_for_replicas_to_stop(host)
                session.change("remove-host", host)
                session.stop_hosts([host])
            session.change("remove-host", host := session.find_host(2))
            session.stop_hosts([host])
            session.install_later_release()
            with session.measure_step("restart every host with a later release"):
                session.restart_hosts()
            session.change("upgrade")
            with session.connect() as client:
                assert client.get_cluster_status()["counters"]["gated_creations"] > 0
            assert "falls from 2 to 1" in session.change("resize", "--coordinators", 3)
        if server:
            with session.connect() as client:
                print(client.get_archive())
        keys, lost_host = session.keys[:: len(session.keys) // 20], session.find_host(2)
        expected_bodies, live_hosts = session.read_results(keys), set(session.supervisors) - {lost_host}
        session.stop_hosts()
        session.audit_hosts()
        shutil.rmtree(session.data_directory / "nodes")
        session.start_hosts(live_hosts, waits=False)
        session.wait_for_gateway()
        assert session.read_results(keys) == expected_bodies
        print("After a clean stop, two of three coordinators serve.")
        session.stop_hosts(signal_number=signal.SIGKILL)
        session.close()
        session.start_hosts(live_hosts, waits=False)
        print(session.run_command("cluster", "remove-host", lost_host, "--lost", "--data-dir", root / "plan"), end="")
        session.wait_for_gateway()
        assert session.read_results(keys) == expected_bodies
        session.add_hosts({hosts[10]: 2}, waits=False)
        session.wait_for_repair(2, lost_host)
        print("After a power failure, `--lost` has restored service, and a later spare the third coordinator.")


def change_deployment(root, options):
    with contextlib.closing(session := Deployment(root, HOSTS[:5], options)):
        session.start_hosts()
        with session.run_load():
            session.change("set", "max_running_programs=100")
            session.change("add-host", HOSTS[5])
            session.change("add-host", HOSTS[6], "--coordinator", 1)
            session.start_hosts(HOSTS[5:])
            session.change("resize", "--shards", 2, "--gateways", 2, "--workers", 4)
            session.change("remove-host", HOSTS[5])
            session.change("resize", "--gateways", 1, "--workers", 2)
        config, expected_bodies = (
            open_cluster(session.data_directory).config,
            session.read_results(session.keys[:: len(session.keys) // 20]),
        )
        backed_up_hosts = {config.addresses[group[0]].host for group in list_replica_groups(config.layout)}
        for host in backed_up_hosts:
            session.run_command("cluster", "backup", root / f"backup-{host}", "--data-dir", root / host)
        session.stop_hosts()
        for host in config.group_nodes_by_host():
            shutil.rmtree(root / host)
        for host in backed_up_hosts:
            session.run_command(
                "cluster", "restore", root / f"backup-{host}", "--data-dir", root / host, "--host", host
            )
        session.start_hosts()
        assert session.read_results(session.keys[:: len(session.keys) // 20]) == expected_bodies
        print("The backup of one coordinator has restored the resized deployment.")


def main():
    scenarios = {
        "local": change_local_cluster,
        "deployment": change_deployment,
        "upgrade": upgrade_local_cluster,
        "members": change_members,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--testbed", default="small")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--output", type=Path, help="keep the data and the logs in this new directory")
    arguments = parser.parse_args()
    options = ["--testbed", arguments.testbed, "--coordinators", 3, "--workers", 3]
    options += [item for assignment in arguments.set for item in ("--set", assignment)]
    with tempfile.TemporaryDirectory() as name:
        (root := arguments.output or Path(name)).mkdir(exist_ok=True)
        scenarios[arguments.scenario](root, options)


if __name__ == "__main__":
    main()
