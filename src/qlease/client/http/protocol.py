"""What the synchronous client and the load generator share: gateway addresses, TLS trust and error responses."""

import ipaddress
import os
import re
import ssl
from collections.abc import Iterable, Sequence
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from qlease.model.errors import ErrorDetail, InvalidInputError, QleaseError, UnavailableError, build_error

URL_VARIABLE = "QLEASE_URL"
TOKEN_VARIABLE = "QLEASE_TOKEN"
CA_FILE_VARIABLE = "QLEASE_CA_FILE"

# A proxy in front of the gateways answers 502 or 504 when it does not know the outcome.
UNKNOWN_OUTCOME_STATUSES = frozenset({502, 503, 504})


class _ErrorBody(msgspec.Struct):
    error: ErrorDetail


def parse_urls(url: str | Sequence[str] | None) -> list[str]:
    """Return the gateway URLs in a comma-separated string or a sequence. None reads `QLEASE_URL`."""
    if url is None:
        url = os.environ.get(URL_VARIABLE, "")
    entries = url.split(",") if isinstance(url, str) else url
    urls = [_check_url(entry.strip().rstrip("/")) for entry in entries if entry.strip()]
    if not urls:
        raise InvalidInputError(f"no gateway URL: set {URL_VARIABLE}; `qlease cluster status` prints a cluster's URLs")
    return list(dict.fromkeys(urls))


def _check_url(url: str) -> str:
    # A link to the dashboard can have a token in its fragment, which no error may repeat.
    if (prefix := re.split(r"[?#]", url, maxsplit=1)[0]) != url:
        raise InvalidInputError(f"a gateway URL has no query or fragment: use {prefix!r}, and set {TOKEN_VARIABLE}")
    try:
        parts = urlsplit(url)
        is_valid = parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        is_valid = False
    if not is_valid:
        raise InvalidInputError(f"gateway URL {url!r} is not of the form http://host:port or https://host:port")
    return url


def resolve_token(token: str | None) -> str:
    """Return `token` without surrounding whitespace. None reads `QLEASE_TOKEN`."""
    token = (os.environ.get(TOKEN_VARIABLE, "") if token is None else token).strip()
    if not (token.isascii() and token.isprintable()):
        raise InvalidInputError("the token contains a character that is not printable ASCII")
    return token


def is_loopback(url: str) -> bool:
    host = urlsplit(url).hostname or ""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def select_peer_urls(source_url: str, advertised_urls: Iterable[str]) -> list[str]:
    """Return the URLs advertised by the gateway at `source_url` that may receive the token.

    A URL with another scheme could drop encryption, and a remote cluster's loopback URL names this machine instead.
    """
    scheme = urlsplit(source_url).scheme
    return [
        url.rstrip("/")
        for url in advertised_urls
        if urlsplit(url).scheme == scheme and (is_loopback(source_url) or not is_loopback(url))
    ]


def create_ssl_context(urls: Sequence[str], ca_file: str | Path | None) -> ssl.SSLContext:
    """Return a context that trusts `ca_file`, else the file in `QLEASE_CA_FILE`, else the system's certificates."""
    if not any(urlsplit(url).scheme == "https" for url in urls):
        return ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # Never used, so loading certificates would be wasted time.
    ca_file = ca_file or os.environ.get(CA_FILE_VARIABLE) or None
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise InvalidInputError(f"cannot load CA file {ca_file}: {error.strerror}") from error


def decode_error(http_status: int, body: bytes, retry_after: str | None = None) -> QleaseError:
    """Return the exception for an error response. `retry_after` is its `Retry-After` header."""
    try:
        error = build_error(msgspec.json.decode(body, type=_ErrorBody).error)
    except msgspec.DecodeError:
        error = QleaseError(f"HTTP {http_status}: {body[:200].decode(errors='replace').strip()}")
    if http_status in UNKNOWN_OUTCOME_STATUSES:
        error = UnavailableError(error.message, error.retry_after_s, error.resource)
    if error.retry_after_s is None and retry_after is not None and retry_after.isdecimal():
        error.retry_after_s = float(retry_after)
    return error
