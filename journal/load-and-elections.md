# Load and changes of leader

## Problem

Ten minutes on 400 hosts had 66 changes of a shard's leader without a fault, 30 of them returns to the preferred replica. A later run on slower hosts was overloaded, and had 170 in 110 s: 73 for slow commits,
12 for a slow disk, 14 returns, and the rest after a silence. Its leaders logged 3,100 stalls, with a median of 99 ms and a 97th percentile of 291 ms. A successor stalled as often as its predecessor.

A group counts as *loaded* while applying its entries takes over 5% of the time, which a follower knows from the deltas.

## Options

| Option | Verdict |
|---|---|
| No return to the preferred replica under load | Chosen for a replica that was deposed. A restarted one still returns, because a rolling restart would otherwise leave several leaders on one core |
| But return to relieve a saturated substitute | Landed first, and removed. Nearly every leader of the overloaded run looked saturated |
| Charge a candidate with the leader's grace, so that only steps of 850 ms count as slow commits | Landed first, and removed. See below |
| A takeover only after 3, 5 or 10 election timeouts of slow commits | No. See below |
| A takeover for a slow disk only after 10 | Chosen. A leader applies entries without its own disk, so no pair waits |
| The announced grace remembers long steps for a minute, and is at least 90 ms under load | Chosen. It had halved in 2 s, so the first long step after a quiet time caused an election |
| A late leader sends its heartbeats before it applies entries, and before a snapshot | Chosen. The driver writes at the end of a step, so a silence was the stall plus the next step |

**A slow leader cannot be tolerated for longer.** I paused a loaded leader for 200, 235 or 290 ms at a time, with 1 ms between the pauses:

| Election timeouts before the takeover | 200 ms | 235 ms | 290 ms |
|---|---|---|---|
| 1 | No late pair | No late pair | No late pair |
| 3 | No late pair | A pair after 1.10 s | 94 late pairs |
| 5 | 2 late pairs | | 10 late pairs |
| 10 | | At 230 ms, a pair after 1.30 s | |

A takeover for slow commits begins at about 190 ms, so there is nothing to gain between that and P5's limit. Those elections end only with shorter steps, which means less work for each leader.

My first separate step for heartbeats followed every long step, and cost an overloaded leader 5% of its goodput. The second followed every late step, which halved the commits of a leader whose steps are all late, and made pairs late.
It now follows only a timely one.

One run of 60 s on 400 hosts had these changes, except for the least grace. Its leaders were 81% busy, and it had 22 elections: 16 for slow commits, 5 after a silence and one return. Many other things had changed too.

## An overloaded leader

Arrivals at four times a leader's capacity were all accepted, and waited for up to 19 s after 6 s of overload. Gateways avoid a congested shard, but only while another is not.
The leader now reports each user's backlog in its own time, and admission refuses the heavier users from 1.5 s and everyone from 3 s.

- My first condition was any limited window. A burst of long programs on three cores then got refusals, with a backlog of 693 s that the links bounded. The window must now have closed three times in a row.
- Each closing lowered the window to 0.7 of the last, without a floor. Under a lasting overload it sank to a fifth of what the leader serves in a cycle.

| Floor, as a share of a cycle's service | Goodput at 4 times a capacity of 400/s: small programs; larger ones |
|---|---|
| None | 301; 312 |
| 0.5 | 349; 304 to 344 |
| **0.7** | 355; 338 |

## A failover near saturation

In the model of `service`, runs resume 0.22 to 0.38 s after a leader's power failure while leaders are 46 to 60% busy and need no grace, without a rollback. That was so before these changes too.
With the longest grace, the oldest unapplied herald is 525 ms old when the new leader is ready, and its sweeps allow 690 ms. In one trace it applied 450 kB of a backlog of 1.5 MB in its first 600 ms.

For these trials I gave the leader's functions fixed costs, forced the longest grace, and failed the leaders of four shards with about 33 runs. Each cell is one seed, with the runs that were rolled back.

| Option | 64% busy | 73% | 81% |
|---|---|---|---|
| A new leader starts with 8 KiB of reports | 8 | 29 | 36 |
| With 128 KiB | 0 | 15 | 29 |
| And the longer timeout of a new term lasts 1.2 s | 0 | 15 | |
| And it is 815 ms | 0 | 13 | 20 |
| **Half of what its predecessor's speed allows, up to 128 KiB** | 0, 0, 6 | 24, 20 | 39 |

The longer timeouts gain too little for their share of P5's second. In about half of the trials, a follower then replaced one of the new leaders for its slow first commits. A loaded leader now has 1.5 s to catch up, and none of four trials had a second election.

**What stands in the way.** At 64% the median run resumes after 0.42 to 0.51 s and the last after 0.55 to 0.72 s, of which 0.33 s are the election. Above about 70%, a successor cannot apply the backlog beside its other work in time.
Only more shards lower that share.
