# A 429 was given for a program that ran, or started later

The first case was a known limit. An independent model, checking histories of requests, reproduced it and found the others.

## How it showed

1. The network delayed a first attempt past its retry's 429. It then created the program.
2. A retry shared the task of a first attempt, and got its 429 although another gateway had stored the program.
3. The retry of a completed batch got 429 from the limit on open streams, which its response needed.

## Cause

1. A request was dated from when its header was read.
2. The shared task decided by the first request's headers whether to commit the refusal.
3. Limits applied after acceptance raised the same error as those before it.

## Fix

1. A client sends a request after its connection's previous response, or after the connection's start, so that time dates it. Dating from the first byte would miss a request that is delayed whole.
   The margin between a refusal and its own response is too small to compare clocks, so a connection remembers the refusal that it carried.
2. Requests share only the compilation and creation. Each commits its own refusal.
3. After a program is stored or cancelled, a refusal becomes 503.

## Cost and limit

A retry on a connection that has been idle since before the refusal gets 503 once. A committed refusal takes one more round trip.

The project's client never reports a 429 after an attempt with an unknown outcome. For other clients, one case stays open, with a test that is expected to fail: a proxy holds an attempt
without `Qlease-First-Attempt`, and delivers it after a retry's 429.

No gateway can prevent that and keep the HTTP interface. Compare two executions:

- A client gets 429, waits for `Retry-After`, and sends the same bytes again, until the nth repetition is accepted.
- A client times out n times behind a proxy, gets 429 for its next attempt, and stops. The proxy then delivers the n requests at the times of those repetitions.

The cluster receives the same bytes on the same connections at the same times, so it accepts in both or in neither. This holds for any n, so answering the first repetition with 503 only moves the case.
The remaining choices each end a documented behavior: 503 in place of every 429 for such keys, which no longer refuses under overload, or a key that stays refused, which ends the retry.

## Tests

`tests/gateway/test_refusals.py`; `test_stream_limit_never_reports_an_accepted_batch_as_refused` in `tests/gateway/test_batches.py`.
