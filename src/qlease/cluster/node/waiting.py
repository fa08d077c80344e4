"""The `Node` of a replica that must not join its group yet. It answers a status request with the reason."""

import contextlib
import logging
from typing import Final

import msgspec

from qlease.model.errors import ConflictError
from qlease.model.time_units import SECOND
from qlease.protocol.node import Environment, Kind
from qlease.raft.service import GetReplicaStatus
from qlease.runtime.rpc.requests import decode_request

LOG_INTERVAL_NS: Final = 10 * SECOND

logger = logging.getLogger(__name__)
_decoder = msgspec.msgpack.Decoder(GetReplicaStatus)


class WaitingNode:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._reason = "it compares its data with that of its peers"
        self._log_at_ns = environment.read_clock() + LOG_INTERVAL_NS

    def report_wait(self, reason: str) -> None:
        """Set the cause and the remedy. `/statusz` shows `reason` without a token, so it must contain no path."""
        self._reason = reason
        if (now_ns := self._environment.read_clock()) > self._log_at_ns:
            self._log_at_ns = now_ns + LOG_INTERVAL_NS
            logger.error("this replica waits: %s", reason)

    def handle_message(self, sender: str, payload: bytes) -> None:
        if payload[0] == Kind.REQUEST:
            with contextlib.suppress(msgspec.DecodeError):
                decode_request(self._environment, sender, payload, _decoder)[1].fail(ConflictError(self._reason))

    def advance(self) -> int:
        return self._environment.read_clock() + 60 * SECOND
