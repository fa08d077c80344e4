"""Election timers, pre-votes and votes.

A replica whose timer expires first asks for pre-votes, which change no term. A peer that still hears the leader refuses
them, so a replica that was cut off cannot depose it. A vote is granted, and an election won, only once the vote is on
disk. A pre-vote is granted only by an idle disk, so that it predicts which majority can store its votes first.
Timeouts increase with rank, and a replica that was stalled, or has much of its log to apply, defers its campaign.
"""

import logging
from typing import Final

from qlease.model.time_units import SECOND
from qlease.protocol.outage import describe_group_outage
from qlease.raft.health.choice import ElectionCause
from qlease.raft.member import Member
from qlease.raft.messages import VoteReply, VoteRequest
from qlease.raft.replication.detached_replication import LogExtender
from qlease.storage.encoding import Vote
from qlease.storage.job_queue import NEVER
from qlease.storage.superblock import Status

_MAX_BACKOFF_EXPONENT: Final = 5
# In election timeouts. Every other replica has had its turn by then.
_MAX_DEFERRAL_FACTOR: Final = 3
# A pre-vote counts for this many election timeouts, unless its voter refuses a later retry.
_GRANT_LIFETIME_FACTOR: Final = 2
# At a cold start, the preferred leader has this many election timeouts to win once another candidate could.
_PRIORITY_FACTOR: Final = 5
# The election timeout divided by this is the step between two ranks.
_RANK_STEP_DIVISOR: Final = 6
# The first rank asks before its peers have started, so a large `time_scale` must not delay its next pre-vote.
_MAX_RETRY_NS: Final = SECOND
# A group without a leader is diagnosed from the replies of this long, and the log repeats the result this often.
_DIAGNOSIS_NS: Final = 3 * SECOND
_WARNING_INTERVAL_NS: Final = 30 * SECOND

_logger = logging.getLogger(__name__)


class Election:
    """Both sides of an election, for a replica that does not lead."""

    def __init__(self, member: Member) -> None:
        self.grants: dict[str, VoteReply] = {}
        # Why this replica campaigns, or would.
        self.cause: ElectionCause = "start"
        self.extender = LogExtender(member)
        # From this time on, the likely successor of a loaded leader applies its log instead of waiting for a delta.
        self.preparation_ns = NEVER
        self._member = member
        self._request: VoteRequest | None = None
        # The vote whose timer has expired, with its grants. Slow disks may still complete it during the next pre-vote.
        self._expired_vote: tuple[VoteRequest, dict[str, VoteReply]] | None = None
        # By candidate: the pre-votes to answer again when the disk is idle.
        self._waiting_pre_votes: dict[str, VoteRequest] = {}
        self._undelivered_grant: tuple[str, VoteRequest] | None = None
        self._delivered_grant: tuple[str, VoteRequest] | None = None
        # By peer, when it last answered `_request`.
        self._replied_ns: dict[str, int] = {}
        self._resend_ns = NEVER
        self._failure_count = 0
        # Since when the preferred leader has been the only peer that refuses this replica's pre-vote.
        self._blocked_since_ns = NEVER
        self._disk_wait_start_ns = NEVER
        self._may_drain_inbox = True
        # Until a leader is heard, the whole group may be replaying, and deferring would only delay the election.
        self._may_defer = False
        self._leader: str | None = None
        self._leader_valid_ns = self._grace_ns = 0
        self._voter_flags: dict[str, bool] = {}
        self._diagnosis_ns, self._warning_ns = NEVER, 0
        self._step_ns = member.election_timeout_ns // _RANK_STEP_DIVISOR
        now_ns = member.environment.read_clock()
        self._deadline_ns = now_ns if self._get_rank() == 0 else now_ns + self._draw_timeout()

    def record_leader_contact(self, leader: str, grace_ns: int = 0) -> None:
        now_ns = self._member.environment.read_clock()
        self._request, self._failure_count, self._leader, self._grace_ns = None, 0, leader, grace_ns
        self._may_drain_inbox = self._may_defer = True
        self.cause = "silence"
        self._disk_wait_start_ns = self._diagnosis_ns = NEVER
        self._leader_valid_ns = now_ns + grace_ns + self._member.election_timeout_ns * 2 // 3
        is_successor = grace_ns > 0 and self._member.load.is_loaded(now_ns) and self._get_rank(leader) == 0
        self.preparation_ns = now_ns + self._member.election_timeout_ns if is_successor else NEVER
        # This replica still supports the campaign of one that does not stall.
        self._deadline_ns = now_ns + max(grace_ns, self._member.compute_stall_grace_ns()) + self._draw_timeout(leader)

    def repeat_leader_contact(self) -> None:
        if self._leader is not None:
            self.record_leader_contact(self._leader, self._grace_ns)

    def record_departure(self, peer: str, cause: ElectionCause = "disconnection", delay_ns: int = 0) -> None:
        """If `peer` is the leader, skip the timeout. The first rank still gives the others time to notice."""
        if peer == self._leader:
            self._leader, self._leader_valid_ns, self.cause = None, 0, cause
            self._shorten_timer(delay_ns + self._step_ns // 4 + self._draw_rank_delay(peer))

    def campaign_now(self) -> None:
        """React to a step-down. The former leader has the best log, and its pre-vote tells the others to elect."""
        self._shorten_timer(0)

    def abandon_campaign(self) -> None:
        """Forget the campaign and the leader of an earlier term. The timer keeps running."""
        self._request, self._leader, self._leader_valid_ns = None, None, 0
        self._expired_vote = None

    def has_live_leader(self) -> bool:
        return self._member.environment.read_clock() < self._leader_valid_ns

    def is_campaigning(self) -> bool:
        return self._request is not None

    def has_won(self) -> bool:
        request = self._request
        if request is None or request.is_pre_vote:
            return False
        return self._member.log.is_vote_durable and self._has_enough_grants(self.grants)

    def advance(self, now_ns: int, is_current: bool, may_campaign: bool) -> int:
        """Campaign when the timer expires. A replica with entries to apply defers that, unless it `is_current`."""
        member = self._member
        while self.extender.received_runs:
            run = self.extender.received_runs.pop()
            if self._request is not None and self._request.is_pre_vote and self.extender.extend_log(run):
                self.abandon_campaign()
                self.campaign_now()
        if not member.log.is_vote_durable:
            # The disk's latency does not count against the election. Its completion triggers the next call.
            self._disk_wait_start_ns = min(self._disk_wait_start_ns, now_ns)
            if self._may_vote_from_memory():
                self._deliver_grant(now_ns)
            return NEVER
        if self._disk_wait_start_ns != NEVER:
            self._deadline_ns += now_ns - self._disk_wait_start_ns
            self._disk_wait_start_ns = NEVER
        self._deliver_grant(now_ns)
        if self._waiting_pre_votes and member.log.jobs.is_idle:
            self._answer_best_pre_vote()
        if not may_campaign:
            return NEVER
        if now_ns < self._deadline_ns:
            return min(self._deadline_ns, self._resend_requests(now_ns))
        was_stalled = now_ns - self._deadline_ns > member.heartbeat_interval_ns // 3
        if was_stalled and self._may_drain_inbox:
            self._may_drain_inbox = False
            self._deadline_ns = now_ns + member.heartbeat_interval_ns
        elif not member.log.jobs.is_idle:
            self._deadline_ns = now_ns + self._step_ns // 4
        elif self._may_defer and not is_current and (replay_ns := member.estimate_backlog_ns()):
            # A leader serves only after it has applied its log, so a replica that has done so should win.
            self._may_defer = False
            self._deadline_ns = now_ns + min(replay_ns, _MAX_DEFERRAL_FACTOR * member.election_timeout_ns)
        else:
            self._start_pre_vote(now_ns)
        return min(self._deadline_ns, self._resend_requests(now_ns))

    def start_vote(self, cause: ElectionCause | None = None) -> None:
        member, self.cause = self._member, cause or self.cause
        if member.is_blank:
            member.storage.update_superblock(status=Status.MEMBER)
        member.log.save_vote(Vote(member.term + 1, member.name))
        self._leader, self._leader_valid_ns = None, 0
        self._send_requests(member.generate_id(), is_pre_vote=False)
        self._restart_vote_timer(member.environment.read_clock())

    def handle_request(self, sender: str, request: VoteRequest, is_leading: bool) -> None:
        member, log = self._member, self._member.log
        own_log, candidate_log = log.get_entry_id(log.last_index), (request.last_term, request.last_index)
        if request.is_pre_vote:
            if request.term >= member.term:
                self.record_departure(sender, "no_quorum", self._step_ns)
            self._answer_pre_vote(sender, request, is_leading)
            if not (is_leading or self.has_live_leader()):
                self.extender.offer_entries(sender, candidate_log, request.commit_index)
        elif (sender, request) in (self._undelivered_grant, self._delivered_grant):
            if self._undelivered_grant is None:
                self._send_reply(sender, request, request.term == member.term)
        elif self._is_eligible(request, is_leading) and (request.term > member.term or log.vote.candidate is None):
            # A vote is never repeated, even for the same name: that candidate may be a new incarnation.
            member.record_founding_vote(request)
            log.save_vote(Vote(request.term, sender))
            self._request, self._undelivered_grant = None, (sender, request)
        else:
            if request.term > member.term:
                log.save_vote(Vote(request.term))
                if candidate_log < own_log and not self._failure_count:
                    # The request has ended the leader's term, so waiting for a heartbeat is useless.
                    self._shorten_timer(self._step_ns + self._draw_rank_delay())
            elif request.term == member.term and self._is_first_candidacy():
                # The vote may be split. If either candidate wins, it does so long before the full timeout.
                self._shorten_timer(self._step_ns + self._draw_rank_delay())
            self._send_reply(sender, request, False)

    def handle_reply(self, sender: str, reply: VoteReply) -> None:
        self._voter_flags[sender] = reply.is_voter
        if self._request is None:
            return
        if reply.election_id != self._request.election_id:
            self._resume_expired_vote(sender, reply)
            return
        self._replied_ns[sender] = self._member.environment.read_clock()
        if self._request.is_pre_vote:
            self.grants.pop(sender, None)
        if reply.is_granted:
            self.grants[sender] = reply
            if (
                self._request.is_pre_vote
                and self._has_enough_grants(self.grants)
                and not self._should_yield_to_voters()
            ):
                self.start_vote()

    def _is_eligible(self, request: VoteRequest, is_leading: bool) -> bool:
        member, candidate_log = self._member, (request.last_term, request.last_index)
        return request.term >= member.term and not is_leading and member.may_lead(candidate_log)

    def _answer_pre_vote(self, candidate: str, request: VoteRequest, is_leading: bool) -> None:
        member, log = self._member, self._member.log
        # At a cold start every vote is needed, so the preferred leader can insist on an equally good log.
        has_priority = member.name == member.preferred_leader and not (member.is_voter or request.is_voter)
        has_priority &= (request.last_term, request.last_index) == log.get_entry_id(log.last_index)
        has_priority &= not request.overrides_priority
        is_refused = self.has_live_leader() or (has_priority and self._could_lead(request))
        is_granted = self._is_eligible(request, is_leading) and not is_refused
        if is_granted and not (log.jobs.is_idle or self._may_vote_from_memory()):
            self._waiting_pre_votes[candidate], is_granted = request, False
        self._send_reply(candidate, request, is_granted)

    def _answer_best_pre_vote(self) -> None:
        """Grants to all candidates that have waited for this disk would split their vote. The others ask again."""
        requests, self._waiting_pre_votes = self._waiting_pre_votes, {}
        ranking = [*self._member.membership.rank_voters(), *requests]
        name = max(
            requests, key=lambda name: (requests[name].last_term, requests[name].last_index, -ranking.index(name))
        )
        self._answer_pre_vote(name, requests[name], is_leading=False)

    def _resume_expired_vote(self, sender: str, reply: VoteReply) -> None:
        """Count a late grant, and return to its vote if that has now been won."""
        if self._expired_vote is None or not reply.is_granted:
            return
        request, grants = self._expired_vote
        if reply.election_id == request.election_id and request.term == self._member.term:
            grants[sender] = reply
            if self._has_enough_grants(grants):
                self._request, self.grants = request, grants

    def _start_pre_vote(self, now_ns: int) -> None:
        member, previous = self._member, self._request
        self._warn_of_outage(now_ns)
        self.extender.offer_entries(member.name, member.log.end, member.log.commit_index)
        if previous is not None and not previous.is_pre_vote:
            self._expired_vote = previous, self.grants
        # A retry keeps its ID, so that replies slower than the retry interval still count.
        is_retry = previous is not None and previous.is_pre_vote
        is_blocked = is_retry and member.list_missing_electors(self.grants) == [member.preferred_leader]
        is_blocked &= member.preferred_leader in self._replied_ns
        self._blocked_since_ns = min(self._blocked_since_ns, now_ns) if is_blocked else NEVER
        # On a lossy network, a majority rarely answers the same retry.
        oldest_ns = now_ns - _GRANT_LIFETIME_FACTOR * member.election_timeout_ns if is_retry else NEVER
        replied_ns = {peer: time_ns for peer, time_ns in self._replied_ns.items() if time_ns > oldest_ns}
        grants = {peer: reply for peer, reply in self.grants.items() if peer in replied_ns}
        self._send_requests(
            previous.election_id if previous and is_retry else member.generate_id(),
            is_pre_vote=True,
            overrides_priority=now_ns - self._blocked_since_ns >= _PRIORITY_FACTOR * member.election_timeout_ns,
        )
        self.grants, self._replied_ns = grants, replied_ns
        delay_ns = member.heartbeat_interval_ns + self._draw_rank_delay()
        self._deadline_ns = now_ns + (min(delay_ns, _MAX_RETRY_NS) if self._get_rank() == 0 else delay_ns)
        if self._has_enough_grants(self.grants):
            self.start_vote()

    def _warn_of_outage(self, now_ns: int) -> None:
        member = self._member
        if now_ns >= max(self._diagnosis_ns, self._warning_ns) and (
            outage := describe_group_outage(member.voters, self._voter_flags | {member.name: member.is_voter})
        ):
            _logger.warning("%s has no leader: %s", member.name, outage)
            self._warning_ns = now_ns + _WARNING_INTERVAL_NS
        if self._diagnosis_ns == NEVER or now_ns >= self._diagnosis_ns:
            self._diagnosis_ns, self._voter_flags = now_ns + _DIAGNOSIS_NS, {}

    def _send_requests(self, election_id: int, is_pre_vote: bool, overrides_priority: bool = False) -> None:
        member, log = self._member, self._member.log
        last_term = log.get_term(log.last_index)
        self._request = VoteRequest(
            member.term,
            election_id,
            is_pre_vote,
            member.is_voter,
            last_term,
            log.last_index,
            overrides_priority,
            log.commit_index,
            member.get_founding_end(),
            member_commit_ns=member.get_member_commit_time(),
        )
        self.grants, self._replied_ns = {}, {}
        self._resend_ns = member.environment.read_clock() + member.resend_interval_ns
        for peer in member.list_missing_electors(()):
            member.send(peer, self._request)

    def _resend_requests(self, now_ns: int) -> int:
        """Ask the silent peers again, so that a lost message costs no backoff. Return the next time."""
        member, request = self._member, self._request
        if request is None:
            return NEVER
        if now_ns >= self._resend_ns:
            self._resend_ns = now_ns + member.resend_interval_ns
            for peer in member.list_missing_electors(self._replied_ns):
                member.send(peer, request)
        return self._resend_ns

    def _is_first_candidacy(self) -> bool:
        return self._request is not None and not self._request.is_pre_vote and self._failure_count == 1

    def _shorten_timer(self, delay_ns: int) -> None:
        self._deadline_ns = min(self._deadline_ns, self._member.environment.read_clock() + delay_ns)

    def _has_enough_grants(self, grants: dict[str, VoteReply]) -> bool:
        member = self._member
        assert self._request is not None
        usable_names = [name for name, reply in grants.items() if reply.is_disk_usable]
        if not member.has_quorum(usable_names if self._may_vote_from_memory() else [member.name, *usable_names]):
            return False
        copies = {name: reply.copy for name, reply in grants.items()} | {
            member.name: member.describe_copy(self._request)
        }
        return member.has_won_election(copies, [member.name, *_list_usable_voters(grants)])

    def _could_lead(self, request: VoteRequest) -> bool:
        """Return whether this replica can store its vote, and has lost no entry that the candidate lacks."""
        member = self._member
        return not (member.describe_copy(request).shows_more_than(member.log.end) or self._may_vote_from_memory())

    def _may_vote_from_memory(self) -> bool:
        """A unanimous election must not wait for a disk that rejects writes. A majority still stores its votes."""
        return self._member.log.jobs.is_blocked

    def _should_yield_to_voters(self) -> bool:
        """A non-voter needs every vote, so one slow disk fails each of its elections. Voters need only a majority."""
        voters = _list_usable_voters(self.grants)
        return not self._member.is_voter and self._failure_count > 0 and self._member.has_quorum(voters)

    def _deliver_grant(self, now_ns: int) -> None:
        if self._undelivered_grant is not None:
            (candidate, request), self._undelivered_grant = self._undelivered_grant, None
            if request.term == self._member.term:
                self._delivered_grant = candidate, request
                self._waiting_pre_votes.pop(candidate, None)
                self._send_reply(candidate, request, True)
                self._restart_vote_timer(now_ns)

    def _restart_vote_timer(self, now_ns: int) -> None:
        """Wait longer after each election without a winner, so that slow disks and networks still elect one."""
        self._deadline_ns = now_ns + (self._draw_timeout() << min(self._failure_count, _MAX_BACKOFF_EXPONENT))
        self._failure_count += 1

    def _send_reply(self, candidate: str, request: VoteRequest, is_granted: bool) -> None:
        member = self._member
        times_ns = member.clock.read_time(), member.environment.read_wall_clock()
        reply = VoteReply(
            member.term,
            request.election_id,
            is_granted,
            member.is_voter,
            member.incarnation,
            *times_ns,
            not self._may_vote_from_memory() and (request.is_pre_vote or member.log.is_vote_durable),
            member.describe_copy(request),
            member.clock.origin_term,
        )
        member.send(candidate, reply)

    def _draw_timeout(self, leader: str | None = None) -> int:
        return self._member.election_timeout_ns + self._draw_rank_delay(leader)

    def _draw_rank_delay(self, leader: str | None = None) -> int:
        return self._get_rank(leader) * self._step_ns + self._member.environment.random.randrange(
            self._step_ns // 4 + 1
        )

    def _get_rank(self, leader: str | None = None) -> int:
        """Timeouts increase with rank, to avoid split votes.

        A replica that is not among the voters is last. It may hold the only log that a unanimous election accepts.
        """
        own_name = self._member.name
        ranking = [name for name in self._member.membership.rank_voters() if name != leader or name == own_name]
        return [*ranking, own_name].index(own_name)


def _list_usable_voters(grants: dict[str, VoteReply]) -> list[str]:
    """A vote that is only in memory counts only in a unanimous election, because a restart forgets it."""
    return [name for name, reply in grants.items() if reply.is_voter and reply.is_disk_usable]
