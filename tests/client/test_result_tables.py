"""`fetch_results` against gateways that interrupt or damage an Arrow stream."""

import threading

import pyarrow as pa
import pytest

import qlease
from qlease.client import job as job_module
from qlease.client.background import prefetch_chunks
from tests.client.stub_gateway import DISCONNECT, Stream, build_status

COMPLETED = build_status(state="completed", acknowledged_operation_count=10)


def encode_stream(sequences):
    """Return a stream of the `sequence` column with two rows per batch."""
    table, sink = pa.table({"sequence": list(sequences)}), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table, max_chunksize=2)
    return sink.getvalue().to_pybytes()


@pytest.fixture
def fetch_results(start_gateway):
    """Return a function that returns the frame, and the `start` of each request. The last stream repeats."""

    def fetch(streams, columns=("sequence",)):
        gateway = start_gateway((200, COMPLETED), (200, COMPLETED), *streams)
        with qlease.Client(gateway.url, "secret") as client:
            frame = client.get_job("ab12").fetch_results(columns)
        return frame, [int(request.query["start"]) for request in gateway.requests[2:]]

    return fetch


@pytest.mark.parametrize(("end", "start"), [(0, 0), (20, 0), (-8, 6), (-9, 4), (-60, 4)])
def test_download_resumes_after_the_last_complete_batch(fetch_results, end, start):
    streams = [Stream(encode_stream(range(6))[:end], DISCONNECT), Stream(encode_stream(range(start, 13)))]
    frame, starts = fetch_results(streams)
    assert (frame["sequence"].tolist(), starts) == (list(range(10)), [0, start])


@pytest.mark.parametrize(
    ("stream", "message"),
    [
        (Stream(encode_stream([0, 1, 3, 4])), "expected the sequences 2 to 3"),
        (Stream(encode_stream(range(4))), "expected 10 results, got 4"),
        (Stream(encode_stream(range(10))[:-12]), "invalid Arrow stream"),
        (Stream(encode_stream("ab")), "expected the schema"),
        (Stream(b"", DISCONNECT), "interrupted"),
    ],
    ids=["gap", "short", "truncated", "other schema", "no progress"],
)
def test_invalid_stream_is_an_error(fetch_results, stream, message):
    with pytest.raises(qlease.QleaseError, match=message):
        fetch_results([stream])


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        (["fidelty"], "unknown name 'fidelty'.*fidelity"),
        (["name"] * 2, "more than once"),
        ([], "list"),
        ("name", "list"),
    ],
)
def test_invalid_columns_are_refused(fetch_results, columns, message):
    with pytest.raises(qlease.InvalidInputError, match=message):
        fetch_results([], columns)


def respond_with_range(request):
    if "start" not in request.query:
        return 200, COMPLETED
    return Stream(encode_stream(range(int(request.query["start"]), int(request.query["end"]))))


def test_long_download_uses_several_gateways_and_survives_one(start_gateway, monkeypatch):
    monkeypatch.setattr(job_module, "_MIN_RANGE_ROW_COUNT", 3)
    gateways = [
        start_gateway(respond_with_range),
        start_gateway(respond_with_range),
        start_gateway(Stream(b"", DISCONNECT)),
    ]
    with qlease.Client([gateway.url for gateway in gateways], "secret") as client:
        assert client.get_job("ab12").fetch_results(["sequence"])["sequence"].tolist() == list(range(10))
    starts = [{item.query["start"] for item in gateway.requests if "start" in item.query} for gateway in gateways]
    assert starts == [{"0", "6"}, {"3"}, {"6"}]


def test_interrupted_download_leaves_no_thread_in_pyarrow(start_gateway, monkeypatch):
    """The interpreter's exit would abort the process in such a thread."""
    monkeypatch.setattr(job_module, "_MIN_RANGE_ROW_COUNT", 3)
    open_stream, decoding_threads, interrupts = pa.ipc.open_stream, set(), [KeyboardInterrupt()]

    def record_thread(*arguments, **options):
        decoding_threads.add(threading.current_thread())
        if threading.current_thread() is threading.main_thread() and interrupts:
            raise interrupts.pop()
        return open_stream(*arguments, **options)

    monkeypatch.setattr(pa.ipc, "open_stream", record_thread)
    with qlease.Client([start_gateway(respond_with_range).url for _ in range(3)], "secret") as client:
        with pytest.raises(KeyboardInterrupt):
            client.get_job("ab12").fetch_results(["sequence"])
        assert client.get_job("ab12").fetch_results(["sequence"])["sequence"].tolist() == list(range(10))
    assert decoding_threads == {threading.main_thread()}


def test_prefetch_stops_and_closes_an_endless_stream():
    stop_event, closed_event = threading.Event(), threading.Event()

    def yield_chunks():
        try:
            while True:
                yield b"chunk"
                stop_event.wait()
        finally:
            closed_event.set()

    chunks = prefetch_chunks(yield_chunks(), stop_event)
    assert next(chunks) == b"chunk"
    stop_event.set()
    assert len(list(chunks)) <= 1 and closed_event.is_set()
