# One full disk stopped a forced recovery

Found by an independent model, testing the operator's tools. With four of five replicas running and one of their disks full, `force-recovery` failed at that replica's marker and never forced the other three.
The failed write also left an empty marker, with which that replica would have started as forced.

Such a replica cannot store a vote, so the command now skips it. If it alone has the most recent log, the command refuses, because the others would abandon its entries. A failed write removes the marker.

My first version relied on `rejects_writes`, and the real case still failed: a replica without a leader has not tried to write. Its free space counts too.

Tests: `test_forced_recovery_skips_a_full_disk_unless_only_that_has_the_most_recent_log` and the next.
