# Checking the changes since 0.1.0

After the release, the ledger's join, consensus catch-up, the transport, the catalog and the multi-hop protocol were all
rewritten. Each had its own tests, written with the change. This check was independent of those: it compared the released
code with the new, on real processes and in the simulator. The machine was busy with other work throughout; fsync was on
and `time_scale` 1.

## Faults found

| Fault | How it showed | Fix |
|---|---|---|
| The handshake still had version 1, although most messages had changed | A rolling restart from 0.1.0 ran both releases together. Workers closed connections on frames that they could not decode, and 296 heralds went unreported, against 12 in the same run after the fix. No answer was wrong | Version 2. `cluster restart` asks the supervisor for its version and refuses before it stops a node |
| A replica deferred its campaign even when the whole group was replaying | After SIGKILL of a loaded cluster, a shard's election came 0.8 s after the start, where 0.1.0 took 0.13 to 0.16 s. The deferral can be three election timeouts, and P5 allows 1 s. Service returned no sooner for it (7.7 s, and 7.9 s without) | No deferral until a leader has been heard: 0.23 s |

Keeping the rolling upgrade was the alternative to the first fix. It would have needed both forms of every changed
message, and a way to keep new reports out of the log until the last replica had been upgraded.

## Upgrade

The released code ran 14 programs for three users on 8 processors: one-hop and multi-hop, pinned or not, with conditions
and several executions, one cancelled, and with a worker restart for rollbacks. Clients recorded every result line, pair,
status and user, and followed the result streams up to the stop. The new code then opened the directory. Where the table
says snapshots, the released code took one every 300 KiB of log.

| Coordinators | Stop | Also | Programs running at the stop |
|---|---|---|---|
| 3 | `cluster down` | | 5 |
| 3 | `cluster down` | TLS, snapshots | 3 |
| 5 | SIGKILL, two runs | Snapshots | 2 and 5 |
| 3 | SIGKILL, two runs | `reserve-after-herald`, snapshots | 7 and 7 |

In each run everything recorded was unchanged, each idempotency key returned its program, a revoked token stayed revoked,
the running programs finished with the right counts, and the audit was clean. These worked too:

- `reference` with 432 programs and 1.8 million operations, with one replica's directory removed before the new start.
- A plan and a backup that 0.1.0 wrote, and its client and program commands against the new gateway.
- An attempted downgrade. The released ledger exits at the first new report with a `ValidationError`. Afterwards the new
  code found everything unchanged.

The first start is slower than a usual one, because a version 1 report is joined by itself to keep its order.

| Replay of a released log, CPU seconds | 0.1.0 | New |
|---|---|---|
| `adjacent` at load 0.3, three replicas | 0.5, 0.7, 1.8 | 1.4, 1.6, 2.8 |
| Four dependent chains, 0.74 MB of small reports | 0.09 | 1.31 |

A full log of the second kind, 32 MiB, would take about a minute. With a replay slowed to 44 s by a sleep in each report,
the cluster started and every answer was right. That run broke P5 for 15 pairs, which led to the second fault above.

## The two joins on the same logs

The released simulator ran 150 fault seeds, a quarter of them under `reserve-after-herald`, and gave 178 shard logs with
102,259 entries. The new state machine replayed them, and also resumed from the released snapshots of about 12 points in
each. Results and final pairs in their order, live pairs, statuses, counters and leases were equal in all 8,950 comparisons.

## Extreme inputs

Single runs in the simulator with one coordinator. The figures cover the whole simulated cluster.

| Program | CPU seconds, 0.1.0 and new | Peak MiB, 0.1.0 and new |
|---|---|---|
| A chain of 1,000,000 local operations | 2.4, 2.8 | 429, 486 |
| 100,000 executions of 5 operations | 1.2, 1.6 | 106, 111 |
| 2,000 executions with one remote gate | 0.5, 1.0 | 89, 89 |
| 96,000 qubits on 96 processors | 1.2, 1.3 | 162, 169 |
| One bit that conditions 40,000 gates | 0.5, 0.8 | 129, 132 |
| A route of 150 hops | 0.2, 0.1 | 91, 87 |

A lone program costs up to twice the CPU time; the columnar join pays only when an entry has many rows. The join's
64-bit sort key overflows when a shard's live runs times twice the longest route's hops exceed 4 million, such as 1,000
programs and a route of 2,100 hops. It now falls back to ranks. Over 900 small programs with cancellations and worker restarts, only
two structures grew, and both have a cap: the recently archived IDs and the cache of routes.

## Wider fault scenarios

Seeds 1000 to 6499 and 7000 to 7499 of `qlease simulate`, run in three parts as the changes arrived, had no violation.
They draw only small grids with default timing. About 1,500 more scenarios used stars, two hubs, cliques,
lines and random graphs, uneven links and slot counts, every claim protocol, and the settings for one-core hosts. In a
part of them followers stopped applying, so that snapshots replaced replay. Afterwards every slot and credit had to be back,
and no attempt, request or witnessed herald left. None broke a promise or leaked. Two kinds did not finish in time:

- Lines of 7 to 14 processors with sequential swapping or the comparison protocols. The released code fails the same seeds.
- The simulator's 4 KiB entries with `log_batch_ms` 40, which carry 100 kB/s. Packed reports are larger than the old ones,
  and three seeds overran that. With the real 1 MiB entries they pass.

`qlease chaos mixed` on `small` with seed 11 once broke P5 for 1,097 pairs, in a run with a 17 s stall during which a second
cluster on the machine stalled too. Its data was not kept. The same seed was clean with the machine reserved, and clean
again beside 0.1.0, where both stalled for 7 to 15 s at the same time. Lack of CPU time is therefore the likely cause, but
it was not proved.

## Changed tests

| Change | As strict as before? |
|---|---|
| The planted defects and the deduplication control patch the new classes | Yes. Each is the same defect, and each is still caught |
| The audit does not take a witnessed pair as proof that its generator reported | Yes. Such a pair was absent from the ledger before |
| Catalog tests count delivered placements and no longer compare versions | Yes |
| The consensus harness lets an apply take time | Yes. The time is 0 in the existing seeds, and new ones were added |
| `duplicate-consumption` makes `--trials` faults and no longer waits for other shards; `failover` adds an audit | Stricter. Their shorter `MAX_TRIAL_S` sizes the arrivals, and is no limit on recovery |
| The hub test has larger programs | Yes, for its bound on slots |
| The test of herald times after log time stood still runs without early requests, and with a longer program | Yes. The original case still has a clean audit; only its last pair no longer follows the restart |
| The pool test of final states checks removal from the pool and not outcome counts | Narrower. The pool seeds and the replay digests check the outcomes |
| `calendar-release` is compared with `calendar` at a slack of 0.8, not 0.9; pools are compared without early requests | Easier. Both compare speed or waste, and inject no fault |
| Overload is refused before compilation only after a first refusal; commits of 500 ms now lower the running limit | The behavior changed, and the tests follow it |

## From 0.2.0 to 0.3.0

By another checker, on commits 996131c and 7401c16. Each released version ran 27 programs of the promise check's four kinds for three users, on `small` with 2 shards
and a limit of 6 running programs. It had a weight, a quota, a revoked and a rotated token, a drained link, a retention period, a worker restart, one cancelled
and two deleted programs. At each stop 4 to 6 programs were running and 4 to 6 queued. Where the table says snapshots, the released code took one every 200 KiB of log.

| Written by | Coordinators | Stop | Also |
|---|---|---|---|
| 0.2.0 | 3 | `cluster down` | |
| 0.2.0 | 3 | `cluster down` | Snapshots, and long batches, holds and election timeouts |
| 0.2.0 | 5 | SIGKILL | TLS |
| 0.2.0 | 3 | SIGKILL | Snapshots. A ledger and a catalog replica were emptied before the new start |
| 0.1.0 | 3 | The new code's `cluster down` | |
| 0.1.0, then 0.2.0 | 3 | SIGKILL of each | Snapshots of 0.1.0 |

The first start took 1.4 to 4.2 s. In every run:

- Every finished program's status, every result line and final pair, the listings, users, tokens, drains and retention were unchanged. Each key returned its program.
- The running and queued programs finished with the right counts, and the audit was clean.
- `cluster restart` on the running old cluster was refused, and named the documented step.
- Old programs could be deleted, and stayed deleted through a rolling and a full restart.
- The released code then refused `cluster.json` for an unknown setting, before any replica started, and changed nothing.
- A backup that the released code had taken under load was restored, and its programs finished correctly.

A retention of 1 s removed every program and every live record in the last four runs. The first two waited only 60 s, and some programs remained. A program whose worker
ended during its run stays in memory for 120 s after it finishes, which the later runs allowed for.

## Every release to 0.7.0

Releases 0.1.0, 0.3.0, 0.4.0, 0.5.0 and 0.6.0, each in its own environment, wrote a new random history with `tests/migrations/generate_history.py`, a backup while running and one after the stop.
A wheel of 0.7.0 opened all 15. Each served the same 20 to 24 programs, users, tokens and drains, finished the running program, and had a clean audit.

The README, the tutorial and four of the five example scripts of 0.6.0 ran unchanged. `surface_code.py` is refused for too many executions, and needs the changelog's `executions=1`.

The scripts that had reproduced earlier bugs found two regressions. A saturated network [caused elections](leader-choice.md#elections-on-a-shared-saturated-network), which is fixed. And a cut between
a controller and an executor takes all of that executor's links down, where 0.6.0 kept the links within each worker. Moving one of the two would repair it, but that was not built: an overloaded controller
may report cuts too, and would then cause moves.
