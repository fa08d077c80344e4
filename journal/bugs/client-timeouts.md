# The client's timeouts did not hold

**Found by.** An independent model, testing the clients.

**Symptom.** `result(timeout_s=2)` took 68 s without a majority. A stalled SOCKS proxy blocked for ever. After one slow
attempt, `admission_timeout_s=300` ended at 60 s. By reading: a compilation longer than the last attempt failed on a healthy
cluster.

**Cause.** `wait` checked its deadline only between polls, each of which retried for 60 s. httpcore reads the SOCKS handshake
without a timeout. A 429 after an unknown outcome counted as an outage.

**Fix.** A poll with a timeout runs in a background thread, so neither a name lookup nor a slow body can extend it, and the
next call continues that poll. A timer, set through httpcore's `trace` extension, shuts down a stalled handshake. One
`AdmissionBackoff` paces both kinds of 429. Attempts are shortened to the remaining time. With the default `retry_timeout_s`,
a submission whose gateway still answers `/healthz` is retried for 360 s.

**Cost.** One thread for each poll with a timeout, which may be 1 s late. The 2 s timeout of the original case now ends after
3 s.

**Tests.** `tests/client/test_interruptions.py`, and `test_stalled_socks_handshake_times_out`.

**Attempts and limits.** The long compilation is tested with a stub gateway and shortened timeouts only. Each retry on
another gateway still compiles again.
