# A restore drill destroyed the original's archived programs

**Found by** a model that tested backups of a cluster with an archive. Deletion in a copy was documented; the sweep was not.

**Symptom.** Retention in a restored copy made the original's 10 programs give 404. A copy from during an upload of 24 MB, whose archive was then set to none, deleted the packs that the original was uploading.
The original committed the bundle, and its 7 programs gave 500 for good.

**Cause.** Any cluster with a pointer rewrote or swept a prefix, and a move did not check that its packs still existed.

**Fix.** Only a bundle's owner changes it, and a copy owns only what it writes until `qlease archive take-over`. See [the design](../archive-ownership.md).

**Tests.** `tests/archive/test_copies.py`, and the archive's fault campaign.

**Cost.** After a real restore or a forced recovery, erasure waits for one command.
