# One function chooses the leader

## Problem

Ten triggers replaced a leader. Four made it resign, three started a transfer, two let followers campaign, and one in the service compared the nodes that replicas reach. Each had its own
measurements, constants and protection against cycles, and they did not know of each other. With one of five replicas down and two slow links from the leader, none fired.

## Options

| Option | Verdict |
|---|---|
| Check-quorum and pre-vote alone, as in etcd | No. A leader with a slow disk or link keeps its majority, and every commit waits for it |
| The leader evaluates its health and transfers | No. On a saturated link its transfer waits behind its appends, for seconds |
| Replicas gossip their health all the time | Not built. With five replicas, one exchange per heartbeat is five times the messages of an idle group |
| **A survey on a symptom, and the chosen follower acts** | Chosen. A healthy group sends nothing more |

A `Health` record has the round trip to each voter, the time of a write, how long the disk has been behind the commits, the process's own stalls, and the dependencies that answer.
`choose_leader` predicts each replica's commit from those. A starved leader needs no rule of its own, because its replies are late. Check-quorum stays, since it needs no other replica.

## Wrong guesses

- **Three criteria with a margin each can cycle.** I compared them in order and skipped one without a clear difference. A test on random health found a cycle of three leaders. Latencies now also have grades, and
  no change may raise an earlier grade.
- **The time of a write is no measure of a leader's disk.** The loop sees a completion only in its next step, so a busy leader looks like a slow disk. I saw that before building it, and kept the lag behind the commit index.
- **A candidate's own disk matters.** One with 3 s per write was chosen because it reached a fast majority. Its vote took so long that the group stood still for 840 ms.
- **One probe per election timeout took loss for a cut.** At 30% loss, 9 of 40 trials transferred leadership. None did once probes repeated every 30 ms. For one worker with 50% loss that was too rare, so they repeat every 10 ms.
- **An idle link shows no lack of bandwidth.** The chosen follower therefore sends, once, what the leader delivers in four election timeouts. Equally saturated links then cause no election.

## Elections under heavy loss

Two simulator seeds had late pairs with 30% loss and a bare majority. I expected lost reports. The logs showed pre-votes of 600 to 900 ms: each retry forgot the grants, so both voters had to answer the same one.
Grants now last for two election timeouts. Requests, and the heartbeats of a blocked commit, repeat every 10 ms.

Trials of 20 with a late pair, with five replicas of which two are paused:

| Network | Paused | Before | One function | And the faster retries |
|---|---|---|---|---|
| 30% loss | Two followers | 2 | 1 | 0 |
| 30% loss | The leader and a follower | 8 | 6 | 0 |
| The same, and half of all messages up to 400 ms late | Two followers | 3 | 4 | 0 |
| The same | The leader and a follower | 20 | 19 | 16 |

The last row is the known limit of an election on slow links: it takes four round trips before a sweep commits.

## Elections on a shared, saturated network

Five replicas on one loopback of 100 Mbit/s stored three outputs of 12 MB. Release 0.6.0 had no election in 40 s (one run), and this rule had 1 to 4 in each of seven runs. Of six logged takeovers:

- Four came from a follower whose own appends were on time, because TCP had favored its connection. It had measured no rate, and so sent no padding. `Health` now has that rate, and the candidate uses the highest.
- Two followed a reply to an earlier query with the same time, which ended the padded query's measurement. A padded query now has its own time.

Three runs then had no election (two cores). The trials still cost bandwidth: the followers take turns, and in those runs with elections they sent about 2 MB each second.
