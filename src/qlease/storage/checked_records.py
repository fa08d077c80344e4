"""Small versioned files with a checksum, so that damage reads as a missing file and never as other content."""

import contextlib
import hashlib
from typing import Final, TypeVar

import msgspec

from qlease.model.errors import DOWNGRADE_HINT, InvalidInputError
from qlease.storage.file_system import FileSystem, read_replaceable_content

FORMAT_VERSION: Final = 1

Record = TypeVar("Record")


class _Envelope(msgspec.Struct, frozen=True):
    version: int
    content: msgspec.Raw


def encode_checked_record(record: object) -> bytes:
    """Return a line of JSON and a line with its checksum."""
    line = msgspec.json.encode({"version": FORMAT_VERSION, "content": record})
    return b"%s\n%s\n" % (line, _compute_checksum(line))


def read_checked_record(files: FileSystem, name: str, record_type: type[Record]) -> Record | None:
    """Return None if the file is missing or corrupt."""
    line, _, checksum = read_replaceable_content(files, name).partition(b"\n")
    if checksum.strip() != _compute_checksum(line):
        return None
    with contextlib.suppress(msgspec.DecodeError):
        envelope = msgspec.json.decode(line, type=_Envelope)
        if envelope.version == FORMAT_VERSION:
            return msgspec.json.decode(envelope.content, type=record_type)
    raise InvalidInputError(f"{name} does not have format version {FORMAT_VERSION}. {DOWNGRADE_HINT}")


def _compute_checksum(line: bytes) -> bytes:
    return hashlib.sha256(line).hexdigest().encode()
