"""The Arrow batches of a program's pages give the same table and frame as its NDJSON lines."""

import subprocess
import sys

import msgspec
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from qlease.analysis.virtual import VirtualJob
from qlease.client.records.tables import build_table, convert_to_frame
from qlease.gateway.routes.arrow_results import encode_pair_batch, encode_schema
from qlease.ledger.stored.pages import PAGE_ROW_COUNT, PairPage, ResultPage, format_pairs
from qlease.ledger.tables import pack_columns, unpack_columns
from qlease.model.program import Submission
from qlease.model.results import PairRecord
from qlease.model.settings import Settings
from qlease.model.table_schemas import PAIR_SCHEMA
from qlease.protocol.ledger_api import ReadPairs, ReadResults
from qlease.protocol.reports import Outcome
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.analysis.circuits import HEADER, run_chain_with_rollback
from tests.ledger.arrow_harness import assert_arrow_matches_lines, assert_frame_matches_table
from tests.verify.harness import build_line_testbed

MIXED_SOURCE = (
    f"{HEADER}qreg q[5]; creg c[5]; creg wide[90]; h q; cx q[0],q[1]; cx q[0],q[2]; cz q[3],q[0]; t q[3]; cx q[4],q[2];"
    "cx q[2],q[3]; measure q[0] -> c[0]; if(c==1) x q[1]; if(wide==0) cx q[1],q[3]; reset q[0]; measure q -> c;"
)


def read_pages(cluster, job):
    pages = [cluster.call(cluster.groups[1], ReadResults(job.id, None, 0), ResultPage)]
    while not pages[-1].is_last:
        pages.append(cluster.call(cluster.groups[1], ReadResults(job.id, None, pages[-1].next_start), ResultPage))
    return pages


def run_program(source, settings=None, **fields):
    layout = build_layout(
        build_line_testbed(4, pair_lifetime_ms=100), coordinator_count=1, settings=settings or Settings()
    )
    cluster = SimulatedCluster(layout, seed=1)
    job = cluster.submit(Submission(source, seed=1, shots=0, **fields))
    assert cluster.run_until_done() and job.status.state == "completed"
    return cluster, job


def run_mixed_program(settings=None):
    return run_program(MIXED_SOURCE, settings, partition=(0, 0, 1, 3, 2), pinned=True, executions=8, optimize=False)


@pytest.mark.parametrize("policy", ["reserve-ahead", "reserve-after-herald"])
def test_conditions_hops_and_executions_match(policy):
    table = assert_arrow_matches_lines(read_pages(*run_mixed_program(Settings(policy=policy))))
    assert set(pc.list_value_length(table["pairs"]).to_pylist()) == {None, 1, 2, 3}
    assert set(pc.list_value_length(table["condition_clbits"]).to_pylist()) == {None, 5, 90}
    assert pc.max(table["execution"]).as_py() == 7
    assert pc.any(pc.match_substring(pc.list_flatten(table["pairs"]), "pool")).as_py() == (policy != "reserve-ahead")


def test_rewritten_circuit_with_frames_matches():
    source = f"{HEADER}qreg q[3]; creg c[3];" + "h q; cx q[0],q[1]; cx q[0],q[2]; t q; swap q[1],q[0];" * 6
    cluster, job = run_program(f"{source} measure q -> c;", partition=(0, 1, 1), executions=3, optimize=True)
    table = assert_arrow_matches_lines(read_pages(cluster, job))
    assert table["source_operation"].null_count == 0
    assert 0 < table["frame"].null_count < len(table)


def test_local_program_of_several_pages_matches():
    pages = read_pages(*run_program(f"{HEADER}qreg q[4]; h q; cx q[0],q[1];", executions=PAGE_ROW_COUNT // 2))
    assert len(pages) > 1
    assert len(assert_arrow_matches_lines(pages)) == 5 * PAGE_ROW_COUNT // 2


def test_program_with_a_rollback_matches():
    cluster, job = run_chain_with_rollback()
    assert len(assert_arrow_matches_lines(read_pages(cluster, job))["epoch"].unique()) > 1


@pytest.mark.parametrize("policy", ["reserve-ahead", "reserve-after-herald", None])
def test_pairs_match(policy):
    cluster, job = run_mixed_program(Settings(policy=policy)) if policy else run_chain_with_rollback()
    page = cluster.call(cluster.groups[1], ReadPairs(job.id, None, 2), PairPage)
    # The last rows get every outcome, which no short run has.
    columns = unpack_columns(page.pairs)
    columns[7, -len(Outcome) :] = list(Outcome)
    page.pairs = pack_columns(columns)
    expected = build_table(msgspec.json.Decoder(PairRecord).decode_lines(format_pairs(page)), PAIR_SCHEMA)
    for compression in (None, "zstd"):
        table = pa.ipc.open_stream(encode_schema(None) + encode_pair_batch(page, compression)).read_all()
        table.validate(full=True)
        assert table.equals(expected, check_metadata=True)
    pd.testing.assert_frame_equal(convert_to_frame(table), expected.to_pandas())


def test_empty_page_matches():
    assert len(assert_arrow_matches_lines([ResultPage(program_id="ab12", first=0, start=0, next_start=0)])) == 0


def test_virtual_job_returns_the_selected_columns():
    job, columns = VirtualJob(*run_mixed_program(), None), ["route", "fidelity", "qubits"]
    assert_frame_matches_table(job.fetch_results(columns), job.fetch_record().result_table.select(columns))


def test_cells_that_share_an_array_are_read_only():
    qubits = VirtualJob(*run_mixed_program(), None).fetch_results(["qubits"])["qubits"]
    with pytest.raises(ValueError, match="read-only"):
        qubits[0][0] = 9


def test_gateway_loads_pyarrow_on_demand_and_never_pandas():
    script = (
        "import sys, msgspec, qlease.gateway.server; assert 'pyarrow' not in sys.modules;"
        "from qlease.gateway.routes.arrow_results import ResultPage, encode_batch;"
        "from qlease.model.table_schemas import RESULT_SCHEMA;"
        "assert encode_batch(msgspec.msgpack.decode(sys.stdin.buffer.read(), type=ResultPage), RESULT_SCHEMA.names);"
        "assert 'pandas' not in sys.modules"
    )
    page = read_pages(*run_mixed_program(Settings(policy="reserve-after-herald")))[0]
    subprocess.run([sys.executable, "-c", script], input=msgspec.msgpack.encode(page), check=True)
