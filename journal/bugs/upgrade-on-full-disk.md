# After an upgrade on a nearly full disk, neither release started

Found by an independent model, testing upgrades.

## How it showed

A 0.5.0 cluster with 4,000 programs and 2 MiB free could still read and delete. The first start of this release converted the catalog's databases and failed on the shard's, with "disk I/O error". Nothing could then delete programs.

## Cause

The conversion builds the digest tree in one transaction, and nothing checked its space first.

## Fix

`cluster up` and `qlease node` estimate the space of all their replicas on each disk from the row counts, and refuse before any file is converted. In synthetic tables of 1,000 to 400,000 rows, the tree took
103 to 152 bytes for each row if one in five was listed, and 236 if all were. The write-ahead log holds it a second time. The check counts the rows of each unconverted database once.

## Test

`tests/upgrade/test_conversion_space.py`.
