# A sweep ended with "program does not exist"

Found by an independent model, testing the clients.

When a simulated trial's timeout passed while its program was not yet admitted, the trial read the status of a program that had never been stored. The trial now fails with that reason.

No sweep or `VirtualCluster` ever admitted a program under `reserve-after-herald`. Admission waits for a measured round trip, and 0 means that there is
none. Their simulated network has no latency, so every sample was 0. A sample now counts as at least 1 ns.

Tests: `test_timeout_before_admission_fails_only_its_point` and `test_program_runs_under_reserve_after_herald`.

Of 80 later trials under that policy, on random testbeds with `timeout_s = 1`, 42 were admitted and 38 refused for their routes. None reached its timeout before either.
