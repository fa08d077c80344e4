"""Utilities for tests of real clusters."""

import json
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request

import msgspec
import psutil
import pytest

from qlease.client.client import Client
from qlease.cluster.options import ClusterOptions
from qlease.model.testbed import BUILT_IN_TESTBEDS

SLOW_TESTBED = msgspec.structs.replace(BUILT_IN_TESTBEDS["small"], time_scale=5)
OPTIONS = ClusterOptions(testbed=SLOW_TESTBED, coordinator_count=3, worker_count=2, is_owned=True)
QLEASE_COMMAND = [sys.executable, "-c", "from qlease.cli.main import main; main()"]
CIRCUIT = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; creg c[2]; x q[0]; cx q[0], q[1]; measure q -> c;'


def run_qlease(*arguments, expected_status=0):
    completed = subprocess.run([*QLEASE_COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=400)
    assert completed.returncode == expected_status, completed.stderr
    assert "Traceback" not in completed.stderr
    return completed


def wait_until(condition, timeout_s=120):
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(0.05)
    return value


def connect(cluster):
    return Client(cluster.urls, token=cluster.admin_token, ca_file=cluster.ca_file)


def run_circuit(cluster):
    """Run a circuit with a remote gate, check its counts and return its program ID."""
    with connect(cluster) as client:
        status = client.submit(CIRCUIT, shots=10, ideal=True).result()
    assert status.counts == {"11": 10}
    return status.id


def read_counts(cluster, program_id):
    with connect(cluster) as client:
        return client.get_job(program_id).result().counts


def read_error_message(cluster, path, expected_status):
    request = urllib.request.Request(cluster.urls[0] + path, headers={"Authorization": f"Bearer {cluster.admin_token}"})
    with pytest.raises(urllib.error.HTTPError) as caught:
        urllib.request.urlopen(request, context=ssl.create_default_context(cafile=cluster.ca_file), timeout=120)
    with caught.value as response:
        assert response.code == expected_status
        return json.load(response)["error"]["message"]


def list_cluster_processes(cluster):
    """Return the supervisor and all its descendants."""
    supervisor = psutil.Process(cluster.get_processes()["worker-0"].pid).parent()
    return [supervisor, *supervisor.children(recursive=True)]


def is_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def read_files(root):
    return {path: path.read_bytes() for path in root.rglob("*") if path.is_file()}


def read_data_files(directory):
    """Return the logs and snapshots. Every start and stop changes the other files."""
    return {path: content for path, content in read_files(directory).items() if path.name.startswith(("log-", "snap"))}
