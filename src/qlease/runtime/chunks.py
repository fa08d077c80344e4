"""Moves large byte strings through an event loop in short steps. Filling a fresh megabyte can take a millisecond."""

import asyncio
from typing import Final

CHUNK_BYTES: Final = 1 << 19


async def join_chunks(chunks: list[bytes]) -> bytes:
    """Concatenate `chunks`. From 1 MiB on, `bytes.join` releases the interpreter lock, so a thread runs it."""
    if sum(map(len, chunks)) <= 4 * CHUNK_BYTES:
        return b"".join(chunks)
    return await asyncio.to_thread(b"".join, chunks)


async def read_exactly(reader: asyncio.StreamReader, size: int) -> bytes:
    chunks = []
    for offset in range(0, size, CHUNK_BYTES):
        if offset:
            # A read of buffered data does not yield.
            await asyncio.sleep(0)
        chunks.append(await reader.readexactly(min(CHUNK_BYTES, size - offset)))
    return await join_chunks(chunks)


async def write_message(writer: asyncio.StreamWriter, header: bytes, body: bytes) -> None:
    view = memoryview(body)
    writer.writelines((header, view[:CHUNK_BYTES]))
    for offset in range(CHUNK_BYTES, len(view), CHUNK_BYTES):
        await writer.drain()
        writer.write(view[offset : offset + CHUNK_BYTES])
