# Paging skipped programs with equal submission times

Found by three independent models, testing the gateway, the clients and histories of requests.

## How it showed

With several shards and batches, pages chained by the last `submitted_at` listed 2,878 of 2,880 programs.

## Cause

Times were distinct only within a shard, and `before` is strict. A page that ended inside a tie lost the rest of it.

## Fix

Each shard uses only the microseconds that equal its index modulo the number of shards. The command carries that number, so old logs replay to their old times.
Stored ties remain, so a page also extends to the end of a tie. A new cursor field would not have helped existing clients, and a shorter page would look like the last one.

## Cost

`submitted_at` can precede its log entry by one microsecond per shard. A page can exceed `limit` for programs of earlier releases.

## Tests

`tests/ledger/test_submission_times.py`; `test_page_never_ends_between_programs_with_the_same_submission_time` in `tests/gateway/test_programs.py`.
