"""A deployment on loopback addresses, with faults of whole hosts. Signals go only to the campaign's own processes."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

from qlease.cluster.directory import write_file_atomically
from qlease.cluster.launcher import open_cluster
from qlease.cluster.voter_records import get_record_path
from tests.archive.harness import write_credentials
from tests.cluster.harness import QLEASE_COMMAND, is_alive

NEXT_RELEASE_PATH = Path(__file__).parents[3] / "benchmarks" / "next_release.py"


@contextlib.contextmanager
def pause_object_store():
    """Stop the server that `.ci/with_s3_server.py` has started for this process."""
    siblings = psutil.Process().parent().children() if "QLEASE_TEST_S3" in os.environ else []
    with contextlib.ExitStack() as stack:
        for server in (process for process in siblings if process.name() == "weed"):
            server.suspend()
            stack.callback(server.resume)
        yield


class LoopbackDeployment:
    """As after `deploy.yml`, each host has its own copy of the cluster file, and its own installed release."""

    def __init__(self, root, subnet):
        self.root, self.plan_directory, self.partition_file = root, root / "plan", root / "partition.json"
        self.unused_hosts = (f"{subnet}.{number}" for number in range(1, 255))
        self.supervisors, self.archive_variables, self.later_hosts = {}, {}, set()
        self.cores_by_host = {}
        self.block_messages([])

    def open_plan(self):
        """Return the plan with the latest map that a node has sent to it."""
        cluster = open_cluster(self.plan_directory)
        cluster._update_plan_map()
        return cluster

    def build_environment(self, host):
        """`host` is None for the admin's machine."""
        (directory := self.root / f"release-{host}").mkdir(exist_ok=True)
        source = Path(__file__).with_name("host_partitions.py").read_text()
        source += NEXT_RELEASE_PATH.read_text() * (host in self.later_hosts)
        if not (path := directory / "sitecustomize.py").exists() or path.read_text() != source:
            write_file_atomically(path, source.encode())
        variables = {"PYTHONPATH": os.pathsep.join([str(directory), *sys.path[1:]])}
        if host:
            variables |= {"QLEASE_TEST_HOST": host, "QLEASE_TEST_PARTITION": str(self.partition_file)}
        return os.environ | variables

    def run_command(self, *arguments, host=None):
        """Return the exit status and the output."""
        command, environment = [*QLEASE_COMMAND, *map(str, arguments)], self.build_environment(host)
        process = subprocess.run(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        return process.returncode, process.stdout.strip()

    def deploy_files(self, hosts):
        for host in hosts:
            directory = self.root / f"config-{host}"
            shutil.copytree(self.plan_directory / "credentials", directory / "credentials", dirs_exist_ok=True)
            write_credentials(directory / "credentials" / "archive.env", self.archive_variables).chmod(0o600)
            write_file_atomically(directory / "cluster.json", (self.plan_directory / "cluster.json").read_bytes())
            (directory / "founded-groups").mkdir(exist_ok=True)
            for marker in self.plan_directory.glob("founded-groups/*"):
                shutil.copy(marker, directory / "founded-groups")

    def start_hosts(self, hosts):
        for host in hosts:
            arguments = ["--config-dir", self.root / f"config-{host}", "--data-dir", self.root / host, "--host", host]
            with (self.root / f"{host}.log").open("a") as log:
                self.supervisors[host] = psutil.Popen(
                    [*QLEASE_COMMAND, "node", *arguments], env=self.build_environment(host), stdout=log, stderr=log
                )
            if host in self.cores_by_host:
                self.supervisors[host].cpu_affinity(self.cores_by_host[host])

    def list_processes(self, hosts):
        supervisors = [self.supervisors[host] for host in hosts if self.supervisors[host].poll() is None]
        return [process for parent in supervisors for process in (parent, *parent.children(recursive=True))]

    def find_node_process(self, node_name, host):
        status = open_cluster(self.root / host).get_processes().get(node_name)
        return next((process for process in self.list_processes([host]) if status and process.pid == status.pid), None)

    def signal_hosts(self, hosts, signal_number):
        for process in (processes := self.list_processes(hosts)):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        return processes

    def kill_hosts(self, hosts):
        self.signal_hosts(hosts, signal.SIGSTOP)
        processes = self.signal_hosts(hosts, signal.SIGKILL)
        for host in list(hosts):
            self.supervisors.pop(host).wait()
        while any(map(is_alive, processes)):
            time.sleep(0.01)

    def stop_hosts(self, hosts):
        for host in list(hosts):
            with contextlib.suppress(psutil.NoSuchProcess):
                self.supervisors[host].terminate()
            self.supervisors.pop(host).wait()

    def block_messages(self, host_pairs):
        write_file_atomically(self.partition_file, json.dumps(host_pairs).encode())

    def remove_voter_records(self, hosts=None):
        """Do to the shared memory of `hosts`, by default all, what a reboot does."""
        for directory in (self.root / host for host in hosts) if hosts else self.root.glob("127.*[0-9]"):
            cluster = open_cluster(directory)
            for name, address in cluster.config.addresses.items():
                if address.host == directory.name:
                    get_record_path(cluster.directory, cluster.config, name).unlink(missing_ok=True)

    def copy_disk(self, host):
        """Keep the disk of `host` as a crash at this moment would leave it."""
        self.signal_hosts([host], signal.SIGSTOP)
        try:
            shutil.rmtree(target := self.root / f"old-disk-{host}-copy", ignore_errors=True)
            shutil.copytree(self.root / host, target, symlinks=True, ignore=shutil.ignore_patterns("*.sock*"))
        finally:
            self.signal_hosts([host], signal.SIGCONT)

    def replace_disk(self, host, is_empty):
        shutil.rmtree(self.root / host)
        if not is_empty and (source := self.root / f"old-disk-{host}-copy").exists():
            shutil.copytree(source, self.root / host, symlinks=True)

    def collect_data(self):
        """Copy each stopped replica into the plan, as `collect.yml` does."""
        for host, names in open_cluster(self.plan_directory).config.group_nodes_by_host().items():
            for name in names:
                if (source := self.root / host / "nodes" / name).exists():
                    shutil.copytree(source, self.plan_directory / "nodes" / name)
