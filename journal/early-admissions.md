# Taking coordination out of a small program's submission

## Problem

On 400 one-core hosts a small program of `service` spent 0.21 s in its submission, and 0.07 s at a fifth of the load, while gateways and schedulers were two thirds idle.
These were its sequential steps. The admission's time is from `benchmarks/catalog_load.py --rate 750 --shards 42 --slowdown 2.5`, and the others are estimates from profiles and intervals.

| Step | ms | Now |
|---|---|---|
| HTTP request and response | 5 | The same |
| Lists of unreachable shards and excluded devices, fetched when a submission finds them expired | A call to the catalog in one submission of seven | Fetched with the credentials, before they expire |
| Compilation | 22, and its share of the core | The same |
| The scheduler's decision, with both messages | 9 | The same |
| Waiting for the scheduler's call in flight, then for the catalog's next entry, then its commit | 115 to 155 | Gone |
| Waiting for the shard's next entry, and its commit | 40 | A shard gives small programs prompt entries |

The catalog's entries were up to 80 ms apart, by the number of unfinished programs, and a scheduler has one call in flight. So an admission waited for one and a half intervals.

## Options

The model has 11 regions, 5 coordinators and 750 programs/s. These are single runs on a busy machine, whose cores' speeds varied by a third.

| Option | Admission of small; large programs: median, ms | The catalog's leader is busy |
|---|---|---|
| Before | 164 for all | 65% |
| **Answer a short program before its record commits** | **8 to 9; 140 to 151** | **53 to 60%** |
| Also at most 40 ms between entries | 10; 94 | 64% |
| 25 ms | 10; 75 | 71% |
| 15 ms | 10; 68 | 79% |

Shorter intervals alone never approach the goal, because the leader's ticks and statuses then dominate. They still help long programs, and each hop of one that spans regions, so the interval is now at most 3 ms per region.

Not built:

- Storing the program unplaced while it is admitted. A refusal promises that nothing was stored.
- Several calls in flight. It saves half an interval, and needs a window of outcomes in the replicated state.
- No record at all for short programs. It would spare the leader most records, but the running count and the quotas read them.
- Answering long programs early too. A scheduler's failure would then roll some back, when they are adopted.
- One neighborhood instead of four for the idle routes of a program with two parts. It saves an eighth of a small compilation, but a detour depends on the topology, and a missed one gives wrong error bars.

## Why an early answer is safe

The log decides five things about an admission, and none concerns such a program.

| The log decides | An early admission |
|---|---|
| The quota | Its user has none, by both the gateway's and the scheduler's credentials, which have one version. A new quota is acknowledged two leases later, and counts the early records |
| The token | The shard checks it when it creates the program, and a revocation is acknowledged only once every shard has it |
| A duplicate ID | Only a first attempt is early. If another region admits the ID too, the shard keeps one program, and the surviving record's higher version places it |
| Other regions' queues and devices | It uses none |
| Which node schedules the region | The lease of 0.4 s runs from the sending of a batch that committed, and a successor is assigned after at least 0.5 s of silence |

A scheduler that fails loses the records of its last 0.1 to 0.2 s. Those programs run anyway, and the leader adopts one only once its placement is 3 s old, so they normally finish without a rollback.
Until then the successor does not count their data qubits, which no device models. A quota that is set within that time does not count them either.

Real processes on 4 cores, with 3 coordinators, 1 shard, fsync on and `time_scale` 1, took 25 small programs/s. Their submissions had a median of 33 ms, and of 57 ms when sent as retries, which are not early and also look up their key.
Through a kill and a pause of the scheduler and a kill of the catalog's leader, all 1,069 completed without a rollback or an adoption. The seeds from 7,000,000,000 admit programs early during faults; 136 of them showed no violation.

## Overload

A refusal costs a scheduler two frames, which is a seventh of an admission. At four times its capacity, refusals alone would take 40% of its core. Three more things made it worse.
Each refusal turned on a check before every compilation, which doubled the requests. The queue took 1,024 requests again whenever it had drained, and their retransmissions followed. The fair queue takes time in proportion to its users.

`tests/catalog/test_scheduler_overload.py` charges 3 ms for a decision and 0.25 ms for a frame, and has 64 gateways. These are shares of the capacity, at four times that:

| Design | 2,000 Zipf users | One user sends 95% |
|---|---|---|
| Before | 26 to 31% | 26 to 31% |
| Gateways repeat a refusal to its user, and to all if a new user would be refused too | 69% | 92% |
| **To all once over 32 users are waiting** | **90%** | **92%, and no other user is refused** |

A refusal is repeated for 8 ms per gateway, so a scheduler sends at most 125 a second for a common backlog. A window of calls in flight would need no refusals, but wide programs hold a call for seconds.

Fair queueing lets new users overtake a heavier one without end, and some requests waited for 8 s. So while a backlog stands, one that has waited for 1 s is refused.

A gateway's compilers had the same two faults. They refused no user with nothing waiting, so many users built a backlog of up to a minute.
Both queues now share `StandingBacklog`, which replaces the scheduler's own timer. My first rule measured one round of the waiting users, and missed a load of 1.5, where the backlog forms among those who submit repeatedly.
A real gateway that shared its core with three busy loops accepted 33.9 of 55 programs/s and 33.4 of 190, none after more than 3.2 s. Five seconds after the overload, submissions took under 0.1 s.

## What is left

- At 1,500 programs/s, twice the rate of `--scale 0.75`, the modelled schedulers are saturated and complete 1,328. Their profile is flat, and the search for processors and routes is a third of it.
- Compiling a small program takes about 22 ms on those hosts, and sampling it about 14. Both profiles are flat too. Sampling also contains one commit, and the delivery of the counts another, so together they cannot reach 30 ms there.
- After shards are added, a submission with a key still asks its ID's former owners. Skipping them safely needs a key that proves it was made after the seal, or a filter of all IDs that an owner has kept. Both are new protocols, and I built neither.
