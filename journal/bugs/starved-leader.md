# A leader that was starved of CPU time kept leading

Found in our own runs on one-core hosts (slow-leaders.md), and listed as an exception to P5.

## How it showed

A loaded shard leader asks its followers to wait up to 325 ms for it. One whose every step took 200 to 320 ms thus stayed, beside four idle followers, and a final state needs three or four steps.
In the simulator, with steps of 290 ms, 20 pairs were live for up to 1.10 s.

## Fix

A follower reads the leader's steps from the times in its appends, which its own stalls do not change. After two consecutive silences of over an election timeout, it no longer grants the
extension, so the third step causes an election. The backoff of slow links applies: the former leader is not preferred for a minute, and once a majority has been slow in turn, the load is
the cause and the leader stays.

| Option | Verdict |
|---|---|
| The leader hands over | Not built. A handover takes it two more steps |
| Compare its CPU time with the elapsed time | Not built. It tells starvation from load, but a leader that the load saturates is no better for it, and the backoff bounds both |
| Probe as for a slow link | Not built. A probe starts with an append, so it comes one step later than the timeout |

## Cost

A load that slows every leader that much causes two needless elections among five replicas, and again after each backoff.

## Tests

`tests/verify/test_successive_leaders.py`. Its starved and overloaded cases fail without the fix.
