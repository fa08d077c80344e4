# A user's valid token got 503 after a forced recovery

Found by an independent model, testing the operator's tools.

**How it showed.** A forced recovery of the catalog lost the rotation of a token. The earlier token read programs, but every submission got 503, until any user was changed.

**Cause.** The shards still required the credential version of the lost change. The catalog's version follows log time, but only at its next change. A catalog backup that is older than a shard's has the same effect.

**Fix.** Shards report their highest required version. A catalog leader with a lower one raises its own, and logs that a change was lost. That adds a catalog command and one field of the shard status.

**Test.** `test_credentials_catch_up_with_a_revocation_that_only_a_shard_remembers`.
