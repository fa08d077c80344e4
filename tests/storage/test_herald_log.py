"""A relay's copies of heralds on a simulated disk."""

from random import Random
from types import SimpleNamespace

import pytest

from qlease.protocol.herald_copies import HeraldBatch, HeraldCopy, HeraldQuery, decode_receipt, encode_batch
from qlease.protocol.report_codec import ROW
from qlease.protocol.reports import SeenHistory
from qlease.storage import herald_log
from qlease.storage.herald_log import DurableHeraldStore
from qlease.storage.memory_storage import MemoryDisk

INCARNATION = 7


class Holder:
    """Batch `n` has the herald with number `n`."""

    def __init__(self, disk):
        self.now_ns, self.jobs, self.receipts = 0, [], []
        environment = SimpleNamespace(name="relay", read_clock=lambda: self.now_ns, send=self._record_receipt)
        self.store = DurableHeraldStore(environment, lambda _: [], lambda: 0)
        self.store.open_log(disk, lambda job, on_done: self.jobs.append((job, on_done)))

    def _record_receipt(self, _, payload):
        self.receipts.append(decode_receipt(payload).sequence)

    def receive_batch(self, number, settled_numbers=(), store_ids=()):
        copy = HeraldCopy(0, INCARNATION, 0, SeenHistory(), 0, 0, 0, number, Random(number).randbytes(ROW.size))
        batch = HeraldBatch(INCARNATION, {0: list(settled_numbers)}, number, 1, 1, [copy], list(store_ids))
        self.store.handle_message("worker-0", encode_batch(batch))
        self.store.advance()

    def finish_write(self):
        for callback in self.jobs.pop():
            callback()
        self.store.advance()

    def list_numbers(self):
        return [number for number in range(1, 500) if self.store.has_copy(0, INCARNATION, number)]


@pytest.fixture(autouse=True)
def use_small_segments(monkeypatch):
    monkeypatch.setattr(herald_log, "SEGMENT_BYTES", 2000)


def test_receipts_follow_the_write_that_the_waiting_batches_share():
    holder = Holder(disk := MemoryDisk())
    for number in range(1, 5):
        holder.receive_batch(number)
    assert holder.receipts == []
    holder.finish_write()
    assert holder.receipts == [1]
    holder.finish_write()
    assert (holder.receipts, disk.write_count) == ([1, 2, 3, 4], 2)


def test_segment_is_used_again_only_once_its_copies_are_settled():
    holder = Holder(disk := MemoryDisk())
    for number in range(1, 400):
        holder.receive_batch(number, [2, number - 3] if number > 5 else [])
        holder.finish_write()
    assert len(disk.files) <= 4
    assert Holder(disk).list_numbers() == holder.list_numbers() == [1, 396, 397, 398, 399]


def test_power_failures_lose_no_unsettled_copy_with_a_receipt():
    disk, random, receipts = MemoryDisk(), Random(0), set()
    holder = Holder(disk)
    for number in range(30, 400):
        holder.receive_batch(number, [1, number - 20])
        if random.random() < 0.9:
            holder.finish_write()
            receipts.update(holder.receipts)
        else:
            disk.interrupt_job(holder.jobs[0][0], random)
            holder = Holder(disk)
            assert {item for item in receipts if item >= number - 20} <= set(holder.list_numbers())
    assert len(disk.files) < 10


def test_full_disk_sends_no_receipt_and_bounds_the_waiting_batches(monkeypatch):
    monkeypatch.setattr(herald_log, "MAX_PENDING_BYTES", 1000)
    holder = Holder(disk := MemoryDisk())
    disk.is_full = True
    holder.receive_batch(1)
    holder.finish_write()
    for number in range(2, 100):
        holder.receive_batch(number)
    assert holder.receipts == []
    disk.is_full, holder.now_ns = False, 10**9
    holder.store.advance()
    while holder.jobs:
        holder.finish_write()
    assert Holder(disk).list_numbers() == holder.receipts and 2 < len(holder.receipts) < 20


def test_store_covers_the_batches_created_after_its_start_and_refuses_sealed_copies():
    holder, query = Holder(MemoryDisk()), HeraldQuery(0, 9, {INCARNATION: [1, 9]}, {}, sealed_us=5)
    holder.receive_batch(1, store_ids=[1, 2, 3])
    assert holder.store.answer_query(query) == []
    holder.receive_batch(2, store_ids=[1, holder.store._store_id, 3])
    (response,) = holder.store.answer_query(query)
    assert (response.confirmation.coverage.first_number, response.confirmation.coverage.relay_count) == (2, 3)
    holder.receive_batch(3)
    assert holder.list_numbers() == [1, 2]


def test_damaged_segment_is_read_up_to_the_damage():
    holder = Holder(disk := MemoryDisk())
    for number in (1, 2):
        holder.receive_batch(number)
        holder.finish_write()
    disk.files["copies-0"][-1] ^= 1
    assert Holder(disk).list_numbers() == [1]
