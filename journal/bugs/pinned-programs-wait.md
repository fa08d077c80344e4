# Programs that are pinned to the same data qubits wait over 2 s (open)

Found by `qlease experiment hold-and-wait` at seeds 5, 7 and 10, which pin more data qubits to one processor than it has.

| Case, in the simulator | What happens |
|---|---|
| Seed 5 | 26 programs need a processor with room for 21. Those share its links, and nearly all end after 3.2 to 3.9 s. The other five start after 2.2 to 3.5 s |
| The test | Eight programs each need all data qubits of one processor, for at least 0.33 s. In any order, the last starts after 2.3 s |

No order of the queue meets the limit in the second case. Only time slices of about 0.25 s would, and each suspension is a rollback, which long programs would then pay
several times a second. In the first case the running programs would have to end one after another, but bookings have no priority. Neither was built.

Test, expected to fail: `test_program_that_is_pinned_to_a_full_processor_starts_within_two_seconds` in `tests/experiments/test_hold_and_wait.py`.
