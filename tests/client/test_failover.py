"""The client against gateways that fail, pause and refuse."""

import ssl

import pytest

import qlease
from qlease.client.http.protocol import parse_urls, select_peer_urls
from qlease.cluster.certificates import issue_certificates
from qlease.cluster.directory import ClusterDirectory
from tests.client.stub_gateway import DISCONNECT, PAUSE, Stream, build_error, build_status, encode_results

SOURCE = "OPENQASM 2.0; qreg q[1]; h q;"
ACCEPTED = (201, build_status())


def connect(*gateways, **options):
    return qlease.Client([gateway.url for gateway in gateways], "secret", **{"attempt_timeout_s": 0.5} | options)


def list_keys(*gateways):
    return [request.headers["Idempotency-Key"] for gateway in gateways for request in gateway.requests]


@pytest.mark.parametrize("failure", [PAUSE, DISCONNECT, build_error(503, "unavailable"), (502, "proxy error")])
def test_submission_moves_to_the_next_gateway_with_the_same_key(start_gateway, failure):
    first, second = start_gateway(failure), start_gateway(ACCEPTED)
    with connect(first, second) as client:
        assert client.submit(SOURCE, shots=5, seed=3).id == "ab12"
    assert first.requests
    assert len(set(list_keys(first, second))) == 1
    assert "Qlease-First-Attempt" not in second.requests[-1].headers
    assert second.requests[0].body == {"source": SOURCE, "shots": 5, "seed": 3}
    assert second.requests[0].headers["Authorization"] == "Bearer secret"


def test_plaintext_connection_that_never_gets_a_response_suggests_tls(start_gateway):
    gateway = start_gateway(DISCONNECT)
    with connect(gateway, retry_timeout_s=0.1) as client, pytest.raises(qlease.UnavailableError, match="https://"):
        client.list_programs()


def test_separate_submissions_have_separate_keys(start_gateway):
    gateway = start_gateway(ACCEPTED)
    gateway.user_name = "alice"
    with connect(gateway) as client:
        client.submit(SOURCE)
        client.submit(SOURCE)
        client.submit(SOURCE, idempotency_key="mine")
    assert len(set(list_keys(gateway))) == 3
    assert list_keys(gateway)[-1] == "mine"
    assert len({request.body["seed"] for request in gateway.requests}) == 3
    assert ["Qlease-First-Attempt" in request.headers for request in gateway.requests] == [True, True, False]


def test_client_learns_the_other_gateways(start_gateway):
    first, second = start_gateway(ACCEPTED), start_gateway((200, build_status(state="completed", counts={"1": 3})))
    first.cluster_status = {"urls": [first.url, second.url]}
    with connect(first) as client:
        job = client.submit(SOURCE)
        first.stop()
        assert job.result().counts == {"1": 3}


def test_client_learns_the_gateway_that_replaces_another(start_gateway):
    first, removed, added = (start_gateway(ACCEPTED) for _ in range(3))
    with connect(first) as client:
        for peer in (removed, added):
            first.cluster_status = {"urls": [first.url, peer.url]}
            client.submit(SOURCE)
        first.stop()
        client.submit(SOURCE)
    assert added.requests and not removed.requests


def test_token_is_not_sent_to_a_plaintext_or_local_peer_of_a_remote_gateway():
    advertised = ["http://b.invalid:1", "https://127.0.0.1:2", "https://c.invalid:3/"]
    assert select_peer_urls("https://a.invalid:1", advertised) == ["https://c.invalid:3"]


def test_urls_are_split_and_validated():
    assert parse_urls(" http://127.0.0.1:1/, http://127.0.0.1:2,") == ["http://127.0.0.1:1", "http://127.0.0.1:2"]
    for url in ("127.0.0.1:1", "http://127.0.0.1:port", "ftp://127.0.0.1", ""):
        with pytest.raises(qlease.InvalidInputError, match="URL"):
            parse_urls(url)


@pytest.mark.parametrize("suffix", ["#token=secret", "?token=secret"])
def test_url_with_a_token_is_refused_without_repeating_it(suffix):
    with pytest.raises(qlease.InvalidInputError, match=r"use 'http://127.0.0.1:1/', and set QLEASE_TOKEN") as caught:
        parse_urls(f"http://127.0.0.1:1/{suffix}")
    assert "secret" not in str(caught.value)


@pytest.mark.parametrize(
    ("response", "error_type"),
    [
        (build_error(400, "invalid_input"), qlease.InvalidInputError),
        (build_error(401, "unauthenticated"), qlease.AuthenticationError),
        (build_error(422, "infeasible"), qlease.ProgramRefusedError),
        (build_error(429, "overloaded", retry_after_s=2.0), qlease.ProgramRefusedError),
    ],
)
def test_definite_errors_are_not_retried(start_gateway, response, error_type):
    gateway = start_gateway(response)
    with connect(gateway, attempt_timeout_s=30) as client, pytest.raises(error_type, match="message"):
        client.submit(SOURCE)
    assert len(gateway.requests) == 1


def test_overload_is_retried_within_the_admission_timeout(start_gateway):
    overloaded = build_error(429, "overloaded", retry_after_s=0.01)
    gateway = start_gateway(overloaded, overloaded, ACCEPTED)
    with connect(gateway) as client:
        assert client.submit(SOURCE, admission_timeout_s=60).id == "ab12"
    assert len(set(list_keys(gateway))) == 1


def test_refusal_for_an_unreachable_shard_is_retried_with_another_key(start_gateway):
    gateway = start_gateway(build_error(429, "overloaded", resource="shard"), ACCEPTED)
    with connect(gateway) as client:
        assert client.submit(SOURCE).id == "ab12"
    assert len(set(list_keys(gateway))) == 2


def test_overload_after_an_unknown_outcome_is_not_reported_as_a_refusal(start_gateway):
    gateway = start_gateway(DISCONNECT, build_error(429, "overloaded"))
    with connect(gateway, retry_timeout_s=0.2) as client, pytest.raises(qlease.UnavailableError):
        client.submit(SOURCE)


@pytest.mark.parametrize(
    ("status", "code", "error_type"),
    [(422, "infeasible", qlease.ProgramRefusedError), (413, "limit_exceeded", qlease.LimitExceededError)],
)
def test_refusal_is_reported_only_if_a_delayed_attempt_would_be_refused_too(start_gateway, status, code, error_type):
    state_dependent = build_error(status, code, is_state_dependent=True)
    for responses in ([state_dependent], [DISCONNECT, build_error(status, code)]):
        with connect(start_gateway(*responses)) as client, pytest.raises(error_type):
            client.submit(SOURCE)
    with connect(start_gateway(DISCONNECT, state_dependent)) as client:
        with pytest.raises(qlease.UnavailableError, match=f"{code} message; an earlier attempt") as failure:
            client.submit(SOURCE, idempotency_key="key", seed=1)
        assert failure.value.idempotency_key == "key"


def test_later_call_with_the_key_of_an_unanswered_attempt_is_not_reported_as_refused(start_gateway):
    gateway = start_gateway(DISCONNECT, build_error(429, "overloaded"))
    with connect(gateway, retry_timeout_s=0) as client:
        for _ in range(2):
            with pytest.raises(qlease.UnavailableError):
                client.submit(SOURCE, idempotency_key="key", seed=1)
        with pytest.raises(qlease.OverloadedError):
            client.submit(SOURCE, idempotency_key="other", seed=1)


@pytest.mark.parametrize("ending", [DISCONNECT, PAUSE])
@pytest.mark.parametrize("follow", [True, False])
def test_stream_resumes_after_the_last_complete_line(start_gateway, ending, follow):
    def respond(request):
        if request.path.endswith("/results"):
            return Stream(encode_results(range(int(request.query["start"]), 10)))
        return 200, build_status(state="completed", operation_count=10, acknowledged_operation_count=10)

    first = start_gateway(ACCEPTED, Stream(encode_results(range(5))[:-20], ending))
    second = start_gateway(respond)
    with connect(first, second) as client:
        results = list(client.submit(SOURCE).stream_results(follow=follow))
    assert [result.sequence for result in results] == list(range(10))


def test_stream_with_a_gap_is_an_error(start_gateway):
    gateway = start_gateway(ACCEPTED, Stream(encode_results([0, 2])))
    with connect(gateway) as client, pytest.raises(qlease.QleaseError, match="expected sequence 1, got 2"):
        list(client.submit(SOURCE).stream_results())


def test_stream_of_a_failed_program_ends_with_its_error(start_gateway):
    failed = build_status(state="failed", error="processor 3 is down", acknowledged_operation_count=2)
    gateway = start_gateway(ACCEPTED, Stream(encode_results(range(2))), (200, failed))
    with connect(gateway, attempt_timeout_s=30) as client:
        job = client.submit(SOURCE)
        stream = job.stream_results()
        assert [next(stream).sequence, next(stream).sequence] == [0, 1]
        with pytest.raises(qlease.ProgramFailedError, match="processor 3 is down"):
            next(stream)
        with pytest.raises(qlease.ProgramFailedError):
            job.result()


def test_result_times_out_without_cancelling(start_gateway):
    gateway = start_gateway(ACCEPTED)
    with connect(gateway) as client, pytest.raises(TimeoutError, match="still running"):
        client.submit(SOURCE).result(timeout_s=0.02)
    assert not any(request.path.endswith("/cancel") for request in gateway.requests)


def test_tls_needs_the_clusters_ca_file(start_gateway, tmp_path, monkeypatch):
    directory = ClusterDirectory(tmp_path)
    directory.gateway_key_file.parent.mkdir(parents=True, exist_ok=True)
    issue_certificates(directory, ["127.0.0.1"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory.gateway_key_file)
    gateway = start_gateway(ACCEPTED, ssl_context=context)
    with connect(gateway) as client, pytest.raises(qlease.QleaseError, match="QLEASE_CA_FILE"):
        client.submit(SOURCE)
    assert not gateway.requests
    monkeypatch.setenv("QLEASE_CA_FILE", str(directory.ca_certificate_file))
    with connect(gateway) as client:
        assert client.submit(SOURCE).id == "ab12"


def test_submission_moves_on_from_two_gateways_whose_compilers_are_full(start_gateway):
    refusal = build_error(429, "overloaded", resource="compiler", retry_after_s=1.0)
    gateways = [start_gateway(response) for response in (refusal, refusal, ACCEPTED)]
    with connect(*gateways) as client:
        assert client.submit(SOURCE, admission_timeout_s=0).id == "ab12"
    assert len(set(list_keys(*gateways))) == 1 and "Qlease-First-Attempt" in gateways[2].requests[0].headers


@pytest.mark.parametrize(("resource", "expected_count"), [("compiler", 3), ("queue", 1)])
def test_refusal_is_final_after_three_full_gateways_or_if_it_concerns_the_cluster(
    start_gateway, resource, expected_count
):
    gateways = [start_gateway(build_error(429, "overloaded", resource=resource)) for _ in range(5)]
    with connect(*gateways) as client, pytest.raises(qlease.OverloadedError):
        client.submit(SOURCE, admission_timeout_s=0)
    assert len(list_keys(*gateways)) == expected_count
