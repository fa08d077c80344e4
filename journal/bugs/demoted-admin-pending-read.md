# A demoted admin's pending read returned other users' later data

Found by an independent model, testing [the check after each read](revoked-stream-resumed.md) with a partitioned gateway.

**Cause.** That check accepted any valid token, although the response was computed for an admin.

**Fix.** A request whose user has lost the admin role gets 503, and an open stream ends. **Cost.** The client repeats it.

**Test.** `test_read_that_outlasts_its_admin_role_returns_nothing` in `tests/gateway/test_authentication.py`.
