import csv
import json

import msgspec
import pandas as pd
import pyarrow as pa
import pytest

import qlease
from qlease import analysis
from qlease.cli.main import main
from qlease.client.records.record import RECORD_VERSION, build_record
from qlease.client.records.tables import write_table
from qlease.model.table_schemas import PAIR_SCHEMA, RESULT_SCHEMA


def test_schemas_have_every_field():
    assert tuple(RESULT_SCHEMA.names) == qlease.OperationResult.__struct_fields__
    assert tuple(PAIR_SCHEMA.names) == qlease.PairRecord.__struct_fields__


def test_saved_record_loads_unchanged(record, saved_directory):
    loaded = qlease.load_record(saved_directory)
    assert (loaded.status, loaded.testbed) == (record.status, record.testbed)
    assert loaded.result_table.equals(record.result_table)
    assert loaded.pair_table.equals(record.pair_table)
    assert list(pd.read_parquet(saved_directory / "results.parquet")["sequence"]) == list(range(2004))


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("program.json", json.dumps({"version": RECORD_VERSION + 1}), f"version {RECORD_VERSION + 1}"),
        ("pairs.parquet", "truncated", "not a saved program"),
    ],
)
def test_unreadable_record_is_invalid_input(saved_directory, name, content, message):
    (saved_directory / name).write_text(content)
    with pytest.raises(qlease.InvalidInputError, match=message):
        qlease.load_record(saved_directory)


def test_csv_and_json_keep_the_values(record, saved_directory, tmp_path):
    for table_format in ("csv", "json"):
        with pytest.raises(SystemExit, match=r"^0$"):
            main(["export", str(saved_directory), "--format", table_format, "-o", str(tmp_path)])
    assert json.loads((tmp_path / "results.json").read_text()) == record.result_table.to_pylist()
    rows = list(csv.DictReader((tmp_path / "results.csv").read_text().splitlines()))
    assert [float(row["finished_at"]) for row in rows] == list(record.results["finished_at"])
    assert [list(map(int, row["qubits"].split())) for row in rows] == record.result_table["qubits"].to_pylist()


def test_csv_text_is_never_a_formula(tmp_path):
    texts = ["=1+1", "+1", "-1", "@SUM(A1)", "\t1", " =1", 'a,"b"\n=c']
    write_table(pa.table({"text": texts, "number": [-1] * len(texts)}), tmp_path / "table.csv")
    with (tmp_path / "table.csv").open(newline="") as file:
        assert list(csv.reader(file))[1:] == [*([f"'{text}", "-1"] for text in texts[:-1]), [texts[-1], "-1"]]


def test_plots_show_the_recorded_values(record):
    assert analysis.plot_pair_ages(record).axes[0].patches[0].get_data().values.sum() == (
        record.status.remote_operation_count
    )
    bars = analysis.plot_counts(record).axes[0].patches
    assert max(bar.get_height() for bar in bars) == record.counts["probability"][0]
    labels = analysis.plot_timeline(record).axes[0].get_yticklabels()
    assert [int(label.get_text()) for label in labels] == sorted(record.status.processors)


def test_overview_of_a_program_without_results(record):
    status = msgspec.structs.replace(record.status, state="queued", started_at=None, counts=None)
    figure = analysis.plot_overview(build_record(status, record.testbed, [], []))
    assert {"No results", "No pairs", "No counts"} <= {text.get_text() for axes in figure.axes for text in axes.texts}


def test_plot_command_writes_the_format_of_the_suffix(saved_directory, tmp_path):
    with pytest.raises(SystemExit, match=r"^0$"):
        main(["plot", str(saved_directory), "--kind", "link-use", "-o", str(tmp_path / "new/links.pdf")])
    assert (tmp_path / "new/links.pdf").read_bytes().startswith(b"%PDF")
    with pytest.raises(SystemExit, match=r"^2$"):
        main(["plot", str(saved_directory), "-o", str(tmp_path / "links.txt")])
