# One batch of different circuits stopped a shard for good

Found by two independent models, one testing faults and one testing limits.

## How it showed

A batch with `sources` and `deadline_s` got 201. If a later circuit had more parts than the first, every replica of the shard exited with `IndexError`
on a committed entry, at every start, and a new catalog leader exited while it restored the record. With as many parts but other edges, gates committed with pairs of another link.
With more edges, the controller indexed outside its tables and crashed.

Even without a deadline, only the first circuit was checked. `[Bell, a 12 s delay]` was accepted with a deadline of 4 s, and an infeasible second circuit failed after 60 s.
With regional schedulers, the batch's ID decided between 201 and 422 if only one region could run it.

## Cause

Admission was written for `bindings`, whose first program is the largest. `sources` came later and used the same path.
Nothing between the scheduler and the compiled kernel compared a placement with its program.

## Fix

| Where | What it does |
|---|---|
| Admission | Plans every distinct circuit; see [mixed batches](../mixed-batches.md). A footprint names its demand, and the program table asserts that it is the program's. |
| Gateway | Asks the other regions before it reports that a deadline can never be met. |
| Shard, version 10 | Fails a program whose placement does not fit, or for which a worker reports an operation that does not exist, is of the other kind, or has a route that does not join its processors. All checks precede the first change of state. |
| Shard, version 9 | Applies the placement as 0.7.0 did, with its run number. The leader sends no plan for it and logs a `FailProgram`. Pages give a part without a processor a negative number. |
| Catalog | Discards a stored placement that does not fit, and places the program again. |
| Worker | Checks the routes, parts, frame and edge indexes of a plan before the kernel loads it, and asks for a rollback otherwise. |

A program that had completed on wrong routes keeps its acknowledged results. The audit names each pair that is on another link, and now also a route that ends at another processor.

Catching exceptions in `apply` was rejected: a join changes the tables of all programs at once, so half of it would stay, and a replica that had adopted a delta would differ from one that replays.

## Test

`tests/scheduler/test_mixed_batches.py`, `tests/ledger/test_invalid_entries.py`, and `tests/migrations/test_misplaced_batches.py`, whose data directory 0.7.0 wrote and cannot start.
