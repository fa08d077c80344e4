# A delayed creation ran beyond the quota

**Found** while fixing [a paused gateway's lapsed admission](paused-gateway-used-lapsed-admission.md). A user with a quota of one ran two programs.

**Cause.** A shard stores a creation whose admission has lapsed. The catalog adopted and started it without a check.

**Fix.** `QuotaGate` keeps an adopted program waiting until the quota has room. A new leader checks all waiting programs, so nothing more is replicated.
On real processes, the delayed program committed nothing until the other had completed.

**Failed attempt.** Checking only programs that had never started passed in the simulator, but not on real processes. A creation carries its first placement, so the program runs until the adoption suspends it.

**Cost.** After an election, a quota that was lowered also applies to the programs that already waited.

**Open.** The program is still accepted, so the user has more unfinished programs than the quota. One with a deadline does not wait.
Refusing it needs a fence that the shard commits before an admission lapses, which would also leave a slow batch incomplete.

**Tests.** `test_delayed_creation_*` in `tests/catalog/test_admissions.py`.
