# A deadline ignored the delays of loaded hosts

Admission planned a start and an end with an idle shard's pacing and no lookahead. Load on *other* links lengthens both.
On a line of 32 processors with 28 busy links, the tightest admitted deadline of a program on a free link gave:

| Program | Before: time of deadline, s | After |
|---|---|---|
| One remote gate | 0.185 of 0.108 | 0.185 of 0.379 |
| 60,000 local operations | 0.904 of 0.256 | 0.698 of 1.438 |

I expected only the lookahead. The lease cycle was the larger error: it was taken from an idle shard, and the shard narrowed a deadline's window as its runs grew.
The measured load cannot replace the bound, because a deadline must hold whatever is submitted later.

Regions had the same defect. One remote gate across regions takes half of the slots of its processors for as long as its program runs. With four slots, or with long links, 4 of 21 cases
were late by up to 28%. A deadline's footprint now uses the profiles of the testbed with half of its slots, and then none is. Suspending the program across regions instead would need a
second kind of conflict in `deadline_schedule`, for a gain only where slots are the limit.
