# The estimate ignored the hosts' time for local operations

- Finder: a model, comparing estimates with runs on a cluster.
- Symptom: 100,000 and 500,000 local gates were estimated at 0.18 s and 0.78 s, and took 0.36 s and 2.3 s.
- Cause: the hosts' time counted only remote operations, and with the margin that deadlines need.
- Fix: the public estimate has its own means: 3.8 us for a local operation, 7 us for a remote one and 4 us for a pair. The two programs are now estimated at 0.41 s and 1.93 s, and took 0.37 s and 2.17 s.
  Those are means of four runs on a busy 32-core machine, from which the constants also come. Deadlines are unchanged.
- Cost: none.
- Open: the constants do not follow slower cores.
- Test: `test_estimate_has_the_time_of_real_hosts_for_local_operations`.
