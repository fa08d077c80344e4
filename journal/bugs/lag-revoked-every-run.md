# One worker's lag rolled back all of its runs

- Finder: an independent model, on 400 hosts without a fault.
- Symptom: 1,336 to 14,955 rollbacks in a run, many of programs that had no pair at the time. Each was restarted at once, which added to the load.
- Cause: the sweep knew only how far each worker's reports had come, so it had to assume that every run had an unreported herald.
- Fix: [the relays vouch for a lagging controller, and repeated rollbacks back off](../final-by-construction.md).
- Tests: `tests/verify/test_revocation.py`.
