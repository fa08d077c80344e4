"""A shard's choice of the interval between log entries. All times are virtual."""

from itertools import pairwise
from random import Random

import msgspec
import pytest

from qlease.ledger.service import BUSY_PROGRAM_COUNT
from qlease.model.node import MILLISECOND, SECOND
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_audit import SimulatedAuditor
from tests.verify.harness import create_cluster, submit_mirror_program


def measure_batch_interval_ms(cluster, service):
    """Return the shortest time between the entries that a stream of read barriers causes."""
    first_index = service.replica.log.last_index + 1
    for _ in range(150):
        service.replica.read(lambda: None)
        cluster.simulator.run_for(MILLISECOND)
    log = service.replica.log
    times_ns = [log.get_entry(index).time_ns for index in range(first_index + 1, log.last_index + 1)]
    return round(min(later - earlier for earlier, later in pairwise(times_ns)) / MILLISECOND)


@pytest.mark.parametrize(("deadline_s", "expected_interval_ms"), [(None, 25), (600.0, 10)])
def test_busy_shard_batches_longer_unless_a_program_has_a_deadline(deadline_s, expected_interval_ms):
    cluster = create_cluster(coordinator_count=1)
    auditor = SimulatedAuditor(cluster)
    for _ in range(BUSY_PROGRAM_COUNT - 1):
        submit_mirror_program(cluster, (0, 1), gate_count=50)
    program = generate_mirror_program(Random(1), (2, 3), 50, pinned=True)
    cluster.submit(msgspec.structs.replace(program.submission, deadline_s=deadline_s), expected=program.expected)
    service = cluster.simulator.get_node(cluster.groups[1][0])

    def count_runs():
        return sum(program.record.run is not None for program in service.state.programs.values())

    assert cluster.simulator.wait_until(lambda: count_runs() == BUSY_PROGRAM_COUNT, 5 * SECOND)
    assert measure_batch_interval_ms(cluster, service) == expected_interval_ms
    assert cluster.run_until_done()
    assert measure_batch_interval_ms(cluster, service) == 10
    assert auditor.audit_after_recovery().violations == []
