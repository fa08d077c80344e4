# A leader that waited for a slow disk kept a fast majority from serving

Found by the simulator's slow disks and partial partitions: seeds 3000141, 3000146, 3000629 and 3000658.

## How it showed

The leader reached too few replicas to commit without one slow disk, its own or a follower's. The followers that it reached refused the others' pre-votes.
Pairs were live for up to 2.1 s, although the other replicas were a connected majority with fast disks.

## Cause and fix

A handover from a slow disk starts when the followers have committed more than it holds, and here they could not. Each acknowledgement now names the voters that
have recently asked that follower for a pre-vote. The leader resigns when an entry has long waited, while the followers that store it and those voters are a majority.

My first version resigned whenever a peer was silent. With dead peers that gained nothing, and cost five terms of elections on the slow disks.

Seeds 3201424, 3202242 and 3202946 then showed a follower that heard the leader but was not heard, and so never campaigned. Appends now tell it so, and it tells the other followers.

In seed 3202689 the leader resigned, but the elections took 4.7 s. A pre-vote needs no write, so the former leader kept winning it with two slow disks, and each
of its terms ended the campaign of the only replica that reached three fast ones. Deferring its campaign once had not sufficed, and is removed. A replica now grants a pre-vote
only when its disk is idle. That alone would make an election that needs a slow disk repeat at that disk's pace, so a candidate also counts the votes that arrive after its timer.
A pre-vote can now wait for one write of a follower.

A later case: [a slow leader never resigned after its follower's disk recovered](slow-leader-never-resigned.md).

## Not covered

After a power loss of a majority, a partial partition prevents the unanimous election even if one replica reaches all the others and has an equally good log, because the
preferred leader refuses it. The restart rule asks for connected replicas, so the simulator counts this as an outage.

## Tests

`test_slow_leader_that_reaches_one_follower_resigns` and the next two, `test_leader_whose_only_majority_has_a_slow_follower_is_replaced_in_time`, and the seeds in `test_seeds.py`.
`test_only_replica_that_reaches_a_majority_of_fast_disks_is_elected` and `test_election_that_needs_a_slow_disk_takes_one_term` failed in all 11 cases before the last change.
