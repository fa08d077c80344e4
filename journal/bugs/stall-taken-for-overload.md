# An executor's stall halved the running limit

- Finder: `tests/ledger/test_wide_plans.py`. No release had this bug, and it has not been seen on real processes.
- Symptom: after a pause of 1 s, the running limit fell from 10 to 5, and four programs were suspended for up to 3.7 s.
- Cause: the controller waited for the stalled executor's credits until their timeout, and reported that pause of 126 ms as lag. Together with the stall's own rollbacks, it made three samples in a row look like severe overload.
- Fix: a pause that ends by that timeout is no lag. It still counts in `qlease_links_paused_seconds_total`.
- Test: `test_rollback_of_many_runs_sends_each_piece_at_most_once_and_only_to_a_new_process`, whose suspended programs needed their pieces again.
