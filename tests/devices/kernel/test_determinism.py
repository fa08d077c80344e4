"""The kernel gives the same results uncompiled, and its scheduler knows of no birth before the herald."""

import os
import subprocess
import sys

import pytest

from qlease.devices.kernel.scheduler import Scheduler
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed, TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.scenario import (
    FIRST_CLAIM_PROTOCOL_SEED,
    FIRST_PURIFYING_SEED,
    FIRST_REGIONAL_SEED,
    run_seed,
)
from tests.devices.harness import PROTOCOLS, submit_pinned_programs

SEEDS = [(0, False), (1, True), *((FIRST_CLAIM_PROTOCOL_SEED + offset, False) for offset in range(4))]
SEEDS += [(FIRST_PURIFYING_SEED + offset, False) for offset in (1, 8)]
SEEDS += [(FIRST_REGIONAL_SEED + offset, False) for offset in (0, 1, FIRST_PURIFYING_SEED, FIRST_PURIFYING_SEED + 1)]
PRINT_FINGERPRINT = """
import logging
import numpy as np
from qlease.devices.kernel.array_table import ArrayTable
from qlease.verify.simulation.scenario import run_seed

class CheckedArray(np.ndarray):
    def __getitem__(self, index):
        for item in index if isinstance(index, tuple) else [index]:
            assert not isinstance(item, (int, np.integer)) or item >= 0, f"the index {{index}} is negative"
        return super().__getitem__(index)

set_array = ArrayTable.__setattr__
ArrayTable.__setattr__ = lambda table, name, array: set_array(table, name, array.view(CheckedArray))
logging.disable()
print(run_seed({}, is_pooling={}).fingerprint)
"""
DECISIONS = {
    "processors": ["free_count", "claimed_count", "active_count", "booked_deadline_ns"],
    "links": ["demand_count", "lent_count", "booked_count", "calendar_ns", "spare_count"],
}


@pytest.mark.parametrize(("seed", "is_pooling"), SEEDS)
def test_uncompiled_kernel_gives_the_same_ledger(seed, is_pooling):
    """Python also checks every index, which the compiled code does not. A negative one is an error too."""
    command = [sys.executable, "-c", PRINT_FINGERPRINT.format(seed, is_pooling)]
    environment = os.environ | {"NUMBA_DISABLE_JIT": "1"}
    uncompiled = subprocess.run(command, env=environment, capture_output=True, text=True, check=True).stdout
    assert uncompiled.strip() == run_seed(seed, is_pooling=is_pooling).fingerprint


def record_runs(monkeypatch, testbed, settings):
    """Return the tables and the lease of each of some programs on crossing routes."""
    tables, leases = {}, {}
    with monkeypatch.context() as patches:
        patches.setattr(Scheduler, "load_run", lambda _, run, number, __: tables.update({number: run}) or ())
        patches.setattr(Scheduler, "set_lease", lambda _, lease, __: leases.setdefault(lease.run, lease))
        cluster = SimulatedCluster(build_layout(testbed, coordinator_count=1, settings=settings))
        submit_pinned_programs(cluster, [(0, 8), (2, 6), (1, 7), (3, 4), (4, 5), (4, 1)], 6, 60)
        assert cluster.simulator.wait_until(lambda: len(tables) == 6, 5 * SECOND)
    return [(run, leases[number]) for number, run in tables.items()]


@pytest.mark.parametrize(
    "fields",
    [{"claim_protocol": name} for name in PROTOCOLS if name != "try-release"]
    + [{"swapping": "sequential"}, {"policy": "greedy"}, {"policy": "reserve-after-herald"}],
    ids=str,
)
def test_no_decision_depends_on_a_birth_before_its_herald(monkeypatch, fields):
    """`try-release` draws its backoff from the numbers that the births use too."""
    spec = TestbedSpec(9, build_grid_links(3, 3), 4, link_delay_us=1000, coordinator_round_trip_ms=(2, 2))
    settings = Settings(**fields)
    runs = record_runs(monkeypatch, spec, settings)

    def list_decisions(time_ns, has_births):
        scheduler = Scheduler(Testbed(spec), settings, [0] * 9, 1)
        for run, lease in runs:
            scheduler.start_run(run, lease, 0)
        tables = scheduler._memory.tables
        for horizon_ns in (time_ns, time_ns + MILLISECOND):
            while scheduler.next_event_ns <= horizon_ns:
                scheduler.advance(0, horizon_ns, 1 << 20)
            tables.generators["version"] += not has_births
        decisions = [getattr(tables, name)[columns].tolist() for name, columns in DECISIONS.items()]
        return decisions, tables.generators["herald_count"].sum()

    pairs = [[list_decisions(time_ms * MILLISECOND, item) for item in (True, False)] for time_ms in range(5, 100, 2)]
    assert sum(first[1] > second[1] for first, second in pairs) > 20
    assert all(first[0] == second[0] for first, second in pairs)
