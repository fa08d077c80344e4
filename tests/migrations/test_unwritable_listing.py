"""At a deployment's upgrade, replicas wait for the row listing of every running peer."""

import asyncio
import errno
from unittest.mock import patch

import pytest

from qlease.migrations.cluster import row_exchange
from qlease.migrations.cluster.row_comparison import read_row_listing
from tests.migrations.test_histories import ARCHIVES, History


@pytest.mark.parametrize("error_number", [errno.EROFS, errno.ENOSPC])
def test_listing_that_cannot_be_stored_is_served_from_memory(tmp_path, error_number):
    class Client:
        async def call(self, replicas, request, response_type, timeout_s):
            chunk = row_exchange.read_listing_chunk(directory, request.offset)
            assert chunk is not None, "the replica does not answer"
            return chunk

    directory = History(ARCHIVES[0].with_name("0.5.0.tar.xz"), tmp_path).directory / "nodes/ledger-0-c0"
    with patch.object(row_exchange, "write_file_atomically", side_effect=OSError(error_number, "cannot write")):
        row_exchange.write_row_listing(directory, listing := read_row_listing(directory))
    with patch.object(row_exchange, "CHUNK_BYTES", 100):
        assert asyncio.run(row_exchange.fetch_row_listing(Client(), directory.name)) == listing
