# Accepted programs exhausted the memory of every ledger replica

Found by an independent model, testing the gateway.

## How it showed

A batch request of 1 kB added 1.3 GiB to each replica. With 2 GiB per node all crashed, again at every restart.

## Cause

A replica holds the compressed program, its expanded tables and its operations' states until it is archived. Admission counted programs and seconds, but no bytes.

## Fix

Each replica derives its limit from its host, control group and rlimits. A shard's status reports a third of that as the budget, and what each user holds.
Admission adds the programs that are admitted and not yet stored, and a gateway renews their admissions while it uploads.

A log that already holds too much must still load. Beyond half of its limit, a replica maps tables and states from temporary files, whose pages the kernel can reclaim.
A cluster that 0.5.0 had crashed in this way then started in 9 s with the same 2 GiB, but refused every other user while it held 1,914 MiB of a budget of 683. So each user is guaranteed 1/256.
Sharing equal columns between a batch's programs would have saved half in the reported case, and nothing for distinct programs.

## Cost

A batch that needs more than 7/8 of the budget gets 422. The budget is that of the shard's leader.

## Tests

`tests/ledger/test_memory.py`, those about memory in `tests/scheduler/test_batch_admission.py`, and `tests/catalog/test_admissions.py`.
