# The documents contradicted each other, and promised less than the design

Found by an independent model that listed every promise in the documents of 0.5.0. It found 15 contradictions, which are settled, and 16 caveats. This is what became of each caveat.

| Caveat of 0.5.0 | Now |
|---|---|
| P5 is late while a majority needs replicas that are catching up, or under a starved leader | Fixed: starved-leader.md, and detached entries in docs/consensus.md |
| P5 is late after a second silent leader failure | Open, and only together with a silent worker: successive-silent-leaders.md |
| P5 is late with `election_timeout_ms` above about 400 | Stays. That setting asks the followers to wait for longer than the limit leaves |
| 0.06% of pairs were late on hosts that stalled; long routes were unreliable there | The causes that one machine shows are fixed. The runs on many hosts were not repeated, so the documents name the release that they measured |
| P5's limit restarts after an outage, and the simulator suspends it under message loss | Removed. The clock stands still only while no majority can write |
| A pair is listed only when its worker reaches the shard | Fixed for dead and paused workers, and impossible for one that is cut off: final-state-listed-late.md |
| Nothing scrubs stored rows | Fixed |
| After a power failure, service needs every coordinator | Open. With two old disks among five tolerated, any four logs may lack an acknowledged entry: restart-rule.md |
| P2 assumes monotonic clocks; lying nodes and data loss on a majority are not tolerated | Stay. A lifetime cannot be bounded without a clock, and the promises cover minority faults |
| Rollback needs simulated qubits; the ledger replicates leases over pair IDs; only results are ordered | Stay. They describe the design, and P1 to P5 hold under it |
| A keyed retry can get 503 under overload | Stays. Only the key's shard knows whether the first attempt was accepted, so a refusal without it could be false |
| An accepted program can be suspended, fail with a reason, or lack counts with a reason | Stays. None is silent, and the failures that had no fault behind them are fixed |
| The experiments' figures are of the simulator; corrections can be late on busy hosts; the largest run had 430 machines | Stay, as statements of what was measured |

The open rows have their expected failures in `tests/verify/test_successive_leaders.py`, `tests/verify/test_herald_copies.py` and `tests/consensus/test_restart_rule.py`.
