# Workers that waited for a program's other workers were taken for dead

- Finder: a model that varied the replicas' and the relays' write times separately in the simulator. With 600 ms on the replicas alone, a program never started again. With 800 ms it finished.
- Cause: a worker without leases sends no heartbeat, but the leader counted its silence while a program waited for another worker. After 450 ms it logged the worker's loss, and its next grant made the worker announce itself again.
  If a commit takes longer than that timeout, two workers can alternate for ever, and are never present together. With fast disks, each such worker cost two entries twice a second, and was reported to the catalog as silent.
  [An earlier fix](idle-executors-counted-as-silent.md) had treated one symptom.
- Fix: after half of the timeout, the leader sends such a worker a grant that names no incarnation. Workers of every release answer that with a heartbeat, so the log and the protocol do not change.
- Result: one seed each, for a program of 600 remote gates.

  | Writes of relays; of replicas, ms | Before | After |
  |---|---|---|
  | 0; 600 | Unfinished after 90 s | 10 s |
  | 300; 600 | Unfinished after 90 s | 23 s |
  | 0; 800 | 63 s | 17 s |

- Tests: `test_executor_that_waits_for_a_dead_controller_is_silent_only_once_it_is_dead_too` and `test_program_completes_if_a_commit_outlasts_the_timeout_of_workers` fail without it.
