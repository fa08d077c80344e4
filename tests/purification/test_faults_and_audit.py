"""Purifying programs under faults and updates of the testbed, and defects that the audit must find."""

import pytest
from msgspec.structs import replace

from qlease.devices.kernel import loading, scheduler
from qlease.devices.region import control
from qlease.ledger.stored import purified_hops
from qlease.model import purification
from qlease.model.time_units import SECOND
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.map_changes import SimulatedOperator, list_testbed_fields
from qlease.verify.simulation.scenario import FIRST_MAP_CHANGE_SEED, FIRST_PURIFYING_SEED, FIRST_REGIONAL_SEED, run_seed
from tests.purification.harness import build_line, build_submission, run_submission, start_cluster
from tests.verify.defects import change_runs
from tests.verify.harness import assert_no_violation


@pytest.mark.parametrize(
    "offset", [*range(10), *range(FIRST_REGIONAL_SEED, FIRST_REGIONAL_SEED + 3), FIRST_MAP_CHANGE_SEED]
)
def test_promises_hold_under_random_faults(offset):
    assert_no_violation(run_seed(FIRST_PURIFYING_SEED + offset).report)


@pytest.mark.parametrize("fields", [{"initial_fidelity": 0.6}, {"initial_fidelity": 1, "link_delay_us": 200}])
def test_queued_and_running_programs_keep_their_minimum_across_an_update(fields):
    testbed = build_line(2, initial_fidelity=0.95)
    cluster = start_cluster(testbed, 2, trace=True, max_running_programs=1)
    auditor = SimulatedAuditor(cluster)
    jobs = [cluster.submit(build_submission((0, 2), 2, 150, min_pair_fidelity=0.91)) for _ in range(2)]
    cluster.run_until(cluster.time_ns + SECOND // 5)
    SimulatedOperator(cluster).start_change(lambda layout: list_testbed_fields(layout, replace(testbed, **fields)))
    assert cluster.run_until_done()
    assert_no_violation(auditor.audit_after_recovery())
    assert cluster.cluster_map.layout.testbed_version == 2
    for job in jobs:
        assert (job.status.state, job.status.testbed_version) == ("completed", 1)
        assert {len(result.pairs) for result in cluster.read_results(job)} == {4}


def ignore_minimum(monkeypatch):
    monkeypatch.setattr(
        scheduler, "convert_swapping", lambda item: loading.convert_swapping(item) | {"min_fidelity": 0}
    )


def skip_a_round(monkeypatch):
    def change_run(run):
        run.routes["round_count"] = 1
        return run

    change_runs(monkeypatch, change_run)


def invert_swapping_order(monkeypatch):
    def change_run(run):
        return run._replace(swapping=run.swapping._replace(is_sequential=not run.swapping.is_sequential))

    change_runs(monkeypatch, change_run)


def twirl_between_rounds(monkeypatch):
    purify_states = purification.purify_states

    def purify_werner_states(*states):
        return purify_states(*((sum(state) / 3,) * 3 for state in states))

    monkeypatch.setattr(purification, "purify_states", purify_werner_states)


def understate_storage(monkeypatch):
    report_heralds = control.Controller._report_heralds

    def report_halved_times(self, records, start_ns):
        records["storage_ns"] //= 2
        report_heralds(self, records, start_ns)

    monkeypatch.setattr(control.Controller, "_report_heralds", report_halved_times)


def omit_sacrificed_pairs(monkeypatch):
    monkeypatch.setattr(purified_hops, "has_rounds", lambda _: False)


@pytest.mark.parametrize(
    ("plant_defect", "options", "message"),
    [
        (ignore_minimum, {"min_pair_fidelity": 0.975, "purification_rounds": 0}, "below min_pair_fidelity = 0.975"),
        (skip_a_round, {"purification_rounds": 2}, "it has 1 rounds, but purification_rounds is 2"),
        (twirl_between_rounds, {"purification_rounds": 2}, "but its testbed version and noise give"),
        (understate_storage, {"purification_rounds": 1}, "contradict the births of its pairs"),
        (omit_sacrificed_pairs, {"purification_rounds": 1}, "it is consumed, but no result lists it"),
        (invert_swapping_order, {}, "swapping is parallel, but a hop was ordered only after"),
        (invert_swapping_order, {"swapping": "sequential"}, "swapping is sequential, but a hop was ordered before"),
        (invert_swapping_order, {"purification_rounds": 1}, "swapping is parallel"),
    ],
)
def test_audit_finds_a_planted_defect(plant_defect, options, message, monkeypatch):
    def list_messages():
        cluster = start_cluster(build_line(2), trace=True)
        auditor = SimulatedAuditor(cluster)
        run_submission(cluster, build_submission((0, 2), 1, 20, **options))
        return [violation.message for violation in auditor.audit_after_recovery().violations]

    assert list_messages() == []
    plant_defect(monkeypatch)
    assert any(message in text for text in list_messages())
