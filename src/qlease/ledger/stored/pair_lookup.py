"""Finds a pair by its ID in the pages of its program. An ID that no page lists has the state of its epoch's leases."""

import re
from typing import Final, NamedTuple

import msgspec

from qlease.ledger.stored.pages import PairPage, iterate_pairs
from qlease.ledger.tables import pack_columns, unpack_columns
from qlease.model.errors import NotFoundError
from qlease.model.results import PairRecord, Revocation, UnreportedPair
from qlease.protocol.reports import (
    ATTEMPT_BITS,
    ATTEMPT_COUNT,
    POOL_SEQUENCE_COUNT,
    SEQUENCE_COUNT,
    compute_pool_sequence,
)

_NUMBER: Final = "-(0|[1-9][0-9]{0,6})"
_LEASED_ID: Final = re.compile(_NUMBER * 6)
_POOL_ID: Final = re.compile(f"{_NUMBER}-pool-(0|[1-9][0-9]{{0,5}})-(0|[1-9][0-9]{{0,11}})")


class _PairId(NamedTuple):
    """A pool pair belongs to no operation, so its `execution` and `operation` are 0."""

    epoch: int
    execution: int
    operation: int
    attempt: int
    hop: int
    sequence: int


def find_pair(page: PairPage, pair_id: str) -> PairRecord | None:
    """Return the pair's line if `page` lists it. Raise `NotFoundError` if the ID is malformed."""
    parsed, columns = _parse_pair_id(page.program_id, pair_id), unpack_columns(page.pairs)
    is_match = (columns[1] == parsed.epoch) & (columns[3] == parsed.sequence)
    if parsed.sequence < POOL_SEQUENCE_COUNT:
        is_match &= columns[0] >> ATTEMPT_BITS == parsed.execution * page.operation_count + parsed.operation
    if not is_match.any():
        return None
    matches = iterate_pairs(msgspec.structs.replace(page, pairs=pack_columns(columns[:, is_match])))
    return next((pair for pair in matches if pair.id == pair_id), None)


def describe_unlisted_pair(last_page: PairPage, pair_id: str) -> UnreportedPair:
    """Return the line of a pair that no page lists. Raise `NotFoundError` if it is outside of its epoch's leases."""
    parsed = _parse_pair_id(last_page.program_id, pair_id)
    for lease in last_page.leases:
        is_leased = parsed.execution < lease.execution_count and parsed.operation < lease.operation_count
        if lease.epoch == parsed.epoch and is_leased:
            if lease.revoked_us is None:
                return UnreportedPair(id=pair_id, state="live", reason=None)
            return UnreportedPair(id=pair_id, state="discarded", reason="lease_revoked")
    raise NotFoundError(f"no lease of program {last_page.program_id} reserved pair {pair_id}")


def list_revocations(last_page: PairPage) -> list[Revocation]:
    return [
        Revocation(f"{last_page.program_id}-{lease.epoch}-", lease.epoch, lease.revoked_us / 1e6)
        for lease in last_page.leases
        if lease.revoked_us is not None
    ]


def _parse_pair_id(program_id: str, pair_id: str) -> _PairId:
    suffix = pair_id[len(program_id) :] if pair_id.startswith(program_id) else ""
    if match := _POOL_ID.fullmatch(suffix):
        epoch, link, herald_count = map(int, match.groups())
        return _PairId(epoch, 0, 0, 0, 0, compute_pool_sequence(link, herald_count))
    if match := _LEASED_ID.fullmatch(suffix):
        parsed = _PairId(*map(int, match.groups()))
        if parsed.attempt < ATTEMPT_COUNT and parsed.sequence < SEQUENCE_COUNT:
            return parsed
    raise NotFoundError(f"{pair_id[:100]!r} is not the ID of a pair of program {program_id}")
