# No server can stop an attempt that a proxy delays past a refusal

**Problem.** A client's attempt times out inside a proxy. Its retry, with the same `Idempotency-Key`, gets 429, and it gives up. The proxy then opens a connection and
delivers the first attempt, and the refused program runs. 0.6.0 listed this as a known issue, with a test that was expected to fail.

**Why no server can prevent it.** The HTTP interface promises two things: overload is refused with 429, and the same request may be sent again after `Retry-After`. Compare, for any n:

- A: a client gets 429, and sends the same bytes n more times. The last repetition arrives at an idle cluster, which must accept it.
- B: a client times out n times, gets 429 for its next attempt, and stops. The proxy delivers the n attempts at the times of A's repetitions.

The cluster receives the same bytes on the same connections at the same times. So it accepts in both runs or in neither, and one of the two is wrong. Each way out changes the interface:

| Option | What it breaks |
|---|---|
| A refused key stays refused | The documented retry, in every existing client |
| 503 instead of 429 for a key that may have been used | Plain HTTP clients get no definite refusal under overload |
| 503 for the first repetition | Nothing, but it only moves the case to n + 1 |
| A retry must echo a token from the refusal | Every client that does not know the token. As an option, it protects only for the 300 s that a shard stores a refusal |

So the test now asserts that such a request is accepted, and the HTTP reference states the rule. Only the client knows that it has an unanswered attempt, so it must decide.

**Our clients.** They already never reported a 429 after an unanswered attempt. I expected that to be all, but reading the retry rules against run B showed two gaps, and a test confirmed each:

- A 422 or 413 was reported as definite. But admission's 422 can rest on measured latency, and a compilation can exceed its time limit only once. Treating every
  such refusal as unknown would be safe, but large circuits often outlast the first attempt's 3 s, and "too large to sample" would then look like an outage. The gateway now marks
  the catalog's refusals and the time limit with `is_state_dependent`. The compiler's own refusals stay definite, because the delayed copy would get them too.
- A second `submit` with the key of an `UnavailableError` had forgotten the first call's attempts. A `Client` now keeps those keys. Another process cannot know them, which the manual says.

**Cost.** A compilation that exceeds 120 s after a timed-out attempt is now an `UnavailableError` with that message, not a `LimitExceededError`.
