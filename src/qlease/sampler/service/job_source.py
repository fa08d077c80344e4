"""Moves a sampling job from a shard to a pool process, and its outputs back.

The shard and the sampler's event loop handle only compressed pieces and stored pages. The pool process expands them.
"""

from collections.abc import Sequence
from types import NoneType

import msgspec

from qlease.ledger.archive.blob_store import PROGRAM_BLOB
from qlease.ledger.blob_client import ShardCaller, iterate_batches, upload_output
from qlease.model.program import Counts
from qlease.protocol.blobs import PackedBlob, pack_blob
from qlease.protocol.ledger_api import (
    MAX_INLINE_COUNTS_BYTES,
    CommitCounts,
    ReadBlob,
    ReadPairs,
    ReadResults,
    SamplingClaim,
)

# A `ReadPairs` past every final pair returns the last page, which lists the leases.
_LAST_PAIR_PAGE_START = 1 << 53


class _PageEnd(msgspec.Struct):
    next_start: int
    epoch: int = 0


class _PageLeases(msgspec.Struct):
    """The `EpochLease` rows of a `PairPage`, whose module would load NumPy into the sampler node."""

    leases: list[tuple[int, int, int, int | None]]


class FetchedJob(msgspec.Struct):
    program_id: str
    source: PackedBlob
    pages: list[msgspec.Raw]
    # By epoch. It is empty if all results have one epoch.
    revocation_times_us: dict[int, int] = {}


class SamplingOutputs(msgspec.Struct):
    """What a pool process returns. Large counts are the blob that is named like their field of `ProgramStatus`."""

    counts: Counts | None
    blobs: dict[str, PackedBlob]
    reduction: tuple[int, str] | None
    fidelity: float | None = None


async def fetch_job(client: ShardCaller, replicas: Sequence[str], claim: SamplingClaim) -> bytes:
    """Return an encoded `FetchedJob`. The claim of a small program holds all of it."""
    request = ReadBlob(claim.program_id, claim.user, PROGRAM_BLOB)
    pieces = [
        piece async for batch in iterate_batches(client, replicas, request, claim.source) for piece in batch.pieces
    ]
    pages = [claim.first_page]
    first = last = msgspec.msgpack.decode(claim.first_page, type=_PageEnd)
    while last.next_start < claim.result_count:
        page_request = ReadResults(claim.program_id, claim.user, last.next_start, is_continuation=True)
        pages.append(await client.call(replicas, page_request, msgspec.Raw))
        last = msgspec.msgpack.decode(pages[-1], type=_PageEnd)
    job = FetchedJob(claim.program_id, PackedBlob(claim.source.blob, pieces), pages)
    if last.epoch != first.epoch:
        pairs = await client.call(replicas, ReadPairs(claim.program_id, claim.user, _LAST_PAIR_PAGE_START), _PageLeases)
        job.revocation_times_us = {epoch: revoked_us for epoch, _, _, revoked_us in pairs.leases if revoked_us}
    return msgspec.msgpack.encode(job)


def encode_outputs(
    counts: Counts | None,
    outputs: dict[str, bytes] | None = None,
    reduction: tuple[int, str] | None = None,
    fidelity: float | None = None,
) -> bytes:
    """Return the input of `commit_outputs`. A gateway serves each of `outputs` under its name."""
    blobs = {name: pack_blob(content) for name, content in (outputs or {}).items()}
    if len(encoded_counts := msgspec.json.encode(counts)) <= MAX_INLINE_COUNTS_BYTES:
        return msgspec.msgpack.encode(SamplingOutputs(counts, blobs, reduction, fidelity))
    blobs["point_counts" if isinstance(counts, list) else "counts"] = pack_blob(encoded_counts)
    return msgspec.msgpack.encode(SamplingOutputs(None, blobs, reduction, fidelity))


async def commit_outputs(client: ShardCaller, replicas: Sequence[str], claim: SamplingClaim, encoded: bytes) -> None:
    """Store the outputs and complete the program. Calling this again after an error resumes the uploads."""
    outputs = msgspec.msgpack.decode(encoded, type=SamplingOutputs)
    for packed in outputs.blobs.values():
        await upload_output(client, replicas, claim.program_id, claim.user, packed)
    blobs = {name: packed.blob for name, packed in outputs.blobs.items()}
    request = CommitCounts(
        claim.program_id, outputs.counts, blobs, outputs.reduction, claim.submitted_us, outputs.fidelity
    )
    await client.call(replicas, request, NoneType)
