"""Which replicas a group has, and the steps by which its leader changes them. See journal/membership.md."""

from collections.abc import Collection, Iterator, Sequence
from functools import lru_cache

from msgspec.structs import replace

from qlease.protocol.quorum import Configuration, get_failure_domain, is_majority
from qlease.storage.replica_storage import Storage


class Membership:
    """One replica's view. A configuration applies from when it is in the log, whether or not it is committed.

    `members` are those of a history that this replica has not yet heard of, and the target until `set_target`.
    """

    def __init__(self, storage: Storage, members: Sequence[str], preferred_leader: str | None) -> None:
        # The members whose disks an operator has declared to be permanently lost.
        self.lost_names: set[str] = set()
        # Whether a peer has shown that the removal of this replica is committed.
        self.is_removed = False
        # False while the target is from a cached map that may be of an abandoned history. It then only adds electors.
        self.is_target_confirmed = True
        self._storage = storage
        self._target_version = -1
        self.set_target(members, 0, preferred_leader)

    @property
    def configuration(self) -> Configuration:
        return self.get_configuration(self._storage.log.last_index)

    @property
    def committed_configuration(self) -> Configuration:
        return self.get_configuration(self._storage.log.commit_index)

    @property
    def founding_members(self) -> tuple[str, ...]:
        return self._storage.superblock.founding_members or self._target

    @property
    def preferred_leader(self) -> str | None:
        name = self._preferred_leader
        return name if name in self.configuration.voters and name in self.list_target() else None

    @property
    def has_replacement(self) -> bool:
        """Whether a member of the target replaces an earlier one, so that the group cannot be new."""
        return any(get_failure_domain(name) != name for name in self._target)

    def get_configuration(self, index: int) -> Configuration:
        stored = self._storage.log.get_configuration(index)
        if stored is not None and stored.history_id == self._storage.superblock.history_id:
            return stored
        return _build_first_configuration(self.founding_members)

    def set_target(self, members: Sequence[str], version: int, preferred_leader: str | None = None) -> None:
        """Name the voters that the group should have, in the order in which they campaign. The latest `version` counts.

        A name that one version lacks must be in no later one, unless it was in no earlier one either.
        """
        if len(set(map(get_failure_domain, members))) != len(members):
            raise ValueError(f"members {list(members)} must be in distinct failure domains")
        if preferred_leader is not None and preferred_leader not in members:
            raise ValueError(f"preferred_leader {preferred_leader!r} is not one of members {list(members)}")
        if version >= self._target_version:
            self._target, self._target_version, self._preferred_leader = tuple(members), version, preferred_leader

    def list_target(self) -> tuple[str, ...]:
        return self._list_target(self.is_target_confirmed)

    def _list_target(self, includes_map: bool) -> tuple[str, ...]:
        configuration = self.configuration
        is_map_later = includes_map and self._target_version > configuration.target_version
        names = self._target if is_map_later else configuration.target
        return tuple(name for name in names if name not in configuration.removed and name not in self.lost_names)

    def list_electorate(self) -> list[str]:
        """Return the replicas that a unanimous election compares, including the lost ones.

        The next configuration can only promote a learner or remove a member. The previous one applies again if this
        one is overwritten. The target adds the members that an old disk does not know of.
        """
        configuration = self.configuration
        names = (*configuration.members, *self.committed_configuration.members, *self._list_target(includes_map=True))
        if configuration.index > self._storage.log.commit_index:
            names += self.get_configuration(configuration.index - 1).members
        return list(dict.fromkeys(names))

    def rank_voters(self) -> tuple[str, ...]:
        """Return the voters in the order in which they campaign."""
        return _rank_voters(self.configuration.voters, self._target, self._preferred_leader)

    def plan_change(
        self, leader: str, storing_names: Collection[str], caught_up_names: Collection[str]
    ) -> Configuration | None:
        """Return the next configuration, if one is due. Its voters differ by at most one, and a majority is storing."""
        for planned in self._iterate_changes(leader, storing_names, caught_up_names):
            if is_majority(storing_names, planned.voters):
                return replace(
                    planned,
                    target=self.list_target(),
                    target_version=max(planned.target_version, self._target_version * self.is_target_confirmed),
                    history_id=self._storage.superblock.history_id,
                    index=self._storage.log.last_index + 1,
                    previous_time_ns=self._storage.log.get_position(self._storage.log.last_index).time_ns,
                )
        return None

    def _iterate_changes(
        self, leader: str, storing_names: Collection[str], caught_up_names: Collection[str]
    ) -> Iterator[Configuration]:
        """Yield the possible steps, best first. A voter stays until the learners that make up for it are voters."""
        present, target = self.configuration, self.list_target()
        if set(target) != set(present.target) or not set(target).issubset(present.members):
            dropped = tuple(name for name in present.learners if name not in target)
            learners = tuple(name for name in target if name not in present.voters)
            yield replace(present, learners=learners, removed=present.removed + dropped)
            return
        domains = list(map(get_failure_domain, present.voters))
        outgoing = (name for name in present.voters if name not in target)
        for name in sorted(outgoing, key=lambda name: (name in storing_names, name == leader)):
            if not present.learners or name in self.lost_names or domains.count(get_failure_domain(name)) > 1:
                yield replace(present, voters=_exclude(present.voters, name), removed=(*present.removed, name))
        for name in filter(caught_up_names.__contains__, present.learners):
            yield replace(present, voters=(*present.voters, name), learners=_exclude(present.learners, name))


def check_change(previous: Configuration, configuration: Configuration) -> None:
    """Assert what makes each majority of `configuration` intersect each of `previous`, and keeps names unique."""
    assert len(set(previous.voters).symmetric_difference(configuration.voters)) <= 1
    assert set(configuration.voters).issubset(previous.members), "a voter has been a learner"
    assert set(configuration.removed) == {*previous.removed, *previous.members}.difference(configuration.members)
    assert set(previous.removed).isdisjoint(configuration.members), "a member ID is used again"
    assert len(set(configuration.members)) == len(configuration.members)


def _exclude(names: tuple[str, ...], excluded_name: str) -> tuple[str, ...]:
    return tuple(name for name in names if name != excluded_name)


@lru_cache(maxsize=256)
def _build_first_configuration(members: tuple[str, ...]) -> Configuration:
    return Configuration(members, target=members)


@lru_cache(maxsize=256)
def _rank_voters(voters: tuple[str, ...], target: tuple[str, ...], preferred_leader: str | None) -> tuple[str, ...]:
    first = target.index(preferred_leader or target[0])
    return tuple(name for name in dict.fromkeys(target[first:] + target[:first] + voters) if name in voters)
