# Heralds of a lost worker

## Problem

Only the generator's worker reported a herald. When that worker was killed, its last 25 to 110 ms of pairs never appeared
in `/pairs`, and when it was cut off they appeared only after it returned: 613 and 595 pairs in the two outside checks
(promise-check.md). Their reserved entries were discarded in time, but a client could not see that.

## Options

Both ends already receive every usable herald. The difficulty is to list each pair once: a page of final pairs leaves
memory, and the state machine may not read the archive, so it cannot look a pair up.

| Option | Cost without a fault | Verdict |
|---|---|---|
| Both ends always report the herald | Two more rows per hop, and still a lookup for each | not built |
| Ends report their recent heralds when a run stops, and the leader filters them against stored pages | Rows and page reads at the end of every program | not built |
| The ledger keeps each link's last herald count per run | A write per herald on five replicas | not built |
| A herald names the report that will carry it, and the shard already knows each worker's last applied report | Two integers per herald message, and a list append at a remote end | chosen |

A grant tells a worker the last applied report of its neighbors, which empties those lists. What is left when a run is
revoked goes into the end's next report. The shard lists such a pair unless the named report is applied by then, and
remembers its ID in the run, so that a second end or the returning generator adds nothing.

## Result

`tests/verify/test_lost_heralds.py` kills, restarts or cuts off a generator's worker 1 ms after a herald, with a worker per
processor or per device, on one hop and on three. 900 ms later every traced herald that had reached an end is final. All
16 cases failed before. A run without faults sends no such report.

My first version converted a herald to log time when it reported it. Seed 519 found the mistake: log time stands still
while every coordinator is down, so three pairs were dated 1.8 s too early and looked late. An end now keeps the offset
from the herald's arrival.

The audit had taken any listed herald as proof that its process reported the earlier ones. A pair that an end reported
proves nothing of the kind, so the audit now reads which pairs those are; for all others the rule is unchanged.

## What cannot be listed

No other process knows of a pair that was lost in memory, whose herald was still in its worker, or whose generator and
both ends share one worker. The last case is the common one with six processors per worker. Listing them would need a
replicated write before each herald, which does not fit in the lifetime. Under `reserve-after-herald` a report gets its
number only when it leaves, so ends do not report there; that could be added with the pool's per-link count.
