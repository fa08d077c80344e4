"""The epochs that a node knows, from its cluster file or from peers. See journal/bug-stale-cluster-file.md."""

import contextlib
import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Final

import msgspec

from qlease.cluster.config import AddressBook, list_replica_groups
from qlease.cluster.directory import write_file_atomically
from qlease.consensus.file_system import DiskFileSystem
from qlease.consensus.recovery import read_replaceable_content
from qlease.transport.framing import ProtocolError

EPOCHS_FILE: Final = "host-epochs"

logger = logging.getLogger(__name__)


class HostEpochs:
    """A replica stores what it learns in `data_directory`, because a restarted voter must not accept an old host."""

    def __init__(self, addresses: AddressBook, name: str, data_directory: Path) -> None:
        self._addresses = addresses
        self._name = name
        self._path = data_directory / EPOCHS_FILE
        self._group = next((group for group in list_replica_groups(addresses.config.layout) if name in group), [])
        self.get_epoch = addresses.build_epoch_getter(name)
        with contextlib.suppress(msgspec.DecodeError):
            content = read_replaceable_content(DiskFileSystem(data_directory), EPOCHS_FILE)
            addresses.learned_epochs = msgspec.json.decode(content, type=dict[str, int])

    def list_shared_epochs(self, peer_name: str) -> dict[str, int]:
        """Return the epochs of the moved replicas in this node's group, if `peer_name` is a member."""
        members = self._group if peer_name in self._group else ()
        return {name: epoch for name in members if (epoch := self.get_epoch(name))}

    def adopt_epochs(self, epochs: Mapping[str, int]) -> bool:
        """Return whether one of `epochs` was new. Raise `ProtocolError` if a replica cannot store it."""
        names = epochs.keys() - {self._name}
        if not (new_epochs := {name: epochs[name] for name in names if epochs[name] > self.get_epoch(name)}):
            return False
        learned_epochs = self._addresses.learned_epochs | new_epochs
        if self._group:
            try:
                write_file_atomically(self._path, msgspec.json.encode(learned_epochs), 0o600)
            except OSError as error:
                raise ProtocolError(f"cannot write {self._path}: {error.strerror}") from None
        self._addresses.learned_epochs = learned_epochs
        logger.warning(
            "the cluster file lacks the new host of %s; run deploy.yml for this host", ", ".join(sorted(new_epochs))
        )
        return True
