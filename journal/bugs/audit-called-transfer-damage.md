# The audit called a replica damaged that was stopped during a transfer

Found in a review of the audit.

**Cause.** A transfer stores rows before the snapshot that covers them. Records that are ahead of the log are also what a lost log leaves, and nothing on disk told the two apart.

**Fix.** A follower creates the empty file `receiving` before it stores the first part, and removes it when its log covers what it has received. With that file, the audit counts an inconsistent replica as unreadable,
which is a violation only for a majority.

I first looked for a rule without a marker. A replica's own rows are ahead of its last snapshot too, so there is none.

**Cost.** Two small synced writes for each transfer.

**Test.** `test_unfinished_transfer_is_no_damage_but_a_lost_log_is` in `tests/verify/test_catching_up.py`.
