"""Checks across programs and controllers that no two consumed pairs come from overlapping attempts of one link.

Network time starts again with the cluster. So attempts are compared only if one process measured both of their pairs:
its network time never decreases, and each controller that sends it steps has adopted that.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from qlease.devices.trace import HeraldTrace, MeasurementTrace
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.verify.audit.evidence import DeviceEvent, StoredProgram, Violation
from qlease.verify.audit.purification_checks import list_hop_pairs

# The audit of a directory has one process's attempts of this much network time in memory at once.
WINDOW_NS: Final = 10 * SECOND


class LinkAttempt(NamedTuple):
    """The attempt that made a consumed pair, in network time. `process` measured it at the lower end of `link`."""

    link: tuple[int, int]
    process: int
    start_ns: int
    end_ns: int
    pair_id: str


def list_link_attempts(program: StoredProgram, events: Sequence[DeviceEvent], testbed: Testbed) -> list[LinkAttempt]:
    """Omit pairs with a missing record, and those of releases up to 0.6.0, which traced no `pause_ns`."""
    heralds = {event.record.pair_id: event.record for event in events if isinstance(event.record, HeraldTrace)}
    processes = {
        (event.record.pair_id, event.record.processor): event.process
        for event in events
        if isinstance(event.record, MeasurementTrace)
    }
    attempts = []
    for result in program.iterate_remote_results():
        for pair_ids, ends in zip(list_hop_pairs(result), pairwise(result.route or ()), strict=False):
            process = processes.get((pair_ids[0], min(ends)))
            for herald in map(heralds.get, pair_ids):
                if process is not None and herald and herald.pause_ns is not None and herald.declared_ns is not None:
                    link, end_ns = testbed.links[herald.link], herald.declared_ns
                    start_ns = end_ns - link.attempt_period_ns
                    attempts.append(LinkAttempt(link.ends, process, start_ns, end_ns, herald.pair_id))
    return attempts


def check_link_attempts(attempts: Iterable[LinkAttempt]) -> Iterator[Violation]:
    for first, second in pairwise(sorted(attempts)):
        if (first.link, first.process) == (second.link, second.process) and second.start_ns < first.end_ns:
            message = (
                f"its attempts for pairs {first.pair_id} and {second.pair_id} overlap from network time "
                f"{second.start_ns} ns to {first.end_ns} ns"
            )
            yield Violation("timing", f"link {first.link}", message)


def store_link_attempts(attempts: Iterable[LinkAttempt], directory: Path, program_id: str) -> None:
    """Write each attempt to a subdirectory for its process and every window that it overlaps."""
    windows: defaultdict[str, list[LinkAttempt]] = defaultdict(list)
    for attempt in attempts:
        for window in range(attempt.start_ns // WINDOW_NS, attempt.end_ns // WINDOW_NS + 1):
            windows[f"{attempt.process}-{window}"].append(attempt)
    for name, window_attempts in windows.items():
        (directory / name).mkdir(parents=True, exist_ok=True)
        (directory / name / program_id).write_bytes(msgspec.msgpack.encode(window_attempts))


def check_stored_window(directory: Path) -> list[Violation]:
    """Check one subdirectory of `store_link_attempts`."""
    files = (msgspec.msgpack.decode(path.read_bytes(), type=list[LinkAttempt]) for path in directory.iterdir())
    return list(check_link_attempts(attempt for attempts in files for attempt in attempts))
