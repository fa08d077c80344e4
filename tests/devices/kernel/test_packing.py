import numpy as np
import pytest

from qlease.devices.kernel.tables import LOCAL_ROW, STEP
from qlease.devices.region.grouping import pack_groups
from qlease.protocol.row_blocks import pack_row_block


@pytest.mark.parametrize("row_type", [STEP, LOCAL_ROW])
@pytest.mark.parametrize("row_count", [0, 1, 7, 500])
def test_each_group_equals_the_block_of_its_rows(row_type, row_count):
    random = np.random.default_rng(row_count)
    content = random.integers(256, size=(row_count, row_type.itemsize), dtype=np.uint8)
    content[:, random.random(row_type.itemsize) < 0.5] = 200
    keys = random.choice([0, 3, 8], row_count)
    expected = {key: pack_row_block(content[keys == key].tobytes(), row_type.itemsize) for key in keys.tolist()}
    assert pack_groups(content.reshape(-1).view(row_type), keys, 9) == expected
