import gzip
import logging
import select
import zlib

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from qlease.protocol.ledger_api import ListPrograms
from tests.gateway.harness import PROGRAM_ID, PROGRAM_PATH, assert_error, format_request, wait_until

BODY = b'{"source": "circuit"}'
JSON_ROUTES = [
    ("POST", "/v1/programs"),
    ("POST", "/v1/users"),
    ("PATCH", "/v1/users/bob"),
    ("POST", "/v1/drain"),
    ("PUT", "/v1/retention"),
]


def test_routing_errors_have_the_error_form(gateway):
    assert_error(gateway.alice.get("/v2/programs"), 404, "not_found")
    assert_error(gateway.alice.get("/v1/programs/not-hexadecimal"), 404, "not_found")
    assert_error(gateway.anonymous.get("/static/..%2Fserver.py"), 404, "not_found")
    response = gateway.alice.put("/v1/programs")
    assert_error(response, 405, "invalid_input")
    assert response.headers["Allow"] == "GET, POST"


@pytest.mark.parametrize("body", [b"", b"{", b"[]", b"\xff\xfe", b'{"name": "\xff"}', b"[" * 50_000, b'{"a": 1e999}'])
def test_malformed_json_is_400(gateway, body):
    for method, path in JSON_ROUTES:
        assert_error(gateway.admin.request(method, path, content=body), 400, "invalid_input")


def test_misspelled_field_names_the_nearest_valid_one(gateway):
    assert_error(gateway.admin.post("/v1/programs", json={"source": "", "shot": 1}), 400, "invalid_input", "shots")
    assert_error(gateway.admin.post("/v1/users", json={"name": "x", "wieght": 1}), 400, "invalid_input", "weight")
    assert_error(gateway.admin.get(f"{PROGRAM_PATH}/results?folow=true"), 400, "invalid_input", "follow")


@pytest.mark.parametrize(
    "target",
    [
        *(f"{PROGRAM_PATH}/results?{query}" for query in ("start=-1", "start=x", f"start={2**64}", "follow=perhaps")),
        *(f"{PROGRAM_PATH}?wait_s={value}" for value in ("-1", "nan", "soon")),
        *(f"/v1/programs?{query}" for query in ("limit=0", "limit=10001", "before=inf", "before=nan")),
    ],
)
def test_malformed_query_is_400(gateway, target):
    gateway.cluster.add_program(PROGRAM_ID)
    assert_error(gateway.alice.get(target), 400, "invalid_input", target.partition("?")[2].partition("=")[0])


def test_oversized_idempotency_key_is_400(gateway):
    response = gateway.alice.post("/v1/programs", content=BODY, headers={"Idempotency-Key": "k" * 257})
    assert_error(response, 400, "invalid_input", "Idempotency-Key")


@pytest.mark.parametrize(("encoding", "compress"), [("gzip", gzip.compress), ("deflate", zlib.compress)])
def test_compressed_body_is_accepted(gateway, encoding, compress):
    source = "h q[0];\n" * 400_000
    body = compress(f'{{"source": "{source}"}}'.replace("\n", "\\n").encode())
    assert gateway.alice.post("/v1/programs", content=body, headers={"Content-Encoding": encoding}).status_code == 201
    assert gateway.pool.sources == [source]


@pytest.mark.parametrize(
    ("encoding", "body"),
    [("gzip", BODY), ("gzip", gzip.compress(BODY)[:-4]), ("gzip", gzip.compress(BODY) + b"x"), ("br", BODY)],
    ids=["corrupt", "truncated", "trailing", "unsupported"],
)
def test_invalid_compressed_body_is_400(gateway, encoding, body):
    response = gateway.alice.post("/v1/programs", content=body, headers={"Content-Encoding": encoding})
    assert_error(response, 400, "invalid_input")


def test_body_limit_applies_to_declared_chunked_and_decompressed_sizes(start_gateway):
    gateway = start_gateway(max_submission_bytes=20_000)
    assert gateway.alice.post("/v1/programs", content=BODY.ljust(20_000)).status_code == 201
    for options in (
        {"content": BODY.ljust(20_001)},
        {"content": iter([BODY, b" " * 20_000])},
        {"content": gzip.compress(BODY.ljust(10_000_000)), "headers": {"Content-Encoding": "gzip"}},
    ):
        assert_error(gateway.alice.post("/v1/programs", **options), 413, "limit_exceeded", "20,000")
    assert gateway.state.buffers.total == 0


def test_unfinished_upload_holds_only_its_users_quota(start_gateway):
    gateway = start_gateway(max_buffered_bytes_per_user=1000)
    connection = gateway.send_raw(format_request("POST", "/v1/programs", "Content-Length: 1000") + " " * 990)
    wait_until(lambda: gateway.state.buffers.total == 990)
    assert_error(gateway.alice.post("/v1/programs", content=BODY), 429, "overloaded", "buffered bytes")
    assert gateway.bob.post("/v1/programs", content=BODY).status_code == 201
    connection.close()
    wait_until(lambda: gateway.state.buffers.total == 0)


def test_unfinished_body_times_out(start_gateway):
    gateway = start_gateway(read_timeout_s=0.1)
    connection = gateway.send_raw(format_request("POST", "/v1/programs", "Content-Length: 1000") + "{")
    assert connection.recv(4096).startswith(b"HTTP/1.1 408")


@pytest.mark.parametrize(("chunk_bytes", "expected_status"), [(128 * 1024, b"201"), (1, b"408")])
def test_body_timeout_restarts_only_after_enough_bytes(start_gateway, chunk_bytes, expected_status):
    gateway = start_gateway(read_timeout_s=2.0)
    body = BODY.ljust(30 * chunk_bytes)
    connection = gateway.send_raw(format_request("POST", "/v1/programs", f"Content-Length: {len(body)}"))
    for offset in range(0, len(body), chunk_bytes):
        if select.select([connection], [], [], 0.15)[0]:
            break
        connection.sendall(body[offset : offset + chunk_bytes])
    assert connection.recv(4096).split()[1] == expected_status


def test_unfinished_headers_time_out(start_gateway):
    assert start_gateway(idle_timeout_s=0.1).send_raw("GET /healthz HTTP/1.1\r\nHost: loc").recv(4096) == b""


def test_malformed_header_is_neither_logged_nor_echoed(gateway, caplog):
    caplog.set_level(logging.DEBUG)
    response = gateway.send_raw("GET /v1/me HTTP/1.1\r\nAuthorization: Bearer secret\x01\r\n\r\n").makefile("rb").read()
    assert b'{"error":{"code":"invalid_input"' in response
    assert b"secret" not in response and "secret" not in caplog.text


def test_defect_is_500_without_details(gateway, caplog):
    gateway.cluster.fail_requests(ListPrograms, RuntimeError("private detail"))
    response = gateway.alice.get("/v1/programs")
    assert_error(response, 500, "internal")
    assert "private detail" in caplog.text and "private detail" not in response.text
    assert "alice-token" not in caplog.text


def test_request_rate_is_limited_per_user(start_gateway):
    gateway = start_gateway(requests_per_second=0.001, request_burst=3)
    assert [gateway.alice.get("/v1/me").status_code for _ in range(4)] == [200, 200, 200, 429]
    assert gateway.bob.get("/v1/me").status_code == 200


FIELDS = ["source", "partition", "shots", "seed", "name", "weight", "max_active_programs", "drained", "link"]
SCALARS = st.none() | st.booleans() | st.integers(-(2**70), 2**70) | st.floats(-1e300, 1e300) | st.text(max_size=8)


@settings(derandomize=True, max_examples=60, deadline=None, suppress_health_check=list(HealthCheck))
@given(st.dictionaries(st.sampled_from([*FIELDS, "retention_s"]), SCALARS | st.lists(SCALARS, max_size=2), max_size=3))
def test_no_json_document_causes_a_server_error(gateway, document):
    for method, path in JSON_ROUTES:
        assert gateway.admin.request(method, path, json=document).status_code < 500
