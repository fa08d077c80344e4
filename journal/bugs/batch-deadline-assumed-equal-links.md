# A lone batch missed its deadline on unequal, slot-poor and drained testbeds

**Found by** an independent model, testing deadlines. On real processes, 60 programs with a deadline of 2.7 s took 4.2 to 7.6 s without a fault.

**Cause.** Admission planned only the first program, which gets the best link, and divided the batch's work by half of all links.
It ignored slower links, communication qubits, drained devices and the workers' time for all pairs.

**Fix.** `BatchPlanner` plans copies on the devices in service while they fit, and divides the programs into sequences with one plan each.
The plans are reserved, and the `DeadlineSchedule` that protects them also bounds the batch's time. Sequences are not replicated, so a new leader builds them again.

**Failed attempts,** all after a failover. Dividing a batch before the shards had reported progress put too many programs on a slow link. The outdated plan of a
blocked program became the reservation once the running ones had ended. Dividing only at reviews, and only beside a running program, missed batches of short programs.

A later case: [a pinned batch reserved the whole running limit](pinned-batch-reserved-running-limit.md).

**Cost.** Admitting 128 two-part programs with a tight deadline on the idle `reference` takes 0.16 s of the catalog's time instead of 0.01 s, in steps; starting them
takes 0.16 s instead of 0.27 s. Under load they are planned twice. `python -m tests.verify.deadline_batches 0 200 1` offers each of 250 batches 58 deadlines from 0.25 to 57 s, in
ascending order. The share counts the first admitted one and all later ones.

| Coordinators | Other load | Admitted deadlines, before and after | Late batches, before and after |
|---|---|---|---|
| 1 | No | 85%, 80% | 11 of 49, 0 of 49 |
| 1 | Yes | 71%, 65% | 53 of 176, 0 of 181 |
| 3, leaders crash | No | 71%, 68% | 6 of 49, 0 of 49 |
| 3, leaders crash | Yes | 61%, 57% | 31 of 177, 0 of 182 |

**Tests.** `tests/verify/test_batch_deadlines.py` and `tests/scheduler/test_batch_admission.py`.
