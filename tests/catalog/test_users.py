import msgspec
import pytest

from qlease.catalog.state import changes
from qlease.catalog.state.credentials import MAX_HISTORY_LENGTH
from qlease.catalog.state.entry import CatalogEntry
from qlease.catalog.state.machine import CatalogState, PutProgram, encode_command
from qlease.model.errors import (
    AuthenticationError,
    ConflictError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
    QleaseError,
    SupersededError,
    UnavailableError,
)
from qlease.model.program import Placement
from qlease.protocol.catalog_api import (
    AdmitProgram,
    CreateUser,
    Credentials,
    GetCredentials,
    ListUsers,
    SetDrained,
    SetRetentionPeriod,
    SetToken,
    UpdateUser,
    User,
)
from qlease.protocol.ordering import GetChangeCount
from tests.catalog.harness import ADMIN_TOKEN_HASH, CatalogCluster
from tests.scheduler.demands import build_demand


def find_user(cluster, token_hash):
    return cluster.call(GetCredentials(), Credentials).users.get(token_hash)


def test_credentials_are_sent_only_after_a_change():
    cluster = CatalogCluster()
    request = GetCredentials(cluster.call(GetCredentials(), Credentials).digest)
    assert cluster.call(request, Credentials | None) is None
    cluster.call(UpdateUser(User("admin", "admin", weight=2)), User)
    assert cluster.call(request, Credentials).users[ADMIN_TOKEN_HASH].weight == 2


def test_user_is_created_idempotently_updated_and_revoked():
    cluster = CatalogCluster()
    assert find_user(cluster, ADMIN_TOKEN_HASH) == User("admin", "admin")
    for _ in range(2):
        assert cluster.call(CreateUser(User("ada"), b"first"), User) == User("ada")
    cluster.call(UpdateUser(User("ada", weight=2)), User)
    cluster.call(SetToken("ada", b"second"), User)
    assert find_user(cluster, b"second").weight == 2
    cluster.call(SetToken("ada", None), User)
    for token_hash in (b"first", b"second"):
        assert find_user(cluster, token_hash) is None
    assert [user.name for user in cluster.call(ListUsers(), list[User])] == ["ada", "admin"]


def test_a_delayed_copy_of_a_rotation_does_not_undo_a_revocation():
    cluster = CatalogCluster()
    cluster.call(CreateUser(User("ada"), b"first"), User)
    rotation = SetToken("ada", b"second", cluster.call(GetChangeCount(), int), request_id=b"1")
    cluster.call(rotation, User)
    assert find_user(cluster, b"second").name == "ada"
    cluster.call(SetToken("ada", None, cluster.call(GetChangeCount(), int)), User)
    cluster.call(rotation, User)
    assert find_user(cluster, b"second") is None


@pytest.mark.parametrize(
    ("withdrawal", "error_type"),
    [(SetToken("ada", None), AuthenticationError), (UpdateUser(User("ada"), fields=("role",)), PermissionDeniedError)],
)
def test_every_change_is_authorized_by_the_credentials_at_its_commit(withdrawal, error_type):
    cluster = CatalogCluster()
    cluster.call(CreateUser(User("ada", "admin"), b"ada"), User)
    count = cluster.call(GetChangeCount(), int)
    cluster.call(withdrawal, User)
    credentials = cluster.call(GetCredentials(), Credentials)
    for request in [
        CreateUser(User("eve", "admin"), b"eve", b"ada"),
        UpdateUser(User("ada", "admin", 5), count, b"ada"),
        SetToken("admin", b"eve", count, b"ada"),
        SetDrained(True, 0, None, count, b"ada"),
        AdmitProgram("a" * 24, "admin", build_demand(), b"ada"),
    ]:
        with pytest.raises(error_type):
            cluster.call(request, object)
    assert cluster.call(GetCredentials(), Credentials) == credentials


def test_retransmission_succeeds_after_its_first_copy_has_replaced_the_callers_token_or_role():
    cluster = CatalogCluster()
    cluster.call(CreateUser(User("ada", "admin"), b"first"), User)
    count = cluster.call(GetChangeCount(), int)
    for request in (
        SetToken("ada", b"second", count, b"first", request_id=b"1"),
        UpdateUser(User("ada"), count, b"second", ("role",), request_id=b"2"),
    ):
        assert cluster.call(request, User) == cluster.call(request, User)
    with pytest.raises(AuthenticationError):
        cluster.call(SetToken("ada", b"third", count, b"first"), User)
    assert find_user(cluster, b"second") == User("ada")


@pytest.mark.parametrize(
    ("own_change", "withdrawal", "expected_user"),
    [
        (SetToken("ada", b"second", None, b"first"), SetToken("ada", None), None),
        (SetToken("ada", b"second", None, b"first"), SetToken("ada", b"third"), None),
        (UpdateUser(User("ada", "admin"), None, b"first"), UpdateUser(User("ada"), fields=("role",)), User("ada")),
    ],
)
def test_withdrawal_applies_although_its_target_made_a_concurrent_change(own_change, withdrawal, expected_user):
    cluster = CatalogCluster()
    cluster.call(CreateUser(User("ada", "admin"), b"first"), User)
    count = cluster.call(GetChangeCount(), int)
    cluster.call(own_change, User)
    cluster.call(msgspec.structs.replace(withdrawal, seen_change_count=count, caller_token_hash=ADMIN_TOKEN_HASH), User)
    assert (find_user(cluster, b"first") or find_user(cluster, b"second")) == expected_user


def test_change_that_another_one_has_superseded_is_neither_applied_nor_acknowledged():
    cluster = CatalogCluster()
    cluster.call(CreateUser(User("ada"), b"first"), User)
    rotation = SetToken("ada", b"second", cluster.call(GetChangeCount(), int), request_id=b"1")
    cluster.call(SetToken("ada", None), User)
    with pytest.raises(SupersededError):
        cluster.call(rotation, User)
    assert find_user(cluster, b"second") is None
    cluster.call(msgspec.structs.replace(rotation, seen_change_count=cluster.call(GetChangeCount(), int)), User)
    assert find_user(cluster, b"second") == User("ada")


@pytest.mark.parametrize(
    ("refused", "remedy", "error_type"),
    [
        (SetToken("admin", None), CreateUser(User("eve", "admin"), b"eve"), ConflictError),
        (UpdateUser(User("eve", "admin")), CreateUser(User("eve"), b"eve"), NotFoundError),
        (CreateUser(User("eve"), b"eve", b"ada"), UpdateUser(User("ada", "admin")), PermissionDeniedError),
    ],
)
def test_copy_of_a_refused_request_changes_nothing_after_a_snapshot(refused, remedy, error_type):
    state, restored = CatalogState(), CatalogState()
    for command in (CreateUser(User("admin", "admin"), b"admin"), CreateUser(User("ada"), b"ada")):
        state.apply(encode_command(command), 0)
    copy = encode_command(msgspec.structs.replace(refused, request_id=b"1"))
    assert isinstance(state.apply(copy, 0), error_type)
    state.apply(encode_command(remedy), 0)
    restored.restore_snapshot(state.create_snapshot())
    assert isinstance(restored.apply(copy, 0), error_type)
    assert restored.administration == state.administration


def test_copy_whose_outcome_was_evicted_is_not_decided_again(monkeypatch):
    monkeypatch.setattr(changes, "MAX_OUTCOMES_PER_CALLER", 2)
    state = CatalogState()
    copy = encode_command(UpdateUser(User("ada", "admin"), 0, request_id=b"refused"))
    assert isinstance(state.apply(copy, 0), NotFoundError)
    for name in ("ada", "bob"):
        state.apply(encode_command(CreateUser(User(name), name.encode(), request_id=name.encode())), 0)
    assert isinstance(state.apply(copy, 0), UnavailableError)
    assert (state.users["ada"], len(state.change_log.outcomes)) == (User("ada"), 2)


def test_change_of_weight_does_not_restore_a_role():
    cluster = CatalogCluster()
    cluster.call(CreateUser(User("ada", "admin"), b"ada"), User)
    change = UpdateUser(User("ada", "admin", 3), cluster.call(GetChangeCount(), int), fields=("weight",))
    cluster.call(UpdateUser(User("ada"), fields=("role",)), User)
    assert cluster.call(change, User) == User("ada", "user", 3)


@pytest.mark.parametrize(
    ("request_body", "error_type"),
    [
        (CreateUser(User("admin"), b"other"), ConflictError),
        (CreateUser(User("ada"), ADMIN_TOKEN_HASH), ConflictError),
        (CreateUser(User("ada", weight=0), b"token"), InvalidInputError),
        (CreateUser(User("ada", weight=float("nan")), b"token"), InvalidInputError),
        (UpdateUser(User("missing")), NotFoundError),
        (UpdateUser(User("admin", "user")), ConflictError),
        (SetToken("admin", None), ConflictError),
        (SetDrained(True), InvalidInputError),
        (SetDrained(True, processor=8), InvalidInputError),
        (SetDrained(True, link=(0, 6)), InvalidInputError),
    ],
)
def test_invalid_request_changes_nothing(request_body, error_type):
    cluster = CatalogCluster()
    with pytest.raises(error_type):
        cluster.call(request_body, object)
    assert cluster.call(ListUsers(), list[User]) == [User("admin", "admin")]


def test_restart_does_not_restore_a_replaced_admin_token():
    cluster = CatalogCluster()
    cluster.call(SetToken("admin", b"new"), User)
    for name in cluster.replicas:
        cluster.crash_replica(name)
        cluster.simulator.start_node(name)
    assert find_user(cluster, b"new").name == "admin"
    assert find_user(cluster, ADMIN_TOKEN_HASH) is None


def test_snapshot_restores_the_whole_state():
    state, restored = CatalogState(), CatalogState()
    record = CatalogEntry("01", "ada", build_demand(), 1.0, 2, Placement((0, 1), (((0, 1),),)), 5)
    commands = [CreateUser(User("ada"), b"t"), SetDrained(True, 3), SetDrained(True, link=(1, 0)), PutProgram(record)]
    for command in commands:
        state.apply(encode_command(command), 0)
    restored.restore_snapshot(state.create_snapshot())
    assert vars(restored).pop("regions").assignments == vars(state).pop("regions").assignments
    assert vars(restored) == vars(state)
    assert (restored.drained_links, restored.programs) == ({(0, 1)}, {"01": record})


def test_snapshot_of_an_unknown_version_is_rejected():
    with pytest.raises(QleaseError, match="version 99"):
        CatalogState().restore_snapshot(msgspec.msgpack.encode({"version": 99}))


def test_rotation_that_is_repeated_after_its_outcome_was_evicted_restores_no_token(monkeypatch):
    monkeypatch.setattr(changes, "MAX_OUTCOMES_PER_CALLER", 2)
    cluster = CatalogCluster()

    def send_change(request, request_id):
        fields = {"request_id": request_id, "seen_change_count": cluster.call(GetChangeCount(), int)}
        return cluster.call(msgspec.structs.replace(request, caller_token_hash=ADMIN_TOKEN_HASH, **fields), User)

    send_change(CreateUser(User("ada"), b"first"), b"creation")
    send_change(SetToken("ada", b"second"), b"rotation")
    for index in range(3):
        send_change(SetToken("ada", None), b"revocation-%d" % index)
    with pytest.raises(ConflictError, match="use a new key"):
        send_change(SetToken("ada", b"second"), b"rotation")
    assert find_user(cluster, b"second") is None


def test_revoked_admin_cannot_change_the_retention():
    cluster = CatalogCluster()
    cluster.call(CreateUser(User("ada", "admin"), b"ada"), User)
    cluster.call(SetToken("ada", None), User)
    with pytest.raises(AuthenticationError):
        cluster.call(SetRetentionPeriod(1.0, caller_token_hash=b"ada"))


def test_credential_updates_have_only_the_changed_users():
    cluster, names = CatalogCluster(), ["ada", "bob", "eve"]
    for name in names:
        cluster.call(CreateUser(User(name), name.encode()), User)
    copies = [cluster.call(GetCredentials(), Credentials)]
    for request in [
        UpdateUser(User("ada", weight=2)),
        SetToken("bob", b"second", None, b"bob", request_id=b"1"),
        SetToken("bob", None),
        CreateUser(User("joe"), b"second"),
    ]:
        cluster.call(request, User)
        copies.append(cluster.call(GetCredentials(), Credentials))
        updates = [cluster.call(GetCredentials(copy.digest), Credentials | None) for copy in copies]
        assert [copy.apply_update(update) for copy, update in zip(copies, updates, strict=True)] == [copies[-1]] * len(
            copies
        )
        assert len(updates[-2].changed_names) == 1
    assert updates[0].changed_names == {"ada", "bob", "joe"}
    assert [user.name for user in updates[0].users.values()] == ["ada", "joe"]


def test_forgotten_digest_gets_all_credentials_and_a_restored_replica_has_the_same_digest():
    state, restored = CatalogState(), CatalogState()
    digests = []
    for index in range(MAX_HISTORY_LENGTH + 2):
        state.apply(encode_command(CreateUser(User(f"user-{index}"), b"%d" % index)), 0)
        digests.append(state.get_credentials().digest)
    assert state.build_credential_update(digests[0]) == state.get_credentials()
    assert len(state.build_credential_update(digests[1]).users) == MAX_HISTORY_LENGTH
    restored.restore_snapshot(state.create_snapshot())
    assert restored.build_credential_update(digests[-1]) is None
    assert restored.build_credential_update(digests[-2]) == state.get_credentials()
