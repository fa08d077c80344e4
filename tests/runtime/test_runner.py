"""Socket runners on loopback, in one event loop."""

import asyncio
import contextlib
import ctypes
import os
import socket
import struct
import threading
import time

import msgspec
import pytest
import uvloop

from qlease.cluster.certificates import issue_certificates
from qlease.cluster.credentials import create_secrets, load_credentials
from qlease.cluster.directory import ClusterDirectory
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.runtime.network import peers as network
from qlease.runtime.network.connection import MAX_WRITE_BUFFER_BYTES, USER_TIMEOUT_MS
from qlease.runtime.network.framing import HEADER, encode_frame
from qlease.runtime.network.peers import NodeCredentials
from qlease.runtime.runner import SocketRunner

PLAINTEXT = NodeCredentials(b"s" * 32)
SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27


class RecordingNode:
    def __init__(self, runner):
        self.runner = runner
        self.received, self.advance_times_ns = [], []
        self.deadline_ns = 1 << 80

    def handle_message(self, sender, payload):
        if payload == b"malformed":
            msgspec.msgpack.decode(b"\xc1")
        if payload == b"defect":
            self.runner.send(sender, b"unsafe")
            raise KeyError("defect")
        self.received.append((sender, payload))

    def advance(self):
        self.advance_times_ns.append(time.monotonic_ns())
        if self.deadline_ns <= self.advance_times_ns[-1]:
            self.deadline_ns = 1 << 80
        return self.deadline_ns


class Loopback:
    def __init__(self, stack):
        self.addresses, self._stack = {}, stack

    async def start_node(self, name, credentials=PLAINTEXT, is_listening=True, has_inbox=False):
        runner = SocketRunner(name, credentials, self.addresses.get)
        self._stack.callback(runner.close)
        if has_inbox:
            runner.network.create_inbox()
        runner.start(node := RecordingNode(runner))
        if is_listening:
            self.addresses[name] = ("localhost", await runner.network.listen("127.0.0.1", 0))
        return node


def run_on_loopback(exercise_runners):
    async def run_scenario():
        with contextlib.ExitStack() as stack:
            async with asyncio.timeout(60):
                await exercise_runners(Loopback(stack))

    uvloop.run(run_scenario())


async def wait_until(condition, action=lambda: None):
    while not condition():
        action()
        await asyncio.sleep(0.005)


def create_tls_credentials(path):
    directory = ClusterDirectory(path)
    path.mkdir()
    create_secrets(directory)
    issue_certificates(directory, ["localhost"])
    return load_credentials(directory, use_tls=True)


@pytest.mark.parametrize("use_tls", [False, True])
def test_payloads_arrive_in_order_and_a_client_gets_responses(tmp_path, use_tls):
    credentials = create_tls_credentials(tmp_path / "tls") if use_tls else PLAINTEXT
    payloads = [b"x", bytes(range(256)) * 20_000, *(b"%d" % index for index in range(1000))]

    async def exercise_runners(loopback):
        server = await loopback.start_node("server", credentials)
        client = await loopback.start_node("client", credentials, is_listening=False)
        for payload in payloads:
            client.runner.send("server", payload)
        await wait_until(lambda: len(server.received) == len(payloads))
        assert server.received == [("client", payload) for payload in payloads]
        assert len(server.advance_times_ns) < len(payloads) / 4
        server.runner.send("client", b"response")
        await wait_until(lambda: client.received == [("server", b"response")])

    run_on_loopback(exercise_runners)


def test_end_of_a_peer_is_reported_after_its_last_payload():
    async def exercise_runners(loopback):
        receiver, sender = await loopback.start_node("a"), await loopback.start_node("b")
        receiver.runner.network.handle_disconnection = receiver.received.append
        sender.runner.send("a", b"payload")
        await wait_until(lambda: receiver.received)
        sender.runner.close()
        await wait_until(lambda: receiver.received == [("b", b"payload"), "b"])

    run_on_loopback(exercise_runners)


@pytest.mark.parametrize("mismatch", ["secret", "authority", "plaintext"])
def test_peer_with_other_credentials_delivers_nothing(tmp_path, mismatch):
    own, other = create_tls_credentials(tmp_path / "own"), create_tls_credentials(tmp_path / "other")
    credentials = {
        "secret": NodeCredentials(other.secret, own.server_context, own.client_context),
        "authority": NodeCredentials(own.secret, other.server_context, other.client_context),
        "plaintext": NodeCredentials(own.secret),
    }[mismatch]

    async def exercise_runners(loopback):
        receiver, sender = await loopback.start_node("a", own), await loopback.start_node("b", credentials)
        sender.runner.send("a", b"payload")
        await wait_until(lambda: sender.runner.network.dropped_write_count)
        assert receiver.received == []

    run_on_loopback(exercise_runners)


@pytest.mark.parametrize("data", [b"GET / HTTP/1.1\r\n\r\n", HEADER.pack(513), HEADER.pack(0), encode_frame(b"\xc1")])
def test_malformed_handshake_closes_only_that_connection(data):
    async def exercise_runners(loopback):
        receiver, sender = await loopback.start_node("a"), await loopback.start_node("b")
        reader, writer = await asyncio.open_connection("127.0.0.1", loopback.addresses["a"][1])
        writer.write(data)
        with contextlib.suppress(ConnectionResetError):
            assert await reader.read() == b""
        writer.close()
        sender.runner.send("a", b"valid")
        await wait_until(lambda: receiver.received == [("b", b"valid")])

    run_on_loopback(exercise_runners)


def test_malformed_payload_closes_the_connection_and_the_peer_redials(caplog):
    async def exercise_runners(loopback):
        receiver, sender = await loopback.start_node("a"), await loopback.start_node("b")
        sender.runner.send("a", b"malformed")
        await wait_until(lambda: "closed a connection" in caplog.text)
        await wait_until(lambda: receiver.received, lambda: sender.runner.send("a", b"valid"))
        assert receiver.received[0] == ("b", b"valid")

    run_on_loopback(exercise_runners)


def test_unexpected_exception_stops_the_node_before_it_sends():
    async def exercise_runners(loopback):
        receiver, sender = await loopback.start_node("a"), await loopback.start_node("b")
        sender.runner.send("a", b"defect")
        with pytest.raises(KeyError, match="defect"):
            await receiver.runner.wait_for_failure()
        await wait_until(lambda: not sender.runner.network.connections)
        assert sender.received == []

    run_on_loopback(exercise_runners)


def test_restarted_peer_is_redialed_at_its_new_address():
    async def exercise_runners(loopback):
        sender = await loopback.start_node("sender")
        for _ in range(2):
            receiver = await loopback.start_node("receiver")
            await wait_until(receiver.received.copy, lambda: sender.runner.send("receiver", b"payload"))
            (connection,) = sender.runner.network.connections
            tcp_socket = connection.transport.get_extra_info("socket")
            assert tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == USER_TIMEOUT_MS
            receiver.runner.close()

    run_on_loopback(exercise_runners)


def test_buffer_for_a_paused_peer_is_bounded_and_delivery_resumes():
    async def exercise_runners(loopback):
        receiver, sender = await loopback.start_node("a"), await loopback.start_node("b")
        await wait_until(lambda: receiver.received, lambda: sender.runner.send("a", b"first"))
        (inbound,), (outbound,) = receiver.runner.network.connections, sender.runner.network.connections
        inbound.transport.pause_reading()
        payload = bytes(1 << 20)
        for _ in range(80):
            sender.runner.send("a", payload)
            await asyncio.sleep(0)
        assert outbound.transport.get_write_buffer_size() <= MAX_WRITE_BUFFER_BYTES + 4 * len(payload)
        assert sender.runner.network.dropped_write_count > 0
        inbound.transport.resume_reading()
        await wait_until(lambda: receiver.received[-1] == ("b", b"last"), lambda: sender.runner.send("a", b"last"))

    run_on_loopback(exercise_runners)


def test_simultaneous_dials_lose_nothing_and_idle_connections_close(monkeypatch):
    monkeypatch.setattr(network, "IDLE_TIMEOUT_S", 0.3)

    async def exercise_runners(loopback):
        first, second = await loopback.start_node("a"), await loopback.start_node("b")
        first.runner.send("b", b"1")
        second.runner.send("a", b"2")
        await wait_until(lambda: first.received and second.received)
        assert (first.received, second.received) == ([("b", b"2")], [("a", b"1")])
        await wait_until(lambda: not first.runner.network.connections and not second.runner.network.connections)

    run_on_loopback(exercise_runners)


def test_keepalives_open_a_connection_that_stays_open_and_deliver_nothing(monkeypatch):
    monkeypatch.setattr(network, "IDLE_TIMEOUT_S", 0.5)

    async def exercise_runners(loopback):
        first, second = await loopback.start_node("a"), await loopback.start_node("b")
        first.runner.network.send_keepalive("b")
        await wait_until(lambda: first.runner.network.connections and second.runner.network.connections)
        connections, end_time = set(second.runner.network.connections), time.monotonic() + 1.2
        await wait_until(lambda: time.monotonic() > end_time, lambda: first.runner.network.send_keepalive("b"))
        assert second.runner.network.connections == connections
        assert first.received == second.received == []

    run_on_loopback(exercise_runners)


@pytest.mark.parametrize("coalescing_ns", [0, SECOND])
def test_send_to_self_and_deadline_both_advance_the_node(coalescing_ns):
    async def exercise_runners(loopback):
        node = await loopback.start_node("a", is_listening=False)
        node.runner.coalescing_ns = coalescing_ns
        node.deadline_ns = deadline_ns = time.monotonic_ns() + 20 * MILLISECOND
        node.runner.send("a", b"own")
        await wait_until(lambda: node.received and node.advance_times_ns[-1] >= deadline_ns)
        await asyncio.sleep(0.02)
        assert node.received == [("a", b"own")]
        assert len(node.advance_times_ns) <= 3

    run_on_loopback(exercise_runners)


def test_node_that_is_always_due_still_receives():
    async def exercise_runners(loopback):
        receiver, sender = await loopback.start_node("a"), await loopback.start_node("b")
        receiver.advance = lambda: 0
        receiver.runner.wake()
        sender.runner.send("a", b"payload")
        await wait_until(lambda: receiver.received and receiver.runner.wake_count > 100)
        assert receiver.received == [("b", b"payload")]

    run_on_loopback(exercise_runners)


@contextlib.contextmanager
def drop_inbound_packets(tcp_socket):
    """Attach the socket filter `ret #0`, so that the peer sees silence as in a partition."""
    program = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    try:
        tcp_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))
    except PermissionError:
        if os.geteuid() == 0:
            raise
        pytest.skip("this kernel lets only root attach a filter to a TCP socket")
    try:
        yield
    finally:
        with contextlib.suppress(OSError):
            tcp_socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


def test_silent_connection_is_replaced_in_both_directions():
    async def exercise_runners(loopback):
        first, second = await loopback.start_node("a"), await loopback.start_node("b")
        await wait_until(lambda: second.received, lambda: first.runner.send("b", b"before"))
        (inbound,) = second.runner.network.connections
        with drop_inbound_packets(inbound.transport.get_extra_info("socket")):
            await wait_until(lambda: ("a", b"after") in second.received, lambda: first.runner.send("b", b"after"))
            second.runner.send("a", b"response")
            await wait_until(lambda: first.received)
        assert first.received == [("b", b"response")]

    run_on_loopback(exercise_runners)


async def connect_through_inbox(sender, receiver):
    """Return the receiver's connection, which no longer reads its socket."""
    await wait_until(lambda: receiver.received, lambda: sender.runner.send(receiver.runner.name, b"first"))
    receiver.runner.send(sender.runner.name, b"after the inbox address")
    await wait_until(lambda: sender.received)
    (connection,) = receiver.runner.network.connections
    connection.transport.pause_reading()
    sender.received.clear()
    return connection


@pytest.mark.parametrize(("sender_has_inbox", "receiver_has_inbox"), [(True, True), (True, False), (False, True)])
def test_small_payloads_bypass_the_socket_only_if_both_peers_have_an_inbox(sender_has_inbox, receiver_has_inbox):
    async def exercise_runners(loopback):
        receiver = await loopback.start_node("a", has_inbox=receiver_has_inbox)
        sender = await loopback.start_node("b", has_inbox=sender_has_inbox)
        connection = await connect_through_inbox(sender, receiver)
        large, small = ("b", bytes(5000)), ("b", b"small")
        sender.runner.send("a", large[1])
        sender.runner.send("a", small[1])
        await asyncio.sleep(0.02)
        if sender_has_inbox and receiver_has_inbox:
            await wait_until(lambda: small in receiver.received)
        else:
            assert small not in receiver.received
        assert large not in receiver.received
        connection.transport.resume_reading()
        await wait_until(lambda: large in receiver.received and small in receiver.received)
        assert {payload for _, payload in receiver.received} == {b"first", large[1], small[1]}

    run_on_loopback(exercise_runners)


def test_payloads_that_overflow_an_inbox_arrive_once_through_the_socket():
    async def exercise_runners(loopback):
        receiver, sender = [await loopback.start_node(name, has_inbox=True) for name in "ab"]
        (await connect_through_inbox(sender, receiver)).transport.resume_reading()
        expected = [("b", b"%04d" % index * (1 + index % 1100)) for index in range(2000)]
        for _, payload in expected:
            sender.runner.send("a", payload)
        await wait_until(lambda: len(set(receiver.received)) > len(expected))
        assert sorted(item for item in receiver.received if item[1] != b"first") == expected

    run_on_loopback(exercise_runners)


def test_restarted_peer_gets_its_own_inbox_and_no_descriptor_leaks():
    async def exercise_runners(loopback):
        sender = await loopback.start_node("sender", has_inbox=True)
        descriptor_counts = set()
        for _ in range(3):
            receiver = await loopback.start_node("receiver", has_inbox=True)
            await connect_through_inbox(sender, receiver)
            sender.runner.send("receiver", b"payload")
            await wait_until(lambda receiver=receiver: ("sender", b"payload") in receiver.received)
            descriptor_counts.add(len(os.listdir("/proc/self/fd")))
            receiver.runner.close()
            await wait_until(lambda: not sender.runner.network.connections)
        assert len(descriptor_counts) == 1

    run_on_loopback(exercise_runners)


def test_errors_of_payloads_from_an_inbox_are_handled_like_those_from_a_socket():
    async def exercise_runners(loopback):
        receiver, first, second = [await loopback.start_node(name, has_inbox=True) for name in "abc"]
        await connect_through_inbox(first, receiver)
        first.runner.send("a", b"malformed")
        await wait_until(lambda: not receiver.runner.network.connections)
        receiver.received.clear()
        await connect_through_inbox(second, receiver)
        second.runner.send("a", b"defect")
        second.runner.send("a", b"after the defect")
        with pytest.raises(KeyError, match="defect"):
            await receiver.runner.wait_for_failure()
        assert ("c", b"after the defect") not in receiver.received

    run_on_loopback(exercise_runners)


@pytest.mark.parametrize("is_old_host_dialer", [False, True])
def test_open_connection_of_a_replaced_host_is_closed(is_old_host_dialer):
    async def exercise_runners(loopback):
        peer, old_host, other = [await loopback.start_node(name) for name in ("peer", "moved", "other")]
        epochs = {}
        peer.runner.network.get_epoch = lambda name: epochs.get(name, 0)
        dialer, acceptor = (old_host, peer) if is_old_host_dialer else (peer, old_host)
        dialer.runner.send(acceptor.runner.name, b"first")
        peer.runner.send("other", b"first")
        await wait_until(lambda: acceptor.received and other.received)
        epochs["moved"] = 1
        peer.runner.network.close_replaced_connections()
        await wait_until(lambda: not old_host.runner.network.connections)
        assert [connection.peer_name for connection in peer.runner.network.connections] == ["other"]

    run_on_loopback(exercise_runners)


def test_hanging_name_lookups_do_not_delay_other_peers(monkeypatch):
    look_up, released = socket.getaddrinfo, threading.Event()

    def hang_for_missing_host(host, *arguments, flags=0, **options):
        if host == "missing.invalid" and not flags:
            released.wait()
            raise socket.gaierror
        return look_up(host, *arguments, flags=flags, **options)

    async def exercise_runners(loopback):
        sender, receiver = await loopback.start_node("a"), await loopback.start_node("b")
        for index in range(40):
            loopback.addresses[f"dead-{index}"] = ("missing.invalid", 1)
            sender.runner.send(f"dead-{index}", b"lost")
        try:
            async with asyncio.timeout(20):
                await wait_until(lambda: receiver.received, lambda: sender.runner.send("b", b"x"))
        finally:
            released.set()

    monkeypatch.setattr(socket, "getaddrinfo", hang_for_missing_host)
    run_on_loopback(exercise_runners)
