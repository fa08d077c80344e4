import asyncio
import concurrent.futures
import os
import queue
import signal
import time

import msgspec
import pytest

from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import ClusterOptions
from qlease.model.testbed_file import load_testbed
from tests.promises.checker import read_record
from tests.promises.recorder import record_load

TIME_SCALE = 5.0
FAULT_DURATION_S = 1.5


def find_leader(cluster, role):
    return next(node for node in cluster.list_nodes() if node.role == role and node.is_leader)


def restart_node(cluster, node):
    os.kill(node.pid, signal.SIGKILL)
    time.sleep(FAULT_DURATION_S)
    cluster.start_node(node.name)


def pause_node(cluster, node):
    os.kill(node.pid, signal.SIGSTOP)
    time.sleep(FAULT_DURATION_S)
    os.kill(node.pid, signal.SIGCONT)


def inject_faults(cluster):
    nodes = {node.role: node for node in cluster.list_nodes()}
    for role, inject in (
        ("ledger", restart_node),
        ("catalog", pause_node),
        ("worker", restart_node),
        ("gateway", restart_node),
    ):
        inject(cluster, nodes[role] if nodes[role].is_leader is None else find_leader(cluster, role))
        cluster.wait_until_ready()


@pytest.fixture(scope="session")
def recorded_events(tmp_path_factory):
    """The record of a cluster in which a ledger leader, a worker and a gateway crash and a catalog leader pauses."""
    directory = tmp_path_factory.mktemp("promises")
    path = directory / "record.jsonl.gz"
    testbed = msgspec.structs.replace(load_testbed("small"), time_scale=TIME_SCALE)
    options = ClusterOptions(testbed=testbed, worker_count=2, is_embedded=True, restart=False)
    recorders = queue.SimpleQueue()
    with start_cluster(directory / "cluster", options) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        load = record_load(
            cluster.urls[0],
            cluster.admin_token,
            path,
            duration_s=300,
            rate=2,
            layer_count=4,
            user_count=3,
            on_start=recorders.put,
        )
        recording = executor.submit(asyncio.run, load)
        recorder = recorders.get(timeout=120)
        try:
            time.sleep(FAULT_DURATION_S)
            inject_faults(cluster)
        finally:
            recorder.stop_arrivals()
        recording.result()
    return read_record(path)
