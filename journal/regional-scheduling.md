# Scheduling by region

## Problem

One leader admitted every program. On modelled one-core hosts it kept up with 300 programs/s, with its followers planning, and `service` needs 1,000 ([cost-of-admission.md](cost-of-admission.md)).
Admission proper was a third of its time, so even a free scheduler would have stopped below 500/s. The rest was consensus, requests and statuses.

## Options

Only E was built. The others' limits are estimates.

| Option | Limit | Against |
|---|---|---|
| A. Followers take requests, plan them, and send the leader batches | 600/s | Does not grow with the hosts |
| B. Each shard's leader places short programs on leased data qubits | 1,000/s | The large programs still fill the catalog |
| C. Schedulers share all state, and one log accepts or rejects placements | 600/s | Each still tracks every program |
| D. One Raft group per region, with quotas leased from a root | 300/s per region | New groups in every backup, recovery and repair; a protocol for leases, and one for grants between logs |
| **E. One stateless scheduler per region, all writing batches to the one log** | 130/s per region, measured | The log's leader pays for each region |

I had chosen D on paper, since the log seemed part of the cost. It is not: the cost was frames and the table, and applying a record takes about 20 us.
With one log, a quota is a counter in `apply`, a duplicate ID is a lookup, and backups need nothing new. A catalog election also leaves every scheduler's table in place.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Who owns a program | The region in its record | The region of its shard. A pinned program's ID is random, and a batch has IDs in every shard |
| Where schedulers run | Own nodes on a majority of coordinators for each region, so callers find the active one as they find a leader | The catalog's followers, which are four at any size |
| A program across regions | Its record passes through the regions in ascending order. Each treats it as an ordinary program with a fixed plan | A scheduler for the backbone with leased data qubits, which needs recalls, and preemption and deadlines across the lease |
| A deadline across regions | Each region admits and starts it at once, and none preempts it | Waiting, for which no region could give a bound |
| Samplers' deadlines | Each region counts on its share of one core. Demand bounds add, so earliest deadline first meets all | Exchanging the jobs, which is stale; a check in the leader, which does not scale |
| A refusal for capacity | Tried in one neighbor, within a budget | Always: offered 3,000/s, the cluster completed 859 instead of 1,140 |

Planning on followers is deleted. Without regional schedulers a leader now sustains 180 programs/s instead of 300.

## What failed

- A region released a guest when it saw the program end in its shard. That is safe on the devices, but the log then had two programs on one processor's data qubits, in 28 of 100 fault seeds.
  A guest now leaves only when the record says so, which makes the invariant checkable.
- I first made a waiting guest immune to preemption, against starvation. One user could then hold a region's data qubits for as long as another region's queue took.
  The existing rule suffices: a run that is preempted before a commit may take twice as long next time. Its timeout travels in the record.
- Only the first region checked its queue. It passes a program on at once, so a flood through an idle or drained region filled another's queue without bound. The log now checks the others.
- With the followers' planning I also deleted their warm connections. A new leader of 37 shards then lost its term three times while it connected, and admitted nothing for 3.5 s.
  With them, and without probing every replica, the model loses 0.2 s of work when the leader's coordinator fails at 1,000 programs/s.
- Devices in service came with the leader's tick, so a program could start on a processor 350 ms after its drain was acknowledged. They are now in every update.

With the real devices and ledger in the simulator, on a 12 x 12 grid with three regions, `mixed` gave the same goodput and waits with one scheduler and with three: 51,680 and 51,644 operations/s at 55% load,
and 61,581 and 61,152 under a flood, in which light users' median turnaround was 2.5 and 2.3 s. `python -m tests.verify.deadline_mixes 0 80 3 3` met all 174 admitted deadlines, with a crash of each leader and of a scheduler.

1,270 fault seeds from 5,000,000,000 found no violation in the final design, nor did one chaos run on real processes. On `reference`, whose leader still schedules,
the leader's CPU time rose by 2 to 4% in four side-by-side runs.

## Capacity on modelled hosts

`python benchmarks/catalog_load.py --slowdown 2.5 --rate R` runs the real catalog and schedulers on modelled one-core hosts, with modelled shards and gateways, and the programs of `service`.
The other sizes are `--processors 512 --workers 31 --shards 19` and `--processors 2048 --workers 111 --shards 72`. These are single runs on a busy AMD EPYC machine.

| Processors; schedulers | Offered, programs/s | Completed | Busy: schedulers; catalog's leader | Admission: median; p99, ms |
|---|---|---|---|---|
| 1,024; in the leader | 180 | 189 | 93% | 78; 426 |
| 512; 6 | 500 | 488 | 37-46%; 43% | 83; 192 |
| 1,024; 11 | 1,000 | 973 | 39-55%; 53% | 94; 295 |
| 2,048; 22 | 2,000 | 1,998 | 42-85%; 72% | 128; 434 |
| 512; 6 | 760 | 727 | 58-73%; 48% | 91; 246 |
| 1,024; 11 | 1,400 | 1,352 | 68-99%; 60% | 165; 1,163 |
| 1,024; 11 | 3,000 | 1,140 | 100%; 62% | 428; 8,539 |

Only the last run refused more than 1%. The catalog's leader is the next limit: each region costs it 30 to 40 frames/s, and it still polls every shard. [Its load](catalog-load.md#a-thousand-programs-per-second) has since fallen, and admissions take longer.

One process ran all schedulers, so their caches competed, and the larger testbed's figures are the more pessimistic.
