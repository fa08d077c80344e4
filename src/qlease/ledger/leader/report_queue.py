"""The reports that a leader has received and not yet proposed."""

from collections import OrderedDict, deque
from collections.abc import Callable
from typing import NamedTuple

from qlease.protocol.report_codec import CONTROLLER_REPORT_PART_COUNT, count_report_bytes


class QueuedReport(NamedTuple):
    """`byte_count` is the size before compression."""

    payload: bytes
    byte_count: int


class ReportQueue:
    """Serves the workers round-robin, which is roughly the order of the reports' times however they arrived.

    An operation commits only with the reports of all its workers, and each worker resends its backlog in one burst.
    A controller's turn has as many reports as it splits one into.
    `filled_ns` is the last time at which a report arrived in the empty queue.
    """

    def __init__(self, read_clock: Callable[[], int], is_controller: Callable[[int], bool]) -> None:
        self.byte_count = self._turn_report_count = 0
        self._is_controller = is_controller
        self._read_clock = read_clock
        self.filled_ns = read_clock()
        self._reports: OrderedDict[int, deque[QueuedReport]] = OrderedDict()

    def __bool__(self) -> bool:
        return bool(self._reports)

    def push_report(self, worker: int, payload: bytes) -> None:
        report = QueuedReport(payload, count_report_bytes(payload))
        if not self._reports:
            self.filled_ns = self._read_clock()
        self._reports.setdefault(worker, deque()).append(report)
        self.byte_count += report.byte_count

    def list_payloads(self, worker: int) -> list[bytes]:
        return [report.payload for report in self._reports.get(worker, ())]

    def pop_report(self) -> QueuedReport:
        worker, reports = self._reports.popitem(last=False)
        report = reports.popleft()
        has_parts = bool(reports) and self._is_controller(worker)
        self._turn_report_count = (self._turn_report_count + 1) % CONTROLLER_REPORT_PART_COUNT * has_parts
        if reports:
            self._reports[worker] = reports
            self._reports.move_to_end(worker, last=not self._turn_report_count)
        self.byte_count -= report.byte_count
        return report
