# One cut link blocked a cold start

Found by reading the election's rules, and confirmed in the simulator.

## How it showed

After every replica had restarted without its voter record, a cut link between the preferred leader and one peer left the group without a leader for as long as it lasted, although a third replica reached both.

## Cause

A cold start needs every vote. The preferred leader refused each candidate whose log equalled its own, so that it would win itself, and it could not.

## Fix

A candidate that only the preferred leader has refused for five election timeouts says so in its pre-vote, which is then granted.

A priority that expires with the process's age was rejected: replicas start seconds apart on a small host, and the leaders would then not be spread over the coordinators.

## Tests

`test_cold_start_elects_another_replica_if_the_preferred_leader_cannot_reach_one`, and `test_preferred_leader_wins_a_cold_start_however_late_the_last_replica_starts` for the opposite, in `tests/consensus/test_restart_rule.py`.
