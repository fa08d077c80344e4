# A steady upload got 408 after 60 s

**Finder.** An independent model, testing large requests.

**Symptom.** A source of 17 MB, sent at 250 kB/s, failed with "the request body did not arrive within 60 s".

**Cause.** One timeout covered the whole body.

**Fix.** The timeout restarts after each 64 KiB received. The same upload now completes on a real cluster. No attempt failed.

**Cost.** A client that sends 1.1 kB/s can hold its user's buffer quota until its body ends.

**Test.** `test_body_timeout_restarts_only_after_enough_bytes` in `tests/gateway/test_invalid_requests.py`.
