# After a controller's move, its programs were often loaded twice

- Finder: a model that profiled a spare in the simulator, and counted 390 loads for 244 programs.
- Cause: executors without leases send no heartbeats, but the shard counted their silence while their programs waited for the controller. That count could reach its limit just after the new runs had started.
  The shard then revoked those runs, and counted no second rollback.
- Fix: a worker's first lease restarts the count.
- Test: `test_run_on_a_new_controller_is_not_revoked_for_the_silence_of_executors_without_leases`.
