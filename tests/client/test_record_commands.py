"""`export` and `rerun` keep a saved run's submission and points, and `export` reports an incomplete run."""

import dataclasses
import shutil

import pytest
from msgspec.structs import replace

import qlease
from qlease.analysis import rerun_record
from tests.analysis.test_record_files import read_files
from tests.analysis.test_studies import run_command
from tests.client.test_batches import BINDINGS, OPTIONS, SOURCE

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def client():
    with qlease.LocalCluster("small") as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def set_environment(client, monkeypatch, tmp_path):
    monkeypatch.setenv("QLEASE_URL", client.urls[0])
    monkeypatch.setenv("QLEASE_TOKEN", client.token)
    monkeypatch.chdir(tmp_path)


@pytest.fixture(scope="module")
def batch_record(client):
    return client.submit_batch(SOURCE, BINDINGS, **OPTIONS).fetch_record()


def test_export_by_id_does_not_remove_the_submission_of_the_same_run(client, batch_record):
    for index, record in enumerate(
        [client.submit("H 0\nM 0\n").fetch_record(), batch_record.programs[1], batch_record]
    ):
        record.save(directory := f"saved-{index}")
        expected = read_files()
        run_command("export", record.status.id, "-o", directory, status=2)
        assert read_files() == expected
        run_command("export", record.status.id, "--format", "csv", "-o", directory)
        assert read_files().items() > expected.items()


@pytest.mark.parametrize("table_format", ["parquet", "csv", "json"])
def test_export_is_repeatable_until_a_program_is_deleted(client, table_format):
    batch = client.submit_batch(SOURCE, BINDINGS, **OPTIONS)
    batch.result()
    command = ("export", batch.id, "--format", table_format, "-o", "saved")
    for _ in range(2):
        run_command(*command)
    expected = read_files()
    batch.jobs[1].delete()
    run_command(*command, status=2)
    assert read_files() == expected


def test_export_does_not_remove_programs_from_an_earlier_export(batch_record):
    run_command("export", batch_record.status.id, "-o", "saved")
    expected = read_files()
    run_command("export", batch_record.programs[1].status.id, "-o", "saved", status=2)
    assert read_files() == expected


def test_export_of_one_program_does_not_replace_its_batch(batch_record):
    batch_record.save("saved")
    expected = read_files()
    run_command("export", batch_record.programs[1].status.id, "-o", "saved", status=2)
    assert read_files() == expected


@pytest.mark.parametrize("state", ["running", "cancelled"])
def test_export_of_an_incomplete_run_has_a_warning(batch_record, state, capsys):
    first, *others = batch_record.programs
    program = dataclasses.replace(first, status=replace(first.status, state=state, point_counts=None))
    batch = dataclasses.replace(batch_record, programs=[program, *others])
    for record, expected in [(program, "operations"), (batch, f"{23 - first.status.points.count} of 23 points")]:
        record.save(directory := type(record).__name__)
        run_command("export", directory, "--format", "csv", "-o", directory)
        warning = capsys.readouterr().err
        assert state in warning
        assert expected in warning
    run_command("export", batch_record.status.id, "--format", "csv", "-o", "tables")
    assert capsys.readouterr().err == ""


def test_rerun_does_not_replace_a_program_of_a_batch(client, batch_record):
    batch_record.save("saved")
    expected = read_files()
    run_command("rerun", "saved/program-1", "--url", client.urls[0], "-o", "saved/program-1", status=2)
    with pytest.raises(qlease.InvalidInputError, match="record of another run"):
        rerun_record("saved/program-1", client=client).save("saved/program-1")
    assert read_files() == expected


def test_program_is_repeated_as_one_program_that_its_batch_rejects(client, batch_record):
    batch_record.save("saved")
    run_command("rerun", "saved/program-1", "--url", client.urls[0], "-o", "repeated")
    assert qlease.load_record("repeated").status.point_counts == batch_record.programs[1].status.point_counts
    shutil.copytree("repeated", "saved/program-1", dirs_exist_ok=True)
    with pytest.raises(qlease.InvalidInputError, match="points of program-1"):
        qlease.load_record("saved")
