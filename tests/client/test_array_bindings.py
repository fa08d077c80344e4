"""Masked, structured and zero-dimensional arrays as bindings."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter, ParameterVector

from qlease import InvalidInputError
from qlease.client.bindings import load_bindings, order_parameter_values
from tests.client.test_batches import SOURCE

ANGLES = ParameterVector("a", 2)
THETA, PHI = Parameter("theta"), Parameter("phi")


@pytest.mark.parametrize("convert_rows", [lambda rows: rows, list, lambda rows: {ANGLES: rows}])
def test_masked_value_in_a_row_is_refused(convert_rows):
    circuit = QuantumCircuit(1)
    circuit.r(*ANGLES, 0)
    rows = np.ma.array([[0.1, 0.2], [0.3, 0.4]], mask=False)
    assert order_parameter_values(circuit, convert_rows(rows)) == {"a[0]": (0.1, 0.3), "a[1]": (0.2, 0.4)}
    rows[1, 0] = np.ma.masked
    with pytest.raises(InvalidInputError, match=r"a\[0\] .* at point 1"):
        order_parameter_values(circuit, convert_rows(rows))


def test_zero_dimensional_array_is_no_column():
    with pytest.raises(InvalidInputError, match="a must have a list of numbers"):
        load_bindings(SOURCE, {"a": np.array(0.5), "b": [1.0]})


@pytest.mark.parametrize(
    "convert_frame",
    [
        lambda frame: frame.to_records(index=False),
        lambda frame: np.genfromtxt(frame.to_csv(index=False).splitlines(), delimiter=",", names=True),
        lambda frame: list(frame.to_records(index=False)),
        lambda frame: list(frame.itertuples(index=False)),
        lambda frame: [frame.iloc[0], frame.iloc[1][::-1]],
        lambda frame: frame.to_dict("records"),
        pa.table,
        pa.RecordBatch.from_pandas,
        lambda frame: {(PHI, THETA): frame},
    ],
)
def test_rows_with_names_are_bound_by_name(convert_frame):
    circuit, frame = QuantumCircuit(1), pd.DataFrame({"theta": [1.0, 2.0], "phi": [3.0, 4.0]})
    circuit.r(THETA, PHI, 0)
    assert order_parameter_values(circuit, convert_frame(frame)) == {"phi": (3, 4), "theta": (1, 2)}
    with pytest.raises(InvalidInputError, match="'Phi' is in bindings, but not in the circuit"):
        order_parameter_values(circuit, convert_frame(frame.rename(columns=str.title)))
    unnamed = pd.DataFrame(frame.to_numpy()).to_records(index=False)
    assert order_parameter_values(circuit, unnamed) == {"phi": (1, 2), "theta": (3, 4)}


def test_record_without_dimensions_is_one_point():
    circuit = QuantumCircuit(1)
    circuit.r(THETA, PHI, 0)
    record = np.genfromtxt(["theta,phi", "1,2"], delimiter=",", names=True)
    assert order_parameter_values(circuit, record) == {"phi": (2,), "theta": (1,)}
