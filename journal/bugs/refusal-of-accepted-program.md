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

A proxy that hides a request's age defeats this. [Delayed attempts](../delayed-attempts.md) shows why, and what the clients do about it.

## Tests

`tests/gateway/test_refusals.py`; `test_stream_limit_never_reports_an_accepted_batch_as_refused` in `tests/gateway/test_batches.py`.
