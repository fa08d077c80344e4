# A late vote let a resigned leader lead its term again

Suspected by an independent model that read the change which counts late votes, and confirmed with scripted peers. It was in no release, and was not seen on real processes.

A candidate kept the grants of a vote whose timer had expired, even after it had won with them. If it then resigned, one more late grant made it the leader of the same term again. A command that spans entries continues in the next
entry of its term, so the rest of an aborted one could have been joined to a new one.

Winning, or leaving a role, now forgets that vote.

Test: `test_late_grant_does_not_let_a_resigned_leader_lead_its_term_again` in `tests/consensus/test_raft_defects.py`.
