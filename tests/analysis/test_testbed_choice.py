"""Every entry point that may choose a testbed by default measures the cluster's, and says which it measures."""

import json

import pytest
from msgspec.structs import replace

import qlease
from qlease.analysis import run_sweep, simulate_program
from qlease.cli.main import main
from qlease.client.client import Client
from qlease.client.records.record import Configuration, load_record
from qlease.model.errors import UnavailableError
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.testbed_file import load_testbed, write_testbed
from tests.analysis.circuits import TESTBED, build_chain

URL = "http://127.0.0.1:1"
CLUSTER_TESTBED = replace(TESTBED, initial_fidelity=0.8)
SWEEP = ("--vary", "link_rate=500", "--seeds", "1", "--no-optimize", "--json")


@pytest.fixture(autouse=True)
def clear_url(monkeypatch):
    monkeypatch.delenv("QLEASE_URL", raising=False)


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setenv("QLEASE_URL", URL)
    monkeypatch.setenv("QLEASE_TOKEN", "token")
    configuration = Configuration("0.7.0", CLUSTER_TESTBED, {"corrections": "wait", "later_setting": 1})
    monkeypatch.setattr(Client, "get_configuration", lambda _: configuration)


@pytest.fixture
def circuit(tmp_path):
    (tmp_path / "chain.qasm").write_text(build_chain(1))
    return tmp_path / "chain.qasm"


def run_command(capsys, *arguments, exit_status=0):
    with pytest.raises(SystemExit, match=f"^{exit_status}$"):
        main(list(map(str, arguments)))
    return capsys.readouterr()


def test_sweep_measures_the_testbed_of_the_cluster(cluster, circuit, capsys):
    output = run_command(capsys, "sweep", circuit, *SWEEP)
    (point,) = json.loads(output.out)
    assert (point["testbed"], point["fidelity"]) == (f"the cluster at {URL}", pytest.approx(0.8, abs=0.01))
    assert f"the cluster at {URL} (8 processors, 12 links), with its settings, on the virtual clock" in output.err


def test_named_testbed_overrides_the_cluster(cluster, circuit, capsys):
    (point,) = json.loads(run_command(capsys, "sweep", circuit, "--testbed", "small", *SWEEP).out)
    assert (point["testbed"], point["fidelity"]) == ("small", pytest.approx(0.99, abs=0.01))


@pytest.mark.parametrize(("has_file", "fidelity"), [(True, 0.99), (False, 0.8)])
def test_workload_has_its_own_testbed_only_with_a_file(cluster, circuit, capsys, has_file, fidelity):
    (circuit.parent / "jobs.jsonl").write_text('{"at_s": 0, "user": "a", "circuit": "chain.qasm"}')
    if has_file:
        write_testbed(TESTBED, circuit.parent / "testbed.toml")
    (point,) = json.loads(run_command(capsys, "sweep", circuit.parent, *SWEEP).out)
    assert point["fidelity"] == pytest.approx(fidelity, abs=0.01)


def test_simulations_have_the_testbed_and_the_settings_of_the_cluster(cluster, circuit, capsys):
    run_command(capsys, "run", circuit, "--engine", "simulator", "-o", circuit.parent / "record")
    job = qlease.VirtualCluster().submit(circuit)
    for record in (load_record(circuit.parent / "record"), simulate_program(circuit), job.fetch_record()):
        assert (record.testbed, record.provenance.settings["corrections"]) == (CLUSTER_TESTBED, "wait")
    summary = run_sweep(build_chain(20), {"link_rate": [500]}, seeds=1, optimize=False).summary
    assert summary["physical_time_s"][0] > 20 * 0.010


def test_unreachable_cluster_is_not_replaced_by_the_default(cluster, circuit, capsys, monkeypatch):
    def refuse(_):
        raise UnavailableError("no gateway answers")

    monkeypatch.setattr(Client, "get_configuration", refuse)
    assert "no gateway answers" in run_command(capsys, "sweep", circuit, *SWEEP, exit_status=1).err


@pytest.mark.parametrize("command", [("sweep", *SWEEP), ("run", "--engine", "simulator")])
def test_command_names_the_default_testbed(circuit, capsys, command):
    assert "Testbed: reference (96 processors, 180 links)" in run_command(capsys, *command, circuit).err


@pytest.mark.parametrize("content", ["", "# processor_count = 4\n"])
def test_file_without_keys_is_reported_as_the_reference(circuit, capsys, content):
    (path := circuit.parent / "testbed.toml").write_text(content)
    with pytest.warns(UserWarning, match="has no key"):
        assert load_testbed(path) == BUILT_IN_TESTBEDS["reference"]
    errors = run_command(capsys, "run", circuit, "--engine", "simulator", "--testbed", path).err
    assert f"warning: the testbed file {path} has no key, so it describes the testbed `reference`" in errors


@pytest.mark.parametrize("command", [("sweep", *SWEEP), ("run",), ("run", "--engine", "simulator"), ("estimate",)])
def test_empty_testbed_name_is_refused(circuit, capsys, command):
    assert "neither a file" in run_command(capsys, *command, circuit, "--testbed", "", exit_status=2).err
