# A cut between two workers failed programs if neither reached the catalog's leader

- Finder: an independent model, dropping packets between real processes.
- Symptom: no worker moved beside an idle spare, and the program failed after 87 s.
- Cause: the probe of the spare's path went through the other end of the cut, which the catalog's leader could not reach. So no move showed an improvement.
- Fix: while that end does not answer, the probe also goes through the spare.
- Test: `test_executor_moves_although_neither_end_reaches_the_catalogs_leader` in `tests/catalog/test_cut_paths.py`.
