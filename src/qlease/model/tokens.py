"""Bearer tokens. Only their hashes are stored or sent between nodes."""

import hashlib
import secrets


def generate_token() -> str:
    """Return 256 random bits as text. The prefix lets secret scanners recognize a token."""
    return f"qlease_{secrets.token_urlsafe(32)}"


def hash_token(token: str) -> bytes:
    """Return the stored form of `token`. Tokens are random, so a salted, slow hash would add nothing."""
    return hashlib.sha256(token.encode("utf-8", "surrogatepass")).digest()
