# A lower memory limit blocked a partly stored batch

- Finder: an independent model, testing the gateway and the client.
- Symptom: its retry got 503.
- Cause: the compiler compared the whole batch with the current limit.
- Fix: the retry skips that check; admission checks the missing programs. No attempt failed.
- Cost: a retry that admission refuses has encoded every program.
- Test: `test_retry_needs_memory_only_for_the_missing_programs`.
