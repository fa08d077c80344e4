"""A record is whole and from one run, and saving it changes no file of the user."""

import json
from pathlib import Path

import pytest

import qlease
from qlease.analysis.rerun import list_differences, rerun_record
from qlease.client.records import record as record_module
from qlease.client.records.output_directory import INDEX_NAME
from tests.analysis.circuits import TESTBED
from tests.analysis.test_studies import run_command

PLAIN_STIM = "H 0\nCX 0 1\nM 0 1\n"
DETECTOR_STIM = "H 0\nCX 0 1\nX_ERROR({}) 1\nM 0 1\nDETECTOR rec[-1] rec[-2]\n"
ROTATION = 'OPENQASM 3; include "stdgates.inc"; input float a; qubit[2] q; bit[2] c; rx(a) q[0]; c = measure q;'
SIMULATOR = ("--engine", "simulator", "--testbed", "small")


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.delenv("QLEASE_URL", raising=False)
    monkeypatch.chdir(tmp_path)


@pytest.fixture(scope="module")
def records():
    cluster = qlease.VirtualCluster(TESTBED, seed=1)
    sources = {"plain": PLAIN_STIM, "noisy": DETECTOR_STIM.format(0.4), "quiet": DETECTOR_STIM.format(0.1)}
    records = {name: cluster.submit(source).fetch_record() for name, source in sources.items()}
    return records | {"batch": cluster.submit_batch(ROTATION, {"a": range(40)}, shots=4).fetch_record()}


def read_files(directory="."):
    return {
        str(path.relative_to(directory)): path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()
    }


def test_run_keeps_files_with_the_names_of_outputs_that_it_does_not_have():
    for name in ("noisy_circuit.stim", "batch.json", "detection_events.npz"):
        Path(name).write_text(PLAIN_STIM)
    before = read_files()
    for _ in range(2):
        run_command("run", "noisy_circuit.stim", *SIMULATOR, "-o", ".")
    assert before.items() < read_files().items()
    assert qlease.load_record(".").status.state == "completed"


@pytest.mark.parametrize(
    ("files", "arguments"),
    [
        ({"noisy_circuit.stim": DETECTOR_STIM.format(0.1)}, ["noisy_circuit.stim"]),
        ({"c.qasm": ROTATION, "batch.json": '{"a": [1, 2]}'}, ["c.qasm", "--bindings", "batch.json"]),
        ({"c.qasm": ROTATION, "a.csv": "a\n1\n", "program-0": ""}, ["c.qasm", "--bindings", "a.csv"]),
        ({"c.stim": PLAIN_STIM, "results.parquet": "measured"}, ["c.stim"]),
        ({"c.stim": PLAIN_STIM, "program.json": '{"version": 1}'}, ["c.stim"]),
    ],
)
def test_run_is_refused_before_it_starts_if_it_would_replace_a_file(files, arguments, capsys):
    for name, content in files.items():
        Path(name).write_text(content)
    before = read_files()
    run_command("run", *arguments, *SIMULATOR, "-o", ".", status=2)
    assert (read_files(), capsys.readouterr().out) == (before, "")


def test_run_does_not_remove_its_input_from_an_earlier_record(records):
    records["noisy"].save("saved")
    run_command("run", "saved/noisy_circuit.stim", *SIMULATOR, "-o", "saved", status=2)


def test_changed_file_of_a_record_stays(records):
    records["noisy"].save("saved")
    Path("saved/noisy_circuit.stim").write_text(PLAIN_STIM)
    with pytest.raises(qlease.InvalidInputError, match=r"noisy_circuit\.stim"):
        records["quiet"].save("saved")
    records["plain"].save("saved")
    assert Path("saved/noisy_circuit.stim").read_text() == PLAIN_STIM


@pytest.mark.parametrize("has_index", [True, False])
@pytest.mark.parametrize(
    ("first", "second"), [("noisy", "quiet"), ("noisy", "plain"), ("noisy", "batch"), ("batch", "noisy")]
)
def test_record_replaces_the_whole_earlier_record(records, first, second, has_index):
    records[first].save("reused")
    if not has_index:
        Path("reused", INDEX_NAME).unlink()
    for directory in ("reused", "new"):
        records[second].save(directory)
    assert read_files("reused") == read_files("new")


@pytest.mark.parametrize("command", [["rerun"], ["export"], ["export", "--format", "csv"]])
def test_commands_write_the_detection_events_of_their_own_run(records, command):
    for name in ("quiet", "noisy", "plain"):
        records[name].save(name)
        run_command(*command, name, "-o", "target")
        files = read_files("target")
        for output_name in ("detection_events.npz", "noisy_circuit.stim"):
            assert files.get(output_name) == records[name].stim_outputs.get(output_name)
            assert (output_name in files) == (name != "plain")


def test_export_replaces_neither_another_record_nor_a_users_table(records):
    records["noisy"].save("saved")
    records["noisy"].export_tables("saved", "json")
    assert qlease.load_record("saved").stim_outputs == records["noisy"].stim_outputs
    Path("results.csv").write_text("measured")
    before = read_files()
    for directory, message in [("saved", "another run"), (".", r"results\.csv")]:
        with pytest.raises(qlease.InvalidInputError, match=message):
            records["quiet"].export_tables(directory, "csv")
    assert read_files() == before


def test_failed_save_keeps_the_earlier_record(records, monkeypatch):
    def fail_write(table, path):
        raise OSError("No space left on device")

    records["noisy"].save("saved")
    before = read_files()
    monkeypatch.setattr(record_module, "write_table", fail_write)
    with pytest.raises(OSError, match="No space"):
        records["plain"].save("saved")
    assert read_files() == before


def test_rerun_compares_the_detection_events(records):
    assert "detection events" in list_differences(records["noisy"], records["quiet"])
    assert list_differences(records["noisy"], records["noisy"]) == []


def test_program_of_a_batch_repeats_exactly_with_its_points(capsys):
    source = ROTATION.replace("c = measure", "cx q[0], q[1]; c = measure")
    batch = qlease.VirtualCluster(TESTBED).submit_batch(source, {"a": range(40)}, seed=1).fetch_record()
    batch.save("saved")
    # Release 0.5.0 did not write this field.
    manifest = json.loads((manifest_path := Path("saved/program-1/program.json")).read_text())
    del manifest["provenance"]["batch_submission"]
    manifest_path.write_text(json.dumps(manifest))
    run_command("rerun", "saved/program-1", "-o", "repeated")
    assert "has the timing and the counts of" in capsys.readouterr().err
    assert qlease.load_record("repeated").status == batch.programs[1].status


def test_program_that_was_taken_out_of_its_batch_repeats_exactly():
    source = ROTATION.replace("c = measure", "cx q[0], q[1]; c = measure")
    batch = qlease.VirtualCluster(TESTBED).submit_batch(source, {"a": range(40)}, seed=1).fetch_record()
    assert list_differences(batch.programs[1], rerun_record(batch.programs[1])) == []
    batch.programs[1].save("alone")
    assert rerun_record("alone").status == batch.programs[1].status
