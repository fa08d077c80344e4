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
from tests.expected_failures import expect_failure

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


def test_export_by_id_keeps_the_submission_of_the_same_run(client, batch_record):
    for record in (client.submit("H 0\nM 0\n").fetch_record(), batch_record.programs[1], batch_record):
        record.save("saved")
        expected = read_files()
        run_command("export", record.status.id, "-o", "saved")
        assert read_files() == expected


def test_export_by_id_takes_no_submission_from_another_run(client, batch_record):
    client.submit_batch(SOURCE, BINDINGS, **OPTIONS).fetch_record().save("saved")
    run_command("export", batch_record.status.id, "-o", "saved")
    assert qlease.load_record("saved").submission is None


def test_export_does_not_remove_programs_from_an_earlier_export(batch_record):
    run_command("export", batch_record.status.id, "-o", "saved")
    expected = read_files()
    run_command("export", batch_record.programs[1].status.id, "-o", "saved", status=2)
    assert read_files() == expected


def test_download_of_a_batch_does_not_replace_the_record_of_its_deleted_program(client, batch_record):
    batch_record.programs[0].save("saved")
    download = client.get_batch(batch_record.status.id).fetch_record()
    with pytest.raises(qlease.InvalidInputError, match="lacks 1"):
        dataclasses.replace(download, programs=download.programs[1:]).save("saved")


@pytest.mark.parametrize(
    "method",
    [
        "save",
        pytest.param(
            "export_tables",
            marks=expect_failure("tables name no run", 'match="lacks 1"', pytest.fail.Exception),
        ),
    ],
)
def test_submitter_does_not_remove_the_copy_of_a_deleted_program(batch_record, method):
    getattr(batch_record, method)("saved")
    with pytest.raises(qlease.InvalidInputError, match="lacks 1"):
        getattr(dataclasses.replace(batch_record, programs=batch_record.programs[:-1]), method)("saved")


def test_download_replaces_a_batch_with_the_same_ids_from_another_cluster(client, batch_record):
    download = client.get_batch(batch_record.status.id).fetch_record()
    download.save("saved")
    programs = [dataclasses.replace(item, status=replace(item.status, submitted_at=1.0)) for item in download.programs]
    dataclasses.replace(download, programs=programs).save("saved")
    assert qlease.load_record("saved").programs[0].status.submitted_at == 1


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
        record.save("saved")
        run_command("export", "saved", "--format", "csv", "-o", "tables")
        warning = capsys.readouterr().err
        assert state in warning
        assert expected in warning
    run_command("export", batch_record.status.id, "--format", "csv", "-o", "tables")
    assert capsys.readouterr().err == ""


def test_rerun_does_not_replace_a_program_of_a_batch(client, batch_record):
    batch_record.save("saved")
    expected = read_files()
    run_command("rerun", "saved/program-1", "--url", client.urls[0], "-o", "saved/program-1", status=2)
    with pytest.raises(qlease.InvalidInputError, match="part of the record of a batch"):
        rerun_record("saved/program-1", client=client).save("saved/program-1")
    assert read_files() == expected


def test_simulator_repeats_a_program_into_its_own_directory():
    record = qlease.VirtualCluster("small").submit_batch(SOURCE, BINDINGS, **OPTIONS).fetch_record()
    record.save("saved")
    run_command("rerun", "saved/program-1", "-o", "saved/program-1")
    assert qlease.load_record("saved").count_table == record.count_table


def test_program_is_repeated_as_one_program_that_its_batch_rejects(client, batch_record):
    batch_record.save("saved")
    run_command("rerun", "saved/program-1", "--url", client.urls[0], "-o", "repeated")
    assert qlease.load_record("repeated").status.point_counts == batch_record.programs[1].status.point_counts
    shutil.copytree("repeated", "saved/program-1", dirs_exist_ok=True)
    with pytest.raises(qlease.InvalidInputError, match="points of program-1"):
        qlease.load_record("saved")
