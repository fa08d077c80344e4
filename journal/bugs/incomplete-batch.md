# A batch that lacked a program gave wrong counts, or ran after its deletion

Found by independent models, testing the gateway, the clients and histories of requests. That a batch can be partly created was known.

## How it showed

- After one program was deleted, cancelling the batch returned `completed`, with 60 of 62 counts at the wrong points. With all deleted it gave 500.
- Reading such a batch gave 409, so the command line could neither cancel nor delete it.
- A batch was cancelled and deleted while its gateway was paused. The gateway then created the other 31 programs, which ran.

## Cause

No node stores a batch. The routes skipped missing programs and concatenated the rest. Nothing marked the IDs that were not created yet.

## Fix

Each ID of a batch is a program, has a tombstone, or may still be created. A tombstone counts as `cancelled` and an uncreated ID as `queued`, so
an incomplete batch is never `completed`. Cancellation and deletion give each uncreated ID a tombstone through the shard's log, in order with any creation.
If the first program is deleted, a later one tells how the batch is divided.

A reader could instead declare an abandoned submission failed after a timeout. That was not built, because the 503 promises that a retry completes it.

## Cost

A new ledger command, and a tombstone for each uncreated program. Reading a deleted batch searches 127 IDs. A completed batch becomes `cancelled` when one of its programs is deleted.

## Tests

`tests/gateway/test_batches.py`; `test_abandoned_id_is_never_created` in `tests/ledger/test_access.py`.
