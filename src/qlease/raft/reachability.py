"""Moves leadership away from a replica that reaches its peers but not the nodes that the service depends on."""

import zlib
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, Final, Protocol

import msgspec

from qlease.model.errors import QleaseError
from qlease.raft.replica import Replica
from qlease.runtime.rpc.client import RequestClient

# Durations as multiples of the election timeout.
_PROBE_TIMEOUT_FACTOR: Final = 1
_PEER_TIMEOUT_FACTOR: Final = 2
_CHECK_INTERVAL_FACTOR: Final = 1
_SURVEY_INTERVAL_FACTOR: Final = 4
_SUSPICION_FACTOR: Final = 20
# A probe may open a connection, and hundreds of those stall a slow host for seconds; see journal/catalog-failover.md.
MAX_SUSPECT_COUNT: Final = 8
FIXED_SAMPLE_SIZE: Final = 48
_RECENT_SUSPECT_COUNT: Final = 24


class CountReachable(msgspec.Struct, frozen=True, tag=True):
    """Answered by any replica -> int: how many of `nodes` answer its probes."""

    nodes: list[str]


class Dependent(Protocol):
    def get_probe_requests(self) -> Mapping[str, object]:
        """Return, for each node that a leader must reach, a request that the node answers."""

    def list_suspect_nodes(self) -> list[str]:
        """Return the dependencies that this leader needs now and does not hear from."""


class ReachabilityMonitor:
    """Hands over only to a replica that reaches more dependencies, so a dead node or a static cut causes no cycle.

    A survey first covers some suspect nodes. Only if a follower did better on those, it covers the *sample*: a fixed
    subset of the dependencies, and the suspects of recent surveys. A replica that took part in a survey returns
    leadership to the preferred leader only once that reaches as many as it does.
    """

    def __init__(self, replica: Replica, service: Dependent) -> None:
        self.client = RequestClient(replica.environment)
        self._replica = replica
        self._service = service
        self._check_due_ns = self._suspicion_end_ns = 0
        self._is_surveying = False
        names = sorted(service.get_probe_requests(), key=lambda name: zlib.crc32(name.encode()))
        self._fixed_sample = names[:FIXED_SAMPLE_SIZE]
        self._recent_suspects: deque[str] = deque(maxlen=_RECENT_SUSPECT_COUNT)

    def advance(self) -> int:
        replica = self._replica
        if not replica.is_leader or self._is_surveying:
            return self.client.advance()
        if replica.environment.read_clock() >= self._check_due_ns:
            self._delay_check(_CHECK_INTERVAL_FACTOR)
            if suspects := self._list_suspects():
                nodes = replica.environment.random.sample(suspects, min(len(suspects), MAX_SUSPECT_COUNT))
                self._start_survey(replica.peers, nodes, self._confirm_successors)
            elif replica.is_preference_suspended and replica.preferred_leader in replica.peers:
                # The sample is probed only if the preferred leader answers.
                self._start_survey([replica.preferred_leader], [], self._confirm_successors)
        return min(self.client.advance(), self._check_due_ns)

    def count_reachable(self, nodes: list[str], callback: Callable[[int], None]) -> None:
        """Probe `nodes`, and pass the number that answer to `callback`."""
        self._replica.is_preference_suspended = True
        requests = self._service.get_probe_requests()
        names, sample = [name for name in nodes if name in requests], self._list_sample()
        self._recent_suspects += (name for name in names if name not in sample)
        collect = _collect_results(names, lambda results: callback(len(results)))
        timeout_ns = _PROBE_TIMEOUT_FACTOR * self._replica.election_timeout_ns
        for name in names:
            self.client.call([name], requests[name], Any, partial(collect, name), timeout_ns)

    def record_forwarded_request(self) -> None:
        """A caller cannot reach this leader, so its dependencies are suspects even if it needs none of them now."""
        replica = self._replica
        self._suspicion_end_ns = replica.environment.read_clock() + _SUSPICION_FACTOR * replica.election_timeout_ns

    def _list_suspects(self) -> list[str]:
        is_suspicious = self._replica.environment.read_clock() < self._suspicion_end_ns
        return self._service.list_suspect_nodes() or (self._fixed_sample if is_suspicious else [])

    def _list_sample(self) -> list[str]:
        return [*self._fixed_sample, *self._recent_suspects]

    def _delay_check(self, factor: int) -> None:
        self._check_due_ns = self._replica.environment.read_clock() + factor * self._replica.election_timeout_ns

    def _start_survey(self, peers: Sequence[str], nodes: list[str], callback: Callable[[dict[str, int]], None]) -> None:
        """Pass to `callback`, for each of `peers` that answers, how many more of `nodes` it reaches than this one."""
        replica, term = self._replica, self._replica.term

        def finish_survey(counts: dict[str, int]) -> None:
            self._is_surveying = False
            self._delay_check(_SURVEY_INTERVAL_FACTOR)
            own_count = counts.pop(replica.name)
            if replica.is_leader and replica.term == term:
                callback({peer: count - own_count for peer, count in counts.items()})

        self._is_surveying = True
        collect = _collect_results([replica.name, *peers], finish_survey)
        timeout_ns = _PEER_TIMEOUT_FACTOR * replica.election_timeout_ns
        for peer in peers:
            self.client.call([peer], CountReachable(nodes), int, partial(collect, peer), timeout_ns)
        self.count_reachable(nodes, partial(collect, replica.name))

    def _confirm_successors(self, gains: dict[str, int]) -> None:
        if candidates := [peer for peer, gain in gains.items() if gain > 0]:
            self._start_survey(candidates, self._list_sample(), self._hand_over)
        elif self._replica.preferred_leader in gains:
            self._start_survey([self._replica.preferred_leader], self._list_sample(), self._restore_preference)

    def _hand_over(self, gains: dict[str, int]) -> None:
        for peer in sorted(gains, key=gains.__getitem__, reverse=True):
            if gains[peer] > 0 and self._list_suspects() and self._replica.transfer_leadership(peer):
                return

    def _restore_preference(self, gains: dict[str, int]) -> None:
        if any(gain >= 0 for gain in gains.values()):
            self._replica.is_preference_suspended = False


def _collect_results(names: Sequence[str], callback: Callable[[dict[str, Any]], None]) -> Callable[[str, Any], None]:
    """Return a function that takes one result for each of `names`, then passes the successful ones to `callback`."""
    results: dict[str, Any] = {}

    def add_result(name: str, result: Any) -> None:
        results[name] = result
        if len(results) == len(names):
            callback({key: value for key, value in results.items() if not isinstance(value, QleaseError)})

    if not names:
        callback({})
    return add_result
