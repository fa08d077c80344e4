"""What a voter has promised, kept in memory that outlives its process but not the boot.

A disk cannot show that it is current. This record can: it mirrors the voter's durable vote and last durable entry, and
changes before any message depends on them. A restarted replica whose recovered log contains both has forgotten nothing,
so it may vote at once. One whose log ends earlier has lost entries that it may have acknowledged, even if no file
shows them. See journal/restart-rule.md.
"""

from mmap import mmap
from typing import Final

import msgspec

from qlease.protocol.copies import NO_ENTRY, EntryId
from qlease.storage.encoding import FILE_HEADER, NewerFormatError, Vote, encode_frame, iterate_frames
from qlease.storage.log import Log
from qlease.storage.superblock import LEGACY_HISTORY, Superblock

RECORD_BYTES: Final = 512


class _DurableState(msgspec.Struct, frozen=True, array_like=True, gc=False):
    vote: Vote
    last_index: int
    last_term: int
    detached_end: EntryId = (0, 0)
    detached_bytes: int = 0
    history_id: int = LEGACY_HISTORY


class VoterRecord:
    """`memory` has `RECORD_BYTES`, and belongs to one replica of one cluster. Zeros or a torn write mean no record."""

    def __init__(self, memory: bytearray | mmap) -> None:
        self._memory = memory

    def store_state(self, history_id: int, log: Log) -> None:
        detached = log.detached.durable_end, log.detached.durable_bytes
        last_term = log.get_term(log.durable_index)
        state = _DurableState(log.durable_vote, log.durable_index, last_term, *detached, history_id)
        content = FILE_HEADER + encode_frame(state)
        self._memory[: len(content)] = content

    def clear(self) -> None:
        self._memory[:] = bytes(RECORD_BYTES)

    def get_stored_end(self, superblock: Superblock) -> EntryId:
        """Return the most recent entry that the replica has stored in the history of `superblock`, or `NO_ENTRY`."""
        state = self._load_state()
        if state is None or not superblock.is_member_of(state.history_id):
            return NO_ENTRY
        return max((state.last_term, state.last_index), state.detached_end)

    def is_contained_in(self, history_id: int, log: Log) -> bool:
        """Return whether a record exists, and the recovered `log` holds everything that it names."""
        state = self._load_state()
        if state is None or state.history_id != history_id or log.vote.term < state.vote.term:
            return False
        if log.detached.durable_end < state.detached_end or log.detached.durable_bytes < state.detached_bytes:
            return False
        if log.vote.term == state.vote.term and state.vote.candidate not in (None, log.vote.candidate):
            return False
        # A snapshot holds only committed entries, which replace whatever was acknowledged at their indexes.
        if state.last_index <= log.base.index:
            return True
        # A later last term is no substitute: an old disk can hold entries that a leader has since overwritten.
        return state.last_index <= log.last_index and log.get_term(state.last_index) == state.last_term

    def _load_state(self) -> _DurableState | None:
        try:
            frame = next(iterate_frames(bytes(self._memory), "the voter record"), None)
        except NewerFormatError:
            return None
        return None if frame is None else msgspec.msgpack.decode(frame[0], type=_DurableState)
