"""Keeps a replica that has data but no identity out of its group until its peers' logs show whose data that is.

If an earlier release wrote its database, their rows must also show that it is complete.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Collection
from pathlib import Path
from typing import Final

from qlease.cluster.identity import FOREIGN_LOG_HINT, IdentityChecker
from qlease.cluster.log_comparison import (
    GetLogSummary,
    LogReader,
    LogSummary,
    Verdict,
    judge_log,
    list_end_indices,
    summarize_log,
)
from qlease.cluster.partial_restore import LOG_INTERVAL_S, QUERY_TIMEOUT_S
from qlease.cluster.row_comparison import RowListing, read_row_listing, request_rebuild_if_incomplete
from qlease.cluster.row_exchange import fetch_row_listing, write_row_listing
from qlease.model.errors import QleaseError
from qlease.transport.client import AsyncRequestClient

POLL_INTERVAL_S: Final = 0.05

logger = logging.getLogger(__name__)


class LogVerifier:
    def __init__(
        self, checker: IdentityChecker, name: str, directory: Path, peers: Collection[str], log: LogReader
    ) -> None:
        self._directory = directory
        self._checker = checker
        self._name = name
        self._peers = peers
        self._log = log
        self._verdict = Verdict("undecided")

    def build_summary(self, indices: Collection[int]) -> LogSummary:
        return summarize_log(self._log, self._verdict.state, indices)

    async def wait_for_verdict(self, client: AsyncRequestClient) -> None:
        """Return when the replica may start. A forced recovery ends the wait by writing the identity."""

        async def query_peer(peer: str) -> LogSummary | None:
            with contextlib.suppress(QleaseError):
                return await client.call([peer], request, LogSummary, QUERY_TIMEOUT_S)
            return None

        request, log_at = GetLogSummary(list_end_indices(self._log)), time.monotonic() + LOG_INTERVAL_S
        while not self._checker.has_identity(self._name):
            summaries = await asyncio.gather(*map(query_peer, self._peers))
            self._verdict = judge_log(self._name, self._log, dict(zip(self._peers, summaries, strict=True)))
            if self._verdict.state in ("verified", "obsolete"):
                if self._verdict.state == "verified":
                    await self._compare_rows(client)
                self._checker.apply_verdict(self._name, self._verdict)
                return
            if time.monotonic() > log_at:
                log_at = time.monotonic() + LOG_INTERVAL_S
                hint = f", {FOREIGN_LOG_HINT}" if self._verdict.state == "refused" else ""
                logger.error("this replica has no identity, and waits: %s%s", self._verdict.reason, hint)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _compare_rows(self, client: AsyncRequestClient) -> None:
        """Compare with a majority, of which one has a complete database, and with every other peer that answers."""

        async def query_peer(peer: str) -> None:
            with contextlib.suppress(QleaseError):
                if peer_listing := await fetch_row_listing(client, peer):
                    listings[peer] = peer_listing
                silent_names.remove(peer)

        if (listing := await asyncio.to_thread(read_row_listing, self._directory)) is None:
            return
        await asyncio.to_thread(write_row_listing, self._directory, listing)
        listings: dict[str, RowListing] = {}
        silent_names, log_at = set(self._peers), time.monotonic() + LOG_INTERVAL_S
        while 2 * len(silent_names) > len(self._peers) and not self._checker.has_identity(self._name):
            await asyncio.gather(*map(query_peer, sorted(silent_names)), asyncio.sleep(POLL_INTERVAL_S))
            if silent_names and time.monotonic() > log_at:
                log_at = time.monotonic() + LOG_INTERVAL_S
                logger.warning("this replica waits to compare its records with %s", ", ".join(sorted(silent_names)))
        await asyncio.to_thread(request_rebuild_if_incomplete, self._directory, listing, listings)
