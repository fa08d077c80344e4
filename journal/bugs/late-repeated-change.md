# A change that was repeated much later was applied again

Found by an independent model, testing the fixes of access.

An admin rotated a token with a key, revoked it, made 1,024 other changes, and repeated the rotation. The catalog had evicted its outcome, and the token derives from the key, so the revoked token worked again.

The catalog now keeps the ID of each admin's change whose outcome it evicts, about 40 bytes, and answers a repetition with 409. Other users can change only their own token, which ends the authentication of that request.

Test: `test_rotation_that_is_repeated_after_its_outcome_was_evicted_restores_no_token` in `tests/catalog/test_users.py`.
