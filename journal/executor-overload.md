# A worker or a relay that needs more than its core

## Problem

A late controller pauses its links, but nothing told it of a late executor. That one's backlog grew until its steps had expired, every run was rolled back, and the next epoch did the same.

## Predicting the backlog, up to 0.7.0

In the simulator: two saturated links, a lookahead of 40 ms, and an executor whose steps suddenly take 1.3, 2 or 3 cores. Rollbacks in 8 s, and the share of the executor's capacity that was used at the end. One deterministic run each.

| Option | 1.3 | 2 | 3 |
|---|---|---|---|
| Feedback on the busy time, with multiplicative decrease and additive increase | 4 in 2 s | 12; 75% | 9; 48% |
| Proportional feedback, and the lookahead of a loaded testbed | 2; 77% | 8; 70% | 21; 7% |
| A predicted backlog, from the mean cost of a row over 100 ms | 18; 83% | 26; 0% | 20; 77% |
| The same, with parts of at most two ticks, and without the rows of stopped runs | 2; 85% | 4; 82% | 3; 80% |
| A pause of four times the backlog | 0; 72% | 2; 58% | 2; 43% |
| Waiting until the backlog fits, and only then pausing | 2; 83% | 3; 85% | 4; 82% |
| The same, with the cost of the last 25 ms (released) | 0; 83% | 2; 85% | 3; 83% |

Feedback fails because a busy fraction of 1 does not say by how much, and because the rolled-back runs leave the executor idle, so the speed recovers just in time for their next epoch.

A prediction is not checked against what happens, so a wrong cost stopped the links. An executor that was busy with its shards and got one row slowed 370 crossing programs to 1,000 operations/s on 400 hosts, until
costs were weighted by each executor's share of the rows. One that loaded 200 plans stopped every program for 4 to 7 s, until the backlog was capped at 250 ms. After both patches, one stall within a turn still paused a region.

## Credits

An executor's acknowledgements state a window of rows, and how many received rows it has not processed. The controller keeps no more outstanding. The window is still a measurement, but a wrong one now costs a round trip,
because the credits return as soon as the rows are processed. A region states to the backbone what fits in its executors' windows. The field trails the frame, so 0.7.0 ignores it, and its executors are not limited.

| Choice | Why, or what failed |
|---|---|
| A window in rows | One in declared time grows while rolled-back runs leave the executor idle. A limit on the age of the oldest part lets a backlog of that age times the overload build up. Both by reasoning only |
| Credits wait for the next acknowledgement, unless a quarter of the window is used | On 400 hosts an executor sent 41 frames/s to its controller, against 31 before |
| A child without progress for 300 ms stops counting | Otherwise a dead executor stops its region, and through the backbone every other |
| A turn takes half of a backlog | Two parts were otherwise taken together, and the executor then idled for the credits: 56% of its core, against 75% with this and a window half as large again |
| The lookahead is at least 8 turns | With 6, an executor that slowed to 1.3 cores was rolled back. A child that is behind gets that lead from a pause, because a longer horizon sent it a burst |
| The window counts only the kernel's time | See the real processes below |

Ten stalls within turns of one executor, in the one-core model at 3,000 operations/s. Milliseconds for which links paused; neither version rolled a run back. The other cases, at 15,000/s, paused for up to 108 ms before and 37 ms after.

| Stall, ms | 13 | 20 | 30 | 60 | 100 |
|---|---|---|---|---|---|
| One controller: prediction; credits | 7; 0 | 0; 0 | 13; 0 | 95; 0 | 271; 0 |
| Regions and crossing programs | 31; 0 | 0; 0 | 148; 0 | 232; 28 | 118; 47 |

## A slow controller, and slow relays

`tests/devices/overload.py` charges one role for each step or frame. The model suspends a busy host for a fifth of the time, so about 80% of the core is the peak. Rollbacks are those of six programs in 3 s, after the first 0.5 s.

| Slowed role, offered load | Before: share of the unloaded goodput; rollbacks | After |
|---|---|---|
| One controller, 4 times | 4 to 5%; 12 to 19 | 16 to 20%; 0 |
| An executor, 4 times; before, with the model's defect below | 17 to 22%; 6 to 10 in 2 s | 19 to 20%; 0 |

A controller's turn had up to 32,768 events, which on a slow host outlasted their lead. It now has those that the kernel computes in 30 ms, and the lead covers two turns.
The receipts of the relays already stopped a controller. Their standing delay now also lengthens the lookahead.

I also built a window on the events that await receipts (d675a841). It ended the rollbacks of a relay that was charged per byte, and I removed it again. A real relay pays per frame, so on throttled processes
the window shrank towards its minimum and saved nothing. A slow disk or the controller's own turns would have shrunk it too.

## Throttled real processes

A 4 x 6 grid with 42 programs on 3 cores, 3 coordinators, 1 shard, fsync on, `time_scale` 1. One process runs for a share of each 10 ms. Unthrottled, 20,200 operations/s take 0.15 to 0.2 of a core on each worker.
Single runs of 4 s, after 2 s of onset. The signals let a process have more than its share, so the table gives the CPU time that it got.

| Version | Executor with 0.10 to 0.12 of a core | Controller with 0.11 to 0.13 |
|---|---|---|
| The window counts whole turns (31396654) | 8,481/s, 34 rollbacks, and still 9 two seconds after the overload | |
| And rows of stopped runs leave the queue (24b90256) | 4,930/s, 0 | 9,340/s, 0 |
| **The window counts the kernel's time** | **10,030/s, 0** | **12,176/s, 0** |

The model had shown neither defect. It has no fixed cost per turn, and a real turn costs as much as about 850 rows. Fewer rows per turn therefore made a slow host slower.

## The onset of a slowdown

An executor took a whole backlog in one turn, so the bits of early steps waited for the later ones. Its window also took several turns to fall.
These are an executor's seeds with a rollback at the onset of twice its core, and then its goodput as a share of the peak, in the model of `tests/devices/overload.py`.

| Change | Seeds | Share |
|---|---|---|
| None | 8 of 8 | 0.89 |
| A turn takes a quarter of the window, which follows a long turn at once | 0 of 8 | 0.67 |
| Also, credits return after each slice of a backlog | 0 of 8 | 0.83 |
| Also, slices of half a window | 0 of 8 | 0.86 |
| **Instead, parts of a quarter of a window** | 0 of 8 | 0.93 |

With all later changes, 2 of 50 seeds still had one rollback there. In both, the model suspended the host during the onset, and a correction was about 1 ms late.

Those slices were a regression for a host whose turns are long without any rows. With 3 ms for each clock reading, goodput fell from 2,447 to 4,009/s to 403 to 1,177/s, in four seeds each.
Three changes followed: the lookahead may exceed 300 ms for a child's turns (1,985 to 4,854/s), the kernel gets as long as the rest of a turn (4,615 to 5,811/s), and a tick is no shorter than a child's turn (one later rollback in four seeds, instead of four).

On real processes, an executor was signalled to run for 5% of the time: a 4 x 6 grid with 42 programs, 4 shared cores, 3 coordinators, 1 shard, fsync on, `time_scale` 1, and 4,800 operations/s unthrottled.
In 4 s after the onset it had 25 rollbacks and 915 operations/s before these changes, in one run. With them it had none, and 3,138 and 3,475/s.

The controller's own onset has [its own entry](bugs/late-steps-of-a-slowed-controller.md).

### Why a long enough delay still costs a rollback

A step that has left the controller is a pair in an executor's memory. If that executor is later than the lead plus the pair's spare lifetime, the other end may already have measured, and only a rollback undoes that.
A controller could shift a late turn that it has not sent. But an attempt with a pair from an earlier turn would then be too old, and the kernel has already run its successors. Most runs on long routes have one in every turn.
Undoing those needs a copy of the kernel's state in each turn, and repeats the work on a host that is already late. I did not build it.

## What remains

- The onset of four times an executor's core, or twice a relay's, still rolls programs back once or twice. So does a backbone's first turn of 150 ms.
- Before the changes above: with 0.075 of a core, or 13 times slower than this machine, an executor made 1,685/s with 16 rollbacks, and a controller 2,844/s with none. Relays with 0.04 of a core caused 47. Timers, pings and reports
  then take most of the time, and no credit reduces those. Each had its full goodput 2 s after the overload.

## A defect of the model

A node that started its next turn at the end of the last one never sent its messages, because they were scheduled for that instant and then deferred again. Overloads in the one-core model before 31396654 overstate collapses.

## Stalls and CPU time

In `service` on the one-core model, no turn of an executor took over 2.2 ms of this machine, except while it loaded a plan. Steps of loading took 10 to 22 ms, nearly all in the first write to a huge page,
which NumPy requests for large arrays. Without huge pages (`NUMPY_MADVISE_HUGEPAGE=0`) the longest was 6 ms. But in three alternating runs of `mixed` the kernel took 358, 362 and 328 ms against 329, 340 and 327,
and the longest turn 17, 19 and 16 ms against 25, 14 and 25. Controllers are the busiest workers, and those faults end once the arrays have grown, so I kept huge pages.

On 400 hosts executors and relays were idle for 49% and 60% of the time, and their profiles are flat. A relay spends 37% of its time in writes, and sends three frames for each that it gets. Only holding bits for a whole tick would
reduce those much, and that needs a longer lookahead.

An executor checked its inputs' indices with about twenty NumPy calls in each turn, which is now one compiled loop. In four pairs of runs of `mixed` on a noisy machine, its turns took 2.98, 2.99, 2.73 and 2.96 times
as long as the controller's kernel in the same run, against 2.91, 3.20, 3.18 and 3.17 before. That is about 6% less.
