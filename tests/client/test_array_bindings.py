"""Masked and zero-dimensional NumPy arrays as bindings."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import ParameterVector

from qlease import InvalidInputError
from qlease.client.bindings import load_bindings, order_parameter_values
from tests.client.test_batches import SOURCE

ANGLES = ParameterVector("a", 2)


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
