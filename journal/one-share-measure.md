# One share, one reservation table, one cycle

## Problem

The scheduler measured a user five ways: a fair queue's virtual time for starts, a decayed cost for light users, holdings of one resource for preemption, a quarter of the
programs for priorities, and link load for shedding. Each had been added for one failure, and they disagreed. Preemption saw no durations, so a 10 ms program waited for a
10,000 s one unless that held twice its data qubits. A user's optimizer step waited behind the same user's queue. Four code paths started programs, and a program's state was two flags.

## Design

| Before | Now |
|---|---|
| `start_queue`, `usage`, per-user dense loads | `shares`: a decayed dominant-resource usage per account |
| `qubit_reservation`, `link_reservation` | `backfill`: one trigger, one entry, one end |
| Starts by the queue, by preemption, for urgent plans and for urgent successors | `_run_cycle`; admission and the cycle share the filter and `bind_program` |
| `is_running`, `has_started` | `State`, `TRANSITIONS`, and `validate_state` after every step of the scheduler's tests |

The deadlines' own analysis (`deadline_schedule`) stays. It answers another question, how long a deadline can wait, and the cycle asks it.

- **Two accounts per user.** A test had a user who is heavy elsewhere take a pinned processor from a flood of short programs. One global usage forbids that. Usage per device
  is what I was removing. A separate account for short programs passes the test and frees the optimizer's step. It lets a user have twice their share, at most.
- **Aging.** Pure decay let a stream of new light users stop the heavy users' queue for over four half-lives. A virtual deadline, the arrival plus the rank times the number of users,
  would distort the weights of two floods by the difference of their waits. So the rank for starts halves eight times per `max_backlog_s` while an account starts nothing.
- **Preemption is the last resort**, since it is a rollback. Rank alone would suspend heavy users' programs all the time under overload, so the running limit is only taken
  by force once no program ends, and data qubits only if the wait would exceed `max_backlog_s` or the claimant is short.

## Method

A throwaway driver ran the real scheduler against the real kernel, without a ledger, with the reports' delays added. It gave 74,364/s for `adjacent` with the old rules, and
83,235/s without a queue. *Burst* offers `reference` 39 programs/s and then six times that, half from one user; light users are those from rank 60 on. *Grid* is the overload
test's 4 x 4 grid with three seeds. Slowdowns are relative to the time before the burst. All are single, deterministic runs.

## What failed

- **Charging by running time** looked the most natural. A light program then doubles its user's usage while it runs, and loses its priority midway: the grid's slowdowns were 2.2 to 2.4, where
  the old rules had 1.4, 1.5 and 1.9. Charging at the end gave 1.6, 1.8 and 2.3 with the same constants. Only a program that outlasts the half-life pays as it runs.
- **Counting a user's waiting programs** in the light rank gained 0.15 in two seeds of three. It is a second measure, so I left it out.
- **Placing heavy programs by the heavy load alone**, as light ones are by the light load, lost 1 to 2%.

## Light users on slow hosts

At a running limit of 6 to 12 on the grid, with the load scaled to what that limit sustains, a light user's queue wait was 0.2 to 0.3 of the ideal time. Light programs may now exceed the hosts' limit by half.
Others start only below the limit, so the mean excess was 14 to 21%. These are the slowdowns of four seeds:

| Limit | Before | After |
|---|---|---|
| 6 | 3.5, 1.4, 1.7, 1.4 | 2.8, 1.5, 1.7, 1.1 |
| 9 | 1.7, 1.6, 1.5, 1.4 | 1.4, 1.4, 1.2, 1.2 |
| 12 | 2.0, 1.1, 1.6, 1.4 | 1.7, 1.2, 1.6, 1.2 |

Twice the limit, or counting every program with a third of the highest rank as light, gave 2.4 to 2.5 in the worst seed, whose rest is not waiting. Neither was worth the load.

## The price of priority

Queue refill and placement lose almost nothing: without any delay of reports, `adjacent` makes 83,540/s instead of 83,235. The priority is the whole loss, at about 45 operations/s per millisecond.

| Allowance; light share | Goodput with 200 running and 20 queued | Burst: goodput | Slowdown |
|---|---|---|---|
| None | 83,235 (no queue) | 82,339 | 3.4 |
| 60 ms; 0.2 | 80,376 | 80,920 | 2.1 |
| 100 ms; 0.2 | 78,175 | 79,325 | 1.7 |
| 100 ms; 0.35 | 78,659 | 79,845 | 2.0 |
| 150 ms; 0.35 | 76,777 | 78,429 | 1.8 |
| Old: up to 220 ms; 0.35 | 74,364 | 76,091 | 1.6 |

A light program takes a whole link for a second. The heavy programs there stall, and their other five links lose a part of their backlog. Without priorities, goodput is 69,949, 77,373, 81,269, 83,235 and 84,511/s
for 80, 120, 160, 200 and 260 programs, and priority acts like running fewer. So 82,000/s and a slowdown of 2 exclude each other with constant offsets. I could have tied the priority to a long queue, which a benchmark
with 20 queued programs never has. That would report 83,000/s for a cluster that does not protect its light users, so I did not. The grid needs more than `reference` does, and sets the 130 ms.
