# An overloaded shard leader accepted every program

**Found by** a model, which offered a leader four times its capacity in the simulator.

**Symptom.** No program was refused, and waits grew by over 3 s each second. The leader's goodput also sank to three quarters of its capacity.

**Cause.** Admission knew the links and the queue, but not the leader's speed. Each backlog lowered the congestion window, without a floor.

**Fix.** [Admission refuses by the leader's backlog](../load-and-elections.md#an-overloaded-leader), and the window stays near the measured service rate.

**Test.** `tests/ledger/test_leader_overload.py`.
