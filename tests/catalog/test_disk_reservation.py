"""What is accepted fits the disks."""

import pytest

from qlease.compiler.pipeline import compile_submission
from qlease.model.errors import OverloadedError
from qlease.model.program import Submission
from qlease.model.testbed import BUILT_IN_TESTBEDS, Testbed
from qlease.storage.memory_storage import MemoryDisk
from tests.catalog.harness import CatalogCluster
from tests.scheduler.demands import build_demand

MIB = 1 << 20


def start_cluster(free_mib):
    cluster = CatalogCluster()
    cluster.free_disk_bytes = free_mib * MIB
    cluster.run_for(1)
    return cluster


def test_outputs_of_unfinished_programs_are_reserved_until_they_finish():
    cluster, demand = start_cluster(512 + 200), build_demand(output_bytes=50 * MIB)
    program = cluster.submit_program(demand)
    for _ in range(2):
        with pytest.raises(OverloadedError, match=r"^disk: the submission and the unfinished programs need"):
            cluster.submit_program(demand)
        cluster.run_for(1)
    cluster.submit_program()
    cluster.finish_program(program)
    cluster.run_for(1)
    cluster.submit_program(demand)


def test_each_copy_on_a_shared_disk_is_reserved(monkeypatch):
    monkeypatch.setattr(MemoryDisk, "get_disk_id", lambda _: 1)
    cluster = start_cluster(512 + 200)
    with pytest.raises(OverloadedError, match=r"^disk: "):
        cluster.submit_program(build_demand(output_bytes=50 * MIB))
    cluster.submit_program(build_demand(output_bytes=10 * MIB))


def test_demand_counts_detection_events():
    source = "CX 0 1\nX_ERROR(0.5) 0\nM 0\n" + "DETECTOR rec[-1]\n" * 80
    program = compile_submission(Submission(source, shots=100_000), Testbed(BUILT_IN_TESTBEDS["small"]))
    assert 1_000_000 <= program.demand.output_bytes < 1_100_000
