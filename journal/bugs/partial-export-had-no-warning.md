# The export of an incomplete run had no warning

Found by an independent model, testing records.

**Symptom.** The CSV export of a running or cancelled batch had 1 of 3 points, and no output named the state.

**Cause.** The command warned only about `status.error`, which is None in both states.

**Fix.** It warns in every state but `completed`, with the number of points or operations.

**Cost.** None; the exit status stays 0.

**Tests.** `tests/client/test_record_commands.py`.
