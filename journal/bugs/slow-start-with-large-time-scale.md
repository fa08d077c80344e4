# A cluster with a large `time_scale` took minutes to start

Found by an independent model, following a refusal's advice to use a `time_scale` of 10000. Three of four starts had no leader after 180 s.

The preferred leader sends its first pre-vote before its peers listen, and its retry interval is scaled. That interval is now at most 1 s. The other ranks keep theirs, which separate their campaigns.

Test: `test_group_with_a_long_election_timeout_elects_soon_after_its_last_start`.
