"""Testbeds whose scaled durations exceed 64 bits or are not whole nanoseconds."""

import numpy as np
import pytest

import qlease
from qlease.ledger.leader import leasing
from qlease.ledger.state.commands import StartTerm
from qlease.model.testbed import Testbed
from qlease.model.testbed_file import parse_testbed
from tests.analysis.circuits import HEADER

SOURCE = f"{HEADER}qreg q[2];\ncreg c[2];\nx q[0];\ncx q[0], q[1];\nmeasure q -> c;\n"


@pytest.mark.parametrize(
    "keys",
    [
        {"memory_coherence_ms": 1e12, "time_scale": 20},
        {"memory_coherence_ms": 1e-9},
        {"pair_lifetime_ms": 1e12, "time_scale": 10_000, "coordinator_round_trip_ms": [0, 0], "attempt_period_us": 1},
    ],
)
def test_program_completes_with_extreme_duration(keys, monkeypatch):
    # The warm-up is multiplied by `time_scale`.
    monkeypatch.setattr("qlease.analysis.virtual.WARM_UP_NS", 2e10 / keys.get("time_scale", 1))
    cluster = qlease.VirtualCluster(parse_testbed({"processor_count": 2} | keys))
    job = cluster.submit(SOURCE, partition=[0, 1], ideal=True, shots=10, seed=1)
    assert job.result().counts == {"11": 10}
    assert len(job.fetch_record().pairs) >= 1


def test_round_trip_above_64_bits_is_refused_for_its_route():
    spec = parse_testbed({"processor_count": 2, "coordinator_round_trip_ms": [5, 1e12], "time_scale": 40})
    with pytest.raises(qlease.ProgramRefusedError, match="no usable route"):
        qlease.VirtualCluster(spec).submit(SOURCE, partition=[0, 1], seed=1)


@pytest.mark.parametrize(
    ("period_us", "probability", "time_scale"),
    [(0.0001, 1e-7, 1), (0.0125, 1e-5, 1), (0.0126, 1, 1), (0.0016, 0.9, 1), (1.4, 0.01, 0.001)],
)
def test_fractional_attempt_period_keeps_the_mean_generation_time(period_us, probability, time_scale):
    override = {"link": [0, 1], "attempt_period_us": period_us, "success_probability": probability}
    keys = {"processor_count": 2, "memory_loss_probability": 0, "time_scale": time_scale, "link_overrides": [override]}
    (link,) = Testbed(parse_testbed(keys)).links
    assert link.success_probability <= 1
    assert link.mean_generation_ns == pytest.approx(1000 * period_us * time_scale / probability)


def test_saturated_link_with_subnanosecond_attempts_has_the_declared_rate():
    spec = parse_testbed({"processor_count": 2, "attempt_period_us": 0.00025, "success_probability": 1e-7})
    source = f"{HEADER}qreg a[8];\nqreg b[8];\n" + "cx a, b;\n" * 100
    job = qlease.VirtualCluster(spec).submit(source, partition=[0] * 8 + [1] * 8, optimize=False, shots=0, seed=1)
    pairs = job.fetch_record().pairs
    assert len(pairs) / np.ptp(pairs.heralded_at) == pytest.approx(400, rel=0.15)


def test_ledger_applies_a_logged_report_timeout_above_int64(monkeypatch):
    # The magnitude that release 0.5.0 logs for `pair_lifetime_ms = 1e12` with `time_scale = 10000`.
    monkeypatch.setattr(leasing, "StartTerm", lambda _, **fields: StartTerm(10**19, **fields))
    job = qlease.VirtualCluster("small").submit(SOURCE, partition=[0, 1], ideal=True, shots=10, seed=1)
    assert job.result().counts == {"11": 10}


@pytest.mark.parametrize("time_scale", [1e-3, 1e-4])
def test_physical_time_is_proportional_to_time_scale_within_its_resolution(time_scale):
    def measure_physical_time_s(time_scale):
        spec = parse_testbed({"processor_count": 2, "success_probability": 1, "time_scale": time_scale})
        job = qlease.VirtualCluster(spec).submit(SOURCE, partition=[0, 1], optimize=False, shots=0, seed=1)
        return job.last_status.physical_time_s

    assert measure_physical_time_s(time_scale) == pytest.approx(time_scale * measure_physical_time_s(1), abs=2e-6)
