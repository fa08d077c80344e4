"""The server side of a client's search for a leader."""

from collections import OrderedDict
from collections.abc import Callable
from typing import Final

from qlease.model.time_units import SECOND
from qlease.runtime.rpc.requests import Reply

# This exceeds the interval between the probes of one search.
_SEARCH_LIFETIME_NS: Final = 3 * SECOND


class LeaderSearches:
    """The recent probes of a node that does not lead. It answers them again once it does, so clients probe rarely."""

    def __init__(self, read_clock: Callable[[], int]) -> None:
        self._read_clock = read_clock
        # By sender and request ID, the reply and the time at which it expires, oldest first.
        self._probes: OrderedDict[tuple[str, int], tuple[Reply, int]] = OrderedDict()

    def add_probe(self, reply: Reply) -> None:
        self._remove_expired()
        self._probes[key := (reply.sender, reply.request_id)] = reply, self._read_clock() + _SEARCH_LIFETIME_NS
        self._probes.move_to_end(key)

    def announce_leader(self, build_status: Callable[[], object]) -> None:
        self._remove_expired()
        if self._probes:
            status = build_status()
            for reply, _ in self._probes.values():
                reply.send(status)
            self._probes.clear()

    def _remove_expired(self) -> None:
        now_ns = self._read_clock()
        while self._probes and next(iter(self._probes.values()))[1] <= now_ns:
            self._probes.popitem(last=False)
