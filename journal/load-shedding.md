# Running fewer programs on slow hosts

## Problem
A slow machine should run fewer operations at once, and not miss more deadlines. With a worker per device on one machine,
a tenth of the corrections were late. On 2 cores at peak load goodput fell to zero for seconds at a time, and on 8 cores a
20 s benchmark had not ended after 45 s.

A trace of the controller, one line per 250 ms, showed four causes.

- **The limit started at 400.** Two cores sustain about 12 programs. The first burst overloaded the shard so badly that its
  statuses, which carry the workers' measurements, stopped arriving. Without a measurement the limit rose.
- **It watched the wrong role.** On 2 and 8 cores the workers have real-time priority and lag by 0.2 ms. The ledger replicas
  starve first: commits took 0.7 to 1.7 s, and shards rolled back every program whose reports were 600 ms behind.
- **Its lag threshold was far too high.** With a worker per device, 3% of the corrections were late at a mean lag of 1.5 ms,
  and the threshold was 4 ms. The limit cycled between 41 and 114, where about 22 programs are on time.
- **The lag was averaged over 32 timer events**, which is 0.8 s.

## Design
docs/scheduling.md has the rules. The reasons:

- Late corrections are the quantity to control, but count only together with lag. On separate one-core machines 0.2 to 0.4%
  were late at peak, and a limit that chased lateness alone could fall to 2 without removing it. `cluster plan` also sets
  `max_late_share` to 0.01 for those hosts. That value is a guess from those runs.
- Commit delay is absolute, because the shard's timeout is. A slow disk is slow at any load, so delay is ignored below 40% of the
  initial limit.
- A sample needs a new status from some shard. An outage therefore changes nothing.
- The initial limit comes from the core count, and the limit never exceeds 1.5 times what has run. A start from a fixed small
  limit would delay every burst on a fast machine, and in the simulator.

## Attempts
`adjacent`, 5 coordinators, fsync on, `time_scale` 1, one 14 s window each, on a 32-core machine with a load average of 35 to
50 from other jobs. Each cell is goodput and the share on time.

| Variant | 2 cores | 8 cores | A worker per device |
|---|---|---|---|
| Before | 1,128; 99.70% | not run | 3,047; 70 to 98% per sample |
| Initial limit, late share with lag, commit delay over 100 ms | 1,221; 100% | 28,097; 100% | not run |
| Commit delay over 300 ms and ignored at low counts; half the late share near capacity | 4,304; 100% | 32,743; 99.904% | 9,749; 99.938% |

- A threshold of 100 ms was a wrong guess. Eight cores gave their best goodput at delays of up to 270 ms. On 2 cores a burst of
  submissions delayed commits by 500 ms with only 2 programs running, and the limit stayed at 2 for 10 s.
- In the last row, 8 cores grew by 25% per sample from 64 to 240 programs before three bad samples arrived. Growth is now 2% once
  workers lag or commits are 75 ms behind.
- A decrease at `max_late_share` itself left the average at about that share, hence the half near capacity.
- I first measured commit delay above its minimum of the last 10 s. Under lasting overload that minimum rose, and each new catalog
  leader started from a high one. On 2 cores the limit then crept to 29 while commits took up to 1 s.
- Letting the queue take all the programs that the lower limit holds back put 380 programs in one shard on 8 cores, with no
  refusal in 18 s. That now applies only below 10 s of work. The work must be timed at the measured goodput, which was
  discarded whenever one slot was free at a tick; the queue then still reached 487.

## Old against new
Alternating runs on a separate 32-vCPU machine, whose host took 83 to 243 vCPU-seconds from each set of three. Windows were 15 s,
from 3 s after a burst. The 2-core and 8-core clusters ran at the same time, with 1 shard and 1 or 4 workers; a worker per device is
5 shards and 346 processes. No checked answer was wrong.

| Configuration | Old goodput | Old on time | New goodput | New on time | New mean running |
|---|---|---|---|---|---|
| 2 cores, `--burst 50 --load 0.12` | 1,246; 2,149; 4,413 | 99.72 to 99.83% | 3,506; 3,442; 5,502 | 99.999% or more | 10 to 15 |
| 8 cores, `--burst 200 --load 0.5` | No report within 45 s, three times | | 18,367; 20,732; 27,620 | 99.979 to 99.993% | 44 to 73 |
| A worker per device, `--burst 200 --load 0.3` | 1,880; 2,345; 3,989 | 91.2 to 94.0% | 3,690; 5,233; 4,466 | 99.989; **99.768**; 99.927% | 8 to 12 |

Two of the new 2-core runs still had a second without goodput. The initial limit then went from 8 per core to 8 for each core but
one, and slow growth now begins at a commit delay of 75 ms instead of 150.

On 32 cores with default workers the limit never fell: `adjacent` gave 71,743/s with 231 running, and it stayed at 200 through three
pauses of a coordinator, whose worst recovery took 311 ms. These are single runs on the busy machine.

## The last changes
A worker per device then got a tick of 1 ms, which raised the lag that counted as normal to 1.33 ms. The limit grew by 25% per sample
until 3% of the corrections were late. Runs on the busy machine, with a load average of 35 to 57 and windows of 20 s:

| A worker per device | Goodput | On time |
|---|---|---|
| Normal lag is a tick plus 0.33 ms | 15,066; 16,666 | 99.709; 99.710% |
| Half a tick plus 0.3 ms | 9,678 | 99.832% |
| Also half of that near capacity or with any lateness; growth accelerates again from 2% | 13,711; 15,386; 14,731 | 99.915; 99.950; 99.940% |

With absolute commit delay and 30 s windows on that machine, 2 cores gave 3,685, 1,891, 3,371 and 2,919/s, all 100.000% on time, and
8 cores 26,443, 24,239, 25,130 and 22,523/s, at least 99.992% on time. The last of each has the final rules. Three of the 2-core runs
and the last 8-core run had a second with almost no acknowledged result. I did not trace those seconds; on 2 cores, submissions of
a burst take up to 5 s and commits up to 0.7 s even with few programs running.
