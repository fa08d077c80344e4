"""The replicated log and the vote: held in memory, and written to disk in order by group commit."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable
from functools import partial
from itertools import accumulate

from qlease.protocol.copies import EntryId
from qlease.protocol.quorum import Configuration
from qlease.storage.detached_log import DetachedLog, DetachedSegment
from qlease.storage.encoding import FILE_HEADER, Entry, LogFrame, Position, Vote, encode_frame
from qlease.storage.end_marker import EndMarker
from qlease.storage.file_system import FileSystem, replace_file
from qlease.storage.job_queue import JobQueue
from qlease.storage.log_reader import VOTE_FILE, Segment, StoredLog, format_segment_name, get_segment_number

# Encoding a frame blocks the event loop, so the backlog behind a slow write takes several.
_MAX_FRAME_BYTES = 2 << 20


class Log:
    """The entries after `base`. Those up to `durable_index` are on disk, and those up to `commit_index` are final."""

    def __init__(
        self,
        files: FileSystem,
        jobs: JobQueue,
        stored: StoredLog,
        detached: list[DetachedSegment],
        vote: Vote,
        segment_bytes: int,
        history_id: int,
    ) -> None:
        self.base = stored.base
        self.commit_index = stored.commit_index
        self.last_index = self.durable_index = stored.base.index + len(stored.entries)
        self.jobs = jobs
        self.member_id = 0
        self._entries = stored.entries
        # `_offsets[i]` is the cumulative size of the entries up to index `base.index + i`.
        self._offsets = list(accumulate((entry.estimate_size() for entry in stored.entries), initial=0))
        # Those of the entries. An earlier one is in `base`.
        self._configurations = [entry.configuration for entry in stored.entries if entry.configuration is not None]
        self._files = files
        self._segments = stored.segments
        self._segment_bytes = segment_bytes
        self._segment_number = get_segment_number(self._segments[-1].name) if self._segments else 0
        self._submitted_index = self.last_index
        self._is_writing = False
        last_term = self.get_term(self.last_index)
        self.vote = self.durable_vote = vote if vote.term >= last_term else Vote(last_term)
        self.end_marker = EndMarker(files, history_id)
        # Runs as soon as `durable_vote`, `durable_index` or the durable part of `detached` has changed.
        self.on_durable_change: Callable[[Log], None] = lambda _: None
        self.detached = DetachedLog(files, jobs, detached, self._report_detached_change, self.end_marker)
        self.end_marker.mark_recovered_entries(self.end, self.detached.end)

    @property
    def is_vote_durable(self) -> bool:
        return self.durable_vote is self.vote

    @property
    def applicable_index(self) -> int:
        """The last entry that is both committed and on disk."""
        return min(self.commit_index, self.durable_index)

    @property
    def end(self) -> EntryId:
        return self.get_entry_id(self.last_index)

    def save_vote(self, vote: Vote) -> None:
        """Store the term and the candidate in one atomic write, ahead of every later entry."""

        def mark_durable(_: None) -> None:
            self.durable_vote = vote
            self.on_durable_change(self)

        self.vote = vote
        self.jobs.submit(
            partial(replace_file, self._files, VOTE_FILE, [FILE_HEADER + encode_frame(vote)]), mark_durable
        )

    def get_entry(self, index: int) -> Entry:
        assert self.base.index < index <= self.last_index
        return self._entries[index - self.base.index - 1]

    def get_term(self, index: int) -> int:
        return self.base.term if index == self.base.index else self.get_entry(index).term

    def get_entry_id(self, index: int) -> EntryId:
        return self.get_term(index), index

    def get_position(self, index: int) -> Position:
        if index == self.base.index:
            return self.base
        entry = self.get_entry(index)
        return Position(index, entry.term, entry.time_ns, configuration=self.get_configuration(index))

    def get_configuration(self, index: int) -> Configuration | None:
        """Return the last configuration up to `index`, which is at least that of `base`."""
        for configuration in reversed(self._configurations):
            if configuration.index <= index:
                return configuration
        return self.base.configuration

    def count_bytes(self, after_index: int, last_index: int) -> int:
        """Return the size of the entries in memory with `after_index` < index <= `last_index`."""
        base_index, after_index = self.base.index, min(after_index, last_index)
        return self._offsets[max(last_index - base_index, 0)] - self._offsets[max(after_index - base_index, 0)]

    def list_entries(self, first_index: int, max_bytes: int) -> list[Entry]:
        """Return entries from `first_index` on: at most `max_bytes` of them, but at least one if any exists."""
        start = first_index - self.base.index - 1
        end = bisect_right(self._offsets, self._offsets[start] + max_bytes) - 1
        return self._entries[start : max(end, start + 1)]

    def append(self, entry: Entry) -> None:
        self._entries.append(entry)
        self._offsets.append(self._offsets[-1] + entry.estimate_size())
        self.last_index += 1
        if entry.configuration is not None:
            assert entry.configuration.index == self.last_index
            self._configurations.append(entry.configuration)

    def truncate(self, last_index: int) -> None:
        """Drop the entries after `last_index`. The next written frame overrides them on disk."""
        assert last_index >= self.commit_index
        count = last_index - self.base.index
        del self._entries[count:], self._offsets[count + 1 :]
        self._configurations = [item for item in self._configurations if item.index <= last_index]
        self.last_index = last_index
        self.durable_index = min(self.durable_index, last_index)
        # This also limits what the write in progress will report as durable.
        self._submitted_index = min(self._submitted_index, last_index)
        self.on_durable_change(self)

    def write(self) -> None:
        """Start writing the new entries, unless a write is in progress."""
        if self._is_writing or self._submitted_index == self.last_index:
            return
        entries = self.list_entries(self._submitted_index + 1, _MAX_FRAME_BYTES)
        last_index = self._submitted_index + len(entries)
        commit_index, previous_term = min(self.commit_index, last_index), self.get_term(self._submitted_index)
        content = encode_frame(
            LogFrame(self._submitted_index + 1, commit_index, entries, previous_term, self.member_id)
        )
        if not self._segments or self._segments[-1].size >= self._segment_bytes:
            self._segment_number += 1
            self._segments.append(Segment(format_segment_name(self._segment_number)))
            content = FILE_HEADER + content
        segment = self._segments[-1]
        self._is_writing, self._submitted_index = True, last_index
        arguments = segment.name, segment.size, content, self.get_entry_id(last_index)
        self.jobs.submit(partial(self.end_marker.write_log_frame, *arguments), self._finish_write)
        segment.size += len(content)
        segment.max_index = max(segment.max_index, last_index)

    def _finish_write(self, _: None) -> None:
        self._is_writing = False
        self.durable_index = self._submitted_index
        self.on_durable_change(self)
        self.write()

    def _report_detached_change(self) -> None:
        self.on_durable_change(self)

    def adopt_snapshot(self, position: Position) -> None:
        """Delete the segments that a durable snapshot replaces: all of them unless the log durably contains it."""
        if position.index < self.base.index:
            return
        if position.index > self.last_index or self.get_term(position.index) != position.term:
            self._reset(position)
        elif position.index > self.durable_index:
            suffix = self._entries[position.index - self.base.index :]
            self._reset(position)
            for entry in suffix:
                self.append(entry)
        self.commit_index = max(self.commit_index, position.index)
        while len(self._segments) > 1 and self._segments[0].max_index <= position.index:
            self.jobs.submit(partial(self._files.remove_file, self._segments.pop(0).name))

    def _reset(self, base: Position) -> None:
        # Newest first, so that a crash leaves a prefix, which recovery then compares with the snapshot.
        while self._segments:
            self.jobs.submit(partial(self.end_marker.remove_log_segment, self._segments.pop().name))
        self.base, self._entries, self._offsets, self._configurations = base, [], [0], []
        self.last_index = self.durable_index = self._submitted_index = base.index
        self.on_durable_change(self)

    def release_entries(self, snapshot_index: int, retained_bytes: int) -> None:
        """Free the memory of entries up to `snapshot_index`, except the last `retained_bytes` for slow followers."""
        count = bisect_left(self._offsets, self._offsets[snapshot_index - self.base.index] - retained_bytes)
        self.base = self.get_position(self.base.index + count)
        del self._entries[:count], self._offsets[:count]
        self._configurations = [item for item in self._configurations if item.index > self.base.index]
