# A pair could be consumed, or read as live, after its limit

- Finder: an independent model, by reading the code.
- Symptom: after a stall of the shard, reports that had waited consumed pairs of any age, and the first read showed overdue pairs as `live`.
- Cause: the join preceded the sweep and checked no deadline. A read waited for the entry that expired a pair, but not for the one that dates its commit.
- Fix: [each join first expires what is overdue, and such a read takes a second barrier](../final-by-construction.md).
- Tests: `test_only_an_entry_before_the_limit_of_a_pair_consumes_it` and `test_read_after_a_pause_of_the_whole_shard_shows_no_overdue_pair_as_live`.
