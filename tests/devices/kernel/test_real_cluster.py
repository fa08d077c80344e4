"""The kernel on real processes."""

from random import Random

import psutil
import pytest

import qlease
from qlease.cluster.launcher import start_cluster
from qlease.verify.circuits import generate_mirror_program
from tests.cluster.harness import OPTIONS, run_circuit, wait_until

pytestmark = pytest.mark.cluster


def test_cluster_compiles_its_kernel_into_an_empty_cache_and_gives_the_right_answer(tmp_path, monkeypatch):
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path))
    program = generate_mirror_program(Random(1), [0, 1, 6] * 3, 200, pinned=True, condition_count=2)
    with qlease.LocalCluster(testbed="small", worker_count=2) as client:
        job = client.submit(program.submission.source, partition=program.submission.partition, pinned=True, ideal=True)
        assert list(job.result().counts) == [program.expected]
    assert list(tmp_path.glob("kernel-*/**/*.nbc"))


def test_killed_controller_is_forked_from_the_supervisor_which_has_loaded_the_kernel(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster:
        controller = psutil.Process(cluster.get_processes()["worker-0"].pid)
        supervisor = controller.parent()
        controller.kill()
        wait_until(lambda: cluster.get_processes()["worker-0"].pid not in (None, controller.pid))
        run_circuit(cluster)
        assert psutil.Process(cluster.get_processes()["worker-0"].pid).cmdline() == supervisor.cmdline()
        assert any("llvmlite" in item.path for item in supervisor.memory_maps())
