# Pairs were never listed if their worker died during a long outage

Found by the simulator, in seeds 6003473, 7001043, 7006904, 7007656 and 7016161.

**Cause.** A relay dropped a copy 5 s after its arrival, whether or not the shard had had a leader since. By reading, a leader also stopped asking for the heralds of a run
5 s after its revocation, so an outage just after a cancellation had the same effect.

**Fix.** A shard's copies age only while further copies arrive for it, by at most 100 ms for each arrival. Its devices stop in an outage, and so does that clock.
A leader that is new or was paused asks for the heralds of every run that a worker has left open. The first version covered only a new one, as an independent model showed.

**Not done.** Keeping each copy until the shard has listed it needs acknowledgements to the relays, and a bound for those that never come.

**Cost.** None without a fault: a relay holds as many copies as before under load, and at most 50 more arrivals for an idle shard.
For 5 s after an election, the leader queries for open runs of dead workers.

**Tests.** `tests/model/test_herald_store.py`; `test_heralds_of_a_restarted_worker_are_listed_after_a_long_outage` in `tests/verify/test_herald_copies.py`.

**Rerun.** On real processes, with one of two shards stopped for 12 s and the worker killed, the audit found unlisted pairs before the fix and none after it.
