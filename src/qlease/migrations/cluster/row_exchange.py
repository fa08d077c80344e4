"""Carries the row listings of `row_comparison` between the hosts of a deployment.

A replica stores its listing, because a peer may start only after the conversion, when replay has changed the rows.
"""

import contextlib
from pathlib import Path
from typing import Annotated, Final

import msgspec

from qlease.cluster.directory import tolerate_full_disk, write_file_atomically
from qlease.migrations.cluster.row_comparison import RowListing
from qlease.raft.inspection import needs_migration
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.storage.encoding import encode_frame, iterate_frames

LISTING_FILE: Final = "unconverted-rows"
FORMAT_VERSION: Final = 1
QUERY_TIMEOUT_S: Final = 1.0
CHUNK_BYTES: Final = 64 << 10

# The listings that this process could not store, by the replica's directory. Its peers wait for them.
_unstored_listings: dict[Path, bytes] = {}


class GetRowListing(msgspec.Struct, frozen=True, tag=True):
    """A probe of a replica -> bytes: its listing's file from `offset`, which ends with the first short chunk."""

    offset: Annotated[int, msgspec.Meta(ge=0)]


class GetStoredRow(msgspec.Struct, frozen=True, tag=True):
    """A probe of a replica -> list[Row]: the row of its listing, or none if a later write has replaced it."""

    key_digest: bytes
    version: Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]


def write_row_listing(directory: Path, listing: RowListing) -> None:
    content = encode_frame(("qlease", FORMAT_VERSION)) + encode_frame(listing)
    with tolerate_full_disk(directory / LISTING_FILE):
        write_file_atomically(directory / LISTING_FILE, content, 0o600)
        return
    _unstored_listings[directory] = content


def read_listing_chunk(directory: Path, offset: int) -> bytes | None:
    """Return None if the replica in `directory` has yet to write its listing."""
    if directory in _unstored_listings:
        return _unstored_listings[directory][offset : offset + CHUNK_BYTES]
    with contextlib.suppress(OSError), (directory / LISTING_FILE).open("rb") as file:
        file.seek(offset)
        return file.read(CHUNK_BYTES)
    return None if needs_migration(directory) else b""


async def fetch_row_listing(client: AsyncRequestClient, peer: str) -> RowListing | None:
    """Return None if `peer` has no intact listing. Raise `QleaseError` if it does not answer."""
    chunks: list[bytes] = []
    while not chunks or len(chunks[-1]) == CHUNK_BYTES:
        chunks.append(await client.call([peer], GetRowListing(len(chunks) * CHUNK_BYTES), bytes, QUERY_TIMEOUT_S))
    for payload, _ in iterate_frames(b"".join(chunks), f"{LISTING_FILE} of {peer}", FORMAT_VERSION):
        return msgspec.msgpack.decode(payload, type=RowListing)
    return None
