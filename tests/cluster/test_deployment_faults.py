"""Starts, recoveries and audits of a deployment after faults of several hosts."""

import contextlib

import pytest

from qlease.cluster.control import SOCKET_NAME
from qlease.cluster.launcher import open_cluster
from tests.cluster.harness import read_counts, run_circuit, wait_until
from tests.cluster.test_deployment import remove_voter_records, run_host, simulate_reboot, write_plan  # noqa: F401

pytestmark = pytest.mark.cluster

# While the file `read-only` exists, the processes cannot create or remove the entries of the data directory itself.
READ_ONLY_HOOK = """
import errno, os, sys

def reject_change(event, arguments):
    index = {"os.remove": 0, "os.symlink": 1, "socket.bind": 1}.get(event)
    if index is not None and str(arguments[index]).endswith(("cluster.json", "supervisor.sock")):
        if os.path.exists(os.path.join(os.path.dirname(__file__), "read-only")):
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))

sys.addaudithook(reject_change)
"""


@contextlib.contextmanager
def run_hosts(directory, hosts):
    with contextlib.ExitStack() as stack:
        yield {host: stack.enter_context(run_host(directory, host)) for host in hosts}


def test_host_with_a_read_only_data_directory_takes_part_in_a_cold_start(tmp_path, monkeypatch):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])
    cluster = open_cluster(tmp_path / "plan")
    with run_hosts(tmp_path, hosts):
        cluster.wait_until_ready()
        program_id = run_circuit(cluster)
    simulate_reboot(cluster)
    (tmp_path / "sitecustomize.py").write_text(READ_ONLY_HOOK)
    (tmp_path / "read-only").touch()
    with run_hosts(tmp_path, hosts[1:]):
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        with run_host(tmp_path, hosts[0]) as process:
            wait_until(lambda: process.poll() is not None or cluster.query_replicas(["catalog-c0"]))
            assert process.poll() is None and not (tmp_path / hosts[0] / SOCKET_NAME).exists()
            cluster.wait_until_ready()
            assert read_counts(cluster, program_id) == {"11": 10}
            (tmp_path / "read-only").unlink()
            wait_until((tmp_path / hosts[0] / SOCKET_NAME).exists)
