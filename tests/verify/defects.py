"""Defects that tests plant in the production classes, with the promises whose checks must catch them."""

import numpy as np
from msgspec.structs import replace

from qlease.compiler import frame
from qlease.devices.execution import PartExecution
from qlease.devices.frame_tracker import FrameTracker
from qlease.devices.generator import LinkGenerator
from qlease.devices.shard_session import ShardSession
from qlease.devices.teleportation import Teleporter
from qlease.ledger.leader.leasing import LeaseService
from qlease.ledger.state.attempts import AttemptTable
from qlease.ledger.state.intake import ReportIntake
from qlease.ledger.state.progress import Progress
from qlease.model.part_graph import Role, decode_part_graph
from qlease.protocol.copies import DiskCopy
from qlease.raft.replica import Replica


def acknowledge_before_quorum(monkeypatch):
    monkeypatch.setattr(Replica, "has_quorum", lambda self, names: self.name in names)


def vote_before_catch_up(monkeypatch):
    monkeypatch.setattr(Replica, "may_vote", lambda self: True)
    monkeypatch.setattr(Replica, "describe_copy", lambda self, _: DiskCopy())


def skip_expiry_check(monkeypatch):
    monkeypatch.setattr(Teleporter, "is_expired", lambda *arguments: False)
    monkeypatch.setattr(AttemptTable, "_is_on_time", lambda *arguments: True)


def skip_retry_deduplication(monkeypatch):
    accept_sequence, handle_report = ReportIntake.accept_sequence, LeaseService.handle_report

    def accept_repeated_sequence(self, report):
        worker = self._record.workers.get(report.worker)
        is_retry = worker is not None and report.sequence <= worker.sequences.get(report.incarnation, 0)
        return is_retry or accept_sequence(self, report)

    def propose_every_report(self, payload):
        backlog_bytes = self._replica.backlog_bytes
        handle_report(self, payload)
        if self._replica.backlog_bytes == backlog_bytes:
            self._replica.propose(payload)

    monkeypatch.setattr(ReportIntake, "accept_sequence", accept_repeated_sequence)
    monkeypatch.setattr(ReportIntake, "remove_listed_heralds", lambda self, report: report.rows)
    monkeypatch.setattr(LeaseService, "handle_report", propose_every_report)


def commit_before_predecessors(monkeypatch):
    def build_empty_columns(progress):
        return np.zeros(progress.operation_count + 1, np.int32), np.zeros(0, np.int32)

    monkeypatch.setattr(Progress, "predecessor_columns", property(build_empty_columns))


def drop_corrections(monkeypatch):
    """The second end of every operation is sent 0 instead of the measured bit."""
    send_bits = Teleporter._send_bits
    monkeypatch.setattr(
        Teleporter, "_send_bits", lambda self, attempt, value, ns: send_bits(self, attempt, value & 1, ns)
    )


def swap_corrections(monkeypatch):
    """A swapping processor sends each of its two bits to the wrong end."""
    send_bits = Teleporter._send_bits

    def send_to_other_end(self, attempt, value, measured_ns):
        is_swap = 0 < attempt.stop.position < attempt.stop.hop_count
        send_bits(self, attempt, (value >> 1 | value << 1) & 3 if is_swap else value, measured_ns)

    monkeypatch.setattr(Teleporter, "_send_bits", send_to_other_end)


def skip_frame_wait(monkeypatch):
    """A gate that does not commute with the frame starts without it."""

    def decode_without_waits(encoded):
        graph = decode_part_graph(encoded)
        return replace(graph, roles=memoryview(bytes(role & ~Role.APPLIES_FRAME for role in graph.roles)))

    monkeypatch.setattr("qlease.devices.execution.decode_part_graph", decode_without_waits)


def propagate_frame_wrongly(monkeypatch):
    """The frame passes an S gate unchanged."""
    monkeypatch.setattr(frame, "FIRST_PHASE", 0)


def drop_frame_bit(monkeypatch):
    """The ends get every bit, but the frame takes that of the first end for 0."""
    add_bits = FrameTracker.add_bits

    def add_without_first_bit(self, bits):
        add_bits(self, bits if bits.position else replace(bits, value=0))

    monkeypatch.setattr(FrameTracker, "add_bits", add_without_first_bit)


def apply_frame_early(monkeypatch):
    """A gate applies the right frame, but starts without the delay from the coordinator."""
    handle_frame_value = PartExecution.handle_frame_value

    def handle_without_delay(self, message):
        handle_frame_value(self, replace(message, time_ns=message.time_ns - self._delay_ns))

    monkeypatch.setattr(PartExecution, "handle_frame_value", handle_without_delay)


def use_condition_early(monkeypatch):
    """A conditioned operation takes a bit from another processor for arrived when it is measured."""
    handle_signal = PartExecution.handle_signal
    monkeypatch.setattr(
        PartExecution,
        "handle_signal",
        lambda self, signal: handle_signal(self, replace(signal, time_ns=signal.done_ns)),
    )


def report_ahead_of_the_clock(monkeypatch):
    """A worker sends its results when it has computed them, and not at their declared times."""
    seal_report = ShardSession.seal_report

    def seal_without_waiting(self):
        self.latest_ns = 0
        seal_report(self)

    monkeypatch.setattr(ShardSession, "seal_report", seal_without_waiting)


def shorten_coordinator_path(monkeypatch):
    """An end takes the bits for arrived as soon as they reach a coordinator."""
    measure_end = Teleporter.measure_end

    def measure_with_early_bits(self, attempt, start_ns, bits_ns, oldest_ns):
        measure_end(self, attempt, start_ns, bits_ns - self.delay_ns, oldest_ns)

    monkeypatch.setattr(Teleporter, "measure_end", measure_with_early_bits)


def reuse_slot_at_birth(monkeypatch):
    """A link generates in a slot whose half has not been measured."""
    use_slot = LinkGenerator._use_slot

    def use_without_waiting(self, side, birth_ns, is_one_hop):
        return use_slot(self, side, birth_ns - self._reuse_ns[side], is_one_hop)

    monkeypatch.setattr(LinkGenerator, "_use_slot", use_without_waiting)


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
    reuse_slot_at_birth: {"timing"},
}
