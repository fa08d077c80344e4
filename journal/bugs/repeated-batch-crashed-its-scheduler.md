# A batch that was repeated with its key crashed its scheduler

- Finder: an independent model, in the last check of the promises, without a fault. Release 0.7.0 does not have it.
- Symptom: a batch of different circuits with a deadline was sent again while its programs were ending. The catalog's leader or a regional scheduler then exited with `KeyError`, in three of three runs under load.
- Cause: admission skips the members that it already has, and plans the others in steps. If a skipped one ended meanwhile, the commit made a record for a program that was in no table.
- Fix: admission starts again if the set of unknown members has changed in either direction.
- Test: `test_repeated_batch_has_all_members_in_the_table_if_one_ends_while_it_is_planned`.
