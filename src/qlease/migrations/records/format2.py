"""Up to record version 2, a submission without `executions` had one execution."""

from typing import Any

import msgspec


def convert_manifest(encoded: bytes) -> bytes:
    """Return the manifest of a program or a batch, with the `executions` of each submission in it stated."""
    manifest: dict[str, Any] = msgspec.json.decode(encoded)
    owners = [owner for owner in (manifest, manifest.get("provenance")) if isinstance(owner, dict)]
    for submission in (owner.get(key) for owner in owners for key in ("submission", "batch_submission")):
        if isinstance(submission, dict):
            submission.setdefault("executions", 1)
    return msgspec.json.encode(manifest)
