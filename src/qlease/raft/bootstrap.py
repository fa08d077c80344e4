"""Forms a new group from a majority. journal/restart-rule.md has the safety argument."""

from collections.abc import Callable, Collection, Mapping, Sequence

from qlease.protocol.copies import NO_ENTRY
from qlease.protocol.quorum import is_majority
from qlease.raft.messages import BeginHistory, RecoveryOrder
from qlease.raft.recovery import derive_history_id
from qlease.raft.service import ReplicaStatus
from qlease.storage.superblock import NO_HISTORY


def build_founding_orders(members: Sequence[str], founders: Mapping[str, int]) -> dict[str, RecoveryOrder]:
    """Return the orders for one group's result of `choose_founders`. Repeating them changes nothing."""
    beginning = BeginHistory(derive_history_id(list(founders.values())), NO_HISTORY, NO_ENTRY, tuple(members))
    return {name: RecoveryOrder(incarnation, NO_HISTORY, beginning) for name, incarnation in founders.items()}


def choose_founders(
    groups: Mapping[str, Sequence[str]], query_replicas: Callable[[Collection[str]], Mapping[str, ReplicaStatus]]
) -> dict[str, dict[str, int]]:
    """Return, for each group that can be decided now, the incarnations that may found it.

    A group in which an election has started has no founders. The caller must store a group's decision durably before
    it acts on it, and never ask for another: a second set of founders could start a second history.
    """
    first = query_replicas([name for members in groups.values() for name in members])
    # Only two consecutive queries prove that the replicas were in term 0 at the same time.
    second = query_replicas(list(first))
    decisions: dict[str, dict[str, int]] = {}
    for group, members in groups.items():
        founders = {
            name: second[name].incarnation
            for name in members
            if name in second and second[name].incarnation == first[name].incarnation
        }
        if any(statuses[name].term for statuses in (first, second) for name in members if name in statuses):
            decisions[group] = {}
        elif is_majority(founders, members):
            decisions[group] = founders
    return decisions
