# The benchmark counted unread streams as wrong

Suspected in [a promise check](../promise-check.md): with saturated gateways and faults, 8 of 266 result streams counted as wrong, and their messages were lost.

**Cause.** Any error of a download counted as a wrong stream, and the 20 kept messages had gone to failed submissions.

**Repeat.** A cluster of three coordinators shared four cores with two processes that flooded its gateways, and with 24 threads that ran the benchmark's stream check on completed programs.
Gateways, ledger replicas and whole coordinators were killed or paused for up to 12 s. In two runs with 69 faults, 1,146 checks were right,
none was wrong, and 41 ended with no gateway accepting a connection, which the old check called wrong. All 47 programs read rightly afterwards.
The original eight were not kept, so this explains them but cannot prove what they were.

**Fix.** A stream that the cluster does not serve counts as unread, and still fails the run. A wrong one is saved to a file, and its message precedes all others.

**Tests.** `test_interrupted_stream_is_unread_and_not_wrong` and the next in `tests/benchmark/test_checks.py`.
