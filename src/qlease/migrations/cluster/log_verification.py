"""Keeps a replica that has data but no superblock out of its group until its peers' logs show whose data that is.

If an earlier release wrote its database, their rows must also show that it is complete.
"""

import asyncio
import contextlib
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Final

from qlease.cluster.identity import IdentityChecker
from qlease.migrations.cluster.log_comparison import (
    GetLogSummary,
    LogReader,
    LogSummary,
    Verdict,
    assess_log,
    list_end_indices,
    summarize_log,
)
from qlease.migrations.cluster.row_comparison import (
    RowListing,
    insert_rows,
    read_row_listing,
    request_rebuild_if_incomplete,
)
from qlease.migrations.cluster.row_exchange import QUERY_TIMEOUT_S, GetStoredRow, fetch_row_listing, write_row_listing
from qlease.model.errors import QleaseError
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.storage.records.rows import Row

POLL_INTERVAL_S: Final = 0.05
ROW_TIMEOUT_S: Final = 10.0
ROWS_PER_TRANSACTION: Final = 64


class LogVerifier:
    def __init__(
        self,
        checker: IdentityChecker,
        name: str,
        directory: Path,
        peers: Collection[str],
        log: LogReader,
        report_wait: Callable[[str], None],
    ) -> None:
        self._report_wait = report_wait
        self._directory = directory
        self._checker = checker
        self._name = name
        self._peers = peers
        self._log = log
        self._verdict = Verdict("undecided")

    def build_summary(self, indices: Collection[int]) -> LogSummary:
        return summarize_log(self._log, self._verdict, indices)

    async def wait_for_verdict(self, client: AsyncRequestClient) -> None:
        """Return when the replica may start. A forced recovery ends the wait by writing the superblock."""

        async def query_peer(peer: str) -> LogSummary | None:
            with contextlib.suppress(QleaseError):
                return await client.call([peer], request, LogSummary, QUERY_TIMEOUT_S)
            return None

        request = GetLogSummary(list_end_indices(self._log))
        while not self._checker.has_identity(self._name):
            summaries = await asyncio.gather(*map(query_peer, self._peers))
            peers = dict(zip(self._peers, summaries, strict=True))
            self._verdict = assess_log(self._name, self._log, peers, self._checker.has_owner(self._name))
            if self._verdict.state in ("verified", "obsolete"):
                if self._verdict.state == "verified":
                    await self._compare_rows(client)
                self._checker.apply_verdict(self._name, self._verdict)
                return
            self._report_wait(self._verdict.reason)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _compare_rows(self, client: AsyncRequestClient) -> None:
        """Compare with every peer that runs. Unless that is all, a majority needs listings, since one is complete."""

        async def query_state(peer: str) -> None:
            """A peer with a verified log is awaited even if it falls silent, as it does while it converts its rows."""
            with contextlib.suppress(QleaseError):
                if (await client.call([peer], GetLogSummary(()), LogSummary, QUERY_TIMEOUT_S)).state == "verified":
                    verified_names.add(peer)

        async def query_peer(peer: str) -> None:
            try:
                if peer_listing := await fetch_row_listing(client, peer):
                    listings[peer] = peer_listing
                silent_names.remove(peer)
            except QleaseError:
                await query_state(peer)

        if (listing := await asyncio.to_thread(read_row_listing, self._directory)) is None:
            return
        listings: dict[str, RowListing] = {}
        verified_names: set[str] = set()
        silent_names = set(self._peers)
        # The peers wait for this replica's listing before they convert.
        await asyncio.gather(*map(query_state, self._peers))
        await asyncio.to_thread(write_row_listing, self._directory, listing)
        while not self._checker.has_identity(self._name):
            await asyncio.gather(*map(query_peer, sorted(silent_names)))
            if not silent_names or (2 * len(listings) >= len(self._peers) and silent_names.isdisjoint(verified_names)):
                break
            self._report_wait(f"it must compare its records with those of {', '.join(sorted(silent_names))}")
            await asyncio.sleep(POLL_INTERVAL_S)
        missing = await asyncio.to_thread(request_rebuild_if_incomplete, self._directory, listing, listings)
        for start in range(0, len(missing), ROWS_PER_TRANSACTION):
            rows: list[Row] = []
            for peer, key_digest, version in missing[start : start + ROWS_PER_TRANSACTION]:
                rows += await self._fetch_row(client, peer, GetStoredRow(key_digest, version))
            await asyncio.to_thread(insert_rows, self._directory, rows)

    async def _fetch_row(self, client: AsyncRequestClient, peer: str, request: GetStoredRow) -> list[Row]:
        while not self._checker.has_identity(self._name):
            with contextlib.suppress(QleaseError):
                return await client.call([peer], request, list[Row], ROW_TIMEOUT_S)
            self._report_wait(f"it must copy records from {peer}")
            await asyncio.sleep(POLL_INTERVAL_S)
        return []
