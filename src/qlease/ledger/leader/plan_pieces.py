"""Selects the pieces of a program that a shard's leader puts into a grant. The leader never expands them."""

from collections.abc import Iterable
from typing import Final

from qlease.protocol.blobs import PackedBlob, compute_piece_cost, take_batch
from qlease.protocol.reports import SectionPieces

# A worker expands pieces of this cost in about 1 ms.
MAX_PIECES_COST: Final = 1 << 20


def select_pieces(program: PackedBlob, sections: Iterable[int], first_index: int = 0) -> list[SectionPieces]:
    """Return one batch: `sections` in order, from piece `first_index` of the first one, as far as they fit."""
    batches, remaining_cost = [], MAX_PIECES_COST
    for section in sections:
        pieces = take_batch(program.select_section(section)[first_index:], remaining_cost)
        batches.append(SectionPieces(program.blob.digest, section, first_index, pieces))
        first_index, remaining_cost = 0, remaining_cost - sum(map(compute_piece_cost, pieces))
        if remaining_cost <= 0:
            break
    return batches


def has_capacity(batches: Iterable[SectionPieces]) -> bool:
    """Return whether a grant with `batches` may take another program's."""
    return sum(compute_piece_cost(piece) for batch in batches for piece in batch.pieces) < MAX_PIECES_COST
