"""Defects that tests plant in the production classes, with the promises whose checks must catch them."""

import numpy as np
from msgspec.structs import replace

from qlease.compiler import frame
from qlease.devices.kernel import hardware, loading, run_graph, tables
from qlease.devices.kernel.executor import Executor
from qlease.devices.pending_rows import ControllerRows, ExecutorRows
from qlease.devices.region.processing import StepProcessor
from qlease.ledger.leader.leasing import LeaseService
from qlease.ledger.state.attempts import AttemptTable
from qlease.ledger.state.intake import ReportIntake
from qlease.ledger.state.progress import Progress
from qlease.model.clifford import FIRST_PHASE, classify_gates
from qlease.model.part_graph import Role, decode_part_graph
from qlease.model.time_units import SECOND
from qlease.protocol.copies import DiskCopy
from qlease.raft.replica import Replica


def accept_late_steps(monkeypatch):
    monkeypatch.setattr(StepProcessor, "_fault_late_runs", lambda *arguments: False)


def change_executor_inputs(monkeypatch, change_inputs):
    process_inputs = Executor.process_inputs

    def process_changed_inputs(self, steps, messages, now_ns):
        change_inputs(steps, messages)
        return process_inputs(self, steps, messages, now_ns)

    monkeypatch.setattr(Executor, "process_inputs", process_changed_inputs)


def change_runs(monkeypatch, change_run):
    def load_changed_plan(*arguments):
        return change_run((yield from loading.load_plan_in_steps(*arguments)))

    monkeypatch.setattr("qlease.devices.region.control.load_plan_in_steps", load_changed_plan)


def change_processor_field(monkeypatch, name, change_values):
    def build_changed_processors(*arguments):
        processors = hardware.build_processors(*arguments)
        processors[name] = change_values(processors[name])
        return processors

    monkeypatch.setattr("qlease.devices.kernel.memory.build_processors", build_changed_processors)


def acknowledge_before_quorum(monkeypatch):
    monkeypatch.setattr(Replica, "has_quorum", lambda self, names: self.name in names)


def vote_before_catch_up(monkeypatch):
    monkeypatch.setattr(Replica, "may_vote", lambda self: True)
    monkeypatch.setattr(Replica, "describe_copy", lambda self, _: DiskCopy())


def skip_expiry_check(monkeypatch):
    accept_late_steps(monkeypatch)
    monkeypatch.setattr(AttemptTable, "_is_on_time", lambda *arguments: True)


def skip_retry_deduplication(monkeypatch):
    accept_sequence, handle_report = ReportIntake.accept_sequence, LeaseService.handle_report
    remove_listed_heralds = ReportIntake.remove_listed_heralds

    def keep_listed_heralds(self, report):
        """The numbers are still recorded, because the relays would otherwise offer every herald for ever."""
        remove_listed_heralds(self, report)
        return report.rows

    def accept_repeated_sequence(self, report):
        worker = self._record.workers.get(report.worker)
        is_retry = worker is not None and report.sequence <= worker.sequences.get(report.incarnation, 0)
        return is_retry or accept_sequence(self, report)

    def propose_every_report(self, payload):
        queued_bytes = self.batcher.queue.byte_count
        handle_report(self, payload)
        if self.batcher.queue.byte_count == queued_bytes:
            self._replica.propose(payload)

    monkeypatch.setattr(ReportIntake, "accept_sequence", accept_repeated_sequence)
    monkeypatch.setattr(ReportIntake, "remove_listed_heralds", keep_listed_heralds)
    monkeypatch.setattr(LeaseService, "handle_report", propose_every_report)


def commit_before_predecessors(monkeypatch):
    def build_empty_columns(progress):
        return np.zeros(progress.operation_count + 1, np.int32), np.zeros(0, np.int32)

    monkeypatch.setattr(Progress, "predecessor_columns", property(build_empty_columns))


def drop_corrections(monkeypatch):
    """Every processor but the first gets 0 instead of the measured bit."""

    def clear_bits(_, messages):
        messages["value"][(messages["kind"] == tables.CORRECTION_MESSAGE) & (messages["target"] > 0)] = 0

    change_executor_inputs(monkeypatch, clear_bits)


def swap_corrections(monkeypatch):
    """A swapping processor sends each of its two bits to the wrong end."""

    def exchange_ends(steps, _):
        is_swap, first_ends = steps["kind"] == tables.SWAP_STEP, steps["first_end"].copy()
        steps["first_end"][is_swap], steps["last_end"][is_swap] = steps["last_end"][is_swap], first_ends[is_swap]

    change_executor_inputs(monkeypatch, exchange_ends)


def skip_frame_wait(monkeypatch):
    """A gate that does not commute with the frame starts without it."""

    def decode_without_waits(encoded):
        graph = decode_part_graph(encoded)
        return replace(graph, roles=memoryview(bytes(role & ~Role.APPLIES_FRAME for role in graph.roles)))

    monkeypatch.setattr(run_graph, "decode_part_graph", decode_without_waits)


def propagate_frame_wrongly(monkeypatch):
    """The frame passes an S gate unchanged."""
    monkeypatch.setattr(frame, "classify_gates", lambda circuit: classify_gates(circuit) & ~np.uint8(FIRST_PHASE))


def drop_frame_bit(monkeypatch):
    """The ends get every bit, but the frame takes that of the first end for 0."""

    def clear_bit(_, messages):
        messages["value"][messages["kind"] == tables.SOURCE_MESSAGE] &= 1

    change_executor_inputs(monkeypatch, clear_bit)


def apply_frame_early(monkeypatch):
    """A gate applies the right frame, but starts without waiting for it."""

    def remove_frame(run):
        run.rows["input_count"] -= run.rows["roles"] & Role.APPLIES_FRAME > 0
        return run._replace(inputs=run.inputs[run.inputs[:, 1] >= 0], frame_nodes=run.frame_nodes[:0])

    accept_late_steps(monkeypatch)
    change_runs(monkeypatch, remove_frame)


def use_condition_early(monkeypatch):
    """A conditioned operation takes a bit from another processor for arrived when it is measured."""

    def remove_signals(run):
        run.edges["is_signal"] = 0
        return run

    change_runs(monkeypatch, remove_signals)


def report_ahead_of_the_clock(monkeypatch):
    """A worker sends its results when it has computed them, and not at their declared times."""
    for owner in (ControllerRows, ExecutorRows):

        def move_early(rows, time_ns, *arguments, move_due_rows=owner.move_due_rows):
            move_due_rows(rows, time_ns + SECOND, *arguments)

        monkeypatch.setattr(owner, "move_due_rows", move_early)


def shorten_coordinator_path(monkeypatch):
    """A bit takes half of the declared time through a coordinator."""
    change_processor_field(monkeypatch, "delay_ns", lambda delays_ns: delays_ns // 2)


def exceed_slots(monkeypatch):
    """Links generate in one slot more than each processor has."""
    change_processor_field(monkeypatch, "free_count", lambda counts: counts + 1)


PROMISES_BY_DEFECT = {
    acknowledge_before_quorum: {"P3"},
    vote_before_catch_up: {"P3"},
    skip_expiry_check: {"P2"},
    skip_retry_deduplication: {"P1", "P5"},
    commit_before_predecessors: {"P4"},
    drop_corrections: {"answer"},
    swap_corrections: {"answer"},
    skip_frame_wait: {"answer"},
    propagate_frame_wrongly: {"answer"},
    drop_frame_bit: {"answer"},
    apply_frame_early: {"timing"},
    report_ahead_of_the_clock: {"timing"},
    shorten_coordinator_path: {"timing"},
    exceed_slots: {"timing"},
}
