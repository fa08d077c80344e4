"""The reports that a leader has received and not yet proposed."""

from collections import OrderedDict, deque
from typing import NamedTuple

from qlease.protocol.report_codec import count_report_bytes


class QueuedReport(NamedTuple):
    """`byte_count` is the size before compression."""

    payload: bytes
    byte_count: int


class ReportQueue:
    """Serves the workers round-robin, which is roughly the order of the reports' times however they arrived.

    An operation commits only with the reports of all its workers, and each worker resends its backlog in one burst.
    """

    def __init__(self) -> None:
        self.byte_count = 0
        self._reports: OrderedDict[int, deque[QueuedReport]] = OrderedDict()

    def __bool__(self) -> bool:
        return bool(self._reports)

    def push_report(self, worker: int, payload: bytes) -> None:
        report = QueuedReport(payload, count_report_bytes(payload))
        self._reports.setdefault(worker, deque()).append(report)
        self.byte_count += report.byte_count

    def pop_report(self) -> QueuedReport:
        worker, reports = self._reports.popitem(last=False)
        report = reports.popleft()
        if reports:
            self._reports[worker] = reports
        self.byte_count -= report.byte_count
        return report
