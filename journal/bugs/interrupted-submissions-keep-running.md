# Interrupts, refusals and `cancel()` left programs running

**Found by.** An independent model, testing the clients.

**Symptom.** Ctrl-C while the gateway compiled left the program of `qlease run` running. After one refusal, `backend.run` ran
four other circuits to their end, for 41 s. `cancel()` on a primitive's job did nothing.

**Cause.** An interrupt abandoned the request, which withdraws nothing. The backend waited for threads that were retrying
admission before it cancelled the programs that blocked them. The primitives returned a plain future.

**Fix.** All three use `SubmissionGroup`. Requests run to their answers in background threads. `abort` ends the retries,
cancels what was accepted at once, cancels later acceptances as they arrive, and reports what it could not settle.

**Cost.** Ctrl-C waits for the submission's answer; a second one exits at once and says that the program may run.

**Tests.** The last three tests of `tests/client/test_interruptions.py`.
