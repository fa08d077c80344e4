# A run stalled if it began before a restarted worker reached its neighbor

Found by an independent model, testing contended routes under faults. After a worker's kill and a partition that lasted 0.5 s beyond its restart, a program took 6 s instead of 0.3 s. With a pair lifetime of 10 s it failed.

The shard started the next epoch with the new process, while the neighbor still addressed the old one. At first contact the channel dropped those messages, assuming that their runs had been revoked, and only the stall timeout ended the run.

The worker now asks for the rollback of each active run that loses a message in this way. Resending them was rejected, because the credits that they refer to are reset too.

Cost: one more rollback in that case. Test: `tests/devices/test_late_peer_contact.py`.
