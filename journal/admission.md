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
