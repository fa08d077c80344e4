# A 429 for a poll was reported as a refusal

**Found by.** An independent model, testing the clients.

**Symptom.** At the limit of open streams, `qlease run` exited with status 3, which says that nothing was accepted, and its
program completed.

**Cause.** The client raised `OverloadedError` for a 429 to any request.

**Fix.** Only submissions and estimates can be refused. Other requests retry a 429 on the next gateway and after
`Retry-After`, and end in `UnavailableError`.

**Cost.** Such a request may wait for `retry_timeout_s`.

**Tests.** `test_overload_of_a_poll_is_retried_and_is_never_a_refusal`.
