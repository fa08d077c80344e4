import numpy as np
from hypothesis import given, settings
from hypothesis.extra.numpy import arrays
from hypothesis.strategies import integers, tuples

from qlease.ledger.tables import pack_columns, unpack_columns


@settings(derandomize=True, max_examples=200, deadline=None)
@given(arrays(np.int64, tuples(integers(1, 8), integers(0, 40))))
def test_packing_preserves_every_value(columns):
    assert np.array_equal(unpack_columns(pack_columns(columns)), columns)
