# Pairs are late when several faults coincide

Open. Found by the simulator: of seeds 6000000 to 6004999 and 7000000 to 7019999, 18 broke P5. Seed 5004160 is from an earlier run.
Seven are fixed: five had [copies that expired](herald-copies-expired-in-outage.md), and two [a holder that no replica reached](herald-holder-unreachable.md).
The readings below come from each seed's terms, leaders and holders of copies. None has been confirmed by a fix.

| Seed | What happened |
|---|---|
| 5004160 | Four of five replicas could send only to each other for 2 s, so their leader reached no worker or relay |
| 6000000 | The leader was cut off while half of the other replicas' messages took up to 400 ms, and the election took 0.5 s |
| 6000034 | After a restart of every coordinator, a replica that could not send to one worker won, and handed over after 1.07 s |
| 6002950 | A leader with a slow disk handed over, its successor was paused, and a worker's messages were delayed. Pairs were 26 ms late |
| 6003236 | Every node crashed after a jump of a wall clock. The last pairs had no surviving copy |
| 6004485 | A unanimous election needed a disk with 600 ms for each write, and took several terms |
| 7001019 | Five restarts of most replicas within 0.7 s, with a slow disk. Pairs were 37 ms late |
| 7010015 | After a restart of all, no replica reached a worker for 1.8 s |
| 7012504 | A unanimous election took 1 s while one replica lost 30% of its messages |
| 7015205 | After a restart of all, the only record was a delayed message that reached a new worker, which knew nothing of its run |
| 7018504 | A leader with a slow disk was partly cut off, and the election took 0.6 s |
| 7018755 | A worker, two of its relays and the leader were killed, and the election ran on links that delay messages |

The limit of 1.04 s has room for one timeout and one election. Most of these cases need more steps, or slower ones.

Seed 8100537 is late only by its timestamps. A restarted majority took log time from wall clocks that were 1.4 s behind the survivor's estimate, and the survivor then led.
Its full disk was a wrong guess. Letting followers step their estimates back was not tried, because leases rely on them. Seeds 8200024 and 9000460 have a worker whose heralds are all behind a partition or lost.

Of the 20,000 seeds from 10000000 on, 11 broke P5 at cef9b80, and none broke another promise: 10003628, 10004241, 10004850, 10006075, 10007673, 10008164, 10010461, 10014768, 10015482, 10018001 and 10019616. They were not traced.

## From seeds to scripts

A seed shows its bug only with one release's timing, and its test accepted any failure. `tests/verify/test_combined_faults.py` now scripts
each cause, and expects only late or only unlisted pairs. The seeds are those of 0.6.0.

| Seeds | Script |
|---|---|
| 5004160 | The replicas can send only to each other |
| 6000034, 7010015 | Restarted replicas cannot send to the workers. An outage of 100 ms does not show it, because the worker still resends its copies; one of 2 s does |
| 6000000, 10006075 | An election on links with 200 ms of latency. In 10006075 it took 0.56 s, after a full and a slow disk |
| 6004485 | Elections, then a restart of all with a slow disk. The slow disk alone breaks nothing, because that time is an outage. The election that follows its recovery took up to 0.8 s |
| 8100537 | A survivor succeeds a majority with slow wall clocks |
| 6003236 | Every node restarts with a fast wall clock |
| 8200024 | Two workers are cut off until they move |
| 9000460 | A worker dies with two relays, and no query reaches the third |
| 6002950 | Two leaders in turn, in `tests/verify/test_successive_leaders.py` |

Each script of `test_combined_faults.py` failed in the same way with eight simulator seeds and start times.

## Fixed since

[Pushed copies](../herald-copies.md) fixed the three scripts in which no query reaches a holder. For the survivor, log time now names the term in which it was last taken from wall clocks, and a
follower drops an estimate from another such term. That steps no estimate back within one origin, which was my worry above.

The election after a slow disk was no matter of timers. The disk granted the pre-votes of three waiting candidates at once, who split the vote twice. It now answers only the best.

Of 1,462 later seeds, only 100950048 failed, and only by its timestamps. Every replica restarted for 7 ms, between two samples of the simulator's outage monitor, and log time stepped 1.65 s forward to their wall clocks.
The pairs were final about 0.1 s after their heralds. The monitor is not changed. Seed 1002000321 has an election while half of all messages take up to 400 ms, and pairs of 1.19 s.

A controller sent the cancellation of a batch only once. A relay that missed it kept the copies, and the leader could get them from that single holder too late. The cancellation is now
repeated for 0.5 s. With 30% loss, half of all messages delayed by up to 400 ms, and a bare majority, 2 of 100 scripted runs still had pairs of 1.05 and 1.09 s. I did not trace those.

## Seed 300000004

It was listed as "a worker loses 30% of its packets while a coordinator restarts". That misread the simulator's log, which printed the drawn nodes although
a lossy network affects every path; the log now says so. A trace of the replicas showed 30% loss, and half of all messages delayed by up to 400 ms, between the two that
remained. The leader failed at 1.18 s, the pre-vote succeeded at 1.84 s, and the first entry committed at 2.01 s. So no majority was timely, as in
`test_pairs_are_final_in_time_through_an_election_on_slow_links`. The listed scenario is now a test of its own, and passes.
The real one is the expected failure `test_pairs_are_final_in_time_if_the_leader_fails_while_every_path_loses_and_delays_messages`; 11 of its 12 schedules have late pairs.
