"""Has the replicas of a shard, which are on different coordinators, each read a new object from the store."""

from collections.abc import Callable
from functools import partial
from typing import Final

import msgspec

from qlease.ledger.archive.bundles import read_object
from qlease.ledger.archive.reader import StoreOpener
from qlease.ledger.leader.tasks import Future, TaskRunner
from qlease.model.errors import QleaseError, UnavailableError
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Kind, encode_payload
from qlease.protocol.quorum import is_majority
from qlease.raft.replica import Replica
from qlease.storage.job_queue import Executor
from qlease.storage.object_store import REQUEST_TIMEOUT_S

_RESEND_INTERVAL_NS: Final = 500 * MILLISECOND
# A store may show a new object to its other clients only after some time.
_VISIBILITY_TIMEOUT_NS: Final = 3 * SECOND
_MAX_RUNNING_READS: Final = 4


class _VerifyObject(msgspec.Struct, frozen=True, tag=True):
    url: str
    prefix: str
    name: str


class _Verdict(msgspec.Struct, frozen=True, tag=True):
    request: _VerifyObject
    error: str | None


_decoder: msgspec.msgpack.Decoder[_VerifyObject | _Verdict] = msgspec.msgpack.Decoder(_VerifyObject | _Verdict)


class ObjectVerifier:
    def __init__(self, replica: Replica, open_store: StoreOpener, executor: Executor) -> None:
        self._replica = replica
        self._open_store = open_store
        self._executor = executor
        self._running: set[_VerifyObject] = set()
        self._listeners: dict[_VerifyObject, Callable[[str, str | None], None]] = {}

    def handle_message(self, sender: str, payload: bytes) -> None:
        self._handle_message(sender, _decoder.decode(memoryview(payload)[1:]))

    async def verify_object(self, runner: TaskRunner, url: str, prefix: str, name: str) -> None:
        """Return once a majority of the voters has read the object and checked its digest."""
        request, start_ns = _VerifyObject(url, prefix, name), runner.read_clock()
        verified: Future[None] = Future()
        verified_names: set[str] = set()
        errors: dict[str, str] = {}

        def count_verdict(sender: str, error: str | None) -> None:
            if error is not None:
                errors[sender] = error
            else:
                verified_names.add(sender)
                if is_majority(verified_names, self._replica.voters):
                    verified.set_outcome(None)

        self._listeners[request] = count_verdict
        try:
            while not verified.is_done:
                pending_names = [member for member in self._replica.voters if member not in verified_names]
                is_possible = is_majority(verified_names | set(pending_names).difference(errors), self._replica.voters)
                if runner.read_clock() - start_ns > (
                    REQUEST_TIMEOUT_S * SECOND if is_possible else _VISIBILITY_TIMEOUT_NS
                ):
                    reason = next((errors[member] for member in pending_names if member in errors), "no answer")
                    raise UnavailableError(f"{', '.join(pending_names)} could not verify a new object: {reason}")
                for member in pending_names:
                    self._send_message(member, request)
                await runner.wait_for(verified, _RESEND_INTERVAL_NS)
        finally:
            self._listeners.pop(request, None)

    def _handle_message(self, sender: str, message: _VerifyObject | _Verdict) -> None:
        if isinstance(message, _Verdict):
            if (listener := self._listeners.get(message.request)) is not None:
                listener(sender, message.error)
        elif message not in self._running and len(self._running) < _MAX_RUNNING_READS:
            self._running.add(message)
            errors: list[str] = []
            self._executor(
                partial(self._read_object, message, errors), partial(self._send_verdict, sender, message, errors)
            )

    def _read_object(self, request: _VerifyObject, errors: list[str]) -> None:
        try:
            read_object(self._open_store(request.url), request.prefix, request.name)
        except Exception as error:
            errors.append(error.message if isinstance(error, QleaseError) else type(error).__name__)

    def _send_verdict(self, leader: str, request: _VerifyObject, errors: list[str]) -> None:
        self._running.remove(request)
        self._send_message(leader, _Verdict(request, errors[0] if errors else None))

    def _send_message(self, member: str, message: _VerifyObject | _Verdict) -> None:
        if member == self._replica.name:
            self._handle_message(member, message)
        else:
            self._replica.environment.send(member, encode_payload(Kind.ARCHIVE, message))
