"""The part of a shard's state machine that stores blobs, and deletes records a few at a time.

A blob enters through the log, one batch in each command, so it is as durable as any command: a majority of voters has
synced every piece before an entry names the blob, and catch-up, repair and backups cover it. The first section of each
blob goes to the record store. All pieces of a program also stay in memory while the program does, because a replay
must not read the record store. A snapshot refers to them without copying them.
"""

from collections.abc import Callable, Iterable
from typing import Final

import msgspec

from qlease.ledger.memory import PROCESS_MEMORY
from qlease.model.errors import NotFoundError
from qlease.model.program import CompiledProgram
from qlease.protocol.blobs import Blob, PackedBlob, SectionAssembler, take_batch
from qlease.protocol.program_codec import TABLE_SECTION, decode_tables
from qlease.storage.records.store import RecordStore

# The name of a program's own blob. Its other blobs are the outputs of sampling.
PROGRAM_BLOB: Final = "program"
# The number of a program's blob that was migrated from format 1 or 2. Its circuit is in the record `circuit/ID`.
UNSTORED_NUMBER: Final = -1
UPLOAD_TIMEOUT_US: Final = 120_000_000
MAX_DELETIONS_PER_ENTRY: Final = 256


class StoredBlob(msgspec.Struct, frozen=True, array_like=True):
    """Piece i of the first section is the record `blob/{number}/{i}`. No two uploads have the same `number`."""

    number: int
    blob: Blob


class Upload(msgspec.Struct, array_like=True):
    """A blob that no program names yet. It has its first `piece_count` pieces, the last of them since `written_us`."""

    stored: StoredBlob
    piece_count: int
    written_us: int
    stored_bytes: int = 0


class Garbage(msgspec.Struct, array_like=True):
    """The records `{prefix}/{suffix}` that remain to be deleted."""

    prefix: str
    suffixes: list[int | str]


class BlobRecord(msgspec.Struct):
    """`uploads` is keyed by `get_upload_key`."""

    upload_count: int = 0
    uploads: dict[str, Upload] = {}
    garbage: list[Garbage] = []


class _ProgramPieces:
    """The pieces of a program that have arrived. Those of its tables are expanded as they arrive."""

    def __init__(self, blob: Blob) -> None:
        self.packed = PackedBlob(blob, [])
        table_bytes = blob.section_sizes[TABLE_SECTION]
        self.tables = SectionAssembler(table_bytes, PROCESS_MEMORY.map_overflow(table_bytes))
        self._table_range = blob.get_piece_range(TABLE_SECTION)

    def add_batch(self, batch: PackedBlob) -> None:
        pieces = self.packed.pieces
        if batch.first_index <= len(pieces):
            # A snapshot needs each piece as a `bytes` object of its own.
            pieces += [memoryview(bytes(piece)) for piece in batch.pieces[len(pieces) - batch.first_index :]]
            self.tables.add_pieces(pieces[self._table_range.start + self.tables.piece_count : self._table_range.stop])


def is_migrated(blobs: dict[str, StoredBlob]) -> bool:
    """Return whether the program that has `blobs` was created in format 1 or 2."""
    return PROGRAM_BLOB not in blobs or blobs[PROGRAM_BLOB].number == UNSTORED_NUMBER


def get_upload_key(program_id: str, blob: Blob) -> str:
    return f"{program_id}/{blob.digest.hex()}"


class BlobStore:
    """A view of a `BlobRecord`, and the programs' pieces in memory. It never reads the record store."""

    def __init__(self, record: BlobRecord, records: RecordStore) -> None:
        self.record = record
        self._records = records
        self._programs: dict[str, _ProgramPieces] = {}

    def write_batch(self, program_id: str, batch: PackedBlob, now_us: int, owner: str) -> int:
        """Store the pieces of `batch` that continue its upload. Return the number of pieces that the upload has.

        The rows get `owner`, by which `salvage` names a program that has no other row yet.
        """
        record, key = self.record, get_upload_key(program_id, batch.blob)
        if key not in record.uploads:
            if batch.first_index:
                return 0
            record.uploads[key] = Upload(StoredBlob(record.upload_count, batch.blob), 0, now_us)
            record.upload_count += 1
        upload = record.uploads[key]
        if batch.first_index <= upload.piece_count < batch.next_index:
            for index in range(upload.piece_count, min(batch.next_index, batch.blob.get_piece_range(0).stop)):
                upload.stored_bytes += self._records.put(
                    f"blob/{upload.stored.number}/{index}", bytes(batch.pieces[index - batch.first_index]), owner
                )
            upload.piece_count, upload.written_us = batch.next_index, now_us
        return upload.piece_count

    def is_uploaded(self, program_id: str, blob: Blob) -> bool:
        upload = self.record.uploads.get(get_upload_key(program_id, blob))
        return upload is not None and upload.piece_count == blob.piece_count

    def finish_upload(self, program_id: str, blob: Blob) -> Upload:
        """End a complete upload. From now on, the caller must pass the blob to `delete_blob` in the end."""
        return self.record.uploads.pop(get_upload_key(program_id, blob))

    def cache_batch(self, program_id: str, batch: PackedBlob) -> None:
        """Keep a batch of a program's own blob in memory. This is idempotent, and changes no record."""
        key = get_upload_key(program_id, batch.blob)
        if key not in self._programs and not batch.first_index:
            self._programs[key] = _ProgramPieces(batch.blob)
        if key in self._programs:
            self._programs[key].add_batch(batch)

    def get_pieces(self, program_id: str, blob: Blob) -> PackedBlob:
        """Return all of a cached program. If it was migrated, the result's blob may differ from `blob`."""
        return self._programs[self._resolve_key(get_upload_key(program_id, blob))].packed

    def load_tables(self, program_id: str, blob: Blob) -> CompiledProgram:
        return decode_tables(self._programs[get_upload_key(program_id, blob)].tables.get_content())

    def release_program(self, program_id: str, blob: Blob) -> None:
        self._programs.pop(get_upload_key(program_id, blob), None)

    def list_program_uploads(self) -> list[tuple[str, PackedBlob]]:
        """Return each program ID whose upload is unfinished, with the pieces that have arrived."""
        keys = (key for key in self.record.uploads if key in self._programs)
        return [(key.partition("/")[0], self._programs[key].packed) for key in keys]

    def list_cached_keys(self) -> list[str]:
        return list(self._programs)

    def retain_programs(self, keys: list[str]) -> None:
        """Release every cached program but those of `keys`."""
        self._programs = {key: self._programs[key] for key in map(self._resolve_key, keys)}

    def list_cached_programs(self) -> list[tuple[str, PackedBlob]]:
        """Return each program ID with the pieces in memory, in an order that is equal on all replicas."""
        return [(key.partition("/")[0], self._programs[key].packed) for key in sorted(self._programs)]

    def delete_blob(self, stored: StoredBlob, piece_count: int | None = None) -> None:
        if stored.number != UNSTORED_NUMBER:
            self.delete_records(f"blob/{stored.number}", stored.blob.get_piece_range(0)[:piece_count])

    def delete_records(self, prefix: str, suffixes: Iterable[int | str]) -> None:
        """Delete the records `{prefix}/{suffix}` at the end of this entry and, if they are many, of the next ones."""
        self.record.garbage.append(Garbage(prefix, list(suffixes)))

    def finish_deletions(self, program_id: str) -> None:
        """Delete at once what remains of an earlier program of this ID, whose keys a new one would reuse."""
        for garbage in self.record.garbage:
            if garbage.prefix.endswith(f"/{program_id}"):
                self._delete_suffixes(garbage, len(garbage.suffixes))

    def collect_garbage(self, now_us: int) -> None:
        """Give up abandoned uploads, and delete up to `MAX_DELETIONS_PER_ENTRY` records."""
        record = self.record
        for key in [key for key, upload in record.uploads.items() if now_us - upload.written_us > UPLOAD_TIMEOUT_US]:
            upload = record.uploads.pop(key)
            self._programs.pop(key, None)
            self.delete_blob(upload.stored, upload.piece_count)
        remaining_count = MAX_DELETIONS_PER_ENTRY
        while record.garbage and remaining_count:
            remaining_count -= self._delete_suffixes(record.garbage[0], remaining_count)
            if not record.garbage[0].suffixes:
                del record.garbage[0]

    def _resolve_key(self, key: str) -> str:
        """Return this replica's key for the program that another replica caches under `key`.

        Each replica migrates a program of format 1 or 2 itself, so the digest depends on the release that did so.
        Those formats have no uploads, so the migrated blob is the oldest cached one with its program ID.
        """
        if key in self._programs:
            return key
        program_id = key.partition("/")[0]
        return next((own_key for own_key in self._programs if own_key.partition("/")[0] == program_id), key)

    def _delete_suffixes(self, garbage: Garbage, max_count: int) -> int:
        suffixes, garbage.suffixes = garbage.suffixes[:max_count], garbage.suffixes[max_count:]
        for suffix in suffixes:
            self._records.delete(f"{garbage.prefix}/{suffix}")
        return len(suffixes)


def read_blob_batch(read_row: Callable[[str], bytes | None], stored: StoredBlob, first_index: int) -> PackedBlob:
    """Return a batch of the blob's first section."""

    def read_piece(index: int) -> memoryview:
        if (piece := read_row(f"blob/{stored.number}/{index}")) is None:
            raise NotFoundError(f"piece {index} of blob {stored.number} does not exist; its program was deleted")
        return memoryview(piece)

    pieces = map(read_piece, stored.blob.get_piece_range(0)[first_index:])
    return PackedBlob(stored.blob, take_batch(pieces), first_index)
