"""Identifies an administrative request, so that its retries on any gateway get the outcome of the first attempt."""

import secrets

import msgspec
from aiohttp import hdrs, web

from qlease.protocol.tokens import MIN_SECRET_KEY_LENGTH, derive_token, hash_token


def get_secret_key(request: web.Request) -> str | None:
    key = request.headers.get("Idempotency-Key", "")
    return key if len(key) >= MIN_SECRET_KEY_LENGTH and key.isascii() else None


def choose_secret_key(request: web.Request) -> str:
    return get_secret_key(request) or secrets.token_hex(MIN_SECRET_KEY_LENGTH // 2)


def derive_request_token(request: web.Request, *context: object) -> str:
    """Return a token that is the same on every gateway, and that only the sender of `request` can compute."""
    return derive_token(request.headers.get(hdrs.AUTHORIZATION, ""), msgspec.json.encode(context))


def derive_request_id(request: web.Request, key: str, body: object = None) -> bytes:
    return hash_token(derive_request_token(request, key, request.method, ascii(request.path), body))
