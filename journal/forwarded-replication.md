# Followers forward a loaded leader's entries

## Problem

On 400 one-core hosts, the shards' leaders saturate first. At half of the target load they were 59% busy and sent 5.4 MB/s, with 9,900 TCP segments a second, while their followers were 16% busy.
I had expected the frames of 56 workers to be the cause. They are a third of a leader's frames and a tenth of its bytes. The rest is four copies of each entry and delta.

## Options

| Option | Verdict |
|---|---|
| Better compression | [Tried before](leader-cost.md), for a few percent |
| Entries only to a majority, and the rest later | The same bytes |
| One follower forwards everything to three | It saves three quarters, but every commit then waits for that one host |
| Only deltas are forwarded | A quarter of the bytes |
| **Each follower that a commit needs forwards to one other** | Chosen. It saves half, and a commit still has two direct followers |

A recipient gets its heartbeats on the same path as its entries, because one that overtook them would be rejected and cause a resend. Its own fields of an append travel beside the forwarder's.
The leader sends directly whenever their ranges differ, to any follower that has not replied for two thirds of an election timeout, and to all once a commit has waited for half of one.

It is off for three voters, for an idle group, and for replicas that share a disk, where the same cores would only do more work.

## Result

In the model of `reference` with 4 shards, a leader sends 3.1 MB/s of consensus messages at 30,300 operations/s, where it sent 7.2 at 35,000 and 6.4 at a similar load on `xlarge`. The model charges nothing for a byte,
so the gain in CPU time is not measured. On 400 hosts, three leaders sent 3.4 MB/s at 7,600 operations/s each, against 5.4 MB/s at 5,400 without forwarding. The loss of one forwarder delays no commit, and that of both delays one by about 80 ms.

A cut between a forwarder and its recipient makes the leader alternate between both ways every 100 ms or so. The recipient stays current, and the leader's bytes are at most those without forwarding.
