"""A researcher's studies on a real cluster, without the admin role, while another user keeps its links busy."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import qlease
from qlease.analysis import run_sweep
from tests.analysis.circuits import TESTBED, build_chain
from tests.analysis.examples import check_study, check_vqe
from tests.sampler.circuits import run_command

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def researcher():
    with qlease.LocalCluster(TESTBED) as cluster, ThreadPoolExecutor() as executor:
        tokens = [cluster.create_user(name) for name in ("researcher", "other")]
        stop_event = threading.Event()

        def submit_load():
            with qlease.Client(cluster.urls, tokens[1]) as client:
                while not stop_event.is_set():
                    job = client.submit(build_chain(300), partition=[0, 1], shots=0, admission_timeout_s=300)
                    assert job.result().noise is None

        load = executor.submit(submit_load)
        try:
            with qlease.Client(cluster.urls, tokens[0]) as client:
                yield client
        finally:
            stop_event.set()
        load.result()


@pytest.fixture
def circuit(researcher, tmp_path, monkeypatch):
    monkeypatch.setenv("QLEASE_TOKEN", researcher.token)
    (tmp_path / "chain.qasm").write_text(build_chain(1))
    return tmp_path / "chain.qasm"


def test_estimate_and_results_follow_the_noise(researcher):
    options = {"partition": [0, 1], "pinned": True, "noise": {"initial_fidelity": 0.7, "memory_coherence_ms": 1e9}}
    assert researcher.estimate(build_chain(1), **options).mean_remote_fidelity == pytest.approx(0.7)
    job = researcher.submit(build_chain(1), admission_timeout_s=300, **options)
    (result,) = job.stream_results()
    assert (4 * result.fidelity - 1) / 3 == pytest.approx(0.6 ** len(result.pairs))
    assert researcher.get_job(job.id).fetch_record().status.noise.initial_fidelity == 0.7


def test_sweep_varies_noise_on_the_shared_cluster(researcher, circuit, capsys):
    arguments = ("sweep", circuit, "--url", researcher.urls[0], "--no-optimize", "--seeds", 2, "--json")
    assert run_command(*arguments, "--vary", "initial_fidelity=0.25,1", "--set", "memory_coherence_ms=1e9") == 0
    output = capsys.readouterr()
    assert [point["fidelity"] for point in json.loads(output.out)] == pytest.approx([0.25, 1])
    assert "shared with its other users" in output.err
    assert [program.noise.initial_fidelity for program in researcher.list_programs(4)] == [1, 0.25, 1, 0.25]


def test_sweep_names_the_keys_that_need_a_private_cluster(researcher, circuit, capsys):
    with pytest.raises(qlease.InvalidInputError, match="private cluster is needed to change link_rate;"):
        run_sweep(circuit, {"t1_ms": [5], "link_rate": [100]}, client=researcher)
    assert run_command("sweep", circuit, "--url", researcher.urls[0], "--vary", "link_rate=100", "--seeds", 1) == 0
    errors = capsys.readouterr().err
    assert "private cluster is needed to change link_rate" in errors and "on the virtual clock" in errors


def test_sweep_cancels_a_trial_that_times_out(researcher):
    result = run_sweep(
        build_chain(1000), {"executions": [200]}, client=researcher, seeds=1, timeout_s=1, optimize=False
    )
    assert result.summary["outcome"][0] != "completed"
    assert not researcher.list_programs(unfinished=True)


def test_cutoff_study_matches_theory(researcher, tmp_path):
    check_study("cutoff", 8, tmp_path, researcher)
    assert {item.cutoff_ms for item in researcher.list_programs()} >= {1, 8}


def test_examples_match_theory(researcher, tmp_path):
    with ThreadPoolExecutor() as executor:
        vqe = executor.submit(check_vqe, tmp_path, researcher)
        check_study("repeat_until_success", 10, tmp_path, researcher)
        vqe.result()
    programs = researcher.list_programs()
    assert any(item.exhausted_shot_count for item in programs)
    assert any(item.noise and item.noise.initial_fidelity == 0.85 for item in programs)
