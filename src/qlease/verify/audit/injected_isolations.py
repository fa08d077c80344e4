"""Finds, from the turns in a worker's trace, the heralds that a fault of `chaos` kept from their shard."""

import math
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import msgspec

from qlease.cluster.node.trace_file import read_closing_time_ns, read_turns
from qlease.model.testbed import Testbed
from qlease.model.time_units import SECOND
from qlease.protocol.layout import Layout
from qlease.verify.audit.evidence import Outage
from qlease.verify.audit.lines import decode_trace
from qlease.verify.audit.pair_checks import get_finalization_limit_s
from qlease.verify.audit.trace_checks import get_program_id, is_herald_record


class InjectedIsolation(msgspec.Struct, frozen=True):
    """A fault of the turns of `worker` that overlap the monotonic times `first_ns` to `last_ns`.

    No record of their heralds could reach `shard` from log time `start` to `end`, which is None if all were destroyed.
    """

    shard: int
    worker: int
    first_ns: int
    last_ns: int
    start: float
    end: float | None


def list_pair_isolations(path: Path, faults: Sequence[InjectedIsolation], layout: Layout) -> dict[str, list[Outage]]:
    """Return the periods of `faults`, which are those of the worker with the trace `path`, by affected pair."""
    isolations: defaultdict[str, list[Outage]] = defaultdict(list)
    limit_ns, closed_ns = get_finalization_limit_s(Testbed(layout.testbed)) * SECOND, read_closing_time_ns(path)
    for start_ns, end_ns, records in read_turns(path) if faults else ():
        for fault in (fault for fault in faults if start_ns <= fault.last_ns and end_ns >= fault.first_ns):
            # A worker that moves because of the fault keeps no state.
            end = math.inf if fault.end is None or closed_ns <= fault.last_ns + limit_ns else fault.end
            for record in map(decode_trace, records):
                if is_herald_record(record) and fault.shard in layout.list_owners(get_program_id(record.pair_id)):
                    isolations[record.pair_id].append(Outage(fault.start, end))
    return isolations
