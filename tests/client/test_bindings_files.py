"""A bindings file gives the same points however it was saved, or a message that names what is ambiguous."""

import pandas as pd
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter

import qlease
from qlease.client.submissions import build_batch_submission
from tests.expected_failures import expect_error, expect_failure

SOURCE = """OPENQASM 3; // input float old;
input float[64] a; /* input float unused; */ input angle
    b;"""


@pytest.mark.parametrize(
    "text",
    [
        "\ufeffa, b\r\n0.5, 1\r\n\r\n# comment\r\n-2,3e0\r\n",
        '"a";"b"\n0.5;1\n-2;3\n;\n',
        "a\tb\n0.5\t1\n-2\t3",
        "# a b\n5.0e-01 1.0e+00\n-2.0e+00 3.0e+00\n",
        ",a,b\n0,0.5,1\n1,-2,3\n",
        '{"a": [0.5, -2], "b": [1, 3]}',
        pd.DataFrame({"a": [0.5, -2], "b": [1, 3]}).to_json(),
        "\ta\tb\n0\t0.5\t1\n1\t-2\t3\n",
        "a\tb\t\n0.5\t1\t\n-2\t3\t\n",
        "# a b\n0.5 1\n#0.7 2\n-2 3\n# footer\n",
        "a,b\r\r\n0.5,1\r\r\n-2,3\r\r\n",
        "A,B\n0.5,1\n\N{MINUS SIGN}2,3\n",
        'label,b,a,note\nfirst,1,0.5,"cold, dark"\n2,3,-2\n',
        '{"A": [0.5, -2], "b": [1, 3], "note": ["cold", null]}',
        "a;b;Notes, if any\n0,5;1;1.5 K\n-2;3,000;\n",
        "a\tb\n0,5\t1,000\n-2\t3\n",
        'a,b\n"0,5",1\n-2,"3,0E+00"\n',
        "Sweep of a and b,\n2027,1\n\na,b\n0.5,1\n-2,3\n",
        "sep=;\n# a;b in radians\na;b\n0.5;1\n-2;3\n",
    ],
)
def test_bindings_files_as_tools_save_them(tmp_path, text):
    (tmp_path / "points").write_bytes(text.encode())
    assert build_batch_submission(SOURCE, tmp_path / "points").bindings == {"a": (0.5, -2.0), "b": (1.0, 3.0)}


@pytest.mark.parametrize(
    "text",
    [
        *(f"a,b\n1,2\n{cell},4\n5,6\n" for cell in ("#DIV/0!", "#N/A", "#NAME?", "#WERT!", "#NV", "#¡REF!", "")),
        "a,b\n1,2\n,\n5,6\n",
        "a\tb\n1\t2\n\t\n5\t6\n",
        "a\n1\n\n5\n",
        "a,b,note\n1,2,x\n#Error,4,y\n",
        "a,b\n1,2\n3\n",
        "a\n1\n#N/A\n",
        *(
            template.format(cell)
            for template in ("a;b\n1;2\n{};4\n5;6\n", "a b\n1 2\n{} 4\n5 6\n", "a b\n1 2\n{0} {0}\n", "a\n1\n{}\n5\n")
            for cell in ("#\u041d/\u0414", "#\u0394/\u03a5", "###", "#DIV/0!")
        ),
        "a,b\n1,2\n#Error,4\n5,6\n",
    ],
)
def test_row_without_a_value_is_refused_with_its_point(tmp_path, text):
    (tmp_path / "points").write_text(text)
    with pytest.raises(qlease.InvalidInputError, match="point 1"):
        build_batch_submission("input float a;" if text.startswith("a\n") else SOURCE, tmp_path / "points")


def test_unnamed_index_of_several_levels_is_ignored(tmp_path):
    points = pd.DataFrame({"a": [1.0, 3.0], "b": [2.0, 4.0]}, pd.MultiIndex.from_tuples([(7, 8), (7, 9)]))
    points.to_csv(tmp_path / "indexed")
    points.to_csv(tmp_path / "plain", index=False)
    assert build_batch_submission(SOURCE, tmp_path / "indexed") == build_batch_submission(SOURCE, tmp_path / "plain")


@pytest.mark.parametrize("text", ["a,b,\n1,2,\n3,4,5\n", "a,,b\n1,,2\n3,5,4\n", ",a,b,,\n0,1,2,,\n1,3,5,4,5\n"])
def test_value_without_a_name_is_refused_with_its_point(tmp_path, text):
    (tmp_path / "points").write_text(text)
    with pytest.raises(qlease.InvalidInputError, match=r"point 1 has .* without a name"):
        build_batch_submission(SOURCE, tmp_path / "points")


@pytest.mark.parametrize(
    "text",
    [
        "#A,B\n1,2\n",
        "#TODO\nA,B\n1,2\n",
        "#NOTE\n#A B\n1 2\n#END\n",
        "A,B\n#why?\n1,2\n#END\n",
        "A\tB\n1\t2\t\n",
        "A\tB\t\t\n1\t2\n",
        "A B\t\n\t1 2\t\n",
        "A,B\n\t\n1,2\n",
        "A,B\n#####\n#1E5,2\n##3,4\n#old, unused\n1,2\n",
        "A B\n#TODO more\n# 3 4\n1 2\n",
    ],
)
def test_comments_and_trailing_tabs_are_no_values(tmp_path, text):
    (tmp_path / "points").write_text(text)
    assert build_batch_submission(SOURCE, tmp_path / "points").bindings == {"a": (1,), "b": (2,)}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("a\tb\n1,571\t2\n", "a is '1,571' at point 0, and its comma may separate thousands"),
        ("a;b\n1.234;0,5\n", "b is '0,5' at point 0, and the table also has decimal points"),
        ("a,b\n0,5,1\n", "point 0 has 3 values.*decimal comma"),
        ("a,b,c\n1,2,3\n", "'c' has numbers, but the circuit has no such input"),
        ("Title\na,beta\n1,2\n", r"input 'b', but line 2 has \['a', 'beta'\]"),
        ("1,2\n3,4\n", "input 'a', but no row has it"),
        ("", "input 'a', but no row has it"),
        ("a,b,a\n1,2,3\n", "'a' appears twice"),
        ("a,b\n", "one row for each point"),
    ],
)
def test_ambiguous_table_is_refused_with_the_cause(tmp_path, text, message):
    (tmp_path / "points").write_text(text)
    with pytest.raises(qlease.InvalidInputError, match=message):
        build_batch_submission(SOURCE, tmp_path / "points")


def test_parameters_that_differ_only_in_case_keep_their_columns(tmp_path):
    circuit = QuantumCircuit(1)
    circuit.u(Parameter("a"), Parameter("A"), Parameter("phi"), 0)
    (tmp_path / "points").write_text("A;a;Phi\n1;2;3,142\n")
    assert build_batch_submission(circuit, tmp_path / "points").bindings == {"A": (1,), "a": (2,), "phi": (3.142,)}


@pytest.mark.parametrize(
    ("text", "message"), [('// angles\n{"a": [1], "b": [2]}', "JSON is malformed"), ("[[1, 2]]", "Expected `object`")]
)
def test_invalid_json_file_is_not_read_as_a_table(tmp_path, text, message):
    (tmp_path / "points.json").write_text(text)
    with pytest.raises(qlease.InvalidInputError, match=message):
        build_batch_submission(SOURCE, tmp_path / "points.json")


@pytest.mark.parametrize(
    ("text", "label"),
    [
        *((f"run,a,b\nx,1,2\ny,3,5\n{label},4,9\n", label) for label in ("Total", "TOTAL:", "Grand total", "mean")),
        ("a;b;note\n0,5;2;\n0,25;5;\n0,75;7;Summe\n", "Summe"),
        ("run,a,b\nx,1,2\ny,3,5\nSubtotal,4,7\nz,1,1\n", "Subtotal"),
        ("run,a,b\nx,1,2\ny,3,5\nTotal of 2 runs,4,7\n", "Total of 2 runs"),
        ("run,a,b\nx,1,2\ny,3,5\nSum of a,4,7\nCount,2,2\n", "Sum of a"),
        ("run,a,b\nx,1,2\ny,3,5\nΣ,4,7\n", "Σ"),
        (",a,b\n0,1,2\n1,3,5\nAll,4,7\n", "All"),
        ("run,a,b\nr1,1.004,2\nr2,3,5\nKeskiarvo,2.00,3.50\n", "Keskiarvo"),
        (pd.DataFrame({"run": ["x", "y", "Total"], "a": [1, 3, 4], "b": [2, 5, 7]}).to_json(), "Total"),
    ],
)
def test_summary_row_is_refused_with_its_label(tmp_path, text, label):
    (tmp_path / "points").write_text(text)
    with pytest.raises(qlease.InvalidInputError, match=f"point 2 is labeled '{label}'"):
        build_batch_submission(SOURCE, tmp_path / "points")


@pytest.mark.parametrize(
    ("labels", "last"), [("low,mid,high", 3), ("r1,r2,r3", 3), (",,repeated", 4), ("x,y,total spin 0", 4)]
)
def test_point_that_resembles_a_summary_in_one_way_runs(tmp_path, labels, last):
    rows = (f"{label},{value},{value}\n" for label, value in zip(labels.split(","), (1, 2, last), strict=True))
    (tmp_path / "points").write_text("note,a,b\n" + "".join(rows))
    assert build_batch_submission(SOURCE, tmp_path / "points").bindings["a"] == (1, 2, last)


@pytest.mark.parametrize("labels", ["0,pi/3,2pi/3,pi", "0,π/3,2π/3,π", "\u03c3+,\u03c3-,x,y"])
def test_point_that_is_labeled_with_a_symbol_runs(tmp_path, labels):
    rows = (f"{label},{value},{value}\n" for value, label in enumerate(labels.split(",")))
    (tmp_path / "points").write_text("note,a,b\n" + "".join(rows))
    assert build_batch_submission(SOURCE, tmp_path / "points").bindings["a"] == (0, 1, 2, 3)


@pytest.mark.parametrize(
    ("text", "statistic"),
    [
        ("a,b\n1,2\n3,5\n4,7\n", "sum"),
        ("a,b\n1,2\n3,5\n2,3.5\n", "mean"),
        ("a,b\n1,2\n3,5\n4,7\n2,3.5\n1,2\n3,5\n", "sum"),
        ("a,b\n1,2\n3,4\n2,3\n", "mean"),
        ("note,a,b\nx,1,2\ny,3,5\n,4,7\n", "sum"),
        (",a,b\n0,1,2\n1,3,5\n2,1.41,2.12\n", "standard deviation"),
        (pd.DataFrame({"a": [1, 3, 4], "b": [2, 5, 7]}).to_json(), "sum"),
        ("note,a,b\nx,1,5\ny,3,2\nMin,1,2\nMax,3,5\n", "minimum"),
        ("note,a,b\nx,1,5\ny,3,2\nMaximum value,3,5\n", "maximum"),
        ("note,a,b\nx,1,5\ny,7,3\nCount,2,2\n", "count"),
        ("note,a,b\nx,1,5\ny,3,2\n,3,5\n", "maximum"),
        ("a,b\n0.1,5\n0.7,3\n2,2\n", "count"),
        ("a,b\n1,2\n7,5\n18,4.5\n", "variance"),
    ],
)
def test_row_with_the_statistics_of_the_others_is_refused(tmp_path, text, statistic):
    (tmp_path / "points").write_text(text)
    with pytest.raises(qlease.InvalidInputError, match=f"point 2 .*has the {statistic} of the rows above"):
        build_batch_submission(SOURCE, tmp_path / "points")


@pytest.mark.parametrize(
    "values",
    [
        (0.9, 0.95, 0.995, 1),
        (1, 2, 3, 4, 5, 6),
        (0, 1, 2),
        (1, 1, 1),
        (0, 0, 0),
        (0, 0, 1, 1),
        (0, 1, 2, 0, 1, 2),
        (1, 2, 4, 8, 16, 32, 64, 128),
    ],
)
def test_scan_without_labels_runs(tmp_path, values):
    (tmp_path / "points").write_text("a,b\n" + "".join(f"{value},{value}\n" for value in values))
    assert build_batch_submission(SOURCE, tmp_path / "points").bindings["a"] == values


@expect_error("the point equals a summary", qlease.InvalidInputError, "point 2")
@pytest.mark.parametrize("text", ["a,b\n1,1\n2,2\n3,3\n", ",a,b\nlow,1,5\nhigh,7,2\nmean,3,9\n"], ids=["sum", "label"])
def test_point_that_resembles_a_summary_runs(tmp_path, text):
    (tmp_path / "points").write_text(text)
    assert build_batch_submission(SOURCE, tmp_path / "points").point_count == 3


def test_ambiguous_scan_runs_as_json_lists(tmp_path):
    (tmp_path / "points").write_text('{"a": [1, 2, 3], "b": [1, 2, 3]}')
    assert build_batch_submission(SOURCE, tmp_path / "points").bindings["a"] == (1, 2, 3)


@expect_failure("the file equals a grid of two by two points", "assert point_count")
def test_row_of_maxima_without_a_label_is_no_point(tmp_path):
    (tmp_path / "points").write_text("a,b\n1,1\n1,5\n2,1\n2,5\n")
    point_count = build_batch_submission(SOURCE, tmp_path / "points").point_count
    assert point_count == 3


@pytest.mark.parametrize("names", [["sum", "count"], ["count", "mean", "std", "skew"], ["mean", "sem", "max"]])
def test_block_of_statistics_from_pandas_is_refused(tmp_path, names):
    points = pd.DataFrame({"a": [0.1, 0.4, 0.9, 1.6, 2.7], "b": [1.0, 3.0, 2.0, 8.0, 5.0]})
    pd.concat([points, points.agg(names)]).to_csv(tmp_path / "points", index=False)
    with pytest.raises(qlease.InvalidInputError, match="point 5 has no label"):
        build_batch_submission(SOURCE, tmp_path / "points")
