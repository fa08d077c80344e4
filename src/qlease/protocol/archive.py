"""Where and when finished programs are archived, and what a shard reports about that."""

import re
from pathlib import PurePosixPath
from typing import Final
from urllib.parse import unquote

import msgspec

from qlease.model.errors import InvalidInputError

DEFAULT_AFTER_S: Final = 3600.0
TAKE_OVER_COMMAND: Final = "qlease archive take-over"
TAKE_OVER_ADVICE: Final = (
    "archived programs belong to another cluster, as after a restore, a forced recovery or a copy, so this one erases "
    f"none of them from the store. If that cluster is gone for good, run `{TAKE_OVER_COMMAND}`"
)
_S3_URL: Final = re.compile(r"s3://[a-z0-9][a-z0-9.-]{1,61}[a-z0-9](/[A-Za-z0-9_=-][A-Za-z0-9._=-]*)*")
_FILE_URL: Final = re.compile(r"file://(/[^/?#]+)+")
_MAX_URL_LENGTH: Final = 512


class ArchivePolicy(msgspec.Struct, frozen=True):
    """Finished programs move to `url` from `after_s` after their submission on. With None, they stay on the disks."""

    url: str | None = None
    after_s: float = DEFAULT_AFTER_S
    version: int = 0


class ArchiveStatus(msgspec.Struct, frozen=True):
    """What one shard has in the archive. `error` is why its last attempt to change the archive failed.

    With `has_foreign_objects`, another cluster owns some. They still hold `unerased_count` programs that are deleted.
    """

    program_count: int = 0
    tombstone_count: int = 0
    byte_count: int = 0
    error: str | None = None
    has_foreign_objects: bool = False
    unerased_count: int = 0


class ArchiveReport(msgspec.Struct, frozen=True):
    """The policy, and the sums over the shards. `errors` also names each shard that does not answer."""

    url: str | None
    after_s: float
    program_count: int
    tombstone_count: int
    byte_count: int
    errors: list[str]
    has_foreign_objects: bool = False
    unerased_count: int = 0


def compute_slack_s(duration_s: float) -> float:
    """Return how much later than `duration_s` a program may move or expire, so that one upload serves many."""
    return min(max(duration_s / 20, 2.0), 3600.0)


def normalize_archive_url(url: str) -> str:
    """Return `url` without trailing slashes. The error does not repeat it, because it may contain credentials."""
    url = url.rstrip("/")
    is_directory = _FILE_URL.fullmatch(url) and unquote(url).isprintable() and ".." not in get_directory(url).parts
    if len(url) > _MAX_URL_LENGTH or not (is_directory or _S3_URL.fullmatch(url)):
        raise InvalidInputError(
            f"the archive's URL must be s3://BUCKET/PREFIX or file:///PATH, of at most {_MAX_URL_LENGTH} characters, "
            "and without credentials, a query or `..`. PREFIX may contain letters, digits and `/._=-`"
        )
    return url


def get_directory(file_url: str) -> PurePosixPath:
    return PurePosixPath(unquote(file_url.removeprefix("file://")))
