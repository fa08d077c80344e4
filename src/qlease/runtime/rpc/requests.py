"""Request and response envelopes, and the server side of a call."""

from typing import TypeVar

import msgspec

from qlease.model.errors import ErrorDetail, LimitExceededError, QleaseError
from qlease.protocol.node import Environment, Kind, encode_payload
from qlease.runtime.network.framing import MAX_FRAME_BYTES

Body = TypeVar("Body")

# The rest of a frame is for the envelope.
MAX_BODY_BYTES = MAX_FRAME_BYTES - 1024

_NIL = msgspec.Raw(b"\xc0")
_encoder = msgspec.msgpack.Encoder()


class CallRequest(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A call. Every retry of the call has the same `id`."""

    id: int
    body: msgspec.Raw


class Response(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A value in `body`, an `error`, or a redirect to `leader`, which is None during an election."""

    id: int
    body: msgspec.Raw = _NIL
    error: ErrorDetail | None = None
    is_redirect: bool = False
    leader: str | None = None


class Forwarded(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A request or response that a follower passes between its leader and `caller`, which cannot reach each other.

    From `RELEASE_0_8_VERSION` on, any replica passes a request with a `destination` to that node of another group.
    """

    caller: str
    payload: bytes
    destination: str | None = None


_forwarded_decoder = msgspec.msgpack.Decoder(Forwarded)
_request_decoder = msgspec.msgpack.Decoder(CallRequest)
_response_decoder = msgspec.msgpack.Decoder(Response)


class Reply:
    """Sends the response to one request, through `proxy` if that is set."""

    __slots__ = ("_environment", "proxy", "request_id", "sender")

    def __init__(self, environment: Environment, sender: str, request_id: int) -> None:
        self._environment = environment
        self.proxy: str | None = None
        self.sender = sender
        self.request_id = request_id

    def send(self, value: object) -> None:
        """Respond with `value`, or with an error if no frame can hold it, which the caller would retry forever."""
        body = _encoder.encode(value)
        if len(body) > MAX_BODY_BYTES:
            self.fail(LimitExceededError(f"a response of {len(body):,} bytes exceeds the limit of {MAX_BODY_BYTES:,}"))
        else:
            self._send_response(Response(self.request_id, msgspec.Raw(body)))

    def fail(self, error: QleaseError) -> None:
        self._send_response(Response(self.request_id, error=error.to_detail()))

    def redirect(self, leader: str | None) -> None:
        self._send_response(Response(self.request_id, is_redirect=True, leader=leader))

    def _send_response(self, response: Response) -> None:
        payload = encode_payload(Kind.RESPONSE, response)
        self._environment.send(
            self.proxy or self.sender, encode_forwarded(self.sender, payload) if self.proxy else payload
        )


def encode_forwarded(caller: str, payload: bytes, destination: str | None = None) -> bytes:
    """Without a `destination`, the encoding is that of earlier protocol versions."""
    return encode_payload(Kind.FORWARDED, Forwarded(caller, payload, destination) if destination else (caller, payload))


def decode_forwarded(payload: bytes) -> Forwarded:
    return _forwarded_decoder.decode(memoryview(payload)[1:])


def encode_request(request_id: int, body: object) -> bytes:
    """Return the payload of a request."""
    return encode_payload(Kind.REQUEST, CallRequest(request_id, msgspec.Raw(_encoder.encode(body))))


def decode_request(
    environment: Environment, sender: str, payload: bytes, decoder: msgspec.msgpack.Decoder[Body]
) -> tuple[Body, Reply]:
    """Return the body of a `Kind.REQUEST` payload and its `Reply`.

    A malformed payload raises `msgspec.DecodeError`, on which the socket runner closes the connection.
    """
    request = _request_decoder.decode(memoryview(payload)[1:])
    return decoder.decode(request.body), Reply(environment, sender, request.id)


def decode_response(payload: bytes) -> Response:
    """Return the envelope of a `Kind.RESPONSE` payload."""
    return _response_decoder.decode(memoryview(payload)[1:])
