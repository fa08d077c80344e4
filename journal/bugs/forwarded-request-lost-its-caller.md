# A request through a new replica crashed the catalog's leader

- Finder: seed 7200120208 of the simulator, with regional schedulers, a replaced host and a cut.
- Symptom: the leader raised `ValueError` while it parsed a replica's name as a scheduler's.
- Cause: a leader took the caller from a forwarded request only if the proxy was one of its peers. During a change of members, a replica that it did not list yet forwarded a scheduler's request, and was taken for the caller.
- Fix: a request is proxied whenever its sender is not its caller, as the regional schedulers already assume.
- Test: `test_request_from_a_proxy_that_is_no_member_keeps_its_caller` raises that error without the fix.
