"""Seeded random faults on the whole stack."""

import os
import subprocess
import sys
from random import Random

import msgspec
import pytest

from qlease.cli.main import main
from qlease.model.errors import InvalidInputError
from qlease.model.time_units import SECOND
from qlease.verify.simulation.faults import FaultInjector
from qlease.verify.simulation.lasting_faults import LastingFault
from qlease.verify.simulation.scenario import (
    FIRST_CLAIM_PROTOCOL_SEED,
    FIRST_LASTING_FAULT_SEED,
    FIRST_MAP_CHANGE_SEED,
    FIRST_SCHEDULER_SEED,
    FIRST_SLOW_NETWORK_SEED,
    FIRST_STREAM_SEED,
    OTHER_CLAIM_PROTOCOLS,
    run_seed,
)
from qlease.verify.simulation.seeds import parse_seed_range
from tests.verify import defects
from tests.verify.harness import create_cluster, submit_mirror_program

SEED_COUNT = 300
SLOW_NETWORK_SEED_COUNT = 30
LASTING_FAULT_SEED_COUNT = 50
SEEDS_PER_TEST = 5
SEEDS_PER_CLAIM_PROTOCOL = 10


def check_seed_results(results):
    for result in results:
        violations = result.report.violations
        assert not violations, "\n".join(map(str, [f"seed {result.seed}", *result.faults, *violations]))


@pytest.mark.parametrize(
    "first_seed",
    [
        *range(0, SEED_COUNT, SEEDS_PER_TEST),
        *range(FIRST_SLOW_NETWORK_SEED, FIRST_SLOW_NETWORK_SEED + SLOW_NETWORK_SEED_COUNT, SEEDS_PER_TEST),
        *range(FIRST_LASTING_FAULT_SEED, FIRST_LASTING_FAULT_SEED + LASTING_FAULT_SEED_COUNT, SEEDS_PER_TEST),
    ],
)
def test_promises_hold_under_random_faults(first_seed):
    check_seed_results([run_seed(seed) for seed in range(first_seed, first_seed + SEEDS_PER_TEST)])


@pytest.mark.parametrize("index", [*range(8), *range(FIRST_MAP_CHANGE_SEED, FIRST_MAP_CHANGE_SEED + 4)])
def test_promises_hold_under_random_faults_with_a_scheduler_for_each_region(index):
    check_seed_results([run_seed(FIRST_SCHEDULER_SEED + index)])


@pytest.mark.parametrize("index", [0, 1, FIRST_MAP_CHANGE_SEED])
def test_promises_hold_under_random_faults_during_early_admissions(index):
    check_seed_results([run_seed(FIRST_STREAM_SEED + index)])


@pytest.mark.parametrize("protocol", OTHER_CLAIM_PROTOCOLS)
def test_promises_hold_under_random_faults_with_every_claim_protocol(protocol):
    step = len(OTHER_CLAIM_PROTOCOLS)
    seeds = range(FIRST_CLAIM_PROTOCOL_SEED, FIRST_CLAIM_PROTOCOL_SEED + step * SEEDS_PER_CLAIM_PROTOCOL)
    results = [run_seed(seed) for seed in seeds if OTHER_CLAIM_PROTOCOLS[seed % step] == protocol]
    assert all(f", {protocol} claims" in result.description for result in results)
    check_seed_results(results)


def test_crash_during_a_pause_stores_no_write_from_after_the_pause():
    result = run_seed(8247)
    assert result.fault_counts == {"pause within a turn": 1, "crash": 4}
    assert result.report.violations == []


def test_slow_leader_steps_down_after_the_full_disk_of_its_only_follower_recovers():
    check_seed_results([run_seed(5_004_597)])


@pytest.mark.parametrize("seed", [6_002_069, 6_003_473, 7_001_043, 7_006_904, 7_007_315, 7_007_656, 7_016_161])
def test_copies_of_heralds_are_fetched_after_a_long_outage_or_through_a_relay(seed):
    check_seed_results([run_seed(seed)])


def test_seeds_replay_exactly_under_any_hash_seed():
    script = (
        "from qlease.verify.simulation.scenario import run_seed; "
        "print(*(run_seed(seed).fingerprint for seed in range(4)))"
    )
    fingerprints = [run_seed(seed).fingerprint for seed in range(4)]
    assert len(set(fingerprints)) == 4
    for hash_seed in ("1", "2"):
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        output = subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, check=True)
        assert output.stdout.decode().split() == fingerprints


@pytest.mark.parametrize(("text", "expected"), [("7", range(7, 8)), ("3..5", range(3, 6)), (" 0..0 ", range(1))])
def test_seed_range_includes_both_ends(text, expected):
    assert parse_seed_range(text) == expected


@pytest.mark.parametrize("text", ["", "5..3", "-1", "1-3", "1..", "9" * 5000])
def test_invalid_seed_range_is_refused(text):
    with pytest.raises(InvalidInputError, match="FIRST"):
        parse_seed_range(text)


def test_simulate_command_runs_seeds_in_parallel(capsys):
    with pytest.raises(SystemExit) as exit_info:
        main(["simulate", "--seeds", "0..2", "--processes", "2", "--json"])
    output = msgspec.json.decode(capsys.readouterr().out)
    assert (exit_info.value.code, output["is_clean"], output["counts"]["seeds"]) == (0, True, 3)
    assert output["counts"]["operations"] > output["counts"]["programs"] > 0


def test_simulate_command_names_the_failed_seed(capsys, monkeypatch):
    defects.drop_corrections(monkeypatch)
    with pytest.raises(SystemExit) as exit_info:
        main(["simulate", "--seeds", "1"])
    assert exit_info.value.code == 1
    assert "seed 1 FAILED" in capsys.readouterr().out


def test_new_leader_does_not_slow_the_transfer_that_its_quorum_needs():
    result = run_seed(42537)
    assert (result.fault_counts, result.report.violations) == ({"full disk": 2}, [])


def test_lossy_network_beside_a_partial_partition_makes_no_pair_late():
    assert run_seed(3_000_141).report.violations == []


@pytest.mark.parametrize("seed", [3_000_146, 3_000_629, 3_000_658, 3_202_689])
def test_slow_disk_beside_a_partial_partition_makes_no_pair_late(seed):
    result = run_seed(seed)
    assert {"slow disk", "partial partition"} <= {kind.removeprefix("lasting ") for kind in result.fault_counts}
    assert result.report.violations == []


def test_program_that_waits_for_the_end_of_a_lasting_fault_is_a_violation():
    cluster = create_cluster()
    fault = LastingFault(cluster, FaultInjector(cluster, Random(0)), Random(0), SECOND)
    cluster.run_until(2 * SECOND)
    submit_mirror_program(cluster)
    for name in cluster.layout.list_gateways():
        cluster.crash_node(name)
    assert [violation.promise for violation in fault.check_progress()] == ["liveness"]


def test_feed_forward_through_the_ledger_avoids_a_replica_that_cannot_reach_a_worker():
    assert run_seed(3_000_761).report.violations == []


def test_sequential_swaps_with_feed_forward_through_the_ledger_survive_a_partial_partition():
    assert run_seed(3_202_137).report.violations == []


def test_follower_that_needs_a_snapshot_from_a_slow_leader_stores_the_newest_entries_meanwhile():
    result = run_seed(5_002_044)
    assert (result.fault_counts, result.report.violations) == ({"kill": 3, "lasting slow disk": 1}, [])


def test_non_voter_that_waits_for_a_slow_disk_does_not_block_the_election():
    result = run_seed(3_002_106)
    assert {"crash", "lasting slow disk"} <= result.fault_counts.keys()
    assert result.report.violations == []


def test_program_whose_routes_leave_no_time_for_a_commit_is_accepted_or_refused_for_good():
    assert run_seed(2_000_215).report.violations == []
