# Scheduling by region

This is a design. None of it is built, and only the figures in the first section are measured.

## Problem

One leader admits every program. On modelled one-core hosts it keeps up with 300 programs/s, and `service` needs 1,000 ([cost-of-admission.md](cost-of-admission.md)).
A program costs it about 2.3 ms of CPU time and 0.5 ms for frames. Admission proper is a third of the CPU time, so even a free scheduler would stop below 500/s. The rest is consensus,
requests and statuses, and only more leaders divide those. 72% of the programs are short, and 2% are pinned, over 6 hops on average. Few others need to leave a neighborhood of 40 processors.

## Options

| Option | Estimated limit | For | Against |
|---|---|---|---|
| A. Each follower takes its coordinator's requests, plans them, and sends the leader one batch per 10 ms | 600/s | No new state or failure mode | Does not grow with the hosts |
| B. Each shard's leader places short programs itself, on data qubits that the catalog has leased to it | About 1,000/s | Short programs grow with the shards and save a commit | The 280 large programs/s still fill the catalog. Quotas are checked in two places |
| C. Several schedulers share all state, and one log accepts or rejects their placements | 600/s | Any placement is possible | The log's leader still sees every program and status |
| **D. One catalog group per region, and a root for users and the map** | 300/s per region | Everything per program is divided | Programs that span regions; leased quotas |

I choose D, with five or six regions for `xlarge`. A region is a union of the controllers' regions and of the shards' homes, so it polls only its own shards and workers. It runs today's
`Dispatcher` on a `Network` that excludes the other devices. B can be added to it later, for latency.

## How each meaning is kept

| Concern | Rule |
|---|---|
| Routing | A program's ID names its shard, and so its region. Without an idempotency key, a gateway takes the less loaded of two regions, or that of the first pinned processor. With a key, the ID's region keeps the record and borrows devices as below. |
| Refusals | A region's 429 for capacity is tried in one other region before the user sees it. A 422 needs only the complete testbed, which every region has. |
| Fair share | Usage is a decaying sum, so it adds across regions. Each region sends the root its accounts' increments every 250 ms, and gets the others' totals. That is stale by under 1% of the half-life, and a lost message costs only fairness. |
| Quotas | `max_active_programs` must be exact. The root leases each region a part of a user's quota, in its log, and a region that has none left asks it to recall unused parts before it refuses. A lease ends only by its holder's commit, so a partition refuses programs and never exceeds the quota. |
| Memory and disk | They belong to shards, and so to one region. A shared disk's free space is divided equally. |
| Deadlines | Every device has one owner, which has every reservation on it. The samplers' bound assumes one core for all deadlines, so samplers must be divided among the regions too. |

## Programs that span regions

The program's own region plans it on the loads that the others publish, and asks each owner for its part of the footprint.

- **Links are not exclusive**, so a route through another region needs no lock. Its owner only counts the load and checks its deadlines, and can order a suspension. Only data qubits, and a deadline's own guarantee, need a reservation.
- **No deadlock.** A reservation is all or none. Owners are asked in the order of their indexes, and a granted part waits only for a higher index, so no cycle can form.
- **No starvation.** A part that cannot be granted enters its owner's `ReservationTable` with the program's original waiting time, which is the same in every region. Other programs backfill it, as they do today.
- **Failures.** A grant is a record in the owner's log with the placement's version, and the shard gets the placement only after all have committed. The owner frees it when the program's region reports a later version or the end. It never frees
  one on a timer, since the program may still run. A region without a majority thus stops the programs that need it, and no others.
- **Deadlines across regions** must pass each owner's schedule, and their reaction time grows by one round trip and one commit.

## Order of work

1. Several catalog groups in the layout and the map, with programs confined to one region and spanning ones refused. Measure the scaling ratio.
2. The exchange of usage, and the leases of quotas.
3. Spanning programs, with the fault simulation checking data qubits across regions.

I did not start on step 1. It changes the layout, the gateways, backups and recovery together, and without steps 2 and 3 it would weaken quotas and refuse pinned programs.
