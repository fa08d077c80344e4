# Bulk data off the control path

## Problem

In 0.3.0 a shard decoded a whole program in one step, built sampling jobs, and answered each read when its barrier applied.
A 54-byte Stim file with 2 million noise channels gave a sampling job above the frame limit. Building it stalled the leader, the
transport dropped it, and the next leader did the same: 15 terms in about 20 s in a reproduction, also after a restart. Large
programs, and 32 downloads of one result, caused elections and rollbacks in the same way.

## Options

| Option | Assessment |
|---|---|
| A blob store beside the log: sync on a majority, then name the blob | Not built. It needs its own rules for which copies count, for voting only with every blob, and for catch-up, repair, backup and deletion. Each is a way to lose data when disks are replaced one at a time |
| **Pieces through the log, in bounded batches** | Chosen. Those rules already hold for commands and records. It costs a second write of each piece, and a commit latency per 2 MiB of cost; the upload of a 990,000-operation program can outlast the 3 s of its reservation, so the gateway admits it again |
| Loading programs on a thread | Rejected: later entries would wait for it, and a replay must not read the record store |

A small program is still one command, and its plan and sampling job need no further round trip. Replicas now expand only the
ledger's columns. A 0.3.0 directory in the election loop started in 1.6 s, completed the program, and its replicas used 50 MB each.

## What the step metric found next

`benchmarks/isolation.py` with a sampling profiler, on 8 cores of a shared 32-core virtual machine at a load average of 20 to 45; 5
coordinators, 1 shard, 4 workers, `reference`, fsync on, `time_scale` 1. Each figure is one run. A fresh megabyte of memory cost
about 1 ms there, so every long step was a large copy.

| Step | Longest, ms | Change |
|---|---|---|
| Snapshot with the dense states of two large programs | 227 | States never change, so they are also kept in commit order and a storage thread writes that prefix. No longer among the longest steps |
| Freeing the joined snapshot | 44 | It is written in groups of 2 MiB |
| Worker decoding a part's graph, which rolled back other programs | 88 | Columns are views |
| Gateway reading a compiler's output | 57, then 18 | Chunked pipe reads, a join on a thread, pieces as views |
| Log frame behind a slow write; a window of appends to a follower | 33; 19 | At most 2 MiB and 0.5 MiB per step |

With ten large programs of local operations, each with a window of 16,384, another user's reports queued behind 160,000
operations: its Bell circuits took 0.32 s at p50 on an otherwise idle cluster. A user's programs now share one window. That change was not
measured alone; with it, the same heavy user at 70% load gave 0.41 s.

Programs with a deadline were exempt at first, so any loose deadline restored the whole window. Now such a program keeps only the window with which
its waits for leases fit in the deadline's safety margin, and admission bounds each user's sum. The bound covers all shards together, since
a retry may choose another shard. Pacing by the remaining operations and time was rejected: it starves a local phase that precedes a long chain.

Sampling processes ran at a niceness 11 above the compilers', so on saturated cores a Bell circuit spent over a second in sampling. Beside 200 noisy
18-qubit submissions at 70% load, equal niceness gave a p99 of 0.73 and 1.21 s, against 1.63 and 1.68 s in alternating runs.

Two causes remained. A spare sampling process imported the ledger's pages in its first job: 0.1 s of CPU time without cached bytecode, at a small share of a
core. And a long compilation or simulation had the priority of the short ones beside it. An unprivileged process cannot lower its niceness again, and
replacing the process costs its imports. So jobs run on a thread, which gets a higher niceness after 0.2 s of CPU time and is then replaced.

| Bell p99 in s, one run each, other cores busy | Sampling | Large programs |
|---|---|---|
| Before | 1.50, mostly in sampling | |
| Import at start, and cached bytecode | 1.55, mostly in compilation | 1.11 |
| And niceness +10 for long jobs | 0.98 | 0.82 |

The increment is 5: with 10, a large compilation beside a steady stream of short ones would get a tenth of the CPU time, and could reach its timeout.
With 5, `sampling` still exceeds 1 s in two of three runs. In the runs where this was recorded, slow circuits cluster in the first seconds, while spare processes start.
Untried: a separate session for long jobs, which now use up their node's share, and reserving the last idle process for short jobs.

## CPU time of storage

At the peak of `adjacent` on 32 shared cores, the record writers took 0.78 cores for one transaction per entry.

| Change | Cores | Kept |
|---|---|---|
| One transaction per 500 ms or 2 MiB | 0.51 | Yes, about 4 us per remote operation |
| And SQLite pages of 16 KiB | 0.57 | No |
| And higher `malloc` thresholds for `mmap` and trimming | 0.36, with as many page faults and no lower total | No |
| Reusing a Zstandard context (microbenchmark) | 10 us per piece | No |

Transport was under a fifth of a worker's profile, nearly all of it system calls for wake-ups and pipe writes.

## Wrong guesses

- Pausing downloads for longer while the gateway waits for a core did not help. With 2,000 downloads or followers at 70% load, the Bell p99 was
  1.27 and 1.17 s, against 0.85 and 0.83 s with a fixed pause of half the last slice.
- Elections that seemed to come from catch-up were crashes of the profiler.

## Where the slowest Bell circuits waited

All figures are single runs at ten times the size and 70% load on 8 cores of the shared machine.

| Cause | Evidence | Change | Bell p99, s |
|---|---|---|---|
| Another user's medium jobs held every sampling process, and a new interpreter needs 0.5 s of CPU time | 1.12 of 1.40 s in sampling beside `large-counts` | Each pool forks from a server that has done the imports, in 10 ms. The rules about spares, first slices and restarts are deleted | 1.31 to 0.49 |
| Saturated real-time workers starved threads on which the file system waits | Beside `all-pairs`, two cores were idle, and an unrelated process's `fdatasync` on other cores took up to 545 ms. Without real-time priority it took 8 ms | A real-time thread that has used 90% of 10 ms yields once as an ordinary one. The same probe then saw at most 70 ms | 1.32 to 0.61 and 0.66; 35 late final states to none |
| Collections of the second generation | 72 to 100 ms of a worker's longest steps beside `all-pairs`, with rollbacks. The workers' 161 collections found 64 objects | Only young collections are automatic | Worker's step from 114 to 22 ms, together with other changes to the devices |

Without real-time priority that scenario had a p99 of 0.48 s, but unprivileged-scheduling.md shows what the priority is worth beside other jobs.
`multiprocessing`'s fork server was not used, because a process has only one and its children do not die with their parent.

Wrong guesses: the 100 ms of a worker were blamed on starting a program with 4,560 routes, which takes 2 ms. Letting the throttle close 15 of 16
periods instead of 13 did not help (1.39 s against 1.24). Slow commits first looked like other jobs on the shared disk.

## Steps of the gateway and the catalog

| Step | Before, ms | Change | After, ms |
|---|---|---|---|
| A turn covered formatting, but not the writes of the hundreds of tasks that it woke | 37 | A turn resumes one task per loop iteration and measures all of it. Throughput was 3.3 GB in 6 s either way | 17 |
| Decoding 400 statuses with counts at once | 28 | They count among a user's pending reads | 12 to 20 |
| Planning ten wide programs, with 20 ms per turn; ten updates of their allowances in one entry; old collections | 48 to 82 | One slow step per turn, one wide update per tick, and the collector's change | 12 to 27 |

Bodies of 1 to 4 MiB are now decoded in a process, and listings are encoded in turns; neither was timed alone. The catalog's slice for requests fell from 60 to 8 ms.
`catalog_load.py --rate 500 --slowdown 2.5` completed 209 programs/s before, 209 with the shorter turn and 253 with both.

## Open

Steps are bounded but not all at 10 ms. A gateway reaches 25 ms when it frees bodies of 60 MiB or accepts 400 requests at once, and the catalog 27 ms beside
programs of 4,560 routes, each of which is 14,000 tuples. Packing routes into bytes would change stored formats. Under load, a compilation of 990,000
random gates does not finish within 30 s on 8 cores.

## Latency beside each heavy user

These runs are from before the devices were replaced by the kernel.

```
taskset -c 0-7 python benchmarks/isolation.py --scale 10 --rate 12 --duration 15
```

Beside each heavy user, another submits ten Bell circuits a second. Each figure is one run of 7 to 30 s on a virtual machine, with 5 coordinators, fsync on,
real-time priority and `time_scale` 1. Eight cores have 1 shard and 4 workers, and 32 have 5 and 16. Load is `--rate` 12 and 39, about 70% of their peaks.

| Heavy user | Bell p99 on 8 cores, ms: idle/loaded/tenfold idle/tenfold loaded | On 32: loaded/tenfold idle/tenfold loaded | Longest step, ms: gateway/catalog/ledger/worker |
|---|---|---|---|
| `none` | 140/320/170/300 | 350/170/360 | 10/7/12/13 |
| `noise-channels` | 170/340/220/390 | 380/250/450 | 9/8/19/15 |
| `large-programs` | 350/440/380/540 | 590/510/740 | 17/12/89/36 |
| `random-programs` | 230/460/400/550 | 520/430/700 | 17/9/62/21 |
| `surface-code` | 150/330/260/540 | 400/150/390 | 16/8/31/16 |
| `large-counts` | 140/340/290/400 | 350/150/420 | 17/8/18/15 |
| `sampling` | 300/540/330/510 | 410/200/410 | 10/10/18/13 |
| `few-downloads` | 280/330/190/420 | 320/140/390 | 16/8/19/14 |
| `downloads` | 270/320/180/410 | 380/180/360 | 16/8/19/14 |
| `pair-downloads` | 220/390/180/380 | 390/190/370 | 16/10/26/13 |
| `followers` | 240/330/300/530 | 380/170/360 | 18/7/26/13 |
| `listings` | 310/420/210/460 | 430/240/470 | 26/7/29/12 |
| `status-reads` | 390/460/170/360 | 440/180/370 | 20/6/21/15 |
| `large-bodies` | 250/440/180/550 | 350/180/360 | 25/12/26/19 |
| `all-pairs` | 290/590/580/850 | 480/250/500 | 11/27/38/23 |
| `data-qubits` | 570/410/540/400 | 360/480/380 | 11/11/18/12 |
| `runaway-loop` | 360/300/140/340 | 360/150/350 | 9/7/22/14 |

Idle on 32 cores at the base size, with 20 workers and 6 s per run, p99 was 130 to 480 ms. No run had an election, a rollback or a late final state. A repeat of `all-pairs`, tenfold and loaded on 8 cores, reached 950 ms. Relays' steps reached 11 ms and samplers' 32.
On 8 loaded cores, no tenfold `random-programs` submission compiled in time to run. Unrelated jobs on the same cores can push p99 beyond 1 s.
