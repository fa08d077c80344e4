# A stall of a controller that awaits its relays' receipts causes rollbacks (open)

**Finder.** An [independent review](../independent-test-review.md). `test_loaded_testbed_survives_a_stall_that_follows_one_of_its_controller` had been changed to begin each stall only while no receipt was due. Without that wait it had two rollbacks.

**Symptom.** In the simulator, a stall of 150 or 200 ms that begins while a batch of copies is unacknowledged rolls back all four runs of a loaded controller. One of 100 ms does not.

**Cause.** The controller sends a step only after a majority of the relays has its heralds. So those steps are late by the whole stall, which exceeds the lookahead.

Release 0.7.0 has the same rollbacks. But a batch was unacknowledged for 0.7% of the time there, and is for 3.6% now, probably because [relays sync their copies](../synced-herald-copies.md). Slower disks should raise that share.

**Not tried.** A longer lead, which every small program would wait for.

**Test.** The two cases of that test with `is_awaiting_receipts` are expected failures.
