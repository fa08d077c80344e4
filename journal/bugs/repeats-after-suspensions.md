# Repeats after suspensions made deadlines late, and recurred

Found by a model that tested [repeated executions](../repeated-executions.md) on a real cluster. No release had them.

**Symptom.** Without any fault, a short program suspended one with T1 and a deadline. Its repeat made it 3.5 s late, and another user's later deadline 5.5 s. Two programs of 100 s that took turns were in their fourth execution after 631 s.
A program of 5 s that small ones suspended every 4 s took 44 s. A deadline that moved to a detour late in its run added an execution by its pace on the direct link, and was missed.

**Cause.** I had treated rollbacks as faults, but the scheduler causes them too, and takes them to be free. It learned of a repeat only when that began.

**Fix.** A deadline with T1 or T2 and remote gates is suspended only if it has the time to run again. I first never suspended it, and a deadline of an hour then kept another user's Bell circuit waiting for 14.6 s. A shard reports a deadline's pending repeats at once, so that later admissions count them.
The time of a further execution is also judged by the pace on the present placement.
A suspended execution of over 60 s is not repeated, and a shorter one only once. Their counts then get the note. Not suspending it would give the right counts, but would let any user keep data qubits for hours by setting `t1_ms`.

**Remaining.** A repeat after a worker's failure can still delay deadlines that were admitted earlier. Avoiding that needs the scheduler's consent to each repeat.
A suspension that first drains the leased operations would lose no wait at all, but leases reach seconds ahead.

**Tests.** `test_deadline_adds_executions_by_their_time_on_the_detour`, `test_repeat_that_is_suspended_too_is_the_last`, `test_deadline_is_suspended_only_if_it_has_time_for_the_repeat`, `test_admission_counts_the_repeat_that_a_deadline_still_needs` and `test_suspended_execution_is_repeated_unless_it_would_be_suspended_again`.
`test_second_suspension_changes_no_wait` and `test_repeat_makes_no_earlier_deadline_late` are expected failures.
