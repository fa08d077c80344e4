"""The commit rule, on a shard's state machine without consensus or devices."""

from random import Random
from unittest.mock import Mock

import numpy as np
import pytest

from qlease.compiler.pipeline import compile_submission
from qlease.ledger.leader.queries import LedgerQueries
from qlease.ledger.leader.resumption import StartingPoint
from qlease.ledger.state import commands
from qlease.ledger.state.attempts import AttemptTable
from qlease.ledger.state.machine import LedgerState
from qlease.ledger.state.records import JoinRecord
from qlease.ledger.stored.pages import (
    build_sampling_job,
    iterate_pairs,
    iterate_results,
    join_summaries,
    summarize_results,
)
from qlease.model.program import Placement, Submission
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.protocol import ledger_api as api
from qlease.protocol.layout_history import AdoptLayout, fix_layout
from qlease.protocol.program_codec import encode_program
from qlease.protocol.report_codec import encode_report, pack_report
from qlease.protocol.reports import (
    ATTEMPT_BITS,
    NUMBER_BITS,
    AbortReport,
    EndReport,
    FrameReport,
    HeraldReport,
    LocalReport,
    Outcome,
    Report,
    SwapReport,
)
from qlease.verify.simulated_cluster import build_layout
from tests.verify.harness import build_line_testbed

LAYOUT = build_layout(build_line_testbed(3))
LIFETIME_US = 40_000
# Operations 0 and 2 are remote, over two hops.
CHAIN = "cx q[0],q[1]; h q[0]; cx q[0],q[1]; h q[1];"


class Shard:
    def __init__(self):
        records = {}
        self.store = Mock(put=lambda key, value, *_: records.update({key: value}) or len(value), get=records.get)
        self.state = LedgerState(LAYOUT, 0, self.store)
        self.time_ns, self.sequence, self.incarnation = 0, 0, 1
        self.apply_entry(commands.encode_command(commands.SetIncarnation(0, 1)))

    def apply_entry(self, *entry):
        self.time_ns += 25 * MILLISECOND
        for command in entry:
            self.state.apply(command, self.time_ns)
        self.state.finish_entry(0, self.time_ns)

    def start_program(self, program_id, gates=CHAIN, executions=1):
        source = f'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; {gates}'
        submission = Submission(source, partition=(0, 1), shots=0, executions=executions)
        program = encode_program(compile_submission(submission, Testbed(LAYOUT.testbed)))
        create = commands.Create(api.CreateProgram(program_id, "user", b"", program), self.state.record.closed_count)
        place = api.PlaceProgram(program_id, 1, Placement((0, 2), (((0, 1, 2),),)))
        self.apply_entry(commands.encode_command(create), commands.encode_command(place))
        return self.state.programs[program_id].record.run

    def encode_items(self, *items, aborts=(), max_lag_us=0):
        self.sequence += 1
        report = Report(0, self.incarnation, self.sequence, aborts=list(aborts), complete_us=self.time_ns // 1000)
        lists = {
            HeraldReport: report.heralds,
            SwapReport: report.swaps,
            EndReport: report.ends,
            FrameReport: report.frames,
        }
        for item in items:
            lists.get(type(item), report.local_operations).append(item)
        return encode_report(report, max_lag_us)

    def send_items(self, *items, aborts=()):
        self.apply_entry(self.encode_items(*items, aborts=aborts))

    def restart(self):
        snapshot, self.state = self.state.create_snapshot(), LedgerState(LAYOUT, 0, self.store)
        self.state.restore_snapshot(b"".join(snapshot))
        assert self.state.create_snapshot() == snapshot

    def list_results(self, program_id):
        pages = LedgerQueries(self.state).iterate_result_pages(program_id)
        return [result for page in pages for result in iterate_results(page)]

    def list_pair_states(self, program_id):
        page = LedgerQueries(self.state).read_pairs(program_id, None, 0)
        return [pair.reason or pair.state for pair in iterate_pairs(page)]


def list_attempt_items(run, number, attempt=0, age_us=LIFETIME_US, finished_us=900):
    key = number << ATTEMPT_BITS | attempt
    return [
        EndReport(run, key, 0, 2, 1, 0, 100_000, 7, 10, 30_000, finished_us),
        HeraldReport(run, key, 0, 0, 0, 20, False),
        SwapReport(run, key, 1, 0, 1, 20_000),
        HeraldReport(run, key, 1, 3, 1, 20, False),
        EndReport(run, key, 1, 2, 1, 1, 3_001, age_us, 11, 25_000, finished_us - 1),
    ]


@pytest.fixture
def shard():
    return Shard()


@pytest.mark.parametrize("last_index", range(5))
def test_result_needs_every_participant_and_has_their_values(shard, last_index):
    items = list_attempt_items(shard.start_program("a"), 0)
    last_item = items.pop(last_index)
    shard.send_items(*items)
    assert shard.list_results("a") == []
    assert set(shard.list_pair_states("a")) == {"live"}
    shard.send_items(last_item)
    (result,) = shard.list_results("a")
    assert result.pairs == ("a-0-0-0-0-0-0", "a-0-0-0-0-1-3")
    assert (result.measured_bits, result.corrections) == ((1, 0, 1, 1), (0, 1))
    assert (result.pair_age_ms, result.storage_ms) == (40, 0.123001)
    assert (result.ready_at, result.measured_at, result.finished_at) == (11e-6, 30e-6, 900e-6)
    assert shard.list_pair_states("a") == ["consumed"] * 2


def test_result_is_dated_from_its_pair_if_the_estimates_of_log_time_disagree(shard):
    items = list_attempt_items(shard.start_program("a"), 0, age_us=30_000, finished_us=52_000)
    items[0].age_us, items[0].measured_ns, items[3].birth_us = 29_000, 40_000_000, 3000
    shard.apply_entry(shard.encode_items(*items, max_lag_us=12_000))
    (result,) = shard.list_results("a")
    assert (result.pair_age_ms, result.measured_at, result.finished_at) == (30, 17_020e-6, 30_020e-6)


@pytest.mark.parametrize("max_lag_us", [0, 11_900])
def test_result_keeps_its_time_if_no_lag_explains_it(shard, max_lag_us):
    items = list_attempt_items(shard.start_program("a"), 0, finished_us=52_000)
    shard.apply_entry(shard.encode_items(*items, max_lag_us=max_lag_us))
    assert [result.finished_at for result in shard.list_results("a")] == [52_000e-6]


def test_attempts_join_when_runs_times_hops_exceed_the_bits_of_a_sort_key():
    table, hop_count = AttemptTable(JoinRecord(), Testbed(LAYOUT.testbed)), 2100
    runs = [0, 998, 999, 1998]
    for run in runs:
        ends = [EndReport(run, 0, side, hop_count, 0, 0, 0, 0, 0, 0, 0) for side in (0, 1)]
        heralds = [HeraldReport(run, 0, hop, 0, 0, 0, False) for hop in range(hop_count)]
        swaps = [SwapReport(run, 0, position, 0, 0, 0) for position in range(1, hop_count)]
        table.add_rows(pack_report(Report(0, 1, heralds=heralds, ends=ends, swaps=swaps)).rows)
    assert not len(table.merge_rows(np.arange(2000), 0, lambda heralds: heralds).heralds)
    assert (table.list_complete_attempts().operation_ids >> NUMBER_BITS).tolist() == runs


@pytest.mark.parametrize("defect", ["late", "mixed attempts", "repeated herald"])
def test_invalid_attempt_commits_nothing_and_rolls_back_at_its_timeout(shard, defect):
    run = shard.start_program("a")
    items = list_attempt_items(run, 0, age_us=LIFETIME_US + (defect == "late"))
    if defect == "mixed attempts":
        items[4] = list_attempt_items(run, 0, attempt=1)[4]
    elif defect == "repeated herald":
        items[3] = items[1]
    shard.send_items(*items)
    for _ in range(26):
        shard.send_items()
    assert shard.list_results("a") == []
    assert shard.list_pair_states("a") == ["timeout"] * 2
    assert shard.state.programs["a"].record.rollback_count == 1


@pytest.mark.parametrize(("age_ms", "state"), [(1039, "consumed"), (1040, "timeout")])
@pytest.mark.parametrize("is_listed", [True, False])
def test_only_an_entry_before_the_limit_of_a_pair_consumes_it(shard, is_listed, age_ms, state):
    *items, last_item = list_attempt_items(shard.start_program("a"), 0)
    if is_listed:
        shard.send_items(*items)
    shard.time_ns = (age_ms - 25) * MILLISECOND + 20_000
    shard.send_items(*items * (not is_listed), last_item)
    assert shard.list_pair_states("a") == [state] * 2
    assert len(shard.list_results("a")) == (state == "consumed")


def test_live_pairs_are_counted_just_after_another_run_has_ended(shard):
    for program_id in "ab":
        shard.send_items(*list_attempt_items(shard.start_program(program_id), 0)[:2])
    shard.state.apply(commands.encode_command(api.CancelProgram("a", None)), shard.time_ns)
    assert [program.count_heralded_pairs() for program in shard.state.programs.values()] == [1, 1]


def test_sweep_stores_no_more_pages_of_revoked_runs_than_its_limit(shard):
    shard.apply_entry(
        *map(commands.encode_command, (AdoptLayout(fix_layout(LAYOUT)), commands.StartTerm(690_000, True)))
    )
    for program_id in "abc":
        shard.send_items(*list_attempt_items(shard.start_program(program_id, executions=100), 0))
    shard.time_ns += 700 * MILLISECOND
    for page_limit, stored_count in ((0, 0), (0, 0), (2, 2), (2, 3)):
        shard.apply_entry(commands.encode_command(commands.Sweep(500_000, 100, page_limit)))
        records = shard.state.record.programs.values()
        assert [record.rollback_count for record in records] == [1] * 3
        assert sum(not record.history.results for record in records) == stored_count
        shard.time_ns += 250 * MILLISECOND * (not page_limit)


@pytest.mark.parametrize("is_same_entry", [True, False])
def test_second_attempt_of_an_operation_consumes_nothing(shard, is_same_entry):
    run = shard.start_program("a")
    first, second = list_attempt_items(run, 0), list_attempt_items(run, 0, attempt=1)
    for items in [first + second] if is_same_entry else [first, second]:
        shard.send_items(*items)
    assert [result.pairs[0] for result in shard.list_results("a")] == ["a-0-0-0-0-0-0"]
    assert shard.list_pair_states("a") == ["consumed"] * 2 + ["live"] * 2


def test_abort_discards_earlier_and_later_heralds_but_no_joined_attempt(shard):
    run = shard.start_program("a")
    _, first_herald, _, second_herald, _ = list_attempt_items(run, 0)
    shard.send_items(first_herald, *list_attempt_items(run, 2))
    shard.send_items(aborts=[AbortReport(run, number << ATTEMPT_BITS, Outcome.SWAP_FAILURE) for number in (0, 2)])
    shard.send_items(second_herald)
    assert shard.list_pair_states("a") == ["swap_failure"] * 2 + ["live"] * 2
    shard.send_items(*list_attempt_items(run, 0, attempt=1), LocalReport(run, [1, 0]))
    assert [result.operation for result in shard.list_results("a")] == [0, 1, 2]


@pytest.mark.parametrize("seed", range(10))
def test_any_order_of_reports_commits_in_dependency_order(shard, seed):
    """Programs start between the reports, which moves the arrays of the others, and the shard restarts."""
    random, items, finish_times_us = Random(seed), [], {}
    for program_id in "abcdef":
        run = shard.start_program(program_id, "cx q[0],q[1]; h q[0];", executions=6)
        finish_times_us[program_id] = [random.randrange(1, 1000) for _ in range(12)]
        for number, time_us in enumerate(finish_times_us[program_id]):
            items += (
                [LocalReport(run, [number, 1000 * time_us])]
                if number % 2
                else list_attempt_items(run, number, finished_us=time_us)
            )
        random.shuffle(items)
        shard.send_items(*(items.pop() for _ in range(len(items) * 3 // 4)))
        if random.random() < 0.3:
            shard.restart()
    shard.send_items(*items)
    for program_id, times_us in finish_times_us.items():
        results = shard.list_results(program_id)
        assert [2 * result.execution + result.operation for result in results] == list(range(12))
        assert [result.finished_at for result in results] == [max(times_us[: end + 1]) / 1e6 for end in range(12)]
        assert shard.list_pair_states(program_id) == ["consumed"] * 12


def test_report_before_a_cancellation_in_the_same_entry_commits(shard):
    report = shard.encode_items(*list_attempt_items(shard.start_program("a"), 0))
    shard.apply_entry(report, commands.encode_command(api.CancelProgram("a", None)))
    assert len(shard.list_results("a")) == 1


def test_successor_keeps_its_executed_time_and_frame_while_it_waits(shard):
    shard.apply_entry(commands.encode_command(commands.StartTerm(600_000)))
    run = shard.start_program("a", "cx q[0],q[1]; h q[0];")
    shard.send_items(FrameReport(run, 0, 0x81), FrameReport(run, 1, 2), LocalReport(run, [1, 41_500]))
    shard.restart()
    shard.send_items(FrameReport(run, 0, 3), *list_attempt_items(run, 0))
    lines = [(result.executed_at, result.finished_at, result.frame) for result in shard.list_results("a")]
    assert lines == [(30e-6, 900e-6, 0x83), (41e-6, 900e-6, 2)]
    pages = LedgerQueries(shard.state).iterate_result_pages("a")
    job = build_sampling_job(
        "a", shard.state.programs["a"].compiled, join_summaries(map(summarize_results, pages)), False
    )
    assert np.frombuffer(job.executed_times_ns, np.int64).tolist() == [30_000, 41_500]
    assert (np.frombuffer(job.frame_numbers, np.int32).tolist(), job.frame_values) == ([0, 1], b"\x83\x02")
    assert (job.corrections, job.residuals) == (b"\x02", b"\x03")


def test_rollback_drops_uncommitted_frames_and_resumes_from_the_committed_bits(shard):
    run = shard.start_program("a", "cx q[0],q[1]; h q[0];", executions=3)
    remote_items = [item for number in (0, 2) for item in list_attempt_items(run, number)]
    shard.send_items(*remote_items, LocalReport(run, [1, 0]), FrameReport(run, 3, 1))
    shard.apply_entry(commands.encode_command(commands.SetIncarnation(0, 2)))
    shard.incarnation, shard.sequence, program = 2, 0, shard.state.programs["a"]
    shard.send_items(LocalReport(program.record.run, [3, 0]))
    assert [result.frame for result in shard.list_results("a")] == [0] * 4
    start = StartingPoint(program.record, program.progress, program.compiled)
    assert (start.first_execution, start.list_arrivals(0), start.list_arrivals(1)) == (1, [3], [4])
    assert start.committed == b"\x05"


def test_final_state_is_hidden_until_its_commit_is_confirmed_but_a_late_herald_is_never_live(shard):
    shard.apply_entry(commands.encode_command(commands.StartTerm(600_000)))
    run = shard.start_program("a")
    shard.send_items(*list_attempt_items(run, 0))
    shard.apply_entry(commands.encode_command(api.CancelProgram("a", None)))
    assert shard.list_pair_states("a") == ["live"] * 2
    entry_us = shard.time_ns // 1000
    shard.apply_entry(commands.encode_command(commands.ConfirmCommit(entry_us, entry_us + 7000)))
    shard.send_items(HeraldReport(run, 2 << ATTEMPT_BITS, 0, 0, 0, 30, True))
    assert shard.list_pair_states("a") == ["consumed", "consumed", "lease_revoked"]
    pairs = iterate_pairs(LedgerQueries(shard.state).read_pairs("a", None, 0))
    assert {pair.finalized_at for pair in pairs} == {(entry_us + 7000) / 1e6}


@pytest.mark.parametrize(("protocol_version", "expected_count"), [(9, 200), (10, 0)])
def test_aborted_attempt_does_not_stay_for_a_long_pair_lifetime(monkeypatch, protocol_version, expected_count):
    """Protocol version 9 keeps it, as release 0.7.0 did."""
    testbed = build_line_testbed(3, pair_lifetime_ms=120_000)
    monkeypatch.setitem(globals(), "LAYOUT", build_layout(testbed, protocol_version=protocol_version))
    shard = Shard()
    run = shard.start_program("a")
    items = [item for attempt in range(100) for item in list_attempt_items(run, 0, attempt)[1:3]]
    shard.send_items(*items, aborts=[AbortReport(run, attempt, Outcome.SWAP_FAILURE) for attempt in range(100)])
    for _ in range(40):
        shard.send_items()
    assert len(shard.state._joiner.attempts._rows) == expected_count
    assert shard.list_pair_states("a") == ["swap_failure"] * 100 and shard.state.programs["a"].record.run == run
