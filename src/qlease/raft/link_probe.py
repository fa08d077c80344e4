"""Lets followers replace a leader that is starved of CPU time, or whose network link is much slower than theirs.

They decide without the leader, whose every message waits in the same queue. They must move as many bytes as it did, so
that equally slow links cause no election.
"""

from typing import Final

from qlease.raft.member import Member
from qlease.raft.messages import Append, Probe, ProbeReply
from qlease.storage.job_queue import NEVER

_MIN_SPEEDUP: Final = 4
# In election timeouts.
_PROBE_INTERVAL_FACTOR: Final = 2
_BACKOFF_FACTOR: Final = 400
_MAX_BACKOFF_EXPONENT: Final = 6
# A commit takes a leader several steps, so it is starved after this many consecutive ones of over an election timeout.
_STARVED_STEP_COUNT: Final = 2
# The rates of two clocks differ by less than the inverse of this.
_DRIFT_DIVISOR: Final = 400


class LinkProber:
    """Measures how late the appends of one leader arrive."""

    def __init__(self, member: Member, leader: str) -> None:
        self._member = member
        self._leader = leader
        # The least difference between this replica's clock and the time in an append, and when the last one arrived.
        self._min_offset_ns, self._append_ns = NEVER, 0
        # Since when every append has been late, and what has arrived after the first of them.
        self._slow_since_ns, self._byte_count = NEVER, 0
        self._probe_ns = self._probe_count = self._deadline_ns = self._announcement_ns = 0
        # When another follower last found the leader slow too.
        self._agreement_ns = 0
        self._reached_voters: set[str] = set()
        # In log time: the latest append, and the end of the latest silence of over an election timeout.
        self._sent_ns, self._silence_end_ns = NEVER, 0
        self._silence_count = 0

    def limit_grace(self, append: Append) -> int:
        """Return the part of `append.grace_ns` to grant. A starved leader gets none for its slow steps."""
        member = self._member
        if self._sent_ns - self._silence_end_ns > member.heartbeat_interval_ns:
            self._silence_count = 0
        is_load_grace = 0 < append.grace_ns <= member.max_load_grace_ns
        if is_load_grace and append.log_time_ns - self._sent_ns > member.election_timeout_ns:
            self._silence_count, self._silence_end_ns = self._silence_count + 1, append.log_time_ns
        self._sent_ns = append.log_time_ns
        return 0 if is_load_grace and self._is_leader_starved() else append.grace_ns

    def record_bytes(self, byte_count: int) -> None:
        self._byte_count += byte_count

    def record_append(self, append: Append) -> None:
        member, now_ns = self._member, self._member.environment.read_clock()
        offset_ns = now_ns - append.log_time_ns
        self._min_offset_ns = min(self._min_offset_ns + (now_ns - self._append_ns) // _DRIFT_DIVISOR, offset_ns)
        self._append_ns = now_ns
        if not append.is_follower_heard and member.is_voter and now_ns >= self._announcement_ns:
            self._announcement_ns = now_ns + member.heartbeat_interval_ns
            self._send_to_followers(Probe(member.term, 0, b""))
        if max(offset_ns - self._min_offset_ns, append.round_trip_ns) <= member.election_timeout_ns + append.grace_ns:
            self._slow_since_ns, self._probe_count = NEVER, 0
        elif self._slow_since_ns == NEVER:
            self._slow_since_ns, self._byte_count = now_ns, 0
            self._probe_ns = now_ns + member.election_timeout_ns // 2
        elif now_ns >= self._probe_ns and self._may_replace_leader():
            self._send_probes(now_ns)

    def handle_probe(self, sender: str, probe: Probe) -> None:
        member, now_ns = self._member, self._member.environment.read_clock()
        member.campaign_ends_ns[sender] = now_ns + member.election_timeout_ns
        if probe.deadline_ns and self._may_replace_leader():
            self._agreement_ns = now_ns
            member.send(sender, ProbeReply(member.term, probe.deadline_ns))

    def handle_reply(self, sender: str, reply: ProbeReply) -> bool:
        """Return whether a majority finds the leader slow, and has answered in time."""
        now_ns = self._member.environment.read_clock()
        if not (now_ns <= reply.deadline_ns == self._deadline_ns and self._may_replace_leader()):
            return False
        self._agreement_ns = now_ns
        self._reached_voters.add(sender)
        return self._member.has_quorum(self._reached_voters)

    def end_term(self) -> None:
        """An idle link shows no lack of bandwidth, so a slow leader waits longer each time before it is preferred."""
        member = self._member
        if self._agreement_ns >= self._slow_since_ns or self._is_leader_starved():
            exponent = min(member.slow_link_count, _MAX_BACKOFF_EXPONENT)
            backoff_ns = _BACKOFF_FACTOR * member.election_timeout_ns << exponent
            member.slow_link_ends_ns[self._leader] = member.environment.read_clock() + backoff_ns
            member.slow_link_count += 1

    def _is_leader_starved(self) -> bool:
        return self._silence_count >= _STARVED_STEP_COUNT and self._is_leader_at_fault()

    def _may_replace_leader(self) -> bool:
        member = self._member
        is_able = member.is_voter and member.name in member.voters and not member.log.jobs.is_blocked
        return self._slow_since_ns != NEVER and is_able and self._is_leader_at_fault()

    def _is_leader_at_fault(self) -> bool:
        """After a majority has been slow in turn, the cause is the load or the whole network."""
        member, now_ns = self._member, self._member.environment.read_clock()
        slow_names = {name for name, end_ns in member.slow_link_ends_ns.items() if end_ns > now_ns}
        return not member.has_quorum({self._leader, *slow_names})

    def _send_probes(self, now_ns: int) -> None:
        """Send what the leader does in an election timeout. More would delay this replica's replies to it."""
        member = self._member
        bytes_per_ns = max(self._byte_count, 1) / (now_ns - self._slow_since_ns)
        duration_ns = min(member.election_timeout_ns, round(member.limits.message_bytes / bytes_per_ns))
        self._deadline_ns, self._reached_voters = now_ns + duration_ns // _MIN_SPEEDUP, {member.name}
        self._probe_count += 1
        self._probe_ns = now_ns + self._probe_count * _PROBE_INTERVAL_FACTOR * member.election_timeout_ns
        self._send_to_followers(Probe(member.term, self._deadline_ns, bytes(round(bytes_per_ns * duration_ns))))

    def _send_to_followers(self, probe: Probe) -> None:
        for peer in self._member.peers:
            if peer != self._leader:
                self._member.send(peer, probe)
