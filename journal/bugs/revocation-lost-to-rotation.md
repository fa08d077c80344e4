# An acknowledged revocation was never applied

Found by an independent model, testing the gateway.

**How it showed.** A user rotated their token in a loop. 6 of 40 revocations returned 204 and left them with a valid token. Demotions were lost in the same way.

**Cause.** A request whose subject changed after its gateway read the change count was taken for a delayed copy. It was skipped and answered as a success. The count cannot
tell a copy from a request that lost a race, and a refused request left no trace, so its next copy was judged anew.

**Fix.** Each change has an ID, and the catalog stores its outcome, refusals included (`catalog/changes.py`). A copy gets that outcome. A request that lost a race gets an
error instead of a success, and its gateway starts it again while it is still waiting, so one that has timed out cannot undo a later change. Users' changes of their own
token or role supersede nothing; otherwise a fast loop could starve the revocation.

Outcomes are kept for each caller's last 1,024 requests. A copy from before an evicted one gets 503.

**Cost.** About 100 bytes of catalog state for each stored outcome, and one more round trip to create a user.

**Tests.** `test_withdrawal_applies_although_its_target_made_a_concurrent_change` and the three tests after it in `tests/catalog/test_users.py`, and
`test_superseded_change_is_sent_again_with_the_same_id`.
