# A repeated execution can exchange two simultaneous pairs (open)

**Finder.** A test of [repeated executions](../repeated-executions.md). An independent review found that its assertion had been loosened.

**Symptom.** After a controller's restart, 7 of 264 operations of three overlapping executions on crossing routes differ by up to 1.1 ms from a run without a fault. The estimated fidelity differs by 0.12%, and the counts of the same seed differ.

**Cause.** Probably the order of events with equal times, which follows the shape of the event wheel's heaps, and so the run's start time. Runs without a fault differ likewise.

**Not tried.** An insertion number as the heaps' second key. It would change the results of existing seeds.

**Test.** `test_start_time_changes_no_random_wait_of_overlapping_executions` is an expected failure. `test_fault_changes_no_random_wait_of_crossing_routes` requires the times, counts and fidelity of a run without a fault, and bounds the difference between start times.
