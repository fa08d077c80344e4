# Later programs made a deadline late in the samplers

**Found by** an independent model, testing deadlines. Nine users' later circuits made a program with a deadline of 4.1 s take 9 s instead of 2.8 s.

**Cause.** A deadline ordered only the jobs of one user, and every user had an equal share of the sampler.

**Fix.** A claim has the time until the deadline. A job whose deadline is near takes the turns of long jobs, earliest deadline first, and its user is charged.
Precedence for every job with a deadline would have let distant deadlines starve long jobs, and precedence over short jobs would have delayed those by up to a minute.

**Cost.** A long job can wait while others are urgent. The claim has an optional field.

Admission also counts the sampling of the admitted deadlines that still run; see `test_deadline_counts_the_sampling_of_admitted_programs_that_still_run`.

[A later fix](deadline-lost-its-sampler.md) replaced this rule of urgency and that part of admission.

**Tests.** `tests/sampler/test_urgent_jobs.py`. With one sampler, the program
took 12.7 s before and 4.0 and 4.9 s after, for a deadline of 6.2 s. With three samplers on two cores it was still late, at 10.6 s, because each assumes a core of its own.
