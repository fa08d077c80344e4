"""A record is whole and from one run, and saving or exporting it changes no existing file."""

import dataclasses
import json
import os
from pathlib import Path

import pyarrow as pa
import pytest

import qlease
from qlease.analysis.rerun import list_differences, rerun_record
from qlease.client.records import tables
from tests.analysis.circuits import TESTBED
from tests.analysis.test_studies import run_command

PLAIN_STIM = "H 0\nCX 0 1\nM 0 1\n"
DETECTOR_STIM = "H 0\nCX 0 1\nX_ERROR({}) 1\nM 0 1\nDETECTOR rec[-1] rec[-2]\n"
ROTATION = 'OPENQASM 3; include "stdgates.inc"; input float a; qubit[2] q; bit[2] c; rx(a) q[0]; c = measure q;'
OUTPUT_FORMATS = ("record", "parquet", "csv", "json")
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
    batch = cluster.submit_batch(ROTATION, {"a": range(40)}, shots=4).fetch_record()
    return records | {"batch": batch, "partial_batch": dataclasses.replace(batch, programs=batch.programs[:-1])}


def read_files(directory="."):
    return {
        str(path.relative_to(directory)): path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()
    }


def test_run_keeps_files_with_the_names_of_outputs_that_it_does_not_have():
    for name in ("noisy_circuit.stim", "batch.json", "detection_events.npz"):
        Path(name).write_text(PLAIN_STIM)
    before = read_files()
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


@pytest.mark.parametrize("command", [["run", "saved/noisy_circuit.stim", *SIMULATOR], ["rerun", "saved"]])
def test_run_is_refused_before_it_starts_if_the_directory_has_a_record(records, command, capsys):
    records["noisy"].save("saved")
    before = read_files()
    run_command(*command, "-o", "saved", status=2)
    assert (read_files(), capsys.readouterr().out) == (before, "")


def test_rerun_of_a_program_id_names_what_it_needs(capsys):
    run_command("rerun", "fe1ef554d0cc02b9d9a1723f", status=2)
    assert "clusters do not store the source" in capsys.readouterr().err


def write_record(record, output_format, directory="saved"):
    return record.save(directory) if output_format == "record" else record.export_tables(directory, output_format)


@pytest.mark.parametrize("output_format", OUTPUT_FORMATS)
@pytest.mark.parametrize(
    ("first", "second"),
    [("noisy", "quiet"), ("noisy", "plain"), ("noisy", "batch"), ("batch", "noisy"), ("batch", "partial_batch")],
)
def test_output_of_other_data_is_refused_and_changes_nothing(records, first, second, output_format):
    write_record(records[first], output_format)
    before = read_files()
    with pytest.raises(qlease.InvalidInputError, match="choose another output directory"):
        write_record(records[second], output_format)
    assert read_files() == before


@pytest.mark.parametrize("output_format", OUTPUT_FORMATS)
@pytest.mark.parametrize("name", ["noisy", "batch"])
def test_repeated_output_completes_an_interrupted_one(records, name, output_format, monkeypatch):
    def interrupt_second_file(staged_path, path, create_link=os.link):
        if path.name.startswith("pairs."):
            raise KeyboardInterrupt
        create_link(staged_path, path)

    write_record(records[name], output_format, "expected")
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(os, "link", interrupt_second_file)
        write_record(records[name], output_format)
    assert {}.items() < read_files("saved").items() < read_files("expected").items()
    with pytest.raises(qlease.InvalidInputError, match="not a saved program"):
        qlease.load_record("saved")
    for _ in range(2):
        write_record(records[name], output_format)
        assert read_files("saved") == read_files("expected")


def test_file_that_another_writer_creates_after_the_check_stays(records, monkeypatch):
    def create_file(directory, names):
        Path("saved/results.csv").write_text("concurrent")

    monkeypatch.setattr("qlease.client.records.output_directory.check_names_unused", create_file)
    with pytest.raises(FileExistsError):
        write_record(records["plain"], "csv")
    assert read_files("saved") == {"results.csv": b"concurrent"}


@pytest.mark.parametrize("command", [["rerun"], ["export"], ["export", "--format", "csv"]])
@pytest.mark.parametrize("name", ["noisy", "plain"])
def test_commands_write_the_detection_events_of_their_own_run(records, command, name):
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


def test_failed_write_keeps_the_table_that_it_would_replace(monkeypatch):
    def fail_write(table, file):
        raise OSError("No space left on device")

    for value in (1, 2):
        tables.write_table(pa.table({"value": [value]}), "table.csv")
    monkeypatch.setattr(pa.csv, "write_csv", fail_write)
    with pytest.raises(OSError, match="No space"):
        tables.write_table(pa.table({"value": [3]}), "table.csv")
    assert read_files() == {"table.csv": b'"value"\n2\n'}


def test_plot_replaces_only_a_file_that_is_named(records):
    records["plain"].save("saved")
    Path("counts.png").write_text("drawing")
    run_command("plot", "saved", "--kind", "counts", status=2)
    assert Path("counts.png").read_text() == "drawing"
    for arguments in (["-o", "counts.png"], []):
        run_command("plot", "saved", "--kind", "counts", *arguments)
        assert Path("counts.png").read_bytes().startswith(b"\x89PNG")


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
