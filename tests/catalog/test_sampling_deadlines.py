"""Admission protects the deadline of a program that has left the testbed and is being sampled."""

import pytest
from msgspec.structs import replace

from qlease.model.errors import OverloadedError
from tests.catalog.harness import CatalogCluster
from tests.scheduler.demands import build_demand


def build_sampled_demand(cost_s, deadline_s):
    return build_demand(remote_count=1, depth=1, qubit_count=1, sampling_cost_s=cost_s, deadline_s=deadline_s)


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_earlier_deadline_is_refused_only_if_it_could_make_a_sampling_program_late(has_new_leader):
    cluster = CatalogCluster()
    program = cluster.submit_program(build_sampled_demand(12, 36), "first")
    program.is_sampling = True
    cluster.run_for(1)
    if has_new_leader:
        program.demand = replace(program.demand, age_s=1.5)
        cluster.crash_replica(cluster.get_status().leader)
    with pytest.raises(OverloadedError, match="sampler backlog: a program that needs a sampler"):
        cluster.admit_program(build_sampled_demand(8, 27), "second")
    cluster.admit_program(build_sampled_demand(0.1, 25), "second")
    cluster.finish_program(program)
    cluster.run_for(1)
    cluster.admit_program(build_sampled_demand(8, 27), "second")


def test_progress_of_a_sampling_program_leaves_capacity_for_a_small_deadline():
    cluster = CatalogCluster()
    cluster.submit_program(build_sampled_demand(12, 34), "first").is_sampling = True
    cluster.run_for(10)
    assert cluster.submit_program(build_sampled_demand(0.1, 2), "second").id in cluster.programs
