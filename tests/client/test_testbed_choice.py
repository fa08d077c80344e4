"""A `TestbedSpec` takes the types that a testbed file has."""

import numpy as np
import pytest

import qlease


@pytest.mark.parametrize("links", [[(0, 1), (1, 2)], [[0, 1], [1, 2]], np.array([[0, 1], [1, 2]])], ids=repr)
def test_lists_and_tables_declare_a_testbed(links):
    overrides = {"link_overrides": [{"link": [1, 2], "initial_fidelity": 0.9}]}
    spec = qlease.TestbedSpec(processor_count=3, links=links, coordinator_round_trip_ms=[1, 2], **overrides)
    cluster = qlease.VirtualCluster(spec)
    assert cluster.get_testbed().link_overrides[0].link == cluster.get_testbed().links[1] == (1, 2)
    assert cluster.submit("X 0\nCX 0 1\nM 0 1\n", shots=5, ideal=True).result().counts == {"11": 5}


@pytest.mark.parametrize(("links", "message"), [([(0, 1, 2)], "links"), ([object()], "type object")])
def test_invalid_value_is_refused(links, message):
    with pytest.raises(qlease.InvalidInputError, match=message):
        qlease.VirtualCluster(qlease.TestbedSpec(processor_count=3, links=links))
