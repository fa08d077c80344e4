"""Bearer tokens. Only their hashes are stored or sent between nodes."""

import base64
import hashlib
import hmac
import secrets

# An idempotency key is all that protects a derived token from someone who learns the caller's token.
MIN_SECRET_KEY_LENGTH = 32


def generate_token() -> str:
    """Return 256 random bits as text. The prefix lets secret scanners recognize a token."""
    return f"qlease_{secrets.token_urlsafe(32)}"


def derive_token(secret: str, context: bytes) -> str:
    """Return a token that is the same for the same arguments, and cannot be predicted without both."""
    digest = hmac.digest(secret.encode("utf-8", "surrogatepass"), context, "sha256")
    return f"qlease_{base64.urlsafe_b64encode(digest).decode().rstrip('=')}"


def hash_token(token: str) -> bytes:
    """Return the stored form of `token`. Tokens are random, so a salted, slow hash would add nothing."""
    return hashlib.sha256(token.encode("utf-8", "surrogatepass")).digest()
