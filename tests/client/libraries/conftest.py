import pytest

import qlease


@pytest.fixture
def cluster():
    return qlease.VirtualCluster("small", seed=1)
