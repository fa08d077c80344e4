# An abandoned replica's uncommitted entries entered its group

Found while fixing [the second forced recovery](second-forced-recovery.md), by reading which candidates its rule missed.

**Symptom.** A replica that a restore or forced recovery had left out returned without being emptied. It had stored no commit after the fork, but uncommitted entries.
With a higher term it won the election, and healthy replicas exited. With a term that the group had used too, it joined as a follower and applied its own entries in place of the group's.

**Cause.** Peers compared only committed entries.

**Fix.** Appends and vote requests carry the term of each first entry, and the first entries of uncommitted terms. A term with two different first entries is a conflict.
A voter also derives the candidate's term at its own commit index, and ignores a candidate that has another.
This replaces a comparison with the time of the candidate's last entry, which missed every log that was more recent.

**Failed attempt.** The first test waited for `is_leader`, which needs a commit, so it failed with and without the fix.

**Cost.** About one byte per listed term in each append, and an optional last field in a snapshot's time gaps.
The node protocol is at version 8, after an independent model showed that the previous build could not decode these messages.

**Test.** `test_abandoned_log_without_a_later_commit_changes_nothing` in `tests/consensus/test_forked_history.py`. Without the fix, replicas apply different entries in 16 of its 32 cases, and a healthy one exits in 3.
