"""Damage, backups and restores of simulated disks."""

import msgspec

from qlease.raft.backup import copy_complete_replica, list_restored_fields
from qlease.raft.inspection import load_memory_disk
from qlease.storage.memory_storage import MemoryStorage
from qlease.storage.records.table import RecordTable
from qlease.storage.replica_storage import load_superblock
from qlease.storage.startup import survey_files
from qlease.storage.superblock import write_superblock
from tests.raft.harness import ListMachine

# The other rowids are those of packed tombstones.
IS_OLDEST_ROW = "rowid = (SELECT min(rowid) FROM records WHERE rowid > 0)"


def change_superblock(disk, **fields):
    was_full, disk.is_full, superblock = disk.is_full, False, load_superblock(disk)
    write_superblock(disk, msgspec.structs.replace(superblock, sequence=superblock.sequence + 1, **fields))
    disk.is_full = was_full


def corrupt_database(disk, random):
    """Mark the database as the scrubber does, and return the keys of the lost rows.

    Half of the time a row is lost, and otherwise only an index is bad.
    """
    rows = []
    if random.random() < 0.5 and disk.database.execute("SELECT count(*) FROM sqlite_master").fetchone()[0]:
        with disk.database:
            query = f"DELETE FROM records WHERE {IS_OLDEST_ROW} RETURNING key"
            rows = disk.database.execute(query).fetchall()
    change_superblock(disk, has_corrupt_records=True)
    return [key for (key,) in rows]


def interrupt_start(disk, random):
    """Lose power while a start repairs the files."""
    was_full = disk.is_full
    disk.interrupt_job(lambda: MemoryStorage([].append, disk, rebuild_state=ListMachine.rebuild_state), random)
    disk.is_full = was_full


def survey_disk(disk):
    superblock, indices = load_superblock(disk), (0, 0)
    if not superblock.has_corrupt_records:
        (table := RecordTable(disk.database)).create_schema()
        indices = table.get_covered_index(), table.get_max_version()
    return survey_files(disk, superblock, *indices).summarize(superblock)


def back_up_disks(disks):
    """Return a backup of a stopped group and the commands in it, or None if it is refused."""

    def find_damage(name):
        """Check every row, as the backup of a real directory does."""
        is_corrupt = load_superblock(disks[name]).has_corrupt_records
        is_corrupt = is_corrupt or not all(row.is_intact() for row in RecordTable(disks[name].database).iterate_rows())
        return "its records are corrupt" if is_corrupt else None

    surveys = {name: survey_disk(disk) for name, disk in disks.items()}
    if (name := copy_complete_replica(list(disks), surveys, find_damage, {})) is None:
        return None
    backup = disks[name].clone()
    # This makes the repairs of a start.
    MemoryStorage([].append, backup)
    return backup, load_memory_disk(backup, ListMachine).state_machine.commands


def restore_disk(backup, member_id, history_id=None):
    change_superblock(disk := backup.clone(), **list_restored_fields(load_superblock(backup), member_id, history_id))
    return disk
