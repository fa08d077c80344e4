# Forced recovery did not probe the disk of a waiting replica

A lead of an independent model, testing the operator's tools, and reproduced with a full tmpfs.

A restored or erased replica that waits reports no status, and the command probed only the disks of those that do. It ended a restored replica's wait, and then failed because that could not start.
On the next host it then saw no restored peer, and forced an empty replica, which is the first step toward an empty group.

The probe now covers waiting replicas, and writes as much as a start needs. An unwritable one with data makes the command skip its group, and an erased one is left out if a majority remains.

Test: `test_forced_recovery_probes_the_disk_of_a_waiting_replica`.
