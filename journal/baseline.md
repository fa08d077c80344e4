# The baseline

Tag `baseline` is commit 468ff5d, the first on which a fresh clone passed `make run` and `make test` (1,664 tests).
Commit be6a643, three minutes older, was checked by hand, with other uncommitted work in the tree:

- 200 concurrent programs on `reference` with 5 coordinators all gave the right answer, and so did one program of 20,000
  operations on 276 device processes.
- The 13 valid QASMBench samples completed while two ledger leaders were killed. Their results were byte-identical after
  `cluster down` and `cluster up`, and the audit was clean.

It already contains the first two changes of worker-latency.md, which were needed to run 200 programs without thousands
of rollbacks. The very first end-to-end run, before them, reached 26,839/s.

At peak on `adjacent` (32 cores, 5 coordinators, 5 shards, 12 workers, 77 processes, fsync on, `time_scale` 1, 60 s windows,
Debian's Python) it gave 53,007, 56,107 and 59,354 remote operations/s, with 99.91-99.95% of attempts on time.

## The first `make run`

The kernel's compilation made a fresh clone's `make run` take 126 and 136 s on four cores that other work shared. Of the 126 s, the environment and pip took 56, the kernel 61 and the run 9.
One function, `run_events`, is three quarters of the compilation, so several processes would not help. The Makefile now installs the kernel's four dependencies first, and compiles while pip
installs the rest. That took 85 s on the same cores, equally busy (one run).
