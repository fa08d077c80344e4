"""Replicates detached entries: from the leader to a voter that is far behind, and from that voter to a candidate."""

from functools import partial

from qlease.protocol.copies import EntryId
from qlease.raft.member import Member
from qlease.raft.messages import DetachedAppend, DetachedReply, LogExtension
from qlease.storage.encoding import Entry, EntryRun, Vote


class DetachedSender:
    """Pipelines the entries after `start_index`, which is committed, to one incarnation of `peer`."""

    def __init__(self, member: Member, peer: str) -> None:
        self.start_index = self._sent_index = self._window_start_index = member.log.commit_index
        self._member = member
        self._peer = peer
        self._generation = self._heartbeat_ns = 0

    def handle_reply(self, reply: DetachedReply) -> None:
        self._window_start_index = max(self._window_start_index, reply.stored_index)
        self._sent_index = max(self._sent_index, self._window_start_index)
        if reply.is_rejected and reply.generation == self._generation:
            self._generation += 1
            self._sent_index = self._window_start_index = max(reply.stored_index, self._member.log.commit_index)

    def advance(self, now_ns: int) -> int:
        log, limits = self._member.log, self._member.limits
        is_behind = log.count_bytes(self._sent_index, log.commit_index) > limits.message_bytes
        if self._sent_index < log.base.index or (is_behind and self._sent_index == self._window_start_index):
            self._sent_index = self._window_start_index = log.commit_index
        is_window_open = log.count_bytes(self._window_start_index, self._sent_index) < limits.window_bytes
        if is_window_open and self._sent_index < log.last_index:
            self._send_append(log.list_entries(self._sent_index + 1, limits.message_bytes), now_ns)
            return now_ns
        if now_ns >= self._heartbeat_ns:
            self._send_append([], now_ns)
        return self._heartbeat_ns

    def _send_append(self, entries: list[Entry], now_ns: int) -> None:
        member, log = self._member, self._member.log
        run = EntryRun((log.get_term(self._sent_index), self._sent_index), entries, log.commit_index)
        member.send(self._peer, DetachedAppend(member.term, run, self._generation))
        self._sent_index += len(entries)
        self._heartbeat_ns = now_ns + member.heartbeat_interval_ns


class DetachedReceiver:
    """Stores the detached entries of one leader in one term."""

    def __init__(self, member: Member, leader: str, term: int) -> None:
        self._member = member
        self._leader = leader
        self._term = term
        self._received_index = self._stored_index = self._generation = 0

    def handle_append(self, append: DetachedAppend) -> None:
        member, self._generation = self._member, append.generation
        if append.run.previous[1] > max(self._received_index, append.run.commit_index):
            self._send_reply(is_rejected=True)
        elif (run := append.run.skip_through(self._received_index)).entries:
            self._received_index = run.end[1]
            on_durable = partial(self._acknowledge, self._received_index)
            member.log.detached.append(run, self._term, member.limits.message_bytes, on_durable)
        else:
            self._send_reply()

    def release_entries(self, match_index: int) -> None:
        """Remove the detached entries if the log, which is the leader's up to `match_index`, has reached them."""
        log = self._member.log
        if match_index >= self._received_index and log.detached.release(log.get_entry_id(log.durable_index)):
            self._received_index = self._stored_index = 0

    def _acknowledge(self, index: int) -> None:
        self._stored_index = index
        self._send_reply()

    def _send_reply(self, is_rejected: bool = False) -> None:
        member = self._member
        if member.term == self._term:
            reply = DetachedReply(self._term, member.incarnation, self._generation, self._stored_index, is_rejected)
            member.send(self._leader, reply)


class LogExtender:
    """Gives candidates the entries for whose lack this replica refuses them, although it cannot lead itself."""

    def __init__(self, member: Member) -> None:
        # The runs that peers have sent, or that were read for this replica's own candidacy.
        self.received_runs: list[EntryRun] = []
        self._member = member
        self._offers: dict[str, tuple[EntryId, int]] = {}

    def offer_entries(self, candidate: str, log_end: EntryId, commit_index: int) -> None:
        member, now_ns = self._member, self._member.environment.read_clock()
        offered_end, resend_ns = self._offers.get(candidate, (None, 0))
        if log_end == offered_end and now_ns < resend_ns:
            return
        self._offers[candidate] = log_end, now_ns + member.election_timeout_ns
        for run in self._list_runs(log_end, commit_index):
            if candidate == member.name:
                self.received_runs.append(run)
            else:
                member.send(candidate, LogExtension(member.term, run))

    def extend_log(self, run: EntryRun) -> bool:
        """Adopt `run` if it continues the log and makes it more recent. Return whether it did."""
        log = self._member.log
        run = run.skip_through(log.commit_index)
        index = run.previous[1]
        if not log.commit_index <= index <= log.last_index or log.get_entry_id(index) != run.previous:
            return False
        if run.end <= log.get_entry_id(log.last_index):
            return False
        # The leader of the present term may count on entries that the run replaces.
        log.save_vote(Vote(max(log.vote.term, run.end[0]) + 1))
        for entry in run.entries:
            index += 1
            if index <= log.last_index and log.get_term(index) != entry.term:
                log.truncate(index - 1)
            if index > log.last_index:
                log.append(entry)
        # Otherwise this replica, as leader, would have to replicate the whole run again before its first commit.
        log.commit_index = max(log.commit_index, min(run.commit_index, index))
        return True

    def _list_runs(self, log_end: EntryId, commit_index: int) -> list[EntryRun]:
        log = self._member.log
        runs = [run for run in map(log.detached.read_run, log.detached.list_extensions(log_end)) if run is not None]
        for fragment in self._member.storage.fragments:
            if fragment.previous <= log_end < fragment.end:
                rest = fragment.skip_through(log_end[1])
                run = rest if rest.previous == log_end else fragment.skip_through(commit_index)
                runs.append(run.limit_size(2 * self._member.limits.window_bytes))
        if log.jobs.is_blocked and log_end < log.get_entry_id(log.last_index):
            # This replica cannot store its own vote, so another one must lead with its entries.
            index = max(min(log_end[1], log.commit_index), log.base.index)
            entries = log.list_entries(index + 1, 2 * self._member.limits.window_bytes)
            runs.append(EntryRun(log.get_entry_id(index), entries, log.commit_index))
        return runs
