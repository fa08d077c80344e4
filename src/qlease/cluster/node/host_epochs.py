"""The epochs that a node knows, from its cluster file or from peers. See journal/bugs/stale-cluster-file.md."""

import contextlib
import logging
from collections.abc import Mapping
from typing import Final

from qlease.cluster.checked_records import read_record, write_record
from qlease.cluster.config import AddressBook, list_replica_groups
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.voter_records import get_record_path, is_trusted
from qlease.runtime.network.framing import ProtocolError

EPOCHS_FILE: Final = "host-epochs"
MEMORY_COPY_SUFFIX: Final = ".epochs"

logger = logging.getLogger(__name__)


class HostEpochs:
    """A replica stores what it learns, because a restarted voter must not accept an old host.

    One copy is in its directory. The other is beside its voter record, without which it restarts as a non-voter.
    """

    def __init__(self, addresses: AddressBook, name: str, directory: ClusterDirectory) -> None:
        self._addresses = addresses
        self._name = name
        self._directory = directory
        self._group = next(
            (group for group in list_replica_groups(addresses.config.with_layout_of(name).layout) if name in group), []
        )
        self.get_epoch = addresses.build_epoch_getter(name)
        self._disk_path = directory.get_node_directory(name) / EPOCHS_FILE
        self._record_path = get_record_path(directory, addresses.config, name)
        self._memory_path = self._record_path.with_suffix(MEMORY_COPY_SUFFIX)
        if self._group:
            self._load_epochs()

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
                self._store_epochs(learned_epochs)
            except OSError as error:
                raise ProtocolError(f"cannot store the epochs of replaced hosts: {error}") from None
        self._addresses.learned_epochs = learned_epochs
        logger.warning(
            "the cluster file lacks the new host of %s; run deploy.yml for this host", ", ".join(sorted(new_epochs))
        )
        return True

    def _load_epochs(self) -> None:
        """Merge the two copies, and repair the one that is corrupt, missing or old."""
        copies = [read_record(self._disk_path, dict[str, int]) or {}, {}]
        if not copies[0] and self._disk_path.exists():
            logger.warning("%s is corrupt; run deploy.yml for this host", self._disk_path)
        if is_trusted(self._memory_path, self._directory):
            copies[1] = read_record(self._memory_path, dict[str, int]) or {}
        epochs = {name: max(copy.get(name, 0) for copy in copies) for name in {*copies[0], *copies[1]}}
        self._addresses.learned_epochs = epochs
        if copies[0] != copies[1]:
            with contextlib.suppress(OSError):
                self._store_epochs(epochs)

    def _store_epochs(self, epochs: Mapping[str, int]) -> None:
        try:
            write_record(self._memory_path, epochs)
        except OSError:
            # A host that can keep no voter record needs no second copy.
            if is_trusted(self._record_path, self._directory):
                raise
        write_record(self._disk_path, epochs)
