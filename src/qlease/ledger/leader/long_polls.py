"""Requests that a shard's leader holds until something changes."""

import heapq
from collections.abc import Callable, Hashable
from typing import NamedTuple

from qlease.runtime.rpc.requests import Reply
from qlease.storage.job_queue import NEVER

_RequestKey = tuple[str, int]


class _Poll(NamedTuple):
    reply: Reply
    topic: Hashable
    answer: Callable[[], None]


class _Topic(NamedTuple):
    is_ready: Callable[[], bool]
    ranks: dict[_RequestKey, float]


class LongPolls:
    """Polls of one *topic* wait for the same condition, so a check takes time for each topic and not for each poll."""

    def __init__(self) -> None:
        self._polls: dict[_RequestKey, _Poll] = {}
        self._topics: dict[Hashable, _Topic] = {}
        self._deadlines: list[tuple[int, _RequestKey]] = []

    def __len__(self) -> int:
        return len(self._polls)

    def is_held(self, reply: Reply) -> bool:
        """Return whether `reply` is that of a held poll, or of its retransmission."""
        return (reply.sender, reply.request_id) in self._polls

    def list_replies(self) -> list[Reply]:
        return [poll.reply for poll in self._polls.values()]

    def add_poll(
        self,
        reply: Reply,
        topic: Hashable,
        is_ready: Callable[[], bool],
        answer: Callable[[], None],
        deadline_ns: int,
        rank: float = 0.0,
    ) -> None:
        """Call `answer` once `is_ready()` holds, or at `deadline_ns`. Within a topic, the lowest `rank` goes first."""
        key = (reply.sender, reply.request_id)
        self._polls[key] = _Poll(reply, topic, answer)
        self._topics.setdefault(topic, _Topic(is_ready, {})).ranks[key] = rank
        heapq.heappush(self._deadlines, (deadline_ns, key))

    def answer_ready_polls(self) -> None:
        for topic in [topic for topic in self._topics.values() if topic.is_ready()]:
            for key in sorted(topic.ranks, key=topic.ranks.__getitem__):
                # An answer may consume what the other polls of its topic wait for.
                if topic.is_ready():
                    self._answer_poll(key)

    def answer_expired_polls(self, now_ns: int) -> int:
        """Return the next deadline."""
        deadlines = self._deadlines
        while deadlines and (deadlines[0][0] <= now_ns or deadlines[0][1] not in self._polls):
            if (key := heapq.heappop(deadlines)[1]) in self._polls:
                self._answer_poll(key)
        return deadlines[0][0] if deadlines else NEVER

    def discard_polls(self, sender: str) -> None:
        for key in [key for key in self._polls if key[0] == sender]:
            self._remove_poll(key)

    def _answer_poll(self, key: _RequestKey) -> None:
        self._remove_poll(key).answer()

    def _remove_poll(self, key: _RequestKey) -> _Poll:
        poll = self._polls.pop(key)
        ranks = self._topics[poll.topic].ranks
        del ranks[key]
        if not ranks:
            del self._topics[poll.topic]
        return poll
