# Admission and fair share

## Problem

Four aims pull against each other. One user's burst of 200 programs must run at once. At four times capacity, goodput
must stay near its peak. A flooding user may slow a light user by at most 2x. A hot link must not exclude programs
elsewhere. A limit in seconds of work alone cannot do this: 200 pinned programs hold about a minute of work, and one
long program can hold twenty minutes on one link. So every backlog limit also needs a minimum number of programs, and a
link counts as hot only relative to the mean over all links.

## How it was measured

The simulator with the production nodes, in virtual time, one seed, no CPU cost. Unless stated, the testbed is a 4 x 6
grid (42 links, 21,000 pairs/s) with `max_running_programs = 100` and `max_queued_programs = 50`, and 75 Zipf users
send adjacent programs. Load 1 is taken as 17,850 operations/s. Goodput covers the last 4 s of 16. A light user's
turnaround is the median in ms per remote operation; without a flood it is 2.1.

## Too many running programs lose goodput

At first only the running limit and data qubits held programs back. Under a flood, 84 programs ran, the data qubits
were nearly full, and new programs had to take whatever scattered processors were left. The fix queues programs once
1.25 run per link and the mean planned load is 1.25, with both thresholds 20% higher for light users.

| Load of others + flood | Rule | Goodput | Running | Light turnaround | Others refused |
|---|---|---|---|---|---|
| 0.6 + 3.4 | Data qubits only | 14,022 | 84 | 3.90 | 0 of 114 |
| 0.6 + 3.4 | Queue at saturation | 17,338 | 53 | 2.37 | 0 of 114 |
| 2 + 2 | Data qubits only | 15,069 | 84 | 6.28 | 131 of 380 |
| 2 + 2 | Queue at saturation | 18,523 | 64 | 3.15 | 112 of 380 |

A burst of 200 programs from one user on the reference grid still runs at once, for adjacent, all-pairs, pinned and
mixed programs. This experiment also found a crash: a retry time that was a NumPy scalar could not be encoded.

## The delay allowance took four attempts

Here the flood and one light program are pinned to the same link. Alone, that program takes 6.7 s. The last column is
the reference grid with 200 adjacent programs of 300 Zipf users; with 200 distinct users it gave 74,387 to 76,399.

| Allowance | 4 flood programs | 8 | 30 | Goodput |
|---|---|---|---|---|
| 20 ms per doubling of the user's program count, up to 80 ms | 10.6 s | 16.0 s | 14.8 s | not measured |
| 50 ms per doubling, up to 200 ms | 8.2 s | 8.9 s | 7.3 s | 70,029 |
| 130 ms per unit of the user's own load on the link above 0.5, up to 200 ms | 7.1 s | 6.8 s | 6.8 s | 75,353 |

1. The first version fixed the allowance when a program started. A flood's first programs then start while their user
   looks light, and on a slow link they outlast everything. Light programs on that link took 50 ms per operation
   against 5.6 alone; lowering the hot-link threshold from 6 to 3 gave 22. The allowance is now updated while a program
   runs, which costs no rollback, and all three rows above do so.
2. Updating alone gave 19. Tens of milliseconds are too little, because devices move an operation's deadline by up to
   200 ms of slack.
3. A larger allowance protected the link but cost 6% of goodput under ordinary Zipf traffic, in which several users
   hold many programs without crowding any link.
4. What harms others is one user's load on one link, so the allowance now follows that. Light programs on the flooded
   link take 6.05 ms per operation (4 programs), and programs elsewhere 1.82 against 1.85 without the flood.

With the final rules, load 0.6 + 3.4 gives goodput 17,628, light turnaround 2.57 (1.2x) and no refusal but the flood's.
Load 2 + 2 gives 18,718 and 3.58; 121 of the others' 380 programs and 290 of the flood's 333 are refused.

## Decided without measurement

- **Saturated workers.** The thresholds that lower the running limit are tested against scripted worker statuses only.
  Lowering the limit is not enough by itself: if every attempt is late, no program ends and the limit never takes
  effect. So programs are suspended when corrections are late as well.
- **The demand is read back from the shard before the first placement.** Two submissions with one idempotency key can
  be admitted in one order and stored in the other, and a placement for the wrong program has the wrong shape. This
  costs one request per program.
- **A neighbor's complaint takes down links, not workers.** A partitioned worker accuses all its neighbors. Believing it
  would take down healthy workers, which would answer the next probe and flap.

## The reserves left capacity idle

With `max_running_programs = 200` and a full queue, about 180 programs ran. I expected the delay from a program's last result to
its successor's start. But the catalog's own count was as low: the queue held only heavy users' programs, and they could not
take the last eighth of the limit. When 50 programs end each second, a light user at the head of the queue waits 20 ms for a
slot and needs no reserve. So the reserve is lent while 8 programs have ended within 2 s.

| Simulator, `adjacent`, 5 shards, 3 s window | Counted by the catalog | Started on workers (least, most) | Goodput |
|---|---|---|---|
| Before | 187.2 | 185.5 (173, 200) | 72,984 |
| Reserve lent, first placement with the program | 200.0 | 198.6 (195, 200) | 74,831 |

The second row also has the faster planner of placement.md. The remaining 1.4 are two commits, in the catalog and in the shard. A program
counts as started on its workers until they learn of its end, so those that still have an operation to run are a few fewer.
Starting a successor before that end has committed would exceed the limit.

A program with a deadline cannot wait for a slot. Suspending another for it would briefly exceed the limit too, because the two
are in different shards. Instead its arrival restores the reserve for 10 s, and the first such program may be refused once.
That reserve later shrank to 1% of the limit, and the delay allowance doubled; see mixed-traffic.md.

The reserve of data qubits caused the 2.8 s wait in `hold-and-wait` with seed 3. A user with 4 running programs elsewhere needed 12
qubits of a processor that had 40 free. The reserve now binds only a user who holds over a quarter of that processor, and all
200 programs start at once. Of seeds 1 to 12, seeds 5, 7 and 10 pin 312, 288 and 264 qubits to a processor that has 256, so some of
their programs must wait for others to end. They wait over 2 s, and for seed 5 over 3.2 s.

## Slow commits under `reserve-after-herald`

Seed 107 admitted a three-hop program that took 81 s. Its commit latency of 14 to 24 ms had not been measured yet: the average
started at 0, and the program arrived first. The threshold was also that of one hop. Now a new shard leader runs 16 barriers in a
row, admission waits for that measurement, and a multi-hop program needs twice the commit latency. Seeds 107, 425, 664 and 865
then ended within 10 s, with 1 to 4 refusals each, and seeds 0 to 199 pass. The factor is conservative: seed 425's programs had taken only 6 to 14 s.

My first version refused with 429. Clients that retry then never finished, so a program that only the factor excludes on an idle
testbed gets 422.
