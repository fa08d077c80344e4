import msgspec
import numpy as np
import pytest

from qlease.protocol.row_blocks import RowBlock, pack_row_block, unpack_row_block


@pytest.mark.parametrize("row_count", [0, 1, 2, 300])
@pytest.mark.parametrize("row_size", [1, 13, 144])
def test_block_keeps_its_rows_and_only_their_varying_bytes(row_count, row_size):
    rows = np.random.default_rng(1).integers(256, size=(row_count, row_size), dtype=np.uint8)
    rows[:, 1::2] = 7
    encoded = msgspec.msgpack.encode(pack_row_block(rows.tobytes(), row_size))
    block = msgspec.msgpack.decode(encoded, type=RowBlock)
    assert unpack_row_block(block) == rows.tobytes()
    assert len(block.planes) <= row_count * (row_size + 1) // 2
