from random import Random

import numpy as np
import pytest

from qlease.compiler.pipeline import compile_submission
from qlease.ledger.state.progress import Progress
from qlease.ledger.state.records import ProgressRecord
from qlease.model.circuit import view_int32
from qlease.model.part_graph import decode_part_graph
from qlease.model.program import Submission
from qlease.model.testbed import Testbed
from tests.verify.harness import build_line_testbed


@pytest.mark.parametrize("deadline_s", [10.0, None])
def test_first_uncommitted_rank_follows_commits_in_any_order(deadline_s, monkeypatch):
    monkeypatch.setattr("qlease.ledger.state.progress._SCAN_CHUNK_SIZE", 4)
    source = "qreg q[3];" + "h q; cx q[0],q[1]; x q[1];" * 3
    submission = Submission(source, partition=(0,) * 3, shots=0, executions=3, optimize=False, deadline_s=deadline_s)
    program = compile_submission(submission, Testbed(build_line_testbed(2)))
    progress = Progress(record := ProgressRecord(), program, program.executions)
    operations = view_int32(decode_part_graph(program.graph.parts[0]).ranks).argsort()
    numbers = np.concatenate([operations + execution * len(operations) for execution in range(3)])
    random = Random(1)
    ranks = sorted(range(len(numbers)), key=lambda rank: rank + 20 * random.random())
    for rank in ranks:
        progress.states[numbers[rank]] = 1
        record.committed_count += 1
        first_rank = min(ranks[record.committed_count :], default=len(ranks))
        assert progress.find_first_uncommitted_rank() == (first_rank if deadline_s else record.committed_count)
