# The first start after an upgrade crashed followers

Found by an independent model, testing the operator's tools.

**How it showed.** After an upgrade from 0.3.0 with 2,400 programs, followers ended with a `KeyError`, and `cluster up` failed.

**Cause.** A leader sends deltas while it replays. A delta names programs without their content, which a follower takes from the entries that it skips. It did
so only for blobs, and formats 1 and 2 logged a program as bytes.

**Fix.** A follower migrates those too. It costs the follower what the leader pays for the same program.

**Test.** `test_follower_adopts_the_deltas_of_a_leader_that_replays_the_log` compares the two states after every delta, on each earlier release's log.
