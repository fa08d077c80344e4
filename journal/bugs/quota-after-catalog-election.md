# A new catalog leader admitted programs beyond a quota

Suspected by an independent model, by reading, and reproduced in the simulator.

Programs that wait for sampling count toward `max_active_programs`, but have left the catalog's replicated table. A new leader learns them from the shards,
and it decided admissions before that. A user with a quota now waits until every shard has answered and those programs are fetched.

The wait for a silent shard ends 2 s after the election, because one shard's outage would otherwise refuse every user with a quota. Its sampling programs
count once it answers.

Test: `test_first_admission_of_a_new_leader_counts_the_programs_that_wait_for_sampling` in `tests/catalog/test_admissions.py`.
