# A long delay doubles the waits of short programs (open)

Found by a model that tested preemption.

**Symptom.** A program holds every data qubit of a processor during a `delay` of 600 s. Each short program that needs one waits about twice as long as the last, up to that delay.

**Cause.** A suspension discards the step in progress. `record_preemption` therefore protects the next run of a program that has committed nothing for twice as long, or else it would never finish.

**What a fix needs.** The elapsed part of a delay would have to be committed, so that a suspension loses nothing and needs no protection. Removing only the doubling brings back [the livelock](preemption-livelock.md). Nothing has been tried.

**Test.** `test_long_delay_keeps_no_short_program_waiting`, an expected failure.
