# The end marker

## Problem
After a power failure, a log whose last frames are bad has two explanations: a write was torn and never acknowledged, or acknowledged frames were damaged later.
The first must need no operator, even on every replica. The second must not pass silently. A busy replica left the same bytes in both, so [entries were lost](bugs/lost-tail-after-power-failure.md).

No reading of the log alone can decide: damage can cut a file to exactly the state that a crash leaves. Some other byte must become durable between the frame and its acknowledgement.

## Options
Only the last was built.

| Option | Flaw |
|---|---|
| Refuse at every bad tail | An ordinary power failure under load would need `force-recovery`, and a truncated log has no bad tail |
| Judge by appearance | Zeroed sectors and short files come from both |
| A marker in a background write, or in parallel with the frame | It cannot show that the last frame was complete, and that one is acknowledged |
| A copy of each frame in a second file, written in parallel | It would also repair the last frame, but doubles the bytes, and needs a third thread that competes for the interpreter lock |
| A marker at the head of the segment, under the same sync | Release 0.7.0 could not read the segment, and a lost segment takes its marker along |
| The superblock after each frame | Two files are replaced, with four syncs |
| One sector of a separate file, overwritten after the frame | Chosen |

## Design
The marker holds the history ID and the most recent entry of the log or the detached entries. It is never ahead of the disk, so no crash looks like a loss. That needs care in three places, where the end
moves *back*: a leader overwrites the tail with entries of an earlier term, a snapshot replaces the log, and detached entries are released. Each lowers the marker first. A start marks the entries that it has recovered,
because it acknowledges them too. A marker beyond the files becomes `lost_end`, as a voter record's does, so elections and backups needed no change.

Release 0.7.0 ignores the file. After a downgrade and another upgrade the marker is old, which is a lower bound like any other.

## Cost
Both measurements shared the machine and its disk with other tests, and the runs differ by more than the versions.

An `O_DSYNC` append of 2 kB on ext4 took a median of 0.72, 0.75 and 1.48 ms alone, and 0.58, 0.62 and 1.60 ms with the marker (300 each, alternating). On a disk where an overwrite costs as much as an append, a log write takes twice as long.
The simulator's disks take one delay for each job, so they do not show this.

`benchmarks/small_programs.py --duration 5`, with its default cluster on 4 cores, fsync on and `time_scale` 1. Means over its four circuits, in three alternating runs:

| | Without | With |
|---|---|---|
| Median idle wait (ms) | 91, 86, 96 | 103, 91, 101 |
| Programs per second | 53, 55, 48 | 48, 52, 46 |

That is about 8% of each. It pays for a fault outside the model, but one that changed acknowledged results without any sign.

## What no byte shows
A majority that is rolled back as a whole, markers included, equals a majority that lost power earlier. So does one that loses its tails and its markers together.
