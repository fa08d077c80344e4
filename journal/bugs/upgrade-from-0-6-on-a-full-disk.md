# The upgrade from 0.6.0 was not refused on a full disk

- Finder: an independent model, testing upgrades with 0 to 40 kB of free disk.
- Symptom: `cluster up` rewrote `cluster.json`, replaced some marker files by superblocks, and failed. 0.6.0 then refused the directory, so it could no longer delete programs.
- Cause: the check counted only databases of an earlier format, and those of 0.6.0 have the present one.
- Fix: each replica that still has marker files needs 1 MiB. A refused start may still have checkpointed the databases to free space, which changes no row and no format.
- Cost: none.
- Test: `test_upgrade_that_converts_no_database_is_refused_on_a_full_disk`.
