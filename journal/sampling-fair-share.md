# Sharing the samplers

## Problem
A sampler process took one program and kept it to the end. Twenty noisy 18-qubit programs of one user held every process, and
another user's Bell circuit waited 85 s.

## Options
1. **Slices of shots.** Not enough: one shot of a 24-qubit circuit takes 20 to 40 s, and every slice would repeat the setup and
   lose the simulations that shots share.
2. **A process reserved for short jobs.** It costs 44 MB on every idle node, trusts the estimate, and does nothing for a job of 1 s
   behind one of 60 s.
3. **Let the kernel share the cores among more processes.** A node would no longer keep to its core count.
4. **A process for each started job, stopped with SIGSTOP when its slice ends.** It works inside BLAS and Stim and loses no work.

Only option 4 was built; the others fail on the figures above. Slices are 50 ms, and the fair queue picks the user. A job that is
expected to be short gets 250 ms at first, so ordinary Clifford traffic starts no extra process.

Stopped jobs keep their memory, so claims are limited by class (deadline, short, long), each with a lower limit per user. One
total limit would let long jobs fill the room of short ones. The fourth user with long jobs on a node waits in the shard's fair queue.

## Results
`small` testbed, one working sampler with one core, on a 32-core machine with a load average near 28. Turnaround of another user's
Bell circuits over 14 s, half of them with `deadline_s` 2. Admission accepted 11 to 15 of the heavy programs.

| Heavy programs submitted | Spare process started with the long job: p50, maximum | Ready before it: p50, maximum |
|---|---|---|
| 0 | 0.10, 0.32 s | 0.10, 0.29 s |
| 20 | 0.16, 0.73 s | 0.16, 0.37 s |
| 200 | 0.21, 0.80 s | 0.21, 0.43 s |

## What failed
- The first version started the spare process together with the long job, and reused the pool of a cancelled job while it was still
  replacing its process. Both put a process start of about 0.4 s before a short job. A long job now leaves the last idle process alone.
- A held claim request keeps the filter with which it was sent. Cancelling it can lose a claim for 3 s, so a node with a filter polls
  instead, and gives back a long job that an old request brought.
- A test run hung once. The likely cause is `asyncio.wait_for` swallowing a cancellation in Python 3.11; it has not recurred with
  `asyncio.timeout`.

## Later
Spare processes and the long first slice still left a Bell circuit behind medium jobs. Forking a process on demand replaced both; see bulk-data.md.
