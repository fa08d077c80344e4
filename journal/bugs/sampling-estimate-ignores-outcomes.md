# The estimate of sampling ignores the number of distinct outcomes (open)

Found by a model that tested deadlines.

**Symptom.** Ten million shots with 262,144 outcomes take seven times as long as estimated, and can miss an admitted deadline.

**Cause.** The [cost model](../sampling-cost-model.md) gives 18 random bits about the cost of one random bit and 17 fixed ones. Counting, formatting and storing each distinct outcome has no term.

**What a fix needs.** A bound on the outcomes at compile time, such as the lesser of the shots and two to the number of measured bits that can be random. With noise every bit can, so that bound would
refuse deadlines that are feasible. Nothing has been tried.

**Test.** `test_many_distinct_outcomes_raise_the_estimate_of_sampling`, an expected failure.
