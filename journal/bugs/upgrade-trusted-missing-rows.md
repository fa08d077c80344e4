# The upgrade certified a replica that lacked rows

Found by an independent model, testing upgrades.

## How it showed

Under 0.5.0, a replica was refilled from a leader with a damaged index, and missed 14 of 20 programs. After the upgrade it led, answered 404, was backed up, and was the source of a peer's rebuild.

## Cause

The conversion builds the digest tree from the rows that a database has, and replicas never compare their tables.

## Fix

Before the conversion, the replicas of a group compare listings of their rows, at 21 bytes for each. A row's version is the log index that wrote it, and tombstones stay, so a database must have every row of a peer up to its own covered index.
One that does not is marked as corrupt. The usual rebuild then keeps its files, and supports no leader that lacks its committed entries.

The stored histories showed that intact replicas differ in `deleted/` rows, which are therefore ignored.

`cluster up` compares the directories of one machine. In a deployment, a replica whose log is verified stores its listing, fetches those of a majority and of every other peer that answers, and only then gets its identity.

A second model found two gaps. An emptied peer counted toward that majority while the complete one was still listing its rows, so a replica now counts only listings, and waits for every peer whose log is verified. Waiting for every peer that answered let one without outgoing connections block the group.
And a backup of the stopped, unconverted cluster could copy the incomplete replica, so it compares the listings too.

## Rejected

- A join of two attached databases was the first fix. It needs both on one host, so it left deployments open.
- Reading a peer's live database. A peer that has converted replays old entries under the new code, and may write rows that an intact replica of the earlier release lacks. Rebuilding a majority for that would leave no leader.
- Copying the missing rows instead of rebuilding. The state machine of a replica that answered without them may have diverged too. It was later added [where a rebuild is unsafe](upgrade-rebuilt-majority.md).

## Limits

Rows that every compared replica lacks cannot be found.

## Tests

`tests/upgrade/test_missing_rows.py`. Its deployment's case was an expected failure until the exchange of listings.
