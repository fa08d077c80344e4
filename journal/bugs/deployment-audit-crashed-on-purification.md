# The audit of a deployment ended with a traceback if a program had purified

Found by an independent model, auditing a traced deployment after a rolling upgrade under load. Release 0.7.0 has the bug too.

**Symptom.** `qlease audit` exited with 1 and a `KeyError`, and gave no verdict on any program. It took `trace`, a cluster from `cluster plan`, and one program that purified.

**Cause.** Hosts share no clock, so the audit bounds a pair's age from the causes and effects that it has listed. It checks the age of every pair of a result, but had listed only
the heralds of the surviving pairs as causes of the corrections. The audit of a local or simulated cluster has one clock and needs no such list.

**Fix.** The heralds of the sacrificed pairs are causes too, since an end measures only after the last round.

**Cost.** With r rounds, the audit lists 2^r heralds for each hop instead of one.

**Test.** `test_age_of_a_sacrificed_pair_is_checked_without_a_shared_clock` in `tests/verify/test_audit_across_machines.py` also requires that a sacrificed pair that is too old is reported.
The deployment that first showed the bug, with 595 programs, is now audited without a violation.
