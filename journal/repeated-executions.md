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

Measurements follow.

## Cost

A rollback costs a program with T1 or T2 one more execution, which doubles one that has a single or explicit `executions`. Under endless faults it takes at most nine times as long, and ends with the note that its counts are approximate.
Admission does not foresee the repeats, and the storage quota does not reserve their rows. The controller no longer records every step of such programs, and `interrupted_waits.py` (230 lines) is gone.

The same growth serves [programs that get worse routes than expected](bugs/executions-missed-late-detours.md).
