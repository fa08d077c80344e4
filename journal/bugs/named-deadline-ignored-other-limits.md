# A refusal named a deadline that another limit then refused

- Finder: an independent model, on an idle cluster.
- Symptom: a program that "needs 729 s" was refused with that deadline, because it would reserve 59% of the testbed. A batch across regions first got a deadline, and then the refusal that no deadline helps.
- Cause: the named value had only the run time and its reserve. The user's share, the wait for a sampler and the lease windows were checked later, and their refusals named no value.
- Fix: the value satisfies all four. The share has a closed form. For the other two it is the first of a series with a ratio of 1.25, so it can be that much above the least. A batch that spans regions gets that refusal first.
- Tests: `test_named_deadline_is_within_every_limit_of_an_idle_cluster`, and the short deadline of `test_batch_with_a_deadline_across_regions_is_refused_with_the_remedy`. All six cases fail without the fix.
