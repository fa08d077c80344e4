"""Finds the heralds in a trace whose every record a `cluster-restart` of `chaos` has destroyed."""

import math
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import msgspec

from qlease.cluster.node.trace_file import read_trace_records
from qlease.protocol.layout import Layout
from qlease.verify.audit.evidence import Outage
from qlease.verify.audit.lines import decode_trace
from qlease.verify.audit.trace_checks import get_program_id, is_herald_record


class InjectedIsolation(msgspec.Struct, frozen=True):
    """Every node had ended at monotonic time `killed_ns`, which is log time `start` of `shard`."""

    shard: int
    killed_ns: int
    start: float


def list_pair_isolations(path: Path, faults: Sequence[InjectedIsolation], layout: Layout) -> dict[str, list[Outage]]:
    """Return the periods of `faults` by affected pair of the trace `path`."""
    isolations: defaultdict[str, list[Outage]] = defaultdict(list)
    for record in filter(is_herald_record, map(decode_trace, read_trace_records(path))):
        shards = layout.list_owners(get_program_id(record.pair_id))
        for fault in faults:
            if fault.shard in shards and (record.computed_ns or 0) <= fault.killed_ns:
                isolations[record.pair_id].append(Outage(fault.start, math.inf))
    return isolations
