# Slow disks on most coordinators rolled programs back without end (partly open)

- Finder: a model that delayed every synced write of the coordinators. At 300 ms a chain of 200 gates was unfinished after 27 s, and at 400 ms it committed nothing. Release 0.7.0, whose relays wrote nothing, took 3 to 9 s.
- Cause: a batch of heralds was cancelled after about 0.5 s, whatever its lead. A cancelled batch gave no sample, so the lead never grew, and the relays' queue could lengthen the lookahead only to 300 ms.
  Repeats of a batch were written again, so the next one waited for two writes.
- Fix:
  - A batch may take until its first birth, which costs P5 nothing.
  - The relays' queue may lengthen the lookahead to the limit of a lease, and the lead covers two of the fastest recent writes.
  - A relay does not write a repeat of the batch that it is writing. If no lead covers two writes, a controller sends one batch at a time.
- Result: in the simulator, with only the relays' disks slow, these are the time and the rollbacks of one program, in four seeds. Real processes with 300 ms on every disk took 8.1 s, with one rollback.

  | Write | Before | The deadline and the lookahead | Everything |
  |---|---|---|---|
  | 200 ms | 11.8 s; 7 or 8 | 10.6 s; 2 | 6.5 s; 1 |
  | 400 ms | Unfinished after 40 s; 43 to 45 | 17 s; 7 to 9 | 10.3 s; 2 |
  | 600 ms | | Unfinished; 28 to 39 | 20 to 24 s; 3 to 5, in twelve seeds |

- A second cause: [waiting workers were taken for dead](waiting-workers-were-taken-for-dead.md) once a commit took over 450 ms.
- Open: with 400 ms on every real disk, a program still commits nothing by default. A log write includes the [end marker](../end-marker.md), so a commit takes 0.8 to 1.6 s, and a lease of 1.5 s lapses before a run's lead of 0.84 s has passed.
  These are single runs of 200 remote gates on real processes, with 3 coordinators, 1 shard, 4 shared cores and `time_scale` 1.

  | Release, write | Time | Rollbacks | Late pairs |
  |---|---|---|---|
  | 0.7.0, 400 ms | 8.6 s | 2 | 49 of 259 |
  | 0.8.0, 300 ms | 12 s | 3 | 143 of 276 |
  | 0.8.0, 400 ms | Nothing after 41 s | 16 | 1,092 of 1,405 |
  | The same with `lease_duration_ms` 3000 | 13 s | 2 | 187 of 219 |

  | Not built | Reason |
  |---|---|
  | A lease that grows with the measured commit | After a restore, a worker takes its own expiry as a bound on the other workers', before run numbers are used again |
  | A longer default lease | It also sets the longest lead, and how long a cut-off worker makes pairs that nobody can finalize |
  | No end marker on a slow disk | That brings back a silent loss of entries |

  Requiring only 75 ms of a lease instead of 300 changed nothing.
- Tests: `tests/devices/test_slow_disks.py`, with an expected failure for the open case.
