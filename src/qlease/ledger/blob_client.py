"""Writes and reads blobs at a shard, one batch in each request. It runs on asyncio and in the simulator."""

from collections.abc import AsyncIterator, Awaitable, Sequence
from typing import Any, Protocol

from qlease.protocol.blobs import PackedBlob
from qlease.protocol.ledger_api import ReadBlob, WriteBlob


class ShardCaller(Protocol):
    def call(self, replicas: Sequence[str], request: object, response_type: Any, /) -> Awaitable[Any]: ...


async def upload_program(
    client: ShardCaller, replicas: Sequence[str], program_id: str, user: str, packed: PackedBlob
) -> PackedBlob:
    """Write all batches of a program but the last, and return that for `CreateProgram`."""
    batch = packed.select_batch(0)
    while batch.next_index < packed.next_index:
        batch = packed.select_batch(await client.call(replicas, WriteBlob(program_id, user, batch, True), int))
    return batch


async def upload_output(
    client: ShardCaller, replicas: Sequence[str], program_id: str, user: str, packed: PackedBlob
) -> None:
    """Write an output of a program that is being sampled, so that `CommitCounts` can name it."""
    index = await client.call(replicas, WriteBlob(program_id, user, packed.select_batch(0), False), int)
    while index < packed.next_index:
        index = await client.call(replicas, WriteBlob(program_id, user, packed.select_batch(index), False), int)


async def iterate_batches(
    client: ShardCaller, replicas: Sequence[str], request: ReadBlob, batch: PackedBlob | None = None
) -> AsyncIterator[PackedBlob]:
    """Yield the first section of a blob. `batch` is the response to `request`, if the caller has it."""
    batch = batch or await client.call(replicas, request, PackedBlob)
    yield batch
    while batch.next_index < batch.blob.get_piece_range(0).stop:
        request = ReadBlob(request.program_id, request.user, request.name, batch.next_index)
        yield (batch := await client.call(replicas, request, PackedBlob))
