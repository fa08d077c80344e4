# Gateways kept a proxy that could not reach the leader

Found by the simulator, in seed 7006633: two programs did not finish beside a lasting one-way partition of one coordinator.

Gateways that do not reach a leader call through a follower, and kept it for as long as it named that leader. This follower heard the leader but could not send to it. No forwarded request arrived, so the leader did not hand over either.

A call that its proxy leaves unanswered now moves the client to the next follower. A slow request can thus be resent through another follower, as it was resent through the same one before.

Test: `test_gateways_leave_a_proxy_that_hears_the_leader_but_cannot_send_to_it`. The case was not run on real processes.
