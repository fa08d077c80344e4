"""A researcher's studies on a real cluster, without the admin role, while another user books its links."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import httpx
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
                    options = {"partition": [0, 2], "pinned": True, "shots": 0, "admission_timeout_s": 300}
                    job = client.submit(build_chain(300), **options)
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


def test_sweep_varies_the_minimum_on_the_shared_cluster(researcher, circuit, capsys):
    arguments = ("sweep", circuit, "--url", researcher.urls[0], "--no-optimize", "--seeds", 1, "--json")
    arguments += ("--noise", "initial_fidelity=0.9,memory_coherence_ms=1e12")
    assert run_command(*arguments, "--vary", "min_pair_fidelity=0.95,0.999") == 0
    reached, refused = json.loads(capsys.readouterr().out)
    assert reached["fidelity"] > 0.95 and refused["outcome"] == "refused"


def test_minimum_is_estimated_or_refused_over_http(researcher):
    options = {"partition": [0, 1], "pinned": True, "noise": {"initial_fidelity": 0.9, "memory_coherence_ms": 1e12}}
    estimate = researcher.estimate(build_chain(1), min_pair_fidelity=0.92, **options)
    assert (estimate.mean_remote_fidelity, estimate.pair_count) == (
        pytest.approx(0.926396),
        pytest.approx(2.28, rel=0.1),
    )
    for fields, status in (({"min_pair_fidelity": 1}, 422), ({"purification_rounds": 3}, 400)):
        for path in ("programs", "estimates"):
            body, headers = (
                {"source": build_chain(1)} | options | fields,
                {"Authorization": f"Bearer {researcher.token}"},
            )
            response = httpx.post(f"{researcher.urls[0]}/v1/{path}", json=body, headers=headers, timeout=300)
            assert response.status_code == status and next(iter(fields)) in response.json()["error"]["message"]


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
        purification = executor.submit(check_study, "purification", 12, tmp_path, researcher)
        check_study("repeat_until_success", 10, tmp_path, researcher)
        vqe.result()
        purification.result()
    programs = researcher.list_programs(200)
    assert any(item.purification_rounds == 2 for item in programs)
    assert any(item.exhausted_shot_count for item in programs)
    assert any(item.noise and item.noise.initial_fidelity == 0.85 for item in programs)
