"""How long a node keeps copies of heralds, and when it pushes them."""

from types import SimpleNamespace

from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.herald_copies import HeraldCopy, HeraldQuery, HeraldStore, decode_response
from qlease.protocol.report_codec import ROW
from qlease.protocol.reports import SeenHistory

ROW_COUNT = 500


def create_store(copy_count=1):
    """Return an environment, and a store whose copies are overdue after 1 s."""
    environment = SimpleNamespace(name="relay", time_ns=0, payloads=[])
    environment.read_clock = lambda: environment.time_ns
    environment.send = lambda _, payload: environment.payloads.append(payload)
    store = HeraldStore(environment, lambda _: ["replica"], environment.read_clock)
    numbers, rows = range(1, 1 + copy_count * ROW_COUNT, ROW_COUNT), bytes(ROW.size * ROW_COUNT)
    store.add_copies([HeraldCopy(0, 1, 0, SeenHistory(), 0, 0, 0, number, rows) for number in numbers], SECOND)
    return environment, store


def list_pushed_numbers(environment, store, duration_ms, query=None):
    environment.payloads.clear()
    for _ in range(duration_ms // 50):
        if query is not None:
            store.answer_query(query)
        store.advance()
        environment.time_ns += 50 * MILLISECOND
    return [copy.first_number for payload in environment.payloads for copy in decode_response(payload).copies]


def test_overdue_copy_is_pushed_until_it_is_settled_however_long_that_takes():
    environment, store = create_store()
    assert list_pushed_numbers(environment, store, 1000) == []
    assert list_pushed_numbers(environment, store, 600_000) == [1] * 6000
    store.answer_query(HeraldQuery(0, 0, {1: []}, {1: [1, 1 + ROW_COUNT]}))
    assert store.advance() is None


def test_copy_that_a_leader_has_only_queued_is_pushed_once_its_queries_end():
    environment, store = create_store()
    assert list_pushed_numbers(environment, store, 2000, HeraldQuery(0, 0, {1: [1, 1 + ROW_COUNT]}, {})) == []
    assert list_pushed_numbers(environment, store, 200) == [1, 1]


def test_unanswered_pushes_cycle_through_the_copies():
    environment, store = create_store(copy_count=10)
    assert len(set(list_pushed_numbers(environment, store, 2000))) == 10
