"""Request routing in `ReplicatedService`."""

import msgspec

from qlease.model.errors import ConflictError, NotFoundError
from qlease.raft.service import GetReplicaStatus, ReplicaStatus, ReplicatedService
from qlease.runtime.rpc.requests import decode_response, encode_request
from tests.raft.harness import Group


class AddCommand(msgspec.Struct, tag=True):
    command: bytes


class GetCommand(msgspec.Struct, tag=True):
    index: int


class ListService(ReplicatedService):
    def __init__(self, process):
        super().__init__(process, process.group.names, process.storage, process.machine, AddCommand | GetCommand)
        self.machine, self.leadership_changes = process.machine, []

    def handle_request(self, request, reply):
        if isinstance(request, GetCommand):
            self.read(reply, lambda: self.get_command(request.index))
        elif request.command in self.machine.commands:
            raise ConflictError("duplicate command")
        else:
            self.commit(request.command, reply)

    def get_command(self, index):
        if index >= len(self.machine.commands):
            raise NotFoundError("no such command")
        return self.machine.commands[index]

    def handle_leadership_change(self, is_leader):
        self.leadership_changes.append(is_leader)


class ServiceGroup(Group):
    def create_node(self, process):
        return ListService(process)

    def call(self, name, request):
        self.deliver("client", name, encode_request(1, request))
        self.wait_until(lambda: self.client_inbox)
        return decode_response(self.client_inbox.pop())


def start_group():
    group = ServiceGroup().start()
    group.wait_for_convergence()
    return group


def test_leader_commits_reads_and_reports_errors():
    group = start_group()
    assert msgspec.msgpack.decode(group.call("a", AddCommand(b"first")).body) == 1
    assert msgspec.msgpack.decode(group.call("a", GetCommand(0)).body) == b"first"
    assert group.call("a", GetCommand(1)).error.code == "not_found"
    assert group.call("a", AddCommand(b"first")).error.code == "conflict"


def test_follower_redirects_requests_and_reports_its_status():
    group = start_group()
    response = group.call("b", GetCommand(0))
    assert (response.is_redirect, response.leader) == (True, "a")
    status = msgspec.msgpack.decode(group.call("b", GetReplicaStatus()).body, type=ReplicaStatus)
    assert (status.leader, status.term, status.is_leader, status.is_voter) == ("a", 1, False, True)


def test_deposed_leader_redirects_its_pending_requests():
    group = start_group()
    group.isolate("a")
    assert group.call("a", AddCommand(b"first")).is_redirect
    assert group["a"].node.leadership_changes == [True, False]
