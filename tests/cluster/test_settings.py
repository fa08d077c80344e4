"""The effect of each setting that no test of its own mechanism varies. All times are virtual."""

import pytest
from msgspec.structs import replace

from qlease.model.errors import OverloadedError
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.time_units import MILLISECOND
from qlease.scheduler.admission.conditions import Conditions
from qlease.scheduler.reservations.concurrency import ConcurrencyController
from tests.scheduler.demands import build_network
from tests.scheduler.test_concurrency import build_sample, run_overloaded_hosts
from tests.verify.harness import build_line_testbed, create_cluster

SOURCE = "qreg q[2]; creg c[2]; x q[0];" + "cx q[0], q[1]; t q[1];" * 41 + "measure q -> c;"
CHAIN = Submission(SOURCE, (0, 1), pinned=True, ideal=True, shots=1)


def run_chain(**settings):
    cluster = create_cluster(build_line_testbed(2), **settings)
    job = cluster.submit(CHAIN)
    assert cluster.run_until_done()
    return job


def test_worker_tick_and_lookahead_change_no_physical_time():
    default, changed = run_chain().status, run_chain(worker_tick_us=10_000, lookahead_ms=200).status
    assert changed.counts == default.counts == {"11": 1}
    assert changed.physical_time_s == pytest.approx(default.physical_time_s, rel=0.05)


def test_latency_margin_shortens_the_usable_lifetime_only_of_pooled_pairs():
    assert run_chain(latency_margin_ms=40).status.counts == {"11": 1}
    assert (
        "latency margin of 40.00 ms" in run_chain(latency_margin_ms=40, policy="reserve-after-herald").refusal.message
    )


@pytest.mark.parametrize(("relay_copy_count", "has_rollback"), [(1, True), (2, False)])
def test_second_relay_copy_hides_the_loss_of_a_relay(relay_copy_count, has_rollback):
    rollback_count = 0
    for index in range(3):
        cluster = create_cluster(build_line_testbed(2), 2, coordinator_count=3, relay_copy_count=relay_copy_count)
        job = cluster.submit(replace(CHAIN, executions=5))
        cluster.run_until(cluster.simulator.time_ns + 1500 * MILLISECOND)
        assert not job.is_done
        cluster.simulator.crash_node(cluster.layout.list_relays()[index])
        assert cluster.run_until_done()
        assert job.status.counts == {"11": 1}
        rollback_count += job.status.rollback_count
    assert (rollback_count > 0) == has_rollback


def test_larger_late_share_keeps_more_programs_running():
    def measure_sample(count):
        return build_sample(count, 1.5, 1e-4 * count)

    strict, tolerant = (
        run_overloaded_hosts(ConcurrencyController(build_network(max_late_share=share).model, 64), measure_sample)[-1]
        for share in (0.002, 0.02)
    )
    assert 2 * strict < tolerant


def test_min_free_disk_is_the_threshold_of_refusals():
    conditions = Conditions(free_disk_bytes=100 << 20)
    conditions.check_disk(Settings(min_free_disk_mib=100))
    with pytest.raises(OverloadedError, match="below min_free_disk_mib = 101"):
        conditions.check_disk(Settings(min_free_disk_mib=101))
