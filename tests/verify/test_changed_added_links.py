"""A program keeps the fidelity with which a link was added, through later updates of the testbed."""

from random import Random

import pytest
from msgspec.structs import replace

from qlease.model.settings import Settings
from qlease.model.testbed import LinkOverride, ProgramNoise
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.verify.harness import build_line_testbed, wait_for_results
from tests.verify.test_testbed_updates import TIMEOUT_NS, update_testbed


@pytest.mark.parametrize("has_regional_schedulers", [False, True])
def test_minimum_fidelity_holds_on_an_added_link_that_a_later_update_improves(has_regional_schedulers):
    first, fields = build_line_testbed(6), {"coordinator_count": 1, "settings": Settings(unavailable_timeout_s=2)}
    cluster = SimulatedCluster(
        build_layout(first, 5, True, 2, has_regional_schedulers=True, **fields)
        if has_regional_schedulers
        else build_layout(first, 2, **fields)
    )
    program = generate_mirror_program(Random(0), (0, 2), 40, pinned=True, executions=40)
    job = cluster.submit(replace(program.submission, min_pair_fidelity=0.91), follow_results=True)
    wait_for_results(cluster, job, TIMEOUT_NS)
    links = (*first.links, (0, 2))
    update_testbed(cluster, replace(first, links=links, link_overrides=(LinkOverride((0, 2), initial_fidelity=0.9),)))
    update_testbed(cluster, replace(first, links=links[1:]))
    assert not job.is_done and cluster.run_until_done(4 * TIMEOUT_NS)
    assert job.status.state == "completed", job.status.error
    results = [result for result in cluster.read_results(job) if result.pairs]
    assert min(result.fidelity for result in results) >= 0.91
    assert len(results[-1].route) == len(results[-1].pairs) == 2


@pytest.mark.parametrize(("program_fidelity", "link_fidelity"), [(0.915, 0.99), (0.99, 0.6)])
def test_minimum_fidelity_holds_on_an_added_link_with_the_programs_own_noise(program_fidelity, link_fidelity):
    first = replace(build_line_testbed(3), memory_coherence_ms=100, initial_fidelity=link_fidelity)
    cluster = SimulatedCluster(build_layout(first, 2, coordinator_count=1, settings=Settings(unavailable_timeout_s=2)))
    program = generate_mirror_program(Random(0), (0, 1), 40, pinned=True, executions=40)
    options = {"min_pair_fidelity": 0.81, "noise": ProgramNoise(initial_fidelity=program_fidelity)}
    job = cluster.submit(replace(program.submission, purification_rounds=0, **options), follow_results=True)
    wait_for_results(cluster, job, TIMEOUT_NS)
    update_testbed(cluster, replace(first, links=((0, 2), (1, 2))))
    assert not job.is_done and cluster.run_until_done(4 * TIMEOUT_NS)
    assert job.status.state == "completed", job.status.error
    results = [result for result in cluster.read_results(job) if result.pairs]
    assert len(results[-1].route) == 3 and min(result.fidelity for result in results) >= 0.81
