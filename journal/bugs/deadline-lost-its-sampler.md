# Later programs took the sampler that a deadline counted on

**Found by** an independent model, testing deadlines. On real processes with three one-core samplers, a program with a deadline of 6.3 s took 13.2 and 18.9 s
instead of 4.3 s, after its user submitted about 12 heavy circuits with distant deadlines.

| Cause | Fix |
|---|---|
| Distant deadlines filled a sampler's claim limits | A sampler claims any urgent job that would be among its earliest, and shards offer those by deadline |
| Short jobs always kept their turns, and a job became urgent too late to allow for other deadlines | The earliest urgent job gets 3/4 of a core, from a horizon that admission checks |
| Admission did not check a new program's sampling against admitted deadlines, and forgot those that had left the testbed | `SamplingDeadlines` bounds each job's wait, which joins its reserve. A new catalog leader learns the ages of sampling programs from the shards |
| Admission divided the work among all samplers, but one may claim it all | The bound assumes one core |
| A new shard leader did not count the time that a job had waited | The wait follows from log time |

The same case now takes 4.4 and 4.3 s.

**Cost.** The reserve grows by 0.2 s and a third of its sampling time. Deadlines with heavy sampling, batches above all, are admitted only as far as one core suffices, however many there are.
Counting more would need claims that follow each sampler's load, which I did not build. Short jobs share a quarter of a core beside urgent ones; long jobs, which had nothing then, share it too.
An admission beside 800 deadlines takes 26 to 29 ms instead of 15 to 21 ms. A new catalog leader delays deadlines until it has heard the shards, as it does for quotas.
`SamplingClaim`, `SamplingFilter` and `ProgramDemand` each have a new optional field. The `deadlines` run of `overload` at `--load 0.3` admitted 34 of 35 before and 35 after, and met all.

**Open.** The bound trusts the estimated cost, so a sampler on a slow or shared core can be late; a test is expected to fail for that.

**Tests.** `tests/sampler/test_admitted_deadlines.py` joins admission and a sampler in virtual time. Of its random mixes, 8 of 10 had a late program before, and none of 300 has now.
Also `tests/catalog/test_sampling_deadlines.py`, and `test_new_shard_leader_*` in `tests/sampler/test_urgent_jobs.py`.
