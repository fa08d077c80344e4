"""Times how a real cluster reacts to an operator's actions and to lost capacity.

    python benchmarks/operations.py

It starts its own cluster in a temporary directory, prints one JSON line per scenario, and fails if an outcome is wrong.
"""

import json
import os
import shutil
import signal
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from qlease.client.client import Client
from qlease.client.job import Job
from qlease.cluster.launcher import ClusterHandle, ClusterOptions, start_cluster
from qlease.cluster.maintenance import restart_cluster
from qlease.model.errors import OverloadedError
from qlease.model.testbed import TestbedSpec

WAIT_TIMEOUT_S = 60
LONG_GATE_COUNT = 3001


def print_record(scenario: str, **fields: object) -> None:
    print(json.dumps({"scenario": scenario, **fields, "load_average": round(os.getloadavg()[0], 1)}), flush=True)


def wait_until(condition: Callable[[], object]) -> float:
    """Return the seconds until `condition` holds."""
    started_s = time.monotonic()
    while not condition():
        if time.monotonic() - started_s > WAIT_TIMEOUT_S:
            raise TimeoutError(f"the condition did not hold within {WAIT_TIMEOUT_S} s")
        time.sleep(0.005)
    return round(time.monotonic() - started_s, 3)


def submit_chain(client: Client, gate_count: int, part_size: int = 1, processors: tuple[int, int] | None = None) -> Job:
    """Submit `gate_count` dependent remote CX gates. For an odd count, the only outcome is 11."""
    source = (
        f'OPENQASM 2.0; include "qelib1.inc"; qreg a[{part_size}]; qreg b[{part_size}]; creg c[2]; x a[0];'
        f"{'cx a[0], b[0];' * gate_count} measure a[0] -> c[0]; measure b[0] -> c[1];"
    )
    partition = [part for part in processors or (0, 1) for _ in range(part_size)]
    return client.submit(source, partition=partition, pinned=processors is not None, ideal=True, shots=8)


def wait_for_progress(job: Job) -> Job:
    count = job.get_status().acknowledged_remote_operation_count
    wait_until(lambda: job.get_status().acknowledged_remote_operation_count > count)
    return job


def check_answer(job: Job) -> None:
    assert job.result().counts == {"11": 8}, job.last_status


def get_refusal(client: Client) -> str:
    try:
        submit_chain(client, 1)
    except OverloadedError as error:
        return f"{error.message} (retry after {error.retry_after_s} s)"
    raise AssertionError("the submission was accepted")


def measure_drain(client: Client) -> None:
    job = wait_for_progress(submit_chain(client, LONG_GATE_COUNT))
    processor = job.get_status().processors[0]
    started_s = time.monotonic()
    client.drain_processor(processor)
    wait_until(lambda: processor not in (job.get_status().processors or [processor]))
    wait_for_progress(job)
    print_record("drain", resumed_s=round(time.monotonic() - started_s, 3))
    check_answer(job)
    client.drain_processor(processor, drained=False)


def measure_worker_loss(client: Client, cluster: ClusterHandle) -> None:
    """Kill the worker under a pinned program, and start it again once the program runs on another node."""
    job = wait_for_progress(submit_chain(client, LONG_GATE_COUNT, processors=(0, 1)))
    name = f"worker-{cluster.layout.processor_workers[0]}"
    started_s = time.monotonic()
    os.kill(cluster.get_processes()[name].pid, signal.SIGKILL)
    for scenario in ("worker loss", "worker return"):
        rollback_count = job.get_status().rollback_count
        wait_until(lambda count=rollback_count: job.get_status().rollback_count > count)
        wait_for_progress(job)
        print_record(scenario, resumed_s=round(time.monotonic() - started_s, 3))
        started_s = time.monotonic()
        cluster.start_node(name)
    check_answer(job)


def measure_cancellation(client: Client) -> None:
    """Cancel a program that holds every data qubit that a queued program needs."""
    part_size, durations_s = client.get_testbed().data_qubits, []
    for _ in range(5):
        holder = wait_for_progress(submit_chain(client, LONG_GATE_COUNT, part_size, (0, 1)))
        # A program of under 0.1 s would preempt the holder instead of waiting.
        waiter = submit_chain(client, 301, part_size, (0, 1))
        assert waiter.get_status(wait_s=0.3).state == "queued"
        started_s = time.monotonic()
        holder.cancel()
        wait_until(lambda job=waiter: job.get_status().acknowledged_remote_operation_count)
        durations_s.append(round(time.monotonic() - started_s, 3))
        check_answer(waiter)
    print_record("cancellation", first_result_s=durations_s)


def check_quota(cluster: ClusterHandle, token: str) -> None:
    """`token` belongs to a user with a quota of one program."""
    with Client(cluster.urls, token) as client:
        job = submit_chain(client, LONG_GATE_COUNT)
        print_record("quota", refusal=get_refusal(client))
        job.cancel()
        time.sleep(1)
        check_answer(submit_chain(client, 1))


def measure_rolling_restart(client: Client, cluster: ClusterHandle) -> None:
    jobs = [submit_chain(client, 2 * LONG_GATE_COUNT + 1) for _ in range(10)]
    started_s = time.monotonic()
    restart_cluster(cluster)
    duration_s = round(time.monotonic() - started_s, 1)
    running_count = sum(job.get_status().state == "running" for job in jobs)
    for job in jobs:
        check_answer(job)
    print_record("rolling restart", duration_s=duration_s, still_running_count=running_count)


def check_secrecy(cluster: ClusterHandle, tokens: list[str]) -> None:
    """Search the cluster's files, and its processes' arguments and environments, for `tokens`."""
    supervisor = psutil.Process(cluster.get_processes()["worker-0"].pid).parent()
    processes = [supervisor, *supervisor.children(recursive=True)]
    paths = [path for path in cluster.data_directory.rglob("*") if path.is_file() and path.name != "admin.token"]
    contents = [path.read_bytes() for path in paths]
    contents += [repr((process.cmdline(), process.environ())).encode() for process in processes]
    assert not any(token.encode() in content for token in tokens for content in contents)
    print_record("secrecy", file_count=len(paths), process_count=len(processes))


def check_low_disk(data_directory: Path) -> None:
    """Reopen the cluster with a threshold above the disk's size."""
    overrides = {"min_free_disk_mib": shutil.disk_usage(data_directory).total >> 20}
    options = ClusterOptions(setting_overrides=overrides, is_owned=True)
    with start_cluster(data_directory, options) as cluster, Client(cluster.urls, cluster.admin_token) as client:
        refusal, programs = get_refusal(client), client.list_programs()
        client.get_job(programs[0].id).delete()
        assert len(client.list_programs()) == len(programs) - 1
        print_record("low disk", refusal=refusal)


def main() -> None:
    options = ClusterOptions(
        testbed=TestbedSpec(),
        coordinator_count=3,
        shard_count=1,
        worker_count=4,
        compiler_process_count=1,
        sampler_process_count=1,
        restart=False,
        is_owned=True,
    )
    with tempfile.TemporaryDirectory() as data_directory:
        with start_cluster(data_directory, options) as cluster, Client(cluster.urls, cluster.admin_token) as client:
            tokens = [cluster.admin_token, client.create_user("limited", max_active_programs=1)]
            check_quota(cluster, tokens[1])
            measure_cancellation(client)
            measure_drain(client)
            measure_worker_loss(client, cluster)
            measure_rolling_restart(client, cluster)
            check_secrecy(cluster, [*tokens, client.rotate_token("limited")])
        check_low_disk(Path(data_directory))


if __name__ == "__main__":
    main()
