# Open: a leader with two slow links stays while one of five coordinators is down

Found by an independent model, testing slow links between coordinators.

**Symptom.** One of five coordinators is down, and the leader's links to two others have delays of 0.2 to 0.5 s. Programs take 2 to 7 s instead of 0.2 s,
although the three followers are a majority with fast links.

**Cause**, from reading `consensus/link_probe.py`. A follower answers a probe only if it finds the leader slow itself. The follower with the fast link does not, so the other two lack a majority.

No fix was tried.

**Expected failure.** `test_leader_with_two_slow_links_hands_over_while_one_of_five_replicas_is_down` in `tests/consensus/test_slow_links.py`.
