# A batch of different circuits stood still until its deadline was near

Found by a model, with seed 10,000,000,605 of the [combinations of fields](../submission-combinations.md), and then on real processes without a fault.

## How it showed

Four pinned circuits that each filled their processors had `deadline_s` = 3600. Two completed, and the others stayed queued on an idle cluster.

## Cause

A sequence runs its longest circuits first. After a wait of 2 s the user's oldest program, which was later in the sequence, got a reservation of data qubits against backfilling.
The sequence's first program left those qubits to it, and it left them to the first program's deadline. Only urgency overrides a reservation.

## Fix

A program with a deadline gets such a reservation only if the deadline guard has reserved it too. The guard's reservations fit together, so none of those waits for another.

## Test

`test_successor_that_has_waited_does_not_reserve_the_data_qubits_of_its_sequence`.
