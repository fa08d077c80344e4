"""The audit finds a scheduling decision that uses a birth before its declared herald."""

import pytest

from qlease.devices.booking import BookingAgent
from qlease.model.time_units import SECOND
from qlease.verify.audit.directory_audit import audit_cluster
from qlease.verify.simulation.audit import check_processors
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program, write_data_directory


def ignore_herald_times(monkeypatch):
    """A processor decides on a herald as soon as it is computed."""
    handle_herald = BookingAgent.handle_herald

    def handle_without_time(self, herald, is_due=False):
        handle_herald(self, herald, is_due)
        self._table.ports[herald.link].herald_ns = 0

    monkeypatch.setattr(BookingAgent, "handle_herald", handle_without_time)


def run_crossing_routes(**settings):
    cluster = create_cluster(build_line_testbed(5, communication_qubits=5), **settings)
    for ends in ((0, 3), (1, 4), (4, 2), (1, 2), (2, 3)):
        submit_mirror_program(cluster, ends * 8, gate_count=300)
    assert cluster.run_until_done(60 * SECOND)
    return cluster


@pytest.mark.parametrize("is_planted", [False, True])
@pytest.mark.parametrize(
    ("settings", "kinds"),
    [({}, {"probe", "booking", "release", "credit"}), ({"claim_protocol": "try-release"}, {"claim", "release"})],
)
def test_early_decisions_are_found_exactly_if_planted(settings, kinds, is_planted, monkeypatch, tmp_path):
    if is_planted:
        ignore_herald_times(monkeypatch)
    cluster = run_crossing_routes(**settings)
    write_data_directory(cluster, tmp_path)
    violations = list(check_processors(cluster.testbed, cluster.traces))
    violation_counts = audit_cluster(tmp_path, process_count=1).violation_counts
    if is_planted:
        assert {violation.message.split()[1] for violation in violations} >= kinds
        assert violation_counts == {"timing": len(violations)}
    else:
        assert (violations, violation_counts) == ([], {})
