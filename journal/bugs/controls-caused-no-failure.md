# Two experiments' controls no longer caused their failure

Found by a model that reran the experiments. Both verdicts were `inconclusive`.

| Experiment | Cause | New control | Control | Default design |
|---|---|---|---|---|
| `failover` | A kill closes connections, which starts an election whatever the timeout is | One pause, with the same timeout | Recovered in 1,809 ms | 213 ms |
| `queueing-delay` | A saturated leader's turns are too short to delay a correction | The leaders also pause for 80 ms every 230 ms, as in the new run `stalls` | 99.75% on time, 81 rollbacks | 100%, none |

No target changed, and no default run. The figures are single runs on four cores, with `--testbed small --coordinators 3 --shards 1`: `failover` with
`--workers 1 --programs 40 --trials 1`, and `queueing-delay` with `--workers 2`. Neither was repeated at full size. With `--programs 8 --load 0.4`, the default's
pause took 1,305 ms to recover; I did not examine why.

I first tried `lookahead_ms=0` for the second control. Every correction stayed on time.

[Request bursts](queueing-control-met-its-target.md) have since replaced `stalls`.
