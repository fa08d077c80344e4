"""Which heralds in a trace a fault of `chaos` explains."""

import math

import msgspec

from qlease.cluster.node.trace_file import TraceWriter, list_trace_files
from qlease.devices.trace import HeraldTrace
from qlease.verify.audit.evidence import Outage
from qlease.verify.audit.injected_isolations import InjectedIsolation, list_pair_isolations
from qlease.verify.simulated_cluster import build_layout
from tests.verify.harness import build_line_testbed

LAYOUT = build_layout(build_line_testbed(2))


def test_restart_explains_only_the_heralds_before_it(tmp_path):
    writer = TraceWriter(tmp_path)
    for time_ns in (10, 30):
        writer.append_record(msgspec.msgpack.encode(HeraldTrace(0, 0, f"00-0-{time_ns}", 0, False, 0, 0, time_ns)))
    writer.close()
    isolations = list_pair_isolations(list_trace_files(tmp_path)[0], [InjectedIsolation(0, 20, 1.0)], LAYOUT)
    assert isolations == {"00-0-10": [Outage(1.0, math.inf)]}
