"""Keeps a replica that has data but no identity out of its group until its peers' logs show whose data that is."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Collection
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
from qlease.model.errors import QleaseError
from qlease.transport.client import AsyncRequestClient

POLL_INTERVAL_S: Final = 0.05

logger = logging.getLogger(__name__)


class LogVerifier:
    def __init__(self, checker: IdentityChecker, name: str, peers: Collection[str], log: LogReader) -> None:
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
                self._checker.apply_verdict(self._name, self._verdict)
                return
            if time.monotonic() > log_at:
                log_at = time.monotonic() + LOG_INTERVAL_S
                hint = f", {FOREIGN_LOG_HINT}" if self._verdict.state == "refused" else ""
                logger.error("this replica has no identity, and waits: %s%s", self._verdict.reason, hint)
            await asyncio.sleep(POLL_INTERVAL_S)
