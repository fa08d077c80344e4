from random import Random

import pytest
import zstandard

from qlease.ledger.archive import index
from qlease.ledger.archive.index import ProgramIndex


class StoredIndex:
    def __init__(self):
        self.rows, self.revision = {}, 0
        self.index = ProgramIndex(self.rows.get, lambda: self.revision)

    def add_period(self, program_ids, period):
        full_paths = self._apply_plan(*self.index.plan_insertion(program_ids, period))
        while full_paths:
            full_paths += self._apply_plan(*self.index.plan_flush(full_paths.pop()))

    def _apply_plan(self, writes, full_paths):
        self.rows.update((write.key, write.value) for write in writes)
        self.revision += 1
        return full_paths


def draw_ids(random, count):
    return [random.randbytes(12).hex() for _ in range(count)]


@pytest.mark.parametrize("digit_count", [2, 12], ids=["colliding", "distinct"])
def test_every_id_leads_to_its_period(monkeypatch, digit_count):
    monkeypatch.setattr(index, "MAX_NODE_ENTRIES", 5)
    monkeypatch.setattr(index, "FINGERPRINT_DIGITS", digit_count)
    random, stored = Random(1), StoredIndex()
    ids_by_period = [draw_ids(random, random.randrange(40)) for _ in range(60)]
    for period, program_ids in enumerate(ids_by_period):
        stored.add_period(program_ids, period)
    for period, program_ids in enumerate(ids_by_period):
        for program_id in program_ids:
            assert period in (periods := stored.index.list_periods(program_id))
            assert digit_count == 2 or periods == [period]


def test_an_id_takes_under_six_bytes_and_new_ids_have_no_period():
    random, stored = Random(2), StoredIndex()
    for period in range(200):
        stored.add_period(draw_ids(random, 500), period)
    assert sum(len(zstandard.compress(value, 1)) for value in stored.rows.values()) < 6 * 100_000
    assert not any(map(stored.index.list_periods, draw_ids(random, 2000)))
