# A coordinator with a stale cluster file formed a second majority

Found by an independent model, testing deployments in network namespaces.

## How it showed

After `replace-host`, one coordinator missed the new cluster file. The new host became a voter. In a later partition, the stale coordinator and the replaced host elected their own leaders, and acknowledged programs were lost.

## Cause

A node knew epochs only from its own file. The stale replica thus helped to make the new host a voter, and still counted the old one, so one name had two votes.

## Fix

The replicas of a group exchange the group's epochs in the handshake. Each stores later ones in `host-epochs` before it handles a message, and then neither dials nor accepts the old host.
A replica whose epochs change closes its connections to the peers that may lack them. So whoever talks to an informed replica is informed, and that includes the majority that makes the new host a voter.
Other nodes remember the epoch of each host that connects to them.

Two simpler fixes fail. Refusing a later epoch leaves an informed leader committing through the stale follower. Letting the new host wait for a majority of informed peers fails with five coordinators,
where a stale leader counts the old host and one informed follower.

Replacing a coordinator's host now reconnects the other replicas of its groups once, which can cause an election. A stale replica that cannot write the file is cut off until it gets the cluster file.

The first version ignored a corrupt or missing `host-epochs`, which an independent model suspected from reading. The replica then restarted as a voter and elected a leader with the old host.
The file now has a checksum and a second copy beside the voter record, and each repairs the other. A reboot loses that copy together with the right to vote, and the peers that restore the vote send the epochs.
Starting as a non-voter after damage was rejected, because a missing file is no detectable damage.

## Test

`test_replica_with_a_stale_cluster_file_refuses_the_replaced_host` in `tests/cluster/test_deployment.py`, with a truncated, a changed and a deleted file.
