# A program that purifies cannot resume on an added link (open)

Found by a model that tested testbed updates.

**Symptom.** An update removes a link of a running program's only route and adds another route. With `purification_rounds` or `min_pair_fidelity`, the program fails after `unavailable_timeout_s`: "a link is newer than the program's version of the testbed".

**Cause.** Its demand has the fidelities of its own version's links only, and the planner takes no link whose fidelity it does not know.

**What a fix needs.** The demand would carry its version's default fidelity for added links, as [added processors](program-used-another-testbed-version.md) get its default noise. Nothing has been tried.

**Test.** `test_program_with_a_fidelity_option_resumes_on_added_links`, an expected failure.
