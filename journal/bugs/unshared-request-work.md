# One user's reads and estimates delayed or refused other users

Found by an independent model, testing the gateway. The last case was a lead from a model's review.

| How it showed | Cause | Fix |
|---|---|---|
| Reads of `/metrics` delayed a Bell circuit by 10 s, and bodies with many bindings by 2.6 s | Formatting and decoding ran outside the event loop's fair turns | They take a turn |
| 1,000 long polls of a batch delayed it by 19 s | Each asked for all 96 programs every second | A poll waits for one random unfinished program, and then reads the rest within the user's read slots |
| 60 estimates became 1,024 catalog tasks, and others got 429 | Each retransmission added a task, and the queue was first come, first served | Retransmissions are dropped, users take turns, and one holds at most 7/8 of the queue |
| After one user's 8,192 refusals, another's 422 became 503 | A shard's table of refusals had no share per user | The leader gives a user at most 7/8 |

A batch's poll can end some round trips later than before. A new shard leader counts refusals from zero.

Tests: `tests/gateway/test_resources.py`, `test_long_poll_waits_for_one_program_at_a_time` in `tests/gateway/test_batches.py`, `tests/catalog/test_admissions.py`,
and `test_refusals_of_one_user_leave_room_for_those_of_another` in `tests/ledger/test_access.py`.
