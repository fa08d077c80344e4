from qlease.experiments.hold_and_wait import simulate_crossing_routes
from qlease.experiments.results import ExperimentOptions
from qlease.model.testbed import TestbedSpec, build_grid_links
from tests.expected_failures import expect_failure


def list_missed_figures(program_count, **fields):
    options = ExperimentOptions(testbed=TestbedSpec(24, build_grid_links(3, 8), **fields), program_count=program_count)
    return [figure.name for figure in simulate_crossing_routes(options, "reserve-ahead")[0] if figure.is_missed]


def test_two_slots_meet_every_target():
    assert list_missed_figures(16, communication_qubits=2) == []


def test_four_slots_consume_95_percent_of_their_pairs():
    assert "consumed_share" not in list_missed_figures(24, communication_qubits=4)


@expect_failure("a program waits until others free its data qubits", "longest_queue_wait_s")
def test_program_that_is_pinned_to_a_full_processor_starts_within_two_seconds():
    assert "longest_queue_wait_s" not in list_missed_figures(40, data_qubits=12)
