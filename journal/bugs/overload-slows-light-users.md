# A burst slowed light users more than twofold

Found by `qlease experiment overload --run default`: 3.48 times at seed 1 and 2.79 at seed 31, where the limit is 2.

## Cause

Saturated links serve all running programs alike, so each takes about three times as long as at 65% load. Fair queueing gave a light user's program a position
among them, after a wait of about 1.3 s on a small grid. Only a user with a quarter of the programs yielded on links.

## Fix

`usage.py` ranks users by the cost of their unfinished and recently ended programs. While programs wait for contended links:

- the others' operations yield to the lightest users' programs, for up to 220 ms;
- a light program is placed to avoid only the other light ones, because the rest does not delay it;
- it starts although the links are saturated, unless it has bookings. Light programs count toward at most three quarters of the saturating number, so the queue keeps moving.

The start queue also orders programs by their cost, up to 1 s of duration. Its earlier bound was below the cost of nearly every program.

## Measurements

Simulator, seed 1. Cells give the slowdown and the remote operations/s in the burst. On `reference`, each phase is 7 s and users from rank 60 on are light.

| Variant | 4 x 4 grid | `reference` |
|---|---|---|
| Before | 4.25; 12,830 | 3.20; 84,087 |
| Only the order of the start queue | 3.59; 12,988 | |
| With an allowance by the user's unfinished work | 4.1 to 4.5 | |
| With the bypass too | 2.3 to 2.7 | |
| Ended programs count too | 1.9 to 2.7 | 1.55; 76,898 |
| With the placement, and an allowance of up to 80 ms | 2.32; 12,538 | 2.02; 81,354 |
| Up to 150 ms | 1.93; 11,952 | 1.51; 79,101 |
| Built: up to 220 ms | 1.70; 11,734 | 1.31; 76,300 |

Real processes on four cores of a busy machine, with the 4 x 4 grid and `--coordinators 3 --programs 32 --set max_queued_programs=36 --set max_running_programs=72`:

| Run | Slowdown | Share of the peak | Other targets |
|---|---|---|---|
| Before, with a shortened last phase | 3.74 | 0.85 of the rate before the kill | Not measured |
| After | 1.48 | 0.81 | Met |
| After, with the coordinator restarted 12 s after its kill, which is after the burst | 1.31 | 1.01 | Met |

On four cores, goodput falls for about 4 s whenever the killed coordinator restarts, also before this change. The processes' start probably takes the CPU time of the shard.
I first blamed placements with more hops, but a trace of every start had none. The experiment was not run at its full size, on 32 cores.

## Cost and limits

- Goodput is about 9% lower while programs wait for contended links. That includes the experiment's own peak, and any benchmark that keeps a queue.
- Light users who together need nearly the whole testbed are still slowed more. At seed 3 of the small grid they offer 96% of its goodput, and the slowdown was 2.3.
- Where the hosts' CPU limits the running programs, light users still wait in the queue. With the limit at 12 on the small grid, the slowdown was 2.4 to 3.4.

Earlier attempts, which left it at 2.9 to 4.7: every user with several programs yields, and a user's only program ignores saturation. Most users have only one.

Tests: `tests/verify/test_overload_fairness.py` and `tests/scheduler/test_usage.py`.
