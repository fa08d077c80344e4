# Relays sync their copies of heralds

## Problem

[Copies](herald-copies.md) were only in memory, so a controller that failed with most of its relays, as in every power failure, left pairs that processors had seen unlisted.
The simulator excused them in about one seed of 25, and `chaos` after each restart of the cluster.

## Design

A relay appends each batch as it arrived, still compressed, and sends the receipt when the write is durable. The batches that arrive meanwhile share the next write, which a thread performs, so bits are forwarded without waiting.
A start reads the files, drops what the controllers had settled, and pushes the rest. No message changes, so no protocol version is needed.

| Option | Verdict |
|---|---|
| Send the receipt first, and sync in the background | No. It only narrows the window |
| One file, rewritten with the unsettled copies when it is full | Not built. At 100,000 heralds/s that is a write of 4 MB, on all relays at once |
| **A ring of 1 MiB segments, each used again once its copies are settled** | Chosen. An idle relay has one or two, and a copy that cannot be settled holds only its own |
| Log only the copies | No. A cancelled copy would return after a restart, and be listed late |

A write of 1.5 kB with `O_DSYNC` took a median of 0.51 and 0.73 ms as an append, and 0.53 and 0.56 ms in place, on ext4 with other load. I had expected a larger difference.
A relay whose disk is full or slow sends no receipt and keeps at most 4 MiB waiting, so a minority of such disks costs nothing.

The first version made a cluster's first program late by one write, because a controller measured the receipts only with its first batch. It now sends two empty batches at its start.

## What the simulator still excuses

No unlisted pair. A late one passes only for the time in which no majority of its relays, and no other process with a record of it, was running with a path to the shard.
That is the relays' form of an outage. A partition between hosts cannot cause it while the shard has a majority, because each coordinator has a relay.

If every replica restarts between two samples of the outage monitor, log time can step to their wall clocks. The monitor now counts that step as the outage that it is.

## Cost

The lead grows by one write of the median relay, and so does each program's wait. In the simulator, with writes of 1 ms, a Bell circuit's overhead rose by 1 ms.

On one machine, 4 shared cores, 5 coordinators, fsync on, `time_scale` 1, and all replicas and relays on one disk with other load. The versions alternated. The noise exceeds the differences.

| | In memory | Synced |
|---|---|---|
| An idle Bell circuit, median of 60, ms | 66, 59, 75 | 64, 70, 66 |
| `adjacent --rate 40`, which saturates those cores, operations/s | 24,556, 19,563, 23,690 | 19,610, 20,525, 21,543 |
| Rollbacks | 0 | 0 |

The five relays had 7.4 to 7.8 MiB of files afterwards.
With writes of 40 ms on every relay, a simulated program had no rollback, but its links paused once for 60 ms while the lead grew from 42 to 98 ms.
