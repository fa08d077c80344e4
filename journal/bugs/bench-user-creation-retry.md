# `qlease bench` aborted when a user's creation was retried

- Finder: a run on 400 hosts, whose 1,500 users were created through gateways that had just started.
- Symptom: "already exists; an earlier attempt may have taken effect", before any load.
- Cause: the load generator replaces the token of a user who exists, but a conflict after a lost response is reported as an unknown outcome.
- Fix: it replaces the token in that case too.
- Test: `tests/benchmark/test_accounts.py`.
