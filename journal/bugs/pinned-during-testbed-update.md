# A pinned program that was admitted during an update's last commit lost its processor

Left open by [an earlier fix](nodes-that-a-change-overlooked.md), which a model's test of the operator's commands had prompted.

**Cause.** The update waited for the pinned programs that the catalog knew, and nothing kept new ones out. A stream of them could also hold the update up for ever.

**Fix.** While an update removes a processor, schedulers refuse programs that are pinned to it with 422. The update switches only after 2 s without such a program, by when each scheduler has the map or has stopped.

**Cost.** An update that removes processors takes 2 s longer.

**Test.** `test_program_that_is_pinned_to_a_removed_processor_at_the_last_commit_is_refused`, with and without regional schedulers. The earlier test of the wait now submits just before the update, because later programs are refused.
