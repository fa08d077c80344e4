"""Packed tables keep every value, and result pages leave out what their other columns imply."""

from random import Random

import msgspec
import numpy as np
import zstandard
from hypothesis import given, settings
from hypothesis.extra.numpy import arrays
from hypothesis.strategies import data, integers, lists, sets, tuples

from qlease.ledger.stored import result_tables
from qlease.ledger.stored.pages import ResultPage
from qlease.ledger.tables import pack_columns, unpack_columns
from qlease.protocol.ledger_api import ReadResults
from qlease.verify.circuits import generate_mirror_program
from tests.verify.harness import create_cluster

QUBIT_PROCESSORS = [5, 5, 7, 2]


@settings(derandomize=True, max_examples=200, deadline=None)
@given(arrays(np.int64, tuples(integers(1, 8), integers(0, 40))), sets(integers(0, 7)), integers(0, 63))
def test_packing_preserves_every_value(columns, unordered_indices, shift):
    for table in (columns, np.tile(columns >> shift, 30)):
        assert np.array_equal(unpack_columns(pack_columns(table, unordered_indices, range(0, len(table), 2))), table)


def test_table_of_release_0_6_0_is_read():
    assert unpack_columns(bytes([2, 1, 2, 2, 3, 0x58, 0, 2, 0])).tolist() == [[1, -1], [300, 300]]


@settings(derandomize=True, max_examples=100, deadline=None)
@given(data(), lists(tuples(integers(0, 3), integers(-1, 3)), max_size=20), integers(9, 10))
def test_result_tables_preserve_values_that_contradict_their_predictions(source, qubits, column_count):
    def draw_table(*shape):
        return source.draw(arrays(np.int64, shape))

    results = draw_table(column_count, len(qubits))
    results[3:5] = np.array(qubits).reshape(-1, 2).T
    is_remote = result_tables.mark_remote_results(results, QUBIT_PROCESSORS)
    remotes = draw_table(7, remote_count := int(is_remote.sum()))
    remotes[0] = remotes[0] % 3 + 1
    tables = result_tables.ResultTables(results, remotes, draw_table(3, int(remotes[0].sum())), is_remote)
    packed, version = result_tables.pack_result_tables(tables), result_tables.RESULT_FORMAT_VERSION
    assert all(map(np.array_equal, result_tables.unpack_result_tables(packed, QUBIT_PROCESSORS, version), tables))
    times = draw_table(2, len(qubits))
    packed = result_tables.pack_declared_times(times, tables)
    assert np.array_equal(result_tables.unpack_declared_times(packed, tables, version), times)
    packed = result_tables.pack_remote_times(times := draw_table(2, remote_count), tables)
    assert np.array_equal(result_tables.unpack_remote_times(packed, tables, version), times)


def test_result_page_takes_under_4_5_bytes_for_each_result():
    cluster, program = create_cluster(coordinator_count=1), generate_mirror_program(Random(1), (0, 1) * 6, 1500)
    job = cluster.submit(msgspec.structs.replace(program.submission, pinned=True, shots=0))
    assert cluster.run_until_done()
    page = cluster.call(cluster.groups[1], ReadResults(job.id, None, 0), ResultPage)
    assert page.next_start > 2000
    assert len(zstandard.compress(msgspec.msgpack.encode(page), 1)) / page.next_start < 4.5
