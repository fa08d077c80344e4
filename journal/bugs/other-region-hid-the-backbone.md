# A refusal by another region's queue did not name the busy backbone

**Finder.** `test_goodput_holds_at_four_times_the_capacity_and_the_excess_is_refused`, once an [independent review](../independent-test-review.md) had restored its assertion.

**Symptom.** At four times the backbone's capacity, 15 of 202 refusals had the resource `queue`, where the manual promises `worker CPU`. An operator would have raised `max_queued_programs`.

**Cause.** The catalog checks the queues of a program's other regions, and does not know why they are full.

**Fix.** The admitting scheduler names the backbone if that blocks the program there too. Any other refusal of the catalog is unchanged.

**Test.** That test, which fails without the fix.
