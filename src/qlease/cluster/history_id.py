"""Keeps apart the replicas from before and after a deployment's restore.

A restore forks a group's log, and both branches use the same terms and indices. Unlike the comparison of log times in
`consensus.history`, an ID needs no correct wall clock. See journal/bug-replica-of-abandoned-history.md.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import Final

from qlease.cluster.checked_records import write_record
from qlease.cluster.directory import write_file_atomically
from qlease.cluster.partial_restore import HISTORY_FILE, query_origins, read_history_id
from qlease.transport.client import AsyncRequestClient
from qlease.transport.framing import ProtocolError

# The replica's next start sets its files aside.
SUPERSEDED_FILE: Final = "superseded"
POLL_INTERVAL_S: Final = 0.5

logger = logging.getLogger(__name__)


class HistoryGuard:
    """An empty replica has no history ID, and takes that of the first peer that has one."""

    def __init__(self, peers: Collection[str], node_directory: Path) -> None:
        self._peers = peers
        self._directory = node_directory
        self._history_id: str | None = None
        self._has_mismatch = asyncio.Event()

    def get_history_id(self) -> str | None:
        if self._history_id is None:
            self._history_id = read_history_id(self._directory)
        return self._history_id

    def accept_peer(self, peer_name: str, history_id: str | None) -> Collection[str]:
        """Return the peers that must reconnect to learn this replica's new ID, or raise `ProtocolError`."""
        if peer_name not in self._peers or history_id in (None, self.get_history_id()):
            return ()
        if self._history_id is not None:
            self._has_mismatch.set()
            raise ProtocolError(f"a restore lies between the data of {peer_name} and that of this replica")
        if history_id:
            try:
                write_record(self._directory / HISTORY_FILE, history_id)
            except OSError as error:
                raise ProtocolError(f"cannot write {self._directory / HISTORY_FILE}: {error.strerror}") from None
        self._history_id = history_id
        return self._peers if history_id else ()

    async def wait_until_superseded(
        self, open_probe_client: Callable[[], AbstractAsyncContextManager[AsyncRequestClient]]
    ) -> None:
        """Write `SUPERSEDED_FILE` and return once a majority of the group has another history in common."""
        while True:
            await self._has_mismatch.wait()
            self._has_mismatch.clear()
            async with open_probe_client() as client:
                reports = await query_origins(client, self._peers)
            counts = Counter(report.history_id for report in reports.values())
            other_counts = (count for key, count in counts.items() if key not in (None, self._history_id))
            if 2 * max(other_counts, default=0) > len(self._peers) + 1:
                try:
                    write_file_atomically(self._directory / SUPERSEDED_FILE, b"", 0o600)
                    return
                except OSError as error:
                    logger.error("cannot set aside the data from another restore: %s", error)
            await asyncio.sleep(POLL_INTERVAL_S)
