# A token that was revoked during an upload was answered

- Finder: an independent model, testing the gateway and the client.
- Symptom: an estimate returned 200, and the retry of a stored program or batch 201.
- Cause: the gateway authenticated only before the body, and these requests commit nothing that checks the token.
- Fix: it authenticates again after the body, and after an estimate. No attempt failed.
- Cost: one or two more lookups in the token cache.
- Test: `test_token_that_is_revoked_during_the_upload_is_refused`.
