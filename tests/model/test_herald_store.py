"""How long a node keeps copies of heralds."""

from types import SimpleNamespace

from qlease.model.time_units import MILLISECOND
from qlease.protocol.herald_copies import HeraldCopy, HeraldQuery, HeraldStore
from qlease.protocol.node import Kind, encode_payload
from qlease.protocol.report_codec import ROW
from qlease.protocol.reports import SeenHistory
from tests.verify.harness import build_line_testbed


def is_copy_kept(later_shard, arrival_times_ms):
    """Store a copy for shard 0, then those of another incarnation for `later_shard`, and query the first."""
    responses = []
    environment = SimpleNamespace(read_clock=lambda: 0, send=lambda _, payload: responses.append(payload))
    store = HeraldStore(environment, build_line_testbed(2))
    store.add_copies([HeraldCopy(0, 1, 0, SeenHistory(), 0, 0, 0, 1, bytes(ROW.size))])
    for time_ms in arrival_times_ms:
        environment.read_clock = lambda time_ms=time_ms: time_ms * MILLISECOND
        store.add_copies([HeraldCopy(0, 2, later_shard, SeenHistory(), 0, 0, 0, 1, bytes(ROW.size))])
    store.handle_message("leader", encode_payload(Kind.HERALD_QUERY, HeraldQuery(0, 0, {1: []}, "leader")))
    return bool(responses)


def test_copy_outlasts_an_outage_of_its_shard():
    assert is_copy_kept(1, range(0, 60_000, 10))
    assert is_copy_kept(0, range(60_000, 64_000, 10))


def test_copy_expires_while_its_shard_is_active():
    assert is_copy_kept(0, range(0, 5000, 10))
    assert not is_copy_kept(0, range(0, 5100, 10))
