import contextlib
import multiprocessing
import os
import select
import signal

import msgspec
import pytest

from qlease.runtime.network.inbox import Inbox, open_inbox


@pytest.fixture
def inbox():
    with contextlib.closing(Inbox()) as inbox:
        yield inbox


def test_records_of_an_unknown_or_unregistered_token_are_dropped(inbox):
    received = []
    current, former = inbox.register_sender(received.append), inbox.register_sender(received.append)
    inbox.unregister_sender(former)
    for address in (former, msgspec.structs.replace(current, token=0), current):
        with contextlib.closing(open_inbox(address)) as writer:
            assert writer.write_payloads([b"%d" % address.token]) == []
    inbox.deliver_payloads()
    inbox.deliver_payloads()
    assert received == [b"%d" % current.token]


def test_stale_address_opens_no_other_file(inbox, tmp_path):
    address = inbox.register_sender(print)
    assert open_inbox(msgspec.structs.replace(address, inode=address.inode + 1)) is None
    with (tmp_path / "file").open("wb") as file:
        stale = msgspec.structs.replace(address, descriptor=file.fileno(), inode=os.fstat(file.fileno()).st_ino)
        assert open_inbox(stale) is None
    assert open_inbox(stale) is None


def build_payload(index):
    return bytes([index % 256]) * (1 + index * 37 % 4000)


def write_forever(address):
    writer, index = open_inbox(address), 0
    while True:
        index += not writer.write_payloads([build_payload(index)])


def test_concurrent_writers_that_are_paused_and_killed_leave_only_whole_records(inbox):
    received = [[], [], []]
    context = multiprocessing.get_context("fork")
    writers = [
        context.Process(target=write_forever, args=(inbox.register_sender(payloads.append),)) for payloads in received
    ]
    for writer in writers:
        writer.start()
    try:
        for index, signal_number in enumerate((signal.SIGSTOP, signal.SIGKILL, signal.SIGKILL)):
            expected_count = len(received[index]) + 200
            while len(received[index]) < expected_count:
                select.select([inbox.descriptor], [], [])
                inbox.deliver_payloads()
            os.kill(writers[index].pid, signal_number)
    finally:
        for writer in writers:
            writer.kill()
            writer.join()
    inbox.deliver_payloads()
    for payloads in received:
        assert payloads == [build_payload(index) for index in range(len(payloads))]
