# A repeated batch is refused by the quota that its first request holds (open)

- Finder: an independent model, on a real cluster without a fault.
- Symptom: a user with `max_active_programs` 9 sent one batch of nine circuits to three gateways, 5 to 50 ms apart. In 3 of about 135 batches the answers were 429, 503 and 503, and retries failed for 4 s. No program existed, as those answers allow.
- Cause, from the code: the check before compiling names no program, so it counts the members that the first request has had admitted. Its refusal rejects that request's creation, whose admission must then lapse.
- Not tried. The check would need the batch's IDs, which changes a message.
- Test: none. The race needs two real gateways, and shows too seldom for an expected failure.
