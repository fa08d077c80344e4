# A program is accepted just after the latency has passed its limit (open)

Found by a model that tested slow networks.

**Symptom.** Two seconds after a worker's one-way latency to the coordinators has risen to 400 ms, an idle cluster accepts a program, which then stalls.

**Cause.** Admission uses [measured round trips](deadline-ignored-network-latency.md), which follow a rise slowly, so that one stall refuses nothing.

**Test.** `test_program_is_refused_or_completes_just_after_the_latency_has_passed_its_limit`, an expected failure.
