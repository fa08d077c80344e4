"""The cluster file, with the first layout, the seed addresses and the pool sizes, and the cached map beside it.

Neither contains a secret.
"""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path
from typing import Final, Literal

import msgspec
from msgspec.structs import replace

from qlease.cluster.directory import ClusterDirectory, write_file_atomically
from qlease.migrations.cluster.cluster_file import migrate_version_1
from qlease.model.errors import DOWNGRADE_HINT, InvalidInputError
from qlease.protocol.cluster_map import Address as Address
from qlease.protocol.cluster_map import ClusterMap, decode_map, encode_map, merge_addresses
from qlease.protocol.layout import Layout, get_role
from qlease.storage.checked_records import encode_checked_record, read_checked_record
from qlease.storage.file_system import DiskFileSystem

# Version 3 has the fields of version 2. It makes releases 0.4.0 and 0.5.0 refuse data that they cannot read.
CLUSTER_FILE_VERSION: Final = 3
LOOPBACK_HOST: Final = "127.0.0.1"


class ClusterConfig(msgspec.Struct, frozen=True, kw_only=True):
    """A cluster that `is_local` runs on one machine, on ports that the launcher chooses; any other has a plan.

    The pool sizes are per gateway and per sampler node. `initial_running_limit` is the number of running programs that
    a plan expects its hosts to sustain; None is any number. The module `layout_seal` describes that field.
    `cached_map` is not in the file. If there is one, `layout` is that of the map, and `addresses` include the map's.
    """

    version: int = CLUSTER_FILE_VERSION
    is_local: bool
    use_tls: bool
    admin_token_hash: bytes
    compiler_process_count: int
    sampler_process_count: int
    layout: Layout
    addresses: dict[str, Address]
    initial_running_limit: int | None = None
    layout_seal: bytes | None = None
    cached_map: ClusterMap | None = None

    @property
    def cluster_map(self) -> ClusterMap:
        """The map with this configuration's addresses. A host from `replace-host` keeps the old one's domain."""
        cached = self.cached_map or ClusterMap(0, self.layout)
        if self.is_local:
            return replace(cached, addresses={})
        present_hosts = {address.host for address in self.addresses.values()}
        old_hosts = ((address.host, name) for name, address in cached.addresses.items())
        successors = {host: self.addresses[name].host for host, name in old_hosts if host not in present_hosts}
        hosts = {successors.get(host, host): domain for host, domain in cached.hosts.items()}
        return replace(cached, addresses=self.addresses, hosts=hosts)

    def with_map(self, cluster_map: ClusterMap) -> "ClusterConfig":
        """The layout's `origin` stays that of this file, so that the checks of the file see an edit."""
        if not cluster_map.version:
            return self
        layout = replace(cluster_map.layout, origin=self.layout.origin or self.layout)
        addresses = merge_addresses(self.addresses, cluster_map.addresses)
        return replace(self, layout=layout, addresses=addresses, cached_map=cluster_map)

    def with_layout_of(self, name: str) -> "ClusterConfig":
        return replace(self, layout=replace(self.cluster_map.get_node_layout(name), origin=self.layout.origin))

    def list_added_shards(self) -> range:
        """Return the shards that `cluster resize` has added and put into service."""
        return range((self.layout.origin or self.layout).shard_count, self.cluster_map.layout.shard_count)

    def list_urls(self) -> list[str]:
        scheme = "https" if self.use_tls else "http"
        gateways = filter(None, map(self.addresses.get, self.layout.list_gateways()))
        return [f"{scheme}://{address.host}:{address.http_port}" for address in gateways]

    def group_nodes_by_host(self) -> dict[str, list[str]]:
        """A spare runs even if the map lacks its address, because an added host gets the map through it."""
        names = self.cluster_map.list_node_names()
        if not (self.is_local and self.cached_map):
            known = self.cached_map.addresses if self.cached_map else {}
            spares = (
                name for name, item in self.addresses.items() if get_role(name) == "spare" and item != known.get(name)
            )
            names += [name for name in spares if name not in names]
        nodes: dict[str, list[str]] = {}
        for name in filter(self.addresses.__contains__, names):
            nodes.setdefault(self.addresses[name].host, []).append(name)
        return nodes


class _VersionHeader(msgspec.Struct):
    version: int


def list_replica_groups(layout: Layout) -> list[list[str]]:
    """Return the members of the catalog, then of each ledger shard."""
    return [layout.list_catalog_replicas(), *map(layout.list_ledger_replicas, range(layout.shard_count))]


def list_peers(layout: Layout, replica_name: str) -> list[str]:
    """Return the other members of a replica's group."""
    group = next(group for group in list_replica_groups(layout) if replica_name in group)
    return [name for name in group if name != replica_name]


def list_replicas(layout: Layout) -> list[str]:
    return layout.list_replicas()


def list_node_names(layout: Layout) -> list[str]:
    return layout.list_node_names()


def read_config(path: Path) -> ClusterConfig:
    """Return the cluster file `path`, with the map that is cached in its directory."""
    config, cluster_map = read_cluster_file(path), read_cached_map(ClusterDirectory(path.parent))
    return config if cluster_map is None else config.with_map(cluster_map)


def read_cluster_file(path: Path) -> ClusterConfig:
    try:
        text = path.read_text(encoding="utf-8-sig")
        version = msgspec.json.decode(text, type=_VersionHeader).version
        if version == 1:
            document = msgspec.json.decode(text) | {"version": 2}
            migrate_version_1(document)
            text = msgspec.json.encode(document).decode()
        elif version not in (2, CLUSTER_FILE_VERSION):
            raise InvalidInputError(f"{path} has format version {version}; this release reads {CLUSTER_FILE_VERSION}")
        config = msgspec.json.decode(text, type=ClusterConfig)
    except (FileNotFoundError, NotADirectoryError):
        raise InvalidInputError(f"{path.parent} contains no cluster: {path.name} is missing") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        hint = f". {DOWNGRADE_HINT}" if "unknown field" in str(error) else ""
        raise InvalidInputError(f"{path} is not a valid cluster file: {error}{hint}") from None
    if missing_names := [name for name in list_node_names(config.layout) if name not in config.addresses]:
        raise InvalidInputError(f"{path} has no address for {missing_names[0]}")
    return config


def write_config(config: ClusterConfig, path: Path) -> None:
    fields = msgspec.structs.asdict(replace(config, layout=config.layout.origin or config.layout))
    del fields["cached_map"]
    write_file_atomically(path, msgspec.json.encode(fields) + b"\n")


def read_cached_map(directory: ClusterDirectory) -> ClusterMap | None:
    """Return None if the cache is missing or corrupt. The catalog then sends the map again."""
    content = read_checked_record(DiskFileSystem(directory.path), directory.map_file.name, msgspec.Raw)
    return None if content is None else decode_map(bytes(content))


def store_cached_map(
    directory: ClusterDirectory, cluster_map: ClusterMap, replaces: Literal["earlier", "equal", "any"] = "earlier"
) -> None:
    """The nodes of a host share the cache. `replaces` is the latest version of another map that is overwritten."""
    # The virtual clock imports this module, also on Windows.
    import fcntl

    descriptor = os.open(directory.path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        cached = None if replaces == "any" else read_cached_map(directory)
        is_foreign = cached and cached.version == cluster_map.version and cached.identity != cluster_map.identity
        if not cluster_map.version:
            if replaces == "any":
                directory.map_file.unlink(missing_ok=True)
        elif cached is None or cached.version < cluster_map.version or (is_foreign and replaces == "equal"):
            write_file_atomically(directory.map_file, encode_checked_record(msgspec.Raw(encode_map(cluster_map))))
    finally:
        os.close(descriptor)


class AddressBook:
    """Resolves node names. It rereads a changed cluster file or map, so a node can move while its peers keep running.

    `learned_epochs` come from peers. The address of a node that has an earlier epoch in the file is unknown.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._file_identity = self.read_file_identity()
        self.config = read_config(path)
        self.learned_epochs: dict[str, int] = {}

    def reload_addresses(self) -> None:
        """Read the file if it has changed. A failed read leaves the last addresses in use, and is repeated."""
        with contextlib.suppress(OSError, InvalidInputError):
            identity = self.read_file_identity()
            if identity != self._file_identity:
                stored, known_map = read_config(self._path), self.config.cached_map
                self.config = replace(self.config, addresses=stored.addresses)
                if maps := [item for item in (stored.cached_map, known_map) if item is not None]:
                    self.adopt_map(max(maps, key=lambda item: item.version))
                self._file_identity = identity

    def adopt_map(self, cluster_map: ClusterMap) -> None:
        if cluster_map.version >= self.config.cluster_map.version:
            self.config = self.config.with_map(cluster_map)

    def list_urls(self) -> list[str]:
        self.reload_addresses()
        return self.config.list_urls()

    def resolve_address(self, node_name: str) -> tuple[str, int] | None:
        self.reload_addresses()
        address = self.config.addresses.get(node_name)
        if address is None or address.epoch < self.learned_epochs.get(node_name, 0):
            return None
        return address.host, address.port

    def build_epoch_getter(self, own_name: str) -> Callable[[str], int]:
        """Return a function from a node's name to its present epoch. That of `own_name` stays as it is now."""
        own_epoch = self.config.addresses[own_name].epoch

        def get_epoch(name: str) -> int:
            if name == own_name:
                return own_epoch
            return self.config.addresses[name].epoch if self.resolve_address(name) else self.learned_epochs.get(name, 0)

        return get_epoch

    def read_file_identity(self) -> list[tuple[int, int, int]]:
        statuses = (path.stat() for path in (self._path, ClusterDirectory(self._path.parent).map_file) if path.exists())
        return [(status.st_ino, status.st_mtime_ns, status.st_size) for status in statuses]
