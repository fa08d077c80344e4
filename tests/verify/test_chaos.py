"""Every kind of fault on real processes under load."""

from random import Random

import pytest

from qlease.cluster.launcher import ClusterOptions
from qlease.model.errors import InvalidInputError
from qlease.verify.audit.directory_audit import audit_cluster
from qlease.verify.chaos.run import FAULT_KINDS, ChaosOptions, run_chaos
from qlease.verify.circuits import generate_mirror_program
from qlease.workloads.workload import Workload, WorkloadJob
from tests.verify.harness import build_line_testbed


def build_workload(job_count):
    random = Random(1)
    programs = [generate_mirror_program(random, (0, 1, 2) * 2, 30, condition_count=1) for _ in range(job_count)]
    jobs = [WorkloadJob(index * 1.0, f"user-{index % 2}", *program) for index, program in enumerate(programs)]
    return Workload("mirror", build_line_testbed(4, time_scale=8), jobs)


@pytest.mark.cluster
def test_promises_hold_under_every_kind_of_fault(tmp_path):
    workload = build_workload(20)
    options = ClusterOptions(is_embedded=True, worker_count=2)
    report = run_chaos(tmp_path, workload, options, ChaosOptions(max_fault_duration_s=1.0))
    assert {fault.kind for fault in report.faults} == set(FAULT_KINDS)
    assert report.audit.violations == []
    assert report.audit.counts["programs"] == len(workload.jobs)
    assert report.audit.counts["device_events"] > report.audit.counts["pairs"] > 0
    assert audit_cluster(tmp_path).list_unexplained_violations() == []


def test_existing_data_is_never_touched(tmp_path):
    (tmp_path / "cluster.json").write_text("{}")
    with pytest.raises(InvalidInputError, match="not empty"):
        run_chaos(tmp_path, build_workload(1), ClusterOptions(), ChaosOptions())
    assert [path.name for path in tmp_path.iterdir()] == ["cluster.json"]


def test_unknown_fault_is_refused():
    with pytest.raises(InvalidInputError, match="one-way-partition"):
        ChaosOptions(fault_kinds=["flood"])
