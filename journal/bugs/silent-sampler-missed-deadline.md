# A stopped sampler made a deadline 3 s late

**Found by** an independent model, testing deadlines. With one coordinator paused that led no group, 4 of 6 programs with `deadline_s = 2` took over 3 s instead of 0.2 s.

**Cause.** The shard answered the paused sampler's held poll, and that claim lasted 3 s. A deadline reserved only a leader's failover, and its sampling once.

**Fix.** The claim of a program with a deadline lapses 0.1 s before the reserved failover ends. Polls from before a lapse get no program, so
a coordinator's other samplers cannot each take a turn. The reserve counts the sampling twice, and the failover as at least 0.4 s.

**Cost.** Samplers renew every 0.1 s instead of 0.3 s. One that stalls for 0.4 s has such a program sampled twice. Deadlines of programs with long sampling must be later.

**Test.** `tests/verify/test_silent_sampler.py`.
