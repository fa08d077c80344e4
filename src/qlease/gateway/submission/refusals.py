"""A refusal promises that nothing was accepted. Where that may be false, the outcome is reported as unknown."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from qlease.model.errors import ProgramRefusedError, UnavailableError


@dataclass(slots=True)
class ConnectionHistory:
    """What a client had been told before it sent its next request on one connection.

    `idle_since` is the monotonic time of the last response, or of the connection's start. However long the network
    delays a request, it was sent after that. `refusal` has the program ID and the `StoredRefusal.time_us` of the last
    committed refusal that this connection has carried.
    """

    idle_since: float
    refusal: tuple[str, int] | None = None


@contextmanager
def convert_refusal(prefix: str = "") -> Iterator[None]:
    """Raise `UnavailableError` for a refusal in the block. `prefix` says what may have been accepted."""
    try:
        yield
    except ProgramRefusedError as error:
        raise UnavailableError(prefix + error.message, error.retry_after_s, error.resource) from None


@contextmanager
def offer_retry_key(key: str | None) -> Iterator[None]:
    """Add `key` to the message of an `UnavailableError` in the block."""
    try:
        yield
    except UnavailableError as error:
        suffix = "" if key is None else f"; retry with Idempotency-Key {key}"
        raise UnavailableError(error.message + suffix, error.retry_after_s, error.resource) from None
