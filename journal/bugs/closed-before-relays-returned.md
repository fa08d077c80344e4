# A finished program was closed before its relays returned

**Finder.** An independent tester, on real processes.

**Symptom.** A controller and its relays were killed, their programs were cancelled, and the nodes returned 125 s later with intact disks. The pairs in the relays' copies were never listed. After 3 s, 212 were.

**Cause.** The shard closed a finished program with open workers after [120 s](archived-before-last-heralds.md), and dropped any later herald of its runs. That timeout was chosen when relays kept copies only in memory.

**Fix.** From protocol version 10 on, the state machine closes no program by a timeout. After the 120 s, the leader queries the relays of each open controller once a second, for each remembered incarnation.
Once a majority has confirmed all of them, it proposes `CloseRuns`, which follows their heralds in the log. A run whose open workers are all executors needs no confirmation. Logs of version 9 replay by the old rule.

**Rejected.** `ConfirmHeralds` covers only a controller's present incarnation, and a lost one has none. Waiting for the worker itself would keep the program for ever, because a restarted one never closes its old runs.

**Cost.** One command, and no stored field. Such a program closes about 1 s later, and stays in memory for as long as most of its controller's relays are down. That controller heralds nothing meanwhile.

**Limits.** The old timeout applies until `cluster upgrade`, and to a worker that a map change has left without a controller's role. A shard remembers eight incarnations of a worker, and drops the heralds of older ones.

**Tests.** `test_heralds_are_listed_if_the_relays_return_after_the_linger_timeout` and `test_finished_program_of_a_lost_controller_waits_only_for_a_relay_majority`.
