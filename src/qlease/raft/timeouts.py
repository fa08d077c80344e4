"""Changes the timeouts of a running replica."""

from qlease.raft.member import Member


def set_election_timeout(member: Member, timeout_ns: int) -> None:
    """A timer that has started keeps its deadline."""
    member.election_timeout_ns, member.heartbeat_interval_ns = timeout_ns, timeout_ns // 5
