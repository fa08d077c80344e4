# Ledger memory grows at peak load

**Unresolved.** In 30 minutes of `adjacent` at 69,069/s, the largest replica grew from 260 to 669 MiB. With the per-record join it
stayed between 201 and 243 MiB at 65,369/s. Goodput was level, and replicas took 144 us per operation against about 107 in short runs.

| Guess | Test | Result |
|---|---|---|
| glibc's heap fragments under snapshots and arenas | 10 minutes at peak, with blocks over 1 MiB mapped separately on two coordinators of five | Both groups grew alike, to 220-284 MiB. Bytes in use grow, not only the heap. Not kept. |
| Reference cycles wait for a full collection, which never ran | Simulator with the collector off | No ledger object in the garbage |
| Finished programs or their arenas stay referenced | `tracemalloc` on a follower after 238 programs at 8,500/s; simulator with frequent snapshots | One arena and no program remained. The only large item was the log, at 47 MiB. |

The growth is about 10 kB per additional Python block, near the size of a logged report. My untested guess is therefore the log: a
snapshot cannot start while the previous one is being saved, saving waits for the record store, and reports are now 1.7 times as large.
The next test is to record `Log.count_bytes`, `RecordStore.unwritten_bytes` and each save's duration during a long run.

The last sample, 30 s after the load, was 157 MiB. That would fit a backlog, but it coincided with the shutdown.
