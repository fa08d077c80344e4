# A delayed creation ran beyond the quota

**Found** while fixing [a paused gateway's lapsed admission](paused-gateway-used-lapsed-admission.md). A user with a quota of one ran two programs.

**Cause.** A shard stores a creation whose admission has lapsed. The catalog adopted and started it without a check.

**Fix.** `QuotaGate` keeps an adopted program waiting until the quota has room. A new leader checks all waiting programs, so nothing more is replicated.
On real processes, the delayed program committed nothing until the other had completed.

**Failed attempt.** Checking only programs that had never started passed in the simulator, but not on real processes. A creation carries its first placement, so the program runs until the adoption suspends it.

**Cost.** After an election, a quota that was lowered also applies to the programs that already waited.

**Refusing it.** From protocol version 10 on, the admission of a user with that quota lapses only once the shard has committed a `RefuseProgram` for its ID. The delayed creation then gets 503, and its retry is admitted anew.
A retry of a batch acknowledges its members' refusals. A submission takes no further round trip, and the gate above remains for version 9. A deadline in the creation would have needed a common clock.

**Tests.** `test_delayed_creation_*` and `test_admission_under_a_quota_lapses_only_after_its_shard_rejects_the_creation` in `tests/catalog/test_admissions.py`.
