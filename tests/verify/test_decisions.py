"""In the traces of releases 0.5.0 and 0.6.0, the audit finds a decision that used a birth before its herald."""

import msgspec
import pytest

from qlease.devices.trace import DecisionTrace
from qlease.model.testbed import Testbed
from qlease.verify.audit.declared_time import ProcessorChecker
from qlease.verify.audit.lines import decode_trace
from tests.verify.harness import build_line_testbed


@pytest.mark.parametrize(("herald_ns", "promises"), [(1000, []), (1001, ["timing"])])
def test_decision_is_a_violation_exactly_if_it_precedes_a_herald(herald_ns, promises):
    checker = ProcessorChecker(Testbed(build_line_testbed(3)))
    encoded = msgspec.msgpack.encode(DecisionTrace(1, "booking", 1000, [(0, 900), (1, herald_ns)]))
    checker.add_records([decode_trace(encoded)])
    assert [violation.promise for violation in checker.list_violations()] == promises
