# What the fixes cost

## The fixes of 0.8.0

These are medians of the [alternating runs](release-measurements.md#version-080) with 0.7.0: 5 coordinators, fsync on and `time_scale` 1. Recovery is on 32 cores with 5 shards, and the rest on 8 cores with 2.
They cover all changes together; no fix was timed alone.

| | 0.7.0 | 0.8.0 | Change, % |
|---|---|---|---|
| `adjacent`, remote operations/s | 75,410 | 75,572 | 0 |
| `mixed` | 48,687 | 48,133 | -1 |
| `pinned` | 8,618 | 8,569 | -1 |
| `adjacent`, CPU time per operation, us | 74 | 77 | +4 |
| `mixed` | 91 | 102 | +12 |
| `pinned` | 224 | 240 | +7 |
| Admitted deadlines in `mixed`, all of them met | 65 | 59 | -9 |
| A Bell circuit on an idle cluster, ms | 45 | 43 | -4 |
| Bell circuits per second | 175 | 217 | +24 |
| CPU time for each, ms | 16.4 | 17.9 | +9 |
| 20 to 100 operations on an idle cluster, ms | 73 | 77 | +5 |
| Such programs per second | 130 | 155 | +19 |
| CPU time for each, ms | 34.2 | 36.5 | +7 |
| Recovery from a leader's pause, ms | 248 | 308 | +24 |
| From its kill, with or without its disk, ms | 148 | 176 | +19 |

Small programs paid more in the series at 82316cc4: the Bell circuit waited 48 ms against 40, and the two families took 33% and 37% more CPU time. Of the Bell circuit's 5 ms more CPU time there, the ledger took 1.8, the catalog 1.1, the workers 0.9 and the relays 0.5.
Logs now sync an [end marker](end-marker.md) and relays write heralds to disk, which probably explains part of that.
In the earlier series at 341d11dd, the wait grew by 9% and the CPU time of the two families by 21% and 12%. Each series had another machine, so they do not show whether the commits between them changed that.

## The fixes of 0.6.0

0.5.0 (21f6e75) and f239aab ran alternately, three times each, on an otherwise idle machine: 32 cores, 5 coordinators, 5 shards, 20 workers, fsync on, `time_scale` 1.
Nothing was tuned. No answer was wrong, and no program failed.

```sh
python benchmarks/run_matrix.py adjacent mixed pinned --window 25 --no-drain
qlease experiment failover --run kill --trials 2
```

| | 0.5.0 | f239aab |
|---|---|---|
| `adjacent`, remote operations/s | 81,657; 81,617; 81,575 | 81,405; 81,436; 81,529 |
| CPU time per operation, us | 206; 183; 187 | 231; 219; 209 |
| `mixed`, remote operations/s | 51,769; 50,703; 51,617 | 49,273; 50,619; 51,827 |
| CPU time per operation, us | 443; 453; 431 | 541; 525; 510 |
| Admitted deadlines, all of them met | 93; 89; 84 | 77; 93; 84 |
| `pinned`, remote operations/s | 6,769; 6,469; 6,883 | 6,582; 6,694; 6,865 |
| CPU time per operation, us | 2,559; 2,731; 2,442 | 3,252; 3,085; 3,036 |
| Consumed pairs, % | 96.1; 95.7; 96.6 | 97.3; 97.7; 97.6 |
| Recovery from a kill at about 81,000/s, ms | 152, 167; 218, 136; 157, 136 | 185, 363; 172, 166; 176, 192 |

Goodput is unchanged, because the links limit it on this machine. CPU time grew by about 18%, so a machine that was limited by its cores loses goodput.

The relays account for 30 to 47% of that, since they now keep [copies of heralds](bugs/final-state-listed-late.md). Their time per operation grew from 5 to 13 us for `adjacent`, from 38 to 71 us for `mixed`
and from 60 to 315 us for `pinned`, and their resident memory from 38 MiB to between 85 and 146 MiB. The planner's cost model was fitted to 0.5.0 on one-core hosts, and has not been measured again.

### After the fairness, deadline and storage fixes

0.5.0 and c13ddd5 ran in the same way, with `--window 20` and `--trials 1`. Again no answer was wrong, and no program failed.

| | 0.5.0 | c13ddd5 |
|---|---|---|
| `adjacent`, remote operations/s | 81,542; 81,557; 81,567 | 74,112; 74,111; 74,072 |
| CPU time per operation, us | 205; 195; 186 | 246; 244; 248 |
| `mixed`, remote operations/s | 53,572; 52,264; 53,005 | 49,062; 49,942; 49,246 |
| CPU time per operation, us | 428; 451; 429 | 544; 522; 535 |
| Admitted deadlines, all of them met | 82; 81; 82 | 75; 77; 79 |
| `pinned`, remote operations/s | 6,715; 6,785; 6,694 | 6,360; 6,365; 6,651 |
| CPU time per operation, us | 2,644; 2,557; 2,586 | 3,324; 3,338; 3,180 |
| Consumed pairs, % | 96.3; 96.5; 96.4 | 97.4; 97.6; 97.6 |
| Recovery from a kill at peak goodput, ms | 143; 133; 165 | 199; 184; 157 |

`adjacent` lost 9%, which is what the simulator had shown for letting light users go first. `adjacent` and `mixed` therefore miss the targets that 0.5.0 met in these runs.

At ac48d06, all five experiments passed in one run each on 32 idle cores, `failover` with two trials. The peak was 75,074/s, light users were slowed 1.65 times, and the worst recovery took 279 ms.
`duplicate-consumption` audited 6.7 million pairs through 20 failovers at over 68,000 reservations/s, without a violation.

### Near the release

0.5.0 alternated in the same way with e003e84 for `adjacent`, and with 0816876 for the rest. The latter still had a preemption rule that was undone. No answer was wrong, and no program failed.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| `adjacent`, remote operations/s | 81,595; 81,439; 81,667 | 74,104; 74,129; 74,164 |
| CPU time per operation, us | 210; 207; 191 | 264; 246; 246 |
| `mixed`, remote operations/s | 50,306; 52,756; 53,122 | 48,058; 49,587; 50,076 |
| CPU time per operation, us | 465; 420; 421 | 553; 539; 524 |
| Admitted deadlines, all of them met | 82; 76; 80 | 76; 80; 71 |
| `pinned`, remote operations/s | 6,553; 6,710; 6,972 | 6,130; 6,471; 6,233 |
| CPU time per operation, us | 2,743; 2,593; 2,426 | 3,524; 3,334; 3,458 |
| Recovery from a kill at peak goodput, ms | 158; 192; 142 | 164; 188; 163 |
| Until the restarted replicas vote, s | 2.32; 1.59; 1.62 | 3.67; 3.58; 3.58 |

[The record database's journal](bugs/damaged-record-store.md#cost) has the disk space and the restart times with 100,000 programs.
