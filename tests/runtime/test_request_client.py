"""The request client against scripted replicas, on a virtual clock."""

import random
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from qlease.model.errors import NotFoundError, UnavailableError
from qlease.model.time_units import MILLISECOND
from qlease.protocol.ledger_api import GetProgram
from qlease.raft.service import GetReplicaStatus, ReplicaStatus
from qlease.runtime.rpc.client import RequestClient, compute_probe_interval_ns
from qlease.runtime.rpc.requests import decode_request
from qlease.runtime.rpc.searches import LeaderSearches

REPLICAS = ("a", "b", "c")
DECODER = msgspec.msgpack.Decoder(GetProgram | GetReplicaStatus)


class ScriptedGroup:
    """The client's environment. The leader answers with its name, and never answers a long poll."""

    def __init__(self, leader, **options):
        self.name, self.random = "client", random.Random(1)
        self.time_ms, self.leader, self.term = 0, leader, 1
        self.silent_replicas = set()
        self.requests, self.results, self.leader_requests = [], [], []
        self.sent_count, self.probe_counts = 0, Counter()
        self.client = RequestClient(self, **options)
        self._searches = {name: LeaderSearches(self.read_clock) for name in REPLICAS}

    def read_clock(self):
        return self.time_ms * MILLISECOND

    def send(self, destination, payload):
        self.sent_count += 1
        self.requests.append((destination, payload))

    def call(self, program_id="1", wait_ms=0, timeout_ms=5000):
        request = GetProgram(program_id, None, wait_ms)
        return self.client.call(REPLICAS, request, str, self.results.append, timeout_ms * MILLISECOND)

    def run_for(self, duration_ms):
        due_ns = 0
        for _ in range(duration_ms):
            self.time_ms += 1
            if self.leader is not None and self.leader not in self.silent_replicas:
                self._searches[self.leader].announce_leader(lambda: self._build_status(self.leader))
            requests, self.requests = self.requests, []
            for destination, payload in requests:
                if destination not in self.silent_replicas:
                    self._serve_request(destination, payload)
            if requests or due_ns <= self.read_clock():
                due_ns = self.client.advance()

    def _build_status(self, name):
        return ReplicaStatus(self.leader, self.term, name == self.leader, True, 0, 0)

    def _serve_request(self, name, payload):
        server = SimpleNamespace(send=lambda _, response: self.client.handle_message(name, response))
        request, reply = decode_request(server, self.name, payload, DECODER)
        if isinstance(request, GetReplicaStatus):
            self.probe_counts[name] += 1
            reply.send(self._build_status(name))
            if name != self.leader:
                self._searches[name].add_probe(reply)
        elif name != self.leader:
            reply.redirect(self.leader)
        elif request.program_id == "missing":
            reply.fail(NotFoundError("no such program"))
        else:
            self.leader_requests.append((name, request.wait_ms))
            if not request.wait_ms:
                reply.send(name)


@pytest.mark.parametrize("leader", REPLICAS)
def test_leader_is_found_and_remembered(leader):
    group = ScriptedGroup(leader)
    group.call()
    group.run_for(5)
    group.sent_count = 0
    group.call()
    group.run_for(500)
    assert group.results == [leader, leader]
    assert group.sent_count == 1


def test_redirect_is_followed_without_a_timer():
    group = ScriptedGroup("a")
    group.call()
    group.run_for(5)
    group.leader, group.term = "c", 2
    group.call()
    group.run_for(3)
    assert group.results == ["a", "c"]


def test_long_poll_moves_from_a_paused_leader_with_its_remaining_wait():
    group = ScriptedGroup("a")
    group.call(wait_ms=3000)
    group.run_for(1000)
    group.silent_replicas.add("a")
    group.run_for(150)
    group.leader, group.term = "b", 2
    group.run_for(50)
    assert [name for name, _ in group.leader_requests] == ["a", "b"]
    assert 1800 <= group.leader_requests[1][1] <= 1850


def test_long_poll_is_resent_to_a_reelected_leader():
    group = ScriptedGroup("a")
    group.call(wait_ms=3000)
    group.run_for(500)
    group.term = 2
    group.run_for(110)
    assert [name for name, _ in group.leader_requests] == ["a", "a"]


def test_leader_is_probed_less_often_only_while_every_call_is_a_long_poll():
    group = ScriptedGroup("a", long_poll_probe_factor=2.5)
    group.call(wait_ms=3000)
    group.run_for(5)
    group.sent_count = 0
    group.run_for(1010)
    assert group.sent_count == 4
    group.silent_replicas.add("a")
    group.leader, group.term = "b", 2
    group.call()
    group.run_for(145)
    assert group.results == ["b"]


def test_lost_request_is_retried():
    group = ScriptedGroup("a")
    group.call()
    group.requests.clear()
    group.run_for(450)
    assert group.results == ["a"]


def test_call_times_out_once_and_without_a_redirect_loop():
    group = ScriptedGroup(None)
    group.call(timeout_ms=1000)
    group.run_for(999)
    assert group.results == []
    group.run_for(2000)
    assert [type(result) for result in group.results] == [UnavailableError]
    assert group.sent_count < 100


@pytest.mark.parametrize("client_count", [10, 100, 300])
def test_searches_of_all_clients_send_a_replica_under_200_probes_per_second(client_count):
    group = ScriptedGroup("a", probe_interval_ns=compute_probe_interval_ns(400, client_count))
    group.call()
    group.run_for(5)
    group.leader = None
    for _ in range(200):
        group.call(timeout_ms=30_000)
        group.run_for(100)
    assert group.probe_counts.keys() == set(REPLICAS)
    assert client_count * max(group.probe_counts.values()) / 20 < 200
    group.leader, group.term = "c", 2
    group.run_for(2)
    assert group.results == ["a"] + 200 * ["c"]


def test_error_keeps_its_type():
    group = ScriptedGroup("b")
    group.call("missing")
    group.run_for(5)
    assert [(type(error), error.message) for error in group.results] == [(NotFoundError, "no such program")]


def test_cancelled_call_has_no_callback():
    group = ScriptedGroup("a")
    group.client.cancel(group.call())
    group.run_for(6000)
    assert group.results == []
    assert group.sent_count == 1
