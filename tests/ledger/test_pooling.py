"""The shard's reservations under `reserve-after-herald`."""

import msgspec
import pytest

from qlease.ledger.state.attempts import AttemptTable
from qlease.ledger.state.pooling import PoolLedger, fill_pools
from qlease.ledger.state.records import JoinRecord, PoolRecord
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.protocol.pooling import compute_pool_timing
from qlease.protocol.report_codec import pack_heralds
from qlease.protocol.reports import ATTEMPT_BITS, SPARE_KEY, HeraldReport, ReadyReport, compute_pool_sequence
from qlease.verify.simulated_cluster import build_layout
from tests.verify.harness import build_line_testbed

TESTBED = Testbed(build_line_testbed(3, coordinator_round_trip_ms=(4, 4)))
LAYOUT = build_layout(TESTBED.spec, settings=Settings(policy="reserve-after-herald"))


@pytest.fixture
def record():
    return PoolRecord()


@pytest.fixture
def attempts():
    return AttemptTable(JoinRecord(), TESTBED)


@pytest.fixture
def ledger(record, attempts):
    return PoolLedger(record, attempts, TESTBED, LAYOUT)


def add_pair(ledger, link, birth_us):
    sequence = compute_pool_sequence(link, birth_us)
    ledger.add_herald(HeraldReport(0, 0, 0, sequence, link, birth_us, False))
    return sequence


def add_ready_ends(ledger, number, route=(0, 1), deadline_ns=0, attempt=0, end_count=2):
    key = number << ATTEMPT_BITS | attempt
    for _ in range(end_count):
        ledger.add_ready(ReadyReport(0, key, route, deadline_ns))
    return key


def reserve_sequences(ledger, now_us):
    return {reservation.key: reservation.sequences for reservation in ledger.reserve_pairs(now_us)}


def test_one_pair_goes_to_the_earliest_deadline_only(ledger):
    add_ready_ends(ledger, 0, deadline_ns=2)
    urgent_key = add_ready_ends(ledger, 1, deadline_ns=1)
    sequence = add_pair(ledger, 0, 0)
    assert reserve_sequences(ledger, 0) == {urgent_key: [sequence]}
    assert reserve_sequences(ledger, 0) == {}


def test_reservation_waits_for_both_ends(ledger):
    sequence = add_pair(ledger, 0, 0)
    key = add_ready_ends(ledger, 0, end_count=1)
    assert reserve_sequences(ledger, 0) == {}
    add_ready_ends(ledger, 0, end_count=1)
    assert reserve_sequences(ledger, 0) == {key: [sequence]}


def test_incomplete_route_reserves_nothing(ledger):
    long_key = add_ready_ends(ledger, 0, route=(2, 1, 0), deadline_ns=1)
    short_key = add_ready_ends(ledger, 1, route=(2, 1), deadline_ns=2)
    first = add_pair(ledger, 1, 0)
    assert reserve_sequences(ledger, 0) == {short_key: [first]}
    sequences = [add_pair(ledger, 1, 1), add_pair(ledger, 0, 1)]
    assert reserve_sequences(ledger, 1) == {long_key: sequences}


@pytest.mark.parametrize(("excess_us", "expected_count"), [(0, 1), (1, 0)])
def test_pair_is_reserved_only_while_the_deadline_can_be_met(ledger, excess_us, expected_count):
    # The lifetime less the relay, measurement, propagation both ways, the grant's trip and 1.5 latency margins.
    max_age_us = 40_000 - 4000 - 110 - 2 * 250 - 2000 - 6000
    assert compute_pool_timing(TESTBED, (0, 1), 4 * MILLISECOND).max_reservation_age_ns == 1000 * max_age_us
    add_pair(ledger, 0, 0)
    add_ready_ends(ledger, 0)
    assert len(reserve_sequences(ledger, max_age_us + excess_us)) == expected_count


@pytest.mark.parametrize(("attempt", "expected_index"), [(0, 0), (1, 1)])
def test_first_attempt_takes_the_oldest_pair_and_a_retry_the_newest(ledger, attempt, expected_index):
    sequences = [add_pair(ledger, 0, 0), add_pair(ledger, 0, 1)]
    key = add_ready_ends(ledger, 0, attempt=attempt)
    assert reserve_sequences(ledger, 1) == {key: [sequences[expected_index]]}


def test_every_pair_leaves_the_pool_once(ledger, attempts):
    lost = HeraldReport(0, 0, 0, compute_pool_sequence(0, 0), 0, 0, True)
    (lost_row,) = pack_heralds([lost])
    assert fill_pools(lost_row, lambda run: ledger) == (lost_row, {0})
    reserved, expired = add_pair(ledger, 0, 1), add_pair(ledger, 0, 2)
    key = add_ready_ends(ledger, 0)
    ledger.reserve_pairs(2)
    assert [(pair.key, pair.sequence) for pair in attempts.list_live_pairs(0)] == [(key, reserved)]
    assert ledger.remove_expired_pairs(40_001, 0) == []
    assert [pair.herald.sequence for pair in ledger.remove_expired_pairs(40_002, 0)] == [expired]
    revoked = add_pair(ledger, 0, 40_003)
    assert [pair.herald.sequence for pair in ledger.remove_all_pairs()] == [revoked]
    assert ledger.remove_all_pairs() == []


def test_snapshot_keeps_the_pool_and_its_reservations(record, attempts, ledger):
    _, spare = add_pair(ledger, 0, 0), add_pair(ledger, 0, 1)
    add_ready_ends(ledger, 0)
    ledger.reserve_pairs(1)
    key = add_ready_ends(ledger, 1, end_count=1)
    restored = PoolLedger(
        msgspec.msgpack.decode(msgspec.msgpack.encode(record), type=PoolRecord), attempts, TESTBED, LAYOUT
    )
    add_ready_ends(restored, 1, end_count=1)
    assert reserve_sequences(restored, 2) == {key: [spare]}


def test_pair_of_the_controller_waits_for_its_reservation_or_release(ledger, attempts):
    reserved, released, forgotten = sequences = [compute_pool_sequence(0, count) for count in range(3)]
    for sequence in sequences:
        ledger.add_herald(HeraldReport(0, SPARE_KEY, 0, sequence, 0, 0, False))
    ledger.add_ready(ReadyReport(0, SPARE_KEY, pair=(0, released)))
    assert [pair.herald.sequence for pair in ledger.remove_expired_pairs(40_000, 600_000)] == [released]
    for key in (5, 6):
        ledger.add_ready(ReadyReport(0, key, pair=(1, reserved)))
    assert [(pair.key, pair.hop, pair.sequence) for pair in attempts.list_live_pairs(0)] == [(5, 1, reserved)]
    assert [pair.herald.sequence for pair in ledger.remove_expired_pairs(600_000, 600_000)] == [forgotten]
