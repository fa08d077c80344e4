"""The real stores behave as the simulated one does, and their errors show no credentials."""

import socket
import stat

import pytest

from qlease.model.errors import InvalidInputError, UnavailableError
from qlease.protocol.archive import normalize_archive_url
from qlease.storage.object_store import ObjectMissingError, open_object_store
from tests.archive.harness import write_credentials


@pytest.fixture(params=["directory", "s3"])
def store(request, tmp_path):
    if request.param == "directory":
        (store := open_object_store(tmp_path / "absent", False, f"file://{tmp_path}/new%20directory")).create_root()
        return store
    url, variables = request.getfixturevalue("s3_server")
    return open_object_store(write_credentials(tmp_path / "archive.env", variables), True, url)


def test_objects_are_stored_listed_and_deleted(store):
    content = bytes(range(256)) * 30_000
    for name in ("a/b/first", "a/b/second", "a/bc/third"):
        store.put_object(name, content)
    assert store.get_object("a/b/first") == content
    assert store.get_object("a/b/first", 70_000, 300) == content[70_000:70_300]
    assert store.get_object("a/b/first", len(content) - 5, 300) == content[-5:]
    assert (sorted(store.list_objects("a/b")), store.list_objects("a/c")) == (["first", "second"], [])
    assert (sorted(store.list_directories("a")), store.list_directories("a/b"), store.list_directories("c")) == (
        ["b", "bc"],
        [],
        [],
    )
    for _ in range(2):
        store.delete_object("a/b/first")
    assert store.list_objects("a/b") == ["second"]
    for arguments in ((), (1, 2)):
        with pytest.raises(ObjectMissingError, match="a/b/first is missing"):
            store.get_object("a/b/first", *arguments)


def test_object_may_be_empty(store):
    store.put_object("a/marker", b"")
    assert (store.list_objects("a"), store.get_object("a/marker")) == (["marker"], b"")


@pytest.mark.parametrize("name", ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ENDPOINT_URL"])
def test_wrong_setting_is_an_outage_whose_message_has_no_key(s3_server, tmp_path, name):
    url, variables = s3_server
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        variables[name] = f"http://127.0.0.1:{unused.getsockname()[1]}" if "URL" in name else "wrong-value"
        store = open_object_store(write_credentials(tmp_path / "archive.env", variables), False, url)
        for call in (
            lambda: store.put_object("a", b"1"),
            lambda: store.get_object("a"),
            lambda: store.list_objects("a"),
        ):
            with pytest.raises(UnavailableError, match=f"{url} is unavailable") as caught:
                call()
            assert variables["AWS_ACCESS_KEY_ID"] not in caught.value.message
            assert variables["AWS_SECRET_ACCESS_KEY"] not in caught.value.message


def test_s3_has_no_default_endpoint_or_key(tmp_path, monkeypatch):
    monkeypatch.setattr("qlease.storage.object_store._open_s3_store", lambda *_: pytest.fail("a client was created"))
    with pytest.raises(UnavailableError, match="needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY in"):
        open_object_store(tmp_path / "archive.env", False, "s3://bucket")


def test_deployment_refuses_a_local_directory(tmp_path):
    with pytest.raises(InvalidInputError, match="local to one host"):
        open_object_store(tmp_path / "archive.env", True, "file:///dev/shm/archive")


def test_missing_root_directory_is_an_outage_and_not_a_loss(tmp_path):
    with pytest.raises(UnavailableError, match="No such file"):
        open_object_store(tmp_path / "archive.env", False, f"file://{tmp_path}/unmounted").get_object("a")


@pytest.mark.parametrize(
    "url",
    [
        "",
        "/tmp/a",
        "file://host/a",
        "file:///",
        "file:///a/../b",
        "file:///a%00",
        "s3://",
        "s3://bucket//a",
        "s3://bucket/../a",
        "s3://key:hidden@bucket/a",
        "s3://bucket/a?secret=hidden",
        "gs://bucket",
    ],
)
def test_invalid_url_is_refused_without_being_repeated(url):
    with pytest.raises(InvalidInputError, match="must be s3://BUCKET/PREFIX or file:///PATH") as caught:
        normalize_archive_url(url)
    assert "hidden" not in caught.value.message


def test_range_after_the_end_of_an_object_is_empty(store):
    store.put_object("a/truncated", b"12345")
    assert [store.get_object("a/truncated", offset, 10) for offset in (4, 5, 100)] == [b"5", b"", b""]


def test_upload_does_not_create_a_missing_root_directory(tmp_path):
    with pytest.raises(UnavailableError, match="No such file"):
        open_object_store(tmp_path / "archive.env", False, f"file://{tmp_path}/unmounted").put_object("a/b", b"1")
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize(("root_mode", "modes"), [(0o777, [0o700, 0o600]), (0o2770, [0o2770, 0o640])])
def test_objects_are_private_unless_the_root_is_shared_with_its_group(tmp_path, root_mode, modes):
    tmp_path.chmod(root_mode)
    open_object_store(tmp_path / "archive.env", False, f"file://{tmp_path}").put_object("a/b", b"1")
    assert [stat.S_IMODE((tmp_path / name).stat().st_mode) for name in ("a", "a/b")] == modes


@pytest.mark.parametrize("name", ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT", "AWS_VIRTUAL_HOSTED_STYLE_REQUEST"])
def test_inherited_variable_does_not_change_the_address(s3_server, tmp_path, monkeypatch, name):
    url, variables = s3_server
    credentials_file = write_credentials(tmp_path / "archive.env", variables)
    open_object_store(credentials_file, False, url).put_object("a/b", b"1")
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        monkeypatch.setenv(name, f"http://127.0.0.1:{unused.getsockname()[1]}" if "ENDPOINT" in name else "true")
        assert open_object_store(credentials_file, False, f"{url}/a").get_object("b") == b"1"
