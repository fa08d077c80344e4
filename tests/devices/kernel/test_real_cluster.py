"""The kernel on real processes."""

from random import Random

import pytest

import qlease
from qlease.verify.circuits import generate_mirror_program

pytestmark = pytest.mark.cluster


def test_cluster_compiles_its_kernel_into_an_empty_cache_and_gives_the_right_answer(tmp_path, monkeypatch):
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path))
    program = generate_mirror_program(Random(1), [0, 1, 6] * 3, 200, pinned=True, condition_count=2)
    with qlease.LocalCluster(testbed="small", worker_count=2) as client:
        job = client.submit(program.submission.source, partition=program.submission.partition, pinned=True, ideal=True)
        assert list(job.result().counts) == [program.expected]
    assert list(tmp_path.glob("kernel-*/**/*.nbc"))
