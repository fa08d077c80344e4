"""The size of a stored page, and of each slice that a gateway formats, does not grow with a condition's width."""

from array import array

import msgspec
import pytest

from qlease.gateway.routes.stream_routes import _split_results
from qlease.ledger.stored.condition_bits import count_condition_bits, pack_condition_bits, unpack_condition_bits
from qlease.ledger.stored.pages import ResultPage, format_results
from qlease.model.program import Submission
from qlease.protocol.ledger_api import ReadResults
from tests.verify.harness import create_cluster

WIDTH, EXECUTIONS = 50_000, 12


@pytest.mark.parametrize(
    "clbits", [(), (3,), range(65), range(7, 900), range(0, 900, 3), (*range(2, 90), 95, *range(100, 300, 2))]
)
def test_packed_bits_are_restored(clbits):
    packed = pack_condition_bits(memoryview(array("i", clbits)))
    assert (unpack_condition_bits(packed), count_condition_bits(packed)) == (tuple(clbits), len(clbits))


@pytest.fixture(scope="module")
def page():
    cluster = create_cluster(coordinator_count=1)
    source = f"qreg q[1]; creg d[1]; creg c[{WIDTH}]; if(c==0) x q[0]; if(c==1) x q[0]; h q[0];"
    job = cluster.submit(Submission(source, executions=EXECUTIONS))
    assert cluster.run_until_done()
    return cluster.call(cluster.groups[1], ReadResults(job.id, None, 0), ResultPage)


def test_page_is_small(page):
    assert page.next_start == 3 * EXECUTIONS
    assert len(msgspec.msgpack.encode(page)) < 2000


@pytest.mark.parametrize("start", [0, 7])
@pytest.mark.parametrize("is_listed", [False, True], ids=["packed", "listed as by 0.5.0"])
def test_gateway_formats_bounded_slices_with_every_line(page, start, is_listed):
    expected_bits = tuple(range(1, WIDTH + 1))
    if is_listed:
        page = msgspec.structs.replace(page, condition_clbits=dict.fromkeys(page.condition_clbits, expected_bits))
        page = msgspec.msgpack.decode(msgspec.msgpack.encode(page), type=ResultPage)
    contents = [build_content() for _, build_content, *_ in _split_results(page, start)]
    assert max(map(len, contents)) < 1 << 20
    assert b"".join(contents) == format_results(msgspec.structs.replace(page, start=start))
    lines = msgspec.json.Decoder().decode_lines(b"".join(contents))
    assert [line["sequence"] for line in lines] == list(range(start, 3 * EXECUTIONS))
    assert all(line.get("condition_clbits") == (None if line["name"] == "h" else list(expected_bits)) for line in lines)
