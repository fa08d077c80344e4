import hashlib
from urllib.parse import quote

import httpx
import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from qlease.catalog.status import Refusal, UserSummary
from qlease.model.errors import UnavailableError
from qlease.model.testbed import BUILT_IN_TESTBEDS, TestbedSpec
from qlease.protocol.catalog_api import GetClusterStatus, GetMap, ListUnrecordedPrograms, Retention, SetDrained
from qlease.protocol.tokens import hash_token
from qlease.protocol.versions import RELEASE_0_8_VERSION
from tests.gateway.harness import ADVERTISED_URLS, PROGRAM_ID, assert_error, wait_until


def scrape_metrics(client):
    families = text_string_to_metric_families(client.get("/metrics").text)
    return {(sample.name, *sample.labels.values()): sample.value for family in families for sample in family.samples}


def test_testbed_update_gives_processor_count_the_grid_of_a_file(gateway):
    response = gateway.admin.put("/v1/testbed", json={"processor_count": 100, "link_overrides": [{"link": [0, 11]}]})
    assert "names link [0, 11] but links does not contain it" in response.json()["error"]["message"]
    gateway.cluster.fail_requests(GetMap, UnavailableError("the testbed was valid"))
    response = gateway.admin.put("/v1/testbed", json={"processor_count": 100, "link_overrides": [{"link": [98, 99]}]})
    assert "the testbed was valid" in response.json()["error"]["message"]


def test_created_user_authenticates_and_only_the_hash_leaves_the_gateway(gateway):
    response = gateway.admin.post("/v1/users", json={"name": "carol", "weight": 2})
    token = response.json()["token"]
    assert response.status_code == 201
    expected = {"name": "carol", "role": "user", "weight": 2.0, "max_active_programs": None, "max_stored_mib": None}
    assert gateway.create_client(token).get("/v1/me").json() == expected
    assert expected in gateway.admin.get("/v1/users").json()["users"]
    assert gateway.cluster.token_hashes["carol"] == hashlib.sha256(token.encode()).digest()
    assert token.encode() not in msgspec.msgpack.encode(gateway.cluster.requests)
    assert_error(gateway.admin.post("/v1/users", json={"name": "carol"}), 409, "conflict")


@pytest.mark.parametrize("name", ["", " carol", "..", "line\nbreak", "\x1b[2J", "n" * 129])
def test_unusable_name_is_refused(gateway, name):
    assert_error(gateway.admin.post("/v1/users", json={"name": name}), 400, "invalid_input", "name")


@pytest.mark.parametrize("name", ["Zoë O'Neil", "lab/carol", "{carol}%2F?#", "<b>carol</b>"])
def test_any_accepted_name_is_addressable(gateway, name):
    assert gateway.admin.post("/v1/users", json={"name": name}).status_code == 201
    assert gateway.admin.post(f"/v1/users/{quote(name, safe='')}/token").json()["name"] == name


def test_update_changes_only_the_given_fields(gateway):
    gateway.alice.get("/v1/me")
    gateway.admin.patch("/v1/users/alice", json={"weight": 3, "max_active_programs": 5})
    gateway.admin.patch("/v1/users/alice", json={"max_active_programs": None, "role": "admin"})
    expected = {"name": "alice", "role": "admin", "weight": 3.0, "max_active_programs": None, "max_stored_mib": None}
    assert gateway.alice.get("/v1/me").json() == expected
    assert_error(gateway.admin.patch("/v1/users/nobody", json={}), 404, "not_found")


@pytest.mark.parametrize("has_record", [False, True])
def test_new_quota_is_acknowledged_only_once_each_early_admission_has_a_record(gateway, has_record):
    async def list_unrecorded_programs(request, replicas):
        if len(gateway.cluster.list_requests(ListUnrecordedPrograms)) == 1:
            return request.program_ids
        if has_record:
            return []
        raise UnavailableError("no leader")

    backend = gateway.state.backend
    backend.layout = msgspec.structs.replace(
        backend.layout, has_regional_schedulers=True, protocol_version=RELEASE_0_8_VERSION
    )
    gateway.cluster._list_unrecorded_programs = list_unrecorded_programs
    gateway.cluster.add_program(PROGRAM_ID)
    response = gateway.admin.patch("/v1/users/alice", json={"max_active_programs": 1})
    assert gateway.cluster.list_requests(ListUnrecordedPrograms) == [ListUnrecordedPrograms([PROGRAM_ID])] * 2
    assert (response.status_code, "is stored, but" in response.text) == ((200, False) if has_record else (503, True))


def test_rotation_and_revocation_apply_at_once_on_the_same_gateway(gateway):
    rotated = gateway.create_client(gateway.alice.post("/v1/users/alice/token").json()["token"])
    assert_error(gateway.alice.get("/v1/me"), 401, "unauthenticated")
    assert rotated.get("/v1/me").json()["name"] == "alice"
    assert gateway.admin.delete("/v1/users/alice/token").status_code == 204
    assert_error(rotated.get("/v1/me"), 401, "unauthenticated")


@pytest.mark.parametrize(
    "route",
    [
        "GET /v1/users",
        "POST /v1/users",
        "PATCH /v1/users/alice",
        "POST /v1/users/bob/token",
        "DELETE /v1/users/bob/token",
        "POST /v1/drain",
        "PUT /v1/retention",
    ],
)
def test_administration_needs_the_admin_role(gateway, route):
    assert_error(gateway.alice.request(*route.split(), json={}), 403, "permission_denied")


@pytest.mark.parametrize("path", ["/v1/me", "/v1/cluster", "/v1/testbed", "/v1/programs", "/metrics"])
def test_reads_need_a_valid_token(gateway, path):
    for client in (gateway.anonymous, gateway.create_client("unknown")):
        response = client.get(path)
        assert_error(response, 401, "unauthenticated")
        assert response.headers["WWW-Authenticate"] == "Bearer"


def test_drain_takes_exactly_one_device(gateway):
    assert gateway.admin.post("/v1/drain", json={"processor": 0, "drained": True}).status_code == 200
    assert gateway.admin.post("/v1/drain", json={"link": [0, 1], "drained": False}).status_code == 200
    for body in ({"drained": True}, {"drained": True, "processor": 0, "link": [0, 1]}):
        assert_error(gateway.admin.post("/v1/drain", json=body), 400, "invalid_input", "exactly one")
    assert [msgspec.structs.replace(item, request_id=b"") for item in gateway.cluster.list_requests(SetDrained)] == [
        SetDrained(True, 0, None, 7, hash_token("admin-token")),
        SetDrained(False, None, (0, 1), 7, hash_token("admin-token")),
    ]


def test_retention_is_acknowledged_only_once_every_shard_has_it(start_gateway):
    gateway = start_gateway(backend_timeout_s=0.2)
    assert_error(gateway.admin.put("/v1/retention", json={"retention_s": 0}), 400, "invalid_input")
    assert_error(gateway.admin.put("/v1/retention", json={}), 400, "invalid_input")
    assert gateway.admin.put("/v1/retention", json={"retention_s": 3600}).json() == {"retention_s": 3600}
    assert gateway.cluster.retention == Retention(3600, 3600, 1, 1)
    gateway.cluster.unreachable_shards.append(1)
    assert_error(gateway.admin.put("/v1/retention", json={"retention_s": None}), 503, "unavailable", "shard")
    assert gateway.alice.get("/v1/retention").json() == {"retention_s": 3600, "requested_retention_s": None}


def test_testbed_round_trips(gateway):
    assert msgspec.json.decode(gateway.alice.get("/v1/testbed").content, type=TestbedSpec) == BUILT_IN_TESTBEDS["small"]


def test_cluster_status_hides_other_users(gateway):
    names = ("alice", "bob")
    gateway.cluster.unreachable_replicas.add("ledger-1-c2")
    gateway.cluster.status = msgspec.structs.replace(
        gateway.cluster.status,
        users=[UserSummary(name=name, running_count=1, queued_count=0) for name in names],
        recent_refusals=[Refusal(user=name, resource="queue", count=1, refused_at=1, message="full") for name in names],
    )
    response = gateway.alice.get("/v1/cluster")
    status = response.json()
    assert "bob" not in response.text and len(status["users"]) == len(status["recent_refusals"]) == 1
    assert len(gateway.admin.get("/v1/cluster").json()["recent_refusals"]) == 2
    assert response.json()["replicas"] and not gateway.alice.get("/v1/cluster?replicas=false").json()["replicas"]
    assert status["urls"] == list(ADVERTISED_URLS)
    assert [replica["name"] for replica in status["replicas"] if not replica["is_reachable"]] == ["ledger-1-c2"]


def test_metrics_cover_gateway_and_cluster(gateway):
    latency_counts = [3, 4, *gateway.cluster.status.added_latency_counts[2:]]
    gateway.cluster.status = msgspec.structs.replace(
        gateway.cluster.status,
        goodput=1234.0,
        counters={"pairs_consumed": 9},
        added_latency_counts=latency_counts,
        added_latency_sum_ms=2.0,
    )
    gateway.alice.post("/v1/programs", json={"source": "circuit"})
    samples = scrape_metrics(gateway.alice)
    assert samples["qlease_gateway_requests_total", "submit_program", "201"] == 1
    assert samples["qlease_goodput",] == 1234
    assert samples["qlease_pairs_consumed_total",] == 9
    assert samples["qlease_feed_forward_added_latency_seconds_bucket", "0.0005"] == 7
    assert samples["qlease_feed_forward_added_latency_seconds_count",] == 7
    assert samples["qlease_feed_forward_added_latency_seconds_sum",] == 0.002
    assert samples["qlease_service_up", "sampler-0-c1"] == 1
    assert samples["qlease_replica_leader", "catalog-c0"] == 1
    assert samples["qlease_elections_total", "silence", "catalog-c0"] == 2


def test_metrics_survive_an_unavailable_catalog(gateway):
    gateway.cluster.fail_requests(GetClusterStatus, UnavailableError("no leader"))
    samples = scrape_metrics(gateway.alice)
    assert samples["qlease_catalog_up",] == 0
    assert samples["qlease_replica_up", "ledger-0-c1"] == 1


def test_connection_beyond_the_limit_is_closed_until_another_ends(start_gateway):
    gateway = start_gateway(max_connections=1)

    def is_served(client):
        try:
            return client.get("/v1/me").is_success
        except httpx.TransportError:
            return False

    assert (is_served(gateway.alice), is_served(gateway.bob), is_served(gateway.alice)) == (True, False, True)
    gateway.alice.close()
    wait_until(lambda: is_served(gateway.bob))


def test_created_token_depends_on_the_idempotency_key_and_the_body(gateway):
    def create_user(key, **fields):
        return gateway.admin.post("/v1/users", json={"name": "carol", **fields}, headers={"Idempotency-Key": key})

    assert create_user("short", name="dave").status_code == 201
    assert_error(create_user("short", name="dave"), 409, "conflict")
    assert create_user("a" * 32).status_code == 201
    assert_error(create_user("b" * 32), 409, "conflict")
    assert_error(create_user("a" * 32, role="admin"), 409, "conflict")
