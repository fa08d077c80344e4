# A wide program that had to wait or move was never placed

Found by an independent model, testing the scheduler.

**How it showed.** A program with a gate between each pair of 140 processors started at once on an idle testbed. After a wait in the queue it never started, and failed.

**Cause.** A shard refused commands of over 256 KiB that carry no blob. A placement has every route, and only the first one travels with the program. The catalog
repeated the refused request in silence.

**Fix.** Placements are exempt. The log already took the same placement in a program's first command, so the longest entry is no longer than before.

**Test.** `test_later_placement_may_be_as_long_as_the_first`.
