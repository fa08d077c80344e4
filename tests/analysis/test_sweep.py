import json
import math
from unittest.mock import Mock, patch

import msgspec
import pandas as pd
import pytest
from scipy import stats

import qlease
from qlease.analysis import run_sweep, simulated_trial
from qlease.analysis.simulated_trial import simulate_trial
from qlease.analysis.trial import Trial, TrialResult
from qlease.cli.main import main
from qlease.model.errors import UnavailableError
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.testbed import LinkOverride
from qlease.scheduler.policy import PlacementPolicy
from qlease.verify.simulation.job import SimulatedJob
from qlease.workloads.workload import Workload, WorkloadJob
from tests.analysis.circuits import HEADER, TESTBED, WAITING, build_chain
from tests.analysis.test_studies import run_command

CHAIN = build_chain(30)


class DistantPolicy(PlacementPolicy):
    def choose_processors(self, request):
        return [0, 6]


def sweep_chain(parameters, **options):
    return run_sweep(
        CHAIN,
        parameters,
        **{"testbed": TESTBED, "settings": WAITING, "seeds": 3, "process_count": 1, "optimize": False} | options,
    )


def test_round_trip_adds_to_every_gate():
    result = sweep_chain({"coordinator_round_trip_ms": [5, 25]})
    assert result.summary["turnaround_s"].diff()[1] == pytest.approx(30 * 0.020, rel=0.15)
    samples = result.trials["turnaround_s"][:3]
    low, high = stats.t.interval(0.95, 2, samples.mean(), samples.sem())
    assert result.summary["turnaround_s_ci"][0] == pytest.approx((high - low) / 2)


@pytest.mark.parametrize(
    ("condition", "options"),
    [("if (c == 1) ", {}), ("", {"shots": 200}), ("", {"shots": 200, "functions": {"key_count": len}})],
    ids=["conditional gate", "shots", "function"],
)
def test_times_and_pairs_are_those_of_one_execution(condition, options):
    source = f"{HEADER}qreg q[2]; creg c[1]; h q[0]; measure q[0] -> c[0]; {condition}cx q[0], q[1];"
    progress, options = [], {"testbed": TESTBED, "seeds": 2, "process_count": 1, "partition": [0, 1], **options}
    table = run_sweep(source, {"t2_ms": [50, 1e6]}, on_progress=lambda *row: progress.append(row), **options).summary
    assert table["pair_count"].tolist() == [1, 1]
    assert table["physical_time_s"][0] == pytest.approx(table["physical_time_s"][1], rel=0.2)
    assert table["turnaround_s"][0] == pytest.approx(table["turnaround_s"][1], rel=0.2)
    assert progress == [(count, 4) for count in range(1, 5)]


def test_point_that_is_too_large_to_sample_lacks_only_the_values_of_functions():
    source = f"{HEADER}qreg q[2]; creg c[2]; h q[0]; cx q[0], q[1]; measure q -> c;"
    results = [
        TrialResult("completed", None, {"pair_count": 1}, [{"00": 1}]),
        TrialResult("completed", None, {"pair_count": 1}, [], "too large to sample: the budget is 30 s"),
    ]
    with patch.object(simulated_trial, "simulate_trial", Mock(side_effect=results)):
        table = run_sweep(source, {"t1_ms": [2000, 600]}, seeds=1, process_count=1, functions={"keys": len}).summary
    assert table["keys"].isna().tolist() == table["sampling_note"].notna().tolist() == [False, True]
    assert table["pair_count"].tolist() == [1, 1]


def test_function_gets_the_counts_of_a_single_binding():
    source = 'OPENQASM 3; include "stdgates.inc"; input float t; qubit q; rx(t) q; bit c = measure q;'
    options = {"testbed": TESTBED, "seeds": 1, "functions": {"ones": lambda counts: counts["1"]}, "shots": 7}
    assert run_sweep(Submission(source, bindings={"t": (math.pi,)}), {"seed": [1]}, **options).summary["ones"][0] == 7


def test_swept_noise_replaces_overrides_and_another_key_warns_of_them():
    override = LinkOverride((0, 1), initial_fidelity=0.97, link_delay_us=10)
    options = {"testbed": msgspec.structs.replace(TESTBED, link_overrides=(override,)), "seeds": 1, "process_count": 1}
    table = run_sweep(
        build_chain(1), {"initial_fidelity": [0.7, 0.9]}, partition=[0, 1], pinned=True, **options
    ).summary
    assert table["fidelity"].tolist() == pytest.approx([0.7, 0.9], abs=0.002)
    with pytest.warns(UserWarning, match="1 device.* link_delay_us"):
        run_sweep(build_chain(1), {"link_delay_us": [100]}, **options)


def test_seeds_reproduce_in_any_number_of_processes():
    first, second = (sweep_chain({"link_rate": [50]}, process_count=count).trials for count in (1, 2))
    pd.testing.assert_frame_equal(first, second)
    assert first["turnaround_s"].nunique() > 1
    assert first["turnaround_s"].mean() == pytest.approx(30 * (0.020 + 0.011), rel=0.25)


def test_infeasible_point_is_refused_with_its_reason():
    result = sweep_chain({"pair_lifetime_ms": [5, 40]}, seeds=1)
    assert list(result.summary["outcome"]) == ["refused", "completed"]
    assert "pair lifetime of 5 ms" in result.summary["reason"][0]
    assert list(result.summary["goodput"].isna()) == [True, False]
    assert "Refused" in [text.get_text() for text in result.plot_metric().axes[0].get_legend().get_texts()]


def test_timeout_fails_the_point():
    point = sweep_chain({"link_rate": [500]}, seeds=1, timeout_s=0.1).summary.iloc[0]
    assert point["outcome"] == "failed"
    assert "timeout_s=0.1" in point["reason"]


def test_timeout_before_admission_fails_only_its_point(monkeypatch):
    async def fail_creation(_):
        raise UnavailableError("no leader")

    monkeypatch.setattr(SimulatedJob, "_create_program", fail_creation)
    jobs = [WorkloadJob(0.0, "a", Submission(CHAIN))]
    result = simulate_trial(Trial(TESTBED, Settings(), jobs, 0, 0.1))
    assert result.outcome == "failed"
    assert "not yet admitted" in result.reason


def test_program_runs_under_reserve_after_herald():
    jobs = [WorkloadJob(0.0, "a", Submission(CHAIN))]
    result = simulate_trial(Trial(TESTBED, Settings(policy="reserve-after-herald"), jobs, 0, 3.0))
    assert (result.outcome, result.reason) == ("completed", None)


def test_trials_of_a_point_share_a_compilation_and_keep_their_seeds(monkeypatch):
    compile_spy = Mock(wraps=simulated_trial.compile_submission)
    monkeypatch.setattr(simulated_trial, "compile_submission", compile_spy)

    def sample_counts(seed, testbed=TESTBED):
        submission = Submission("H 0 1 2 3\nCX 0 3\nM 0 1 2 3", seed=seed, name="shared")
        return simulate_trial(Trial(testbed, Settings(), [WorkloadJob(0.0, "a", submission)], 0, 3.0)).counts

    assert sample_counts(1) != sample_counts(2) and sample_counts(1) == sample_counts(1)
    assert compile_spy.call_count == 1
    assert sample_counts(1, msgspec.structs.replace(TESTBED, readout_error=0.2)) != sample_counts(1)
    assert compile_spy.call_count == 3


def test_policy_class_places_the_program():
    result = sweep_chain({"placement": ["load-aware", DistantPolicy]}, seeds=1)
    assert result.summary["pair_count"][1] >= 3 * 30 > result.summary["pair_count"][0]
    assert len(result.plot_metric("pair_count").axes[0].get_xticks()) == 2


def test_workload_reports_its_refused_share():
    jobs = [WorkloadJob(0.0, "a", Submission(CHAIN)), WorkloadJob(0.1, "b", Submission(CHAIN, deadline_s=0.01))]
    point = run_sweep(Workload("two", TESTBED, jobs), {"communication_qubits": [2]}, seeds=1).summary.iloc[0]
    assert (point["outcome"], point["refused_share"]) == ("completed", 0.5)


@pytest.mark.parametrize(
    ("parameters", "message"),
    [
        ({"lifetime_ms": [1]}, "pair_lifetime_ms"),
        ({"pair_lifetime_ms": [-1]}, "pair_lifetime_ms"),
        ({"pair_lifetime_ms": 5}, "list of values"),
        ({"pair_lifetime_ms": []}, "no values"),
        ({"swapping": ["paralel"]}, "'paralel' is not one of parallel, sequential"),
        ({"link_rate": [0]}, "positive"),
        ({"placement": ["missing:Policy"]}, "cannot load"),
        ({"seed": range(1000), "executions": range(1, 1000)}, "limit"),
    ],
)
def test_invalid_parameters_are_refused(parameters, message):
    with pytest.raises(qlease.InvalidInputError, match=message):
        sweep_chain(parameters)


def test_command_writes_table_and_plot(tmp_path, capsys, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "chain.qasm").write_text(CHAIN)
    command = "sweep chain.qasm --vary coordinator_round_trip_ms=[5,10],[90,99] --vary swapping=parallel,sequential"
    command += " --testbed small --set link_rate=1000 --seeds 2 --processes 1 -o table.csv --plot plot.png --json"
    with pytest.raises(SystemExit, match=r"^0$"):
        main(command.split())
    expected = ["completed", "completed", "refused", "refused"]
    assert [row["outcome"] for row in json.loads(capsys.readouterr().out)] == expected
    assert list(pd.read_csv("table.csv")["outcome"]) == expected
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")


def test_fixed_link_rate_holds_when_the_probability_varies(tmp_path, capsys):
    (tmp_path / "chain.qasm").write_text(CHAIN)
    command = ["sweep", tmp_path / "chain.qasm", "--testbed", "small", "--seeds", 1, "--processes", 1, "--json"]
    durations = []
    for option in ("--set", "--vary"):
        run_command(*command, "--no-optimize", "--vary", "success_probability=0.01,0.25", option, "link_rate=100")
        durations.append([row["physical_time_s"] for row in json.loads(capsys.readouterr().out)])
    assert durations[0] == durations[1]
    run_command(*command, "--vary", "attempt_period_us=100", "--set", "link_rate=100", status=2)


def test_command_prints_no_rounding_error_as_an_interval(tmp_path, capsys):
    (tmp_path / "bell.stim").write_text("H 0\nCX 0 1\nM 0 1\n")
    options = "--testbed small --vary link_rate=10,100 --seeds 3 --processes 1"
    with pytest.raises(SystemExit, match=r"^0$"):
        main(["sweep", str(tmp_path / "bell.stim"), *options.split()])
    table = capsys.readouterr().out
    assert " ± 0" in table
    assert "e-1" not in table


@pytest.mark.cluster
def test_cluster_engine_has_the_outcomes_of_the_simulator():
    testbed = msgspec.structs.replace(TESTBED, time_scale=4.0)
    real, simulated = (
        sweep_chain({"pair_lifetime_ms": [5, 40]}, testbed=testbed, seeds=1, engine=engine).summary
        for engine in ("cluster", "simulator")
    )
    assert list(real["outcome"]) == list(simulated["outcome"]) == ["refused", "completed"]
    assert real["pair_count"][1] >= 30


def test_optimize_is_a_parameter():
    result = run_sweep(CHAIN, {"optimize": [False, True]}, testbed=TESTBED, seeds=1)
    assert result.summary["pair_count"][0] >= 30 > 3 >= result.summary["pair_count"][1]


def test_physical_time_resolves_link_rates_that_the_commit_hides():
    bell = f"{HEADER}qreg q[2];\ncreg c[2];\nh q[0];\ncx q[0], q[1];\nmeasure q -> c;\n"
    options = {"testbed": TESTBED, "seeds": 40, "process_count": 1, "partition": [0, 1]}
    trials = run_sweep(bell, {"link_rate": [100, 500, 5000]}, **options).trials
    slow, medium, fast = trials.groupby("link_rate")["physical_time_s"].mean()
    # One pair takes 10, 2 and 0.2 ms on average, and the corrections take 10 ms.
    assert (slow - fast, medium - fast) == pytest.approx((0.0098, 0.0018), rel=0.45)
    assert fast == pytest.approx(0.0102, abs=0.0015)
    assert (trials["physical_time_s"] < trials["turnaround_s"]).all()


def test_settings_of_another_type_are_refused():
    with pytest.raises(qlease.InvalidInputError, match=r"must be a qlease\.Settings, not dict"):
        qlease.VirtualCluster(TESTBED, settings={"corrections": "wait"}).submit(CHAIN)


@pytest.mark.parametrize("is_workload", [False, True])
def test_submission_seed_gives_reproducible_and_independent_shot_noise(is_workload):
    source = f"{HEADER}qreg q[1];\ncreg c[1];\nh q[0];\nmeasure q -> c;\n"

    def sample_trials(seed):
        workload = Workload("one", TESTBED, [WorkloadJob(0.0, "alice", Submission(source, seed=seed))])
        subject, options = (workload, {}) if is_workload else (source, {"seed": seed})
        options |= {"testbed": TESTBED, "seeds": 4, "shots": 1000, "process_count": 1}
        functions = {"one_count": lambda counts: counts["1"]}
        return run_sweep(subject, {"link_rate": [500]}, functions=functions, **options).trials["one_count"].tolist()

    samples = sample_trials(7)
    assert len(set(samples)) > 2
    assert samples == sample_trials(7) != sample_trials(8)


def test_duplicate_trial_seeds_are_refused():
    with pytest.raises(qlease.InvalidInputError, match="seeds has 3 more than once"):
        sweep_chain({"link_rate": [500]}, seeds=[3, 4, 3])
