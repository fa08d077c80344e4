# Changes of a clock offset became relaxation time

Found by an independent model, testing answers. One qubit repeated `x; delay[1ms]; measure; reset` 1,500 times with T1 = 1 ms. In each run, a few
bits had P(1) between 0.01 and 0.92 instead of 0.368, without a fault or a note.

The sampler subtracted executed times in log time. A worker converts each report with its present estimate of log time, so every change of that
estimate, and every difference between two workers' estimates, entered the wait that spanned it.

If the testbed has T1 or T2, workers now also report each operation's declared time. The ledger stores it beside the result, and the sampler uses it.
Log time gives only the pause between two epochs (`ledger/declared_times.py`). A worker that first hears a much later network time rolls back its
runs before it adopts that time, because the step would count as idle time.

## Rejected

- One offset for each worker and run leaves the differences between workers in every remote gate.
- One offset for each run, in `executed_at` itself, would let that field drift past `finished_at` and the pairs' times.

## Cost

With T1 or T2: 24 uncompressed bytes in a report for each local operation and each end, and two more columns in a page. Otherwise reports are unchanged.

A first version added an empty field of two bytes to every report. With it, `test_overloaded_leader_finalizes_in_time_and_settles_without_rollbacks[False-10]`
counted 8 rollbacks. So whether a leader settles in time at ten times its capacity depends on small changes of timing. That was not investigated.

## Tests

`tests/sampler/test_schedule.py`. The sampler now [computes a schedule](../hosts-pauses.md), which replaced the offsets between epochs.
