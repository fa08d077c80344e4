"""The cluster file: the layout, every node's address and the pool sizes. It contains no secret."""

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import Final

import msgspec

from qlease.cluster.directory import write_file_atomically
from qlease.migrations.cluster.cluster_file import migrate_version_1
from qlease.model.errors import DOWNGRADE_HINT, InvalidInputError
from qlease.protocol.layout import Layout

# Version 3 has the fields of version 2. It makes releases 0.4.0 and 0.5.0 refuse data that they cannot read.
CLUSTER_FILE_VERSION: Final = 3
LOOPBACK_HOST: Final = "127.0.0.1"


class Address(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """`port` carries node traffic. Only gateways have an `http_port`. `epoch` counts moves by `replace-host`."""

    host: str
    port: int
    http_port: int | None = None
    epoch: int = 0

    @property
    def listen_host(self) -> str:
        """A loopback host listens on its own address, and any other on every IPv4 interface."""
        return self.host if self.host.startswith("127.") else "0.0.0.0"


class ClusterConfig(msgspec.Struct, frozen=True, kw_only=True):
    """A cluster that `is_local` runs on one machine, on ports that the launcher chooses; any other has a plan.

    The pool sizes are per gateway and per sampler node. `initial_running_limit` is the number of running programs that
    a plan expects its hosts to sustain; None is any number. The module `layout_seal` describes that field.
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

    def list_urls(self) -> list[str]:
        scheme = "https" if self.use_tls else "http"
        gateways = (self.addresses[name] for name in self.layout.list_gateways())
        return [f"{scheme}://{address.host}:{address.http_port}" for address in gateways]

    def group_nodes_by_host(self) -> dict[str, list[str]]:
        nodes: dict[str, list[str]] = {}
        for name in list_node_names(self.layout):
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
    return [name for group in list_replica_groups(layout) for name in group]


def list_node_names(layout: Layout) -> list[str]:
    """Return every node in start order: the roles that are slowest to start come first."""
    coordinator_nodes = layout.list_gateways() + list_replicas(layout) + layout.list_samplers() + layout.list_relays()
    return coordinator_nodes + layout.list_workers() + layout.list_spares()


def read_config(path: Path) -> ClusterConfig:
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
    write_file_atomically(path, msgspec.json.encode(config) + b"\n")


class AddressBook:
    """Resolves node names. It rereads a changed cluster file, so a node can move while its peers keep running.

    `learned_epochs` come from peers. The address of a node that has an earlier epoch in the file is unknown.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._file_identity = self._read_file_identity()
        self.config = read_config(path)
        self.learned_epochs: dict[str, int] = {}

    def reload_addresses(self) -> None:
        """Read the file if it has changed. A failed read leaves the last addresses in use, and is repeated."""
        with contextlib.suppress(OSError, InvalidInputError):
            identity = self._read_file_identity()
            if identity != self._file_identity:
                self.config = msgspec.structs.replace(self.config, addresses=read_config(self._path).addresses)
                self._file_identity = identity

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

    def _read_file_identity(self) -> tuple[int, int, int] | None:
        if not self._path.exists():
            return None
        status = self._path.stat()
        return status.st_ino, status.st_mtime_ns, status.st_size
