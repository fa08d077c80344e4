"""Gives every replica the same users, tokens and drains after an upgrade from catalog format 1 or 2.

A snapshot of format 2 can lack changes (see `format2`), and each replica took its own. A replica that still has the
whole log replays that instead. The first leader collects its peers' states, and commits the best before it serves.
"""

import copy
import logging
from typing import Final

import msgspec

from qlease.catalog.messages import ReplayRequest, ReplayResponse, send_message
from qlease.catalog.state.administration import Administration
from qlease.catalog.state.machine import AdoptAdministration, CatalogState, encode_command
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.raft.replica import Replica
from qlease.raft.state_machine import Applier
from qlease.storage.replica_storage import Storage

RETRY_INTERVAL_NS: Final = 100 * MILLISECOND
PEER_TIMEOUT_NS: Final = 5 * SECOND

_logger = logging.getLogger(__name__)


def replay_covered_log(state: CatalogState, storage: Storage) -> None:
    """Correct `state`, which was just restored from the snapshot in `storage`, if that may lack changes."""
    if state.replay is not None and not state.replay.is_exact and (entries := storage.read_covered_entries()):
        replayed = CatalogState()
        applier = Applier(replayed, storage.records)
        for entry in entries:
            applier.apply_entry(entry)
        state.administration, state.replay = replayed.administration, replayed.replay


def build_replay_response(state: CatalogState) -> ReplayResponse | None:
    return None if state.replay is None else ReplayResponse(state.administration, state.replay.is_exact)


class UpgradeCoordinator:
    """The work of a leader whose `state` is still that of a replay."""

    def __init__(self, replica: Replica, state: CatalogState) -> None:
        response = build_replay_response(state)
        assert response is not None
        self._replica = replica
        self._state = state
        self._responses = {replica.name: response}
        self._request = ReplayRequest(replica.applied_index)
        self._due_ns = replica.environment.read_clock()
        self._deadline_ns = self._due_ns + PEER_TIMEOUT_NS
        self._has_proposed = False

    def handle_response(self, sender: str, response: ReplayResponse) -> None:
        self._responses[sender] = response

    def advance(self) -> int:
        """Ask the peers or propose the result, and return the monotonic time of the next work."""
        replica, now_ns = self._replica, self._replica.environment.read_clock()
        if self._has_proposed:
            return now_ns + PEER_TIMEOUT_NS
        exact_state = next((item.administration for item in self._responses.values() if item.is_exact), None)
        missing_peers = [peer for peer in replica.peers if peer not in self._responses]
        if exact_state is not None or not missing_peers or now_ns >= self._deadline_ns:
            self._has_proposed = True
            state = exact_state or _intersect_access([item.administration for item in self._responses.values()])
            replica.propose(encode_command(AdoptAdministration(state, self._state.credential_version)))
        elif now_ns >= self._due_ns:
            self._due_ns = now_ns + RETRY_INTERVAL_NS
            for peer in missing_peers:
                send_message(replica.environment, peer, self._request)
        return now_ns + RETRY_INTERVAL_NS


def _intersect_access(states: list[Administration]) -> Administration:
    """Return the first of `states` with every user of the others, but only the tokens and roles on which all agree."""
    result = copy.deepcopy(states[0])
    for name in sorted({name for state in states for name in state.users}):
        holders = [state for state in states if name in state.users]
        user, token_hashes = holders[0].users[name], {state.token_hashes.get(name) for state in holders}
        if len({state.users[name].role for state in holders}) > 1:
            _logger.error("the replicas disagree on the role of user %r, which is now `user`", name)
            user = msgspec.structs.replace(user, role="user")
        result.users[name] = user
        result.remove_token(name)
        if len(token_hashes) > 1:
            _logger.error("the replicas disagree on the token of user %r, which is now revoked; rotate it", name)
        elif (token_hash := token_hashes.pop()) is not None:
            result.set_token(name, token_hash)
    return result
