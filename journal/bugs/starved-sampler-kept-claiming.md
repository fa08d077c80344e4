# A sampler without CPU time kept its share of the programs

**Symptom.** On hosts of one core, sampling added up to 10 s to the wait of large programs that need a few milliseconds of it.

**Cause.** A shard gave a finished program to the sampler that had waited longest. A sampler whose core was saturated by
other roles therefore got as many programs as an idle one, and renewed its claims while they queued.

**Fix.** A claim request states the sampler's expected wait: the recent time from claim to counts, or the age of its oldest
short claim if that is longer, scaled by its claims per core. The shard answers the waiting request with the least.

**Measurement.** `mixed --rate 4` on 3 cores, 2 shards, with one of five samplers on a core with two busy loops. The p99 and
maximum of sampling fell from 5.6 and 14.5 s to 1.7 and 2.6 s, in one run each. It was not repeated on separate hosts.
A slow sampler still gets a program while no other request waits.

**Test.** `test_sampler_with_the_least_expected_wait_gets_the_program` in `tests/ledger/test_long_polls.py`.
