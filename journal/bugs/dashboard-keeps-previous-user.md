# Signing out of the dashboard left the user's token and data

**Found by.** An independent model, testing the dashboard in Chromium.

**Symptom.** After a move to another gateway and a sign-out there, Back showed the admin's view. The next user saw the
previous one's filter and program ID, and received their download.

**Cause.** Each gateway is an origin with its own `sessionStorage`. A session had no way to end its requests.

**Fix.** Moving signs out of the first origin. One function ends a session: it aborts the requests and clears the filter, the
dialog and the fragment. Opening a program adds no history entry, and a page restored from the browser's cache checks its
token again.

**Cost.** Back no longer closes the dialog.

**Tests.** `test_nothing_of_a_user_reaches_the_next`, and the test with TLS and several shards in
`tests/gateway/test_dashboard_faults.py`.

**Attempts and limits.** A user who types a token into two gateways' pages has two sessions, and must sign out of each.
