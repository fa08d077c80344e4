# Simulating all combinations of submission fields

A batch with `sources` and `deadline_s` [destroyed a shard](bugs/batch-shared-first-placement.md), although both fields had tests. No seed sent a batch through a gateway, and each range varied few fields.

| Option | Problem |
|---|---|
| Draw more fields in the existing ranges | Every seed that a test or a bug report names would change. |
| Test the admission alone, with random demands | It has no compiler, shard or worker, so it sees neither a wrong route nor a missed deadline. |
| A new range, whose submissions draw each field independently | A seed takes about 2 s instead of a fraction of one. |

The last was built. A random deadline is nearly always refused or generous, so a submission begins with 10 ms, and is repeated with the time that each refusal names.
That tests the tightest promise that admission makes, and found [three ways to get 429 for ever](bugs/idle-cluster-refused-batch-for-ever.md).

On the code before every circuit of a batch was planned, the even seeds from 10,000,000,000 to 10,000,000,196 showed both of its bugs. Named by their last digits,
36, 40, 70, 178 and 190 crashed the kernel, 24 and 58 raised in a node, 164 used pairs of another link, and 156 accepted a circuit without a usable route.
On the repaired code they found a [delay that paused the testbed](bugs/arrival-during-delay-paused-testbed.md) and a [batch that stood still](bugs/successor-blocked-its-sequence.md).
