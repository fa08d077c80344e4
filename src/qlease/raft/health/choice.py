"""Chooses the replica that should lead. This is the only rule that replaces a leader that still has a majority."""

import enum
import math
from collections.abc import Mapping, Sequence
from typing import Final, Literal, NamedTuple

from qlease.protocol.quorum import count_majority, is_majority
from qlease.raft.messages import Health
from qlease.storage.job_queue import NEVER

# A latency is clearly better than another that exceeds this multiple of it by more than the election timeout.
MIN_SPEEDUP: Final = 4

# docs/consensus.md explains each.
ElectionCause = Literal[
    "start", "silence", "disconnection", "no_quorum", "slow_commits", "reach", "disk", "preference", "transfer"
]


class Reason(enum.Enum):
    """The criteria, from the most important. Each value describes the leader."""

    COMMITS = "commits slowly"
    REACH = "reaches fewer nodes"
    DISK = "has a slow or failing disk"
    PREFERENCE = "is not the preferred leader"


ELECTION_CAUSES: Final[dict[Reason, ElectionCause]] = {
    Reason.COMMITS: "slow_commits",
    Reason.REACH: "reach",
    Reason.DISK: "disk",
    Reason.PREFERENCE: "preference",
}


class Choice(NamedTuple):
    """Without a `reason`, `name` is the present leader."""

    name: str
    reason: Reason | None = None


class _Score(NamedTuple):
    """`storage_ns` is at least `commit_ns`, so that a disk counts only if it is slower than the commits."""

    commit_ns: int
    missed_count: int
    storage_ns: int


def choose_leader(
    health: Mapping[str, Health], voters: Sequence[str], leader: str, preferred_leader: str | None, timeout_ns: int
) -> Choice:
    """Return the best replica that is clearly better than `leader`, or else `leader`.

    `voters` are in the order in which they campaign, which breaks ties. `timeout_ns` is the election timeout. What is
    missing from `health` counts in favor of `leader`.
    """
    slow_names = {name for item in health.values() for name in item.slow_leaders}
    # After a majority has been slow in turn, the cause is the load or the whole network.
    max_delay_ns = timeout_ns if is_majority({leader, *slow_names}, voters) else NEVER
    leader_score = _score_leader(health, voters, leader, max_delay_ns)
    choice, best_score = Choice(leader), leader_score
    for name in voters:
        if name == leader or name not in health or not health[name].is_candidate:
            continue
        score = _score_candidate(health, voters, name, timeout_ns, name in slow_names)
        reason = _find_reason(leader_score, score, timeout_ns, name == preferred_leader)
        # Any other reason needs the leader's cooperation.
        is_possible = reason is Reason.COMMITS or health[name].delays_ns.get(leader, NEVER) <= timeout_ns
        if reason and is_possible and (not choice.reason or _find_reason(best_score, score, timeout_ns)):
            choice, best_score = Choice(name, reason), score
    assert choice.reason is None or best_score.commit_ns < NEVER, "a successor must reach a majority"
    return choice


def _score_leader(health: Mapping[str, Health], voters: Sequence[str], leader: str, max_delay_ns: int) -> _Score:
    """Its own report waits behind its appends, so each follower's measure of their link is the more recent one."""
    own_delays_ns, latencies_ns = health[leader].delays_ns if leader in health else {}, []
    for name in voters:
        item = health.get(name)
        delay_ns = own_delays_ns.get(name, 0) if item is None else item.delays_ns.get(leader, 0)
        latencies_ns.append(min(delay_ns, max_delay_ns) + (0 if item is None else item.write_ns))
    return _build_score(health, leader, sorted(latencies_ns)[count_majority(len(voters)) - 1])


def _score_candidate(
    health: Mapping[str, Health], voters: Sequence[str], name: str, timeout_ns: int, was_slow: bool
) -> _Score:
    """A follower shows no lack of bandwidth or CPU time, so one that `was_slow` as leader has `timeout_ns` more."""
    delays_ns = {**health[name].delays_ns, name: 0}
    latencies_ns = [
        delays_ns[peer] + health[peer].write_ns
        if peer in health and delays_ns.get(peer, NEVER) <= timeout_ns
        else NEVER
        for peer in voters
    ]
    # It leads only once it has stored its own vote.
    commit_ns = max(sorted(latencies_ns)[count_majority(len(voters)) - 1], health[name].write_ns)
    return _build_score(health, name, commit_ns + health[name].stall_ns + was_slow * timeout_ns)


def _build_score(health: Mapping[str, Health], name: str, commit_ns: int) -> _Score:
    if (own := health.get(name)) is None:
        return _Score(min(commit_ns, NEVER), 0, min(commit_ns, NEVER))
    nodes = {node for item in health.values() for node, is_reached in item.probed_nodes.items() if not is_reached}
    missed_count = sum(not own.probed_nodes.get(node) for node in nodes)
    return _Score(min(commit_ns, NEVER), missed_count, min(max(commit_ns, own.storage_lag_ns), NEVER))


def _find_reason(present: _Score, candidate: _Score, timeout_ns: int, is_preferred: bool = False) -> Reason | None:
    """Return the first criterion in which `candidate` is clearly better, unless it is worse in an earlier one.

    A clearly better latency has a lower grade, and a worse one a higher. So each change of leader lowers the grades in
    lexicographic order, and constant health causes no cycle.
    """

    def grade_latency(latency_ns: int) -> int:
        return int(math.log(1 + (MIN_SPEEDUP - 1) * latency_ns / timeout_ns, MIN_SPEEDUP))

    def compare_latencies(present_ns: int, candidate_ns: int) -> int:
        is_worse = grade_latency(candidate_ns) > grade_latency(present_ns)
        return -1 if is_worse else present_ns > timeout_ns + MIN_SPEEDUP * candidate_ns

    if candidate.storage_ns == NEVER:
        return None
    for reason, difference in (
        (Reason.COMMITS, compare_latencies(present.commit_ns, candidate.commit_ns)),
        (Reason.REACH, present.missed_count - candidate.missed_count),
        (Reason.DISK, compare_latencies(present.storage_ns, candidate.storage_ns)),
    ):
        if difference:
            return reason if difference > 0 else None
    return Reason.PREFERENCE if is_preferred and candidate.storage_ns <= present.storage_ns + timeout_ns // 2 else None
