# The failover of a nearly saturated leader rolls its runs back

**Found by** a run of `service` on 400 one-core hosts, in which 56 runs resumed only after 2.2 s.

**Symptom.** The successor is elected within 0.35 s, and revokes most runs for late reports about half a second later.

**Cause.** It must apply the reports of the silence beside all the work that kept its predecessor busy, before they are too old for P5.

**Partly fixed.** A new leader now starts near its predecessor's speed, which in the model avoids most rollbacks up to 64% busy. [Longer timeouts gained little](../load-and-elections.md#a-failover-near-saturation). It is still open from about 70%. [Later changes](../saturated-leaders.md) avoid the rollbacks in some such failovers.

**Test.** `test_power_failure_of_a_nearly_saturated_leader_causes_no_rollback` in `tests/ledger/test_leader_overload.py` is an expected failure.
