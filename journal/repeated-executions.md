# Repeating the executions that a rollback interrupts

## Problem

Data qubits relax for the [waits that the devices record](hosts-pauses.md). A rollback restarts the remote operations that were waiting, so it [dropped their waits and changed their order](bugs/rollback-drops-waits.md).
Two rounds of corrections in the controller left three cases: its own failure, the order on a link, and routes with different ends on one link. Each correction rebuilt a little more of the kernel's state from outside.
The state that a rollback loses is all of it: queues, deadlines, bookings and the halves of a route.

## Options

| Option | Verdict |
|---|---|
| Carry more: put the open waits and deadlines in every report | No. The committed operations are no consistent cut in time, so halves and bookings would still be wrong. Every report would pay for a rare event |
| The sampler simulates the interrupted execution on an idle kernel | No. It takes no time on the testbed, but drops the contention with other programs, and rollbacks are most frequent under load |
| The sampler ignores the interrupted execution | No. Most programs have one |
| Run the interrupted execution again | Every recorded schedule is then a real one. Alone it is biased, because a fault hits long executions more often than short ones: see below |
| **Run it again with the same random numbers** | Chosen. A long execution is replaced by an equally long one |

For one exponential wait and a fault at its mean, a plain repeat has the same bias as the dropped wait, which is 37%. I had first taken the repeat for the whole fix.

## Design

- **Nothing is undone.** The interrupted execution finishes, because its results are acknowledged and the next execution's depend on them. It only gets no shots.
- **The shard decides after the last result**, and gives the repeats a run of their own. No run is live then, so the tables can grow, and it knows how long an execution takes. A repeat of a single execution starts exactly as a program does.
- **Each execution has a stream of random numbers**, from a seed in the replicated state. It decides generation times, memory losses, swaps, rounds and backoffs. A generator draws from the stream of its most urgent request.
  The interrupted execution finishes on the controller's own numbers. Otherwise a wait that is longer than the time between faults would recur for ever.
- **A repeat takes the position of its original** among the points of a batch. Repeats are longer than average, so appending them would have biased the last point.
- **The choice of route** was a hash of the operation's number. It now starts again with each execution, which also fixed [a dependence on `shots`](bugs/route-depended-on-shots.md).
- **The bound** counts only the rollbacks of repeats. My first version counted all, so a burst of faults in the first pass prevented a repeat that would have run undisturbed.

## Results

The mean end of the sampler's schedule in ms, for 200 seeds in the simulator. A pair takes 200 ms on average. A worker restarts near the mean end of every run that has not finished, which is about the worst time.
The table has the difference from the same seed without the fault, first for an executor and then for the controller.

| One execution | No fault | Carried waits | Plain repeat | Repeat with the same numbers |
|---|---|---|---|---|
| One gate | 200 | -6 +- 6; -65 +- 13 | -69 +- 15; -76 +- 13 | 0; 0 |
| Four gates | 800 | -11 +- 15; -142 +- 23 | -154 +- 31; -127 +- 29 | 0; 0 |
| Two gates, while another program saturates the link | 800 | -30 +- 13; -266 +- 27 | -157 +- 28; -126 +- 29 | -80 +- 21; -57 +- 20 |

On an idle testbed every seed had the same times to the nanosecond, and so had four crossing routes. With three overlapping executions on those, 7 of 264 operations differed by up to 1.1 ms. They do so too between runs without a fault that start at other times, probably because ties follow the buckets of the event wheel.
The last row is worse than before for an executor. The other program's pairs are drawn anew, so a selection remains on that part of the wait. With n executions, one fault has an nth of that effect.
Drawing those pairs from the waiting run's stream would help only while the competitors have none of their own, so I did not build it.

On real processes (3 coordinators, 1 shard, 2 workers on 2 cores, fsync on, `time_scale` 1), three chains of four gates shared a link with a pair every 250 ms. The table has their ends in ms, from the decay in 100,000 shots. Each fault came after 1.6 s.

| Fault | Ends | Turnaround, s |
|---|---|---|
| None | 2,516; 2,754; 3,019 | 4.1 |
| The controller is killed | 2,502; 2,751; 3,016 | 7.3 |
| The other worker is killed | 2,508; 2,767; 3,008 | 7.5 |
| The shard is paused for 2.2 s | 2,504; 2,754; 3,000 | 9.6 |

## Cost

A rollback costs a program with T1 or T2 one more execution, which doubles one that has a single or explicit `executions`. Under endless faults it takes at most nine times as long, and ends with the note that its counts are approximate.
[Suspensions](bugs/repeats-after-suspensions.md) need two more rules. Admission does not foresee the repeats, and the storage quota does not reserve their rows. The controller no longer records every step of such programs, and `interrupted_waits.py` (230 lines) is gone.

The same growth serves [programs that get worse routes than expected](bugs/executions-missed-late-detours.md).
