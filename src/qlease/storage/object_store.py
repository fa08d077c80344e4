"""Blocking access to the objects under an archive's URL: a directory, or a prefix in an S3-compatible store."""

import contextlib
import functools
import os
import re
import stat
from collections.abc import Iterator, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Any, Final, NamedTuple, Protocol

import psutil

from qlease.model.errors import ArchiveDamagedError, InvalidInputError, UnavailableError
from qlease.protocol.archive import get_directory
from qlease.storage.file_system import DiskFileSystem, replace_file, sync_path

# One attempt of one request. No request is still under way after twice this time.
REQUEST_TIMEOUT_S: Final = 20
_CONNECT_TIMEOUT_S: Final = 3
_REQUIRED_VARIABLES: Final = ("AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
_NETWORK_FILE_SYSTEMS: Final = frozenset(
    {"beegfs", "ceph", "cifs", "fuse.ceph-fuse", "fuse.glusterfs", "gpfs", "lustre", "nfs", "nfs4", "smb3"}
)
_MAX_REASON_LENGTH: Final = 300
_SHARED_ROOT_MODE: Final = stat.S_ISGID | stat.S_IRWXG


class ObjectMissingError(ArchiveDamagedError):
    """The store answers that it has no object of this name."""


class StoreUnavailableError(UnavailableError):
    """The store cannot be reached or refuses the request, which says nothing about its objects."""


class ObjectStore(Protocol):
    """Names are relative paths. Any thread may call a method, which may raise `StoreUnavailableError`."""

    def create_root(self) -> None:
        """Create the store's directory if it needs one. No other method does, because it may only be unmounted."""

    def put_object(self, name: str, content: bytes) -> None:
        """Store `content` atomically and durably."""

    def get_object(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        """Return the object, or up to `size` bytes from `offset`. Raise `ObjectMissingError` if it does not exist."""

    def list_objects(self, prefix: str) -> list[str]:
        """Return the last component of each name `{prefix}/*`."""

    def list_directories(self, prefix: str) -> list[str]:
        """Return each `DIRECTORY` with a name `{prefix}/DIRECTORY/*`."""

    def delete_object(self, name: str) -> None:
        """Delete the object if it exists."""


class DirectoryStore:
    """obstore's local store does not sync what it writes.

    Objects are private to the process's user. A root with `_SHARED_ROOT_MODE` shares them with its group.
    """

    def __init__(self, url: str) -> None:
        self._url = url
        self._root = Path(get_directory(url))

    def create_root(self) -> None:
        with self._convert_errors():
            _create_directories([self._root, *self._root.parents], is_shared=False)

    def put_object(self, name: str, content: bytes) -> None:
        path = self._root / name
        with self._convert_errors(), contextlib.closing(DiskFileSystem(path.parent)) as files:
            is_shared = self._root.stat().st_mode & _SHARED_ROOT_MODE == _SHARED_ROOT_MODE
            _create_directories([self._root / parent for parent in Path(name).parents[:-1]], is_shared)
            replace_file(files, path.name, [content])
            if is_shared:
                path.chmod(0o640)

    def get_object(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        with self._convert_errors(), contextlib.suppress(FileNotFoundError), (self._root / name).open("rb") as file:
            file.seek(offset)
            return file.read(size)
        self._check_root()
        raise build_missing_error(self._url, name)

    def list_objects(self, prefix: str) -> list[str]:
        with self._convert_errors(), contextlib.suppress(FileNotFoundError):
            return os.listdir(self._root / prefix)
        self._check_root()
        return []

    def list_directories(self, prefix: str) -> list[str]:
        return [name for name in self.list_objects(prefix) if (self._root / prefix / name).is_dir()]

    def delete_object(self, name: str) -> None:
        with self._convert_errors(), contextlib.suppress(FileNotFoundError):
            (path := self._root / name).unlink()
            sync_path(path.parent)
            with contextlib.suppress(OSError):
                path.parent.rmdir()

    def _check_root(self) -> None:
        with self._convert_errors():
            self._root.stat()

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise build_unavailable_error(self._url, error.strerror or str(error)) from None


def _create_directories(paths: Sequence[Path], is_shared: bool) -> None:
    """Create those of `paths` that are missing. Each is followed by its parent."""
    for path in reversed(paths):
        if not path.exists():
            with contextlib.suppress(FileExistsError):
                path.mkdir(mode=0o700)
                if is_shared:
                    path.chmod(stat.S_IRWXU | _SHARED_ROOT_MODE)
            sync_path(path.parent)


class S3Settings(NamedTuple):
    endpoint: str
    access_key_id: str
    secret_access_key: str
    session_token: str | None
    region: str


class S3Store:
    """With a static key and an explicit endpoint, obstore contacts no other address, such as a metadata service."""

    def __init__(self, url: str, settings: S3Settings) -> None:
        self._url = url
        self._secrets = [settings.secret_access_key, settings.access_key_id, *filter(None, [settings.session_token])]
        bucket, _, prefix = url.removeprefix("s3://").partition("/")
        config: Any = {name: value for name, value in settings._asdict().items() if value}
        # obstore takes each key that `config` lacks from the process's AWS_* variables. These would change the address.
        config |= {"aws_endpoint_url_s3": settings.endpoint, "virtual_hosted_style_request": False, "s3_express": False}
        with self._convert_errors():
            import obstore.store

            self._store = obstore.store.S3Store(
                bucket,
                prefix=prefix or None,
                config=config,
                client_options={
                    "allow_http": True,
                    "timeout": timedelta(seconds=REQUEST_TIMEOUT_S),
                    "connect_timeout": timedelta(seconds=_CONNECT_TIMEOUT_S),
                },
                retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=_CONNECT_TIMEOUT_S)},
            )

    def create_root(self) -> None:
        """A prefix needs no creation."""

    def put_object(self, name: str, content: bytes) -> None:
        with self._convert_errors():
            # An interrupted multipart upload would leave bytes that no listing shows.
            self._store.put(name, content, use_multipart=False)

    def get_object(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        with self._convert_errors(), contextlib.suppress(FileNotFoundError):
            if size is None:
                return bytes(self._store.get(name).bytes())
            try:
                return bytes(self._store.get_range(name, start=offset, length=size))
            except Exception:
                # S3 refuses a range that starts at or after the object's end, with status 416.
                if self._store.head(name)["size"] <= offset:
                    return b""
                raise
        raise build_missing_error(self._url, name)

    def list_objects(self, prefix: str) -> list[str]:
        with self._convert_errors():
            return [item["path"].rpartition("/")[2] for item in self._store.list(prefix).collect()]

    def list_directories(self, prefix: str) -> list[str]:
        with self._convert_errors():
            return [path.rpartition("/")[2] for path in self._store.list_with_delimiter(prefix)["common_prefixes"]]

    def delete_object(self, name: str) -> None:
        with self._convert_errors(), contextlib.suppress(FileNotFoundError):
            self._store.delete(name)

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        # obstore also raises built-in exceptions, and a malformed endpoint makes it panic, which is no `Exception`.
        except BaseException as error:
            reason = str(error).partition("\n\nDebug source")[0]
            # A server's error may repeat the request's key and signature.
            if (code := re.search("<Code>(\\w+)</Code>", reason)) is not None:
                reason = f"the server answered {code[1]}"
            for secret in self._secrets:
                reason = reason.replace(secret, "***")
            raise build_unavailable_error(self._url, " ".join(reason.split())[:_MAX_REASON_LENGTH]) from None


def open_object_store(credentials_file: Path, is_deployment: bool, url: str) -> ObjectStore:
    """`credentials_file` has lines of NAME=VALUE, which take precedence over the environment. It may change."""
    if url.startswith("s3://"):
        return _open_s3_store(url, _read_settings(credentials_file))
    if is_deployment and not _is_on_network_file_system(Path(get_directory(url))):
        raise InvalidInputError(
            f"{url} is local to one host, but every coordinator of a deployment must read the archive; "
            "use s3://BUCKET/PREFIX, or a directory on a network file system"
        )
    return DirectoryStore(url)


def build_unavailable_error(url: str, reason: str) -> StoreUnavailableError:
    return StoreUnavailableError(f"the archive {url} is unavailable: {reason}", retry_after_s=1.0)


def build_missing_error(url: str, name: str) -> ObjectMissingError:
    return ObjectMissingError(f"the archive's object {url}/{name} is missing")


_open_s3_store = functools.lru_cache(8)(S3Store)


def _read_settings(credentials_file: Path) -> S3Settings:
    variables = dict(os.environ)
    try:
        for line in credentials_file.read_text().splitlines() if credentials_file.exists() else ():
            name, _, value = line.removeprefix("export ").partition("=")
            variables[name.strip()] = value.strip().strip("'\"")
    except (OSError, UnicodeDecodeError) as error:
        raise StoreUnavailableError(f"cannot read {credentials_file}: {type(error).__name__}") from None
    endpoint, key_id, secret = (variables.get(name, "") for name in _REQUIRED_VARIABLES)
    location = f"the nodes' environment or in {credentials_file}"
    if missing_names := [name for name in _REQUIRED_VARIABLES if not variables.get(name)]:
        raise StoreUnavailableError(f"an s3:// archive needs {', '.join(missing_names)} in {location}")
    if not re.fullmatch(r"https?://[\w.:\[\]-]+(/[\w./-]*)?", endpoint):
        raise StoreUnavailableError(f"AWS_ENDPOINT_URL in {location} must be http(s)://HOST[:PORT]")
    region = variables.get("AWS_REGION") or variables.get("AWS_DEFAULT_REGION") or "us-east-1"
    return S3Settings(endpoint.rstrip("/"), key_id, secret, variables.get("AWS_SESSION_TOKEN"), region)


def _is_on_network_file_system(path: Path) -> bool:
    path = path.resolve()
    types = {Path(item.mountpoint): item.fstype for item in psutil.disk_partitions(all=True)}
    return next((types[parent] for parent in (path, *path.parents) if parent in types), "") in _NETWORK_FILE_SYSTEMS
