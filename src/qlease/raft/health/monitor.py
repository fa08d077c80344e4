"""Exchanges the replicas' health, and lets the follower that `choose_leader` names take over.

A healthy group exchanges nothing. A replica that sees a symptom starts a *survey*, in which all voters query each
other at the heartbeat interval. The chosen follower acts, because a slow leader's messages wait behind its appends.
"""

import logging
from collections.abc import Callable
from typing import Final

from qlease.model.time_units import SECOND
from qlease.raft.health.choice import ELECTION_CAUSES, MIN_SPEEDUP, Choice, ElectionCause, Reason, choose_leader
from qlease.raft.member import BULK_STALL_FACTOR, Member
from qlease.raft.messages import Append, Health, HealthQuery, HealthReply, TransferRequest
from qlease.storage.job_queue import NEVER

# In election timeouts: the length of a survey, and the time between two for a symptom that stops no commit.
SURVEY_FACTOR: Final = 4
RETRY_FACTOR: Final = 20
# A loaded leader sees its disk's completions late, and a new one has a backlog. Its successor would inherit both, so it
# is replaced for those only after this many election timeouts. Other slow commits cannot wait, because pairs would be
# late; see journal/load-and-elections.md.
_LOADED_CHOICE_FACTOR: Final = 10
# A slow leader is remembered for this many election timeouts. A preferred one that leads for less has failed again.
_MEMORY_FACTOR: Final = 400
_MAX_BACKOFF_EXPONENT: Final = 10
# The least for a leader that kept stalling until it was replaced. As a follower it stalls less, and so looks healthy.
_STALLING_BACKOFF_EXPONENT: Final = 5
# A probe may open a connection, and hundreds of those stall a slow host for seconds; see journal/catalog-failover.md.
MAX_SUSPECT_COUNT: Final = 8

_logger = logging.getLogger(__name__)


class _Link:
    """One query to a peer is open at a time. It is repeated with its first time, so a loss counts as a delay."""

    def __init__(self) -> None:
        self.health: Health | None = None
        self.query_ns = NEVER
        self.round_trip_ns = self.replied_ns = 0


class HealthMonitor:
    """`probed_nodes` has whether each dependency under suspicion has answered. A service probes the others."""

    def __init__(self, member: Member, start_vote: Callable[[ElectionCause], None]) -> None:
        self.probed_nodes: dict[str, bool] = {}
        self._member = member
        self._start_vote = start_vote
        self._links: dict[str, _Link] = {}
        self._leader: str | None = None
        self._leader_changed_ns = 0
        self._is_candidate = self._is_padding_open = False
        # The end of the survey, and the time until which this replica asks the others to take part.
        self._survey_end_ns = self._request_end_ns = self._query_due_ns = 0
        self._storage_lag_start_ns = self._chosen_since_ns = NEVER
        # Of the leader's last append: when it arrived, how late, and the extension of the timeout that it asked for.
        self._append_ns = self._append_delay_ns = self._grace_ns = 0
        # Since when every append has been late, and the bytes that have arrived meanwhile.
        self._late_since_ns, self._late_byte_count = NEVER, 0
        self._candidacy_due_ns = self._preference_due_ns = self._preferred_survey_end_ns = 0
        # The exponent of this replica's backoff from taking over as the preferred leader, and when it last did.
        self._preference_count, self._preferred_ns = 0, -NEVER
        # Why it has asked for a transfer at `_preferred_ns`, and whether this process has led and been replaced.
        self._transfer_reason, self._has_led = Reason.PREFERENCE, False
        # By leader that this replica has replaced for slow commits: how often, and until when that counts.
        self._slow_leaders: dict[str, tuple[int, int]] = {}

    @property
    def is_surveying(self) -> bool:
        return self._member.environment.read_clock() < self._survey_end_ns

    def get_transfer_cause(self) -> ElectionCause:
        """Return why the leader hands over to this replica."""
        is_requested = self._member.environment.read_clock() - self._preferred_ns < self._member.election_timeout_ns
        return ELECTION_CAUSES[self._transfer_reason] if is_requested else "transfer"

    def request_survey(self) -> None:
        self._request_end_ns = self._member.environment.read_clock() + SURVEY_FACTOR * self._member.election_timeout_ns
        self._extend_survey(self._request_end_ns)

    def record_append(self, append: Append, byte_count: int) -> None:
        """Call this after the log clock has followed `append`."""
        member, self._append_ns = self._member, self._member.environment.read_clock()
        self._append_delay_ns, self._grace_ns = (member.clock.read_time() or 0) - append.log_time_ns, append.grace_ns
        if self._append_delay_ns <= member.heartbeat_interval_ns:
            self._late_since_ns, self._late_byte_count = NEVER, 0
        elif self._late_since_ns == NEVER:
            self._late_since_ns = self._append_ns
        else:
            self._late_byte_count += byte_count

    def record_partial_message(self, peer: str) -> None:
        """The bytes of a long message count as contact. Its delay shows when it has arrived."""
        if peer in self._links:
            self._links[peer].query_ns = NEVER

    def handle_query(self, sender: str, query: HealthQuery) -> None:
        member, now_ns = self._member, self._member.environment.read_clock()
        if query.is_requesting:
            self._extend_survey(now_ns + member.election_timeout_ns)
        member.send(sender, HealthReply(member.term, query.sent_ns, self._measure_health(now_ns)))

    def handle_reply(self, sender: str, reply: HealthReply) -> None:
        link, now_ns = self._links.get(sender), self._member.environment.read_clock()
        if link is None:
            return
        link.health, link.replied_ns = reply.health, now_ns
        if reply.sent_ns == link.query_ns:
            link.round_trip_ns, link.query_ns = now_ns - link.query_ns, NEVER
        for node, is_reached in reply.health.probed_nodes.items():
            if not is_reached:
                self.probed_nodes.setdefault(node, False)

    def advance(self, now_ns: int, leader: str | None, is_current: bool, commit_wait_ns: int) -> int:
        """`is_current` is whether this replica follows `leader` and could serve at once."""
        member, log, timeout_ns = self._member, self._member.log, self._member.election_timeout_ns
        is_lagging = log.durable_index < log.commit_index
        self._storage_lag_start_ns = min(self._storage_lag_start_ns, now_ns) if is_lagging else NEVER
        if leader != self._leader:
            self._change_leader(leader, now_ns)
        # A grace beyond that for load announces one long step, such as a snapshot.
        self._is_candidate = is_current and member.is_voter and self._grace_ns <= member.max_load_grace_ns
        self._is_candidate &= now_ns >= self._candidacy_due_ns
        if leader == member.name:
            symptom_ns = max(commit_wait_ns, self._measure_storage_lag_ns(now_ns))
        else:
            symptom_ns = 0 if leader is None else max(now_ns - self._append_ns, self._append_delay_ns)
        if symptom_ns > timeout_ns:
            self.request_survey()
        # Under load a change of leader stops every run, and a host that has lost the leadership may lose it again. A
        # restarted replica still returns, because the leaders of several groups would otherwise collect on one host.
        is_return_postponed = self._has_led and member.load.is_loaded(now_ns)
        if not is_current or member.name != member.preferred_leader or is_return_postponed:
            self._delay_preference(now_ns)
        elif now_ns >= self._preference_due_ns:
            self._delay_preference(now_ns)
            self._preferred_survey_end_ns = now_ns + SURVEY_FACTOR * timeout_ns
            self.request_survey()
        if now_ns >= self._survey_end_ns:
            # A leader's grace may postpone every other timer beyond its silence.
            return NEVER if leader in (None, member.name) else self._append_ns + timeout_ns + 1
        if now_ns >= self._query_due_ns:
            if now_ns - self._query_due_ns > timeout_ns // 2:
                # The measurements include a stall of this process.
                self._chosen_since_ns = NEVER
            self._query_due_ns = now_ns + member.heartbeat_interval_ns
            self._send_queries(now_ns, self._evaluate_choice(now_ns))
        return self._query_due_ns

    def _change_leader(self, leader: str | None, now_ns: int) -> None:
        member = self._member
        if self._leader == member.name:
            self._has_led = True
            has_lasted = now_ns - self._preferred_ns > _MEMORY_FACTOR * member.election_timeout_ns
            self._preference_count = 0 if has_lasted else min(self._preference_count + 1, _MAX_BACKOFF_EXPONENT)
            if member.stalls.compute_grace_ns(now_ns):
                self._preference_count = max(self._preference_count, _STALLING_BACKOFF_EXPONENT)
        self._leader, self._leader_changed_ns, self._chosen_since_ns, self._links = leader, now_ns, NEVER, {}

    def _delay_preference(self, now_ns: int) -> None:
        self._preference_due_ns = now_ns + (RETRY_FACTOR * self._member.election_timeout_ns << self._preference_count)

    def _extend_survey(self, end_ns: int) -> None:
        """A new survey keeps only the latest unreachable dependencies, which prevent a cycle among the replicas."""
        if not self.is_surveying:
            nodes = [node for node, is_reached in self.probed_nodes.items() if not is_reached]
            self.probed_nodes = dict.fromkeys(nodes[-MAX_SUSPECT_COUNT:], False)
            self._links, self._chosen_since_ns = {}, NEVER
        self._survey_end_ns = max(self._survey_end_ns, end_ns)

    def _measure_storage_lag_ns(self, now_ns: int) -> int:
        """Return for how long the log has lacked a committed entry. Records and snapshots may wait much longer."""
        storage = self._member.storage
        bulk_wait_ns = (now_ns - storage.bulk_jobs.waiting_since_ns) // BULK_STALL_FACTOR
        return NEVER if storage.log.jobs.is_blocked else max(now_ns - self._storage_lag_start_ns, bulk_wait_ns, 0)

    def _measure_health(self, now_ns: int) -> Health:
        member = self._member
        delays_ns = {peer: max(link.round_trip_ns, now_ns - link.query_ns) for peer, link in self._links.items()}
        if self._leader not in (None, member.name):
            delays_ns[self._leader] = max(delays_ns.get(self._leader, 0), self._append_delay_ns)
        return Health(
            self._is_candidate and member.name in member.membership.list_target(),
            member.log.jobs.measure_latency_ns(now_ns) if member.is_voter else NEVER,
            self._measure_storage_lag_ns(now_ns),
            member.compute_stall_grace_ns(),
            delays_ns,
            self.probed_nodes,
            [name for name, (_, end_ns) in self._slow_leaders.items() if end_ns > now_ns],
            self._measure_late_rate(),
        )

    def _measure_late_rate(self) -> int:
        duration_ns = self._append_ns - self._late_since_ns
        return self._late_byte_count * SECOND // duration_ns if duration_ns > 0 else 0

    def _evaluate_choice(self, now_ns: int) -> int:
        """Take over after having been the choice for long enough. Return the padding for the next queries."""
        member, leader, timeout_ns = self._member, self._leader, self._member.election_timeout_ns
        choice = self._choose_leader(leader, now_ns) if leader is not None and self._is_candidate else None
        if leader is None or choice is None or choice.reason is None or choice.name != member.name:
            if self._is_padding_open:
                # The link is no faster than the leader's, and another trial would delay the replies to that.
                self._candidacy_due_ns = now_ns + RETRY_FACTOR * timeout_ns
            self._chosen_since_ns, self._is_padding_open = NEVER, False
        elif self._chosen_since_ns == NEVER:
            padding_bytes = self._compute_padding()
            self._chosen_since_ns, self._is_padding_open = now_ns, padding_bytes > 0
            return padding_bytes
        elif now_ns - self._chosen_since_ns > self._compute_choice_duration_ns(leader, choice.reason, now_ns):
            self._chosen_since_ns, self._is_padding_open = NEVER, False
            self._take_over(leader, choice.reason, now_ns)
        return 0

    def _compute_choice_duration_ns(self, leader: str, reason: Reason, now_ns: int) -> int:
        """Return for how long this replica must have been the choice before it takes over."""
        member, health = self._member, self._links[leader].health if leader in self._links else None
        is_slow_disk = reason is Reason.DISK and health is not None and health.storage_lag_ns < NEVER
        is_catching_up = now_ns - self._leader_changed_ns < _LOADED_CHOICE_FACTOR * member.election_timeout_ns
        is_busy = self._grace_ns > 0 and member.load.is_loaded(now_ns) and (is_slow_disk or is_catching_up)
        return member.election_timeout_ns * (_LOADED_CHOICE_FACTOR if is_busy else 1)

    def _choose_leader(self, leader: str, now_ns: int) -> Choice:
        member, oldest_ns = self._member, now_ns - self._member.election_timeout_ns
        health = {
            peer: link.health
            for peer, link in self._links.items()
            if link.health is not None and (link.replied_ns >= oldest_ns or peer == leader)
        }
        health[member.name] = self._measure_health(now_ns)
        preferred = member.preferred_leader if now_ns < self._preferred_survey_end_ns else None
        return choose_leader(health, member.membership.rank_voters(), leader, preferred, member.election_timeout_ns)

    def _compute_padding(self) -> int:
        """A link that is as saturated as the leader's needs `MIN_SPEEDUP` election timeouts for this many bytes.

        The peers' rates count too, because congestion can spare this replica's appends.
        """
        peer_rates = (link.health.late_bytes_per_second for link in self._links.values() if link.health is not None)
        rate = max([self._measure_late_rate(), *peer_rates])
        return min(rate * MIN_SPEEDUP * self._member.election_timeout_ns // SECOND, self._member.limits.message_bytes)

    def _take_over(self, leader: str, reason: Reason, now_ns: int) -> None:
        """A transfer of leadership needs a commit, so slow commits are answered with an election."""
        member = self._member
        _logger.info("%s takes over, because %s %s", member.name, leader, reason.value)
        if reason is Reason.COMMITS:
            count = min(self._slow_leaders.get(leader, (-1, 0))[0] + 1, _MAX_BACKOFF_EXPONENT)
            self._slow_leaders[leader] = count, now_ns + (_MEMORY_FACTOR * member.election_timeout_ns << count)
            self._start_vote(ELECTION_CAUSES[reason])
        else:
            self._preferred_ns, self._transfer_reason = now_ns, reason
            member.send(leader, TransferRequest(member.term))

    def _send_queries(self, now_ns: int, padding_bytes: int) -> None:
        member = self._member
        for peer in member.voters:
            if peer != member.name:
                link = self._links.setdefault(peer, _Link())
                padding = bytes(0 if peer == self._leader else padding_bytes)
                # A padded query gets a new time, so that the reply to an earlier one does not end its measurement.
                link.query_ns = now_ns if padding else min(link.query_ns, now_ns)
                member.send(peer, HealthQuery(member.term, link.query_ns, now_ns < self._request_end_ns, padding))
