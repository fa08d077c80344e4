# An idle cluster refused a legal batch for ever, and the refusal held its admissions

Found by independent models, testing the gateway, the clients and histories of requests.

## How it showed

A batch of 1 s with `deadline_s = 3600`, or one of 50,000 points, got 429 at every retry. For 3 s after each, a cluster without programs refused other users.
A batch's 429 for an unreachable shard had no `resource`.

## Cause

Each program was admitted by its own request, so the first ones were the load that refused the last. Nothing released those that had passed.

## Fix

`AdmitBatch` decides once, from the plan of the first program and the number of programs, and then adds all of them in one step. The dispatcher starts the others.
A deadline is checked for the whole batch. Admitting one by one and rolling back was not built: other users would be refused by the tentative load meanwhile.

## Cost

The later programs get their placement from the catalog after their creation, and not with it. The deadline estimate of a batch is conservative.

The script with 50,000 points timed out while it waited 120 s for the batch, which is now accepted. It passed with a wait of 500 s.

## Tests

`tests/scheduler/test_batch_admission.py`, `tests/catalog/test_admissions.py`.
