# Running workers disagreed with a shard that had lost entries

Found by an independent model that tested forced recovery. Workers dropped every grant until the log had its old length, so a program of 0.7 s took 70 s.
The simulator then showed worse: a worker took a new run for the lost one with the same number, and the new program completed with wrong counts.

## Cause

Indices, terms and run numbers go back in a forced recovery or a restore, and nothing told a worker so.

## Fix

A grant names its leader's term by first index and log time. A worker refuses a term that began without the last entry that it has seen, and its heartbeats state that entry
and its last acknowledged report. A leader that lacks either is deposed or has lost entries, and a read barrier tells which. It then ignores that incarnation and tells the worker to start again.
A leader holds a worker's reports until that worker's first heartbeat. No stored format changed.

My first version restarted the worker at once, and still gave wrong counts. The likely cause is bits of the lost run that reached the new incarnation. The worker now waits until the old leases have expired.

The restart rolls back that worker's programs of other shards too, as a crash does.

## Test

`tests/devices/test_lost_log.py`.
