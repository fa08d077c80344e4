"""Moves a sampling job from a shard to a pool process, and its outputs back.

The shard and the sampler's event loop handle only compressed pieces and stored pages. The pool process expands them.
"""

from collections.abc import Sequence
from types import NoneType

import msgspec

from qlease.ledger.blob_client import ShardCaller, iterate_batches, upload_output
from qlease.ledger.stored.blob_store import PROGRAM_BLOB
from qlease.model.errors import NotFoundError
from qlease.model.program import Counts
from qlease.model.testbed import ProcessorSpec
from qlease.protocol.blobs import PackedBlob, pack_blob
from qlease.protocol.ledger_api import (
    MAX_INLINE_COUNTS_BYTES,
    CommitCounts,
    ExecutionChanges,
    ReadBlob,
    ReadResults,
    SamplingClaim,
)


class _PageEnd(msgspec.Struct):
    next_start: int
    declared_times: memoryview = memoryview(b"")


class FetchedJob(msgspec.Struct):
    program_id: str
    source: PackedBlob
    pages: list[msgspec.Raw]
    added_processors: tuple[ProcessorSpec, ...] = ()
    executions: ExecutionChanges | None = None


class SamplingOutputs(msgspec.Struct):
    """What a pool process returns. Large counts are the blob that is named like their field of `ProgramStatus`."""

    counts: Counts | None
    blobs: dict[str, PackedBlob]
    reduction: tuple[int, str] | None
    fidelity: float | None = None
    exhausted_shot_count: int | None = None


async def fetch_job(client: ShardCaller, replicas: Sequence[str], claim: SamplingClaim) -> bytes:
    """Return an encoded `FetchedJob`. The claim of a small program holds all of it, unless data qubits relax.

    The schedule of those needs the program's graph, so all sections of its blob are fetched.
    """
    request = ReadBlob(claim.program_id, claim.user, PROGRAM_BLOB)
    pieces = [
        piece async for batch in iterate_batches(client, replicas, request, claim.source) for piece in batch.pieces
    ]
    pages = [claim.first_page]
    last = msgspec.msgpack.decode(claim.first_page, type=_PageEnd)
    while last.next_start < claim.result_count:
        page_request = ReadResults(claim.program_id, claim.user, last.next_start, is_continuation=True)
        pages.append(await client.call(replicas, page_request, msgspec.Raw))
        last = msgspec.msgpack.decode(pages[-1], type=_PageEnd)
    while last.declared_times and len(pieces) < claim.source.blob.piece_count:
        request = msgspec.structs.replace(request, first_index=len(pieces))
        if not (batch := await client.call(replicas, request, PackedBlob)).pieces:
            raise NotFoundError(f"program {claim.program_id} was closed while its sampler read it")
        pieces += batch.pieces
    source = PackedBlob(claim.source.blob, pieces)
    return msgspec.msgpack.encode(FetchedJob(claim.program_id, source, pages, claim.added_processors, claim.executions))


def encode_outputs(
    counts: Counts | None,
    outputs: dict[str, bytes] | None = None,
    reduction: tuple[int, str] | None = None,
    fidelity: float | None = None,
    exhausted_shot_count: int | None = None,
) -> bytes:
    """Return the input of `commit_outputs`. A gateway serves each of `outputs` under its name."""
    blobs = {name: pack_blob(content) for name, content in (outputs or {}).items()}
    if len(encoded_counts := msgspec.json.encode(counts)) <= MAX_INLINE_COUNTS_BYTES:
        return msgspec.msgpack.encode(SamplingOutputs(counts, blobs, reduction, fidelity, exhausted_shot_count))
    blobs["point_counts" if isinstance(counts, list) else "counts"] = pack_blob(encoded_counts)
    return msgspec.msgpack.encode(SamplingOutputs(None, blobs, reduction, fidelity, exhausted_shot_count))


async def commit_outputs(client: ShardCaller, replicas: Sequence[str], claim: SamplingClaim, encoded: bytes) -> None:
    """Store the outputs and complete the program. Calling this again after an error resumes the uploads."""
    outputs = msgspec.msgpack.decode(encoded, type=SamplingOutputs)
    for packed in outputs.blobs.values():
        await upload_output(client, replicas, claim.program_id, claim.user, packed)
    blobs = {name: packed.blob for name, packed in outputs.blobs.items()}
    request = CommitCounts(
        claim.program_id,
        outputs.counts,
        blobs,
        outputs.reduction,
        claim.submitted_us,
        outputs.fidelity,
        outputs.exhausted_shot_count,
    )
    await client.call(replicas, request, NoneType)
