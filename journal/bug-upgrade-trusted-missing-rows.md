# The upgrade certified a replica that lacked rows

Found by an independent model, testing upgrades.

## How it showed

Under 0.5.0, a replica was refilled from a leader with a damaged index, and missed 14 of 20 programs. After the upgrade it led, answered 404, was backed up, and was the source of a peer's rebuild.

## Cause

The conversion builds the digest tree from the rows that a database has, and replicas never compare their tables.

## Fix

Before the conversion, `cluster up` joins each pair of a group's databases. A row's version is the log index that wrote it, and tombstones stay, so a database must have every row of a peer up to its own covered index.
One that does not is marked as corrupt. The usual rebuild then keeps its files, and supports no leader that lacks its committed entries.

The stored histories showed that intact replicas differ in `deleted/` rows, which are therefore ignored. If two replicas each lack rows of the other, neither is rebuilt for that, and the start names the audit.

The first start takes one table scan for each ordered pair of replicas: 2 s of CPU time for a synthetic table of 500,000 rows, whose conversion took 15 s.

**Still open** in a deployment, where the databases are on different hosts, and a converting replica answers nothing for minutes. The upgrade steps include the audit there.

## Tests

`tests/upgrade/test_missing_rows.py`, in which the deployment's case is expected to fail.
