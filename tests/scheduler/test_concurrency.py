"""The running limit against modelled hosts. One sample stands for 250 ms, and describes the sample before it."""

import pytest

from qlease.model.time_units import MILLISECOND
from qlease.scheduler.reservations.concurrency import ConcurrencyController, LoadSample
from tests.scheduler.demands import build_network


def build_sample(running_count, lag_ms=0.2, late_share=0.0, commit_ms=30):
    return LoadSample([round(lag_ms * MILLISECOND)] * 4, late_share, commit_ms * MILLISECOND, running_count)


def build_controller(initial_limit=None):
    return ConcurrencyController(build_network().model, initial_limit)


def run_overloaded_hosts(controller, measure_sample, sample_count=120):
    """Return the running count at each sample, under an endless queue of programs of which 5% end per sample."""
    counts = [controller.running_limit] * 2
    for _ in range(sample_count):
        controller.update_limit(measure_sample(counts[-2])._replace(running_count=counts[-1]))
        remaining_count = 0 if controller.should_shed else int(0.95 * counts[-1])
        counts.append(max(controller.running_limit, remaining_count))
    return counts


@pytest.mark.parametrize(("capacity", "initial_limit"), [(20, 16), (20, 64), (100, 64), (100, 256)])
def test_limit_converges_to_what_lagging_workers_sustain(capacity, initial_limit):
    def measure_sample(count):
        excess = max(count / capacity - 1, 0)
        return build_sample(count, 0.2 + 20 * excess, 0.1 * excess**2)

    counts = run_overloaded_hosts(build_controller(initial_limit), measure_sample)[12:]
    assert sum(measure_sample(count).late_share for count in counts) / len(counts) < 0.001
    assert sum(counts) / len(counts) > 0.85 * capacity


@pytest.mark.parametrize("busy_fraction", [0.99, 0.3])
def test_rollbacks_shed_programs_only_while_the_workers_are_busy(busy_fraction):
    def measure_sample(count):
        return build_sample(count)._replace(
            rollback_rate=2.0 * count * (count > 25), worker_busy_fractions=[busy_fraction]
        )

    counts = run_overloaded_hosts(build_controller(200), measure_sample)
    assert (max(counts[24:]) < 35 and min(counts) > 10) if busy_fraction > 0.9 else min(counts) == 200


def test_limit_falls_while_commits_queue_up():
    controller = build_controller(64)
    counts = run_overloaded_hosts(controller, lambda count: build_sample(count, commit_ms=30 + 20 * max(count - 80, 0)))
    assert 70 < sum(counts[20:]) / len(counts[20:]) < 105


@pytest.mark.parametrize("fields", [{"commit_ms": 90}, {"late_share": 0.02}, {}])
def test_limit_reaches_the_maximum_if_load_is_not_the_cause(fields):
    counts = run_overloaded_hosts(build_controller(16), lambda count: build_sample(count, **fields), 20)
    assert counts[-1] == 400


def test_slow_disk_leaves_a_share_of_the_initial_limit():
    counts = run_overloaded_hosts(build_controller(100), lambda count: build_sample(count, commit_ms=500))
    assert min(counts) > 30 and max(counts[40:]) < 50


def test_brief_stall_leaves_the_limit_unchanged():
    controller = build_controller()
    for sample in [build_sample(200), *[build_sample(200, 30, 0.5, 900)] * 2, build_sample(200)]:
        controller.update_limit(sample)
        assert (controller.running_limit, controller.should_shed) == (400, False)


def test_idle_hosts_do_not_raise_the_limit():
    controller = build_controller(16)
    for _ in range(100):
        controller.update_limit(build_sample(2))
    assert controller.running_limit == 16


@pytest.mark.parametrize("busy_fraction", [0.99, 0.2])
def test_lag_lowers_the_limit_only_while_the_workers_are_busy(busy_fraction):
    def measure_sample(count):
        return build_sample(count, lag_ms=5)._replace(rollback_rate=4.0, worker_busy_fractions=[busy_fraction])

    counts = run_overloaded_hosts(build_controller(200), measure_sample)
    assert (min(counts) < 200) == (busy_fraction > 0.9)


def test_limit_that_starts_at_one_rises_on_idle_hosts():
    assert run_overloaded_hosts(build_controller(1), build_sample)[-1] == 400


@pytest.mark.parametrize(("commit_ms", "is_held"), [(50, True), (5, False)])
def test_saturated_cores_hold_the_initial_limit_only_while_they_delay_commits(commit_ms, is_held):
    controller = build_controller(24)
    controller.accept_running_count(60)
    counts = run_overloaded_hosts(
        controller, lambda count: build_sample(count, commit_ms=commit_ms)._replace(are_cores_saturated=True)
    )
    assert counts[-1] == 24 if is_held else counts[-1] > 200


def test_fixed_limit_ignores_the_initial_one_and_overload():
    controller = ConcurrencyController(build_network(adaptive_running_limit=False).model, 24)
    assert set(run_overloaded_hosts(controller, lambda count: build_sample(count, commit_ms=2000))) == {400}
