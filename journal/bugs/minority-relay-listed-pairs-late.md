# Copies that only a minority of the relays had stored were listed late

**Finder.** An independent tester, on real processes. Release 0.7.0 has it too.

**Symptom.** A controller and one of its three relays were cut off for 3 s, and the controller was killed 0.2 s into the cut. When it ended, 20 to 28 pairs that no processor had seen were listed, over 3 s after their expiry.

**Cause.** Only the controller cancelled a batch without a majority. The leader listed every unknown copy that a relay pushed, however late.

**Fix.** From protocol version 10 on, the leader settles an unknown copy if a majority of the relays has proved that it never stores it. Each such relay must show two things.

- *It has lost nothing.* A receipt names the relay's process, and a batch repeats the names that its controller knew when it created it. A process that finds its name has received all that was ever sent to that relay from that batch on. Its `HeraldCoverage` starts there, and depends on no disk and no clock.
- *It stores nothing later.* A query seals the copies whose storage deadline has passed. A restart forgets the seal, so after that deadline a controller ignores the receipt of a process that the batch does not name.

| Rejected option | Reason |
|---|---|
| Settle every unknown copy before a `ConfirmHeralds` | A relay that has lost its disk confirms too, and a pair that a processor saw would never be listed. That command also omits earlier incarnations |
| Judge coverage by the relay's uptime | Log time stands still in an outage, so the start would be dated too early |
| Start the coverage at the first batch that a process receives | That can be a repeat, of which the earlier process has acknowledged a successor |
| Cancel every batch whose receipts are read after its deadline | A paused controller would fault all its runs |

**Cost.** Five bytes in a receipt, and five for each relay in a batch. A relay keeps three integers for each shard and incarnation until it restarts, and answers a query for each of a controller's remembered incarnations.

**Still open.** Without the proof, the copies are listed late as before. That happens if a relay of the majority has restarted since the last batch that it received for that shard, or if the shard changes its leader between the queries and the push, because the proof is not in the log.
The leader could query the relays again before it lists a late copy. That was not built, because it delays the pairs that processors did see. `test_later_leader_lists_no_copy_of_a_minority_late` is the expected failure.

**Tests.** `test_copies_that_only_a_minority_has_stored_are_not_listed_late` failed in all four cases before the fix. `test_herald_is_listed_although_a_majority_lacks_it_after_the_loss_of_a_disk` guards against the first rejected option.
