# One full disk stopped a forced recovery

Found by an independent model, testing the operator's tools. With four of five replicas running and one of their disks full, `force-recovery` failed at that replica's marker and never forced the other three.
The failed write also left an empty marker, with which that replica would have started as forced.

Such a replica cannot store a vote, so the command now skips it. If it alone has the most recent log, or the others are no majority, the command skips the group and exits with 1. A failed write removes the marker.

My first version relied on `rejects_writes`, and the real case still failed: a replica without a leader has not tried to write. The second also read its free space, and another model broke that by exhausting the inodes.
It also ignored the logs of voters, and reported success without a writable majority. The command now tries a write in each local directory.

Tests: `test_forced_recovery_skips_an_unwritable_replica_unless_its_group_needs_it` and the next two.
