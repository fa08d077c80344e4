# A leader fetched its own copies of heralds over the network

Seed 6002069 broke P5 at 8d98f24, which only shifted the simulator's timing: a pair was live for 1.169 s against a limit of 1.04 s.
Two workers moved during that time, which was the first guess and is unrelated.

The network lost 30% of the messages and delayed half by up to 400 ms. A trace of the copies, in simulator time:

| Time | Event |
|---|---|
| 1.18 s | The herald |
| 1.63 s | A repeated copy reaches the leader's own `HeraldStore` |
| 1.69 to 1.84 s | The leader sends three queries to itself. Each query and each response is a message that can be lost or delayed |
| 1.88 s | A response has the copy, and the leader proposes it |
| 2.35 s | It commits, behind a slow disk and lost appends |

The leader now reads its own store in the turn in which it queries the others. Exempting messages to oneself from the simulator's
faults would have hidden the wait instead: the round trip also costs a real leader two turns of its loop, when it is most likely to be loaded.
