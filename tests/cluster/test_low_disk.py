"""The operator's commands name a disk that makes the cluster refuse programs, and say how long the disks last."""

import dataclasses
import json
import shutil

import httpx
import pytest

from qlease.cluster.launcher import open_cluster, start_cluster
from qlease.gateway.monitoring.health import ReplicaHealth
from qlease.model.errors import OverloadedError
from qlease.model.settings import Settings
from qlease.protocol.low_disk import LOW_DISK_REMEDY, describe_low_disks
from qlease.protocol.outage import StorageStatus
from qlease.scheduler.admission.conditions import Conditions
from tests.cluster.harness import CIRCUIT, OPTIONS, connect, run_qlease, wait_until


def build_replica(name, **fields):
    return ReplicaHealth(name=name, role="ledger", shard=0, coordinator=0, is_reachable=True, **fields)


def test_report_and_admission_share_one_threshold():
    limit_bytes, settings = 512 << 20, Settings()
    Conditions(free_disk_bytes=limit_bytes).check_disk(settings)
    with pytest.raises(OverloadedError, match=LOW_DISK_REMEDY):
        Conditions(free_disk_bytes=limit_bytes - 1).check_disk(settings)
    replicas = [build_replica("a", free_disk_bytes=limit_bytes), build_replica("b", free_disk_bytes=limit_bytes - 1)]
    assert f"min_free_disk_mib = 512 on b (511 MiB). {LOW_DISK_REMEDY}" in describe_low_disks(replicas, settings)


def test_failed_replica_is_not_reported_as_refusing_programs():
    storage = StorageStatus(last_index=1, last_term=1, known_commit_index=1, rejects_writes=True)
    replicas = [build_replica("silent"), build_replica("full", free_disk_bytes=0, storage=storage)]
    assert describe_low_disks(replicas, Settings()) is None


@pytest.mark.cluster
def test_cluster_below_the_minimum_starts_and_every_command_says_that_it_refuses(tmp_path):
    minimum_mib = 2 * shutil.disk_usage(tmp_path).total >> 20
    arguments = ("--coordinators", 3, "--workers", 1, "--shards", 1, "--set", f"min_free_disk_mib={minimum_mib}")
    try:
        started = run_qlease("cluster", "up", "--data-dir", tmp_path, *arguments)
        cluster = open_cluster(tmp_path)
        with connect(cluster) as client, pytest.raises(OverloadedError, match=LOW_DISK_REMEDY):
            client.submit(CIRCUIT)
        readiness = httpx.get(f"{cluster.urls[0]}/readyz").raise_for_status().json()
        status = run_qlease("cluster", "status", "--data-dir", tmp_path)
        doctor = run_qlease("doctor", "--data-dir", tmp_path, expected_status=1)
    finally:
        run_qlease("cluster", "down", "--data-dir", tmp_path)
    assert readiness["status"] == "degraded"
    for text in (started.stderr, readiness["low_disk"], status.stdout, doctor.stderr):
        assert "every submission is refused" in text and "ledger-0-c2" in text and LOW_DISK_REMEDY in text


@pytest.mark.cluster
def test_status_says_how_long_the_shared_disk_lasts_at_the_present_and_the_peak_load(tmp_path):
    def fetch_forecasts():
        status = json.loads(run_qlease("cluster", "status", "--json", "--data-dir", tmp_path).stdout)
        assert status["low_disk"] is None
        return "present" in status["disk_forecasts"] and status["disk_forecasts"]

    with start_cluster(tmp_path, dataclasses.replace(OPTIONS, shard_count=2)) as cluster:
        assert "Disk at the peak load: the " in run_qlease("cluster", "status", "--data-dir", tmp_path).stdout
        with connect(cluster) as client:
            client.submit(CIRCUIT, shots=20_000, executions=20_000, ideal=True)
        for forecast in wait_until(fetch_forecasts).values():
            bytes_per_s = 3 * forecast["cost"]["bytes_per_remote_operation"] * forecast["goodput"]
            assert forecast["bytes_per_hour"] == pytest.approx(3600 * bytes_per_s, abs=1)
            usable_bytes = forecast["free_bytes"] - (512 << 20)
            assert forecast["duration_s"] == pytest.approx(3600 * usable_bytes / forecast["bytes_per_hour"], abs=2)
