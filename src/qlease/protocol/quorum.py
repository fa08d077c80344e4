"""The members of a replica group, and which of them suffice for a decision.

Commits, elections, backups, forced recovery and the diagnosis of an outage use these rules. See journal/membership.md.
"""

import re
from collections.abc import Collection, Mapping
from functools import lru_cache
from typing import Final

import msgspec

from qlease.protocol.copies import DiskCopy, EntryId

_GENERATION_PATTERN: Final = re.compile(r"r\d+$")


class Configuration(msgspec.Struct, frozen=True, omit_defaults=True):
    """The members from the log entry at `index` on, or at index 0 those with which the history `history_id` began.

    `learners` receive the log and count toward no majority. A name is a member ID, so none in `removed` is used again.
    `target` has the voters that the group is changing to, from version `target_version` of the cluster map.
    `previous_time_ns` is the log time of the entry before `index`. Release 0.7.0 ignores it, and stores 0.
    """

    voters: tuple[str, ...]
    learners: tuple[str, ...] = ()
    removed: tuple[str, ...] = ()
    target: tuple[str, ...] = ()
    target_version: int = 0
    history_id: int = 0
    index: int = 0
    previous_time_ns: int = 0

    @property
    def members(self) -> tuple[str, ...]:
        return self.voters + self.learners


class MembershipStatus(msgspec.Struct, frozen=True):
    """Only a leader reports `unreachable` members, and `is_settled`: no election needs a member outside `target`."""

    voters: tuple[str, ...]
    learners: tuple[str, ...]
    target: tuple[str, ...]
    unreachable: tuple[str, ...] = ()
    is_settled: bool = False


def get_failure_domain(member: str) -> str:
    """Return the part of a name that a member shares with its replacements: `catalog-c2` for `catalog-c2r1`."""
    return _GENERATION_PATTERN.sub("", member)


def count_majority(voter_count: int) -> int:
    return voter_count // 2 + 1


def is_majority(names: Collection[str], voters: Collection[str]) -> bool:
    """Return whether `names` include all `voters` of a majority of failure domains.

    A member and its replacement thus share one vote, and a majority then is one both before and after the replacement.
    """
    domains = _group_by_domain(tuple(voters))
    return sum(map(set(names).issuperset, domains)) >= count_majority(len(domains))


def intersects_every_majority(names: Collection[str], voters: Collection[str]) -> bool:
    return not is_majority(set(voters).difference(names), voters)


@lru_cache(maxsize=1024)
def _group_by_domain(voters: tuple[str, ...]) -> list[set[str]]:
    domains = set(map(get_failure_domain, voters))
    return [{name for name in voters if get_failure_domain(name) == domain} for domain in domains]


def proves_complete(
    log_end: EntryId,
    copies: Mapping[str, DiskCopy],
    voters: Collection[str],
    electorate: Collection[str],
    current_names: Collection[str] = (),
) -> bool:
    """Return whether `copies` prove that the log that ends at `log_end`, with `voters`, has every acknowledged entry.

    A majority stored each such entry, so a majority must vouch for the log. A disk can be old without showing it.
    That majority must therefore be among `current_names`, whose disks are proven current, or else the whole
    `electorate` must have been compared. That has every replica that can have been a voter when the first entry that
    the log lacks was committed. While at most a minority of those is old, one of them shows the entry.
    """
    commit_index = max(copy.committed[1] for copy in copies.values())
    # An entry at a committed index is committed itself, or a commit of a later term has replaced it.
    if any(copy.lost_end[1] <= commit_index and copy.lost_end[0] > log_end[0] for copy in copies.values()):
        return False
    vouching_names = {name for name, copy in copies.items() if copy.vouches_for(log_end)}
    if copies.keys() >= set(electorate) and not any(copy.contradicts(log_end) for copy in copies.values()):
        return intersects_every_majority(vouching_names, voters)
    return is_majority(vouching_names.intersection(current_names), voters)
