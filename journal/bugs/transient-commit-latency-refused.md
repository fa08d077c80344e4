# A transient commit latency gave a permanent refusal

Found by an independent model, by reading.

Under `reserve-after-herald`, an idle cluster answered 422 whenever its latest commit latency and round trip did not fit a route, although they
had fit a moment before. It now answers 429 if a measurement of the last 20 s fit. A first fix kept the minimum for ever, so seed 2000215 got 429 without end.

An independent model then saw 15 answers of 422 while it tested under faults. "No measurement fit" was also true of a leader with no measurement, as while
any shard is down, or with a few whose average still included the election. A 422 now needs 20 s of consecutive measurements of an idle cluster whose shards
all answer. The cost: a program that can never fit gets 429 until then.

Tests: `test_commit_latency_that_may_be_transient_gives_a_retryable_refusal` in `tests/scheduler/test_admission.py`, and
`test_commit_latency_is_refused_for_good_only_after_a_leader_has_measured_it_for_long` in `tests/catalog/test_admissions.py`.
