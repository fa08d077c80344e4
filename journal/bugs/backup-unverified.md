# A successful backup lacked acknowledged programs

Found by an independent model, testing the operator's tools.

## How it showed

`backup` exited with 0 after it copied a corrupt replica, omitted a shard whose local directory was gone, or trusted a leader that had been deposed during a pause. Also, auditing a backup made `restore` refuse it.

## Cause

The checksums were computed over an unverified copy. Existing directories decided which groups to copy, and the `is_leader` flag what was current. `restore` took SQLite's `-shm` and `-wal` files for corruption.

## Fix

The supervisor's nodes decide the groups. A read barrier gives the term and index that the copy must reach. Every copy is verified, and another replica is tried if that fails.
In a stopped cluster, the chosen log must be at least as recent as those of a majority. `restore` copies only the manifest's files and verifies those copies, including the data, since an earlier release may have copied damage.
Run as root, it gives the files to the directory's owner.

Backup and restore now read every row once more, and a running backup needs a majority of each group.

## Tests

`tests/cluster/test_backup.py`. One variant of the finder's script demands that the corrupt replica be chosen; without that demand, the restored cluster served 20 of 20 programs.
