# Pairs are late when several faults coincide

Open. Found by the simulator: of seeds 6000000 to 6004999, seven broke P5 and none broke another promise. Seed 5004160 is from an earlier run.
The readings below come from each seed's terms, leaders and holders of copies. None has been confirmed by a fix.

| Seed | What happened |
|---|---|
| 5004160 | Four of five replicas could send only to each other for 2 s, so their leader reached no worker or relay |
| 6000000 | The leader was cut off while half of the other replicas' messages took up to 400 ms, and the election took 0.5 s |
| 6000034 | After a restart of every coordinator, a replica that could not send to one worker won, and handed over after 1.07 s |
| 6002069 | A slow leader was replaced during two partitions. One pair was 0.18 s late |
| 6002950 | A leader with a slow disk handed over, its successor was paused, and a worker's messages were delayed. Pairs were 26 ms late |
| 6003236 | Every node crashed after a jump of a wall clock. The last pairs had no surviving copy |
| 6003473 | A worker died during an outage of 9 s. A relay had copies, but keeps them for only 5 s |
| 6004485 | A unanimous election needed a disk with 600 ms for each write, and took several terms |

The limit of 1.04 s has room for one timeout and one election. Most of these cases need more steps, or slower ones. Keeping copies until their shard has listed them
would fix seed 6003473, but relays do not learn that, and it was not attempted.

Of seeds 7000000 to 7019999, at 87b9f97, 11 broke P5, with pairs that were live for up to 3.7 s: 7001019, 7001043, 7006904, 7007315, 7007656, 7010015, 7012504, 7015205, 7016161, 7018504 and 7018755.
They were not examined. One more showed [a proxy that could not reach its leader](bug-proxy-could-not-reach-leader.md), and none broke another promise.

Test: `tests/verify/test_open_seeds.py`.
