"""The client side of a call: leader discovery, redirects, retries and timeouts.

Calls go to a group's presumed leader. After a silence or a redirect the client probes every replica, and resends all
open calls to the one that confirms that it leads. A replica that is elected later answers again (see `searches`).
Apart from that, each call is retried with exponential backoff.
If only the leader's followers answer, the calls go through one of them.
"""

import asyncio
import functools
import heapq
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, Final, TypeVar, overload

import msgspec

from qlease.model.errors import QleaseError, UnavailableError, build_error
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.node import Environment, Kind
from qlease.protocol.outage import StorageStatus, describe_group_outage
from qlease.runtime.rpc.requests import (
    Reply,
    Response,
    decode_request,
    decode_response,
    encode_forwarded,
    encode_request,
)

Value = TypeVar("Value")

# A leader with pending calls is probed after this much silence. It is below the election timeout, so the client is
# already probing every replica when a new leader is elected.
LEADER_PROBE_INTERVAL_NS: Final = 100 * MILLISECOND
# With many clients the interval grows, so that their probes cannot overload a replica that is slow already.
_PROBE_INTERVAL_PER_CLIENT_NS: Final = 6 * MILLISECOND
# A leader holds a long poll of nearly every gateway and sampler, so they probe it this many times less often for those.
LONG_POLL_PROBE_FACTOR: Final = 2.5
# A search starts once the leader has not answered its probe for this share of the probe interval.
_SEARCH_DELAY_SHARE: Final = 0.4
REDIRECT_DELAY_NS: Final = 40 * MILLISECOND
# The first retry follows after this time, and not before the search.
FIRST_RETRY_NS: Final = 400 * MILLISECOND
MAX_RETRY_NS: Final = 2 * SECOND
RETRY_NS_PER_BYTE: Final = 100
IDLE_WAKE_NS: Final = 60 * SECOND
# A replica that has not answered a search for this long counts as missing in the message of a timeout.
MISSING_REPLICA_NS: Final = 2 * SECOND
# Followers may name a dead leader for an election timeout. One that is silent for this many probe intervals is cut off.
_PROXY_DELAY_FACTOR: Final = 8


class _Probe(msgspec.Struct, tag="GetReplicaStatus"):
    """The wire form of the status request that every replica answers."""


class _ProbeResult(msgspec.Struct):
    term: int
    is_leader: bool
    is_voter: bool = True
    leader: str | None = None
    storage: StorageStatus | None = None


@dataclass(slots=True, eq=False)
class _Group:
    """A replica group. `target` is the presumed leader, and `term` the last term in which it confirmed that.

    With `proxied_leader`, `target` is a follower. Followers name a silent leader in `named_term` since `named_ns`.
    """

    replicas: tuple[str, ...]
    target: str
    probe_id: int
    term: int | None = None
    probe_at_ns: int = 0
    is_searching: bool = False
    has_probed_all: bool = False
    proxied_leader: str | None = None
    named_term: int | None = None
    named_ns: int = 0
    # When the proxy last named the leader.
    proxy_ns: int = 0
    calls: dict[int, "_Call"] = field(default_factory=dict)
    long_poll_count: int = 0
    # Each replica's last answer to a probe, with its time.
    probe_answers: dict[str, tuple[int, _ProbeResult]] = field(default_factory=dict)
    # The same for replicas that have answered with the reason why they wait to join the group.
    wait_reasons: dict[str, tuple[int, str]] = field(default_factory=dict)


@dataclass(slots=True, eq=False)
class _Call:
    id: int
    group: _Group
    request: Any
    response_type: Any
    callback: Callable[[Any], None]
    started_ns: int
    timeout_ns: int
    retry_interval_ns: int
    wake_ns: int = 0
    is_redirected: bool = False
    target: str = ""


def compute_probe_interval_ns(election_timeout_ms: float, client_count: int = 1) -> int:
    """Return an interval for the probes of each of `client_count` clients, at least 2/3 of the election timeout."""
    election_ns = round(election_timeout_ms * MILLISECOND * 2 / 3)
    return max(election_ns, _PROBE_INTERVAL_PER_CLIENT_NS * client_count, LEADER_PROBE_INTERVAL_NS)


@functools.cache
def _get_decoder(response_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(response_type)


class RequestClient:
    """Calls replica groups and single nodes, without I/O. Requests must be idempotent, because they are retried.

    The first call to a group probes all its replicas at once, or with `tries_first_replica` only after a silence.
    While all calls to a group are long polls, a silence may be `long_poll_probe_factor` times as long.
    """

    def __init__(
        self,
        environment: Environment,
        probe_interval_ns: int = LEADER_PROBE_INTERVAL_NS,
        tries_first_replica: bool = False,
        long_poll_probe_factor: float = 1.0,
    ) -> None:
        self._long_poll_probe_interval_ns = round(probe_interval_ns * long_poll_probe_factor)
        self._tries_first_replica = tries_first_replica
        self._probe_interval_ns = probe_interval_ns
        self._search_delay_ns = round(_SEARCH_DELAY_SHARE * probe_interval_ns)
        self._first_retry_ns = max(FIRST_RETRY_NS, probe_interval_ns + self._search_delay_ns)
        self._environment = environment
        # A random origin keeps responses to an earlier process of the same name from matching.
        self._last_id = environment.random.getrandbits(62)
        self._groups: dict[tuple[str, ...], _Group] = {}
        self._probed_groups: dict[int, _Group] = {}
        self._calls: dict[int, _Call] = {}
        self._timers: list[tuple[int, int]] = []

    def call(
        self,
        replicas: Sequence[str],
        request: object,
        response_type: Any,
        callback: Callable[[Any], None],
        timeout_ns: int,
    ) -> int:
        """Send `request` to the leader of `replicas` and return the call's ID. `advance` must run afterwards.

        `callback` receives a `response_type` or a `QleaseError`, once. `timeout_ns` includes the request's `wait_ms`.
        """
        now_ns = self._environment.read_clock()
        group = self._get_group(tuple(replicas))
        is_long_poll = _is_long_poll(request)
        probe_at_ns = now_ns + (self._long_poll_probe_interval_ns if is_long_poll else self._probe_interval_ns)
        if group.calls or group.proxied_leader:
            group.probe_at_ns = min(group.probe_at_ns, probe_at_ns)
        else:
            group.probe_at_ns = probe_at_ns if group.term is not None or self._tries_first_replica else now_ns
        group.long_poll_count += is_long_poll
        call = _Call(
            self._allocate_id(), group, request, response_type, callback, now_ns, timeout_ns, self._first_retry_ns
        )
        self._send_call(call, now_ns)
        self._calls[call.id] = group.calls[call.id] = call
        return call.id

    def cancel(self, call_id: int) -> None:
        """Forget a call without running its callback. The server may still execute it."""
        if call := self._calls.pop(call_id, None):
            del call.group.calls[call_id]
            call.group.long_poll_count -= _is_long_poll(call.request)

    def get_leader(self, replicas: Sequence[str]) -> str:
        """Return the presumed leader of `replicas`."""
        group = self._get_group(tuple(replicas))
        return group.proxied_leader or group.target

    def is_proxied(self, replicas: Sequence[str]) -> bool:
        """Return whether calls to `replicas` go through a follower."""
        return self._get_group(tuple(replicas)).proxied_leader is not None

    def handle_message(self, sender: str, payload: bytes) -> None:
        """Accept a payload. Kinds other than `Kind.RESPONSE` are ignored."""
        if payload[0] != Kind.RESPONSE:
            return
        response = decode_response(payload)
        if call := self._calls.get(response.id):
            if response.is_redirect:
                self._handle_redirect(call, sender, response.leader)
            else:
                self._handle_result(call, sender, response)
        elif (group := self._probed_groups.get(response.id)) and not response.is_redirect:
            if response.error:
                group.wait_reasons[sender] = self._environment.read_clock(), response.error.message
            else:
                self._handle_probe_result(group, sender, _get_decoder(_ProbeResult).decode(response.body))

    def advance(self) -> int:
        """Retry, probe and time out what is due. Return the monotonic time of the next such work."""
        now_ns = self._environment.read_clock()
        while self._timers:
            wake_ns, call_id = self._timers[0]
            call = self._calls.get(call_id)
            is_current = call is not None and call.wake_ns == wake_ns
            if is_current and wake_ns > now_ns:
                break
            heapq.heappop(self._timers)
            if call and is_current:
                self._retry_call(call, now_ns)
        next_ns = self._timers[0][0] if self._timers else now_ns + IDLE_WAKE_NS
        for group in self._probed_groups.values():
            if group.calls:
                if group.probe_at_ns <= now_ns:
                    self._probe_group(group, now_ns)
                next_ns = min(next_ns, group.probe_at_ns)
        return next_ns

    def _allocate_id(self) -> int:
        self._last_id += 1
        return self._last_id

    def _get_group(self, replicas: tuple[str, ...]) -> _Group:
        group = self._groups.get(replicas)
        if group is None:
            group = self._groups[replicas] = _Group(
                replicas, replicas[0], self._allocate_id(), is_searching=not self._tries_first_replica
            )
            if len(replicas) > 1:
                self._probed_groups[group.probe_id] = group
        return group

    def _send_call(self, call: _Call, now_ns: int) -> None:
        request = call.request
        wait_ms = getattr(request, "wait_ms", 0)
        if wait_ms and now_ns > call.started_ns:
            # A retried long poll waits only for the remainder, so that it still ends before the call's timeout.
            wait_ms = max(0, wait_ms - (now_ns - call.started_ns) // MILLISECOND)
            request = msgspec.structs.replace(request, wait_ms=wait_ms)
        payload = encode_request(call.id, request)
        if call.group.proxied_leader:
            payload = encode_forwarded(self._environment.name, payload)
        self._environment.send(call.group.target, payload)
        call.is_redirected, call.target = False, call.group.target
        delay_ns = wait_ms * MILLISECOND + call.retry_interval_ns + len(payload) * RETRY_NS_PER_BYTE
        self._schedule_retry(call, now_ns + delay_ns)

    def _schedule_retry(self, call: _Call, retry_ns: int) -> None:
        call.wake_ns = min(retry_ns, call.started_ns + call.timeout_ns)
        heapq.heappush(self._timers, (call.wake_ns, call.id))

    def _retry_call(self, call: _Call, now_ns: int) -> None:
        if call.group.proxied_leader and call.target == call.group.target:
            self._rotate_proxy(call.group, now_ns)
        if now_ns < call.started_ns + call.timeout_ns:
            call.retry_interval_ns = min(2 * call.retry_interval_ns, MAX_RETRY_NS)
            self._send_call(call, now_ns)
            return
        self.cancel(call.id)
        group, timeout_s = call.group, call.timeout_ns / SECOND
        message = f"{type(call.request).__name__} to {', '.join(group.replicas)} timed out after {timeout_s:g} s"
        if group.is_searching and len(group.replicas) > 1:
            oldest_ns = now_ns - MISSING_REPLICA_NS
            answers = {name: item for name, (time_ns, item) in group.probe_answers.items() if time_ns >= oldest_ns}
            flags = {name: answer.is_voter for name, answer in answers.items()}
            statuses = {name: answer.storage for name, answer in answers.items()}
            reasons = {name: reason for name, (time_ns, reason) in group.wait_reasons.items() if time_ns >= oldest_ns}
            if outage := describe_group_outage(group.replicas, flags, storage_statuses=statuses, wait_reasons=reasons):
                message += f": {outage}"
        call.callback(UnavailableError(message))

    def _probe_group(self, group: _Group, now_ns: int) -> None:
        payload = encode_request(group.probe_id, _Probe())
        for replica in group.replicas if group.is_searching else (group.target,):
            self._environment.send(replica, payload)
        group.probe_at_ns = now_ns + (self._probe_interval_ns if group.is_searching else self._search_delay_ns)
        group.has_probed_all, group.is_searching = group.is_searching, True

    def _confirm_target(self, group: _Group) -> None:
        group.is_searching = group.has_probed_all = False
        group.proxied_leader = group.named_term = None
        is_waiting = group.long_poll_count == len(group.calls)
        interval_ns = self._long_poll_probe_interval_ns if is_waiting else self._probe_interval_ns
        group.probe_at_ns = self._environment.read_clock() + interval_ns

    def _handle_result(self, call: _Call, sender: str, response: Response) -> None:
        result = build_error(response.error) if response.error else _decode_result(call, response)
        self.cancel(call.id)
        if sender == call.group.target and not call.group.proxied_leader:
            self._confirm_target(call.group)
        call.callback(result)

    def _handle_redirect(self, call: _Call, sender: str, leader: str | None) -> None:
        group = call.group
        if sender != group.target:
            return
        now_ns = self._environment.read_clock()
        call.is_redirected = True
        if len(group.replicas) == 1:
            self._schedule_retry(call, now_ns + REDIRECT_DELAY_NS)
            return
        if group.has_probed_all:
            return
        # The named leader may be dead, or not ready. Calls move only once it confirms, so redirects cannot loop.
        if not group.is_searching and leader is not None and leader != sender and leader in group.replicas:
            self._environment.send(leader, encode_request(group.probe_id, _Probe()))
        group.is_searching = True
        group.probe_at_ns = min(group.probe_at_ns, now_ns + REDIRECT_DELAY_NS)

    def _handle_probe_result(self, group: _Group, sender: str, result: _ProbeResult) -> None:
        group.probe_answers[sender] = self._environment.read_clock(), result
        if sender not in group.replicas:
            return
        if not result.is_leader:
            if group.is_searching and result.leader is not None and result.leader != sender:
                self._consider_proxy(group, sender, result.leader, result.term)
            return
        if group.term is not None and result.term < group.term and not group.is_searching:
            return
        has_changed = sender != group.target or group.term not in (None, result.term)
        group.target, group.term = sender, result.term
        self._confirm_target(group)
        self._resend_calls(group, has_changed)

    def _consider_proxy(self, group: _Group, follower: str, leader: str, term: int) -> None:
        """Call through `follower` if its leader stays silent. The search for a direct way goes on."""
        now_ns, delay_ns = self._environment.read_clock(), _PROXY_DELAY_FACTOR * self._probe_interval_ns
        if group.named_term is None or term > group.named_term:
            group.named_term, group.named_ns = term, now_ns
        if term < group.named_term or now_ns - group.named_ns < delay_ns:
            return
        if group.proxied_leader and follower != group.target and now_ns - group.proxy_ns <= delay_ns:
            return
        has_changed = (group.target, group.proxied_leader, group.term) != (follower, leader, term)
        group.target, group.proxied_leader, group.term, group.proxy_ns = follower, leader, term, now_ns
        self._resend_calls(group, has_changed)

    def _rotate_proxy(self, group: _Group, now_ns: int) -> None:
        """Take the next follower that names the leader. One that hears the leader may be unable to send to it."""
        index = group.replicas.index(group.target)
        for name in (*group.replicas[index + 1 :], *group.replicas[:index]):
            time_ns, answer = group.probe_answers.get(name, (0, None))
            if answer and answer.leader == group.proxied_leader != name and now_ns - time_ns <= MISSING_REPLICA_NS:
                group.target, group.proxy_ns = name, now_ns
                return

    def _resend_calls(self, group: _Group, has_changed: bool) -> None:
        now_ns = self._environment.read_clock()
        for call in group.calls.values():
            if has_changed or call.is_redirected:
                self._send_call(call, now_ns)


def _is_long_poll(request: object) -> bool:
    return bool(getattr(request, "wait_ms", 0))


def _decode_result(call: _Call, response: Response) -> Any:
    try:
        return _get_decoder(call.response_type).decode(response.body)
    except msgspec.ValidationError as error:
        return QleaseError(f"invalid response to {type(call.request).__name__}: {error}")


class AsyncRequestClient:
    """A `RequestClient` for asyncio programs. It is the `Node` of its runner; `wake` makes the runner advance it."""

    def __init__(
        self,
        environment: Environment,
        wake: Callable[[], None],
        probe_interval_ns: int = LEADER_PROBE_INTERVAL_NS,
        tries_first_replica: bool = False,
    ) -> None:
        self.name = environment.name
        self._client = RequestClient(environment, probe_interval_ns, tries_first_replica, LONG_POLL_PROBE_FACTOR)
        self._wake = wake
        self._environment = environment
        self._accept_request: Callable[[str, bytes], None] = lambda sender, payload: None
        self.advance = self._client.advance
        self.get_leader = self._client.get_leader

    def handle_message(self, sender: str, payload: bytes) -> None:
        (self._accept_request if payload[0] == Kind.REQUEST else self._client.handle_message)(sender, payload)

    def serve_requests(self, request_type: Any, answer_request: Callable[[Any], Awaitable[object]]) -> None:
        """Also answer other nodes' requests, each in a task. A retry of one that is in progress is dropped."""
        loop = asyncio.get_running_loop()
        tasks: dict[tuple[str, int], asyncio.Task[None]] = {}

        async def send_answer(request: object, reply: Reply) -> None:
            try:
                reply.send(await answer_request(request))
            except QleaseError as error:
                reply.fail(error)
            finally:
                del tasks[reply.sender, reply.request_id]

        def accept_request(sender: str, payload: bytes) -> None:
            request, reply = decode_request(self._environment, sender, payload, _get_decoder(request_type))
            if (sender, reply.request_id) not in tasks:
                tasks[sender, reply.request_id] = loop.create_task(send_answer(request, reply))

        self._accept_request = accept_request

    @overload
    async def call(
        self, replicas: Sequence[str], request: object, response_type: type[Value], timeout_s: float = ...
    ) -> Value: ...

    @overload
    async def call(
        self, replicas: Sequence[str], request: object, response_type: Any, timeout_s: float = ...
    ) -> Any: ...

    async def call(self, replicas: Sequence[str], request: object, response_type: Any, timeout_s: float = 10.0) -> Any:
        """Return the response of the leader of `replicas`, or raise its `QleaseError`.

        `timeout_s` includes the request's `wait_ms`. `UnavailableError` means that the outcome is unknown.
        """
        future: asyncio.Future[Any] = asyncio.get_running_loop().create_future()

        call_id = self._client.call(
            replicas, request, response_type, functools.partial(_resolve_future, future), round(timeout_s * SECOND)
        )
        self._wake()
        try:
            return await future
        finally:
            self._client.cancel(call_id)
            # A failed future in this frame would close a cycle through the traceback, which keeps every caller's frame.
            del future


def _resolve_future(future: asyncio.Future[Any], result: object) -> None:
    if future.done():
        return
    if isinstance(result, QleaseError):
        future.set_exception(result)
    else:
        future.set_result(result)
