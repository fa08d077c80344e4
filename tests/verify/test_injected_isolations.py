"""Which heralds in a trace a fault of `chaos` explains."""

import math
import time

import msgspec
import pytest

from qlease.cluster.node.trace_file import TraceWriter, list_trace_files
from qlease.devices.trace import HeraldTrace
from qlease.verify.audit.evidence import Outage
from qlease.verify.audit.injected_isolations import InjectedIsolation, list_pair_isolations
from qlease.verify.simulated_cluster import build_layout
from tests.verify.harness import build_line_testbed

LAYOUT = build_layout(build_line_testbed(2))


def write_turn(writer, pair_id):
    """Return a time between the turn's records and its messages."""
    writer.append_record(msgspec.msgpack.encode(HeraldTrace(0, 0, pair_id, 0, False)))
    writer.flush()
    time_ns = time.monotonic_ns()
    writer.flush()
    return time_ns


@pytest.mark.parametrize(("has_moved", "expected_end"), [(False, 2.0), (True, math.inf)])
def test_fault_affects_only_the_turns_that_it_overlaps(tmp_path, has_moved, expected_end):
    writer = TraceWriter(tmp_path)
    times_ns = [write_turn(writer, f"00-0-{index}") for index in range(3)]
    if has_moved:
        writer.close()
    fault = InjectedIsolation(0, 0, times_ns[1], times_ns[1], 1.0, 2.0)
    isolations = list_pair_isolations(list_trace_files(tmp_path)[0], [fault], LAYOUT)
    if not has_moved:
        writer.close()
    assert isolations == {"00-0-1": [Outage(1.0, expected_end)]}
