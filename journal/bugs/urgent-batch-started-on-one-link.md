# The waiting programs of an urgent batch all started on one link

**Found by** an independent model, testing deadlines. Beside another user's programs, 33 of 67 programs ran on one link, and the batch took up to 5.0 s for a deadline of 3.0 s.

**Cause.** Each blocked program got a tentative plan against the same load. The forced start used it without planning again or checking the deadlines.

**Fix.** A forced start uses only a plan that [admission has reserved](batch-deadline-assumed-equal-links.md), or a new one that makes no deadline late, those of its own batch included.
A reserved plan starts on saturated links without suspending an arbitrary program; those that endanger it are still suspended.

**Cost.** An urgent batch can exceed the number of programs that saturates the links.

**Tests.** `test_batch_meets_its_deadline_on_saturated_links` and `test_two_batches_meet_their_deadlines` in `tests/verify/test_batch_deadlines.py`.
