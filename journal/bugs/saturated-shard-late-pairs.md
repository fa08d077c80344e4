# A saturated shard makes pairs final late (open)

- Finder: an independent model, on 400 hosts and with throttled replicas.
- Script: 3 coordinators and 100 programs make 45,000 pairs/s. Every replica then gets 13% of a core at once, and the leader is killed 8 s later. One machine, 4 cores, fsync on, `time_scale` 1.
- Symptom: 31,000 to 38,000 pairs were late, by up to 6 s, and in one run 15 s. All were heralded in the first 1.5 s of the slowdown or in the restarts after it.

## Where the time went

A probe summed the CPU time of each replica's steps. One second has about 150 ms of it.

| Work | CPU time | Change |
|---|---|---|
| Revoking 100 runs, each of which copied the table of open attempts | 40 to 48 ms | One pass: about 20 ms |
| Storing the last page of 8 revoked runs in each sweep. A comment put a page at 1 ms | 55 to 75 ms in each sweep | None while the window is closed, and 2 pages while steps are late |
| Responses of relays. Each push came through every replica and got a query, whose answer had up to 256 KiB | Up to 68 ms in a step | One query for each holder in 50 ms: up to 22 ms |
| A snapshot | 44 to 56 ms | None |
| A follower that misses a delta and joins the entries itself | 110 to 130 ms | None |

Each such step outlasted the election timeout, and the successor repeated it. A successor also began with an unlimited window; it now inherits the logged one.

| One run each | Elections before the kill | Late pairs | Latest, s after the expiry |
|---|---|---|---|
| Before | 3; 2 | 37,938; 30,789 | 5.6; 8.0 |
| The single pass alone | 3 | 34,214 | 15.8 |
| With the limits on pages and queries | 0 | 31,268 | 4.5 |
| With all changes | Not counted | 26,035 | 2.5 |
| Throttled from the start, before | 0 | 5,709 | 3.1 |
| Throttled from the start, with all changes | 0 | 1,478 | 1.5 |

## What stands in the way

The leader's first two steps after the slowdown take 0.77 s, and are joins that were sized for its former speed. A revocation then needs three more. That is the case of [no timely majority](../final-by-construction.md#what-no-protocol-can-keep).

A steady saturation is different, and [has its own entry](../saturated-leaders.md). With those changes the script still had 26,495 late pairs, up to 3.1 s after their expiry.
With most of those changes, a slowdown to a quarter instead of 13% had none in two runs before the leader's failure, and 5,752 and 11,592 after it.

Tests: `test_pairs_are_final_in_time_if_every_step_of_every_replica_is_slow` is an expected failure. The changes have `test_sweep_stores_no_more_pages_of_revoked_runs_than_its_limit` and two tests in `tests/verify/test_revocation.py`.
