# A run that stopped while it was loaded emptied another run's queues

No release has this bug. It came with the loading of plans in steps.

- Finder: a model, when `worker-0` stopped answering in one run of the `queueing-delay` control, which has many rollbacks on saturated cores. Sixteen repetitions passed.
  The system's log had two segmentation faults from a simulation with very short steps, whose crashes nobody had noticed. Their instructions were a loop that frees a heap.
- Cause: the run's record had its `route_count` from the first step, and its `first_route` only later. A stop in between emptied the queues of that many routes from index 0 on.
  Those belonged to other runs, or lay beyond the array.
- Fix: the count is set once the routes are stored.
- Not shown: that this caused the silent worker, whose log was gone. It is the only defect that I found on that path.
- Test: `test_run_that_stops_after_any_step_of_its_load_leaves_the_queues_of_another`. Without the fix, the other run makes 3 of its 96 pairs.
