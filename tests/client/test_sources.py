"""Circuits and partitions in every form that the client accepts."""

import subprocess
import sys

import numpy as np
import pytest
import stim

import qlease
from qlease.client.sources import load_partition, load_source
from qlease.client.submissions import build_submission

SOURCE = "OPENQASM 2.0;\nqreg q[2];\nh q;\n"


def test_text_paths_and_stim_objects_give_their_source(tmp_path):
    path = tmp_path / "circuit.txt"
    path.write_text(SOURCE, encoding="utf-8-sig")
    assert load_source(SOURCE) == load_source(path) == load_source(str(path)) == SOURCE
    assert load_source(stim.Circuit("H 0\nM 0")) == "H 0\nM 0"
    assert load_source("H 0") == "H 0"


def test_unusable_circuits_are_invalid_input(tmp_path):
    (tmp_path / "binary.qasm").write_bytes(b"\xff\xfe")
    for circuit, message in (
        (str(tmp_path / "missing.qasm"), "cannot read"),
        (tmp_path / "binary.qasm", "not UTF-8"),
        (42, "not int"),
    ):
        with pytest.raises(qlease.InvalidInputError, match=message):
            load_source(circuit)


@pytest.mark.parametrize(
    "text",
    [
        "[0, 0, 1, 12]",
        "0,0,1,12\n",
        "Partition of the adder\n\nprocessor\n0\n0\n1\n12\n",
        "sep=;\nq0;q1;q2;q3\n0;0;1;12\n",
        "0 0\t1 12",
        '"0";"0";"1";"12"',
        "0 0 # first\r1 12\r",
        "".join(f"{part:.18e}\n" for part in (0, 0, 1, 12)),
        "\ufeff0\r\n0\r\n\r\n1\r\n12\r\n",
        "# parts [a]\n[\n 0, 0, // first\n 1, 12, # second\n]\n",
    ],
)
def test_partition_file_variants_are_equal(tmp_path, text):
    (tmp_path / "parts").write_bytes(text.encode())
    assert load_partition(tmp_path / "parts") == (0, 0, 1, 12)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("0\n1.5", "line 2: '1.5'"),
        ("1e99", "'1e99'"),
        ("Run 7\n0\n1", "line 1: 'Run'.*remark with #"),
        ("[0, -1]", "line 1: '-1'"),
        ("[[0], [1]]", "line 1"),
        ("# none", "no integer"),
    ],
)
def test_invalid_partition_file_names_the_line(tmp_path, text, message):
    (tmp_path / "parts").write_text(text)
    with pytest.raises(qlease.InvalidInputError, match=message):
        load_partition(tmp_path / "parts")


def test_numpy_values_are_accepted_as_options():
    submission = build_submission(SOURCE, partition=np.arange(2), shots=np.int64(7))
    assert (submission.partition, submission.shots) == ((0, 1), 7)


@pytest.mark.parametrize("options", [{"shot": 1}, {"shots": "many"}, {"deadline_s": float("nan")}])
def test_invalid_option_is_named(options):
    with pytest.raises(qlease.InvalidInputError, match=next(iter(options))):
        build_submission(SOURCE, **options)


def test_misspelled_option_names_the_nearest_valid_one():
    with pytest.raises(qlease.InvalidInputError, match="nearest valid key is 'processor_count'"):
        build_submission(SOURCE, processors=2)


def test_key_that_resembles_no_valid_one_lists_them():
    with pytest.raises(qlease.InvalidInputError, match=r"unknown key 'link_rate'; valid keys: t1_ms, t2_ms, "):
        build_submission(SOURCE, noise={"link_rate": 5})


def test_client_and_command_import_no_heavy_library():
    script = (
        "import sys, qlease, qlease.cli.main; qlease.Client; "
        "print(sorted({'qiskit', 'stim', 'scipy', 'aiohttp', 'matplotlib'} & set(sys.modules)))"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True).strip() == "[]"
